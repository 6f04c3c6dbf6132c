//! What the scripts have in common.

use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use kelpie_node::Node;
use kelpie_node_api::{CheckOptions, ClusterCommand, Control, DiskCommand, ReservationCommand};
use kelpie_sim::{Cluster, Guest, Layout};
use kelpie_sim_env::Filter;

pub const BLOCK: usize = 4096;
pub const SLOT: u64 = 4 << 20;
pub const SIZE: u64 = 1 << 30;
/// Long enough after the last write for a checkpoint to have been made.
pub const QUIET: Duration = secs(4);
/// A guest that still writes after this long has its log follow its gateway.
pub const STAY: Duration = secs(3);
pub const RECOVERY: Duration = secs(120);

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub fn block(number: u64) -> Vec<u8> {
    number.to_le_bytes().repeat(BLOCK / 8)
}

pub async fn read_number(guest: &Guest, offset: u64) -> u64 {
    let bytes = guest.read(offset, BLOCK).await.expect("unreadable");
    let number = u64::from_le_bytes(bytes.as_chunks().0[0]);
    assert!(bytes == block(number), "wrong answer: garbage at {offset}");
    number
}

pub async fn write_block(guest: &Guest, offset: u64, number: u64) {
    guest.write(offset, block(number)).await.unwrap();
}

/// Writes `number` to the first block of each of the first `slots` slots.
pub async fn write_slots(guest: &Guest, slots: u64, number: u64) {
    for slot in 0..slots {
        guest.write(slot * SLOT, block(number)).await.unwrap();
    }
}

/// Stores with so little memory that every map of more than a few blocks is in leaves on the drive.
pub fn with_maps_on_drives(nodes: usize) -> Layout {
    let bounds = kelpie_env::Bounds { store_bytes: 1 << 10, ..kelpie_env::Bounds::STANDARD };
    Layout { bounds, ..Layout::of(nodes) }
}

/// Gives a slot more blocks than a map without leaves has, all like those of [`write_slots`].
pub async fn widen_slot(guest: &Guest, slot: u64, number: u64) {
    for index in 1..40 {
        guest.write(slot * SLOT + index * BLOCK as u64, block(number)).await.unwrap();
    }
}

/// Where both mirrors of every leaf are in `store-data-0`: the pages that have a twin, and aren't a guest's.
pub fn leaves(drive: &kelpie_sim_env::Drive, number: u64) -> Vec<u64> {
    let bytes = drive.read_file("store-data-0").unwrap();
    let has_twin = |page: &[u8]| bytes.chunks(BLOCK).filter(|other| *other == page).count() == 2;
    let is_leaf = |page: &[u8]| page != [0; BLOCK] && page != &block(number)[..] && has_twin(page);
    let offsets = (0..bytes.len()).step_by(BLOCK).filter(|&at| is_leaf(&bytes[at..at + BLOCK]));
    offsets.map(|at| at as u64).collect()
}

pub async fn expect_slots(guest: &Guest, slots: u64, number: u64) {
    for slot in 0..slots {
        assert_eq!(read_number(guest, slot * SLOT).await, number, "wrong answer in slot {slot}");
    }
}

/// Through any node.
pub async fn execute(cluster: &Cluster, disk: &str, command: DiskCommand) {
    let outcome = cluster.any_server().await.execute(disk, command.clone()).await;
    assert_eq!(outcome, Ok(()), "{disk}: {command:?}");
}

pub async fn administer(cluster: &Cluster, command: ClusterCommand) {
    let outcome = cluster.any_server().await.administer(command).await;
    assert_eq!(outcome, Some(Ok(())));
}

/// Creates a disk and attaches it through the node `gateway`.
pub async fn create(cluster: &Cluster, disk: &str, gateway: usize) -> Guest {
    execute(cluster, disk, DiskCommand::Create { size: SIZE }).await;
    cluster.server(gateway).open(disk).await.unwrap()
}

/// Reserves a disk for a new VM at the node `gateway`, ending any earlier reservation. Gives its export.
pub async fn reserve_at(cluster: &Cluster, disk: &str, gateway: usize) -> String {
    let (node, disk) = (cluster.member(gateway).name.clone(), disk.to_owned());
    let command = ReservationCommand::Attach {
        node,
        owner: None,
        socket: None,
        outage: None,
        force: true,
        machine: None,
    };
    let reserve = async move |node: Rc<Node>| node.reserve(&disk, command, node.ticket(&disk).await?).await;
    cluster.server(gateway).call(reserve).await.unwrap().unwrap().unwrap().export
}

pub async fn open_reserved(cluster: &Cluster, disk: &str, gateway: usize) -> Guest {
    let export = reserve_at(cluster, disk, gateway).await;
    cluster.server(gateway).open(&export).await.unwrap()
}

