//! A cluster of nodes that run nothing but membership.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Local, Message, Service, race};
use kelpie_epoch::{State, View};
use kelpie_membership::{Awaited, Config, Membership, Request, RequestError, StartError};
use kelpie_sim_env::{Machine, World};
use kelpie_types::{ClusterId, EraId, Incarnation, NodeId, codec};
use xxhash_rust::xxh3::xxh3_64;

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

/// Why a process ends, where the real one would start itself again.
pub const ABANDONED: &str = "it gave up its cluster";
/// Stands for a keeper's files.
pub const LOG_FILE: &str = "logs";

struct Serve(Membership);

impl Service for Serve {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        let reply = self.0.handle(request);
        Box::pin(async { reply.await.into() })
    }
}

/// How far a node's latest start has got.
#[derive(Default)]
struct Start {
    membership: Option<Membership>,
    outcome: Option<Result<(), StartError>>,
}

pub struct Host {
    pub machine: Machine,
    pub config: Config,
    start: Rc<RefCell<Start>>,
}

pub struct Seen {
    digest: u64,
    pub view: Rc<View>,
    /// When the first node had it, and the last so far.
    pub first: Duration,
    pub last: Duration,
}

#[derive(Default)]
pub struct History {
    pub epochs: BTreeMap<(ClusterId, u64), Seen>,
    /// Numbers that two different epochs had.
    pub forks: Vec<u64>,
    pub foundings: usize,
}

pub struct Cluster {
    pub world: World,
    pub hosts: Vec<Host>,
    pub history: Rc<RefCell<History>>,
    pub forks_allowed: bool,
    seed: u64,
}

impl Cluster {
    /// Nothing runs yet. Node 0 is the founder, and the first three are the join addresses.
    pub fn new(seed: u64, count: usize, racks: usize) -> Self {
        let (world, history) = (World::new(seed), Rc::default());
        let mut cluster = Self { world, hosts: Vec::new(), history, forks_allowed: false, seed };
        for index in 0..count {
            cluster.add();
            cluster.hosts[index].config.rack = format!("r{}", index % racks);
        }
        cluster
    }

    pub fn formed(seed: u64, count: usize) -> Self {
        let mut cluster = Self::new(seed, count, 1);
        cluster.start_all();
        cluster.settle(secs(10));
        cluster
    }

    pub fn add(&mut self) -> usize {
        let index = self.hosts.len();
        let machine = self.world.machine(format!("n{index}:1").as_str());
        let config = Config {
            name: format!("n{index}"),
            address: machine.address(),
            nbd_addresses: Default::default(),
            host: format!("h{index}"),
            rack: "r0".into(),
            weight: 1,
            join: vec!["n0:1".into(), "n1:1".into(), "n2:1".into()],
            host_is_default: false,
            bootstrap: index == 0,
            repair_after: secs(60),
            convert: false,
            trust_drives: false,
            gateway_only: false,
            release: kelpie_epoch::Release::this(),
        };
        self.hosts.push(Host { machine, config, start: Rc::default() });
        index
    }

    pub fn start_all(&mut self) {
        (0..self.hosts.len()).for_each(|index| self.start(index));
    }

    /// Starts or restarts a node. It exits if it can't join, as the real one does.
    pub fn start(&mut self, index: usize) {
        let host = &mut self.hosts[index];
        host.start = Rc::default();
        let (process, start) = (host.machine.boot(), host.start.clone());
        let config = Config { address: host.machine.address(), ..host.config.clone() };
        let (history, world) = (self.history.clone(), self.world.clone());
        drop(process.clone().spawn(async move {
            let joining = async {
                let give_up_logs = async |_| {
                    // It stands for logs that still count, so it goes either way. Most tests never write it.
                    process.env().folder.open(LOG_FILE).await?;
                    process.env().folder.remove(LOG_FILE).await
                };
                let (membership, heartbeats) = Membership::open(process.env(), config, give_up_logs).await?;
                start.borrow_mut().membership = Some(membership.clone());
                process.serve(Rc::new(Serve(membership.clone())));
                process.rt().spawn(heartbeats.run(process.rt(), process.datagrams()));
                membership.join(async || history.borrow_mut().foundings += 1).await?;
                Ok(membership.views())
            };
            let outcome: Result<_, StartError> = joining.await;
            start.borrow_mut().outcome = Some(outcome.clone().map(drop));
            let Ok(mut views) = outcome else { return process.rt().halt("it couldn't join").await };
            let (membership, rt) = (start.borrow().membership.clone().expect("it has joined"), process.rt());
            process.rt().spawn(async move {
                let abandoned = async {
                    membership.until_abandoned(async || true).await;
                    ABANDONED.to_owned()
                };
                let former = async {
                    let reason = membership.until_former().await;
                    // Tests stop those themselves, to show that the others take no notice of them meanwhile.
                    if reason == StartError::Removed {
                        std::future::pending::<()>().await;
                    }
                    start.borrow_mut().outcome = Some(Err(reason.clone()));
                    reason.to_string()
                };
                rt.halt(&race(abandoned, former).await).await
            });
            let mut number = 0;
            loop {
                let view = views.borrow_and_update().clone();
                assert!(view.number > number, "epoch {} followed {number}", view.number);
                number = view.number;
                history.borrow_mut().note(view, world.elapsed());
                views.changed().await.expect("the membership lives on");
            }
        }));
    }

