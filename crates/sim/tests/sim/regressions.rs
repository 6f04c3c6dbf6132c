//! One script for each bug that a seed, a review or the audit found. `journal/simulator.md` and
//! `journal/audit.md` tell their stories. Those about a gateway's change of session are in `sessions.rs`.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use kelpie_fake::Conditions;
use kelpie_front::{CacheMode, ClusterCommand, Control, DiskCommand, Error, Refusal};
use kelpie_node::Node;
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

#[test]
fn the_loser_of_a_race_for_a_disk_does_not_end_the_winners_lease() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        for _ in 0..20 {
            cluster.sleep(secs(6)).await;
            let racers = join_all((0..4).map(async |index| cluster.server(index).open("disk").await)).await;
            assert_eq!(racers.iter().flatten().count(), 1);
            cluster.sleep(secs(3)).await;
            let late = cluster.server(4).open("disk").await.err();
            assert!(matches!(late, Some(Error::Refused(Refusal::InUse { .. }))), "{late:?}");
        }
    });
}

#[test]
fn a_late_copy_of_a_refused_delete_does_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        let server = cluster.server(1);
        let ticket = server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let delete = async move |node: Rc<Node>| {
            node.execute("disk", DiskCommand::Delete { with_snapshots: true }, ticket).await
        };
        assert_eq!(server.call(delete).await, Some(Err(Refusal::InUse { node: "n0".into() }.into())));
        drop(guest);
        assert_eq!(server.call(delete).await, Some(Err(Refusal::Superseded.into())));
        expect_slots(&open(&cluster, "disk").await, 1, 0).await;
    });
}

#[test]
fn a_command_repeated_after_it_has_been_forgotten_is_neither_refused_nor_done_again() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let server = cluster.server(1);
        let ticket = server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let take = async move |node: Rc<Node>| {
            node.execute("disk", DiskCommand::CreateSnapshot { snapshot: "s".into() }, ticket).await
        };
        assert_eq!(server.call(take).await, Some(Ok(())));
        for _ in 0..300 {
            execute(&cluster, "disk", DiskCommand::SetLimits { limits: Default::default() }).await;
        }
        assert_eq!(server.call(take).await, Some(Err(Error::Unknown)));
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        assert_eq!(server.call(take).await, Some(Err(Error::Unknown)));
        assert_eq!(server.call(async |node| node.snapshots("disk").await).await, Some(Ok(Vec::new())));
    });
}

#[test]
fn write_back_that_lands_after_its_object_was_freed_is_cleared_away() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        write_slots(&guest, 20, 1).await;
        cluster.sleep(QUIET).await;
        write_slots(&guest, 20, 2).await;
        // The checkpoint starts two seconds after the last write.
        cluster.sleep(Duration::from_millis(1990)).await;
        cluster.machine(0).set_extra_latency(secs(15));
        cluster.sleep(Duration::from_millis(20)).await;
        cluster.machine(0).set_extra_latency(Duration::ZERO);
        let landed = cluster.rt().now() + secs(16);
        cluster.start(0);
        cluster.server(1).open("disk").await.unwrap().zero(0, SIZE).await.unwrap();
        cluster.rt().sleep_until(landed).await;
        assert!(!cluster.server(1).status().await.unwrap().problems.is_empty(), "nothing landed late");
        cluster.until_healthy(secs(30)).await;
    });
}

#[test]
fn every_try_of_a_create_that_happened_says_so() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let latency = Duration::ZERO..=Duration::from_millis(20);
        cluster.world.set_conditions(Conditions { latency, duplication: 1.0, ..Conditions::default() });
        for name in (0..20).map(|number| Rc::<str>::from(format!("disk{number}"))) {
            let asked = name.clone();
            let ticket =
                cluster.server(0).call(async move |node| node.ticket(&asked).await).await.unwrap().unwrap();
            let create = async move |node: Rc<Node>| {
                node.execute(&name, DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback }, ticket)
                    .await
            };
            let tries = (0..5).map(async |index| cluster.server(index).call(create.clone()).await);
            assert_eq!(join_all(tries).await, vec![Some(Ok(())); 5]);
        }
    });
}

#[test]
fn a_log_whose_keepers_are_up_but_have_forgotten_it_is_listed_as_stranded() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let backups = [2, 3].map(|index| (index, cluster.machine(index).drive().copy()));
        // So that the log gets four keepers, of which two are no majority.
        cluster.machine(4).kill();
        cluster.sleep(secs(8)).await;
        write_slots(&create(&cluster, "disk", CacheMode::Writethrough, 0).await, 8, 1).await;
        for (index, backup) in &backups {
            cluster.machine(*index).kill();
            cluster.machine(*index).drive().restore(backup, false);
        }
        (2..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let stranded = cluster.server(4).status().await.unwrap().stranded;
        assert!(matches!(&stranded[..], [only] if only.starts_with("disk")), "{stranded:?}");
        administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
        expect_slots(&open(&cluster, "disk").await, 8, 1).await;
    });
}

