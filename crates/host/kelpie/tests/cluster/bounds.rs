//! Guests, operators and peers that ask for more than a node can give. See docs/internals/bounds.md.

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kelpie_client::{Client, ClientError, Key};
use kelpie_env::{Address, Bounds, Lane, Local, NetError, Network, Rt};
use kelpie_node_api::DiskCommand;
use kelpie_os::{Keyring, PeerNetwork, Secret};
use kelpie_types::{ClusterId, Coverage, DiskId, NodeId, ObjectId, Position, Slot, codec};

use crate::data_path::peak_memory;
use crate::harness::nbd::Command;
use crate::harness::*;

/// What makes the kernel forget the peak of a process's memory.
const RESET_PEAK: &str = "5";

fn secret(cluster: &Cluster) -> Secret {
    Secret::parse(&fs::read_to_string(cluster.path("secret")).unwrap()).unwrap()
}

/// Something that has the cluster's secret, and calls nodes as no node would.
struct Impostor {
    network: Rc<PeerNetwork>,
    addresses: Vec<Address>,
}

struct Identity {
    address: Address,
    cluster: ClusterId,
    node: NodeId,
}

impl Impostor {
    fn new(rt: &Rt, cluster: &Cluster) -> Self {
        let addresses = cluster.all().into_iter().map(|node| cluster.flag(node, "listen").into()).collect();
        Self { network: PeerNetwork::new(rt.clone(), &Keyring::new(&secret(cluster))), addresses }
    }

    /// Any reply of the membership protocol begins with its sender's cluster, a flag, its epoch, its era, a contender and its id.
    async fn identify(&self, node: usize) -> Identity {
        let address = self.addresses[node].clone();
        let reply = self.network.call(&address, Lane::Control, vec![0].into()).await.unwrap();
        let ((cluster, _, _, _, node), _) =
            codec::decode_prefix::<(Option<ClusterId>, bool, [u64; 3], Option<Address>, NodeId)>(&reply)
                .unwrap();
        Identity { address, cluster: cluster.unwrap(), node }
    }

    fn call(&self, to: &Identity, kind: u8, body: &[u8]) -> Local<'static, Result<Bytes, NetError>> {
        let (epoch, from, call_id) = (kelpie_types::EpochId::default(), NodeId(0), None::<u64>);
        let newest_format = kelpie_membership::Release::this().newest_format;
        let header = codec::encode(&(kind, to.cluster, epoch, from, to.node, call_id, newest_format));
        self.network.call(&to.address, Lane::Control, [&header, body].concat().into())
    }
}

/// Runs commands through the API, many at once, since a process for each would take minutes.
fn execute_all(cluster: &Cluster, commands: Vec<(String, DiskCommand)>) -> Vec<Result<(), ClientError>> {
    let client = Client::new(cluster.flag(0, "api"), Key::new(secret(cluster).reveal().as_bytes()));
    kelpie_os::run(async |_| {
        let outcomes =
            stream::iter(commands).map(async |(disk, command)| client.change(&disk, command).await);
        outcomes.buffer_unordered(64).collect().await
    })
}

#[track_caller]
fn assert_some_refused(outcomes: Vec<Result<(), ClientError>>, expected: usize) {
    let errors: Vec<_> = outcomes.into_iter().filter_map(Result::err).collect();
    assert!(errors.iter().all(|error| error.refusal().is_some()), "{errors:?}");
    assert_eq!(errors.len(), expected, "{errors:?}");
}

/// Long enough for the largest checkpoint that names can make.
fn long_name(number: usize) -> String {
    format!("{number:0128}")
}

#[test]
fn deleting_one_of_a_thousand_snapshots_of_many_changing_objects_harms_no_node() {
    const OBJECTS: usize = 128;
    // With three nodes, each holds every object. One disk's slots stay within one page of its inode.
    let cluster = Cluster::plan(3, &[("cache-size", "256M")]).launch();
    cluster.run(&format!("disk create vm --size {}", OBJECTS * OBJECT));
    let (mut client, data) = (cluster.connect_reserved(0, "vm"), pattern(BLOCK));
    let mut write_everywhere = |block: usize| {
        for object in 0..OBJECTS {
            client.send(Command::Write, object * OBJECT + block * BLOCK, BLOCK, &data).unwrap();
        }
        (0..OBJECTS).for_each(|_| _ = client.receive().unwrap());
    };
    // So many separate runs that what a snapshot needs of an object takes a whole bitmap to say.
    (0..40).for_each(|run| write_everywhere(2 * run));
    for snapshot in 0..1024 {
        write_everywhere(0);
        cluster.run(&format!("snapshot create vm@s{snapshot}"));
    }
    cluster.await_checkpoints();

    let before = cluster.total("objects");
    cluster.run("snapshot delete vm@s500");
    until("its inode to be freed", || cluster.total("objects"), |&now| now < before);
    until("its blocks to be freed", || cluster.run("check"), |report| report["leaked"] == 0);
    assert_same(&cluster.connect(1, "vm@s501").read(0, BLOCK).unwrap(), &data, "the next snapshot");
}

