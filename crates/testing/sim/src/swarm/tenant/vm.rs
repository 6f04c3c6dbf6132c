//! A tenant whose disk is reserved for a VM, which reconnects, migrates and is replaced while strangers
//! and its predecessors try to get in.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{
    Control, DiskCommand, Error, Exports, Grant, OutagePolicy, Refusal, Relay, ReservationCommand, Volume,
};
use strum::VariantArray;

use super::attachment::Busy;
use super::{Deed, Tenant};
use crate::Connection;
use crate::Server;
use crate::judge::{Era, Tick};
use crate::swarm::client::{Client, Ending, VmTerms};
use crate::swarm::commands::{Outcome, STUCK};
use crate::swarm::stage::Phase;

const OWNER: &str = "the-vm";
/// The promised five seconds.
const TAKEOVER_MAX: Duration = Duration::from_secs(5);
const REPLACED_MAX: usize = 3;

#[derive(Clone, Copy, Debug, VariantArray)]
enum VmDeed {
    Reconnect,
    /// The next step of a migration, which may be to call it off.
    Migrate,
    Replace,
    Intrude,
    /// Detaches, and does to the disk what a reservation forbids.
    Release,
    /// Something that a reservation has no bearing on.
    Other,
}

/// A node's part in the reservation, and the QEMU there.
struct Host {
    index: usize,
    export: String,
    doomed: Rc<Cell<bool>>,
    ending: Rc<Cell<Ending>>,
    sources_ending: Option<Rc<Cell<Ending>>>,
    /// The relay that it connects through, and one that the log has named before that.
    relay: Option<Relay>,
    earlier_relay: Option<Relay>,
    connection: Option<(Server, Rc<Connection>)>,
    /// The last [`Volume::relay_writes`] of its last connection.
    relay_writes: u64,
    client: Option<Busy>,
    /// The run of the node that last served it.
    last_server: Option<Server>,
}

impl Host {
    fn new(index: usize, export: String) -> Self {
        let (doomed, ending, sources_ending, relay, earlier_relay) = Default::default();
        let (connection, client, last_server) = (None, None, None);
        Self {
            index,
            export,
            doomed,
            ending,
            sources_ending,
            relay,
            earlier_relay,
            connection,
            relay_writes: 0,
            client,
            last_server,
        }
    }

    fn is_well(&self) -> bool {
        self.client.as_ref().is_some_and(Busy::is_well)
    }

    fn note_relay_writes(&mut self) {
        if let Some((_, handle)) = &self.connection {
            self.relay_writes = handle.relay_writes();
        }
    }

    fn hang_up(&mut self) {
        self.note_relay_writes();
        (self.client, self.connection) = (None, None);
    }
}

struct Vm {
    /// The [`Relay::writer`] of all its relays, if it has a vhost-user disk.
    writer: Option<u64>,
    reserved_at: Tick,
    outage: OutagePolicy,
    /// The guest runs on the first. A second only reads.
    hosts: Vec<Host>,
    /// It must be replaced, because its parts are in doubt or unusable.
    is_spent: bool,
}

impl Tenant {
    pub async fn run_vm(&mut self) {
        let (stage, rt) = (self.stage.clone(), self.stage.cluster.rt());
        let (mut vm, mut ended_exports) = (None::<Vm>, Vec::new());
        while stage.phase.get() != Phase::Closing {
            let deed = *stage.random().pick(&[VmDeed::VARIANTS, &[VmDeed::Migrate; 4]].concat());
            let step = self.step(&mut vm, &mut ended_exports, deed);
            rt.timeout(STUCK, step).await.unwrap_or_else(|_| panic!("stuck: a VM at {deed:?}"));
            stage.dally(2 * stage.plan.deed_gap).await;
        }
        let release = async {
            while let Some(last) = &mut vm {
                if last.is_spent {
                    self.replace(&mut vm, &mut ended_exports).await;
                } else if self.release(last, &mut ended_exports).await {
                    vm = None;
                }
            }
        };
        rt.timeout(STUCK, release).await.expect("stuck: releasing a VM's disk");
        self.old_clients.clear();
    }

