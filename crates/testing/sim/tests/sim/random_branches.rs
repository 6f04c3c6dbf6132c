//! Plain use at random, under so many power cuts that some branch is always beginning or being merged.
//!
//! One request or command is under way at a time, and is repeated until it is done. So every read has one right answer.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Bounds, race};
use kelpie_node::{Handle, Node};
use kelpie_node_api::{CheckOptions, Control, DiskCommand, Error, Exports, Refusal, Volume};
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::Random;

use crate::rig::*;

const SLOTS: usize = 3;
/// Only the first blocks of each slot are used.
const BLOCKS: usize = 96;
const STEPS: u64 = 80;
const DISKS_MAX: usize = 4;
const ATTEMPT: Duration = secs(12);
const PATIENCE: Duration = secs(600);

/// The number in each block that is used.
type Image = Vec<u64>;

#[derive(Clone, Default)]
struct Disk {
    image: Image,
    snapshots: BTreeMap<String, Image>,
    gateway: usize,
}

/// After a pause, gives some blocks of one slot a number. Zero trims them, and the whole slot if they are all of it.
#[derive(Clone)]
struct Edit {
    pause: Duration,
    blocks: Range<usize>,
    number: u64,
}

fn offset_of(index: usize) -> u64 {
    (index / BLOCKS) as u64 * SLOT + (index % BLOCKS * BLOCK) as u64
}

/// From 1 ms to about `2^bits` ms, with each order of magnitude as likely.
fn some_time(random: &Random, bits: u64) -> Duration {
    Duration::from_millis(1 + random.below(2 << random.below(bits)))
}

async fn connect(node: &Rc<Node>, name: &str) -> Option<Handle> {
    node.open(&node.url(name, None).await.ok()?.export).await.ok()
}

async fn read_image(handle: &Handle) -> Option<Image> {
    let mut image = Vec::new();
    for slot in 0..SLOTS as u64 {
        for bytes in handle.read(slot * SLOT, BLOCKS * BLOCK).await.ok()?.concat().chunks(BLOCK) {
            let number = u64::from_le_bytes(bytes.as_chunks().0[0]);
            assert!(bytes == block(number), "wrong answer: garbage in slot {slot}");
            image.push(number);
        }
    }
    Some(image)
}

/// Repeats `work` until it succeeds, on the node `first` and then on any. One that is cut off is left behind.
async fn persist<T: 'static>(
    cluster: &Cluster,
    what: &str,
    first: usize,
    work: impl AsyncFnOnce(Rc<Node>) -> Option<T> + Clone + 'static,
) -> T {
    let (give_up, mut first) = (cluster.rt().now() + PATIENCE, cluster.try_server(first));
    loop {
        let server = match first.take() {
            Some(server) => server,
            None => cluster.any_server().await,
        };
        let work = work.clone();
        let attempt = server.call(async move |node| work(node).await);
        if let Ok(Some(Some(done))) = cluster.rt().timeout(ATTEMPT, attempt).await {
            return done;
        }
        assert!(cluster.rt().now() < give_up, "never done: {what}");
        cluster.sleep(secs(1) / 10).await;
    }
}

async fn command(cluster: &Cluster, disk: &str, command: DiskCommand) {
    let (what, at) = (format!("{disk}: {command:?}"), cluster.random().below(cluster.size() as u64) as usize);
    for _ in 0..100 {
        let name = disk.to_owned();
        let ticket = persist(cluster, &what, at, async move |node| node.ticket(&name).await.ok()).await;
        let (name, command) = (disk.to_owned(), command.clone());
        let work = async move |node: Rc<Node>| match node.execute(&name, command, ticket).await {
            Err(Error::Refused(refusal)) => Some(Err(refusal)),
            outcome => outcome.ok().map(Ok),
        };
        match persist(cluster, &what, at, work).await {
            // These may pass, but a refusal ends its ticket.
            Err(
                Refusal::NoRoomForSnapshot
                | Refusal::InUse { .. }
                | Refusal::MayBeInUse { .. }
                | Refusal::Superseded,
            ) => {}
            outcome => return assert_eq!(outcome, Ok(()), "{what}"),
        }
        cluster.sleep(secs(2)).await;
    }
    panic!("always refused: {what}");
}

