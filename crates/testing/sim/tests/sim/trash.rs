//! A way back from a delete: protection, and the trash.

use std::time::Duration;

use kelpie_node_api::{
    Control, DELETED_NAME_LABEL, DiskCommand, DiskFilter, DiskSummary, Error, Labels, MirrorCommand, Refusal,
    ReservationCommand, TRASH_SELECTOR, TrashedSnapshots, UsageMode,
};
use kelpie_sim::{Cluster, Layout};

use crate::renames::{listed, send, ticket};
use crate::reservations::{reserve, restart};
use crate::rig::*;
use crate::salvage::lost_shards::lose_shard;

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };
const PROTECT: DiskCommand = DiskCommand::Protect { on: true };

fn trash(seconds: u32) -> DiskCommand {
    DiskCommand::Trash { seconds, snapshots: TrashedSnapshots::Delete }
}

async fn in_trash(cluster: &Cluster, usage: UsageMode) -> Vec<DiskSummary> {
    let filter = DiskFilter { label: Some(TRASH_SELECTOR.into()), usage, ..DiskFilter::default() };
    cluster.any_server().await.call(async move |node| node.find_disks(&filter).await).await.unwrap().unwrap()
}

async fn name_in_trash(cluster: &Cluster) -> Option<String> {
    in_trash(cluster, UsageMode::Skip).await.pop().map(|disk| disk.name)
}

async fn undelete(cluster: &Cluster, name: &str, new: &str) -> Result<(), Error> {
    let server = cluster.any_server().await;
    server.execute(name, DiskCommand::Rename { to: new.into() }).await?;
    server.execute(new, DiskCommand::Undelete).await
}

/// With a 1 in its first block, and no client.
async fn make(cluster: &Cluster, name: &str) {
    write_block(&create(cluster, name, 0).await, 0, 1).await;
}

async fn cut_power(cluster: &Cluster) {
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    cluster.nodes().for_each(|node| cluster.start(node));
    cluster.until_healthy(RECOVERY).await;
}

async fn until_emptied(cluster: &Cluster, limit: Duration) -> Duration {
    let began = cluster.world.elapsed();
    while name_in_trash(cluster).await.is_some() {
        assert!(cluster.world.elapsed() - began < limit, "the trash is never emptied");
        cluster.sleep(secs(1) / 4).await;
    }
    cluster.world.elapsed() - began
}

#[test]
fn seeds_bring_disks_back_and_have_others_run_out_of_time() {
    let (mut undeleted, mut emptied) = (0, 0);
    let has_seen_both = (0..40).map(kelpie_sim::run_seed_with_groups).any(|run| {
        (undeleted, emptied) = (undeleted + run.work.undeleted, emptied + run.work.emptied);
        undeleted.min(emptied) >= 2
    });
    assert!(has_seen_both, "only {undeleted} disks came back, and {emptied} ran out of time");
}

#[test]
fn a_protected_disk_loses_nothing_to_any_command_until_that_is_turned_off() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        snapshot(&cluster, "a", "s").await;
        let held_up = ticket(&cluster, "a").await;
        execute(&cluster, "a", PROTECT).await;
        cut_power(&cluster).await;
        let of_s = |command: fn(String) -> DiskCommand| command("s".into());
        for command in [
            DELETE,
            DiskCommand::Delete { with_snapshots: false },
            DiskCommand::ForceDelete { with_snapshots: true },
            DiskCommand::DeleteKeepingSnapshots,
            trash(1),
            DiskCommand::Mirror(MirrorCommand::Demote),
            of_s(|snapshot| DiskCommand::Rollback { snapshot }),
            of_s(|snapshot| DiskCommand::DeleteSnapshot { snapshot }),
        ] {
            let outcome = cluster.server(1).execute("a", command.clone()).await;
            assert_eq!(outcome, Err(Refusal::Protected.into()), "{command:?}");
        }
        write_block(&open(&cluster, "a").await, 0, 2).await;
        snapshot(&cluster, "a", "own").await;
        execute(&cluster, "a", DiskCommand::DeleteOwnSnapshot { snapshot: "own".into() }).await;
        execute(&cluster, "clone", DiskCommand::Clone { parent: "a".into(), snapshot: "s".into() }).await;
        assert_eq!(read_number(&open(&cluster, "clone").await, 0).await, 1);
        execute(&cluster, "clone", DELETE).await;

        execute(&cluster, "a", DiskCommand::Protect { on: false }).await;
        assert_eq!(send(&cluster, "a", DELETE, held_up).await, Err(Refusal::Superseded.into()));
        execute(&cluster, "a", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[cfg(feature = "sabotage")]
#[test]
fn a_protected_disk_whose_log_cannot_be_read_is_deleted_only_by_force() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        execute(&cluster, "a", PROTECT).await;
        kelpie_env::sabotage::set(&[kelpie_env::sabotage::Rule::MisreadDiskLogs]);
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        let refused = cluster.server(1).execute("a", DELETE).await;
        assert!(
            matches!(&refused, Err(Error::Refused(Refusal::Unsafe { why })) if why.contains("protected")),
            "{refused:?}"
        );
        kelpie_env::sabotage::set(&[]);
        execute(&cluster, "a", DiskCommand::ForceDelete { with_snapshots: true }).await;
        assert!(listed(&cluster).await.is_empty());
    });
}