    pub fn machine(&self, index: usize) -> &Machine {
        &self.hosts[index].machine
    }

    pub fn membership(&self, index: usize) -> Membership {
        self.hosts[index].start.borrow().membership.clone().expect("it has opened its folder")
    }

    pub fn awaits_hosts(&self, index: usize) -> bool {
        self.hosts[index].start.borrow().membership.as_ref().is_some_and(Membership::holds_up_takeovers)
    }

    pub fn outcome(&self, index: usize) -> Option<Result<(), StartError>> {
        self.hosts[index].start.borrow().outcome.clone()
    }

    pub fn view(&self, index: usize) -> Rc<View> {
        self.membership(index).views().borrow().clone()
    }

    /// Unless it has no epoch yet.
    pub fn stored_era(&self, index: usize) -> Option<EraId> {
        let history = self.hosts[index].start.borrow().membership.as_ref()?.history();
        (history.newest > 0).then(|| history.eras.current())
    }

    pub fn id(&self, index: usize) -> NodeId {
        self.membership(index).identity().node
    }

    /// The id that each host had at its latest start, whether or not it runs.
    pub fn folders(&self) -> Vec<NodeId> {
        let id = |host: &Host| Some(host.start.borrow().membership.as_ref()?.identity().node);
        self.hosts.iter().filter_map(id).collect()
    }

    /// The highest epoch that any node has had.
    pub fn newest(&self) -> Rc<View> {
        let history = self.history.borrow();
        history.epochs.values().max_by_key(|seen| seen.view.number).expect("there is an epoch").view.clone()
    }

    /// For a settled cluster, every node of which may have been rolled back to before the highest epoch.
    pub fn forget_undone_epochs(&self) {
        let mut history = self.history.borrow_mut();
        history.epochs.clear();
        history.note(self.view(self.running()[0]), self.world.elapsed());
    }

    pub fn state(&self, index: usize) -> Option<State> {
        let name = &self.hosts[index].config.name;
        self.newest().named(name).map(|member| member.state)
    }

    pub fn voters(&self) -> Vec<usize> {
        let view = self.newest();
        let index = |&voter| self.hosts.iter().position(|host| host.config.name == view.name_of(voter));
        view.voters.iter().filter_map(index).collect()
    }

    pub fn running(&self) -> Vec<usize> {
        let runs = |&index: &usize| self.machine(index).process().is_some_and(|process| !process.is_paused());
        (0..self.hosts.len()).filter(runs).collect()
    }

    pub fn request(&self, index: usize, request: Request) -> Result<(), RequestError> {
        let (membership, process) = (self.membership(index), self.machine(index).process().expect("it runs"));
        self.world.run(process.spawn(async move { membership.request(request).await })).expect("it lives")
    }

    pub fn awaited_voters(&self, index: usize) -> Option<Awaited> {
        let (membership, process) = (self.membership(index), self.machine(index).process().expect("it runs"));
        self.world.run(process.spawn(async move { membership.awaited_voters().await })).expect("it lives")
    }

    pub fn run_for(&self, duration: Duration) {
        self.world.run_for(duration);
        let forks = &self.history.borrow().forks;
        assert!(self.forks_allowed || forks.is_empty(), "seed {}: two epochs numbered {forks:?}", self.seed);
    }

    /// Gives the time that it took.
    #[track_caller]
    pub fn until(&self, limit: Duration, done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.world.elapsed();
        while !done(self) {
            assert!(
                self.world.elapsed() - start < limit,
                "seed {}: over {limit:?}\n{}",
                self.seed,
                self.describe()
            );
            self.run_for(Duration::from_millis(50));
        }
        self.world.elapsed() - start
    }

    #[track_caller]
    pub fn settle(&self, limit: Duration) -> Duration {
        self.until(limit, Self::is_settled)
    }

    /// Gives the operator's word on the voters, if the node says that they wait for it.
    pub fn confirm_voters(&self, via: usize) -> Option<Result<(), RequestError>> {
        let incarnations = self.awaited_voters(via)?.unconfirmed?;
        let is_needed = needs_confirming(&self.view(via), &incarnations, &self.folders());
        assert!(is_needed, "seed {}: a needless wait", self.seed);
        Some(self.request(via, Request::ConfirmVoters { incarnations }))
    }

    pub fn confirm_history(&self, via: usize) -> Result<(), RequestError> {
        let (membership, process) = (self.membership(via), self.machine(via).process().expect("it runs"));
        self.world.run(process.spawn(async move { membership.confirm_history().await })).expect("it lives")
    }