async fn edit_and_expect(cluster: &Cluster, name: &str, gateway: usize, edits: Vec<Edit>, expected: &Image) {
    let (export, rt) = (name.to_owned(), cluster.rt());
    let work = async move |node: Rc<Node>| {
        let handle = connect(&node, &export).await?;
        for Edit { pause, blocks, number } in edits {
            rt.sleep(pause).await;
            let offset = offset_of(blocks.start);
            let outcome = match number {
                0 if blocks.len() == BLOCKS => handle.zero(offset, SLOT).await,
                0 => handle.zero(offset, (blocks.len() * BLOCK) as u64).await,
                _ => handle.write(offset, block(number).repeat(blocks.len()).into()).await,
            };
            outcome.ok()?;
        }
        read_image(&handle).await
    };
    let found = persist(cluster, name, gateway, work).await;
    let wrong = (0..found.len()).find(|&index| found[index] != expected[index]);
    assert_eq!(wrong.map(|index| (index, found[index], expected[index])), None, "wrong answer in {name}");
}

async fn expect_all(cluster: &Cluster, name: &str, disk: &Disk) {
    edit_and_expect(cluster, name, disk.gateway, Vec::new(), &disk.image).await;
    for (snapshot, image) in &disk.snapshots {
        edit_and_expect(cluster, &format!("{name}@{snapshot}"), disk.gateway, Vec::new(), image).await;
    }
}

fn some_edit(random: &Random, number: u64) -> Edit {
    let most = *random.pick(&[1, 1, 4, 40, BLOCKS, 4 * BLOCKS]);
    let count = (1 + random.below(most as u64) as usize).min(BLOCKS);
    let start =
        random.below(SLOTS as u64) as usize * BLOCKS + random.below((BLOCKS - count + 1) as u64) as usize;
    let number = if random.below(5) == 0 { 0 } else { number };
    Edit { pause: some_time(random, 9), blocks: start..start + count, number }
}

async fn use_disks(
    cluster: &Cluster,
    random: &Random,
    disks: &mut BTreeMap<String, Disk>,
    names: &RefCell<Vec<String>>,
) {
    for step in 1..=STEPS {
        if disks.is_empty() {
            command(cluster, &format!("d{step}"), DiskCommand::Create { size: SIZE }).await;
            disks.insert(format!("d{step}"), Disk { image: vec![0; SLOTS * BLOCKS], ..Disk::default() });
        }
        names.replace(disks.keys().cloned().collect());
        let (name, has_room) = (random.pick(&names.borrow()).clone(), disks.len() < DISKS_MAX);
        let disk = disks.get_mut(&name).unwrap();
        let snapshots = Vec::from_iter(disk.snapshots.keys().cloned());
        match (random.below(20), (!snapshots.is_empty()).then(|| random.pick(&snapshots).clone())) {
            (0..3, _) => {
                command(cluster, &name, DiskCommand::CreateSnapshot { snapshot: format!("s{step}") }).await;
                disk.snapshots.insert(format!("s{step}"), disk.image.clone());
            }
            (3..5, Some(snapshot)) => {
                disk.snapshots.remove(&snapshot);
                command(cluster, &name, DiskCommand::DeleteSnapshot { snapshot }).await;
            }
            (5, Some(snapshot)) => {
                disk.image = disk.snapshots[&snapshot].clone();
                command(cluster, &name, DiskCommand::Rollback { snapshot }).await;
            }
            (6..8, Some(snapshot)) if has_room => {
                let clone = Disk { image: disk.snapshots[&snapshot].clone(), ..Disk::default() };
                command(cluster, &format!("d{step}"), DiskCommand::Clone { parent: name, snapshot }).await;
                disks.insert(format!("d{step}"), clone);
            }
            (8, _) => {
                for _ in 0..3 {
                    command(cluster, &name, DiskCommand::Flatten).await;
                }
            }
            (9, _) if !has_room => {
                command(cluster, &name, DiskCommand::Delete { with_snapshots: true }).await;
                disks.remove(&name);
            }
            (10, _) => {
                disk.gateway = random.below(cluster.size() as u64) as usize;
                expect_all(cluster, &name, disk).await;
            }
            _ => {
                let edits =
                    Vec::from_iter((0..=random.below(12)).map(|nth| some_edit(random, 100 * step + nth)));
                edits.iter().for_each(|edit| disk.image[edit.blocks.clone()].fill(edit.number));
                edit_and_expect(cluster, &name, disk.gateway, edits, &disk.image).await;
            }
        }
        cluster.sleep(some_time(random, 13)).await;
    }
}