#[test]
fn a_disk_in_the_trash_is_billed_frees_its_name_and_comes_back_whole_with_no_old_url() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "a", 0).await;
        write_slots(&guest, 3, 1).await;
        snapshot(&cluster, "a", "s").await;
        write_slots(&guest, 2, 2).await;
        assert_eq!(
            cluster.server(1).execute("a", trash(60)).await,
            Err(Refusal::InUse { node: "n0".into() }.into())
        );
        drop(guest);
        let plain = DiskCommand::Trash { seconds: 60, snapshots: TrashedSnapshots::Refuse };
        assert_eq!(
            cluster.server(1).execute("a", plain).await,
            Err(Refusal::HasSnapshots { count: 1 }.into())
        );
        let (unused_url, late) = (cluster.server(2).url("a").await.unwrap(), ticket(&cluster, "a").await);
        execute(&cluster, "a", trash(60)).await;

        write_block(&create(&cluster, "a", 1).await, 0, 9).await;
        cluster.sleep(2 * QUIET).await;
        let found = in_trash(&cluster, UsageMode::Exact).await.remove(0);
        let (name, usage) = (&found.name, found.usage.unwrap());
        assert!(
            found.is_deleted() && name.starts_with("a.deleted-") && found.labels[DELETED_NAME_LABEL] == "a"
        );
        assert_eq!((usage.own_bytes, usage.snapshot_bytes), (3 * BLOCK as u64, 2 * BLOCK as u64));
        assert_eq!(cluster.server(2).open(name).await.err(), Some(Refusal::InTrash.into()));
        for command in [
            DiskCommand::Resize { size: 2 * SIZE },
            DiskCommand::Rollback { snapshot: "s".into() },
            DiskCommand::CreateSnapshot { snapshot: "t".into() },
            PROTECT,
            trash(1),
        ] {
            assert_eq!(cluster.server(2).execute(name, command).await, Err(Refusal::InTrash.into()));
        }
        let copy = DiskCommand::Provision { from: Some(name.clone()), size: None, labels: Labels::new() };
        assert_eq!(cluster.server(2).execute("copy", copy).await, Err(Refusal::InTrash.into()));
        expect_slots(&open(&cluster, &format!("{name}@s")).await, 3, 1).await;

        assert_eq!(undelete(&cluster, name, "a").await, Err(Refusal::NameTaken.into()));
        assert_eq!(undelete(&cluster, name, "b").await, Ok(()));
        assert_eq!(cluster.server(2).open(&unused_url).await.err(), Some(Refusal::UrlEnded.into()));
        assert_eq!(send(&cluster, "a", DELETE, late).await, Err(Refusal::Superseded.into()));
        cluster.sleep(secs(120)).await;
        expect_slots(&open(&cluster, "b").await, 2, 2).await;
        assert_eq!(read_number(&open(&cluster, "a").await, 0).await, 9);
        assert!(listed(&cluster).await.keys().eq(["a", "b"]));
    });
}

#[test]
fn no_vm_has_a_disk_that_is_in_the_trash() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create_reserved(&cluster, "a", 0).await);
        let refused = cluster.server(1).execute("a", trash(60)).await;
        assert_eq!(refused, Err(Refusal::Reserved { node: "n0".into() }.into()));
        release(&cluster, "a", 0).await;
        execute(&cluster, "a", trash(60)).await;
        // As after an undelete that was cut short.
        execute(&cluster, &name_in_trash(&cluster).await.unwrap(), DiskCommand::Rename { to: "a".into() })
            .await;
        let attach = ReservationCommand::Attach {
            node: "n0".into(),
            owner: None,
            socket: None,
            outage: None,
            force: true,
            machine: None,
        };
        assert_eq!(reserve(&cluster, "a", attach).await, Err(Refusal::InTrash.into()));
        execute(&cluster, "a", DiskCommand::Undelete).await;
        write_block(&open_reserved(&cluster, "a", 1).await, 0, 1).await;
    });
}

