//! A gateway loses its turn as the log's writer while its guest carries on. Each of these was a bug.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use kelpie_env::race;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Limits, Refusal};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

/// Has another node take the log from node 0, which is cut off, and then lets node 0 back.
async fn depose_and_heal(cluster: &Cluster) {
    cluster.sleep(secs(4)).await;
    cluster.server(1).call(async |node| node.disk("disk").await).await.unwrap().unwrap();
    cluster.world.heal();
}

#[test]
fn a_snapshot_neither_waits_for_a_cut_off_gateways_writes_nor_costs_it_any() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        write_slots(&guest, 1, 0).await;
        let writes = isolate_during(&cluster, 0, write_slots(&guest, 8, 1)).await;
        let outage = async {
            cluster.sleep(secs(9)).await;
            cluster.world.heal();
        };
        let command = DiskCommand::CreateSnapshot { snapshot: "meanwhile".into() };
        let (server, rt) = (cluster.server(1), cluster.rt());
        let snapshot = rt.timeout(secs(9), server.execute("disk", command));
        assert_eq!(futures::join!(snapshot, outage, writes).0, Ok(Ok(())));
        assert_eq!(guest.flush().await, Ok(()));
        expect_slots(&guest, 8, 1).await;
        expect_slots(&open(&cluster, "disk@meanwhile").await, 8, 0).await;
    });
}

#[test]
fn a_snapshot_costs_a_bare_names_client_nothing_while_it_is_cut_off() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        write_slots(&guest, 8, 1).await;
        cluster.machine(0).set_isolated(true);
        let outage = async {
            cluster.sleep(secs(22)).await;
            cluster.world.heal();
        };
        let (server, command) = (cluster.server(1), DiskCommand::CreateSnapshot { snapshot: "s".into() });
        let (taken, (), ()) =
            futures::join!(server.execute("disk", command), write_slots(&guest, 8, 2), outage);
        assert_eq!((taken, guest.flush().await), (Ok(()), Ok(())));
        expect_slots(&guest, 8, 2).await;
        expect_slots(&open(&cluster, "disk@s").await, 8, 1).await;
    });
}

#[test]
fn a_snapshot_from_before_the_unanswered_writes_does_not_fence_the_guest() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        write_slots(&guest, 8, 1).await;
        snapshot(&cluster, "disk", "before").await;
        let writes = isolate_during(&cluster, 0, write_slots(&guest, 8, 2)).await;
        join(writes, depose_and_heal(&cluster)).await;
        assert_eq!(guest.flush().await, Ok(()));
        expect_slots(&guest, 8, 2).await;
        expect_slots(&open(&cluster, "disk@before").await, 8, 1).await;
    });
}

#[test]
fn an_unanswered_write_that_is_appended_again_is_not_shown_until_it_is_saved() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        guest.write(SLOT, block(1)).await.unwrap();
        cluster.machine(0).set_filter(Some(kelpie_sim_env::Filter::OutgoingLarge));
        let unanswered = async {
            guest.write(0, block(1)).await.unwrap();
            std::future::pending().await
        };
        let read = async {
            cluster.sleep(Duration::from_millis(10)).await;
            let later = isolate_during(&cluster, 0, write_block(&guest, SLOT, 2)).await;
            futures::join!(read_number(&guest, 0), depose_and_heal(&cluster), later).0
        };
        let shown = race(read, unanswered).await;
        assert_eq!(shown, 1);
        cluster.machine(0).set_isolated(true);
        cluster.machine(0).power_cut();
        expect_slots(&open_reserved(&cluster, "disk", 1).await, 1, shown).await;
    });
}