/// Like [`create`], by way of a reservation.
pub async fn create_reserved(cluster: &Cluster, disk: &str, gateway: usize) -> Guest {
    execute(cluster, disk, DiskCommand::Create { size: SIZE }).await;
    open_reserved(cluster, disk, gateway).await
}

/// Ends the reservation at `gateway`, so that URLs open again.
pub async fn release(cluster: &Cluster, disk: &str, gateway: usize) {
    let (node, disk) = (cluster.member(gateway).name.clone(), disk.to_owned());
    let command = ReservationCommand::Detach { node, force: true };
    let detach = async move |node: Rc<Node>| node.reserve(&disk, command, node.ticket(&disk).await?).await;
    cluster.any_server().await.call(detach).await.unwrap().unwrap();
}

/// Cuts a gateway off with `writes` under way, which its keepers never get. Gives them back, still unanswered.
pub async fn isolate_during<F: Future>(cluster: &Cluster, gateway: usize, writes: F) -> Pin<Box<F>> {
    let (machine, mut writes) = (cluster.machine(gateway), Box::pin(writes));
    machine.set_filter(Some(Filter::OutgoingLarge));
    let answer = cluster.rt().timeout(secs(1) / 50, writes.as_mut()).await;
    assert!(answer.is_err(), "wrong answer: a write was answered that no other node has");
    machine.set_isolated(true);
    machine.set_filter(None);
    writes
}

pub async fn snapshot(cluster: &Cluster, disk: &str, name: &str) {
    execute(cluster, disk, DiskCommand::CreateSnapshot { snapshot: name.into() }).await;
}

/// A small inode lives in the checkpoint alone, until a snapshot needs its pages.
pub async fn store_inode(cluster: &Cluster) {
    snapshot(cluster, "disk", "brief").await;
    execute(cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "brief".into() }).await;
    cluster.sleep(2 * QUIET).await;
}

pub async fn open(cluster: &Cluster, export: &str) -> Guest {
    cluster.any_server().await.open(export).await.expect("unreadable")
}

/// The nodes that keep the disk's log, and those that hold its first slot.
pub async fn locate(cluster: &Cluster, disk: &'static str) -> (Vec<usize>, Vec<usize>) {
    let found = cluster.any_server().await.call(async |node| node.locate(disk, 0).await).await;
    let found = found.unwrap().unwrap();
    let indices = |names: &[String]| names.iter().map(|name| cluster.index_of(name)).collect();
    (indices(&found.log_keepers), indices(&found.holders))
}

/// Where the epoch of `via` places a log that follows no gateway, such as a shard of the catalog.
pub async fn homes_of_log(cluster: &Cluster, via: usize, log: kelpie_types::LogId) -> Vec<usize> {
    let view = cluster.server(via).call(async |node| node.view()).await.unwrap();
    view.keepers(log.partition()).into_iter().map(|node| cluster.index_of(&view.name_of(node))).collect()
}

/// Has the disk's log follow the guest's gateway, by zeroing a block. Gives the keepers that it then has.
pub async fn draw_log(cluster: &Cluster, disk: &'static str, guest: &Guest, offset: u64) -> Vec<usize> {
    cluster.sleep(STAY).await;
    guest.zero(offset, BLOCK as u64).await.unwrap();
    cluster.sleep(QUIET).await;
    locate(cluster, disk).await.0
}

pub async fn expect_three_copies(cluster: &Cluster, disk: &'static str) {
    let report =
        cluster.any_server().await.call(async |node| node.check_disk(disk, CheckOptions::PLAIN).await).await;
    let report = report.unwrap().unwrap();
    assert!(report.objects > 0 && report.degraded + report.lost == 0, "missing copies: {report:?}");
}

/// Fills the start of a disk with blocks that all hold `number`, and waits for write-back.
pub async fn fill_mebibytes(cluster: &Cluster, guest: &Guest, mebibytes: u64, number: u64) {
    for nth in 0..mebibytes {
        guest.write(nth << 20, block(number).repeat(256)).await.unwrap();
    }
    cluster.sleep(2 * QUIET).await;
}

/// Flips a bit in the last block of a node's store that holds `number`.
pub fn rot_block(cluster: &Cluster, node: usize, number: u64) {
    let drive = cluster.machine(node).drive();
    let page = drive.read_file("store-data-0").unwrap().chunks(BLOCK).rposition(|page| page == block(number));
    drive.flip_bit_at("store-data-0", (page.expect("the node has the block") * BLOCK) as u64);
}

/// Flips a bit in the first record of a keeper's files that holds `number`.
pub fn damage_first_record_of(drive: &kelpie_sim_env::Drive, number: u64) {
    let wanted = block(number);
    let find = |name: String| Some((drive.find_in_payload(&name, &wanted)?, name));
    let (offset, file) =
        drive.files().into_iter().filter(|it| it.starts_with("wal-")).find_map(find).unwrap();
    drive.flip_bit_at(&file, offset);
}