/// Each of `drifts` is a node, and its clock's error in parts per million.
pub fn stay_with_clocks(drifts: &[(usize, i64)]) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        drifts.iter().for_each(|&(node, drift)| cluster.machine(node).set_drift(drift));
        execute(&cluster, "a", trash(60)).await;
        let stayed = until_emptied(&cluster, secs(70)).await;
        assert!(stayed >= secs(60), "wrong answer: it went after {stayed:?}");
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn the_trash_is_emptied_on_time_though_two_clocks_race_or_crawl() {
    stay_with_clocks(&[]);
    // The first owns every shard.
    stay_with_clocks(&[(0, 2_000_000), (1, 2_000_000)]);
    stay_with_clocks(&[(1, -900_000), (2, -900_000)]);
}

#[test]
fn time_counts_across_restarts_but_not_in_an_outage_nor_for_an_earlier_stay() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        execute(&cluster, "a", trash(40)).await;
        cluster.sleep(secs(30)).await;
        undelete(&cluster, &name_in_trash(&cluster).await.unwrap(), "a").await.unwrap();
        execute(&cluster, "a", trash(900)).await;
        cluster.sleep(secs(700)).await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.sleep(secs(3600)).await;
        cut_power(&cluster).await;
        // The stretch that was under way is lost.
        let stayed = until_emptied(&cluster, secs(320)).await;
        assert!(stayed >= secs(200), "wrong answer: it went {stayed:?} after the outage");
    });
}

/// Bug 4322.
#[test]
fn time_in_which_the_network_is_down_or_every_node_is_paused_does_not_count() {
    let cut = |cluster: &Cluster, node, is_on| cluster.machine(node).set_isolated(is_on);
    let pause = |cluster: &Cluster, node, is_on| {
        let process = cluster.machine(node).process().unwrap();
        if is_on { process.pause() } else { process.resume() }
    };
    for (fault, outage) in [(&cut as &dyn Fn(&Cluster, usize, bool), 45), (&cut, 34), (&pause, 45)] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            make(&cluster, "a").await;
            execute(&cluster, "a", trash(40)).await;
            cluster.sleep(secs(5)).await;
            cluster.nodes().for_each(|node| fault(&cluster, node, true));
            cluster.sleep(secs(outage)).await;
            cluster.nodes().for_each(|node| fault(&cluster, node, false));
            let stayed = until_emptied(&cluster, secs(60)).await;
            assert!(stayed >= secs(30), "wrong answer: it went {stayed:?} after the outage");
        });
    }
}

/// Bug 4321.
#[test]
fn no_command_on_a_name_reaches_the_disk_that_a_delete_has_taken_it_from() {
    for deletion in [trash(3600), DiskCommand::DeleteKeepingSnapshots] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            make(&cluster, "a").await;
            snapshot(&cluster, "a", "s").await;
            let late = ticket(&cluster, "a").await;
            assert_eq!(send(&cluster, "a", deletion.clone(), late).await, Ok(()));
            for command in [
                DiskCommand::DeleteSnapshot { snapshot: "s".into() },
                DiskCommand::DeleteOwnSnapshot { snapshot: "s".into() },
                DiskCommand::Label { labels: [("late".into(), Some("yes".into()))].into() },
            ] {
                let outcome = send(&cluster, "a", command.clone(), late).await;
                assert_eq!(outcome, Err(Refusal::Superseded.into()), "{command:?} after {deletion:?}");
            }
            assert_eq!(send(&cluster, "a", deletion, late).await, Ok(()), "a copy finds that it is a repeat");
            let name = listed(&cluster).await.into_keys().next().unwrap();
            assert_eq!(read_number(&open(&cluster, &format!("{name}@s")).await, 0).await, 1);
        });
    }
}

#[test]
fn a_stream_of_arrivals_neither_hurries_nor_holds_up_the_trash() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let of_one_shard = (0..).map(|number| format!("d{number}"));
        let mut names = of_one_shard.filter(|name| kelpie_catalog::shard_of_name(name).0 == 0);
        let mut thrown: Vec<(u64, Duration)> = Vec::new();
        for name in names.by_ref().take(50) {
            execute(&cluster, &name, DiskCommand::Create { size: SIZE }).await;
            let (server, disk) = (cluster.server(0), name.clone());
            let id = server.call(async move |node| node.disk(&disk).await).await.unwrap().unwrap().id;
            thrown.push((id, cluster.world.elapsed()));
            execute(&cluster, &name, trash(20)).await;
            cluster.sleep(secs(1) * 7 / 10).await;
            let left = in_trash(&cluster, UsageMode::Skip).await;
            for &(id, at) in &thrown {
                let (is_left, stayed) = (left.iter().any(|it| it.id == id), cluster.world.elapsed() - at);
                assert!(
                    if is_left { stayed < secs(25) } else { stayed >= secs(20) },
                    "{is_left} after {stayed:?}"
                );
            }
        }
    });
}

