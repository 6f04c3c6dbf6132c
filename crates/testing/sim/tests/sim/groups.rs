//! Snapshots of several disks: of one instant, all or none, and with no long wait for guests.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::race;
use kelpie_node_api::{
    Control, DiskCommand, Error, GroupMember, Labels, MirrorCommand, Refusal, SnapshotFilter, SnapshotGroup,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::renames::ticket;
use crate::reservations::restart;
use crate::rig::*;

const DISKS: [&str; 3] = ["a", "b", "idle"];
const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };
/// The node that is asked for the groups. It serves no guest.
const MAKER: usize = 4;

pub async fn group_of(cluster: &Cluster, disks: &[&'static str], name: &str) -> SnapshotGroup {
    let mut snapshots = Vec::new();
    for &disk in disks {
        snapshots.push(GroupMember {
            disk: disk.into(),
            snapshot: name.into(),
            ticket: ticket(cluster, disk).await,
        });
    }
    SnapshotGroup { snapshots, labels: Labels::from([("group".into(), name.into())]) }
}

/// `None` if the node dies first.
pub async fn send(cluster: &Cluster, via: usize, group: SnapshotGroup) -> Option<Result<(), Error>> {
    cluster.server(via).call(async move |node| node.create_snapshots(group).await).await
}

async fn take(cluster: &Cluster, disks: &[&'static str], name: &str) -> Result<(), Error> {
    send(cluster, MAKER, group_of(cluster, disks, name).await).await.unwrap()
}

async fn has(cluster: &Cluster, via: usize, disk: &'static str, name: &str) -> bool {
    let snapshots = cluster.server(via).call(async |node| node.snapshots(disk).await).await;
    snapshots.unwrap().unwrap().iter().any(|it| it.name == name)
}

/// Says whether all have it, and panics unless that or none does.
async fn is_made(cluster: &Cluster, via: usize, name: &str) -> bool {
    let mut found = Vec::new();
    for disk in DISKS {
        found.push(has(cluster, via, disk, name).await);
    }
    assert!(found.iter().all(|&it| it == found[0]), "wrong answer: only some disks have {name}: {found:?}");
    found[0]
}

/// A guest that writes rising numbers to two disks in turn, each after the last one's answer.
struct Vm {
    disks: [Guest; 2],
    answered: Cell<u64>,
    longest_wait: Cell<Duration>,
}

impl Vm {
    async fn start(cluster: &Cluster, gateways: [usize; 2]) -> Self {
        execute(cluster, "idle", DiskCommand::Create { size: SIZE }).await;
        let disks = [create(cluster, "a", gateways[0]).await, create(cluster, "b", gateways[1]).await];
        Self { disks, answered: Cell::new(0), longest_wait: Cell::default() }
    }

    async fn write_during<T>(&self, cluster: &Cluster, work: impl Future<Output = T>) -> T {
        let is_over = Cell::new(false);
        let writes = async {
            while !is_over.get() {
                let (number, began) = (self.answered.get() + 1, cluster.rt().now());
                write_block(&self.disks[number as usize % 2], 0, number).await;
                self.answered.set(number);
                self.longest_wait.update(|longest| longest.max(cluster.rt().now() - began));
            }
        };
        futures::join!(async { (work.await, is_over.set(true)).0 }, writes).0
    }

    /// Gives the last number that the snapshots have.
    async fn expect_one_instant(cluster: &Cluster, name: &str) -> u64 {
        let even = read_number(&open(cluster, &format!("a@{name}")).await, 0).await;
        let odd = read_number(&open(cluster, &format!("b@{name}")).await, 0).await;
        assert!(even.abs_diff(odd) <= 1, "wrong answer: {name} has writes {even} and {odd}");
        even.max(odd)
    }
}

/// Gives the guest's longest wait.
pub fn take_groups_of_a_busy_vm(gateways: [usize; 2]) -> Duration {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let vm = Vm::start(&cluster, gateways).await;
        // One disk is further from the maker than a write takes.
        cluster.machine(gateways[1]).set_extra_latency(Duration::from_millis(1));
        for name in (0..20).map(|number| format!("s{number}")) {
            let before = vm.answered.get();
            assert_eq!(vm.write_during(&cluster, take(&cluster, &DISKS, &name)).await, Ok(()));
            let last = Vm::expect_one_instant(&cluster, &name).await;
            assert!((before..=vm.answered.get()).contains(&last), "wrong answer: {name} ends with {last}");
            assert!(is_made(&cluster, 2, &name).await);
        }
        vm.longest_wait.get()
    })
}