    async fn step(&mut self, slot: &mut Option<Vm>, ended_exports: &mut Vec<String>, deed: VmDeed) {
        let stage = self.stage.clone();
        if self.disk.is_none() {
            return self.make_disk().await;
        }
        let Some(vm) = slot.as_mut().filter(|vm| !vm.is_spent) else {
            return self.replace(slot, ended_exports).await;
        };
        if !vm.hosts[0].is_well() && stage.random().chance(0.7) {
            vm.hosts[0].hang_up();
            return self.run_guest(vm).await;
        }
        match deed {
            VmDeed::Reconnect => {
                stage.stir_up().await;
                let host = &mut vm.hosts[0];
                host.hang_up();
                // The VM boots again, with a new relay.
                if let Some(last) = host.relay.take_if(|relay| !relay.is_new && stage.random().chance(0.5)) {
                    host.earlier_relay = Some(last);
                }
                self.run_guest(vm).await;
            }
            VmDeed::Migrate => self.migrate(vm, ended_exports).await,
            VmDeed::Replace => self.replace(slot, ended_exports).await,
            VmDeed::Intrude => self.intrude(vm, ended_exports).await,
            VmDeed::Release if self.release(vm, ended_exports).await => {
                *slot = None;
                self.reserved_at = None;
                self.perform(*stage.random().pick(&[Deed::Rollback, Deed::Delete])).await;
            }
            VmDeed::Release => {}
            VmDeed::Other => {
                let deeds =
                    [Deed::Snapshot, Deed::ReadSnapshot, Deed::Resize, Deed::RepeatSpent, Deed::Describe];
                self.perform(*stage.random().pick(&deeds)).await;
            }
        }
    }

    fn node_name(&self, index: usize) -> String {
        self.stage.cluster.member(index).name.clone()
    }

    /// Nobody else changes the reservation, so only its own refusal may supersede the command. Then it
    /// takes a new ticket, as a client must, and the caller judges the answer to that.
    async fn ask_for_part(&self, command: ReservationCommand) -> (Outcome, Option<Grant>) {
        loop {
            let (outcome, grant) = self.commands.reserve(command.clone()).await;
            if !self.commands.may_have_superseded_itself(&outcome) {
                return (outcome, grant);
            }
            if let ReservationCommand::Migrate { to, .. } = &command {
                let disk = self.commands.query(async |node, name| node.disk(&name).await).await;
                let held = disk.expect("a reserved disk exists").reservation.expect("it is reserved");
                let has_part = held.nodes.iter().any(|part| part.node == *to);
                assert!(!has_part, "wrong answer: {}: a refused migration was carried out", self.name);
            }
        }
    }

    /// Starts a new VM anywhere. The old one, if there is one, runs on.
    async fn replace(&mut self, slot: &mut Option<Vm>, ended_exports: &mut Vec<String>) {
        let stage = self.stage.clone();
        let outage = *stage.random().pick(&[OutagePolicy::Fail, OutagePolicy::Fail, OutagePolicy::Wait]);
        slot.iter().flat_map(|old| &old.hosts).for_each(|host| host.doomed.set(true));
        let (reserved_at, mut force) = (stage.tick(), slot.is_some());
        let (index, export) = loop {
            let index = stage.cluster.any_member().await;
            let (node, owner) = (self.node_name(index), Some(OWNER.into()));
            let command = ReservationCommand::Attach {
                node,
                owner,
                socket: None,
                outage: Some(outage),
                force,
                machine: None,
            };
            match self.ask_for_part(command).await {
                (_, Some(grant)) => break (index, grant.export),
                (Outcome::Unavailable, _) => {}
                // A node that has just joined isn't known everywhere.
                (
                    Outcome::Refused(Refusal::NoSuchNode) | Outcome::RefusedOnRepeat(Refusal::NoSuchNode),
                    _,
                ) => force = true,
                (refused, _) => panic!("wrong answer: {}: reserving it gave {refused:?}", self.name),
            }
        };
        self.reserved_at = Some(reserved_at);
        let writer = stage.random().chance(0.5).then(|| stage.random().u64());
        if let Some(old) = slot.take() {
            stage.work.borrow_mut().vms.replacements += 1;
            old.hosts.into_iter().for_each(|host| self.cast_off(host, ended_exports));
        }
        assert!(!ended_exports.contains(&export), "wrong answer: a new VM got an old one's export");
        let new = Vm { writer, reserved_at, outage, hosts: vec![Host::new(index, export)], is_spent: false };
        self.run_guest(slot.insert(new)).await;
    }

