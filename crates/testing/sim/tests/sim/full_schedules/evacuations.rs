//! Two keepers are full and the gateway dies. Something more goes wrong while the log is being evacuated.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, try_join_all};
use kelpie_node::Node;
use kelpie_node_api::{Control, IoError, Volume};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::{Drive, DriveImage};

use super::{fill, restart, sleep_up_to};
use crate::rig::*;

const WRITES: u64 = 48;
const PIECE: u64 = 64 << 10;
const POLL: Duration = Duration::from_micros(500);

#[derive(Clone, Copy, Debug)]
enum Fault {
    TakerDies,
    Rival,
    Reboot,
    PowerCut,
    TwoEmptied,
    TwoRolledBack,
}

fn piece(number: u64) -> Vec<u8> {
    block(number).repeat(PIECE as usize / BLOCK)
}

async fn write_at_once(guest: &Guest, count: u64) -> Result<Vec<()>, IoError> {
    try_join_all((0..count).map(|number| guest.write(number * PIECE, piece(number + 1)))).await
}

/// Opens the disk, and saves one more write. Says whether it did.
async fn take_over(cluster: &Cluster, node: usize, number: u64) -> bool {
    let write = async move |node: Rc<Node>| {
        let disk = node.open_by_name("disk").await.ok()?;
        disk.write((number - 1) * PIECE, piece(number).into()).await.ok()
    };
    let Some(server) = cluster.try_server(node) else { return false };
    server.call(write).await.flatten().is_some()
}

fn layout(hosts: usize) -> Layout {
    let mut layout = Layout { drives: 1, cache_size: 256 << 20, ..Layout::of(hosts) };
    // Every write goes through the log.
    layout.staging.bytes_min = 1 << 30;
    layout
}

/// A log whose gateway, n0, has died with a long tail.
struct Orphan {
    /// The drives of two of its keepers.
    full: Vec<Drive>,
    /// The two that have the tail.
    roomy: Vec<usize>,
    spares: Vec<usize>,
    /// Of every node, from before the tail.
    backups: Vec<DriveImage>,
}

impl Orphan {
    async fn new(cluster: &Cluster) -> Self {
        Self::ending_in_burst_of(0, cluster).await
    }

    /// The writes of a burst have no receipt.
    async fn ending_in_burst_of(burst: u64, cluster: &Cluster) -> Self {
        let guest = create(cluster, "disk", 0).await;
        let mut keepers = draw_log(cluster, "disk", &guest, 0).await;
        let spares = cluster.nodes().filter(|node| !keepers.contains(node)).collect();
        keepers.retain(|&node| node != 0);
        let backups = cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect();
        let full: Vec<_> = keepers.drain(..2).map(|node| cluster.machine(node).drive()).collect();
        full.iter().for_each(|drive| fill(drive, 0));
        for number in 0..4 * WRITES {
            guest.write(number % WRITES * PIECE, piece(number % WRITES + 1)).await.unwrap();
        }
        write_at_once(&guest, burst).await.unwrap();
        cluster.machine(0).kill();
        Self { full, roomy: keepers, spares, backups }
    }

    async fn until_spares_are_sent(&self, cluster: &Cluster, bytes: u64) {
        let written_by = |&node: &usize| cluster.machine(node).drive().counters().bytes_written;
        let written = || self.spares.iter().map(written_by).sum::<u64>();
        let (before, began) = (written(), cluster.rt().now());
        while written() < before + bytes {
            assert!(cluster.rt().now() - began < secs(20), "the log was never evacuated");
            cluster.sleep(POLL).await;
        }
    }

    /// Says whether the disk opened while the keepers were still full.
    async fn expect_writes(&self, cluster: &Cluster, later: impl Iterator<Item = u64>) -> bool {
        cluster.sleep(secs(60)).await;
        let opens = cluster.any_server().await.open("disk").await.is_ok();
        if !opens {
            let problems = cluster.any_server().await.status().await.unwrap().problems;
            assert!(!problems.is_empty(), "`status` doesn't say that the disk is stopped");
            self.full.iter().for_each(Drive::mend);
        }
        let guest = open(cluster, "disk").await;
        for number in (1..=WRITES).chain(later) {
            let bytes = guest.read((number - 1) * PIECE, PIECE as usize).await.unwrap();
            assert!(bytes == piece(number), "write {number} was lost");
        }
        opens
    }
}

fn run(seed: u64) {
    use Fault::*;
    let fault = [TakerDies, Rival, Reboot, PowerCut, TwoEmptied, TwoRolledBack][seed as usize % 6];
    Cluster::simulate(seed, layout([6, 7, 9][seed as usize / 6 % 3]), async |cluster| {
        let (random, orphan) = (cluster.random(), Orphan::new(&cluster).await);
        let roomy = [&orphan.roomy[..], &orphan.spares].concat();
        let (taker, one) = (*random.pick(&roomy), random.below(roomy.len() as u64) as usize);
        let two = [roomy[one], roomy[(one + 1) % roomy.len()]];
        let trouble = async {
            orphan.until_spares_are_sent(&cluster, *random.pick(&[1, 1 << 20, 4 << 20])).await;
            sleep_up_to(&cluster, *random.pick(&[secs(1) / 500, secs(1) / 50, secs(1)])).await;
            match fault {
                TakerDies => restart(&cluster, taker).await,
                Rival => {
                    cluster.machine(taker).set_isolated(true);
                    let rival = two.into_iter().find(|&node| node != taker).unwrap();
                    let rejoin = async {
                        sleep_up_to(&cluster, secs(6)).await;
                        cluster.machine(taker).set_isolated(false);
                    };
                    return join(take_over(&cluster, rival, WRITES + 2), rejoin).await.0;
                }
                Reboot => {
                    cluster.machine(two[0]).reboot();
                    cluster.start(two[0]);
                }
                PowerCut => {
                    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                    cluster.nodes().for_each(|node| cluster.start(node));
                }
                TwoEmptied => {
                    two.iter().for_each(|&node| cluster.destroy(node));
                    two.iter().chain([&0]).for_each(|&node| cluster.start(node));
                }
                TwoRolledBack => {
                    for node in two {
                        cluster.machine(node).power_cut();
                        cluster.machine(node).drive().restore(&orphan.backups[node]);
                    }
                    two.iter().chain([&0]).for_each(|&node| cluster.start(node));
                }
            }
            false
        };
        let saved = join(take_over(&cluster, taker, WRITES + 1), trouble).await;
        let later = saved.0.then_some(WRITES + 1).into_iter().chain(saved.1.then_some(WRITES + 2));
        let opens = orphan.expect_writes(&cluster, later).await;
        // Those two may leave it waiting for room, which is bug 220.
        assert!(opens || matches!(fault, TwoEmptied | TwoRolledBack), "stuck after {fault:?}");
    });
}

