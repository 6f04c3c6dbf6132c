//! `disk attach`, `migrate` and `detach`, at the node that is asked, which may be any.

mod follow;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;
use kelpie_epoch::Feature;
use kelpie_gateway::{ReservationOutcome, Settle};
use kelpie_inode::{Action, Application, Part, Reservation, ReservationChange, Safeguards, WITHDRAWAL};
use kelpie_membership::{Request, RequestError};
use kelpie_node_api::{
    Error, Grant, Grantee, Machine, Protocol, Refusal, Relay, ReservationCommand, ReservedExport, Ticket,
    Token, check_name,
};
use kelpie_peers::{AnyWay, policy};
use kelpie_types::{DiskId, NodeId};

use crate::Handle;
use crate::access::machines::Machines;
use crate::access::snapshot_sockets::SnapshotSockets;
use crate::access::socket_grants::CheckCustomersSocket;
use crate::access::sockets::{CheckSocket, UpdateSocket};
use crate::wiring::context::Context;

const OWNER_LENGTH_MAX: usize = 256;
/// What a Unix socket's address has room for.
const PATH_LENGTH_MAX: usize = 107;
const SOCKET_CALL_TIMEOUT: Duration = Duration::from_secs(8);
const SILENCE: Duration = Duration::from_secs(1);

policy!(CheckCustomersSocket, CheckSocket, UpdateSocket => AnyWay { timeout: SOCKET_CALL_TIMEOUT, silence: SILENCE });

/// Changes reservations. Each disk's log has their state.
pub(crate) struct Reservations {
    cx: Rc<Context>,
    machines: Rc<Machines>,
    snapshot_sockets: Rc<SnapshotSockets>,
}

impl Reservations {
    pub fn new(
        cx: &Rc<Context>,
        machines: &Rc<Machines>,
        snapshot_sockets: &Rc<SnapshotSockets>,
    ) -> Rc<Self> {
        Rc::new(Self {
            cx: cx.clone(),
            machines: machines.clone(),
            snapshot_sockets: snapshot_sockets.clone(),
        })
    }