    /// Checks that the voters decide nothing for a while, that one word is enough, and that all then settles.
    #[track_caller]
    pub fn settle_once_confirmed(&self, via: usize, limit: Duration) {
        // An epoch that was decided before may still spread.
        self.run_for(secs(5));
        let number = self.newest().number;
        self.run_for(secs(20));
        assert_eq!(self.newest().number, number, "seed {}: the voters went on unconfirmed", self.seed);
        assert_eq!(self.confirm_voters(via), Some(Ok(())), "seed {}", self.seed);
        self.settle(limit);
    }

    /// Stands in for a node's surveyor, which records that replaced folders are repaired once no member is down.
    /// Without that a third would not be replaced.
    #[track_caller]
    pub fn record_repair(&self) {
        let view = self.newest();
        let outcomes: Vec<_> = (0..self.hosts.len()).map(|index| self.outcome(index)).collect();
        let are_all_up = view.members.iter().all(|member| member.state == State::Up);
        assert!(are_all_up, "seed {}: {outcomes:?}\n{}", self.seed, self.describe());
        if view.losses.folders.keys().any(|&node| view.is_replaced(node)) {
            let is_surveyor = |&index: &usize| view.surveyor() == Some(self.id(index));
            let via = self.running().into_iter().find(is_surveyor).expect("the surveyor runs");
            let all_clear = Request::ClearLosses { serial: view.losses.serial };
            assert_eq!(self.request(via, all_clear), Ok(()), "seed {}", self.seed);
        }
    }

    /// Starts again the nodes that have given up their identities, as the real ones do. Says whether there were any.
    pub fn restart_as_new(&mut self) -> bool {
        let has_given_up = |&index: &usize| self.outcome(index) == Some(Err(StartError::IdentityGivenUp));
        let nodes: Vec<_> = (0..self.hosts.len()).filter(has_given_up).collect();
        nodes.iter().for_each(|&index| self.start(index));
        !nodes.is_empty()
    }

    /// Whether all running nodes share an epoch, in which they alone are up, in their present lives.
    pub fn is_settled(&self) -> bool {
        let running = self.running();
        running.iter().all(|&index| self.outcome(index) == Some(Ok(()))) && {
            let view = self.view(running[0]);
            let listed = |&index: &usize| {
                let identity = self.membership(index).identity().clone();
                view.is_up(identity.node)
                    && view.member(identity.node).is_some_and(|it| it.life == identity.life)
            };
            view.everybody().filter(|member| member.state == State::Up).count() == running.len()
                && running.iter().all(listed)
                && running.iter().all(|&index| **self.view(index) == **view)
        }
    }

    pub fn problems(&self) -> Vec<String> {
        self.running().into_iter().flat_map(|index| complaints(&self.membership(index))).collect()
    }

    fn describe(&self) -> String {
        let node = |index: usize| match &self.hosts[index].start.borrow().membership {
            Some(membership) => {
                let view = self.view(index);
                let voters: Vec<_> = view.voters.iter().map(|&voter| view.name_of(voter)).collect();
                let absent = view.members.iter().filter(|member| member.state != State::Up);
                let absent: Vec<_> = absent.map(|member| &member.name).collect();
                let problems = complaints(membership);
                format!(
                    "n{index}: epoch {}, voters {voters:?}, not up {absent:?}, {problems:?}\n",
                    view.number
                )
            }
            None => format!("n{index}: opening\n"),
        };
        self.running().into_iter().take(20).map(node).collect()
    }
}

impl History {
    fn note(&mut self, view: Rc<View>, now: Duration) {
        let (digest, number) = (xxh3_64(&codec::encode(&**view)), view.number);
        let seen = self.epochs.entry((view.cluster.as_founded(), number)).or_insert(Seen {
            digest,
            view,
            first: now,
            last: now,
        });
        seen.last = now;
        if seen.digest != digest {
            self.forks.push(number);
        }
    }
}

/// Whether voters that answer in these incarnations have reason to ask for an operator.
pub fn needs_confirming(view: &View, met: &[(NodeId, Incarnation)], folders: &[NodeId]) -> bool {
    let is_seated =
        |&&(node, it): &&(_, _)| view.member(node).is_some_and(|seat| seat.voter_incarnation == it);
    let (voters, seated) = (view.voters.len(), met.iter().filter(is_seated).count());
    let is_emptied = |voter: &&NodeId| !folders.contains(voter) && met.iter().all(|it| it.0 != **voter);
    let emptied = view.voters.iter().filter(is_emptied).count();
    matches!((voters, seated, emptied), (1, 0, _) | (3 | 4, ..=2, _) | (5, ..=2, 2))
}

fn complaints(membership: &Membership) -> Vec<String> {
    let suspects = membership.suspects().into_iter().map(|node| format!("no answer from {node:?}"));
    suspects.chain(membership.problems()).collect()
}
