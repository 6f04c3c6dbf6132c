//! Keepers and nothing else, for races that a whole cluster seldom runs into.

mod consent;
mod short_path;
mod undone;

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Local, Message, Service};
use kelpie_epoch::{Epoch, Member, State, View};
use kelpie_peers::{Membership, Peers};
use kelpie_sim_env::{Machine, Process, World};
use kelpie_types::{Incarnation, Life, LogId, NodeId};
use kelpie_wal::Wal;
use tokio::sync::watch;

use crate::poll::Purpose;
use crate::{Keeper, Logs, Payload, Writer};

const LOG: LogId = LogId(256);
const SLOW: Duration = Duration::from_millis(300);

struct Node {
    machine: Machine,
    process: Process,
    keeper: Rc<Keeper>,
    logs: Logs,
}

struct Serving(Peers);

impl Service for Serving {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        self.0.handle(request)
    }

    fn take(&self, request: &Bytes, reply_to: kelpie_env::ReplyTo) -> Result<(), kelpie_env::ReplyTo> {
        self.0.take(request, reply_to)
    }
}

/// Epochs reach every node at once, and none moves.
struct Static;

impl Membership for Static {
    fn heard_of(&self, _: kelpie_types::EpochId, _: &Address) {}

    fn moved_to(&self, _: NodeId) -> Option<Address> {
        None
    }
}

pub(crate) fn member(index: u64) -> Member {
    Member {
        id: NodeId(index),
        life: Life(index),
        keeper_incarnation: Incarnation::default(),
        voter_incarnation: Incarnation::default(),
        name: format!("n{index}"),
        address: format!("n{index}:1").as_str().into(),
        host: format!("h{index}"),
        rack: "r".into(),
        weight: 1,
        auto_weight: 1,
        state: State::Up,
        draining: false,
        maintenance: false,
        sickness: None,
        damage_reports: 0,
        nbd_hash: 0,
        placed_in: 0,
    }
}

struct Rig {
    world: World,
    views: watch::Sender<Rc<View>>,
    nodes: Vec<Node>,
}

impl Rig {
    fn new(seed: u64) -> (Self, Writer) {
        Self::of(5, seed)
    }

    /// Node 0 is the writer.
    fn of(nodes: u64, seed: u64) -> (Self, Writer) {
        let members: Vec<_> = (0..nodes).map(member).collect();
        let views = watch::Sender::new(View::new(Epoch { members: members.clone(), ..Epoch::default() }));
        let mut rig = Self { world: World::new(seed), views, nodes: Vec::new() };
        for member in members {
            let node = rig.boot(rig.world.machine(member.address), member.id, member.life);
            rig.nodes.push(node);
        }
        let logs = rig.nodes[0].logs.clone();
        let writer = rig.on(0, async move {
            logs.create(LOG, Bytes::new()).await.unwrap();
            logs.take_over(LOG, async || true).await.unwrap().0
        });
        rig.world.run_for(Duration::from_secs(1));
        (rig, writer)
    }

    fn boot(&self, machine: Machine, node: NodeId, life: Life) -> Node {
        let process = machine.boot();
        let env = process.env();
        let opening = process.spawn(Wal::open(env.rt.clone(), env.folder, env.run_dir.marker("wal")));
        let (wal, recovered) = self.world.run(opening).unwrap().unwrap();
        wal.begin_stamping();
        let peers = Peers::new(env.rt, node, env.network, self.views.subscribe(), Static);
        process.serve(Rc::new(Serving(peers.clone())));
        self.next_epoch(|members| members[node.0 as usize].keeper_incarnation = recovered.incarnation);
        let keeper =
            Keeper::start(peers.clone(), life, wal, recovered, |_, _| crate::Claim::Free, false, || false);
        Node { machine, process, keeper, logs: Logs::new(peers, life) }
    }

