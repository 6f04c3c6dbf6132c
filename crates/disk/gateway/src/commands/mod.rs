//! Management commands, carried out by the disk's writer between guest requests.

pub(crate) mod claims;
pub(crate) mod flatten;
pub(crate) mod last_rollback;
pub(crate) mod readers;
pub(crate) mod remote;

use std::rc::Rc;

use kelpie_catalog::Fate;
use kelpie_env::race;
use kelpie_inode::{Action, Ancestry, Errand, Op, ReservationChange, Verdict};
use kelpie_log::{Claim, Deposed};
use kelpie_node_api::Refusal;
use kelpie_types::{LogId, NodeId};

use crate::commands::claims::claim_of_action;
use crate::disk::Disk;
use crate::messages::{Command, Description, Reply, Request, ReservationOutcome, Settle};
use crate::ownership::handover::Absentee;
use crate::session::Session;
use crate::{Gateway, timeouts};

impl Gateway {
    pub(crate) async fn answer(self: Rc<Self>, from: NodeId, request: Request) -> Option<Reply> {
        // The lowest ids are the catalog's logs, which must never be taken over as a disk.
        let disk = self.disk(LogId::from(request.disk).disk()?);
        let session = disk.acquire().await;
        if let Some(stopped) = disk.stopped() {
            let deleted =
                self.rt().timeout(timeouts::COMMAND, disk.delete_stopped(&stopped, &request.command)).await;
            if let Err(reply) = deleted.ok()?? {
                return Some(reply);
            }
            let id = request.disk;
            if let Some(reply) = Box::pin(self.clone().answer(from, request)).await {
                return Some(reply);
            }
            // The next session may clear the log away before it has answered, and with it the record of who deleted it.
            let fate = self.catalog.fate(id, self.rt().now() + timeouts::COMMAND_SETTLE).await;
            return (fate == Ok(Fate::Dead)).then_some(Reply::Done);
        }
        let session = session.ok()?;
        session.last_use.set(self.rt().now());
        let is_forced = matches!(&request.command, Command::Act { action: Action::Reservation(change), .. } if change.is_forced());
        let work = async {
            if let Some(reply) = Box::pin(disk.honour_ticket(&session, &request.command)).await? {
                return Ok(reply);
            }
            match request.command {
                Command::Describe(settle) => {
                    disk.describe(&session, settle).await.map(|it| Reply::Described(Box::new(it)))
                }
                Command::CountCommands => {
                    let meta = disk.describe(&session, Settle::No).await?.meta;
                    Ok(if meta.deleted {
                        Reply::Refused(Refusal::NoSuchDisk)
                    } else {
                        Reply::Counted(meta.recent.count())
                    })
                }
                Command::Act { ticket, seen, action, objection, .. } => {
                    let new_size = if let Action::Resize { size } = action { Some(size) } else { None };
                    let reply =
                        disk.act(&session, ticket, seen, action, objection.map(|boxed| *boxed)).await?;
                    if let (Reply::Done, Some(size)) = (&reply, new_size) {
                        // This may be a repeat, from before a rollback. A node that misses it learns at its next request.
                        let size = size.min(session.head.borrow().size);
                        disk.announce_size(&session, size, false).await;
                    }
                    Ok(reply)
                }
                Command::FindLastRollback => {
                    let reply = match &*session.head.borrow() {
                        head if head.deleted => Reply::Refused(Refusal::NoSuchDisk),
                        head if head.mirror.is_some() => Reply::Refused(Refusal::IsMirror),
                        head => Reply::RolledBackAt(head.rolled_back),
                    };
                    session.commit_commands().await.map(|()| reply)
                }
                Command::Reconnect | Command::ReconnectOnce { .. } => {
                    disk.defer_to_gateway(&session).await?;
                    if let Some(refusal) = disk.object_to_reconnect(&session) {
                        return Ok(Reply::Refused(refusal));
                    }
                    let size = session.head.borrow().size;
                    session.commit_commands().await?;
                    let silent = disk.announce_size(&session, size, true).await;
                    disk.reconnection_asked.notify();
                    disk.is_vacated().await;
                    let why =
                        silent.map(|node| format!("node {node}, where the disk is reserved, doesn't answer"));
                    Ok(why.map_or(Reply::Done, |why| Reply::Refused(Refusal::NotReady { why })))
                }
                Command::Flatten | Command::FlattenUnlessRenamed { .. } => {
                    disk.flatten(&session).await.map(|()| Reply::Done)
                }
            }
        };
        // Force is how a VM is moved off a gateway that can't write, which mustn't sit on the command.
        let found_cut_off = async {
            if !is_forced {
                return std::future::pending().await;
            }
            loop {
                self.rt().sleep(timeouts::KEEPERS_REACH_POLL).await;
                if !session.writer.reaches_keepers_within(2 * timeouts::KEEPERS_REACH_POLL).await {
                    return Err(Deposed);
                }
            }
        };
        let reply = self.rt().timeout(timeouts::COMMAND, race(work, found_cut_off)).await;
        session.last_use.set(self.rt().now());
        reply.ok()?.ok()
    }
}

