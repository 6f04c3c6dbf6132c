//! Nodes that only serve guests. They count in no sum of hosts or losses, and keep their role.

use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;

use kelpie_node::Node;
use kelpie_node_api::{
    ClusterCommand, Control, DriveAction, Error, Health, NodeState, Refusal, ReservationCommand, Space,
    Status,
};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Filter;

use crate::rig::*;

const STORAGE: usize = 6;
const GATEWAY: usize = STORAGE;
const GATEWAYS: Range<usize> = STORAGE..STORAGE + 4;
const SLOTS: u64 = 8;

fn layout() -> Layout {
    Layout { gateways: GATEWAYS.len(), ..Layout::of(STORAGE) }
}

async fn status(cluster: &Cluster) -> Status {
    cluster.server(0).status().await.unwrap()
}

fn state_of(status: &Status, index: usize) -> NodeState {
    status.nodes.iter().find(|node| node.name[1..] == index.to_string()).unwrap().state
}

async fn refusal_of_start(cluster: &Cluster, index: usize) -> String {
    cluster.sleep(secs(5)).await;
    cluster.member(index).exit_reason().expect("it has started")
}

/// Leaves a disk whose first slots hold 1, through a reservation at the gateway.
async fn write_disk(cluster: &Cluster) -> kelpie_sim::Guest {
    let guest = create_reserved(cluster, "disk", GATEWAY).await;
    write_slots(&guest, SLOTS, 1).await;
    guest
}

#[test]
fn a_gateway_serves_and_stores_nothing_and_its_logs_share_five_keepers() {
    Cluster::simulate(0, Layout { gateways: 2, ..Layout::of(9) }, async |cluster| {
        let mut sets = BTreeSet::new();
        for disk in ["a", "b", "c"] {
            let guest = create(&cluster, disk, 9).await;
            write_slots(&guest, SLOTS, 1).await;
            sets.insert(BTreeSet::from_iter(draw_log(&cluster, disk, &guest, SLOTS * SLOT).await));
            expect_slots(&guest, SLOTS, 1).await;
            expect_three_copies(&cluster, disk).await;
        }
        let sets = Vec::from_iter(sets);
        assert!(matches!(&sets[..], [set] if set.len() == 5 && set.iter().all(|&it| it < 9)), "{sets:?}");
        for gateway in [9, 10] {
            assert_eq!(
                cluster.server(gateway).call(async |node| node.has_contents().await).await,
                Some(false)
            );
        }
        let status = cluster.until_healthy(RECOVERY).await;
        assert!(
            status.voters.iter().all(|name| name.starts_with('n')) && status.warnings.is_empty(),
            "{status:?}"
        );
        assert_eq!(Space::of(&status, &[]).hosts, 9);
        let refused = cluster.change_drive(9, "/drives/0", DriveAction::Add).await;
        assert!(matches!(refused, Some(Err(Error::Refused(Refusal::Drive { .. })))), "{refused:?}");
    });
}

#[test]
fn the_death_of_every_gateway_is_no_loss_and_their_disks_can_be_taken() {
    Cluster::simulate(0, Layout { repair_after: secs(30), ..layout() }, async |cluster| {
        let _guest = write_disk(&cluster).await;
        let detach = async |node: Rc<Node>| {
            let command = ReservationCommand::DetachIfDown { node: format!("g{GATEWAY}") };
            node.reserve("disk", command, node.ticket("disk").await?).await.map(drop)
        };
        let refused = cluster.server(0).call(detach).await.unwrap();
        assert!(matches!(refused, Err(Error::Refused(Refusal::NodeIsUp { .. }))), "{refused:?}");
        let before = cluster.server(0).call(async |node| node.view()).await.unwrap();

        GATEWAYS.for_each(|index| cluster.destroy(index));
        let found = cluster.until_healthy(secs(20)).await;
        assert!(GATEWAYS.into_iter().all(|it| state_of(&found, it) == NodeState::Down), "{found:?}");
        assert!(found.warnings.iter().any(|it| it.contains("are down, which costs no copy")), "{found:?}");
        assert_eq!(cluster.server(0).call(detach).await, Some(Ok(())));
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;

        cluster.sleep(secs(40)).await;
        assert_eq!(state_of(&status(&cluster).await, GATEWAY), NodeState::Out);
        // More than two empty folders, with no all-clear between them.
        GATEWAYS.for_each(|index| cluster.start(index));
        let found = cluster.until_healthy(secs(20)).await;
        let after = cluster.server(0).call(async |node| node.view()).await.unwrap();
        assert_eq!((&after.losses, &after.members), (&before.losses, &before.members));
        assert_eq!((found.recovery.bytes_copied, after.replaced.len()), (0, GATEWAYS.len()));
    });
}