    fn on<T: 'static>(&self, node: usize, work: impl Future<Output = T> + 'static) -> T {
        self.world.run(self.nodes[node].process.spawn(work)).unwrap()
    }

    fn next_epoch(&self, change: impl FnOnce(&mut [Member])) {
        let mut epoch = Epoch::clone(&self.views.borrow());
        epoch.number += 1;
        change(&mut epoch.members);
        self.views.send_replace(View::new(epoch));
    }
}

/// The record commits without the late keeper, which is then the only place for its third copy.
#[test]
fn restoring_copies_notices_a_late_answer_to_an_ordinary_append() {
    for late in 1..5 {
        let (rig, writer) = Rig::new(0);
        // With nothing else to copy, no other answer can wake the writer.
        let writer = rig.on(0, async move {
            writer.checkpoint(writer.last(), Bytes::new(), false).await.unwrap();
            writer
        });
        rig.world.run_for(SLOW);
        rig.nodes[late].machine.drive().set_latency(SLOW..=SLOW);
        let writer = rig.on(0, async move {
            writer.commit(writer.append(Payload::default())).await.unwrap();
            writer
        });
        rig.next_epoch(|members| {
            (1..5).filter(|&node| node != late).take(2).for_each(|node| members[node].state = State::Down)
        });
        rig.world.run_for(10 * SLOW);
        assert!(writer.is_settled(), "the writer is still waiting for n{late}");
    }
}

#[test]
fn a_keeper_retires_only_for_a_roster_that_a_power_cut_would_leave() {
    let (mut rig, _writer) = Rig::new(0);
    rig.nodes[..4].iter().for_each(|node| node.machine.drive().set_latency(SLOW..=SLOW));
    rig.next_epoch(|members| members[4].draining = true);
    let (keeper, logs) = (rig.nodes[4].keeper.clone(), rig.nodes[4].logs.clone());
    let rt = logs.rt().clone();
    let retirement = async move { while !keeper.retire_if_left_out(&logs, LOG).await {} };
    rig.on(4, async move { rt.timeout(100 * SLOW, retirement).await }).expect("it never retired");

    rig.nodes.iter().for_each(|node| node.machine.power_cut_losing_all());
    for index in 0..4 {
        let machine = rig.nodes[index].machine.clone();
        rig.nodes[index] = rig.boot(machine, NodeId(index as u64), Life(index as u64));
    }
    let logs = rig.nodes[0].logs.clone();
    let roster = rig.on(0, async move { logs.poll(LOG, Purpose::Look).await.roster }).unwrap();
    assert!(!roster.nodes().contains(&NodeId(4)), "the retired keeper is needed again");
}

#[test]
fn a_pointer_is_dropped_only_once_no_former_peer_is_left_behind_and_never_by_a_home() {
    let (rig, writer) = Rig::of(30, 0);
    let view = rig.views.borrow().clone();
    let (homes, near) = (view.keepers(LOG.partition()), view.keepers_near(NodeId(0)).unwrap());
    let node = |id: NodeId| &rig.nodes[id.0 as usize];
    let keeps_pointer = |id: NodeId| {
        let keeper = node(id).keeper.clone();
        rig.on(id.0 as usize, async move { keeper.drop_needless_pointer(LOG).await });
        node(id).keeper.disk_log_below(LogId(0)).is_some()
    };
    writer.follow_this_node();
    rig.world.run_for(Duration::from_secs(1));
    assert!(homes.iter().chain(&near).all(|&id| keeps_pointer(id)));

    let leavers: Vec<_> = near[1..].iter().copied().filter(|id| !homes.contains(id)).collect();
    let (straggler, retired) = (leavers[0], leavers[1]);
    node(straggler).machine.set_isolated(true);
    assert!(writer.go_home());
    rig.world.run_for(Duration::from_secs(10));
    assert!(writer.is_settled() && keeps_pointer(retired), "it did without the straggler's answer");
    node(straggler).machine.set_isolated(false);
    rig.world.run_for(Duration::from_secs(10));
    assert!(keeps_pointer(retired), "the straggler still takes it for a keeper");

    let (keeper, logs) = (node(straggler).keeper.clone(), node(straggler).logs.clone());
    assert!(rig.on(straggler.0 as usize, async move { keeper.retire_if_left_out(&logs, LOG).await }));
    assert!(leavers.iter().all(|&id| !keeps_pointer(id)));
}

