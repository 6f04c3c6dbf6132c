//! Giving a migrating libvirt domain, at its destination, exactly what it has at its source.
//!
//! The destination knows only names and a UUID. Names change hands, and a VM's replacement has its UUID. So it looks for
//! the node whose own libvirt is sending that domain away at this moment. That node's answer is its agreement, and says
//! by ids and tokens what its QEMU has.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use kelpie_epoch::State;
use kelpie_gateway::Settle;
use kelpie_node_api::{
    Arrival, ArrivingDisk, Error, Grantee, LeavingDisk, Machine, Protocol, Refusal, ReservationCommand,
    ReservedExport, SocketExport, Ticket, is_snapshot, prefix_reaches,
};
use kelpie_peers::{AnyWay, Call, Handling, Kind};
use kelpie_types::NodeId;
use serde::{Deserialize, Serialize};
use tokio::sync::Mutex;

use crate::access::machines::Machines;
use crate::access::reservations::Reservations;
use crate::access::snapshot_sockets::SnapshotSockets;
use crate::access::sockets::Sockets;
use crate::wiring::context::Context;

/// A peer-to-peer migration holds one of its source libvirtd's workers, and the answer needs another. If all are held,
/// the first to give up frees one for the rest. So each call waits for up to three times this, at random.
const ANSWER_TIMEOUT_MIN: Duration = Duration::from_secs(7);
const SILENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Serialize, Deserialize)]
struct IsLeaving {
    domain: String,
    run: Option<String>,
}

impl Call for IsLeaving {
    const KIND: Kind = Kind::IsLeaving;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Result<Vec<LeavingDisk>, String>;
}

/// A search for a source can have every node run `virsh`, so a prefix has one question at a time for each. A node that
/// hangs then holds up only its own.
#[derive(Default)]
struct Searches(RefCell<BTreeMap<(String, NodeId), Turn>>);

type Turn = Rc<Mutex<()>>;

impl Searches {
    fn turn_of(&self, prefix: &str, node: NodeId) -> Turn {
        let mut locks = self.0.borrow_mut();
        locks.retain(|_, lock| Rc::strong_count(lock) > 1);
        locks.entry((prefix.into(), node)).or_default().clone()
    }
}

/// The hook declares the real one next. A hook of 0.3.0 doesn't, and its guest must be able to move on all the same. If
/// that is a PC, it brings a stamp that says so.
fn provisional_machine(disk: &ArrivingDisk) -> Option<Machine> {
    (disk.socket.protocol == Protocol::Vhost).then_some(Machine::Other)
}

fn unproven(why: String) -> Error {
    Refusal::Unsafe { why }.into()
}

/// Both ends of a libvirt domain's migration.
pub(crate) struct Arrivals {
    cx: Rc<Context>,
    sockets: Rc<Sockets>,
    machines: Rc<Machines>,
    snapshot_sockets: Rc<SnapshotSockets>,
    reservations: Rc<Reservations>,
    source_searches: Searches,
}