/// Bug 3804. Most nodes that the storage nodes probe are then blocked, which mustn't count against them.
#[test]
fn gateways_that_lose_large_packets_are_down_until_their_links_are_mended() {
    for filter in [Filter::IncomingLarge, Filter::OutgoingLarge] {
        Cluster::simulate(0, Layout { gateways: 7, ..layout() }, async |cluster| {
            let gateways = || STORAGE..STORAGE + 7;
            let _guest = write_disk(&cluster).await;
            gateways().for_each(|index| cluster.machine(index).set_filter(Some(filter)));
            cluster.sleep(secs(30)).await;
            let found = status(&cluster).await;
            assert!(gateways().all(|it| state_of(&found, it) == NodeState::Down), "{found:?}");
            assert!((0..STORAGE).all(|it| state_of(&found, it) == NodeState::Up), "{found:?}");
            assert!(found.warnings.iter().any(|it| it.contains("g6 is sick")), "{found:?}");
            cluster.sleep(secs(30)).await;
            assert_eq!(status(&cluster).await.epoch, found.epoch, "they came up again");
            expect_slots(&open_reserved(&cluster, "disk", 0).await, SLOTS, 1).await;

            gateways().for_each(|index| cluster.machine(index).set_filter(None));
            cluster.sleep(secs(30)).await;
            let found = cluster.until_healthy(RECOVERY).await;
            assert!(gateways().all(|it| state_of(&found, it) == NodeState::Up), "{found:?}");
        });
    }
}

#[test]
fn no_power_cut_waits_for_gateways_and_one_that_ran_through_it_goes_on() {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = write_disk(&cluster).await;
        cluster.nodes().filter(|&it| it != GATEWAY).for_each(|index| cluster.machine(index).power_cut());
        (0..STORAGE).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&guest, SLOTS, 1).await;
        write_slots(&guest, SLOTS, 2).await;
        GATEWAYS.skip(1).for_each(|index| cluster.start(index));
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open_reserved(&cluster, "disk", GATEWAY + 1).await, SLOTS, 2).await;
    });
}

