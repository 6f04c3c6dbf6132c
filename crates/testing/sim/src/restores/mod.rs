//! One seed in which a whole cluster goes back to backups, or is drilled, and files of the other histories turn up.
//!
//! Whatever turns up on two hosts, no write that was saved since is lost or overwritten, and no disk reads
//! another's blocks or undone ones. A block that the backups don't hold whole is an error, which `check` names.
//! That excuses only disks that were in use between two hosts' backups, and no block that has been read since.

mod backups;
mod customers;
mod ledger;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use backups::{Backup, HostCopy, Method};
use customers::{Customers, Record};
use kelpie_env::race;
use kelpie_node::StagingPolicy;
use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, DriveState, Health, NodeState, NodeStatus, Stakes,
};
use kelpie_sim_env::{Conditions, Random};
use ledger::Ledger;

use crate::{Cluster, Layout, Server, logging};

const RECOVERY: Duration = Duration::from_secs(120);
/// How long a cluster is given that need never be healthy again.
const SETTLING: Duration = Duration::from_secs(40);
/// Long enough after the last write for write-back, and for the log to be trimmed.
const QUIET: Duration = Duration::from_secs(8);
/// By then a disk that nobody uses has been written back and swept, and its log has gone home.
const REST: Duration = Duration::from_secs(90);
const METHODS: [Method; 2] = [Method::Files, Method::Volume];

/// What a seed did.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally {
    /// Differs between any two runs that differ.
    pub trace: u64,
    pub restores: u64,
    pub staggered_restores: u64,
    pub volume_restores: u64,
    pub drills: u64,
    pub salvages: u64,
    pub stray_folders: u64,
    pub stray_drives: u64,
    pub late_hosts: u64,
    /// Hosts that started on their later folders before any log had been recovered.
    pub hosts_left_out: u64,
    /// Copies of all hosts, and power cuts, during an unanswered change.
    pub in_flight: u64,
    pub writes: u64,
    pub reads: u64,
    /// These three are what backups that were made host by host were allowed to cost.
    pub unreadable: u64,
    pub unopened: u64,
    pub failed_changes: u64,
}

/// Every host's files at some moment of a history that isn't the cluster's.
struct Undone {
    what: &'static str,
    hosts: Vec<HostCopy>,
}

struct Site {
    cluster: Rc<Cluster>,
    customers: Customers,
    undone: Vec<Undone>,
    /// Whether data may be lost, so that health need not return.
    may_have_losses: bool,
    /// The hosts that are on a data directory of another history, and the most that have been at once.
    on_stray_folders: BTreeSet<usize>,
    stray_folders_max: usize,
    story: Vec<String>,
}

/// A failure is of little use without the steps that led to it.
impl Drop for Site {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("[after: {}]", self.story.join("; "));
        }
    }
}

/// # Panics
/// If a promise is broken, or a node panics.
pub fn run_seed_with_restores(seed: u64) -> Tally {
    let layout =
        Layout { gateway_threads: 1 + seed as usize % 3, ..draw_layout(&Random::new(seed ^ 0x7e57_04e5)) };
    tracing::info!("{layout:?}");
    let record = Rc::new(RefCell::new(Record::default()));
    let trace = Cluster::simulate(seed, layout, async |cluster| {
        Site::new(cluster.clone(), &record, "history 0").live().await;
        cluster.world.trace()
    });
    Tally { trace, ..record.borrow().tally.clone() }
}

fn draw_layout(random: &Random) -> Layout {
    let staging = StagingPolicy::default();
    let staging = if random.chance(0.5) { StagingPolicy { logged_rate: 0, ..staging } } else { staging };
    // With five hosts each keeps every log. With more, a holder can be ahead of all of a log's keepers.
    let nodes = *random.pick(&[5, 5, 6, 8, 8, 10]);
    Layout { drives: *random.pick(&[0, 0, 1, 2]), staging, ..Layout::of(nodes) }
}

