//! Serves the dashboard over an invented cluster, for work on its looks. None of its figures is real.
//!
//! `cargo run -p kelpie-stub-node --example dashboard -- NODES ADDRESS`; it prints the key.

use std::time::Duration;

use kelpie_node_api::{
    DiskCommand, DiskLoad, DiskTraffic, Event, EventKind, Health, NodeState, NodeStatus, TrafficSample,
};
use kelpie_stub_node::{Caller, Pretend, State};

const TICK: Duration = Duration::from_millis(20);

fn main() {
    let nodes: u64 = std::env::args().nth(1).map_or(600, |nodes| nodes.parse().expect("NODES is a number"));
    let address = std::env::args().nth(2).unwrap_or("127.0.0.1:7401".into());
    let (node, _server, address) = Pretend::serve(&address, b"demo");
    invent_history(&mut node.state(), nodes);
    invent(&mut node.state(), nodes);
    let key = Caller::new(&address, b"demo").call("GET", "/v1/node/dashboard-key", "").1;
    println!("https://{address}/ {}", key.trim_matches('"'));
    for tick in 0u32.. {
        advance(&mut node.state(), nodes, f64::from(tick) * TICK.as_secs_f64());
        std::thread::sleep(TICK);
    }
}

fn invent(state: &mut State, nodes: u64) {
    let mut apply = |name: &str, command| state.apply(name, command).expect("the names are distinct");
    for image in ["debian-12", "ubuntu-24.04", "postgres-data"] {
        apply(image, DiskCommand::Create { size: 100 << 30 });
        for snapshot in ["base", "patched"] {
            apply(image, DiskCommand::CreateSnapshot { snapshot: snapshot.into() });
        }
    }
    for vm in 0..nodes {
        let snapshot = if vm < 2 { "base" } else { "patched" }.into();
        apply(&format!("vm-{vm:04}"), DiskCommand::Clone { parent: "debian-12".into(), snapshot });
    }

    let node = |index: u64| {
        let (down, used) = (matches!(index, 77 | 342), (700 + index * 7919 % 500) << 34);
        NodeStatus {
            drives: Vec::new(),
            name: format!("n{index}"),
            state: if down { NodeState::Down } else { NodeState::Up },
            address: format!("10.0.{}.{}:7400", index / 20, index % 20 + 1),
            host: format!("store{index}"),
            rack: format!("rack-{}", index / 20 + 1),
            gateway_only: false,
            draining: index == 205,
            maintenance: false,
            version: Some(env!("CARGO_PKG_VERSION").into()),
            life: String::new(),
            reporting: !down && index != 518,
            objects: used >> 22,
            used_bytes: used,
            free_bytes: (28 << 40) - used,
            logs: 330,
            attached_disks: 60 + index % 15,
            bytes_copied: 0,
            traffic: kelpie_node_api::Traffic::default(),
            scrub: kelpie_node_api::ScrubProgress::default(),
        }
    };
    let load = |rank: u64| {
        let iops = 15_000 / (rank + 1);
        DiskLoad {
            name: format!("vm-{rank:04}"),
            node: format!("n{rank}"),
            iops,
            bytes_per_second: iops * 9000,
            mean_wait_micros: 600 + 170 * rank,
            in_flight: 4,
            stalled_micros: if rank == 4 { 2_300_000 } else { 0 },
            waits_for: Some("commit".into()),
            recent: DiskTraffic {
                reads: iops / 2,
                writes: iops * 3 / 2,
                bytes_read: iops * 6000,
                bytes_written: iops * 12_000,
                longest_micros: 9000 + 1300 * rank,
                wait_micros: [("commit", 8), ("holders", 3), ("other", 1)]
                    .map(|(wait, parts)| (wait.into(), (600 + 170 * rank) * iops * parts / 6))
                    .into(),
                errors: 0,
            },
            ..DiskLoad::default()
        }
    };
    let status = &mut state.status;
    status.nodes = (0..nodes).map(node).collect();
    status.voters = (0..5).map(|seat| format!("n{}", seat * (nodes / 5))).collect();
    status.busiest_disks = (0..nodes.min(10)).map(load).collect();
    if status.nodes.iter().any(|node| node.state == NodeState::Down) {
        status.health = Health::Degraded;
        status.problems = vec!["Some nodes are down, and their data has two copies.".into()];
        status.recovery.objects_left = 300_000;
        status.recovery.bytes_per_second = 30 << 30;
    }
}

fn invent_history(state: &mut State, nodes: u64) {
    let now = std::time::UNIX_EPOCH.elapsed().expect("it is after 1970").as_secs();
    for nth in 0..TrafficSample::KEPT {
        let ticks = TrafficSample::SECONDS * 1000 / TICK.as_millis() as u64;
        (0..ticks).for_each(|_| advance(state, nodes, nth as f64 / 8.0));
        let (time, traffic) =
            (now - 3600 + nth * TrafficSample::SECONDS, std::mem::take(&mut state.status.traffic));
        state.history.push(TrafficSample { time, traffic });
    }
    for (epoch, node, kind) in
        [(1, "n205", EventKind::DrainBegan), (2, "n77", EventKind::Down), (3, "n342", EventKind::Down)]
    {
        let message = format!("{node} {}", kind.clause());
        state.events.push(Event {
            time: now - 400 + 100 * epoch,
            epoch,
            kind,
            node: Some(node.into()),
            message,
        });
    }
}

fn advance(state: &mut State, nodes: u64, seconds: f64) {
    let swell = |period: f64| 1.0 + 0.2 * (seconds / period).sin();
    let recovery = &mut state.status.recovery;
    recovery.objects_left = recovery.objects_left.saturating_sub(150);
    recovery.seconds_left = Some(recovery.objects_left / 7500);
    let traffic = &mut state.status.traffic;
    for (histogram, each, typical, period) in [
        (&mut traffic.reads, 20.0, 4, 1.7),
        (&mut traffic.writes, 45.0, 6, 2.9),
        (&mut traffic.flushes, 6.0, 5, 1.1),
    ] {
        let requests = each * nodes as f64 * swell(period);
        histogram.buckets[typical] += requests as u64;
        histogram.buckets[typical + 1] += (requests * 0.04 * swell(period).powi(4)) as u64;
    }
    traffic.bytes_read += (500e3 * nodes as f64 * swell(1.7)) as u64;
    traffic.bytes_written += (1100e3 * nodes as f64 * swell(2.9)) as u64;
}
