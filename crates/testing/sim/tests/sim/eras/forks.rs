//! Logs whose keepers have two histories, of which only an operator can tell the real one.

use kelpie_node_api::{DiskCommand, Error, Refusal};

use super::gaps::{by_seat, first_block, names, save_without_an_era};
use super::*;

/// The sides that the status names: those that are ahead, and the others.
async fn sides(cluster: &Cluster, gateway: usize) -> Option<[Vec<String>; 2]> {
    let problems = cluster.server(gateway).status().await.unwrap().problems;
    let (_, rest) = problems.iter().find_map(|it| it.split_once("two histories: one on "))?;
    let (ahead, rest) = rest.split_once(", and an earlier or different one on ")?;
    Some([ahead, rest.split_once('.')?.0].map(|side| side.split(',').map(String::from).collect()))
}

/// Neither time nor an `accept-loss` that names no side ends the wait.
async fn expect_no_choice(cluster: &Cluster, gateway: usize) {
    let outcome = cluster.server(gateway).administer(ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
    cluster.sleep(secs(30)).await;
    assert!(first_block(cluster, gateway).await.is_none(), "a history was chosen unasked");
    assert!(matches!(outcome, Some(Err(Error::Refused(Refusal::Unsafe { .. })))), "{outcome:?}");
}

async fn keep(cluster: &Cluster, nodes: &[usize]) {
    administer(cluster, ClusterCommand::KeepHistory { nodes: names(cluster, nodes) }).await;
    cluster.sleep(secs(30)).await;
}

async fn empty(cluster: &Cluster, node: usize) {
    cluster.destroy(node);
    cluster.start(node);
    cluster.sleep(secs(60)).await;
}

/// A drill with a voter off writes Tuesday's blocks, and the real cluster Wednesday's. After a power cut the second keeper
/// starts on its folder of the drill. `go_on` is given the keepers, in the first `count` placements that allow all that.
fn meet_a_drill_that_made_no_epoch(count: usize, go_on: impl AsyncFn(&Cluster, &[usize])) {
    let is_met = |&seed: &u64| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let monday = begin(&cluster).await;
            let ((voters, _), (keepers, _)) = (by_seat(&cluster).await, locate(&cluster, "disk").await);
            save_through(&cluster, keepers[0], WEDNESDAY).await;
            let real = back_up(&cluster);
            if save_without_an_era(&cluster, &monday, &voters, &keepers, TUESDAY).await.is_none() {
                return false;
            }
            let drill = back_up(&cluster);
            cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &real));
            put_back(&cluster, keepers[1], Drive::restore, &drill);
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(60)).await;
            go_on(&cluster, &keepers).await;
            assert!(
                first_block(&cluster, keepers[0]).await == Some(block(WEDNESDAY)),
                "a saved write is lost"
            );
            true
        })
    };
    assert_eq!((0..100).filter(is_met).take(count).count(), count);
}

#[test]
fn the_folder_of_a_drill_that_made_no_epoch_costs_no_saved_write() {
    meet_a_drill_that_made_no_epoch(12, async |cluster, keepers| {
        let [ahead, _] = sides(cluster, keepers[0]).await.expect("the status names no sides");
        assert_eq!(ahead, names(cluster, &keepers[1..2]));
        expect_no_choice(cluster, keepers[0]).await;
        empty(cluster, keepers[1]).await;
    });
}

// Known issue: bug 1602.
#[test]
#[should_panic(expected = "one stray stops a log")]
fn the_folder_of_a_drill_that_made_no_epoch_stops_no_log() {
    meet_a_drill_that_made_no_epoch(12, async |cluster, keepers| {
        assert_eq!(sides(cluster, keepers[0]).await, None, "one stray stops a log");
    });
}

#[test]
fn a_salvage_goes_on_from_the_parent_of_a_drills_branch_if_it_is_told_to() {
    meet_a_drill_that_made_no_epoch(2, async |cluster, keepers| {
        keep(cluster, &Vec::from_iter(cluster.nodes().filter(|&node| node != keepers[1]))).await;
        assert_eq!(sides(cluster, keepers[0]).await, None);
    });
}

