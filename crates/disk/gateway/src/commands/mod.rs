//! Management commands, carried out by the disk's writer between guest requests.
//!
//! One that changes the disk is an *action*, and has three phases: `prepare` does all the waiting, `decide` is a function
//! of the head, and `commit` appends and answers.

pub(crate) mod claims;
mod commit;
mod decide;
mod flatten;
pub(crate) mod group;
pub(crate) mod last_rollback;
mod prepare;
pub(crate) mod readers;
pub(crate) mod remote;
mod shrink;

use std::rc::Rc;

use kelpie_catalog::Fate;
use kelpie_env::race;
use kelpie_inode::{Action, Ancestry, Errand};
use kelpie_log::Deposed;
use kelpie_node_api::Refusal;
use kelpie_types::{LogId, NodeId};

use self::decide::Proposal;
use crate::disk::Disk;
use crate::messages::{Command, Description, Reply, Request, Settle};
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
                    Ok(if meta.is_gone() {
                        Reply::Refused(Refusal::NoSuchDisk)
                    } else {
                        Reply::Counted(meta.recent.count())
                    })
                }
                Command::Act { ticket, seen, action, objection, .. } => {
                    let new_size = if let Action::Resize { size } = action { Some(size) } else { None };
                    let objection = objection.map(|boxed| *boxed);
                    let reply = disk
                        .act(&session, Proposal { objection, ..Proposal::new(ticket, seen, action) })
                        .await?;
                    if let (Reply::Done, Some(size)) = (&reply, new_size) {
                        // This may be a repeat, from before a rollback. A node that misses it learns at its next request.
                        let size = size.min(session.head().size);
                        disk.announce_size(&session, size, false).await;
                    }
                    Ok(reply)
                }
                Command::FindLastRollback => {
                    let reply = match &*session.head() {
                        head if let Err(refusal) = head.check_is_live() => Reply::Refused(refusal),
                        head if head.mirror.is_some() => Reply::Refused(Refusal::IsMirror),
                        head => Reply::RolledBackAt(head.urls_ended()),
                    };
                    session.commit_commands().await.map(|()| reply)
                }
                Command::Reconnect | Command::ReconnectOnce { .. } => {
                    disk.defer_to_gateway(&session).await?;
                    if let Some(refusal) = disk.object_to_reconnect(&session) {
                        return Ok(Reply::Refused(refusal));
                    }
                    let size = session.head().size;
                    session.commit_commands().await?;
                    let silent = disk.announce_size(&session, size, true).await;
                    disk.ask_to_reconnect();
                    disk.is_vacated().await;
                    let why =
                        silent.map(|node| format!("node {node}, where the disk is reserved, doesn't answer"));
                    Ok(why.map_or(Reply::Done, |why| Reply::Refused(Refusal::NotReady { why })))
                }
                Command::DeleteOwnSnapshot { ticket, seen, name } => {
                    let proposal = Proposal::new(ticket, seen, Action::DeleteSnapshot { name });
                    Box::pin(disk.act(&session, Proposal { overrides_protection: true, ..proposal })).await
                }
                Command::Group { seen, action, step } => {
                    Box::pin(disk.take_group_step(&session, seen, action, step)).await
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
                let proposal = Proposal::new(ticket, seen, Errand::Reconnect.record());
                let reply = self.act(session, proposal).await?;
                Ok(Some(reply).filter(|reply| !matches!(reply, Reply::Done)))
            }
            // Its steps may come in any order, so they leave no record.
            Command::FlattenUnlessRenamed { seen } => {
                let is_late = session.head().may_have_run_since(Errand::Flatten, seen);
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
        self.describe_as_confirmed(session, settle).await
    }

    /// The writer must have been shown to be the latest since the question was asked.
    pub(crate) async fn describe_as_confirmed(
        &self,
        session: &Session,
        settle: Settle,
    ) -> Result<Description, Deposed> {
        let (mut meta, base) = (session.head().clone(), session.base());
        // The head's ancestry may be of a later snapshot than this inode has seen, and none is always safe.
        (meta.root, meta.inode, meta.ancestry) =
            (base.meta.root, base.meta.inode.clone(), Ancestry::default());
        meta.snapshot_lists.clone_from(&base.meta.snapshot_lists);
        let pending = session.state().tail().last();
        let dirty_slots =
            if settle == Settle::No { Vec::new() } else { session.state().tail().dirty().slots() };
        let is_out_of_space = session.state().is_out_of_space();
        let attached_to = self.has_client().then(|| self.gateway.peers.me());
        session.commit_commands().await?;
        let committed = session.state().committed_guests();
        meta.guests.last_writer = committed.last_writer;
        meta.guests.relay_writes = committed.relay_writes;
        // Else the name would be listed, and taken, for a disk that is said not to exist. And a ticket could be had
        // under it that is later than the record which ends them.
        if meta.is_deleted() || meta.trash().is_some() {
            session.catalog_informed(meta.unlisted).await?;
        }
        Ok(Description { meta, settled: base.through, pending, dirty_slots, is_out_of_space, attached_to })
    }
}