#[test]
fn a_group_is_one_instant_on_one_gateway_or_two_and_guests_hardly_wait() {
    for gateways in [[0, 0], [0, 1]] {
        let wait = take_groups_of_a_busy_vm(gateways);
        assert!(wait < Duration::from_millis(50), "a write waited {wait:?}");
    }
}

#[test]
fn seeds_make_groups_and_have_some_fail() {
    let (mut made, mut failed) = (0, 0);
    let has_seen_both = (0..40).map(kelpie_sim::run_seed_with_groups).any(|run| {
        (made, failed) = (made + run.work.groups, failed + run.work.failed_groups);
        made.min(failed) >= 2
    });
    assert!(has_seen_both, "only {made} groups were made, and {failed} failed");
}

/// A group has had `step` of this many parts of its usual time when the fault strikes.
const STEPS: u32 = 20;

/// Starts a group, and has `fault` strike at each moment of it in turn, until the cluster is to be mended.
fn strike_at_every_step(fault: impl Fn(&Cluster), mend: impl AsyncFn(&Cluster), spares_guest: bool) {
    strike_in_steps(STEPS, fault, mend, spares_guest);
}

fn strike_in_steps(steps: u32, fault: impl Fn(&Cluster), mend: impl AsyncFn(&Cluster), spares_guest: bool) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (mut vm, mut outcomes) = (Vm::start(&cluster, [0, 1]).await, [0, 0]);
        let (group, began) = (group_of(&cluster, &DISKS, "timed").await, cluster.rt().now());
        vm.write_during(&cluster, send(&cluster, MAKER, group)).await.unwrap().unwrap();
        let usual = cluster.rt().now() - began;
        for step in 0..steps + 4 {
            let name = format!("s{step}");
            let group = group_of(&cluster, &DISKS, &name).await;
            let (server, late) = (cluster.server(MAKER), group.clone());
            let attempt = server.process.clone().spawn(async move {
                server.call(async move |node| node.create_snapshots(group).await).await
            });
            vm.write_during(&cluster, cluster.sleep(usual * step / steps)).await;
            fault(&cluster);
            if spares_guest {
                vm.write_during(&cluster, cluster.sleep(secs(1) / 10)).await;
                // One that is pending on some disks and shown on others mustn't be seen that way.
                let (was_seen, is_seen) =
                    (has(&cluster, 2, "a", &name).await, has(&cluster, 2, "b", &name).await);
                assert!(is_seen || !was_seen, "wrong answer: only one disk has {name}");
            }
            mend(&cluster).await;
            let answer = attempt.await.flatten();
            cluster.until_healthy(RECOVERY).await;
            let was_made = is_made(&cluster, 2, &name).await;
            match answer {
                Some(Ok(())) => assert!(was_made, "wrong answer: {name} is lost"),
                Some(Err(Error::Refused(_))) => assert!(!was_made, "wrong answer: {name} was refused"),
                _ => {}
            }
            outcomes[usize::from(was_made)] += 1;
            if !spares_guest {
                vm.disks =
                    [cluster.server(0).open("a").await.unwrap(), cluster.server(1).open("b").await.unwrap()];
            }
            let repeat = vm.write_during(&cluster, take(&cluster, &DISKS, &name)).await;
            assert_eq!(repeat, if was_made { Err(Refusal::NameTaken.into()) } else { Ok(()) });
            Vm::expect_one_instant(&cluster, &name).await;
            for disk in DISKS {
                execute(&cluster, disk, DiskCommand::DeleteSnapshot { snapshot: name.clone() }).await;
            }
            send(&cluster, 3, late).await;
            assert!(!is_made(&cluster, 2, &name).await, "wrong answer: a late copy made {name} again");
        }
        assert!(
            outcomes.iter().all(|&count| count >= 2),
            "too few fell on one side of the commit: {outcomes:?}"
        );
        assert!(vm.longest_wait.get() < secs(1), "a write waited {:?}", vm.longest_wait.get());
        drop(vm);
        // A snapshot that was left pending would keep its disk from being deleted.
        for disk in DISKS {
            execute(&cluster, disk, DELETE).await;
        }
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_maker_that_dies_at_any_step_leaves_all_or_none_and_holds_no_guest_for_a_second() {
    strike_at_every_step(
        |cluster| cluster.machine(MAKER).kill(),
        async |cluster| restart(cluster, MAKER).await,
        true,
    );
}

