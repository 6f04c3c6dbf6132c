//! After a restore from backups that were made in turn, some copies have replaced or freed blocks that a disk names.
//! They cover as much as good copies do, so recovery sees nothing wrong.

use kelpie_node_api::{CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, Health, Status};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;
use crate::staggered::{HOSTS, NEW, OLD, UNDONE, back_up};

/// So many that any three hosts are the homes of some.
const SLOTS: u64 = 256;

async fn check(cluster: &Cluster, disk: &'static str) -> CheckReport {
    let server = cluster.any_server().await;
    server.call(async |node| node.check_disk(disk, CheckOptions::PLAIN).await).await.unwrap().unwrap()
}

async fn status(cluster: &Cluster) -> Status {
    cluster.any_server().await.status().await.unwrap()
}

/// The disks in which `status` says that data is lost.
async fn harmed(cluster: &Cluster) -> Vec<String> {
    let problems = status(cluster).await.problems;
    let names = problems.iter().find_map(|it| it.strip_prefix("data is lost or out of reach in: "));
    let names = names.and_then(|it| it.split_once(';')).map(|(names, _)| names.split(", ").map(String::from));
    let mut names = Vec::from_iter(names.into_iter().flatten());
    names.sort();
    names
}

async fn make_clone(cluster: &Cluster) {
    execute(cluster, "clone", DiskCommand::Clone { parent: "disk".into(), snapshot: "s".into() }).await;
}

/// The slots of `disk` whose holders include all of `nodes`, each with its holders.
async fn slots_on(cluster: &Cluster, nodes: &[usize]) -> Vec<(u64, Vec<usize>)> {
    let mut found = Vec::new();
    for slot in 0..SLOTS {
        let place = cluster.server(0).call(async move |node| node.locate("disk", slot * SLOT).await).await;
        let holders = Vec::from_iter(place.unwrap().unwrap().holders.iter().map(|it| cluster.index_of(it)));
        found.extend(nodes.iter().all(|node| holders.contains(node)).then_some((slot, holders)));
    }
    found
}

/// Two hosts are backed up after a snapshot has been deleted and other disks made, and the rest before. Those disks'
/// logs are then stranded. If the rest come back as copies of files, so are the shards that have their names.
///
/// Gives whether what `is_stranded` asks for has come about, beside a disk that serves.
fn lose_a_host_while_a_log_is_stranded(seed: u64, by_files: bool, is_stranded: fn(&str) -> bool) -> bool {
    Cluster::simulate(seed, Layout::of(HOSTS), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, SLOTS, OLD).await;
        snapshot(&cluster, "disk", "s").await;
        write_slots(&guest, SLOTS, NEW).await;
        drop(guest);
        cluster.sleep(4 * QUIET).await;
        let (mut backups, (keepers, _)) = (back_up(&cluster), locate(&cluster, "disk").await);
        let later = Vec::from_iter(cluster.nodes().filter(|node| !keepers.contains(node)).take(2));
        let (slot, holders) = slots_on(&cluster, &later).await.pop().expect("they share a slot");
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        for number in 0..4 {
            write_block(&create(&cluster, &format!("young{number}"), 0).await, 0, UNDONE).await;
        }
        cluster.sleep(2 * QUIET).await;
        later.iter().for_each(|&node| backups[node] = cluster.machine(node).drive().copy());

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes() {
            match by_files && !later.contains(&node) {
                true => cluster.machine(node).drive().restore_files(&backups[node]),
                false => cluster.machine(node).drive().restore(&backups[node]),
            }
            cluster.start(node);
        }
        cluster.sleep(secs(10)).await;
        if by_files {
            administer(&cluster, ClusterCommand::ConfirmVoter).await;
        }
        cluster.sleep(RECOVERY).await;
        let Ok(snapshot) = cluster.server(later[0]).open("disk@s").await else { return false };
        let status = status(&cluster).await;
        if !status.stranded.iter().any(|it| is_stranded(it)) {
            return false;
        }
        assert_eq!(status.health, Health::Unavailable);

        // It was the only host whose backup has that slot of the snapshot.
        cluster.machine(holders.into_iter().find(|it| !later.contains(it)).unwrap()).power_cut();
        let read = snapshot.read(slot * SLOT, BLOCK).await;
        assert!(read == Ok(block(OLD)), "one more loss has cost a block: {:?}", read.err());
        true
    })
}

#[test]
fn a_stranded_disk_keeps_no_other_from_getting_its_blocks_back_to_three_copies() {
    assert!((0..20).any(|seed| lose_a_host_while_a_log_is_stranded(seed, false, |it| it.contains("disk"))));
}