/// The gateway is up, but can't reach a majority of the keepers, so one of them gets the log and the command.
fn is_refused_between_sessions(command: DiskCommand) {
    Cluster::simulate(1, Layout::of(9), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        snapshot(&cluster, "disk", "empty").await;
        let (keepers, _) = locate(&cluster, "disk").await;
        let gateway = (0..cluster.size()).find(|node| !keepers.contains(node)).unwrap();
        let guest = cluster.server(gateway).open("disk").await.unwrap();
        write_slots(&guest, 8, 1).await;
        let ticket = cluster.server(gateway).call(async |node| node.ticket("disk").await).await;
        let ticket = ticket.unwrap().unwrap();

        for &keeper in &keepers[2..] {
            cluster.world.cut(&cluster.machine(gateway), &cluster.machine(keeper));
        }
        cluster.sleep(secs(3)).await;
        let outage = async {
            cluster.sleep(secs(2)).await;
            cluster.world.heal();
        };
        let execute = async move |node: Rc<Node>| node.execute("disk", command, ticket).await;
        let (outcome, ()) = join(cluster.server(keepers[2]).call(execute), outage).await;
        assert_eq!(outcome, Some(Err(Refusal::InUse { node: cluster.member(gateway).name.clone() }.into())));
        expect_slots(&guest, 8, 1).await;
    });
}

#[test]
fn a_delete_is_refused_while_the_guests_gateway_is_between_sessions() {
    is_refused_between_sessions(DiskCommand::Delete { with_snapshots: true });
}

#[test]
fn a_rollback_is_refused_while_the_guests_gateway_is_between_sessions() {
    is_refused_between_sessions(DiskCommand::Rollback { snapshot: "empty".into() });
}

/// The old client outlives n0. It comes back while its successor's node is restarting, and sends its last write again.
fn replaced_client_reconnects(is_reserved: bool) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let export_at = async |node| match is_reserved {
            true => reserve_at(&cluster, "disk", node).await,
            false => cluster.server(node).url("disk").await.unwrap(),
        };
        let old_export = export_at(0).await;
        let _old = cluster.server(0).open(&old_export).await.unwrap();
        cluster.machine(0).kill();
        let new_export = export_at(1).await;
        let new = cluster.server(1).open(&new_export).await.unwrap();
        write_block(&new, 0, 2).await;

        [0, 1].into_iter().for_each(|node| cluster.start(node));
        cluster.sleep(secs(5)).await;
        if let Ok(old) = cluster.server(0).open(&old_export).await {
            let _ = old.write(0, block(1)).await;
        }
        let new_export = if is_reserved { new_export } else { export_at(1).await };
        let new = cluster.server(1).open(&new_export).await.unwrap();
        assert_eq!(read_number(&new, 0).await, 2, "a replaced client overwrote its successor's data");
    });
}

#[test]
fn a_replaced_client_of_a_reservation_never_writes_again() {
    replaced_client_reconnects(true);
}

#[test]
fn a_replaced_client_of_a_url_never_writes_again() {
    replaced_client_reconnects(false);
}

#[test]
fn a_read_does_not_pass_a_write_that_is_waiting_for_its_position() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        guest.write(0, block(1)).await.unwrap();
        // So long a write goes to its holders before it is in the log.
        let long = guest.write(0, block(2).repeat(SLOT as usize / BLOCK));
        let read = async {
            cluster.sleep(Duration::from_micros(50)).await;
            read_number(&guest, 0).await
        };
        let (written, seen) = join(long, read).await;
        assert_eq!((written, seen), (Ok(()), 2));
    });
}

#[test]
fn requests_behind_a_throttled_write_go_ahead_when_the_limit_is_lifted() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        let limit = async |bytes_per_second| {
            let limits = Limits { bytes_per_second, ..Limits::default() };
            execute(&cluster, "disk", DiskCommand::SetLimits { limits }).await;
        };
        limit(Some(BLOCK as u64)).await;
        let later = async {
            cluster.sleep(secs(1)).await;
            limit(None).await;
            join(guest.write(BLOCK as u64, block(2)), read_number(&guest, 0)).await
        };
        let slow = join(guest.write(SLOT, block(1).repeat(60)), async {
            cluster.sleep(Duration::from_millis(1)).await;
            guest.write(0, block(1).repeat(2)).await
        });
        let outcomes = race(async { Some(join(slow, later).await) }, async {
            cluster.sleep(secs(4)).await;
            None
        });
        assert_eq!(outcomes.await, Some(((Ok(()), Ok(())), (Ok(()), 1))));
        assert_eq!(read_number(&guest, BLOCK as u64).await, 2);
    });
}