/// Cuts the power of all hosts, of enough for a branch while others go on, or of one. It never returns.
async fn cut_power(cluster: &Cluster, random: &Random, fills_drives: bool) {
    loop {
        cluster.sleep(some_time(random, 15)).await;
        let (first, count) =
            (random.below(cluster.size() as u64) as usize, *random.pick(&[1, 3, 4, 9, 9, 9]));
        let mut nodes = Vec::from_iter(cluster.nodes().cycle().skip(first).take(cluster.size().min(count)));
        // Its writers wake in a branch that has ended, and its copies have to catch up.
        let absentee = cluster.machine(random.below(cluster.size() as u64) as usize);
        let (absence, process) = (random.below(6), absentee.process());
        match absence {
            0 => absentee.set_isolated(true),
            1 => process.iter().for_each(|it| it.pause()),
            2 => absentee.drive().set_latency(secs(0)..=secs(1) / 10),
            _ => {}
        }
        nodes.iter().for_each(|&node| cluster.machine(node).power_cut());
        let late = nodes.pop_if(|_| absence == 3);
        nodes.iter().for_each(|&node| cluster.start(node));
        if absence <= 3 {
            cluster.sleep(some_time(random, 15)).await;
            absentee.set_isolated(false);
            absentee.drive().set_latency(secs(0)..=secs(1) / 2000);
            process.iter().filter(|it| it.is_alive() && it.is_paused()).for_each(|it| it.resume());
            late.inspect(|&node| cluster.start(node));
        }
        if fills_drives && random.below(4) == 0 {
            let room = *random.pick(&[0, 1 << 20, 1 << 30, 1 << 30]);
            let drives = cluster.nodes().map(|node| cluster.machine(node).drive());
            drives.for_each(|drive| drive.set_capacity(drive.used_space() + room));
        }
    }
}

/// Nothing is ever lost, so nothing may say so. It never returns.
async fn keep_checking(cluster: &Cluster, random: &Random, names: impl Fn() -> Vec<String>) {
    loop {
        cluster.sleep(some_time(random, 14)).await;
        for name in names() {
            let check = async move |node: Rc<Node>| node.check_disk(&name, CheckOptions::PLAIN).await;
            if let Some(Ok(report)) = cluster.any_server().await.call(check).await {
                let is_outrun = report.findings.iter().any(|it| it.contains("went with the end of its log"));
                assert!(!is_outrun, "a false alarm: {report:?}");
            }
        }
        // An audit that comes at once.
        cluster.any_server().await.call(async |node| node.check_leaks(true).await).await;
    }
}

fn run(seed: u64) {
    println!("seed {seed}");
    let small = Bounds { snapshots_per_object: 1, pins: 2, ..Bounds::STANDARD };
    let bounds = if seed % 5 < 2 { small } else { Bounds::STANDARD };
    Cluster::simulate(seed, Layout { bounds, ..Layout::of(5 + 3 * (seed % 2) as usize) }, async |cluster| {
        let [random, faults, checks] = [1, 2, 3].map(|nth| Random::new(3 * seed + nth));
        let (mut disks, names) = (BTreeMap::new(), RefCell::default());
        let others = race(
            cut_power(&cluster, &faults, seed % 3 == 2),
            keep_checking(&cluster, &checks, || Vec::clone(&names.borrow())),
        );
        race(use_disks(&cluster, &random, &mut disks, &names), others).await;
        for machine in cluster.nodes().map(|node| cluster.machine(node)) {
            machine.power_cut();
            machine.set_isolated(false);
            machine.drive().set_capacity(1 << 34);
            machine.drive().set_latency(secs(0)..=secs(1) / 2000);
        }
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.sleep(secs(90)).await;
        cluster.until_healthy(RECOVERY).await;
        for (name, disk) in &disks {
            expect_all(&cluster, name, disk).await;
            command(&cluster, name, DiskCommand::Delete { with_snapshots: true }).await;
        }
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn power_cuts_at_any_moment_of_plain_use_lose_nothing_and_leave_nothing() {
    (0..3).for_each(run);
}