/// The drill's guest stays long enough to take the log off its homes, so a stray may have only a pointer, or be a keeper
/// that the real log never had. The operator does whatever the status says.
#[test]
fn no_advice_costs_a_saved_write_whichever_two_folders_of_a_drill_turn_up() {
    let is_met = |seed| {
        Cluster::simulate(seed, Layout::of(12), async |cluster| {
            let monday = begin(&cluster).await;
            let ((voters, _), (keepers, _)) = (by_seat(&cluster).await, locate(&cluster, "disk").await);
            save_through(&cluster, keepers[0], WEDNESDAY).await;
            let real = back_up(&cluster);
            if save_without_an_era(&cluster, &monday, &voters, &keepers, TUESDAY).await.is_none() {
                return false;
            }
            let guest = cluster.server(keepers[0]).open("disk").await.unwrap();
            for _ in 0..8 {
                write_slots(&guest, SLOTS, TUESDAY).await;
                cluster.sleep(secs(1)).await;
            }
            let drill = back_up(&cluster);
            for first in cluster.nodes().step_by(2) {
                let (strays, gateway) = ([first, first + 1], (first + 2) % cluster.size());
                cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &real));
                strays.iter().for_each(|&node| put_back(&cluster, node, Drive::restore, &drill));
                cluster.nodes().for_each(|node| cluster.start(node));
                cluster.sleep(secs(20)).await;
                let server = cluster.server(gateway);
                if let Some([ahead, _]) = sides(&cluster, gateway).await {
                    assert!(ahead.iter().all(|it| names(&cluster, &strays).contains(it)), "{ahead:?}");
                    keep(&cluster, &Vec::from_iter(cluster.nodes().filter(|it| !strays.contains(it)))).await;
                } else if server.status().await.unwrap().problems.iter().any(|it| it.contains("accept-loss"))
                {
                    administer(&cluster, ClusterCommand::AcceptLoss { lost: Vec::new() }).await;
                }
                expect_slots(&server.open("disk").await.unwrap(), SLOTS, WEDNESDAY).await;
            }
            true
        })
    };
    assert!((0..100).any(is_met));
}

/// The backups of n0, n1 and n2 are from before the disk was made. Once the cluster has gone on, n0 and n1 start on later
/// folders, which have Tuesday's writes. The power then fails, so that only what the others have stored can tell.
fn complete_a_stranded_log(go_on: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        cluster.sleep(2 * QUIET).await;
        let mut backup = back_up(&cluster);
        backup[3..].clone_from_slice(&begin(&cluster).await[3..]);
        save(&cluster, TUESDAY).await;
        let tuesday = back_up(&cluster);
        cluster.nodes().for_each(|node| put_back(&cluster, node, Drive::restore, &backup));
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(60)).await;
        execute(&cluster, "since", DiskCommand::Create { size: SIZE }).await;
        for node in 0..2 {
            put_back(&cluster, node, Drive::restore, &tuesday);
            cluster.start(node);
        }
        for _ in 0..2 {
            cluster.sleep(secs(60)).await;
            assert!(first_block(&cluster, 4).await.is_none(), "a write that no backup has is back");
            assert_eq!(sides(&cluster, 4).await, Some([names(&cluster, &[0, 1]), names(&cluster, &[3, 4])]));
            cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
            cluster.nodes().for_each(|node| cluster.start(node));
        }
        cluster.sleep(secs(30)).await;
        go_on(&cluster).await;
    });
}

/// The days of the slots that can be read.
async fn days(cluster: &Cluster) -> Vec<u64> {
    let guest = cluster.server(4).open("disk").await.expect("the disk is still stopped");
    let reads = futures::future::join_all((0..SLOTS).map(|slot| guest.read(slot * SLOT, BLOCK))).await;
    let day_of = |bytes: &[u8]| [MONDAY, TUESDAY].into_iter().find(|&day| bytes == block(day)).unwrap();
    let mut days: Vec<_> = reads.iter().flatten().map(|bytes| day_of(bytes)).collect();
    days.dedup();
    days
}

#[test]
fn later_folders_bring_nothing_back_to_a_disk_that_a_restore_left_stranded() {
    complete_a_stranded_log(async |cluster| {
        expect_no_choice(cluster, 4).await;
        keep(cluster, &[3, 4]).await;
        assert_eq!(days(cluster).await, [MONDAY]);
    });
}

/// The same bits, but here nothing was restored: three hosts started on old folders by mistake.
#[test]
fn folders_that_are_back_after_older_ones_stood_in_are_taken_up_on_an_operators_word() {
    complete_a_stranded_log(async |cluster| {
        let bystander = ClusterCommand::KeepHistory { nodes: names(cluster, &[2]) };
        let outcome = cluster.server(4).administer(bystander).await;
        assert!(matches!(outcome, Some(Err(Error::Refused(Refusal::Unsafe { .. })))), "{outcome:?}");
        keep(cluster, &[0, 1]).await;
        assert_eq!(days(cluster).await, [TUESDAY]);
    });
}
