//! Hosts that start before their data file system is mounted, and so on an empty folder.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node_api::{ClusterCommand, DiskCommand, Health};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::DriveImage;

use crate::rig::*;

const SLOTS: u64 = 8;
const ADVICE: &str = "mount it and restart the node";

/// Every slot saves a 1, and then a 2 on three keepers alone, as the power fails. The other hosts start again.
/// Gives those three.
async fn lose_power(cluster: &Cluster) -> Vec<usize> {
    lose_power_after(cluster, Duration::ZERO).await.0
}

/// The same, but the three have this long to write back. Also gives the other two keepers.
async fn lose_power_after(cluster: &Cluster, pause: Duration) -> (Vec<usize>, Vec<usize>) {
    let (three, survivors) = create_and_split_keepers(cluster).await;
    let guest = cluster.server(three[0]).open("disk").await.unwrap();
    write_slots(&guest, SLOTS, 1).await;
    save_twos_and_lose_power(cluster, &guest, &three, pause).await;
    (three, survivors)
}

/// Like [`lose_power`], but the other two keepers have every 1, so those outlast the loss of the three. A record goes
/// only to the fastest three keepers, which might otherwise be those very three.
async fn lose_power_with_ones_on_survivors(cluster: &Cluster) -> Vec<usize> {
    let (three, survivors) = create_and_split_keepers(cluster).await;
    // From before the takeover, which commits all earlier records again, so the survivors are left with no hole.
    // Isolating the two would do the same, but they might go down, and the log would then leave them.
    let slow = Duration::from_millis(50);
    three[1..].iter().for_each(|&node| cluster.machine(node).drive().set_latency(slow..=slow));
    let guest = cluster.server(three[0]).open("disk").await.unwrap();
    write_slots(&guest, SLOTS, 1).await;
    three[1..].iter().for_each(|&node| cluster.machine(node).drive().mend());
    save_twos_and_lose_power(cluster, &guest, &three, Duration::ZERO).await;
    for node in survivors {
        assert!(blocks_on(cluster, node, 1) >= SLOTS, "a survivor lacks a 1");
        assert_eq!(blocks_on(cluster, node, 2), 0, "a survivor has a 2");
    }
    three
}

/// How many blocks that hold `number` are in the node's files.
fn blocks_on(cluster: &Cluster, node: usize, number: u64) -> u64 {
    let (machine, wanted) = (cluster.machine(node), block(number));
    let mut count = 0;
    for bytes in machine.drive().files().iter().filter_map(|name| machine.drive().read_payload(name)) {
        let mut rest = &bytes[..];
        while let Some(at) = rest.windows(wanted.len()).position(|it| it[0] == wanted[0] && it == wanted) {
            (count, rest) = (count + 1, &rest[at + wanted.len()..]);
        }
    }
    count
}

/// Gives three of the disk's keepers, of which one at most is a voter, and the other two.
async fn create_and_split_keepers(cluster: &Cluster) -> (Vec<usize>, Vec<usize>) {
    // Agreement would stop three voters, and after two it waits for an operator.
    create_with_voters_among_three(cluster, 0..=1).await
}

