//! A disk's limits, across its attachments.

use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::{Control, DiskCommand, Limits, ReservationCommand};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::rig::*;

const IOPS: u64 = 10;
const BURST: Duration = secs(30);
/// Long enough for an attachment to end.
const ABSENCE: Duration = secs(5);

async fn create_limited(cluster: &Cluster) {
    drop(create(cluster, "disk", 0).await);
    let limits = Limits { iops: Some(IOPS), bytes_per_second: None, burst_seconds: BURST.as_secs() as u32 };
    execute(cluster, "disk", DiskCommand::SetLimits { limits }).await;
    cluster.sleep(BURST).await;
}

/// Connects, makes as many requests as a whole burst allows, and leaves. Says how long they took.
async fn spend_burst(cluster: &Cluster, gateway: usize) -> Duration {
    spend_burst_of(cluster, &cluster.server(gateway).open("disk").await.unwrap()).await
}

async fn spend_burst_of(cluster: &Cluster, guest: &Guest) -> Duration {
    let began = cluster.rt().now();
    for _ in 0..IOPS * BURST.as_secs() {
        guest.read(0, BLOCK).await.unwrap();
    }
    cluster.rt().now() - began
}

fn come_back_through(gateway: usize) {
    Cluster::simulate(1, Layout::of(5), async move |cluster| {
        create_limited(&cluster).await;
        assert!(spend_burst(&cluster, 0).await < secs(3));
        cluster.sleep(ABSENCE).await;
        let took = spend_burst(&cluster, gateway).await;
        assert!(took > BURST - 2 * ABSENCE, "the burst was refilled: it took {took:?}");
        cluster.sleep(BURST).await;
        assert!(spend_burst(&cluster, gateway).await < secs(3), "time away wasn't saved up");
    });
}

#[test]
fn reconnecting_does_not_refill_the_burst() {
    come_back_through(0);
}

#[test]
fn moving_to_another_gateway_does_not_refill_the_burst() {
    come_back_through(1);
}

/// A VM spends its burst at n0, and then gets the connection that `go_on` makes of its export.
fn expect_no_refill_for_a_vm(go_on: impl AsyncFn(&Cluster, &str) -> Guest) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create_limited(&cluster).await;
        let export = reserve_at(&cluster, "disk", 0).await;
        let guest = cluster.server(0).open(&export).await.unwrap();
        assert!(spend_burst_of(&cluster, &guest).await < secs(3), "a VM boots without its burst");
        let took = spend_burst_of(&cluster, &go_on(&cluster, &export).await).await;
        assert!(took > BURST - 2 * ABSENCE, "the burst was refilled: it took {took:?}");
    });
}

#[test]
fn a_restart_of_the_gateway_does_not_refill_the_burst() {
    expect_no_refill_for_a_vm(async |cluster, export| {
        cluster.start(0);
        cluster.sleep(ABSENCE).await;
        cluster.server(0).open(export).await.unwrap()
    });
}

#[test]
fn a_migration_does_not_refill_the_burst() {
    expect_no_refill_for_a_vm(async |cluster, _| {
        let (server, command) = (
            cluster.server(1),
            ReservationCommand::Migrate { to: "n1".into(), socket: None, machine: None, managed: true },
        );
        let part =
            server.call(async |node| node.reserve("disk", command, node.ticket("disk").await?).await).await;
        let guest = server.open(&part.unwrap().unwrap().unwrap().export).await.unwrap();
        write_block(&guest, 0, 1).await;
        guest
    });
}

/// Bug 2492.
#[test]
fn requests_that_were_dropped_while_they_waited_are_not_charged() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        create_limited(&cluster).await;
        let (guest, rt) = (cluster.server(0).open("disk").await.unwrap(), cluster.rt());
        spend_burst_of(&cluster, &guest).await;
        rt.timeout(secs(1), join_all((0..60 * IOPS).map(|_| guest.read(0, BLOCK)))).await.unwrap_err();
        drop(guest);
        cluster.sleep(secs(1)).await;

        let guest = cluster.server(0).open("disk").await.unwrap();
        assert!(rt.timeout(secs(1), guest.read(0, BLOCK)).await.is_ok(), "it waits for dropped requests");
        assert!(spend_burst_of(&cluster, &guest).await > BURST - ABSENCE, "too much was forgiven");
    });
}