/// Ends at some moment at which a change is unanswered.
async fn mid_flight(cluster: &Cluster, in_flight: &RefCell<Option<Ledger>>) {
    while in_flight.borrow().is_none() || cluster.random().chance(0.9) {
        cluster.sleep(cluster.random().duration(&(Duration::ZERO..=Duration::from_millis(3)))).await;
    }
}

fn is_sound(node: &NodeStatus) -> bool {
    node.reporting && node.state == NodeState::Up && node.drives.iter().all(|it| it.state == DriveState::Ok)
}

async fn confirm_if_advised(server: &Server) {
    if server.is_confirmation_advised().await {
        let outcome = server.administer(ClusterCommand::ConfirmVoter).await;
        tracing::info!("confirming the voters ended with {outcome:?}");
    }
}

impl Site {
    fn new(cluster: Rc<Cluster>, record: &Rc<RefCell<Record>>, history: &str) -> Self {
        let customers = Customers::new(cluster.clone(), record.clone(), history.into());
        Self {
            cluster,
            customers,
            undone: Vec::new(),
            may_have_losses: false,
            on_stray_folders: BTreeSet::new(),
            stray_folders_max: 0,
            story: Vec::new(),
        }
    }

    fn tell(&mut self, step: String) {
        tracing::info!("{step}");
        self.story.push(step);
    }

    fn count(&self, update: impl FnOnce(&mut Tally)) {
        update(&mut self.customers.record.borrow_mut().tally);
    }