impl Disk {
    /// For the commands that aren't actions. It gives the answer to one that must not be carried out.
    async fn honour_ticket(&self, session: &Session, command: &Command) -> Result<Option<Reply>, Deposed> {
        match *command {
            Command::ReconnectOnce { ticket, seen } => {
                self.defer_to_gateway(session).await?;
                let reply = self.act(session, ticket, seen, Errand::Reconnect.record(), None).await?;
                Ok(Some(reply).filter(|reply| !matches!(reply, Reply::Done)))
            }
            // Its steps may come in any order, so they leave no record.
            Command::FlattenUnlessRenamed { seen } => {
                let is_late = session.head.borrow().may_have_run_since(Errand::Flatten, seen);
                if is_late {
                    // A writer that has been replaced knows of fewer commands than a fresh ticket does.
                    session.writer.confirm().await?;
                }
                Ok(is_late.then_some(Reply::Refused(Refusal::Superseded)))
            }
            _ => Ok(None),
        }
    }

    async fn describe(&self, session: &Session, settle: Settle) -> Result<Description, Deposed> {
        // Only the disk's gateway knows whether it has a client.
        self.defer_to_gateway(session).await?;
        if settle == Settle::IfPossible {
            self.gateway
                .rt()
                .timeout(timeouts::COMMAND_SETTLE, session.settle_all())
                .await
                .unwrap_or(Ok(()))?;
        }
        session.writer.confirm().await?;
        let (mut meta, base) = (session.head.borrow().clone(), session.checkpointer.base());
        // The head's ancestry may be of a later snapshot than this inode has seen, and none is always safe.
        (meta.root, meta.inode, meta.ancestry) =
            (base.meta.root, base.meta.inode.clone(), Ancestry::default());
        meta.snapshot_lists.clone_from(&base.meta.snapshot_lists);
        let pending = session.tail.last();
        let dirty_slots = if settle == Settle::No { Vec::new() } else { session.tail.dirty().slots() };
        let is_out_of_space = session.checkpointer.is_out_of_space();
        let attached_to = self.has_client().then(|| self.gateway.peers.me());
        session.commit_commands().await?;
        let committed = session.committed_guests();
        meta.guests.last_writer = committed.last_writer;
        meta.guests.relay_writes = committed.relay_writes;
        // Else the name would be listed, and taken, for a disk that is said not to exist.
        if meta.deleted {
            session.catalog_informed(meta.unlisted).await?;
        }
        Ok(Description { meta, settled: base.through, pending, dirty_slots, is_out_of_space, attached_to })
    }