#[test]
fn a_keeper_that_missed_a_delete_finds_out_while_new_disks_keep_coming() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let replace = async || {
            let server = cluster.server(0);
            server.execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
            server
                .execute("disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback })
                .await
                .unwrap();
            cluster.sleep(secs(2)).await;
        };
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        cluster.sleep(secs(10)).await;
        cluster.machine(4).set_isolated(true);
        cluster.server(0).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
        cluster.sleep(Duration::from_millis(200)).await;
        cluster.world.heal();
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let logs = async || {
            let status = cluster.server(0).status().await.unwrap();
            (status.nodes[0].logs, status.nodes[4].logs)
        };
        assert_eq!(logs().await, (17, 18));
        for _ in 0..20 {
            replace().await;
        }
        assert_eq!(logs().await, (17, 17));
    });
}

#[test]
fn a_voter_that_is_needed_for_a_majority_is_not_voted_out() {
    for seed in 0..10 {
        Cluster::simulate(seed, Layout { repair_after: secs(8), ..Layout::of(5) }, async |cluster| {
            cluster.machine(2).set_isolated(true);
            cluster.sleep(secs(5)).await;
            cluster.destroy(0);
            cluster.destroy(4);
            cluster.sleep(cluster.random().duration(&(secs(6)..=secs(9)))).await;
            cluster.world.heal();
            cluster.until_healthy(RECOVERY).await;
        });
    }
}

#[test]
fn repeats_of_a_create_leave_no_logs_behind_for_long() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let server = cluster.server(0);
        let ticket = server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let create = async move |node: Rc<Node>| {
            node.execute("disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback }, ticket)
                .await
        };
        for _ in 0..50 {
            assert_eq!(server.call(create).await, Some(Ok(())));
        }
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(secs(20)).await;
    });
}

#[test]
fn health_is_unavailable_when_every_keeper_has_lost_the_catalog() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        for index in 0..5 {
            let machine = cluster.machine(index);
            machine.kill();
            let drive = machine.drive();
            drive
                .files()
                .iter()
                .filter(|name| name.starts_with("wal"))
                .for_each(|name| drive.remove_file(name));
        }
        (0..5).for_each(|index| cluster.start(index));
        cluster.sleep(secs(60)).await;
        let status = cluster.server(0).status().await.unwrap();
        assert_eq!(status.health, kelpie_front::Health::Unavailable, "{:?}", status.problems);
    });
}

#[test]
fn a_founder_restored_to_its_first_folder_does_not_outrank_the_real_catalog() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        // The cluster is formed again, to catch the folder while its node is the catalog's only keeper.
        (0..5).for_each(|index| cluster.destroy(index));
        cluster.found(0);
        cluster.any_server().await;
        let alone = cluster.machine(0).drive().copy();
        (1..5).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        let names: Vec<_> = (0..8).map(|number| format!("disk{number}")).collect();
        for name in &names {
            write_slots(&create(&cluster, name, CacheMode::Writethrough, 1).await, 1, 1).await;
        }

        cluster.machine(0).kill();
        cluster.machine(0).drive().restore(&alone, false);
        cluster.machine(0).set_isolated(true);
        cluster.start(0);
        while cluster.try_server(0).is_none() {
            cluster.sleep(secs(1)).await;
        }
        // Every try at a takeover on its own would raise its roster's stamp.
        for _ in 0..4 {
            assert_eq!(
                cluster.server(0).call(async |node| node.disks().await).await,
                Some(Err(Error::Unavailable))
            );
        }
        cluster.world.heal();
        cluster.sleep(secs(30)).await;
        for name in &names {
            expect_slots(&open(&cluster, name).await, 1, 1).await;
        }
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_node_that_writes_a_shard_of_the_catalog_can_list_the_disks() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        // A listing reads every shard, so all have writers after the first, and each writer gets its turn.
        for index in (0..5).rev() {
            let began = cluster.rt().now();
            let disks = cluster.server(index).call(async |node| node.disks().await).await.unwrap();
            assert_eq!(disks.map(|disks| disks.len()), Ok(1), "through n{index}");
            assert!(cluster.rt().now() - began < secs(1), "n{index} waited for its own lease to end");
        }
    });
}