async fn create_with_voters_among_three(
    cluster: &Cluster,
    wanted: RangeInclusive<usize>,
) -> (Vec<usize>, Vec<usize>) {
    let voters = cluster.server(0).status().await.unwrap().voters;
    let is_voter = |node: &usize| voters.contains(&cluster.member(*node).name);
    loop {
        drop(create(cluster, "disk", 0).await);
        let mut three = locate(cluster, "disk").await.0;
        three.sort_by_key(is_voter);
        let survivors = three.split_off(3);
        if wanted.contains(&three.iter().filter(|node| is_voter(node)).count()) {
            return (three, survivors);
        }
        // Another id has other keepers.
        execute(cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
    }
}

async fn save_twos_and_lose_power(cluster: &Cluster, guest: &Guest, three: &[usize], pause: Duration) {
    let others = Vec::from_iter(cluster.nodes().filter(|node| !three.contains(node)));
    others.iter().for_each(|&node| cluster.machine(node).power_cut());
    write_slots(guest, SLOTS, 2).await;
    if !pause.is_zero() {
        cluster.sleep(pause).await;
    }
    three.iter().for_each(|&node| cluster.machine(node).power_cut());
    others.iter().for_each(|&node| cluster.start(node));
}

/// Gives what their file systems hold.
async fn start_unmounted(cluster: &Cluster, nodes: &[usize]) -> Vec<(usize, DriveImage)> {
    let folders = Vec::from_iter(nodes.iter().map(|&node| (node, cluster.machine(node).drive().copy())));
    for &node in nodes {
        cluster.destroy(node);
        cluster.start(node);
    }
    cluster.sleep(secs(30)).await;
    folders
}

async fn mount_and_restart(cluster: &Cluster, folders: &[(usize, DriveImage)]) {
    mount_and_restart_among(cluster, folders, &[]).await;
}

/// The `dead` stay off.
async fn mount_and_restart_among(cluster: &Cluster, folders: &[(usize, DriveImage)], dead: &[usize]) {
    for (node, folder) in folders {
        cluster.machine(*node).kill();
        cluster.machine(*node).drive().restore(folder);
        cluster.start(*node);
    }
    cluster.sleep(secs(30)).await;
    // A service manager starts again those that have given up their identity.
    cluster
        .nodes()
        .filter(|&node| cluster.try_server(node).is_none() && !dead.contains(&node))
        .for_each(|node| cluster.start(node));
    cluster.sleep(secs(30)).await;
}

/// Gives the one that isn't admitted.
async fn expect_one_to_wait(cluster: &Cluster) -> usize {
    let waiting = Vec::from_iter(cluster.nodes().filter(|&node| cluster.try_server(node).is_none()));
    assert_eq!(waiting.len(), 1, "a third folder was replaced");
    let status = cluster.any_server().await.status().await.unwrap();
    let name = &cluster.member(waiting[0]).name;
    let is_advised = status.problems.iter().any(|it| it.contains(ADVICE) && it.contains(name));
    assert!(is_advised && status.health == Health::Unavailable, "{:?}", status.problems);
    waiting[0]
}

async fn accept_any_loss(cluster: &Cluster) {
    if !cluster.any_server().await.status().await.unwrap().stranded.is_empty() {
        administer(cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
    }
}

#[test]
fn three_hosts_that_start_unmounted_lose_no_saved_write() {
    // The last waits for longer than it takes to go out.
    for (seed, pause) in [(0, secs(0)), (1, secs(0)), (2, secs(90))] {
        Cluster::simulate(seed, Layout { repair_after: secs(60), ..Layout::of(8) }, async |cluster| {
            let three = lose_power(&cluster).await;
            let folders = start_unmounted(&cluster, &three).await;
            cluster.sleep(pause).await;
            expect_one_to_wait(&cluster).await;
            mount_and_restart(&cluster, &folders).await;
            cluster.until_healthy(RECOVERY).await;
            expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
            expect_three_copies(&cluster, "disk").await;
        });
    }
}

#[test]
fn nor_do_they_if_two_of_them_vote() {
    for (seed, dead) in [(0, 0), (1, 0), (2, 0), (0, 1), (1, 1), (1, 2)] {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            let (three, _) = create_with_voters_among_three(&cluster, 2..=2).await;
            let guest = cluster.server(three[0]).open("disk").await.unwrap();
            write_slots(&guest, SLOTS, 1).await;
            save_twos_and_lose_power(&cluster, &guest, &three, Duration::ZERO).await;
            three[..dead].iter().for_each(|&node| cluster.destroy(node));
            let folders = start_unmounted(&cluster, &three[dead..]).await;
            // With two dead, one voter is silent and only one is emptied.
            if dead < 2 {
                assert!(cluster.any_server().await.is_confirmation_advised().await);
                administer(&cluster, ClusterCommand::ConfirmVoter).await;
                cluster.sleep(secs(30)).await;
            }
            if dead == 0 {
                expect_one_to_wait(&cluster).await;
                mount_and_restart(&cluster, &folders).await;
            } else {
                let nodes = three[..dead].iter().map(|&node| cluster.member(node).name.clone()).collect();
                administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
                mount_and_restart(&cluster, &folders).await;
                accept_any_loss(&cluster).await;
            }
            expect_recovery(&cluster, 2).await;
        });
    }
}

/// Gives the nodes that have the only block, of which the second has joined the host of the first.
async fn join_two_holders(cluster: &Cluster) -> Vec<usize> {
    write_slots(&create(cluster, "disk", 0).await, 1, 1).await;
    cluster.sleep(3 * QUIET).await;
    cluster.until_healthy(RECOVERY).await;
    let holders = locate(cluster, "disk").await.1;
    administer(cluster, ClusterCommand::RecoveryRate { rate: Some(0) }).await;
    cluster.restart_on_host(holders[1], cluster.member(holders[0]).host);
    cluster.sleep(secs(10)).await;
    holders
}

