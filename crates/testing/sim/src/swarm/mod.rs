//! One seed: tenants use disks while a nemesis makes trouble, and then everything must come right.

mod bounds;
mod client;
mod commands;
mod groups;
mod nemesis;
mod plan;
mod stage;
mod stopwatch;
mod tenant;
mod timing;

use std::rc::Rc;
use std::time::Duration;

pub use bounds::scaled_bounds;
use futures::future::{OptionFuture, join, join_all};
use kelpie_env::{Bound, BoundCounts, Bounds, Signal};
use kelpie_membership::Release;
use kelpie_node_api::{CheckOptions, Control};
use nemesis::{Moment, Moments, Nemesis, Replay};
pub use plan::Extras;
use plan::Plan;
pub use stage::Work;
use stage::{Phase, Stage};
use stopwatch::Stopwatch;
use tenant::Tenant;

use crate::{Cluster, Layout};

/// How long the cluster gets for each thing that it owes once the faults have stopped.
const RECOVERY: Duration = Duration::from_secs(120);
/// A run with fewer answered requests of either kind proves too little.
const REQUESTS_MIN: u64 = 40;
const COMMANDS_MIN: u64 = 4;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Summary {
    /// Differs between any two runs that differ.
    pub trace: u64,
    pub virtual_time: Duration,
    pub work: Work,
    pub bounds_reached: BoundCounts,
    pub unchecked: Vec<UncheckedOk>,
}

/// # Panics
/// If a promise is broken, a node panics, or too little work got done.
pub fn run_seed(seed: u64) -> Summary {
    run(seed, Variant::Plain)
}

/// The same seed, ending with drives that fill and stay full.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_and_fill(seed: u64) -> Summary {
    run(seed, Variant::Fill)
}

/// The same seed, with operators' commands, old folders and slow syncs between its faults.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_chores(seed: u64) -> Summary {
    run(seed, Variant::Chores)
}

/// The same seed, with power cuts after which an operator goes on without some hosts.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_resumes(seed: u64) -> Summary {
    run(seed, Variant::Resumes)
}

/// The same seed, with runs of writes that meet within blocks.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_runs(seed: u64) -> Summary {
    run(seed, Variant::Runs)
}

/// The same seed, with clones of disks that are in use, labels on snapshots, and snapshots that outlive their disk.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_drivers(seed: u64) -> Summary {
    run(seed, Variant::Drivers)
}

/// The same seed, with one more VM, whose disks are snapshotted in groups, and a disk that uses the trash.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_groups(seed: u64) -> Summary {
    run(seed, Variant::Groups)
}

/// The same seed, with gateway-only nodes beside the others.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_with_gateways(seed: u64) -> Summary {
    run(seed, Variant::Gateways)
}

/// The same seed's faults, among 12 to 16 nodes.
///
/// # Panics
/// As [`run_seed`] does.
pub fn run_seed_in_a_fleet(seed: u64) -> Summary {
    run(seed, Variant::Fleet)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Variant {
    Plain,
    Fill,
    Chores,
    Resumes,
    Runs,
    Fleet,
    Drivers,
    Groups,
    Gateways,
}

impl Variant {
    fn draw(self, seed: u64) -> Plan {
        let plan = Plan::draw(seed);
        match self {
            Self::Plain => plan,
            Self::Fill => plan.with_filling(seed),
            Self::Resumes => Plan { resumes: true, ..plan },
            Self::Runs if seed.is_multiple_of(3) => Plan { runs: true, ..plan.with_filling(seed) },
            Self::Runs => Plan { runs: true, ..plan },
            Self::Drivers => Plan { drivers: true, ..plan },
            // The lowest limits leave no room for its disks and their snapshots.
            Self::Groups => {
                Plan { groups: true, layout: Layout { bounds: Bounds::STANDARD, ..plan.layout }, ..plan }
            }
            Self::Gateways => plan.with_gateways(seed),
            Self::Fleet => Plan::draw_fleet(seed),
            Self::Chores => Plan { chores: plan::draw_chores(seed, plan.layout.nodes), ..plan },
        }
    }
}

/// A time in a run that health was ok, and the copies weren't checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UncheckedOk {
    seed: u64,
    variant: Variant,
    moment: Moment,
}

impl UncheckedOk {
    /// Runs their seed again as far as the last of them, and checks the copies at each.
    ///
    /// A check changes what follows it. So at each but the last, `fork` must copy the process, and say whether this
    /// is the copy. That makes the check, and exits.
    ///
    /// # Panics
    /// If a copy is missing.
    pub fn check_all(oks: &[Self], fork: impl Fn() -> bool + 'static) {
        let Some(last) = oks.last() else { return };
        assert!(oks.iter().all(|ok| (ok.seed, ok.variant) == (last.seed, last.variant)));
        tracing::info!("running the seed again, to check the copies at {oks:?}");
        let plan = last.variant.draw(last.seed);
        Cluster::simulate(last.seed, plan.layout.clone(), async |cluster| {
            let (due, ended) = (oks.iter().map(|ok| ok.moment).collect(), Rc::new(Signal::default()));
            let replay = Replay { due, fork: Box::new(fork), ended: ended.clone() };
            let again = async {
                perform(cluster, plan, Moments::of(replay)).await;
                panic!("the seed ran differently the second time, and never came to {last:?}");
            };
            kelpie_env::race(ended.notified(), again).await;
        });
    }
}