    async fn live(mut self) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let loss = *random.pick(&[0.0, 0.0, 0.001, 0.01]);
        self.tell(format!("{loss} of the messages are lost, and as many repeated or held up"));
        cluster.world.set_conditions(Conditions::faulty(loss));
        self.work(8).await;
        let mut backup = self.back_up().await;
        for round in 1..=1 + random.below(2) {
            if round > 1 && random.chance(0.6) {
                backup = self.back_up().await;
            }
            let is_drilled = random.chance(0.35);
            if is_drilled {
                self.drill(&backup);
            }
            if !is_drilled || random.chance(0.5) {
                self.go_on_and_undo().await;
                self.customers.history = format!("history {round}");
                self.restore(&backup).await;
            }
            self.work(10).await;
            if self.may_have_losses {
                // The backups themselves have what no log remembers.
                self.customers.write_everywhere(&mut Ledger::default()).await;
                cluster.sleep(QUIET).await;
                self.verify_all().await;
            }
            self.meet_strays().await;
            self.verify_all().await;
        }
        // A wrong block may hide behind a cache, a dirty map or a writer that is still in office.
        self.work(3).await;
        self.cut_power().await;
        self.start_all(|_| true).await;
        self.verify_all().await;
        if !self.may_have_losses && random.chance(0.5) {
            self.lose_two_hosts().await;
        }
    }

    /// Whatever has gone before, each block has three copies by now, and a removal says so.
    async fn lose_two_hosts(&mut self) {
        let cluster = self.cluster.clone();
        self.work(10).await;
        self.cut_power().await;
        // A host that misses a question counts as a third that is absent.
        cluster.world.set_conditions(Conditions::default());
        let first = cluster.random().below(cluster.size() as u64) as usize;
        let gone = vec![first, (first + 1) % cluster.size()];
        self.tell(format!("{gone:?} are gone for good, and are removed"));
        let nodes = Vec::from_iter(gone.iter().map(|&node| cluster.member(node).name.clone()));
        self.start_all_but(gone, 2 * QUIET).await;
        let (server, leaving) = (self.customers.server(), nodes.clone());
        let stakes = server.call(async move |node| node.stakes(&leaving).await).await;
        let stakes = stakes.expect("a sound node runs on").expect("those are members");
        assert_eq!(stakes, Stakes::default(), "two hosts are said to have data that no other has");
        assert_eq!(server.administer(ClusterCommand::Remove { nodes, yes: true }).await, Some(Ok(())));
        cluster.sleep(QUIET).await;
        self.verify_all().await;
    }

    async fn work(&mut self, actions_max: u64) {
        for _ in 0..=self.cluster.random().below(actions_max) {
            self.customers.act(&mut Ledger::default()).await;
        }
        self.pause().await;
    }

    /// What follows finds the last writes in the log, in the middle of write-back, or in objects alone.
    async fn pause(&self) {
        let random = self.cluster.random();
        let pause = if random.chance(0.6) { QUIET } else { random.duration(&(Duration::ZERO..=QUIET / 2)) };
        self.cluster.sleep(pause).await;
    }

    async fn verify_all(&mut self) {
        for export in self.customers.ledger.names() {
            self.customers.verify(&export).await;
        }
    }

    /// Every host's files at one instant, which is often in the middle of a change, and what they may read as.
    async fn copy_all(&mut self) -> (Vec<HostCopy>, Ledger) {
        let (cluster, in_flight) = (self.cluster.clone(), self.customers.in_flight.clone());
        let (mut hosts, mut ledger) = (HostCopy::take_all(&cluster).await, self.customers.ledger.clone());
        if cluster.random().chance(0.5) {
            let record = self.customers.record.clone();
            let copy = async {
                mid_flight(&cluster, &in_flight).await;
                HostCopy::retake_all(&mut hosts, &cluster);
                ledger = in_flight.borrow().clone().expect("a change is in flight");
                record.borrow_mut().tally.in_flight += 1;
                std::future::pending().await
            };
            race(copy, self.customers.act(&mut Ledger::default())).await;
        }
        (hosts, ledger)
    }

    async fn back_up(&mut self) -> Backup {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let is_staggered = random.chance(0.5);
        tracing::info!("backing up; host by host: {is_staggered}");
        let (hosts, ledger) = if is_staggered { self.copy_in_turns().await } else { self.copy_all().await };
        let mut lived = self.customers.lived.clone();
        lived.widen(&ledger);
        let on_stray_folders = self.on_stray_folders.clone();
        Backup { hosts, ledger, lived, on_stray_folders, is_staggered: is_staggered || self.may_have_losses }
    }

    async fn copy_in_turns(&mut self) -> (Vec<HostCopy>, Ledger) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        if random.chance(0.5) {
            cluster.sleep(REST).await;
        }
        let began = cluster.rt().now();
        let (mut hosts, mut ledger) = (HostCopy::take_all(&cluster).await, self.customers.ledger.clone());
        let turns = 1 + random.below(3);
        // If few are late, a holder is often ahead of every keeper. If most are, it is often behind.
        let late_share = *random.pick(&[0.2, 0.3, 0.7]);
        let draw_turn = |_| if random.chance(late_share) { 1 + random.below(turns) } else { 0 };
        let turn_of: Vec<_> = cluster.nodes().map(draw_turn).collect();
        if random.chance(0.5) {
            self.customers.write_everywhere(&mut ledger).await;
        }
        for turn in 1..=turns {
            for _ in 0..=random.below(10) {
                self.customers.act(&mut ledger).await;
            }
            self.pause().await;
            for node in cluster.nodes().filter(|&node| turn_of[node] == turn) {
                tracing::info!("backing up n{node}");
                hosts[node] = HostCopy::take(&cluster, node).await;
            }
        }
        for (disk, _) in self.customers.last_used.iter().filter(|&(_, &used)| used + REST > began) {
            ledger.note_damage(disk);
        }
        (hosts, ledger)
    }

    /// Lives the history that going back to a backup will undo, and keeps its files.
    async fn go_on_and_undo(&mut self) {
        for _ in 0..2 {
            if self.cluster.random().chance(0.3) {
                let node = self.cluster.random().below(self.cluster.size() as u64) as usize;
                tracing::info!("n{node} reboots, which makes an epoch");
                self.cluster.machine(node).reboot();
                self.cluster.start(node);
                self.settle().await;
            }
            self.work(10).await;
            let (hosts, _) = self.copy_all().await;
            self.undone.push(Undone { what: "later files", hosts });
        }
    }

    /// Tries the backup out on other machines, with the same names and addresses, and keeps their files.
    fn drill(&mut self, backup: &Backup) {
        self.tell("a drill".into());
        self.count(|tally| tally.drills += 1);
        let (seed, layout) = (self.cluster.random().u64(), self.cluster.layout.clone());
        let hosts = Cluster::simulate(seed, layout, async |cluster| {
            let mut drill = Site::new(cluster.clone(), &self.customers.record, "a drill");
            drill.restore(backup).await;
            drill.work(14).await;
            HostCopy::take_all(&cluster).await
        });
        logging::follow(Some(self.cluster.world.clone()));
        tracing::info!("the drill is over");
        self.undone.push(Undone { what: "a drill's files", hosts });
    }

    async fn restore(&mut self, backup: &Backup) {
        let cluster = self.cluster.clone();
        let method = *cluster.random().pick(&METHODS);
        let kind = if backup.is_staggered { "staggered" } else { "whole" };
        self.tell(format!("a {kind} restore by {method:?}"));
        self.count(|tally| {
            tally.restores += 1;
            tally.staggered_restores += u64::from(backup.is_staggered);
            tally.volume_restores += u64::from(method == Method::Volume);
        });
        let left_out = self.draw_host_to_leave_out(backup, method);
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes().filter(|&node| Some(node) != left_out) {
            backup.hosts[node].put_back(&cluster, node, method, None);
        }
        let undone_names = std::mem::replace(&mut self.customers.ledger, backup.ledger.clone()).names();
        undone_names.iter().for_each(|name| _ = self.customers.ledger.entry(name));
        self.may_have_losses = backup.is_staggered;
        self.on_stray_folders = &backup.on_stray_folders - &BTreeSet::from_iter(left_out);
        self.stray_folders_max = self.on_stray_folders.len();
        self.customers.stranded.clear();
        if let Some(node) = left_out {
            self.start_without_restoring(node).await;
        } else {
            // A late host with a later epoch than the voters' is refused, which is bug 703.
            let oldest = backup.hosts.iter().map(|host| host.epoch).min();
            self.start_all(|node| Some(backup.hosts[node].epoch) == oldest).await;
        }
        // A disk that nobody opens must be as safe from strays. But only a read shows which moment was taken up.
        if backup.is_staggered || cluster.random().chance(0.5) {
            self.verify_all().await;
        }
        if !self.customers.stranded.is_empty() && cluster.random().chance(0.5) {
            self.salvage(backup).await;
        }
    }

    /// Only copies of files show which hosts were restored. A drill has no later folders.
    fn draw_host_to_leave_out(&self, backup: &Backup, method: Method) -> Option<usize> {
        let node = self.cluster.random().below(self.cluster.size() as u64) as usize;
        let can_be_told = method == Method::Files && !backup.is_staggered && !backup.hosts[node].is_voter;
        (can_be_told && !self.undone.is_empty()).then_some(node)
    }

    /// Starts the other hosts, then that one on its later folder, and in the end wipes it.
    async fn start_without_restoring(&mut self, node: usize) {
        let cluster = self.cluster.clone();
        self.tell(format!("n{node} is left out, starts late, and is wiped"));
        self.count(|tally| tally.hosts_left_out += 1);
        self.start_all_but(vec![node], SETTLING).await;
        cluster.start(node);
        cluster.sleep(SETTLING).await;
        cluster.destroy(node);
        cluster.start(node);
        self.settle().await;
        self.customers.strays.clear();
    }

    /// A log that was made or moved between two hosts' backups may have too few keepers left.
    async fn salvage(&mut self, backup: &Backup) {
        let server = self.customers.server();
        let outcome = server.administer(ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        self.tell(format!("an accept-loss, which gave {outcome:?}"));
        let problems = server.status().await.map(|status| status.problems).unwrap_or_default();
        if problems.iter().any(|it| it.contains("two histories")) {
            // Every host is on its backup, so none is a stray.
            let nodes = self.cluster.nodes().map(|node| self.cluster.member(node).name.clone()).collect();
            let outcome = server.administer(ClusterCommand::KeepHistory { nodes }).await;
            self.tell(format!("a choice of the newest histories, which gave {outcome:?}"));
        }
        self.count(|tally| tally.salvages += 1);
        self.settle().await;
        self.customers.stranded.iter().for_each(|it| self.customers.ledger.note_salvaged(it, &backup.lived));
        self.customers.stranded.clear();
        self.verify_all().await;
    }

    /// One or two hosts start on files of another history, perhaps as the power returns. Then they are wiped,
    /// unless the cluster has made good members of them.
    async fn meet_strays(&mut self) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let is_blackout = random.chance(0.25);
        if is_blackout {
            self.cut_power().await;
        }
        for _ in 0..*random.pick(&[1, 2, 2]) {
            let node = random.below(cluster.size() as u64) as usize;
            self.plant(node);
            if !is_blackout {
                cluster.start(node);
                cluster.sleep(random.duration(&(Duration::ZERO..=QUIET))).await;
            }
        }
        if is_blackout {
            // Disks may wait for a keeper that is refused, so nothing is asked of them until it has been wiped.
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(SETTLING).await;
        } else {
            self.work(6).await;
            cluster.sleep(2 * QUIET).await;
            self.verify_all().await;
        }
        // A cluster with losses is never healthy, so there only the hosts that it shuns are wiped.
        let wipes_all = !self.may_have_losses && (!self.is_healthy().await || random.chance(0.3));
        let status = self.customers.server().status().await.expect("a sound node runs on");
        for node in self.customers.strays.clone() {
            let is_listed_up = |it: &NodeStatus| it.name == cluster.member(node).name && is_sound(it);
            if wipes_all || cluster.try_server(node).is_none() || !status.nodes.iter().any(is_listed_up) {
                self.tell(format!("n{node} is wiped"));
                self.on_stray_folders.remove(&node);
                cluster.destroy(node);
                cluster.start(node);
            }
        }
        self.settle().await;
        self.customers.strays.clear();
    }

    fn plant(&mut self, node: usize) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let (undone, method) = (random.pick(&self.undone), *random.pick(&METHODS));
        let method = if random.chance(0.25) { Method::VolumeAlone } else { method };
        let volumes = 1 + cluster.layout.drives as u64;
        let only = (volumes > 1 && random.chance(0.6)).then(|| random.below(volumes) as usize);
        let copy = &undone.hosts[node];
        let part = only.map(|volume| format!(" on volume {volume}")).unwrap_or_default();
        let step = format!("n{node} gets {} of epoch {}{part} by {method:?}", undone.what, copy.epoch);
        cluster.machine(node).power_cut();
        copy.put_back(&cluster, node, method, only);
        let is_drive = only.is_some_and(|volume| volume > 0);
        self.count(|tally| *(if is_drive { &mut tally.stray_drives } else { &mut tally.stray_folders }) += 1);
        if !is_drive {
            self.on_stray_folders.insert(node);
            self.stray_folders_max = self.stray_folders_max.max(self.on_stray_folders.len());
        }
        if !self.customers.strays.contains(&node) {
            self.customers.strays.push(node);
        }
        self.customers.stranded.clear();
        self.tell(step);
    }

    async fn cut_power(&mut self) {
        let (cluster, in_flight) = (self.cluster.clone(), self.customers.in_flight.clone());
        if cluster.random().chance(0.5) {
            race(mid_flight(&cluster, &in_flight), self.customers.act(&mut Ledger::default())).await;
        }
        self.tell("a power cut".into());
        self.count(|tally| tally.in_flight += u64::from(in_flight.borrow().is_some()));
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        self.customers.lose_answer();
    }

    async fn start_all(&mut self, may_be_late: impl Fn(usize) -> bool) {
        let cluster = self.cluster.clone();
        let random = cluster.random();
        let late_share = *random.pick(&[0.0, 0.3]);
        let mut late =
            Vec::from_iter(cluster.nodes().filter(|&it| may_be_late(it) && random.chance(late_share)));
        late.truncate(cluster.size() - 1);
        self.count(|tally| tally.late_hosts += late.len() as u64);
        while !late.is_empty() {
            self.tell(format!("{late:?} are late"));
            self.start_all_but(late.clone(), random.duration(&(Duration::ZERO..=SETTLING))).await;
            late.swap_remove(random.below(late.len() as u64) as usize);
        }
        self.start_all_but(late, Duration::ZERO).await;
        self.settle().await;
    }

    /// The operator doesn't wait for the `late` hosts, if the status asks for a word on the voters.
    async fn start_all_but(&mut self, late: Vec<usize>, wait: Duration) {
        let (cluster, end) = (self.cluster.clone(), self.cluster.rt().now() + wait);
        let is_due = |node: &usize| !late.contains(node) && cluster.machine(*node).process().is_none();
        cluster.nodes().filter(is_due).for_each(|node| cluster.start(node));
        self.customers.strays = late;
        while cluster.rt().now() + QUIET < end {
            cluster.sleep(QUIET).await;
            confirm_if_advised(&cluster.any_server().await).await;
        }
        cluster.rt().sleep_until(end).await;
    }

    async fn is_healthy(&self) -> bool {
        let status = self.customers.server().status().await.expect("a sound node runs on");
        let are_all_up = status.nodes.iter().all(is_sound);
        status.health == Health::Ok && are_all_up && self.are_all_serving()
    }

    fn are_all_serving(&self) -> bool {
        self.cluster.nodes().all(|node| self.cluster.try_server(node).is_some())
    }

    /// While some data may have no copy left, an empty folder waits for the word that the old one is gone.
    async fn admit_wiped_hosts(&self, server: &Server) {
        let problems = server.status().await.map(|status| status.problems).unwrap_or_default();
        let waiting = problems.iter().find_map(|it| it.split_once("waiting to be admitted: "));
        let Some((_, names)) = waiting.filter(|_| self.may_have_losses) else { return };
        let nodes = names.split(", ").map(String::from).collect();
        let outcome = server.administer(ClusterCommand::Remove { nodes, yes: true }).await;
        tracing::info!("removing {names} ended with {outcome:?}");
    }

    /// Strays that were kept still have the logs of undone disks, and a third completes those, which is bug 2278.
    async fn delete_disks_of_three_strays(&self, server: &Server) {
        if self.stray_folders_max <= 2 {
            return;
        }
        let disks = server.call(async |node| node.disks().await).await.expect("a sound node runs on");
        for disk in disks.iter().flatten().filter(|disk| disk.name.starts_with("recovered-")) {
            let outcome = server.execute(&disk.name, DiskCommand::Delete { with_snapshots: true }).await;
            tracing::info!("deleting {} ended with {outcome:?}", disk.name);
        }
    }

    /// Waits for health, and gives the operator's word on the voters whenever the status asks for it.
    async fn settle(&self) {
        let (cluster, began) = (&self.cluster, self.cluster.rt().now());
        cluster.sleep(QUIET).await;
        while !self.is_healthy().await {
            let server = self.customers.server();
            confirm_if_advised(&server).await;
            if cluster.rt().now() > began + SETTLING / 2 {
                self.admit_wiped_hosts(&server).await;
            }
            if cluster.rt().now() > began + (RECOVERY - SETTLING) && !self.may_have_losses {
                self.delete_disks_of_three_strays(&server).await;
            }
            if self.may_have_losses && self.are_all_serving() && cluster.rt().now() > began + SETTLING {
                return;
            }
            if cluster.rt().now() > began + RECOVERY {
                let problems = server.status().await.map(|status| status.problems);
                let exits: Vec<_> =
                    cluster.nodes().filter_map(|it| cluster.member(it).exit_reason()).collect();
                panic!("not healthy after {RECOVERY:?}: {problems:?} {exits:?}");
            }
            cluster.sleep(Duration::from_secs(1)).await;
        }
    }
}