#[test]
fn a_disk_at_its_limit_of_snapshots_refuses_more_and_survives_a_takeover() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    let limit = Bounds::STANDARD.snapshots;
    let snapshot = |number| ("vm".into(), DiskCommand::CreateSnapshot { snapshot: long_name(number) });
    assert_some_refused(execute_all(&cluster, (0..limit + 10).map(snapshot).collect()), 10);
    cluster.try_run("snapshot create vm@more").exits(1).says(&format!("{limit} snapshots"));

    cluster.await_checkpoints();
    cluster.kill(&cluster.all());
    cluster.revive(&cluster.all());
    cluster.await_ok();
    cluster.assert_holds(1, &format!("vm@{}", long_name(7)), &image);

    // All the snapshots take 2.5 MB, and the newest 128 of them 20 KB.
    let before = cluster.total("checkpoint_bytes_total");
    cluster.connect(0, "vm").write(0, &pattern(BLOCK)).unwrap();
    cluster.await_checkpoints();
    let written = cluster.total("checkpoint_bytes_total") - before;
    assert!((1..100_000).contains(&written), "one write's checkpoints took {written} bytes");
    cluster.run(&format!("snapshot delete vm@{}", long_name(7)));
    cluster.run("snapshot create vm@more");
    cluster.run("disk delete vm --with-snapshots");
}

#[test]
fn a_full_catalog_shard_refuses_new_disks_and_survives_a_takeover() {
    let mut cluster = Cluster::start(3);
    let limit = Bounds::STANDARD.disks_per_shard;
    let is_in_first_shard = |name: &String| xxhash_rust::xxh3::xxh3_64(name.as_bytes()).is_multiple_of(16);
    let names: Vec<_> = (0..).map(long_name).filter(is_in_first_shard).take(limit + 11).collect();
    let create = DiskCommand::Create { size: MIB as u64 };
    let creates = names[1..].iter().map(|name| (name.clone(), create.clone())).collect();
    assert_some_refused(execute_all(&cluster, creates), 10);
    let one_more = format!("disk create {} --size 1M", names[0]);
    cluster.try_run(&one_more).exits(1).says(&format!("{limit} disks"));

    // The shard's owner is among them, whichever it is.
    for node in cluster.all() {
        cluster.stop(node);
        cluster.revive(&[node]);
    }
    cluster.await_ok();
    assert_eq!(cluster.names("disk list").len(), limit);
    cluster.run(&format!("disk delete {}", names[1]));
    until("its place to be free", || cluster.try_run(&one_more), |outcome| outcome.code == Some(0));
}

/// A node that joins a fleet is asked by every other to fetch eight objects, and they ask again each
/// time that they give up. Here the test stands in for those others.
#[test]
fn a_node_that_hundreds_ask_to_fetch_keeps_its_idle_client_and_answers_control_calls() {
    const FETCH: u8 = 36;
    let mut cluster = Cluster::start(6);
    let mut image = cluster.fill("vm", MIB);
    let mut client = cluster.connect(0, "vm");
    kelpie_os::run(async |rt| {
        let peers: Vec<_> = (0..12).map(|_| Impostor::new(&rt, &cluster)).collect();
        let (target, source) = (peers[0].identify(0).await, peers[0].identify(5).await);
        // Fetches from it take seconds each, so the rest queue.
        cluster.freeze(&[5]);
        let fetch = |slot: u32| {
            let object = ObjectId { birth: Position(1), ..ObjectId::first_in(DiskId(1 << 40), Slot(slot)) };
            let (coverage, is_urgent) = (Coverage::up_to(Position(1)), false);
            let body = codec::encode(&(object, coverage, source.node, is_urgent));
            peers[slot as usize % peers.len()].call(&target, FETCH, &body)
        };
        let calls: Vec<_> = (0..10_000).map(fetch).collect();
        rt.sleep(Duration::from_secs(2)).await;

        assert_eq!(cluster.via(1, "status")["nodes"][0]["reporting"], true, "n0 doesn't answer");
        assert!(cluster.try_connect(1, "vm").is_err(), "the disk was taken from its client");
        let reached = |bound| cluster.metric(0, &format!("bounds_reached_total{{bound=\"{bound}\"}}"));
        assert!(reached("long_calls") > 9000, "the backlog isn't bounded");
        drop(calls);
        while !cluster.metrics(0).contains("cancelled_calls") {
            rt.sleep(Duration::from_millis(100)).await;
        }
    });
    image.scribble(&mut client, 0, BLOCK);
    assert_same(&client.read_all(), &image, "the disk");
}