/// Bug 2820.
#[test]
fn a_third_empty_folder_waits_although_two_of_the_three_have_just_come_to_share_a_host() {
    for is_given_up in [false, true] {
        Cluster::simulate(1, Layout::of(12), async |cluster| {
            let (holders, mut folders) = (join_two_holders(&cluster).await, Vec::new());
            for &node in &holders {
                folders.extend(start_unmounted(&cluster, &[node]).await);
            }
            assert!(cluster.try_server(holders[2]).is_none(), "a third folder was replaced");
            let name = cluster.member(holders[2]).name.clone();
            let problems = cluster.any_server().await.status().await.unwrap().problems;
            assert!(problems.iter().any(|it| it.contains(ADVICE) && it.contains(&name)), "{problems:?}");
            if is_given_up {
                administer(&cluster, ClusterCommand::Remove { nodes: vec![name], yes: true }).await;
                cluster.sleep(secs(30)).await;
                assert!(cluster.try_server(holders[2]).is_some(), "it still waits");
            } else {
                mount_and_restart(&cluster, &folders[2..]).await;
                administer(&cluster, ClusterCommand::RecoveryRate { rate: None }).await;
                cluster.until_healthy(RECOVERY).await;
                expect_slots(&open(&cluster, "disk").await, 1, 1).await;
                expect_three_copies(&cluster, "disk").await;
            }
        });
    }
}

#[test]
fn a_third_empty_folder_joins_once_the_old_one_is_given_up() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let three = lose_power_with_ones_on_survivors(&cluster).await;
        start_unmounted(&cluster, &three).await;
        let third = expect_one_to_wait(&cluster).await;
        let nodes = vec![cluster.member(third).name.clone()];
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        cluster.sleep(secs(30)).await;
        assert!(cluster.try_server(third).is_some(), "it still waits");
        accept_any_loss(&cluster).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
    });
}

#[test]
fn a_third_empty_folder_that_has_gone_out_joins_once_all_is_repaired_without_it() {
    Cluster::simulate(0, Layout { repair_after: secs(60), ..Layout::of(8) }, async |cluster| {
        write_slots(&create(&cluster, "disk", 0).await, 1, 1).await;
        cluster.sleep(2 * QUIET).await;
        let holders = locate(&cluster, "disk").await.1;
        let others = Vec::from_iter(cluster.nodes().filter(|node| !holders.contains(node)));
        // A host that is down keeps the first two from counting as repaired.
        cluster.machine(others[3]).kill();
        for &node in &others[..3] {
            cluster.destroy(node);
            cluster.start(node);
            cluster.sleep(secs(10)).await;
        }
        assert!(cluster.try_server(others[2]).is_none(), "a third folder was replaced");
        cluster.start(others[3]);
        cluster.sleep(secs(180)).await;
        assert!(cluster.try_server(others[2]).is_some(), "it still waits");
        cluster.until_healthy(RECOVERY).await;
        expect_slots(&open(&cluster, "disk").await, 1, 1).await;
        expect_three_copies(&cluster, "disk").await;
    });
}

/// The first `dead` of the three are gone for good, and the others start unmounted once.
async fn start_unmounted_beside_dead(
    cluster: &Cluster,
    three: &[usize],
    dead: usize,
) -> Vec<(usize, DriveImage)> {
    three[..dead].iter().for_each(|&node| cluster.destroy(node));
    let nodes = three[..dead].iter().map(|&node| cluster.member(node).name.clone()).collect();
    cluster.sleep(secs(1)).await;
    let folders = start_unmounted(cluster, &three[dead..]).await;
    administer(cluster, ClusterCommand::Remove { nodes, yes: true }).await;
    folders
}

async fn expect_recovery(cluster: &Cluster, number: u64) {
    cluster.until_healthy(RECOVERY).await;
    expect_slots(&open(cluster, "disk").await, SLOTS, number).await;
    expect_three_copies(cluster, "disk").await;
}

#[test]
fn two_hosts_that_start_unmounted_beside_a_dead_one_lose_no_saved_write() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let three = lose_power(&cluster).await;
        cluster.destroy(three[0]);
        let nodes = vec![cluster.member(three[0]).name.clone()];
        cluster.sleep(secs(1)).await;
        let folders = start_unmounted(&cluster, &three[1..]).await;
        administer(&cluster, ClusterCommand::Remove { nodes, yes: true }).await;
        mount_and_restart(&cluster, &folders).await;
        accept_any_loss(&cluster).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
    });
}