#[test]
fn a_stranded_shard_keeps_no_disk_of_another_from_getting_its_blocks_back_to_three_copies() {
    assert!((0..20).any(|seed| lose_a_host_while_a_log_is_stranded(seed, true, |it| it.contains("shard"))));
}

/// Leaves `disk` with a slot whose block all three holders have replaced, and gives that slot.
async fn restore_with_a_lost_block(cluster: &Cluster) -> u64 {
    write_slots(&create(cluster, "disk", 0).await, SLOTS, OLD).await;
    cluster.sleep(4 * QUIET).await;
    let (mut backups, (keepers, _)) = (back_up(cluster), locate(cluster, "disk").await);
    let later = Vec::from_iter(cluster.nodes().filter(|node| !keepers.contains(node)));
    let (slot, _) = slots_on(cluster, &later).await.pop().expect("they share a slot");
    write_block(&open(cluster, "disk").await, slot * SLOT, UNDONE).await;
    cluster.sleep(2 * QUIET).await;
    later.iter().for_each(|&node| backups[node] = cluster.machine(node).drive().copy());
    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
    for node in cluster.nodes() {
        cluster.machine(node).drive().restore(&backups[node]);
        cluster.start(node);
    }
    cluster.sleep(secs(60)).await;
    assert_eq!(harmed(cluster).await, ["disk"]);
    slot
}

/// The clone's own log has never gone back.
#[test]
fn a_check_names_a_new_clone_of_a_disk_that_a_restore_has_cost_a_block() {
    Cluster::simulate(1, Layout::of(HOSTS).scattered(), async |cluster| {
        let slot = restore_with_a_lost_block(&cluster).await;
        snapshot(&cluster, "disk", "s").await;
        make_clone(&cluster).await;
        assert!(open(&cluster, "clone").await.read(slot * SLOT, BLOCK).await.is_err());
        let report = check(&cluster, "clone").await;
        let bytes = format!("the disk has lost {BLOCK} bytes at {}", slot * SLOT);
        assert!(report.lost == 1 && report.findings[0].ends_with(&bytes), "the clone passes: {report:?}");

        write_block(&open(&cluster, "clone").await, slot * SLOT, NEW).await;
        expect_three_copies(&cluster, "clone").await;
    });
}

/// Nobody runs `check`, which would make the survey a thorough one.
#[test]
fn health_waits_for_a_clone_that_has_inherited_a_lost_block_though_its_parent_is_deleted() {
    Cluster::simulate(1, Layout::of(HOSTS).scattered(), async |cluster| {
        let slot = restore_with_a_lost_block(&cluster).await;
        snapshot(&cluster, "disk", "s").await;
        make_clone(&cluster).await;
        cluster.sleep(secs(60)).await;
        let harmed_with_parent = harmed(&cluster).await;
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: true }).await;
        cluster.sleep(secs(60)).await;
        assert_ne!(status(&cluster).await.health, Health::Ok, "the clone's lost block doesn't show");
        assert_eq!(harmed(&cluster).await, ["clone"]);
        assert_eq!(harmed_with_parent, ["clone", "disk"]);

        write_block(&open(&cluster, "clone").await, slot * SLOT, NEW).await;
        cluster.until_healthy(RECOVERY).await;
    });
}

/// Asking whether blocks have been replaced fails too, and that mustn't hide the finding.
#[test]
fn a_check_of_a_clone_names_an_object_whose_homes_are_all_silent() {
    let is_shown = |seed| {
        Cluster::simulate(seed, Layout::of(12).scattered(), async |cluster| {
            write_block(&create(&cluster, "disk", 0).await, 0, OLD).await;
            snapshot(&cluster, "disk", "s").await;
            make_clone(&cluster).await;
            cluster.sleep(4 * QUIET).await;
            let (_, holders) = locate(&cluster, "disk").await;
            let server = cluster.server(cluster.nodes().find(|it| !holders.contains(it)).unwrap());
            holders.iter().for_each(|&node| cluster.machine(node).set_isolated(true));
            // They may also have been most of the keepers of its log or its shard.
            if server.open("clone").await.is_err() {
                return false;
            }
            let report = server.call(async |node| node.check_disk("clone", CheckOptions::PLAIN).await).await;
            assert!(matches!(report, Some(Ok(CheckReport { lost: 1.., unchecked: 1, .. }))), "{report:?}");
            true
        })
    };
    assert!((0..20).any(is_shown));
}