    pub async fn change(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error> {
        check_form(&command)?;
        if kelpie_node_api::is_snapshot(name) {
            return self.snapshot_sockets.change(name, command, ticket, asker).await;
        }
        check_name(name)?;
        ticket.check_is_for(name)?;
        let disk = ticket.disk.map(DiskId).ok_or(Refusal::NoSuchDisk)?;
        let prefix = asker.as_ref().and_then(|it| it.prefix.clone());
        let grant = match command {
            ReservationCommand::Follow { .. } => {
                Box::pin(self.follow(name, disk, command, ticket, asker)).await?
            }
            _ => self.change_once(name, disk, command, ticket, asker, None).await?,
        };
        // A repeat gets its export however late its ticket is, and by now that may be another customer's VM's.
        if grant.is_some() {
            let within = Box::pin(self.cx.check_is_within(disk, prefix.as_deref(), self.cx.deadline()));
            within.await.map_err(|_| Error::Unknown)?;
        }
        Ok(grant)
    }

    /// With a `veto` it is refused, and so are its copies that are still on their way.
    async fn change_once(
        &self,
        name: &str,
        disk: DiskId,
        command: ReservationCommand,
        mut ticket: Ticket,
        asker: Option<Grantee>,
        veto: Option<Refusal>,
    ) -> Result<Option<Grant>, Error> {
        let deadline = self.cx.deadline();
        loop {
            let attempt =
                self.attempt(name, disk, command.clone(), ticket, asker.clone(), veto.clone(), deadline);
            let outcome = Box::pin(attempt).await;
            if !matches!(outcome, Err(Error::Refused(Refusal::Superseded))) {
                return outcome;
            }
            // It may have been only by a withdrawal. Another copy could then pass that, so a doubt is no refusal.
            let meta = match self.cx.gateway.describe(disk, Settle::No, deadline).await {
                Ok(found) => found.meta,
                Err(_) => return Err(Error::Unknown),
            };
            let action = Action::Reservation(self.prepare(name, command.clone(), ticket)?);
            match meta.count_past_withdrawals(ticket.id, ticket.disk_seen, &action) {
                Some(count) => ticket.disk_seen = count,
                None => return outcome,
            }
        }
    }

    #[expect(clippy::too_many_arguments)]
    async fn attempt(
        &self,
        name: &str,
        disk: DiskId,
        command: ReservationCommand,
        ticket: Ticket,
        asker: Option<Grantee>,
        veto: Option<Refusal>,
        deadline: Instant,
    ) -> Result<Option<Grant>, Error> {
        let needs_node_down = matches!(command, ReservationCommand::DetachIfDown { .. });
        let (machine, doubt) = match &command {
            ReservationCommand::Migrate { to, socket: Some(socket), machine: None, .. }
                if socket.protocol == Protocol::Vhost =>
            {
                match Box::pin(self.machines.of_migrant(disk, to, deadline)).await {
                    Err(Error::Refused(refusal)) => (None, Some(refusal)),
                    found => (found?, None),
                }
            }
            ReservationCommand::Attach { machine, .. }
            | ReservationCommand::Migrate { machine, .. }
            | ReservationCommand::Follow { machine, .. } => (*machine, None),
            ReservationCommand::Detach { .. } | ReservationCommand::DetachIfDown { .. } => (None, None),
        };
        let safeguards = Safeguards {
            is_managed: matches!(command, ReservationCommand::Migrate { managed: true, .. }),
            is_pc: machine == Some(Machine::Pc),
        };
        let change = self.prepare(name, command, ticket)?;
        let has_doubt = doubt.is_some();
        let objection = if needs_node_down {
            self.check_is_down(change.node()).await.err()
        } else if let Some(refusal) = veto.or(doubt) {
            Some(refusal)
        } else if let Some(refusal) =
            Box::pin(self.object_to_clients(disk, &change, safeguards, deadline)).await?
        {
            Some(refusal)
        } else {
            self.check_target(disk, &change, asker.and_then(|it| it.prefix)).await.err()
        };
        let is_checked = objection.is_none();
        let undone =
            objection.clone().filter(|it| *it == Refusal::NoSuchNode).map_or(Error::Unknown, Error::from);
        let outcome =
            self.cx.gateway.change_reservation(disk, ticket, change.clone(), objection, deadline).await;
        if is_checked && matches!(outcome, Ok(None) | Err(Error::Refused(_))) {
            self.give_up_path(disk, &change).await;
        }
        let Some(ReservationOutcome { before, after }) = outcome? else { return Ok(None) };
        let failed = self.update_sockets(disk, &change, before.as_ref(), after.as_ref()).await;
        let (node, granted) = match &change {
            ReservationChange::Attach(application) => {
                let is_own =
                    |held: &Reservation| held.ticket == ticket.id || held.is_repeated_by(application);
                (&application.node, after.filter(is_own))
            }
            ReservationChange::Migrate { to, .. } => (to, after),
            ReservationChange::Detach { node, .. } => {
                // A node that has been removed can be detached, but a misspelt one shouldn't seem to be.
                let had_part = before.is_some_and(|held| held.part_at(node).is_some());
                return if had_part {
                    Ok(None)
                } else {
                    self.node_named(node).map(|_| None).map_err(Error::from)
                };
            }
        };
        // An earlier copy of this command may have been carried out, and since been undone.
        let reservation = granted.ok_or(undone.clone())?;
        let part = reservation.part_at(node).filter(|part| !part.is_ended).ok_or(undone)?;
        // A copy of the command gets here unchecked, through a node that may only have yet to hear of that one.
        if is_checked && Box::pin(self.was_removed_meanwhile(node, deadline)).await {
            // A late copy finds whatever part is there by now, which may be a later command's.
            if has_made(&change, part) {
                Box::pin(self.withdraw_part(name, disk, part, deadline)).await.map_err(|_| Error::Unknown)?;
            }
            // It may have ended another reservation, so it can't be said to have changed nothing.
            return Err(Error::Unknown);
        }
        if part.socket.is_some() && failed.contains(node) {
            return Err(Error::Unknown);
        }
        let export = ReservedExport { disk, token: part.token }.name();
        // Without that, a copy of the command would leave the part undeclared, and say that it was done.
        if has_doubt {
            return Err(Error::Unknown);
        }
        Box::pin(self.machines.declare(node, &export, machine)).await?;
        Ok(Some(Grant { export, reservation: reservation.info() }))
    }

    /// The ticket was taken before this look, so any later change to the reservation supersedes the command.
    async fn object_to_clients(
        &self,
        disk: DiskId,
        change: &ReservationChange,
        safeguards: Safeguards,
        deadline: Instant,
    ) -> Result<Option<Refusal>, Error> {
        if !change.may_add_client(safeguards) {
            return Ok(None);
        }
        match self.cx.gateway.describe(disk, Settle::No, deadline).await {
            Ok(found) => {
                Ok(found.meta.reservation.and_then(|held| change.check_clients(&held, safeguards).err()))
            }
            Err(Error::Refused(refusal)) => Ok(Some(refusal)),
            Err(error) => Err(error),
        }
    }

    /// A running node can be removed once it is drained or out, and a removal that is under way may have looked for
    /// reservations before this one was made. Removing nobody supersedes that, so that it looks again.
    ///
    /// A VM must be able to start while the voters can't agree, so a failure to reach them is no error.
    async fn was_removed_meanwhile(&self, node: &str, deadline: Instant) -> bool {
        if self.cx.peers.view().named(node).is_some_and(kelpie_epoch::Member::is_leaving) {
            let order = || self.cx.membership.request(Request::Remove { nodes: Vec::new() });
            let supersede = async { while order().await == Err(RequestError::Superseded) {} };
            let _ = self.cx.rt().deadline(deadline, supersede).await;
        }
        self.node_named(node).is_err()
    }

    async fn withdraw_part(
        &self,
        name: &str,
        disk: DiskId,
        part: &Part,
        deadline: Instant,
    ) -> Result<(), Error> {
        // A detach names only the node. With the ticket taken before this look, it can end no other part there.
        let disk_seen = self.cx.gateway.commands_seen(disk, deadline).await?;
        let held = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta.reservation;
        if !held.is_some_and(|held| held.parts.iter().any(|it| it.token == part.token)) {
            return Ok(());
        }
        let mut ticket = Ticket { disk: Some(disk.0), disk_seen, ..self.cx.blank_ticket(name) };
        if self.cx.peers.view().allows(Feature::QuietWithdrawals) {
            ticket.id = WITHDRAWAL;
        }
        let detach = ReservationChange::Detach { node: part.node.clone(), force: true };
        self.cx.gateway.change_reservation(disk, ticket, detach, None, deadline).await.map(drop)
    }

    /// Makes the checks whose outcome can never change.
    fn prepare(
        &self,
        name: &str,
        command: ReservationCommand,
        ticket: Ticket,
    ) -> Result<ReservationChange, Error> {
        let token = Token(u128::from(self.cx.rt().random()) << u64::BITS | u128::from(self.cx.rt().random()));
        match command {
            ReservationCommand::Attach { node, owner, socket, outage, force, .. } => {
                owner.as_deref().map_or(Ok(()), check_owner)?;
                let (ticket, disk_name) = (ticket.id, name.into());
                let (socket, outage) = (socket.map(Into::into), outage.map(Into::into));
                let application =
                    Application { token, ticket, disk_name, node, owner, socket, outage, force };
                Ok(ReservationChange::Attach(application))
            }
            ReservationCommand::Migrate { to, socket, .. } => {
                Ok(ReservationChange::Migrate { to, token, socket: socket.map(Into::into) })
            }
            ReservationCommand::Detach { node, force } => Ok(ReservationChange::Detach { node, force }),
            ReservationCommand::DetachIfDown { node } => Ok(ReservationChange::Detach { node, force: true }),
            ReservationCommand::Follow { .. } => unreachable!("it is carried out as other commands"),
        }
    }

    fn node_named(&self, name: &str) -> Result<NodeId, Refusal> {
        Ok(self.cx.peers.view().named(name).ok_or(Refusal::NoSuchNode)?.id)
    }

    /// Only a guard against haste. What keeps the old VM out is that its token has gone.
    ///
    /// A node that is down for its drive's sake still serves its VMs, for as long as it answers.
    async fn check_is_down(&self, name: &str) -> Result<(), Refusal> {
        let (Ok(node), view) = (self.node_named(name), self.cx.peers.view()) else { return Ok(()) };
        let is_up = view.is_up(node) || self.cx.runs_without_its_drive(node).await;
        if is_up { Err(Refusal::NodeIsUp { node: name.into() }) } else { Ok(()) }
    }

    /// The node needn't be running, unless it is to say whether it can serve a socket.
    async fn check_target(
        &self,
        disk: DiskId,
        change: &ReservationChange,
        prefix: Option<String>,
    ) -> Result<(), Refusal> {
        if matches!(change, ReservationChange::Detach { .. }) {
            return Ok(());
        }
        let (node, id) = (change.node(), self.node_named(change.node())?);
        let Some(socket) = change.socket().cloned().map(Into::into) else { return Ok(()) };
        let (peers, check) = (&self.cx.peers, CheckSocket { disk, socket });
        let reply = match prefix {
            Some(prefix) => peers.call(id, CheckCustomersSocket(check, prefix)).await,
            None => peers.call(id, check).await,
        };
        let verdict = reply.unwrap_or_else(|error| Err(format!("node {node} can't be asked: {error}")));
        verdict.map_err(|why| Refusal::BadSocket { why })
    }

    /// Ends the claim that `check_target` made, for a change that has come to nothing.
    async fn give_up_path(&self, disk: DiskId, change: &ReservationChange) {
        if change.socket().is_some()
            && let Ok(id) = self.node_named(change.node())
        {
            let request = UpdateSocket { disk, released: None };
            let _ = self.cx.peers.call(id, request).await;
        }
    }

    /// Has each node with a socket in these reservations look at the disk. Returns those that didn't.
    async fn update_sockets(
        &self,
        disk: DiskId,
        change: &ReservationChange,
        before: Option<&Reservation>,
        after: Option<&Reservation>,
    ) -> Vec<String> {
        let released_at = |node: &str| {
            let is_unforced = matches!(change, ReservationChange::Detach { force: false, .. });
            let has_gone = after.is_none_or(|held| held.part_at(node).is_none());
            let part = before.filter(|_| is_unforced && has_gone)?.part_at(node)?;
            Some((part.socket.clone()?.into(), part.token))
        };
        let parts =
            before.into_iter().chain(after).flat_map(|held| &held.parts).filter(|part| part.socket.is_some());
        let nodes: BTreeSet<_> = parts.map(|part| part.node.clone()).collect();
        let failure = async |node: String| {
            let Ok(id) = self.node_named(&node) else { return Some(node) };
            let request = UpdateSocket { disk, released: released_at(&node) };
            let call = self.cx.peers.call(id, request);
            (call.await != Ok(true)).then_some(node)
        };
        join_all(nodes.into_iter().map(failure)).await.into_iter().flatten().collect()
    }

    /// Opens a part of a reservation, at its own node.
    pub async fn open_reserved(&self, export: ReservedExport, relay: Option<Relay>) -> Result<Handle, Error> {
        let deadline = self.cx.deadline();
        let listed = self.cx.rt().deadline(deadline, self.cx.membership.until_listed_here()).await;
        listed.map_err(|_| Error::Unavailable)?;
        self.cx
            .shards
            .open(export.disk, async move |shard| shard.open_reserved(export, relay, deadline).await)
            .await
    }
}

/// Each copy of a command has its own token, which is used only if that copy makes a part.
fn has_made(change: &ReservationChange, part: &Part) -> bool {
    match change {
        ReservationChange::Attach(Application { token, .. }) | ReservationChange::Migrate { token, .. } => {
            part.token == *token
        }
        ReservationChange::Detach { .. } => false,
    }
}

/// Before anything is sent, since a disk's writer doesn't answer a malformed command.
fn check_form(command: &ReservationCommand) -> Result<(), Refusal> {
    let (node, socket, machine) = match command {
        ReservationCommand::Attach { node, socket, machine, .. }
        | ReservationCommand::Follow { node, socket, machine, .. }
        | ReservationCommand::Migrate { to: node, socket, machine, .. } => (node, socket.as_ref(), *machine),
        ReservationCommand::Detach { node, .. } | ReservationCommand::DetachIfDown { node } => {
            (node, None, None)
        }
    };
    check_name(node).map_err(|_| Refusal::NoSuchNode)?;
    let why = match socket.map(|socket| &socket.path) {
        Some(path) if path.len() > PATH_LENGTH_MAX => {
            format!("its path is longer than {PATH_LENGTH_MAX} bytes")
        }
        Some(path) if path.contains(char::is_control) => "its path has a control character".into(),
        _ if machine.is_some() && socket.is_none_or(|it| it.protocol != Protocol::Vhost) => {
            "a machine can be declared only with a vhost-user socket".into()
        }
        _ => return Ok(()),
    };
    Err(Refusal::BadSocket { why })
}

fn check_owner(owner: &str) -> Result<(), Refusal> {
    let is_good = (1..=OWNER_LENGTH_MAX).contains(&owner.len()) && !owner.contains(char::is_control);
    if is_good { Ok(()) } else { Err(Refusal::BadOwner) }
}