    /// The host's part has ended. Its QEMU goes on trying.
    fn cast_off(&mut self, host: Host, ended_exports: &mut Vec<String>) {
        ended_exports.push(host.export);
        if let Some(busy) = host.client {
            busy.client.superseded.set(true);
            self.old_clients.push_front(busy);
            self.old_clients.truncate(REPLACED_MAX);
        }
    }

    /// Gives `None` if the node died or took too long.
    async fn try_open(
        &self,
        server: &Server,
        export: &str,
        relay: Option<Relay>,
    ) -> Option<Result<Connection, Error>> {
        self.stage.announce_command(server.index);
        let (export, rt) = (export.to_owned(), server.process.rt());
        let opening = server.call(async move |node| match relay {
            Some(relay) => Connection::new(&rt, node.open_for_relay(&export, relay).await).await,
            None => Connection::new(&rt, node.open(&export).await).await,
        });
        self.stage.cluster.rt().timeout(self.commands.patience(), opening).await.ok().flatten()
    }

    /// Connects the QEMU on one of the VM's hosts if need be, and gives it a client that isn't yet busy.
    async fn client_on(&mut self, vm: &mut Vm, which: usize, watched_era: Option<Era>) -> Option<Rc<Client>> {
        let (stage, host) = (self.stage.clone(), &mut vm.hosts[which]);
        let size = self.disk().size;
        host.note_relay_writes();
        host.connection.take_if(|(server, _)| !server.process.is_alive());
        if host.connection.is_none() {
            let (server, began) = (stage.cluster.try_server(host.index)?, stage.tick());
            let began_at = stage.cluster.rt().now();
            tracing::info!("{}: the VM connects to n{}", self.name, host.index);
            let new_relay = |writer| Relay { id: stage.random().u64(), is_new: true, writer };
            host.relay = host.relay.or_else(|| vm.writer.map(new_relay));
            let has_ended = host.ending.get() == Ending::Certain;
            match self.try_open(&server, &host.export, host.relay).await {
                Some(Ok(handle)) => {
                    assert!(
                        !has_ended,
                        "wrong answer: {}: a source opened after its destination wrote",
                        self.name
                    );
                    host.relay.iter_mut().for_each(|relay| relay.is_new = false);
                    assert_eq!(handle.info().size, size, "wrong answer: the size of {}", self.name);
                    let has_gone_back = handle.relay_writes() < host.relay_writes;
                    assert!(!has_gone_back, "needless error: {}: a relay would refuse its guest", self.name);
                    host.connection = Some((server, Rc::new(handle)));
                }
                Some(Err(Error::Refused(Refusal::ExportEnded))) if host.ending.get() != Ending::NotYet => {}
                Some(Err(Error::Refused(refusal))) => {
                    panic!("wrong answer: {}: its own VM was told {refusal:?}", self.name)
                }
                None if stage.cluster.rt().now() - began_at < TAKEOVER_MAX => {}
                _ => assert!(
                    !stage.is_calm_since(began),
                    "needless error: {}: its VM can't connect",
                    self.name
                ),
            }
        }
        let (server, handle) = host.connection.clone()?;
        let terms = VmTerms {
            waits_out_outages: vm.outage == OutagePolicy::Wait,
            doomed: host.doomed.clone(),
            ending: host.ending.clone(),
            sources_ending: host.sources_ending.clone(),
            watched_era,
        };
        let history = self.disk().history.clone();
        Some(Client::new(&stage, &self.name, server, handle, history, Some(terms)))
    }