#[test]
fn snapshots_that_are_to_be_kept_outlast_the_stay_and_a_delete_ends_it_at_once() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        snapshot(&cluster, "a", "s").await;
        execute(&cluster, "a", DiskCommand::Trash { seconds: 5, snapshots: TrashedSnapshots::Keep }).await;
        let name = name_in_trash(&cluster).await.unwrap();
        until_emptied(&cluster, secs(10)).await;
        assert_eq!(read_number(&open(&cluster, &format!("{name}@s")).await, 0).await, 1);
        assert_eq!(
            cluster.server(1).execute(&name, DiskCommand::Undelete).await,
            Err(Refusal::OnlySnapshotsLeft.into())
        );
        execute(&cluster, &name, DELETE).await;

        make(&cluster, "a").await;
        execute(&cluster, "a", trash(u32::MAX)).await;
        execute(&cluster, &name_in_trash(&cluster).await.unwrap(), DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_power_cut_at_any_step_leaves_the_disk_whole_in_the_trash_or_out_of_it() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        make(&cluster, "a").await;
        let (id, mut seen) = (listed(&cluster).await["a"], std::collections::BTreeSet::new());
        for step in 0..24 {
            let there_and_back = async {
                execute(&cluster, "a", trash(3600)).await;
                undelete(&cluster, &name_in_trash(&cluster).await.unwrap(), "a").await.unwrap();
            };
            let _ = cluster
                .rt()
                .timeout(Duration::from_micros(2000 * step + 40 * step * step), there_and_back)
                .await;
            cut_power(&cluster).await;
            // The disk's writer tells the catalog of whatever it had yet to.
            cluster.sleep(secs(15)).await;
            let (all, trashed) = (listed(&cluster).await, name_in_trash(&cluster).await);
            assert!(all.values().eq([&id]), "wrong answer: {all:?}");
            seen.insert(trashed.as_ref().map(|name| name == "a"));
            match trashed.as_deref() {
                Some("a") => execute(&cluster, "a", DiskCommand::Undelete).await,
                Some(name) => undelete(&cluster, name, "a").await.unwrap(),
                None => {}
            }
            assert_eq!(read_number(&open(&cluster, "a").await, 0).await, 1);
        }
        assert_eq!(seen.len(), 3, "the cuts left it only {seen:?}");
    });
}

#[test]
fn an_undelete_that_meets_the_end_of_the_stay_wins_for_good_or_is_refused() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let mut outcomes = [0, 0];
        for step in 0..30 {
            make(&cluster, "a").await;
            execute(&cluster, "a", trash(1)).await;
            execute(
                &cluster,
                &name_in_trash(&cluster).await.unwrap(),
                DiskCommand::Rename { to: "a".into() },
            )
            .await;
            cluster.sleep(secs(2) + secs(1) * step / 8).await;
            let outcome = cluster.server(2).execute("a", DiskCommand::Undelete).await;
            // The shard's owner may have a delete on its way.
            if step % 10 == 0 {
                cluster.machine(0).kill();
                restart(&cluster, 0).await;
            }
            cluster.sleep(secs(5)).await;
            outcomes[usize::from(outcome.is_ok())] += 1;
            if outcome.is_ok() {
                assert_eq!(read_number(&open(&cluster, "a").await, 0).await, 1);
                execute(&cluster, "a", DELETE).await;
            }
            assert!(listed(&cluster).await.is_empty(), "wrong answer: it is left after {outcome:?}");
        }
        assert!(outcomes.iter().all(|&count| count >= 3), "{outcomes:?}");
    });
}

#[test]
fn a_disk_is_still_in_the_trash_with_all_its_time_after_its_shard_is_lost() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        make(&cluster, "a").await;
        let id = listed(&cluster).await["a"];
        execute(&cluster, "a", trash(7200)).await;
        cluster.sleep(secs(30)).await;
        lose_shard(&cluster, id % kelpie_catalog::SHARDS).await;
        let found = in_trash(&cluster, UsageMode::Skip).await.remove(0);
        assert_eq!((found.id, &*found.labels[DELETED_NAME_LABEL]), (id, "a"));
        assert_eq!(undelete(&cluster, &found.name, "a").await, Ok(()));
    });
}

#[test]
fn neither_is_stored_before_the_upgrade() {
    Cluster::simulate(1, Layout { newest_format: 11, ..Layout::of(5) }, async |cluster| {
        make(&cluster, "a").await;
        for command in [
            PROTECT,
            trash(1),
            DiskCommand::Undelete,
            DiskCommand::DeleteOwnSnapshot { snapshot: "s".into() },
        ] {
            let refused = cluster.server(1).execute("a", command).await;
            assert!(matches!(refused, Err(Error::Refused(Refusal::NotReady { .. }))), "{refused:?}");
        }
    });
}
