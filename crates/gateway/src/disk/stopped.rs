//! Replaying a disk's log, and what is left to do with a disk whose log can't be: to name it, and to delete it.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::Rt;
use kelpie_front::{CacheMode, Refusal};
use kelpie_inode::{Action, Meta, Op, Step};
use kelpie_log::{Payload, Replay, Stopped, Unreplayable, Writer};
use kelpie_types::{DiskId, Recent, codec};

use super::Disk;
use super::session::Base;
use crate::messages::Command;

/// The `disk_seen` of a ticket for a stopped disk. No disk has had so many commands, so a delete that was
/// issued while the disk was well, and perhaps refused then, can't pass for one that was meant for it now.
pub const SEEN_WHILE_STOPPED: u64 = 1 << 52;
const CATALOG_TIMEOUT: Duration = Duration::from_secs(3);
const CLONES_NAMED_MAX: usize = 10;

/// A log's contents, known to be safe to apply in order.
pub(super) struct Contents {
    pub base: Base,
    pub steps: Vec<Step>,
}

impl Contents {
    pub fn decode(disk: DiskId, replay: Replay, rt: &Rt) -> Result<Self, Unreplayable> {
        let meta: Meta = codec::decode(&replay.state).map_err(Unreplayable::UnknownCheckpoint)?;
        if meta.disk != disk || !meta.is_possible_at(replay.through) {
            return Err(Unreplayable::ImpossibleCheckpoint);
        }
        let (mut head, mut steps) = (meta.clone(), Vec::with_capacity(replay.records.len()));
        for (position, payload) in replay.records {
            let op =
                codec::decode(&payload.head).map_err(|cause| Unreplayable::UnknownRecord(position, cause))?;
            let step = Step { position, op, body: payload.body };
            if !head.may_be_followed_by(&step) {
                return Err(Unreplayable::ImpossibleRecord(position));
            }
            head.apply(position, &step.op);
            steps.push(step);
        }
        Unreplayable::check_size(&head, rt)?;
        Ok(Self { base: Base { meta, through: replay.through }, steps })
    }
}

pub(super) fn refusal(stopped: &Stopped) -> Refusal {
    Refusal::Stopped { cause: stopped.cause.to_string() }
}

impl Disk {
    pub(super) fn stopped(&self) -> Option<Rc<Stopped>> {
        self.gateway.logs.stopped(self.id.into())
    }

    pub(super) fn stop(&self, writer: Writer, cause: Unreplayable, was_salvaged: bool) {
        if was_salvaged {
            // For a release that can replay the log, which must not use the lost records' positions again.
            writer.append(Payload { head: codec::encode(&Op::act(0, Action::Salvaged)), body: Bytes::new() });
        }
        self.fence("its log can't be replayed");
        self.gateway.logs.stop(self.id.into(), writer, cause.clone());
        let (gateway, id) = (self.gateway.clone(), self.id);
        self.gateway.rt().spawn(async move {
            let names = gateway.catalog.recall_names(&[id], gateway.rt().now() + CATALOG_TIMEOUT).await;
            tracing::error!(disk = names.get(&id), %id, "the disk is stopped, because {cause}");
        });
    }

    /// Refuses every command but one to delete the disk. For that it puts a deleted disk's state in place of
    /// the log's contents, and the next session clears the disk away like any other. `None` is no answer.
    pub(super) async fn delete_stopped(
        &self,
        stopped: &Stopped,
        command: &Command,
    ) -> Option<Result<(), Refusal>> {
        let writer = &stopped.writer;
        writer.confirm().await.ok()?;
        let &Command::Act {
            ticket,
            seen: SEEN_WHILE_STOPPED,
            action: ref delete @ Action::Delete { with_snapshots: true },
            objection: None,
        } = command
        else {
            return Some(Err(refusal(stopped)));
        };
        // The holds can't be read. But a clone is in the catalog before it gets one, and none is given now.
        let deadline = self.gateway.rt().now() + CATALOG_TIMEOUT;
        let clones = self.gateway.catalog.clones(self.id, deadline).await.ok()?;
        if !clones.is_empty() {
            let names: Vec<_> =
                clones.iter().take(CLONES_NAMED_MAX).map(|clone| clone.name.as_str()).collect();
            let why = format!(
                "the disk is stopped, and clones may need its objects; first delete {}",
                names.join(", ")
            );
            return Some(Err(Refusal::Unsafe { why }));
        }
        let blank = Meta::new(self.id, 0, CacheMode::default());
        let mut meta = Meta { written: true, recent: Recent::after(SEEN_WHILE_STOPPED), ..blank };
        let through = writer.last();
        meta.apply(through, &Op::act(ticket, delete.clone()));
        writer.commit(through).await.ok()?;
        writer.checkpoint(through, codec::encode(&meta), true).await.ok()?;
        writer.close().await;
        Some(Ok(()))
    }
}