#[test]
fn trims_that_each_spare_a_block_of_their_slot_stay_within_the_memory_bound() {
    const SLOTS: usize = 128;
    let mut cluster = Cluster::plan(3, &[("cache-size", "4M")]).launch();
    cluster.run("disk create vm --size 1G");
    let (mut client, data) = (cluster.connect_reserved(1, "vm"), pattern(OBJECT));
    (0..SLOTS).for_each(|slot| client.write(slot * OBJECT, &data).unwrap());
    drop(client);
    cluster.await_checkpoints();
    // Afresh, so that its allocator has no spare memory to hide the trims' in.
    cluster.stop(0);
    // Huge pages would round what each of its threads takes up to 2 MiB, and a few of those are the whole limit.
    cluster.environment.push(("MIMALLOC_ALLOW_THP", "0"));
    cluster.revive(&[0]);
    cluster.await_ok();

    let mut client = cluster.connect_reserved(0, "vm");
    fs::write(format!("/proc/{}/clear_refs", cluster.pid(0)), RESET_PEAK).unwrap();
    let before = peak_memory(&cluster, 0);
    (0..SLOTS).for_each(|slot| client.trim(slot * OBJECT + BLOCK, OBJECT - BLOCK).unwrap());
    cluster.await_checkpoints();
    // The kernel's count is rough, so a peak that was just reset can fall.
    let growth = peak_memory(&cluster, 0).saturating_sub(before);
    println!("the gateway grew by {growth} bytes");
    assert!(growth <= 8 * MIB, "the gateway grew by {growth} bytes");
    let expected = [&data[..BLOCK], &[0; BLOCK]].concat();
    assert_same(&client.read((SLOTS - 1) * OBJECT, 2 * BLOCK).unwrap(), &expected, "a trimmed slot");
}

#[test]
fn a_log_that_cannot_be_replayed_stops_its_disk_and_no_node() {
    let mut cluster = Cluster::start(5);
    let (image, neighbour) = (cluster.fill("vm", MIB), cluster.fill("neighbour", MIB));
    cluster.run("snapshot create vm@base");
    cluster.run("disk clone vm@base clone");
    // For a while, one node writes as another release might.
    cluster.stop(0);
    cluster.environment.push(("KELPIE_SABOTAGE", "GarbleDiskCheckpoints"));
    cluster.revive(&[0]);
    cluster.await_ok();
    let mut client = cluster.connect(0, "vm");
    client.write(0, &pattern(BLOCK)).unwrap();
    cluster.await_checkpoints();
    cluster.kill(&[0]);
    cluster.environment.clear();
    cluster.revive(&[0]);

    let expect_stopped = |cluster: &Cluster| {
        for node in cluster.all() {
            let refusal = cluster.try_connect(node, "vm").err().expect("a stopped disk can't be opened");
            assert!(refusal.contains("stopped"), "{refusal}");
        }
        let complaint = "disk vm is stopped, because its checkpoint can't be decoded";
        cluster.await_status(complaint, |status| status["problems"].to_string().contains(complaint));
        cluster.assert_holds(1, "neighbour", &neighbour);
        cluster.assert_holds(2, "clone", &image);
    };
    expect_stopped(&cluster);
    let logs = || cluster.all().into_iter().map(|node| cluster.log(node)).collect::<String>();
    until("a log to name it", logs, |logs| {
        logs.lines().any(|line| line.contains("is stopped") && line.contains("vm"))
    });
    cluster.kill(&cluster.all());
    cluster.revive(&cluster.all());
    expect_stopped(&cluster);

    cluster.try_run("disk delete vm").exits(1).says("--with-snapshots");
    cluster.try_run("disk delete vm --with-snapshots").exits(1).says("first delete clone");
    cluster.run("disk delete clone");
    cluster.run("disk delete vm --with-snapshots");
    assert_eq!(cluster.names("disk list"), ["neighbour"]);
    cluster.assert_heals(&[("neighbour", &neighbour)]);
    cluster.await_three_copies_and_no_more();
}