    async fn act(
        &self,
        session: &Session,
        ticket: u64,
        seen: u64,
        action: Action,
        mut objection: Option<Refusal>,
    ) -> Result<Reply, Deposed> {
        let ends_transfer = session.head.borrow().ends_transfer(&action);
        let needs_vacancy = match &action {
            Action::Rollback { .. } | Action::Delete { .. } | Action::Mirror(_) => !ends_transfer,
            Action::Reservation(ReservationChange::Attach(application)) => {
                !application.force && session.head.borrow().reservation.is_none()
            }
            _ => false,
        };
        let vet = || session.vet(ticket, seen, &action);
        // These can't be repeated without end, and may be what lets write-back go on.
        let deletes = matches!(
            action,
            Action::Delete { .. }
                | Action::DeleteSnapshot { .. }
                | Action::Reservation(ReservationChange::Detach { .. })
        );
        if !(deletes && vet() == Ok(Verdict::Append)) {
            let claim = match vet() {
                Ok(Verdict::Append) => claim_of_action(&action),
                Ok(Verdict::AlreadyDone) => Claim::Free,
                Err(_) => Claim::Note,
            };
            session.admit_command(claim).await?;
        }
        let is_due = vet() == Ok(Verdict::Append);
        let mut cut_off = None;
        if needs_vacancy && is_due {
            match self.defer_to_gateway(session).await? {
                Absentee::CutOff(gateway) | Absentee::Returning(gateway) => cut_off = Some(gateway),
                // Silence doesn't show that the client has left. An attach takes no more from it than
                // another connection may, but these would destroy what it has saved.
                Absentee::Silent(gateway) if !matches!(action, Action::Reservation(_)) => {
                    let node = self.gateway.peers.view().name_of(gateway);
                    objection.get_or_insert(Refusal::MayBeInUse { node });
                }
                Absentee::Silent(_) | Absentee::None => {}
            }
            self.is_vacated().await;
        }
        if objection.is_none() && is_due {
            objection = self.object_to_detach(session, &action).await;
            objection = objection.or(session.object_for_readers(&self.gateway, &action).await);
        }
        // A refusal is logged too, and that of a delete can be repeated without end.
        let is_in_use = needs_vacancy && (self.has_client() || cut_off.is_some());
        if deletes && (objection.is_some() || is_in_use) {
            session.admit_command(Claim::Note).await?;
        }
        let barrier = matches!(action, Action::Snapshot { .. }).then(|| self.order.barrier());
        if let Some(barrier) = &barrier {
            let _ = session.rt.timeout(timeouts::SNAPSHOT_BARRIER, barrier.reached()).await;
        }
        session.writer.confirm().await?;
        let has_changed_role = ends_transfer != session.head.borrow().ends_transfer(&action);
        if has_changed_role || (!is_due && vet() == Ok(Verdict::Append)) {
            // Another command has cleared its way meanwhile, and nobody has asked the disk's gateway.
            return Box::pin(self.act(session, ticket, seen, action, objection)).await;
        }

        // Nothing waits from here to the append, so the verdict still holds then.
        if session.head.borrow().has_forgotten(ticket, seen, &action) {
            return Ok(Reply::Forgotten);
        }
        let rollback = session.head.borrow().rollback_before(ticket, seen, &action);
        if let Some(rollback) = rollback.filter(|_| objection.is_none()) {
            session.append_action(rollback);
        }
        let user = self.has_client().then(|| self.gateway.peers.me()).or(cut_off);
        let verdict = match (vet(), objection, user) {
            (Ok(Verdict::Append), Some(objection), _) => Err(objection),
            (Ok(Verdict::Append), None, Some(node)) if needs_vacancy => {
                Err(Refusal::InUse { node: self.gateway.peers.view().name_of(node) })
            }
            (verdict, ..) => verdict,
        };
        let verdict = session.make_refusal_final(ticket, seen, &action, verdict);
        let is_about_reservation = matches!(action, Action::Reservation(_));
        let before = session.head.borrow().reservation.clone();
        if verdict == Ok(Verdict::Append) {
            let frees = needs_vacancy || ends_transfer || matches!(action, Action::DeleteSnapshot { .. });
            let position = session.append_command(Op::act(ticket, action.clone()));
            // Keepers' checkpoints tell what a node's loss would stop, even when the disk has no writer.
            if frees || is_about_reservation {
                session.ask_for_checkpoint(position);
            }
            if is_about_reservation || ends_transfer || matches!(action, Action::Relay(_) | Action::Mirror(_))
            {
                self.obey_reservation(session);
            }
        }
        drop(barrier);
        let after = session.head.borrow().reservation.clone();
        // A refusal, too, rests on what was appended before it.
        let unlisted = session.head.borrow().unlisted;
        session.commit_commands().await?;
        session.catalog_informed(unlisted).await?;
        Ok(match verdict {
            Err(refusal) => Reply::Refused(refusal),
            Ok(_) if is_about_reservation => {
                Reply::Reservation(Box::new(ReservationOutcome { before, after }))
            }
            Ok(_) => Reply::Done,
        })
    }
}

impl Session {
    fn vet(&self, ticket: u64, seen: u64, action: &Action) -> Result<Verdict, Refusal> {
        let head = self.head.borrow();
        let verdict = head.vet(ticket, seen, action)?;
        match head.limit_passed_by(action, &self.rt.bounds()).filter(|_| verdict == Verdict::Append) {
            Some((bound, refusal)) => {
                self.rt.reached(bound);
                Err(refusal)
            }
            None => Ok(verdict),
        }
    }

    /// The reason for a refusal may pass, and a copy of the command or an earlier attempt at it may
    /// still be on its way. So a refusal goes on record, and stops every ticket that was taken before it.
    fn make_refusal_final(
        &self,
        ticket: u64,
        seen: u64,
        action: &Action,
        verdict: Result<Verdict, Refusal>,
    ) -> Result<Verdict, Refusal> {
        // It has no ticket, and its reasons never pass.
        if matches!(action, Action::Relay(_)) {
            return verdict;
        }
        let was_refused = self.head.borrow().has_refused(ticket, seen, action);
        let is_called_off = self.head.borrow().is_called_off(action, seen);
        let call_off = self.head.borrow().call_off(action, ticket, seen);
        match verdict {
            Ok(Verdict::Append) if was_refused || is_called_off => return Err(Refusal::Superseded),
            Ok(Verdict::AlreadyDone) if let Some(errand) = call_off => {
                self.append_command(Op::act(ticket, errand.record()));
            }
            // These reasons never pass.
            Ok(_) | Err(Refusal::Superseded | Refusal::NoSuchDisk) => {}
            Err(_) if was_refused => {}
            Err(_) => drop(self.append_command(Op::act(ticket, action.refusal()))),
        }
        verdict
    }
}