#[test]
fn a_gateway_does_not_answer_for_the_storage_node_of_its_host() {
    Cluster::simulate(0, Layout::of(7), async |cluster| {
        let voters = status(&cluster).await.voters;
        let missing = cluster.nodes().find(|&it| !voters.contains(&cluster.member(it).name)).unwrap();
        let gateway = cluster.add_named("g7".into(), missing);
        cluster.start(gateway);
        cluster.until_healthy(RECOVERY).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        cluster.nodes().filter(|&it| it != missing).for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
        let found = cluster.server(gateway).status().await.unwrap();
        assert!(found.problems.iter().any(|it| it.contains("has heard only 6 of 7 hosts")), "{found:?}");
        cluster.start(missing);
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn gateways_take_no_seat_and_make_no_third_host() {
    Cluster::simulate(0, Layout { gateways: 4, repair_after: secs(5), ..Layout::of(3) }, async |cluster| {
        cluster.machine(2).kill();
        cluster.sleep(secs(30)).await;
        let found = status(&cluster).await;
        assert_eq!((found.health, found.voters.len()), (Health::Unavailable, 3), "{found:?}");
        assert_ne!(state_of(&found, 2), NodeState::Out);
        cluster.start(2);
        cluster.until_healthy(RECOVERY).await;
        let stop = |node: &str| ClusterCommand::Maintenance { node: node.into(), on: true };
        assert!(matches!(cluster.server(0).administer(stop("n2")).await, Some(Err(Error::Refused(_)))));
        administer(&cluster, stop("g3")).await;
    });
}

#[test]
fn a_loss_is_accepted_only_with_every_gateway_heard_or_named_and_they_are_no_survivors() {
    Cluster::simulate(0, Layout { gateways: 3, ..Layout::of(9) }, async |cluster| {
        let give_up = async |nodes: &[usize]| {
            nodes.iter().for_each(|&index| cluster.machine(index).kill());
            cluster.sleep(secs(10)).await;
            let lost = nodes.iter().map(|&index| cluster.member(index).name.clone()).collect();
            format!("{:?}", cluster.server(9).administer(ClusterCommand::AcceptLoss { lost }).await)
        };
        let refusal = give_up(&[2, 3, 4, 5, 6, 7, 8]).await;
        assert!(refusal.contains("only 2 of 9 hosts would be left"), "{refusal}");
        (2..6).for_each(|index| cluster.start(index));
        cluster.machine(11).kill();
        let refusal = give_up(&[6, 7, 8]).await;
        assert!(refusal.contains("g11 doesn't answer either"), "{refusal}");
        assert_eq!(give_up(&[6, 7, 8, 11]).await, "Some(Ok(()))");
        let guest = create(&cluster, "disk", 10).await;
        write_slots(&guest, SLOTS, 1).await;
        expect_slots(&guest, SLOTS, 1).await;
    });
}

#[test]
fn a_gateway_from_after_a_restore_is_stopped_and_can_be_emptied() {
    Cluster::simulate(0, layout(), async |cluster| {
        let guest = write_disk(&cluster).await;
        cluster.sleep(2 * QUIET).await;
        let backups = Vec::from_iter((0..STORAGE).map(|index| cluster.machine(index).drive().copy()));
        write_slots(&guest, SLOTS, 2).await;
        for rate in 1..4 {
            administer(&cluster, ClusterCommand::ScrubRate { rate: Some(rate << 20) }).await;
            cluster.sleep(secs(1)).await;
        }
        cluster.sleep(QUIET).await;
        cluster.nodes().for_each(|index| cluster.machine(index).power_cut());
        for (index, backup) in backups.iter().enumerate() {
            cluster.machine(index).drive().restore(backup);
            cluster.start(index);
        }
        cluster.until_healthy(RECOVERY).await;
        // Four of them would be enough to vouch, if they counted.
        GATEWAYS.for_each(|index| cluster.start(index));
        for index in GATEWAYS {
            let refusal = refusal_of_start(&cluster, index).await;
            assert!(refusal.contains("this gateway's epoch is from after that backup"), "{refusal}");
            cluster.destroy(index);
            cluster.start(index);
        }
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open_reserved(&cluster, "disk", GATEWAY).await, SLOTS, 1).await;
    });
}

#[test]
fn a_role_changes_only_by_a_removal_and_an_empty_folder() {
    for (index, is_gateway_only) in [(STORAGE - 1, false), (GATEWAY + 1, true)] {
        Cluster::simulate(0, layout(), async |cluster| {
            let guest = write_disk(&cluster).await;
            let (name, drive) = (cluster.member(index).name.clone(), cluster.machine(index).drive());
            let change_role = || cluster.start_with(index, |config| config.gateway_only = !is_gateway_only);
            cluster.machine(index).kill();
            cluster.sleep(secs(1)).await;
            let (own, written) = (drive.copy(), drive.counters().bytes_written);
            change_role();
            assert!(refusal_of_start(&cluster, index).await.contains("a folder keeps its role"));
            assert_eq!(drive.counters().bytes_written, written);
            drive.wipe();
            change_role();
            assert!(refusal_of_start(&cluster, index).await.contains("keeps its role until it is removed"));
            assert!(cluster.server(0).call(async |node| node.view()).await.unwrap().replaced.is_empty());

            drive.restore(&own);
            cluster.start(index);
            cluster.until_healthy(RECOVERY).await;
            let remove = ClusterCommand::Remove { nodes: vec![name.clone()], yes: false };
            assert!(matches!(cluster.server(0).administer(remove.clone()).await, Some(Err(_))));
            administer(&cluster, ClusterCommand::Drain { node: name.clone(), on: true }).await;
            cluster.sleep(secs(60)).await;
            assert_eq!(cluster.server(0).administer(remove).await, Some(Ok(())));
            cluster.destroy(index);
            change_role();
            let status = cluster.until_healthy(RECOVERY).await;
            assert!(status.nodes.iter().any(|it| it.name == name && it.gateway_only != is_gateway_only));
            expect_slots(&guest, SLOTS, 1).await;
        });
    }
}

#[test]
fn a_gateway_with_a_reservation_is_removed_only_on_the_operators_word() {
    Cluster::simulate(0, layout(), async |cluster| {
        let _guest = write_disk(&cluster).await;
        cluster.machine(GATEWAY).kill();
        cluster.until_healthy(RECOVERY).await;
        let remove = |yes| ClusterCommand::Remove { nodes: vec![format!("g{GATEWAY}")], yes };
        assert_eq!(cluster.server(0).administer(remove(false)).await, Some(Err(Refusal::Unconfirmed.into())));
        administer(&cluster, remove(true)).await;
        assert!(cluster.server(0).call(async |node| node.view()).await.unwrap().losses.is_empty());
        cluster.start(GATEWAY);
        assert!(refusal_of_start(&cluster, GATEWAY).await.contains("removed"));
    });
}

#[test]
fn a_gateway_joins_only_after_the_upgrade() {
    let newest_format = kelpie_membership::Release::this().oldest_format;
    Cluster::simulate(0, Layout { newest_format, ..Layout::of(5) }, async |cluster| {
        let gateway = cluster.add_gateway();
        cluster.newest_format.set(kelpie_membership::Release::this().newest_format);
        cluster.start(gateway);
        assert!(refusal_of_start(&cluster, gateway).await.contains("after `kelpie cluster upgrade`"));
        for index in 0..gateway {
            cluster.start(index);
            cluster.until_healthy(RECOVERY).await;
        }
        administer(&cluster, ClusterCommand::Upgrade).await;
        cluster.start(gateway);
        assert_eq!(cluster.until_healthy(RECOVERY).await.nodes.len(), 6);
    });
}