    /// Begins an era on the first host. Requests that were under way are dropped, on either host.
    async fn run_guest(&mut self, vm: &mut Vm) {
        let stage = self.stage.clone();
        vm.hosts.iter_mut().for_each(|host| host.client = None);
        let Some(client) = self.client_on(vm, 0, None).await else { return };
        tracing::info!("{}: era {} begins", self.name, client.era);
        let earlier = vm.hosts[0].last_server.replace(client.server.clone());
        stage.work.borrow_mut().vms.restarts += u64::from(earlier.is_some_and(|it| !it.is(&client.server)));
        let era = client.era;
        vm.hosts[0].client = Some(Busy::start(&stage, client));
        if vm.hosts.len() > 1 && stage.random().chance(0.8) {
            vm.hosts[1].client = self.client_on(vm, 1, Some(era)).await.map(|it| Busy::start(&stage, it));
        }
    }

    async fn migrate(&mut self, vm: &mut Vm, ended_exports: &mut Vec<String>) {
        let stage = self.stage.clone();
        if vm.hosts.len() == 1 {
            return self.begin_migration(vm, ended_exports).await;
        }
        stage.stir_up().await;
        match (stage.random().below(6), vm.hosts[1].ending.get()) {
            (0, _) => vm.hosts[1].hang_up(),
            (2, Ending::Certain) => self.go_back_to_source(vm, ended_exports).await,
            (1, _) | (_, Ending::Possible | Ending::Certain) => drop(self.detach(vm, 1, ended_exports).await),
            (_, Ending::NotYet) => {
                vm.hosts.swap(0, 1);
                self.run_guest(vm).await;
                stage.work.borrow_mut().vms.switches += u64::from(vm.hosts[0].is_well());
            }
        }
    }

    /// Detaches a destination that has written, and boots the VM at its source, whose export stays ended.
    async fn go_back_to_source(&mut self, vm: &mut Vm, ended_exports: &mut Vec<String>) {
        if !self.detach(vm, 0, ended_exports).await {
            return;
        }
        let (index, owner) = (vm.hosts[0].index, Some(OWNER.into()));
        let node = self.node_name(index);
        let command = ReservationCommand::Attach {
            node,
            owner,
            socket: None,
            outage: None,
            force: false,
            machine: None,
        };
        let grant = match self.ask_for_part(command).await {
            (_, Some(grant)) => grant,
            (
                Outcome::Unavailable
                | Outcome::Refused(Refusal::NoSuchNode)
                | Outcome::RefusedOnRepeat(Refusal::NoSuchNode),
                _,
            ) => {
                return vm.is_spent = true;
            }
            (refused, _) => {
                panic!("wrong answer: {}: attaching at an ended source gave {refused:?}", self.name)
            }
        };
        self.cast_off(vm.hosts.remove(0), ended_exports);
        assert!(!ended_exports.contains(&grant.export), "wrong answer: an ended export was given out again");
        assert_eq!(grant.reservation.outage, vm.outage, "wrong answer: the disk forgot its setting");
        vm.hosts.push(Host::new(index, grant.export));
        self.run_guest(vm).await;
    }

    async fn begin_migration(&mut self, vm: &mut Vm, ended_exports: &[String]) {
        let index = self.stage.cluster.any_member().await;
        if index == vm.hosts[0].index {
            return;
        }
        let command = ReservationCommand::Migrate {
            to: self.node_name(index),
            socket: None,
            machine: None,
            managed: true,
        };
        let export = match self.ask_for_part(command).await {
            (_, Some(grant)) => grant.export,
            (Outcome::Unavailable | Outcome::Refused(Refusal::NoSuchNode), _) => return,
            (Outcome::RefusedOnRepeat(Refusal::NoSuchNode), _) => return vm.is_spent = true,
            (refused, _) => panic!("wrong answer: {}: migrating gave {refused:?}", self.name),
        };
        let is_new = export != vm.hosts[0].export && !ended_exports.contains(&export);
        assert!(is_new, "wrong answer: a destination got another part's export");
        let sources_ending = Some(vm.hosts[0].ending.clone());
        vm.hosts.push(Host { sources_ending, ..Host::new(index, export) });
        if let Some(era) = vm.hosts[0].client.as_ref().map(|busy| busy.client.era) {
            vm.hosts[1].client =
                self.client_on(vm, 1, Some(era)).await.map(|it| Busy::start(&self.stage, it));
        }
    }