/// Each is well encoded, and used to reach an assertion or an overflow.
#[test]
fn a_peer_that_sends_absurd_requests_aborts_no_node() {
    const CATALOG: u8 = 50;
    const DISK: u8 = 51;
    let cluster = Cluster::start(3);
    let image = cluster.fill("vm", MIB);
    let disk = number(&cluster.run("disk show vm")["id"]) as u64;
    let long = "x".repeat(100_000);
    let summary = (&long, 0u64, 512u64, false, None::<()>, 0u64, Vec::<String>::new());
    // Enums are their variants' numbers: a change that reserves, and commands that snapshot and resize.
    let requests = [
        (CATALOG, codec::encode(&(0u64, 3u8, 0u8, summary))),
        (DISK, codec::encode(&(disk, 1u8, 1u64, 0u64, 2u8, &long, 0u64, None::<()>, false))),
        (DISK, codec::encode(&(disk, 1u8, 2u64, 0u64, 0u8, u64::MAX, None::<()>, false))),
        (DISK, codec::encode(&(disk, 1u8, 4u64, u64::MAX, 2u8, "from the future", 0u64, None::<()>, false))),
        // This one is sane, and shows that the others get as far as they are meant to.
        (DISK, codec::encode(&(disk, 1u8, 3u64, 0u64, 2u8, "sane", 0u64, None::<()>, false))),
    ];
    kelpie_os::run(async |rt| {
        let peer = Impostor::new(&rt, &cluster);
        for node in cluster.all() {
            let target = peer.identify(node).await;
            for (kind, body) in &requests {
                peer.call(&target, *kind, body).await.unwrap();
            }
        }
    });
    assert_eq!(number(&cluster.run("disk show vm")["size"]), MIB);
    assert_eq!(cluster.names("snapshot list vm"), ["sane"]);
    cluster.assert_heals(&[("vm", &image)]);
}

/// It looks like a reserved export, of a disk that has never been made.
fn made_up_export(number: usize) -> String {
    format!("_{:x}-{:032x}", (1 << 40) + number, 7)
}

/// Asks for the export by the old option `EXPORT_NAME`, and doesn't wait for the answer.
fn begin_open(cluster: &Cluster, export: &str) -> TcpStream {
    let mut stream = TcpStream::connect(cluster.flag(0, "nbd")).unwrap();
    stream.read_exact(&mut [0; 18]).unwrap();
    let length = (export.len() as u32).to_be_bytes();
    stream.write_all(&[b"\0\0\0\x03IHAVEOPT\0\0\0\x01", &length[..], export.as_bytes()].concat()).unwrap();
    stream
}

#[test]
fn an_export_of_a_disk_that_was_never_made_is_refused_as_unknown() {
    let cluster = Cluster::start(3);
    let ended = cluster.try_connect(0, "_nonsense").err().unwrap();
    assert_eq!(cluster.try_connect(0, &made_up_export(0)).err(), Some(ended));
}

#[test]
fn strangers_who_open_exports_in_an_outage_take_little_memory_and_none_once_they_have_gone() {
    const STRANGERS: usize = 900;
    let mut cluster = Cluster::start(3);
    cluster.freeze(&[1, 2]);
    let descriptors = || fs::read_dir(format!("/proc/{}/fd", cluster.pid(0))).unwrap().count();
    fs::write(format!("/proc/{}/clear_refs", cluster.pid(0)), RESET_PEAK).unwrap();
    let (memory_before, descriptors_before) = (peak_memory(&cluster, 0), descriptors());

    let began = std::time::Instant::now();
    let strangers: Vec<_> =
        (0..STRANGERS).map(|number| begin_open(&cluster, &made_up_export(number))).collect();
    strangers.iter().for_each(|stream| stream.shutdown(Shutdown::Both).unwrap());
    until("their connections to be closed", descriptors, |&now| now < descriptors_before + STRANGERS / 10);
    assert!(began.elapsed() < kelpie_node_api::PATIENCE, "their opens ran until they timed out");
    let growth = peak_memory(&cluster, 0).saturating_sub(memory_before);
    assert!(growth < STRANGERS * (64 << 10), "the node grew by {growth} bytes");
}
