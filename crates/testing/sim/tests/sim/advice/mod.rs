//! Every piece of advice that a status can give is followed, as it is printed, until health is `ok`. Then the disk is read.

mod anchors;
mod data;
mod false_alarms;
mod histories;
mod missing_hosts;
mod upkeep;

use std::cell::RefCell;
use std::collections::BTreeSet;

use kelpie_node_api::{
    Advice, CheckOptions, CheckReport, ClusterCommand, Control, DiskCommand, Health, Stakes, Status,
};
use kelpie_sim::{Cluster, Layout};

use crate::resuming::{cut_power, start, status};
use crate::rig::*;

thread_local! {
    /// The kinds of advice that this thread's test has been given.
    static GIVEN: RefCell<BTreeSet<&'static str>> = RefCell::default();
}

/// Makes a test of each scenario, which fails unless it is given all the advice that is listed for it.
macro_rules! followed {
    ($($(#[$attribute:meta])* $module:ident::$scenario:ident: $($kind:ident)+,)*) => {
        fn kind_of(advice: Advice) -> &'static str {
            match advice {
                $($(Advice::$kind { .. } => stringify!($kind),)+)*
            }
        }

        $($(#[$attribute])*
        #[test]
        fn $scenario() {
            $module::$scenario();
            let given = GIVEN.take();
            $(assert!(given.contains(stringify!($kind)), "{} was never advised", stringify!($kind));)+
        })*
    };
}

followed! {
    missing_hosts::resuming: Resume ResumeWithoutMargin,
    missing_hosts::resuming_with_half_the_hosts: ResumeWithoutHosts,
    missing_hosts::removing: Remove,
    missing_hosts::removing_an_emptied_sole_voter: RemoveOldFolders,
    missing_hosts::admitting_a_third_empty_folder: MountOldFolder,
    missing_hosts::giving_up_three_hosts: AcceptLostKeepers AcceptLostVoters,
    missing_hosts::giving_up_three_emptied_voters: AcceptEmptiedVoters,
    histories::confirming_the_voters: ConfirmVoters,
    histories::emptying_the_folders_of_a_drill: EmptyContender,
    histories::confirming_a_removal_that_few_remember: ConfirmDisputedHistory,
    histories::confirming_the_newest_epoch: ConfirmNewestEpoch,
    histories::ending_a_held_removal: EndHeldRemoval,
    histories::keeping_one_of_two_histories: KeepHistory,
    histories::stopping_hosts_that_were_given_up: YieldOrConfirm StopWrongSide,
    anchors::setting_the_anchor: SetAnchor,
    anchors::mending_an_anchor: MendAnchor,
    data::seeing_to_a_lost_block: SeeToLostData CheckDamage,
    data::seeing_to_hosts_that_went_out_with_the_last_copies: BringBackLastCopies,
    data::repairing_damage: RepairDamage,
    data::checking_an_unsurveyed_disk: CheckUnsurveyed,
    #[cfg(feature = "sabotage")]
    data::running_the_writers_release: RunWritersRelease,
    data::deleting_a_disk_whose_list_of_snapshots_is_gone: DeleteRuinedDisk,
    data::giving_up_a_drive: GiveUpDrive,
    upkeep::resuming_recovery_and_scrubbing: ResumeRecovery ResumeScrubbing,
    upkeep::replacing_a_drive: ReplaceDrive,
    upkeep::replacing_a_data_drive: ReplaceDataDrive,
    upkeep::replacing_a_log_device: ReplaceLogDevice,
    upkeep::restarting_a_keeper_with_rot: RestartAlone,
    upkeep::making_room: MakeRoom,
    upkeep::making_room_for_logs: MakeRoomForLogs,
    upkeep::adding_racks: AddRacks,
    upkeep::setting_the_name: SetName,
    upkeep::setting_the_host: SetHost ChooseHost,
    upkeep::installing_the_release: InstallRelease,
    upkeep::relieving_busy_hosts: CheckCpu,
    upkeep::mending_the_network: CheckLinks CheckUdp CheckFirewall,
}

const SLOTS: u64 = 4;

/// The whole of "disk". Each slot begins with a block of its own number, counted on from `first`.
fn image(first: u64) -> Vec<u8> {
    let mut image = vec![0; (SLOTS * SLOT) as usize];
    image
        .chunks_mut(SLOT as usize)
        .zip(first..)
        .for_each(|(slot, it)| slot[..BLOCK].copy_from_slice(&block(it)));
    image
}

async fn save(cluster: &Cluster, via: usize, first: u64) {
    let guest = cluster.server(via).open("disk").await.unwrap();
    for slot in 0..SLOTS {
        write_block(&guest, slot * SLOT, first + slot).await;
    }
    cluster.sleep(3 * QUIET).await;
}

/// The script finds "disk" with the image from 1.
fn with_disk(seed: u64, layout: Layout, script: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(seed, layout, async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SLOTS * SLOT }).await;
        save(&cluster, 0, 1).await;
        script(&cluster).await;
    });
}