    /// Ends a host's part, by force or after its QEMU has quit. Says whether it did.
    async fn detach(&mut self, vm: &mut Vm, which: usize, ended_exports: &mut Vec<String>) -> bool {
        let (stage, host) = (self.stage.clone(), &mut vm.hosts[which]);
        let force = stage.random().chance(0.5);
        if force {
            host.doomed.set(true);
        } else {
            host.hang_up();
        }
        let is_running = stage.cluster.try_server(host.index).is_some();
        match self
            .commands
            .reserve(ReservationCommand::Detach { node: self.node_name(host.index), force })
            .await
            .0
        {
            Outcome::Done => {
                self.cast_off(vm.hosts.remove(which), ended_exports);
                return true;
            }
            Outcome::Unavailable => {}
            Outcome::Refused(Refusal::NoSuchNode) | Outcome::RefusedOnRepeat(Refusal::NoSuchNode) => {
                vm.is_spent = true
            }
            Outcome::Refused(refusal) | Outcome::RefusedOnRepeat(refusal) => {
                let is_in_the_way = matches!(
                    refusal,
                    Refusal::InUse { .. } | Refusal::NodeSilent { .. } | Refusal::Superseded
                );
                let has_cause = !is_running || !stage.is_calm_since(vm.reserved_at);
                assert!(is_in_the_way && has_cause && !force, "needless error: detaching gave {refusal:?}");
            }
        }
        false
    }

    async fn release(&mut self, vm: &mut Vm, ended_exports: &mut Vec<String>) -> bool {
        while let Some(last) = vm.hosts.len().checked_sub(1) {
            if !self.detach(vm, last, ended_exports).await {
                return false;
            }
        }
        true
    }

    /// Tries one of the things that a reservation forbids.
    async fn intrude(&mut self, vm: &Vm, ended_exports: &[String]) {
        let (stage, random) = (self.stage.clone(), self.stage.random());
        let server = stage.cluster.any_server().await;
        let host = random.pick(&vm.hosts);
        let has_room =
            host.index == server.index && !host.connection.as_ref().is_some_and(|(own, _)| own.is(&server));
        let is_replaced = host.earlier_relay.is_some() && host.relay.is_some_and(|relay| !relay.is_new);
        let (export, relay) = match random.below(5) {
            0 => return self.expect_refusal().await,
            1 if !has_room => (&host.export, None),
            1 | 4 if is_replaced => (&host.export, host.earlier_relay),
            2 | 3 if !ended_exports.is_empty() => (random.pick(ended_exports), None),
            _ => (&self.name, None),
        };
        match self.try_open(&server, export, relay).await {
            Some(Ok(_)) => panic!("wrong answer: {}: an intruder got in at n{}", self.name, server.index),
            Some(Err(Error::Refused(_))) => stage.work.borrow_mut().vms.refusals += 1,
            _ => {}
        }
    }

    async fn expect_refusal(&self) {
        let outcome = if self.stage.random().chance(0.5) {
            self.commands.run(DiskCommand::Delete { with_snapshots: true }).await
        } else {
            let (node, owner) = (self.node_name(0), Some("a-stranger".into()));
            let command = ReservationCommand::Attach {
                node,
                owner,
                socket: None,
                outage: None,
                force: false,
                machine: None,
            };
            self.commands.reserve(command).await.0
        };
        assert_ne!(outcome, Outcome::Done, "wrong answer: {} was taken from its VM", self.name);
    }
}