#[test]
fn a_salvage_takes_up_the_records_or_the_checkpoint_of_a_folder_that_was_only_unmounted() {
    for (dead, pause) in [(2, Duration::ZERO), (1, 8 * QUIET), (2, 8 * QUIET)] {
        Cluster::simulate(1, Layout::of(8), async |cluster| {
            let (three, _) = lose_power_after(&cluster, pause).await;
            let folders = start_unmounted_beside_dead(&cluster, &three, dead).await;
            mount_and_restart(&cluster, &folders).await;
            // The old logs must outlast a start under the new id.
            folders.iter().for_each(|&(node, _)| cluster.start(node));
            cluster.sleep(secs(30)).await;
            accept_any_loss(&cluster).await;
            expect_recovery(&cluster, 2).await;
        });
    }
}

#[test]
fn a_folder_that_is_mounted_only_after_the_salvage_changes_no_answer() {
    Cluster::simulate(0, Layout::of(8), async |cluster| {
        let three = lose_power_with_ones_on_survivors(&cluster).await;
        let folders = start_unmounted_beside_dead(&cluster, &three, 1).await;
        accept_any_loss(&cluster).await;
        expect_slots(&open(&cluster, "disk").await, SLOTS, 1).await;
        mount_and_restart(&cluster, &folders).await;
        cluster.nodes().filter(|&node| node != three[0]).for_each(|node| cluster.start(node));
        cluster.sleep(secs(30)).await;
        accept_any_loss(&cluster).await;
        expect_recovery(&cluster, 1).await;
    });
}

/// Restarts the survivors, so long after the first has stored a set of this size that seats them and one more.
async fn interrupt_takeover(
    cluster: &Cluster,
    survivors: &[usize],
    also_seated: usize,
    size: usize,
    delay: Duration,
) {
    let is_theirs = |set: &Vec<String>| {
        let mut nodes = survivors.iter().chain([&also_seated]);
        set.len() == size && nodes.all(|&node| set.contains(&cluster.member(node).name))
    };
    let roster_is_stored = async {
        let server = cluster.server(survivors[0]);
        while !server.call(async |node| node.known_sets().await).await.unwrap().iter().any(is_theirs) {
            cluster.sleep(Duration::from_micros(100)).await;
        }
    };
    cluster.rt().timeout(secs(60), roster_is_stored).await.expect("the takeover never began");
    cluster.sleep(delay).await;
    survivors.iter().for_each(|&node| cluster.start(node));
}

const INTERRUPTIONS: [(u64, u64); 6] = [(0, 100), (0, 300), (0, 500), (1, 100), (1, 300), (1, 500)];

/// With one dead host the real folders are only keepers that can't prove their memory, so there is no salvage to
/// interrupt. The last two keepers restart in the middle of `accept-loss` all the same.
#[test]
fn a_salvage_that_is_interrupted_still_takes_up_the_records_of_a_folder_that_was_only_unmounted() {
    for (seed, delay) in INTERRUPTIONS {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            let (three, survivors) = lose_power_after(&cluster, Duration::ZERO).await;
            let folders = start_unmounted_beside_dead(&cluster, &three, 1).await;
            mount_and_restart(&cluster, &folders).await;
            let server = cluster.server(three[1]);
            assert!(server.status().await.unwrap().stranded.is_empty(), "one loss needs no salvage");
            let interruption = async {
                cluster.sleep(Duration::from_micros(delay)).await;
                survivors.iter().for_each(|&node| cluster.start(node));
            };
            let _ = futures::join!(
                server.administer(ClusterCommand::AcceptLoss { lost: Vec::new() }),
                interruption
            );
            cluster.sleep(secs(30)).await;
            accept_any_loss(&cluster).await;
            expect_recovery(&cluster, 2).await;
        });
    }
}

/// Three of the five keepers are dead, and the only one left with the write was unmounted.
#[test]
fn a_salvage_of_three_dead_keepers_seats_the_real_folder_and_may_be_interrupted() {
    for (seed, delay) in INTERRUPTIONS {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            let (mut three, survivors) = lose_power_after(&cluster, Duration::ZERO).await;
            // It is the gateway's, whose own keeper has every record. No salvage gets past one that only the dead had.
            three.reverse();
            let folders = start_unmounted_beside_dead(&cluster, &three, 2).await;
            cluster.sleep(secs(30)).await;
            cluster.destroy(survivors[1]);
            mount_and_restart_among(&cluster, &folders, &[three[0], three[1], survivors[1]]).await;
            let (server, lost) = (cluster.server(three[2]), vec![cluster.member(survivors[1]).name.clone()]);
            let delay = Duration::from_micros(delay);
            let interruption = interrupt_takeover(&cluster, &survivors[..1], three[2], 2, delay);
            let _ = futures::join!(server.administer(ClusterCommand::AcceptLoss { lost }), interruption);
            cluster.sleep(secs(30)).await;
            accept_any_loss(&cluster).await;
            expect_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
        });
    }
}