/// The same, and it must leave that as it was, in a cluster that becomes healthy.
fn harmlessly(layout: Layout, script: impl AsyncFnOnce(&Cluster)) {
    with_disk(0, layout, async |cluster| {
        script(cluster).await;
        expect_ok_with(cluster, &image(1)).await;
    });
}

async fn expect_ok_with(cluster: &Cluster, image: &[u8]) {
    cluster.sleep(QUIET).await;
    cluster.until_healthy(2 * RECOVERY).await;
    let guest = open(cluster, "disk").await;
    for (mebibyte, expected) in (0..).zip(image.chunks(1 << 20)) {
        assert!(
            guest.read(mebibyte << 20, 1 << 20).await.unwrap() == expected,
            "wrong answer in MiB {mebibyte}"
        );
    }
}

async fn said(cluster: &Cluster, via: usize) -> String {
    let Status { problems, warnings, .. } = status(cluster, via).await;
    [problems, warnings].concat().join("\n")
}

/// Waits until the node's status gives just this advice.
async fn told(cluster: &Cluster, via: usize, advice: Advice<'_>) {
    let (give_up, mut last) = (cluster.rt().now() + RECOVERY, String::new());
    while !last.contains(&advice.to_string()) {
        assert!(cluster.rt().now() < give_up, "{advice:?} isn't in: {last}");
        cluster.sleep(secs(1)).await;
        if cluster.try_server(via).is_some() {
            last = said(cluster, via).await;
        }
    }
    GIVEN.with_borrow_mut(|given| given.insert(kind_of(advice)));
}

async fn expect_no_warning(cluster: &Cluster) {
    cluster.sleep(secs(30)).await;
    assert_eq!(cluster.until_healthy(RECOVERY).await.warnings, [""; 0]);
}

async fn run(cluster: &Cluster, via: usize, command: ClusterCommand) {
    let outcome = cluster.server(via).administer(command.clone()).await;
    assert_eq!(outcome, Some(Ok(())), "{command:?}, after: {}", said(cluster, via).await);
}

async fn stakes(cluster: &Cluster, via: usize, nodes: &str) -> Stakes {
    let nodes = arguments(nodes);
    cluster.server(via).call(async move |node| node.stakes(&nodes).await).await.unwrap().unwrap()
}

/// Adds `--yes` only if the command asks for that, and lists no last copies.
async fn remove(cluster: &Cluster, via: usize, nodes: &str) {
    let stakes = stakes(cluster, via, nodes).await;
    assert_eq!(stakes.last_copies, []);
    run(cluster, via, ClusterCommand::Remove { nodes: arguments(nodes), yes: !stakes.is_harmless() }).await;
}

async fn check(cluster: &Cluster, options: CheckOptions) -> CheckReport {
    let server = cluster.any_server().await;
    server.call(async move |node| node.check_disk("disk", options).await).await.unwrap().unwrap()
}

fn arguments(nodes: &str) -> Vec<String> {
    nodes.split_whitespace().map(String::from).collect()
}

async fn empty(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|&node| cluster.destroy(node));
    start(cluster, nodes).await;
}

fn quick_to_repair(nodes: usize) -> Layout {
    Layout { repair_after: secs(10), ..Layout::of(nodes) }
}
