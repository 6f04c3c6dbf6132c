//! Replaying a disk's log, and what is left to do with a disk whose log can't be: to name it, detach it and delete it.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_catalog::Listed;
use kelpie_env::Rt;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::{Action, Checkpoint, Meta, Op, ReservationChange, Step, Unreadable};
use kelpie_log::{Payload, Replay, Stopped, Unreplayable, Writer};
use kelpie_node_api::Refusal;
use kelpie_types::{DiskId, Position, Recent, codec};

use crate::disk::Disk;
use crate::messages::{Command, Reply};
use crate::state::Base;
use crate::{Gateway, timeouts};

/// The least `disk_seen` of a ticket for a stopped disk. No disk has had so many commands, so a ticket that was
/// taken while the disk was well is no good while it is stopped, nor the other way round.
const SEEN_WHILE_STOPPED: u64 = 1 << 52;
const CLONES_NAMED_MAX: usize = 10;

/// A log's contents, known to be safe to apply in order.
pub(crate) struct Contents {
    pub base: Base,
    pub steps: Vec<Step>,
}

impl Contents {
    /// `None` if the older snapshots can't be read just now.
    pub async fn load(disk: DiskId, replay: Replay, gateway: &Gateway) -> Option<Result<Self, Unreplayable>> {
        let loaded = match codec::decode::<Checkpoint>(&replay.state) {
            Ok(checkpoint) => checkpoint.load(gateway).await,
            Err(cause) => return Some(Err(Unreplayable::UnknownCheckpoint(cause))),
        };
        match loaded {
            Ok(meta) => Some(Self::decode(disk, meta, replay, gateway.rt())),
            Err(Unreadable(list)) => {
                gateway.objects.is_gone_for_good(list).await.then_some(Err(Unreplayable::LostObject(list)))
            }
        }
    }

    pub fn decode(disk: DiskId, meta: Meta, replay: Replay, rt: &Rt) -> Result<Self, Unreplayable> {
        if broken(Rule::MisreadDiskLogs) || meta.disk != disk || !meta.is_possible_at(replay.through) {
            return Err(Unreplayable::ImpossibleCheckpoint);
        }
        let decode = |(position, payload): (Position, Payload)| match codec::decode(&payload.head) {
            Ok(op) => Ok(Step { position, op, body: payload.body }),
            Err(cause) => Err(Unreplayable::UnknownRecord(position, cause)),
        };
        let steps = replay.records.into_iter().map(decode).collect::<Result<Vec<_>, _>>()?;
        let mut head = meta.ready_for(&steps);
        for step in &steps {
            if !head.may_be_followed_by(step) {
                return Err(Unreplayable::ImpossibleRecord(step.position));
            }
            head.apply(step.position, &step.op);
        }
        Unreplayable::check_size(&head, rt)?;
        Ok(Self { base: Base { meta, through: replay.through }, steps })
    }
}

pub(crate) fn refusal(stopped: &Stopped) -> Refusal {
    Refusal::Stopped { cause: stopped.cause.to_string() }
}

/// The `disk_seen` of a ticket that is taken now.
fn seen_now(stopped: &Stopped) -> u64 {
    SEEN_WHILE_STOPPED + stopped.nonce.get() % (SEEN_WHILE_STOPPED / 2)
}

impl Disk {
    pub(crate) fn stopped(&self) -> Option<Rc<Stopped>> {
        self.gateway.logs.stopped(self.id.into())
    }

    pub(crate) fn stop(&self, writer: Writer, cause: Unreplayable) {
        // A release that can replay the log mustn't carry out an attempt at a command whose repeat is refused here.
        writer.append(Payload { head: codec::encode(&Op::act(0, Action::Stopped)), body: Bytes::new() });
        self.fence("its log can't be replayed");
        self.gateway.logs.stop(self.id.into(), writer, cause.clone());
        let (gateway, id) = (self.gateway.clone(), self.id);
        self.gateway.rt().spawn(async move {
            let names = gateway
                .catalog
                .recall_names(&[id], gateway.rt().now() + timeouts::STOPPED_DISK_CATALOG)
                .await;
            tracing::error!(disk = names.get(&id), %id, "the disk is stopped, because {cause}");
        });
    }