fn run(seed: u64, variant: Variant) -> Summary {
    let plan = variant.draw(seed);
    tracing::info!("{plan:?}");
    Cluster::simulate(seed, plan.layout.clone(), async |cluster| {
        let (work, moments) = perform(cluster.clone(), plan, Moments::default()).await;
        let bounds_reached = cluster.rt().bounds_reached();
        let is_too_large = |bound| bounds_reached.contains_key(&bound);
        assert!(
            !is_too_large(Bound::MessageBytes) && !is_too_large(Bound::CheckpointBytes),
            "{bounds_reached:?}"
        );
        let unchecked = moments.into_iter().map(|moment| UncheckedOk { seed, variant, moment }).collect();
        let (trace, virtual_time) = (cluster.world.trace(), cluster.world.elapsed());
        Summary { trace, virtual_time, work, bounds_reached, unchecked }
    })
}

/// Also gives the times that health was ok with no check of the copies.
async fn perform(cluster: Rc<Cluster>, plan: Plan, moments: Moments) -> (Work, Vec<Moment>) {
    let stage = Rc::new(Stage::new(cluster.clone(), plan));
    let mut tenants: Vec<_> =
        (0..stage.plan.all_tenants()).map(|number| Tenant::new(&stage, number)).collect();
    if cluster.newest_format.get() < Release::this().newest_format {
        // These keep the old layout. The other tenants' disks, and all later ones and clones, have the new.
        join_all(tenants.iter_mut().step_by(2).map(Tenant::make_disk)).await;
        cluster.upgrade().await;
    }
    let trouble = async {
        let outcome = Nemesis::new(&stage, moments).run().await;
        stage.phase.set(Phase::CatchingUp);
        until_enough_work(&stage).await;
        stage.phase.set(Phase::Closing);
        outcome
    };
    let watcher = cluster.rt().task(watch_status(stage.clone()));
    let (plain, vms) = tenants.split_at_mut(stage.plan.tenants);
    let vms = join_all(vms.iter_mut().map(Tenant::run_vm));
    let vms = join(vms, OptionFuture::from(stage.plan.groups.then(|| groups::run(&stage))));
    let ((rotted, unchecked), ..) = futures::join!(trouble, join_all(plain.iter_mut().map(Tenant::run)), vms);
    drop(watcher);

    tracing::info!("checking what is left");
    let ending = async {
        join_all(tenants.iter_mut().map(Tenant::read_everything)).await;
        let mut names: Vec<_> = tenants.iter().filter_map(Tenant::disk_name).collect();
        names.sort();
        check_copies(&cluster, names, rotted).await;
        tracing::info!("deleting everything");
        join_all(tenants.iter_mut().map(Tenant::delete_everything)).await;
        cluster.until_empty(RECOVERY).await;
    };
    cluster.rt().timeout(5 * RECOVERY, ending).await.expect("stuck in the final checks");
    let work = stage.work.borrow().clone();
    (work, unchecked)
}

async fn until_enough_work(stage: &Stage) {
    let deadline = stage.cluster.rt().now() + RECOVERY;
    loop {
        let work = stage.work.borrow().clone();
        if work.reads.min(work.writes) >= REQUESTS_MIN && work.commands >= COMMANDS_MIN {
            return;
        }
        assert!(stage.cluster.rt().now() < deadline, "too little work: {work:?}");
        stage.stir.notify();
        stage.cluster.sleep(Duration::from_millis(500)).await;
    }
}

/// Status must answer in two seconds, whatever else is wrong.
async fn watch_status(stage: Rc<Stage>) {
    let (cluster, rt) = (&stage.cluster, stage.cluster.rt());
    loop {
        cluster.sleep(rt.jitter(Duration::from_secs(4))).await;
        let server = cluster.any_server().await;
        let stopwatch = Stopwatch::start(&stage, &server);
        if let Some(status) = server.status().await {
            let took = stopwatch.elapsed();
            assert!(!stopwatch.has_exceeded(Duration::from_millis(2100)), "status took {took:?}");
            assert_eq!(
                status.health == kelpie_node_api::Health::Ok,
                status.problems.is_empty(),
                "{status:?}"
            );
        }
    }
}

/// Everything named must have three good copies, and in time nothing else may have any.
async fn check_copies(cluster: &Cluster, names: Vec<String>, rotted: bool) {
    cluster.until_healthy(RECOVERY).await;
    let run = cluster.random().u64();
    let checks = async move |node: Rc<kelpie_node::Node>| {
        let listed = node.disks().await.expect("a healthy cluster lists its disks");
        assert!(listed.iter().map(|disk| &disk.name).eq(&names), "wrong answer: {listed:?}, not {names:?}");
        let options = CheckOptions { repair: rotted, quick: false, run: Some(run) };
        for name in names {
            // Health can't know of rot that nothing has read, but it must be possible to repair it.
            let report = node.check_disk(&name, options).await.expect("a healthy cluster can be checked");
            assert_eq!((report.degraded, report.lost), (0, 0), "missing copies: {:?}", report.findings);
        }
    };
    cluster.any_server().await.call(checks).await.expect("no node dies now");

    let deadline = cluster.rt().now() + RECOVERY;
    loop {
        let report = cluster.any_server().await.call(async |node| node.check_leaks(false).await).await;
        let report = report.expect("no node dies now").expect("a healthy cluster can be checked");
        if report.findings.is_empty() {
            return;
        }
        assert!(cluster.rt().now() < deadline, "leaks remain: {:?}", report.findings);
        cluster.sleep(Duration::from_secs(3)).await;
    }
}
