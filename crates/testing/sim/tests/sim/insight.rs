//! Finding the slow disk, and the history of events and of traffic.

use futures::future::join_all;
use kelpie_node_api::{Control, DiskCommand, EventKind, Limits, LoadFilter, LoadOrder, Loads, NodeState};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

async fn loads(cluster: &Cluster, sort: LoadOrder) -> Loads {
    let filter = LoadFilter { sort, ..LoadFilter::default() };
    cluster.server(0).call(async move |node| node.loads(None, &filter).await).await.unwrap().unwrap()
}

#[test]
fn the_slow_disk_is_named_with_what_it_waits_for_even_if_no_request_ends() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guests = [create(&cluster, "quick", 0).await, create(&cluster, "old-name", 1).await];
        let limits = Limits { iops: Some(10), ..Limits::default() };
        execute(&cluster, "old-name", DiskCommand::SetLimits { limits }).await;
        execute(&cluster, "old-name", DiskCommand::Rename { to: "capped".into() }).await;
        let end = cluster.rt().now() + secs(5);
        let writes = join_all(guests.iter().map(async |guest| {
            let mut count = 0;
            while cluster.rt().now() < end {
                futures::join!(write_block(guest, 0, 1), cluster.sleep(secs(1) / 50));
                count += 1;
            }
            count
        }));
        let written: u64 = writes.await.into_iter().sum();
        let slowest = loads(&cluster, LoadOrder::Wait).await.disks.remove(0);
        assert_eq!((&*slowest.name, slowest.waits_for.as_deref()), ("capped", Some("limits")));
        assert!((9..=11).contains(&slowest.iops) && slowest.mean_wait_micros > 80_000, "{slowest:?}");
        assert_eq!(loads(&cluster, LoadOrder::Iops).await.disks[0].name, "quick");

        cluster.sleep(secs(45)).await;
        let history =
            cluster.server(4).call(async |node| node.traffic_history(None).await).await.unwrap().unwrap();
        assert_eq!(history.iter().flat_map(|it| it.traffic.writes.buckets).sum::<u64>(), written);

        let write = isolate_during(&cluster, 0, guests[0].write(0, block(2))).await;
        let hung =
            kelpie_env::race(loads(&cluster, LoadOrder::Wait), async { panic!("it gave {:?}", write.await) })
                .await;
        let load = &hung.disks[0];
        assert_eq!((load.iops, load.in_flight, hung.silent_nodes.len()), (0, 1, 4));
        assert!(load.stalled_micros >= 10_000 && load.waits_for.as_deref() == Some("commit"), "{load:?}");
    });
}

#[test]
fn a_failed_request_adds_no_bytes_to_its_disks_traffic() {
    Cluster::simulate(1, Layout::of(3), async |cluster| {
        let guest = create(&cluster, "vm", 0).await;
        write_block(&guest, 0, 1).await;
        guest.read(0, BLOCK).await.unwrap();
        assert!(guest.write(1 << 60, block(2)).await.is_err());
        assert!(guest.read(1 << 60, BLOCK).await.is_err());
        let traffic = async || {
            let total = loads(&cluster, LoadOrder::Iops).await.disks.remove(0).total;
            (total.bytes_read, total.bytes_written, total.errors)
        };
        assert_eq!(traffic().await, (BLOCK as u64, BLOCK as u64, 2));

        assert!(guest.read(0, usize::MAX).await.is_err());
        assert_eq!(traffic().await, (BLOCK as u64, BLOCK as u64, 3));
    });
}

#[test]
fn a_failed_request_adds_no_bytes_to_its_nodes_traffic() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "vm", 0).await;
        write_block(&guest, 0, 1).await;
        (1..5).for_each(|node| cluster.machine(node).kill());
        assert!(guest.write(0, block(2)).await.is_err());
        assert!(guest.read(0, BLOCK).await.is_err());
        let traffic = cluster.server(0).call(async |node| node.metrics().await.traffic).await.unwrap();
        assert_eq!((traffic.bytes_read, traffic.bytes_written), (0, BLOCK as u64));
    });
}

#[test]
fn each_event_is_listed_once_at_every_node_and_after_a_power_cut() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let first = cluster.until_healthy(RECOVERY).await.epoch;
        cluster.sleep(secs(10)).await;
        cluster.machine(2).power_cut();
        let events = async |asked: usize| {
            let mut all = cluster.server(asked).call(async |node| node.events().await.events).await.unwrap();
            all.retain(|event| event.epoch > first);
            all
        };
        while !events(0).await.iter().any(|event| event.kind == EventKind::Repaired) {
            cluster.sleep(secs(5)).await;
        }
        cluster.start(2);
        cluster.sleep(secs(30)).await;
        let before = events(2).await;
        let of_node =
            before.iter().filter(|it| it.node.as_ref() == Some(&cluster.member(2).name)).map(|it| it.kind);
        let expected = [EventKind::Down, EventKind::Out, EventKind::Restarted, EventKind::Up];
        assert_eq!(Vec::from_iter(of_node), expected, "{before:?}");

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        for node in cluster.nodes() {
            let after = events(node).await.into_iter().take(before.len());
            assert!(after.map(|it| it.message).eq(before.iter().map(|it| it.message.clone())));
        }
    });
}

#[test]
fn a_clean_stop_keeps_the_latest_events() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let is_listed = async || {
            let events = cluster.server(0).call(async |node| node.events().await.events).await.unwrap();
            events.iter().any(|event| event.message == "n4 went down")
        };
        cluster.sleep(secs(20)).await;
        cluster.machine(4).kill();
        while !is_listed().await {
            cluster.sleep(secs(1) / 10).await;
        }
        join_all((0..4).map(async |node| cluster.server(node).shut_down().await)).await;
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        assert!(is_listed().await);
    });
}

#[test]
fn a_disk_is_shown_although_its_gateway_is_out() {
    Cluster::simulate(1, Layout { drives: 1, repair_after: secs(5), ..Layout::of(5) }, async |cluster| {
        let guest = create(&cluster, "vm", 4).await;
        cluster.machine(4).mounted(&cluster.layout.drive_paths()[0]).unwrap().die();
        cluster.sleep(secs(90)).await;
        write_block(&guest, 0, 1).await;
        let nodes = cluster.server(0).status().await.unwrap().nodes;
        assert!(nodes.iter().any(|node| node.name == "n4" && node.state == NodeState::Out));
        assert_eq!(loads(&cluster, LoadOrder::Iops).await.open_disks, 1);
    });
}

#[test]
fn a_silent_node_is_not_taken_to_have_no_events_and_no_traffic() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        cluster.until_healthy(RECOVERY).await;
        cluster.machine(4).kill();
        let server = cluster.server(0);
        assert_eq!(server.call(async |node| node.events().await).await.unwrap().silent_voters, ["n4"]);
        let traffic = server.call(async |node| node.traffic_history(Some("n4")).await).await.unwrap();
        assert_eq!(traffic.err(), Some(kelpie_node_api::Error::Unavailable));
    });
}