#[test]
fn a_maker_that_is_cut_off_at_any_step_and_returns_does_too() {
    let reconnect = async |cluster: &Cluster| {
        cluster.sleep(secs(3)).await;
        cluster.machine(MAKER).set_isolated(false);
    };
    strike_at_every_step(|cluster| cluster.machine(MAKER).set_isolated(true), reconnect, true);
}

#[test]
fn a_gateway_that_dies_at_any_step_leaves_all_or_none() {
    // The first begins as the owner of the catalog's shards too.
    for node in [0, 1] {
        // Its death fails the group only between its pause and its snapshot, which is a small part of the whole.
        strike_in_steps(
            4 * STEPS,
            |cluster| cluster.machine(node).kill(),
            async |cluster| restart(cluster, node).await,
            false,
        );
    }
}

#[test]
fn a_power_cut_at_any_step_leaves_all_or_none() {
    let start_all = async |cluster: &Cluster| cluster.nodes().for_each(|node| cluster.start(node));
    strike_at_every_step(
        |cluster| cluster.nodes().for_each(|node| cluster.machine(node).power_cut()),
        start_all,
        false,
    );
}

#[test]
fn a_disk_that_is_too_far_fails_every_try_and_the_others_guest_still_gets_half_of_its_time() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (near, far) = (create(&cluster, "a", 0).await, create(&cluster, "b", 1).await);
        let mut groups = Vec::new();
        for number in 0..8 {
            groups.push(group_of(&cluster, &["a", "b"], &format!("s{number}")).await);
        }
        cluster.machine(1).set_extra_latency(Duration::from_millis(300));
        let (longest, waited, began) =
            (Cell::new(Duration::ZERO), Cell::new(Duration::ZERO), cluster.rt().now());
        let writes = async {
            loop {
                let began = cluster.rt().now();
                write_block(&near, 0, 1).await;
                let took = cluster.rt().now() - began;
                longest.update(|longest| longest.max(took));
                waited.update(|sum| sum + if took > secs(1) / 10 { took } else { Duration::ZERO });
                cluster.sleep(Duration::from_millis(5)).await;
            }
        };
        let tries = (0..).zip(groups).map(async |(number, group)| {
            cluster.sleep(secs(1) / 4 * number).await;
            send(&cluster, MAKER, group).await.unwrap()
        });
        let outcomes = race(futures::future::join_all(tries), writes).await;
        assert!(outcomes.iter().all(|it| *it == Err(Refusal::Interrupted.into())), "{outcomes:?}");
        assert!(
            longest.get() < secs(1) && waited.get() < (cluster.rt().now() - began) / 2,
            "{longest:?}, {waited:?}"
        );
        cluster.machine(1).set_extra_latency(Duration::ZERO);
        assert!(!has(&cluster, 2, "b", "s0").await);
        write_block(&far, 0, 1).await;
        let metrics = cluster.server(MAKER).call(async |node| node.metrics().await).await.unwrap();
        assert_eq!((metrics.groups_made, metrics.groups_interrupted), (0, 8));
    });
}

#[test]
fn a_disk_whose_gateway_has_died_is_taken_with_the_rest() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let vm = Vm::start(&cluster, [0, 1]).await;
        vm.write_during(&cluster, cluster.sleep(secs(1) / 50)).await;
        let group = group_of(&cluster, &DISKS, "s").await;
        cluster.machine(1).kill();
        assert_eq!(send(&cluster, MAKER, group).await, Some(Ok(())));
        assert_eq!(Vm::expect_one_instant(&cluster, "s").await, vm.answered.get());
    });
}