/// Nodes' ids are random, and in about one cluster in twenty no shard has the three that don't vote among its keepers.
/// The script is given the voters, and those three.
fn where_the_three_keep_a_shard(script: impl AsyncFn(Rc<Cluster>, Vec<usize>, Vec<usize>)) {
    let has_run = |seed| {
        Cluster::simulate(seed, Layout::of(8), async |cluster| {
            let voters = cluster.server(0).status().await.unwrap().voters;
            let (others, three): (Vec<_>, Vec<_>) =
                cluster.nodes().partition(|&node| voters.contains(&cluster.member(node).name));
            for shard in (0..kelpie_catalog::SHARDS).map(kelpie_types::LogId) {
                let keepers = homes_of_log(&cluster, 0, shard).await;
                if three.iter().all(|node| keepers.contains(node)) {
                    script(cluster, others, three).await;
                    return true;
                }
            }
            false
        })
    };
    assert!((0..8).any(has_run), "no seed has a shard on those three");
}

/// No other node has a roster of its log.
#[test]
fn a_disk_that_was_created_while_only_those_three_were_up_is_whole() {
    where_the_three_keep_a_shard(async |cluster, others, three| {
        others.iter().for_each(|&node| cluster.machine(node).power_cut());
        cluster.sleep(secs(10)).await;
        // Only a name whose shard and whose log have three keepers among them can be created.
        let (server, mut created) = (cluster.server(three[0]), None);
        for name in (0..400).map(|index| format!("disk{index}")) {
            let creation = server.execute(&name, DiskCommand::Create { size: SIZE });
            if cluster.rt().timeout(secs(1), creation).await == Ok(Ok(())) {
                created = Some(name);
                break;
            }
        }
        let disk = created.expect("no disk can be created on three keepers");
        write_slots(&server.open(&disk).await.unwrap(), SLOTS, 2).await;
        three.iter().for_each(|&node| cluster.machine(node).power_cut());
        others.iter().for_each(|&node| cluster.start(node));
        let folders = start_unmounted_beside_dead(&cluster, &three, 1).await;
        mount_and_restart(&cluster, &folders).await;
        expect_slots(&open(&cluster, &disk).await, SLOTS, 2).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

#[test]
fn a_deletion_that_only_the_unmounted_folders_have_stays_in_force() {
    where_the_three_keep_a_shard(async |cluster, others, three| {
        let disks = Vec::from_iter((0..200).map(|index| format!("disk{index}")));
        for disk in &disks {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
        }
        others.iter().for_each(|&node| cluster.machine(node).power_cut());
        cluster.sleep(secs(10)).await;
        let server = cluster.server(three[0]);
        let deletions = disks.iter().map(async |disk| {
            let deletion = server.execute(disk, DiskCommand::Delete { with_snapshots: true });
            (cluster.rt().timeout(secs(20), deletion).await == Ok(Ok(()))).then_some(disk)
        });
        let deleted = Vec::from_iter(futures::future::join_all(deletions).await.into_iter().flatten());
        assert!(!deleted.is_empty(), "no disk can be deleted on three keepers");
        three.iter().for_each(|&node| cluster.machine(node).power_cut());
        others.iter().for_each(|&node| cluster.start(node));
        let folders = start_unmounted_beside_dead(&cluster, &three, 1).await;
        mount_and_restart(&cluster, &folders).await;
        cluster.until_healthy(RECOVERY).await;
        for disk in deleted {
            assert!(cluster.server(others[0]).open(disk).await.is_err(), "{disk} is back");
        }
    });
}

#[test]
fn an_old_backup_in_the_place_of_an_emptied_folder_brings_nothing_back() {
    for is_repaired in [false, true] {
        Cluster::simulate(0, Layout::of(8), async |cluster| {
            write_slots(&create(&cluster, "disk", 0).await, SLOTS, 1).await;
            let keepers = locate(&cluster, "disk").await.0;
            let backups =
                Vec::from_iter(keepers[..2].iter().map(|&it| (it, cluster.machine(it).drive().copy())));
            if is_repaired {
                start_unmounted(&cluster, &keepers[..2]).await;
                cluster.until_healthy(RECOVERY).await;
            }
            write_slots(&open(&cluster, "disk").await, SLOTS, 2).await;
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().filter(|node| !keepers[..2].contains(node)).for_each(|node| cluster.start(node));
            start_unmounted(&cluster, &keepers[..2]).await;
            mount_and_restart(&cluster, &backups).await;
            expect_recovery(&cluster, 2).await;
        });
    }
}