/// For a second, one log floods drives of 256 MiB/s while another makes lone appends of these lengths in turn.
/// Gives the ninth decile of their waits, and the bytes of the flood.
fn appends_beside_bulk(lengths: &'static [usize]) -> (Duration, u64) {
    let (rig, quiet) = Rig::new(0);
    rig.nodes.iter().for_each(|node| node.machine.drive().set_bandwidth(256 << 20));
    let (logs, other) = (rig.nodes[0].logs.clone(), LogId(LOG.0 + 1));
    let (mut waits, bulk_bytes) = rig.on(0, async move {
        logs.create(other, Bytes::new()).await.unwrap();
        let (busy, rt) = (logs.take_over(other, async || true).await.unwrap().0, logs.rt());
        let payload = |length| Payload { head: Bytes::new(), body: vec![0; length].into() };
        let (large, mut waits) = (payload(128 << 10), Vec::new());
        let flood = async {
            loop {
                let last = (0..64).map(|_| busy.append(large.clone())).last().unwrap();
                busy.commit(last).await.unwrap();
                busy.checkpoint(last, Bytes::new(), false).await.unwrap();
            }
        };
        let trickle = async {
            // By then the keepers' files have grown to their size.
            rt.sleep(Duration::from_secs(2)).await;
            let (before, end) = (busy.committed(), rt.now() + Duration::from_secs(1));
            while rt.now() < end {
                let began = rt.now();
                quiet.commit(quiet.append(payload(lengths[waits.len() % lengths.len()]))).await.unwrap();
                waits.push(rt.now() - began);
                rt.sleep(Duration::from_millis(5)).await;
            }
            (busy.committed().0 - before.0) * large.body.len() as u64
        };
        let bulk_bytes = kelpie_env::race(trickle, flood).await;
        (waits, bulk_bytes)
    });
    waits.sort();
    (waits[waits.len() * 9 / 10], bulk_bytes)
}

/// On a drive of 256 MiB/s, a frame of 4 MiB takes 16 ms. Bug 2202.
#[test]
fn a_small_append_waits_behind_only_a_little_of_another_logs_bulk() {
    let (ninth_decile, bulk_bytes) = appends_beside_bulk(&[4096]);
    assert!(ninth_decile < Duration::from_millis(8), "{ninth_decile:?}");
    assert!(bulk_bytes > 170 << 20, "the busy log got only {bulk_bytes} bytes through");
}

#[test]
fn a_large_append_does_not_queue_behind_another_logs_bulk() {
    let (ninth_decile, _) = appends_beside_bulk(&[4096, 64 << 10]);
    assert!(ninth_decile < Duration::from_millis(10), "{ninth_decile:?}");
}

#[test]
fn a_takeover_sends_and_stores_only_the_copies_that_are_missing() {
    const TAIL: u64 = 8 << 20;
    let (rig, writer) = Rig::new(0);
    let payload = Payload { head: Bytes::new(), body: vec![7; 4096].into() };
    let _writer = rig.on(0, async move {
        for _ in 0..TAIL / 4096 {
            writer.commit(writer.append(payload.clone())).await.unwrap();
        }
        writer
    });
    rig.nodes[0].machine.kill();
    let (logs, successor) = (rig.nodes[1].logs.clone(), &rig.nodes[1].machine);
    let before = successor.sent().total_bytes();
    let replay = rig.on(1, async move { logs.take_over(LOG, async || true).await.unwrap().1 });
    assert_eq!(
        replay.records.iter().filter(|(_, payload)| payload.body == [7; 4096][..]).count() as u64,
        TAIL / 4096
    );
    let sent = successor.sent().total_bytes() - before;
    assert!(sent < TAIL * 3 / 2, "{sent} bytes were sent");
}