#[test]
fn no_fault_during_an_evacuation_loses_a_saved_write() {
    (0..6).for_each(run);
}

/// Bug 220. In these schedules, what a receipt covered took the room that the rest of the tail needed.
#[test]
fn a_failed_evacuation_leaves_full_keepers_their_reserve() {
    [2720, 3314, 3368].into_iter().for_each(run);
}

/// Bug 3510. In these schedules, the newcomer was never sent the tail.
#[test]
fn an_evacuation_asks_its_newcomer_before_full_keepers() {
    [326, 866, 3530].into_iter().for_each(run);
}

/// Among six hosts, the one that the tail is being sent to comes straight back. Says whether the disk is then read and
/// written.
fn serves_after_the_newcomer(reboots: bool, burst: u64) -> bool {
    serves_after_the_newcomer_in(1, reboots, burst)
}

fn serves_after_the_newcomer_in(seed: u64, reboots: bool, burst: u64) -> bool {
    Cluster::simulate(seed, layout(6), async |cluster| {
        let orphan = Orphan::ending_in_burst_of(burst, &cluster).await;
        let trouble = async {
            let (newcomer, machine) = (orphan.spares[0], cluster.machine(orphan.spares[0]));
            let before = machine.received().total_bytes();
            while machine.received().total_bytes() < before + (1 << 20) {
                cluster.sleep(POLL).await;
            }
            if reboots {
                machine.reboot();
            }
            restart(&cluster, newcomer).await;
        };
        join(take_over(&cluster, orphan.roomy[0], WRITES + 1), trouble).await;
        orphan.expect_writes(&cluster, std::iter::empty()).await
            && write_at_once(&open(&cluster, "disk").await, WRITES).await.is_ok()
    })
}

#[test]
fn an_evacuation_outlasts_the_reboot_of_its_newcomer() {
    assert!(serves_after_the_newcomer(true, 0));
}

/// Bug 3302, which showed in about one world in ten.
#[test]
fn a_log_stays_with_a_newcomer_that_has_rebooted_while_its_homes_are_full() {
    assert!(
        (0..80).all(|seed| serves_after_the_newcomer_in(seed, true, 0)),
        "the log has left a keeper with room"
    );
}

// Known issue: bug 220.
#[test]
#[should_panic(expected = "an evacuation can't seat a keeper anew")]
fn the_evacuation_of_a_burst_outlasts_the_reboot_of_its_newcomer() {
    assert!(serves_after_the_newcomer(true, 2 * WRITES), "an evacuation can't seat a keeper anew");
}

#[test]
fn an_evacuation_outlasts_the_restart_of_its_newcomer() {
    assert!(serves_after_the_newcomer(false, 2 * WRITES));
}

/// Four keepers of five lack the tail, but two of those can't vouch for never having had it.
#[test]
fn a_tail_is_not_left_out_on_the_word_of_keepers_that_have_forgotten_it() {
    for are_emptied in [false, true] {
        Cluster::simulate(1, layout(9), async |cluster| {
            let orphan = Orphan::new(&cluster).await;
            for &node in &orphan.roomy {
                if are_emptied {
                    cluster.destroy(node);
                } else {
                    cluster.machine(node).power_cut();
                    cluster.machine(node).drive().restore(&orphan.backups[node]);
                }
            }
            orphan.roomy.iter().chain([&0]).for_each(|&node| cluster.start(node));
            assert!(orphan.expect_writes(&cluster, std::iter::empty()).await);
        });
    }
}

/// Bug 2201. The taker was paused until health was ok without it, and the news of that is held up.
#[test]
fn an_evacuation_by_a_taker_that_has_not_heard_that_it_was_out_stops_no_log() {
    const TAKER: usize = 6;
    for is_power_cut in [true, false] {
        Cluster::simulate(0, Layout { repair_after: secs(60), ..layout(7) }, async |cluster| {
            cluster.server(TAKER).process.pause();
            cluster.machine(TAKER).set_isolated(true);
            cluster.sleep(secs(150)).await;
            let orphan = Orphan::new(&cluster).await;
            cluster.halt_agreement(true);
            cluster.machine(TAKER).set_isolated(false);
            cluster.machine(TAKER).process().unwrap().resume();
            let is_saved = take_over(&cluster, TAKER, WRITES + 1).await;

            cluster.halt_agreement(false);
            if is_power_cut {
                cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                orphan.full.iter().for_each(Drive::mend);
                cluster.nodes().for_each(|node| cluster.start(node));
            }
            let opens = orphan.expect_writes(&cluster, is_saved.then_some(WRITES + 1).into_iter()).await;
            assert!(opens, "the disk is still stopped");
        });
    }
}