    /// Refuses every command but a forced detach, and one to delete the disk. For that it puts a deleted disk's state in place of
    /// the log's contents, and the next session clears the disk away like any other. `None` is no answer.
    pub(crate) async fn delete_stopped(
        &self,
        stopped: &Stopped,
        command: &Command,
    ) -> Option<Result<(), Reply>> {
        let writer = &stopped.writer;
        writer.confirm().await.ok()?;
        if let Command::Describe(_) | Command::CountCommands | Command::FindLastRollback = command {
            return Some(Err(Reply::Stopped { refusal: refusal(stopped), seen: seen_now(stopped) }));
        }
        let through = writer.last();
        writer.commit(through).await.ok()?;
        if let &Command::Act {
            ticket, seen: seen @ SEEN_WHILE_STOPPED.., ref action, objection: None, ..
        } = command
            && let Action::Reservation(ReservationChange::Detach { node, force: true }) = action
        {
            return self.detach_stopped(stopped, seen, Op::act(ticket, action.clone()), node).await.map(Err);
        }
        let &Command::Act {
            ticket,
            seen: seen @ SEEN_WHILE_STOPPED..,
            action: ref delete @ Action::Delete { with_snapshots: true },
            objection: None,
            is_unused,
        } = command
        else {
            return Some(Err(Reply::Refused(refusal(stopped))));
        };
        // The holds can't be read. But a clone is in the catalog before it gets one, and none is given now.
        let clones = self.gateway.clones_of(self.id).await?;
        let listed = self.listed().await?;
        let objection = match listed.listing.reserved_at.first() {
            Some(node) => Some(Refusal::Unsafe {
                why: format!(
                    "the disk is stopped, and reserved for a VM on node {node}; `kelpie disk detach --node {node} \
                     --force` ends that"
                ),
            }),
            None if listed.is_unconfirmed && !is_unused => Some(Refusal::Unsafe {
                why: "the disk is stopped, and a loss may have taken the record of its reservation; if no VM has it, \
                      delete it with `--force`"
                    .into(),
            }),
            None if !is_unused && self.is_listed_as_protected().await? => Some(Refusal::Unsafe {
                why: "the disk is stopped, and protected; if it is no longer wanted, delete it with `--force`".into(),
            }),
            None => self.object_to_blind_delete().await,
        };
        // Whether it is refused or not, this ends every ticket so far, at no cost to a log that can't be trimmed.
        if seen != seen_now(stopped) {
            return Some(Err(Reply::Forgotten));
        }
        stopped.nonce.set(self.gateway.rt().random());
        if let Some(objection) = objection {
            return Some(Err(Reply::Refused(objection)));
        }
        if !clones.is_empty() {
            let names: Vec<_> =
                clones.iter().take(CLONES_NAMED_MAX).map(|clone| clone.name.as_str()).collect();
            let why = format!(
                "the disk is stopped, and clones may need its objects; first delete {}",
                names.join(", ")
            );
            return Some(Err(Reply::Refused(Refusal::Unsafe { why })));
        }
        let blank = Meta::new(self.id, 0);
        let mut meta = Meta { written: true, recent: Recent::after(seen), ..blank };
        meta.apply(through, &Op::act(ticket, delete.clone()));
        writer.checkpoint(through, codec::encode(&meta), true).await.ok()?;
        writer.close().await;
        Some(Ok(()))
    }

    /// The reservation can't be read, but the catalog has every one that has been granted, unless it says otherwise.
    async fn listed(&self) -> Option<Listed> {
        self.gateway
            .catalog
            .listing(self.id, self.gateway.rt().now() + timeouts::STOPPED_DISK_CATALOG)
            .await
            .ok()
    }

    async fn is_listed_as_protected(&self) -> Option<bool> {
        if !self.gateway.peers.view().allows(kelpie_epoch::Feature::WayBack) {
            return Some(false);
        }
        let deadline = self.gateway.rt().now() + timeouts::STOPPED_DISK_CATALOG;
        self.gateway.catalog.is_protected(self.id, deadline).await.ok()
    }

    /// The record ends the export for a release that can replay the log, too.
    async fn detach_stopped(&self, stopped: &Stopped, seen: u64, record: Op, node: &str) -> Option<Reply> {
        let listing = self.listed().await?.listing;
        let is_listed = listing.reserved_at.iter().any(|part| part == node);
        if seen != seen_now(stopped) {
            return Some(Reply::Forgotten);
        }
        // This ends every ticket so far, so that no copy of the command is answered otherwise.
        stopped.nonce.set(self.gateway.rt().random());
        if !is_listed {
            return Some(Reply::Refused(refusal(stopped)));
        }
        let position = stopped.writer.append(Payload { head: codec::encode(&record), body: Bytes::new() });
        stopped.writer.commit(position).await.ok()?;
        let deadline = self.gateway.rt().now() + timeouts::STOPPED_DISK_CATALOG;
        // The listing may be from further along another branch of the log.
        let position = position.max(listing.as_of.next());
        self.gateway.catalog.detach(self.id, node, position, deadline).await.ok()?;
        Some(Reply::Done)
    }
}