#[test]
fn a_burst_of_writes_is_not_held_to_the_pace_of_a_tiny_checkpoint() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writeback, 0).await;
        write_slots(&guest, 1, 1).await;
        // A checkpoint's pace is noted only if a write comes while it runs. It starts after two seconds.
        cluster.sleep(secs(2) + Duration::from_micros(200)).await;
        write_slots(&guest, 1, 2).await;
        cluster.sleep(Duration::from_millis(1500)).await;
        let burst = join_all((0..32).map(|slot| guest.write(slot * SLOT, block(3).repeat(256))));
        assert_eq!(cluster.rt().timeout(secs(10), burst).await.ok(), Some(vec![Ok(()); 32]));
        expect_slots(&guest, 32, 3).await;
    });
}

#[test]
fn a_check_that_could_not_read_the_inode_does_not_pass_the_disk() {
    // So many nodes that the logs keep their majorities while the inode's holders are away.
    Cluster::simulate(1, Layout::of(16), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE, cache: CacheMode::Writethrough }).await;
        write_slots(&open(&cluster, "disk").await, 1, 1).await;
        cluster.sleep(2 * QUIET).await;
        let nodes = cluster.until_healthy(RECOVERY).await.nodes;
        let (_, data) = locate(&cluster, "disk").await;
        // The disk has three objects: its root, one page, and the slot's.
        let holds_inode = |index: &usize| {
            let node = nodes.iter().find(|node| cluster.index_of(&node.name) == *index).unwrap();
            node.objects > u64::from(data.contains(index))
        };
        let (holders, others): (Vec<_>, Vec<_>) = (0..cluster.size()).partition(holds_inode);
        let _guest = cluster.server(others[0]).open("disk").await.unwrap();

        holders.iter().for_each(|&holder| cluster.machine(holder).kill());
        let outage = async {
            cluster.sleep(secs(3)).await;
            holders.iter().for_each(|&holder| cluster.start(holder));
        };
        let checker = cluster.server(others[1]);
        let (report, ()) = join(checker.call(async |node| node.check_disk("disk", true).await), outage).await;
        assert!(matches!(report, Some(Err(Error::Unavailable))), "{report:?}");
        cluster.until_healthy(RECOVERY).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

#[test]
fn writes_that_full_keepers_refused_do_not_hold_up_a_move_or_a_delete() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let hog = cluster.server(0).open("disk").await.unwrap();
        for drive in (0..3).map(|index| cluster.machine(index).drive()) {
            drive.set_capacity(drive.used_space());
        }
        let piece = |number: u64| block(number).repeat(64);
        let mut written = 0;
        while hog.write(written << 18, piece(written + 1)).await.is_ok() {
            written += 1;
            assert!(written < 256, "the drives never filled");
        }
        assert!(written > 0);
        drop(hog);
        // A takeover by another node must find room for the tail too.
        let reader = cluster.server(1).open("disk").await.unwrap();
        assert_eq!(read_number(&reader, (written - 1) << 18).await, written);
        drop(reader);
        cluster.server(2).execute("disk", DiskCommand::Delete { with_snapshots: false }).await.unwrap();
    });
}

#[test]
fn answered_writes_are_not_given_up_for_a_delete_that_never_happens() {
    Cluster::simulate(1, Layout { cache_size: 256 << 20, ..Layout::of(3) }, async |cluster| {
        let (hog, rt) = (create(&cluster, "disk", CacheMode::Writeback, 0).await, cluster.rt());
        let drives: Vec<_> = (0..3).map(|index| cluster.machine(index).drive()).collect();
        drives.iter().for_each(|drive| drive.set_capacity(drive.used_space()));
        let mut written = 0;
        loop {
            hog.write(written << 18, block(written + 1).repeat(64)).await.unwrap();
            written += 1;
            assert!(written < 256, "the drives never filled");
            if rt.timeout(secs(1), hog.flush()).await.is_err() {
                break;
            }
        }
        drop(hog);
        let (server, delete) = (cluster.server(0), DiskCommand::Delete { with_snapshots: false });
        // By way of another node, so that the gateway carries on with it when its sender has given up.
        assert!(rt.timeout(secs(1), cluster.server(1).execute("disk", delete)).await.is_err());
        cluster.sleep(secs(10)).await;
        drives.iter().for_each(|drive| drive.set_capacity(1 << 40));
        cluster.sleep(secs(10)).await;
        // Either outcome is right for the delete, but there is none in between.
        match server.open("disk").await {
            Ok(guest) => assert_eq!(read_number(&guest, (written - 1) << 18).await, written),
            Err(error) => assert_eq!(error, kelpie_front::Refusal::NoSuchDisk.into()),
        }
    });
}