#[test]
fn one_disks_refusal_is_the_groups_and_is_final() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for disk in ["a", "b", "idle", "mirror"] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        snapshot(&cluster, "b", "s").await;
        let receive = MirrorCommand::Receive { snapshot: "first".into(), base: None, size: SIZE, created: 1 };
        execute(&cluster, "mirror", DiskCommand::Mirror(receive)).await;
        let (held_up, refused) =
            (group_of(&cluster, &DISKS, "s").await, group_of(&cluster, &DISKS, "s").await);
        assert_eq!(send(&cluster, 0, refused).await, Some(Err(Refusal::NameTaken.into())));
        assert_eq!(take(&cluster, &["a", "mirror"], "s").await, Err(Refusal::IsMirror.into()));
        assert_eq!(take(&cluster, &["a", "none"], "s").await, Err(Refusal::NoSuchDisk.into()));
        assert_eq!(take(&cluster, &["a", "a"], "s").await, Err(Refusal::BadGroup.into()));
        execute(&cluster, "b", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        assert_eq!(send(&cluster, 1, held_up).await, Some(Err(Refusal::Superseded.into())));
        assert!(!is_made(&cluster, 2, "s").await);

        let group = group_of(&cluster, &DISKS, "s").await;
        for via in [0, 1] {
            assert_eq!(send(&cluster, via, group.clone()).await, Some(Ok(())), "a copy is done too");
        }
        let filter = SnapshotFilter { label: Some("group=s".into()), ..SnapshotFilter::default() };
        let found = cluster.server(2).call(async move |node| node.find_snapshots(&filter).await).await;
        assert!(found.unwrap().unwrap().iter().map(|it| it.full_name()).eq(["a@s", "b@s", "idle@s"]));
    });
}

#[test]
fn copies_and_rivals_that_race_make_one_group_and_a_delete_takes_its_turn() {
    for seed in 0..12 {
        Cluster::simulate(seed, Layout::of(5), async |cluster: Rc<Cluster>| {
            let vm = Vm::start(&cluster, [0, 1]).await;
            let (group, rival) =
                (group_of(&cluster, &DISKS, "s").await, group_of(&cluster, &DISKS, "s").await);
            let after = async |via: usize, group: &SnapshotGroup| {
                cluster.sleep(cluster.random().duration(&(Duration::ZERO..=Duration::from_millis(12)))).await;
                send(&cluster, via, group.clone()).await.unwrap()
            };
            let race = async { futures::join!(after(2, &group), after(3, &group), after(4, &rival)) };
            let (first, copy, other) = vm.write_during(&cluster, race).await;
            assert!(
                first.is_ok() == copy.is_ok() && !(first.is_ok() && other.is_ok()),
                "{first:?}, {copy:?}, {other:?}"
            );
            assert_eq!(is_made(&cluster, 2, "s").await, first.is_ok() || other.is_ok());
            if first.is_ok() || other.is_ok() {
                Vm::expect_one_instant(&cluster, "s").await;
            }

            execute(&cluster, "c", DiskCommand::Create { size: SIZE }).await;
            let group = group_of(&cluster, &["a", "c"], "t").await;
            let delete = async {
                cluster.sleep(Duration::from_millis(seed)).await;
                cluster.server(3).execute("c", DiskCommand::Delete { with_snapshots: false }).await
            };
            let (taken, deleted) = futures::join!(after(4, &group), delete);
            assert!(taken.is_ok() != deleted.is_ok(), "wrong answer: {taken:?} and {deleted:?}");
            assert_eq!(has(&cluster, 2, "a", "t").await, taken.is_ok());
        });
    }
}

#[test]
fn no_group_is_taken_before_the_upgrade() {
    Cluster::simulate(1, Layout { newest_format: 11, ..Layout::of(5) }, async |cluster| {
        let _vm = Vm::start(&cluster, [0, 1]).await;
        let refused = take(&cluster, &DISKS, "s").await;
        assert!(matches!(refused, Err(Error::Refused(Refusal::NotReady { .. }))), "{refused:?}");
        cluster.upgrade().await;
        assert_eq!(take(&cluster, &DISKS, "s").await, Ok(()));
    });
}