impl Arrivals {
    pub fn new(
        cx: &Rc<Context>,
        sockets: &Rc<Sockets>,
        machines: &Rc<Machines>,
        snapshot_sockets: &Rc<SnapshotSockets>,
        reservations: &Rc<Reservations>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            sockets: sockets.clone(),
            machines: machines.clone(),
            snapshot_sockets: snapshot_sockets.clone(),
            reservations: reservations.clone(),
            source_searches: Searches::default(),
        });
        cx.peers.serve(&this, Self::is_leaving);
        this
    }

    async fn is_leaving(
        self: Rc<Self>,
        _: NodeId,
        IsLeaving { domain, run }: IsLeaving,
    ) -> Result<Vec<LeavingDisk>, String> {
        self.sockets.listeners()?.leaving(domain, run).await
    }

    /// After a failure, the hook's release undoes whatever was done.
    pub async fn receive_domain(&self, arrival: Arrival, asker: Option<Grantee>) -> Result<(), Error> {
        arrival.check()?;
        let prefix = asker.as_ref().and_then(|it| it.prefix.as_deref());
        let asker = || asker.clone();
        let leaving = self.find_source(&arrival, prefix).await?;
        let receive = async |disk: &ArrivingDisk| {
            let from = leaving.iter().find(|it| it.place == disk.place).ok_or_else(|| missing(disk))?;
            let SocketExport { reserved, snapshot } =
                SocketExport::parse(&from.export).ok_or_else(|| replaced(disk))?;
            self.cx.check_is_within(reserved.disk, prefix, self.cx.deadline()).await?;
            let Some(id) = snapshot else {
                return self.continue_part(&arrival.domain, &from.name, reserved, disk, asker()).await;
            };
            let export = self
                .snapshot_sockets
                .open(&from.name, (reserved.disk, id), &disk.socket, from.outage, asker())
                .await?;
            self.machines
                .declare(
                    &self.cx.peers.view().name_of(self.cx.peers.me()),
                    &export,
                    provisional_machine(disk),
                )
                .await
        };
        join_all(arrival.disks.iter().map(receive)).await.into_iter().collect()
    }

    async fn continue_part(
        &self,
        owner: &str,
        name: &str,
        ReservedExport { disk, token }: ReservedExport,
        arriving: &ArrivingDisk,
        asker: Option<Grantee>,
    ) -> Result<(), Error> {
        let deadline = self.cx.deadline();
        loop {
            // First, so that any later change to the reservation supersedes the command.
            let disk_seen = self.cx.gateway.commands_seen(disk, deadline).await?;
            let prefix = asker.as_ref().and_then(|it| it.prefix.as_deref());
            self.cx.check_is_within(disk, prefix, deadline).await?;
            let meta = self.cx.gateway.describe(disk, Settle::No, deadline).await?.meta;
            if !meta.is_held_by(owner, token) {
                return Err(meta.part_for(token).map_or_else(|| replaced(arriving), |_| misowned(arriving)));
            }
            let ticket = Ticket { disk: Some(disk.0), disk_seen, ..self.cx.blank_ticket(name) };
            let to = self.cx.peers.view().name_of(self.cx.peers.me());
            let command = ReservationCommand::Migrate {
                to,
                socket: Some(arriving.socket.clone()),
                machine: provisional_machine(arriving),
                // Only libvirt's hook makes this call. libvirt ends the source, and the hook stops copies of storage.
                managed: true,
            };
            match self.reservations.change(name, command, ticket, asker.clone()).await {
                Err(Error::Refused(Refusal::Superseded)) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    /// No log says where a snapshot is served, and a name may be another disk's by now. So it may have to ask everybody.
    async fn find_source(&self, arrival: &Arrival, prefix: Option<&str>) -> Result<Vec<LeavingDisk>, Error> {
        let deadline = self.cx.deadline();
        // A refusal tells where the disks are, so only the caller's own are looked up.
        let is_own = |name: &str| prefix.is_none_or(|prefix| prefix_reaches(prefix, name));
        let disks = arrival.disks.iter().filter(|disk| !is_snapshot(&disk.name) && is_own(&disk.name));
        let found =
            join_all(disks.map(|disk| self.cx.find_disk(&disk.name, self.cx.rt().now() + SILENCE))).await;
        let named = BTreeSet::from_iter(found.into_iter().flatten().flat_map(|disk| disk.reserved_at));
        let view = self.cx.peers.view();
        let (likely, rest): (Vec<_>, Vec<_>) = (view.everybody())
            .filter(|it| it.id != self.cx.peers.me() && (it.state != State::Out || named.contains(&it.name)))
            .partition(|it| named.contains(&it.name));

        let question = IsLeaving { domain: arrival.domain.clone(), run: arrival.run.clone() };
        let (mut denials, mut silent) = (String::new(), None);
        let spread = ANSWER_TIMEOUT_MIN * (self.cx.rt().random() % 2000) as u32 / 1000;
        for (members, timeout) in [(&likely, ANSWER_TIMEOUT_MIN + spread), (&rest, ANSWER_TIMEOUT_MIN)] {
            let ask = async |node| {
                let turn = prefix.map(|prefix| self.source_searches.turn_of(prefix, node));
                let _held = match &turn {
                    Some(turn) => Some(self.cx.rt().deadline(deadline, turn.lock()).await.ok()?),
                    None => None,
                };
                self.cx
                    .peers
                    .call(node, question.clone().with(AnyWay { timeout, silence: SILENCE }))
                    .await
                    .ok()
            };
            let calls = members.iter().map(async |it| (*it, ask(it.id).await));
            let mut answers = FuturesUnordered::from_iter(calls);
            while let Some((member, answer)) = answers.next().await {
                let name = &member.name;
                match answer {
                    Some(Ok(leaving)) => return Ok(leaving),
                    Some(Err(why)) if named.contains(name) => {
                        denials += &format!("; it is reserved at {name}, and {why}")
                    }
                    Some(Err(_)) => {}
                    None => silent = silent.or(Some(name)),
                }
            }
        }
        // That one may be the source, even if the disks are reserved at another.
        if let Some(node) = silent.filter(|_| denials.is_empty()) {
            return Err(Refusal::NodeSilent { node: node.clone() }.into());
        }
        Err(unproven(format!("no host's node says that it is sending this domain away{denials}")))
    }

    pub fn is_receiving(&self, arrival: &Arrival) -> bool {
        let first = self.sockets.listeners().ok().zip(arrival.disks.first());
        first.is_some_and(|(listeners, disk)| listeners.is_arriving(&arrival.domain, &disk.socket))
    }
}

fn missing(disk: &ArrivingDisk) -> Error {
    unproven(format!(
        "the migrating VM never had a Kelpie disk at {:?}, or no longer has its disk there. A migration can't add one. \
         But if that disk has been detached or given to another VM, destroy this one",
        disk.place
    ))
}

fn misowned(disk: &ArrivingDisk) -> Error {
    unproven(format!(
        "the disk at {:?} is reserved with another owner than the domain's UUID. Unplug it and detach it, and then \
         attach it with that --owner",
        disk.place
    ))
}

fn replaced(disk: &ArrivingDisk) -> Error {
    unproven(format!(
        "the migrating VM no longer has its disk at {:?}, as when it has been detached or replaced; destroy that VM",
        disk.place
    ))
}
