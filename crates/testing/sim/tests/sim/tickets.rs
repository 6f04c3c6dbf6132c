//! A ticket stands for one command, and every command honours its own.

use kelpie_node_api::{Control, DiskCommand, Error, OutagePolicy, Refusal, ReservationCommand, Ticket};
use kelpie_sim::{Cluster, Layout};

use crate::renames::{listed, rename, send, ticket};
use crate::reservations::{attach, detach, migrate};
use crate::rig::*;

pub const SUPERSEDED: Error = Error::Refused(Refusal::Superseded);

fn with_disk(script: impl AsyncFnOnce(&Cluster)) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        script(&cluster).await;
    });
}

#[test]
fn another_command_with_the_same_ticket_is_not_taken_for_a_repeat() {
    with_disk(async |cluster| {
        snapshot(cluster, "a", "x").await;
        snapshot(cluster, "a", "y").await;
        let label = |value: &str| DiskCommand::Label { labels: [("key".into(), Some(value.into()))].into() };
        for [first, second] in [
            ["x", "y"].map(|name| DiskCommand::Rollback { snapshot: name.into() }),
            [2, 3].map(|times| DiskCommand::Resize { size: times * SIZE }),
            ["one", "two"].map(label),
            [
                DiskCommand::CreateSnapshot { snapshot: "z".into() },
                DiskCommand::DeleteSnapshot { snapshot: "z".into() },
            ],
        ] {
            let ticket = ticket(cluster, "a").await;
            assert_eq!(send(cluster, "a", first.clone(), ticket).await, Ok(()));
            assert_eq!(send(cluster, "a", second, ticket).await, Err(SUPERSEDED), "after {first:?}");
            assert_eq!(send(cluster, "a", first, ticket).await, Ok(()));
        }
    });
}

#[test]
fn renames_whose_tickets_have_one_id_leave_the_disk_its_name() {
    with_disk(async |cluster| {
        let id = listed(cluster).await["a"];
        for (from, to) in [("a", "b"), ("b", "c"), ("c", "b")] {
            let ticket = Ticket { id: 7, ..ticket(cluster, from).await };
            assert_eq!(send(cluster, from, rename(to), ticket).await, Ok(()));
        }
        cluster.sleep(secs(120)).await;
        assert_eq!(listed(cluster).await, [("b".into(), id)].into());
    });
}

pub async fn reserve(
    cluster: &Cluster,
    name: &'static str,
    command: ReservationCommand,
    ticket: Ticket,
) -> Result<(), Error> {
    cluster
        .server(1)
        .call(async move |node| node.reserve(name, command, ticket).await.map(drop))
        .await
        .unwrap()
}

#[test]
fn a_detach_that_finds_no_part_calls_off_what_would_give_that_node_one() {
    with_disk(async |cluster| {
        for (node, command) in [(0, attach(0, OutagePolicy::Fail, None)), (2, migrate(2))] {
            let late = ticket(cluster, "a").await;
            reserve(cluster, "a", detach(node), ticket(cluster, "a").await).await.unwrap();
            assert_eq!(reserve(cluster, "a", command.clone(), late).await, Err(SUPERSEDED));
            let fresh = ticket(cluster, "a").await;
            reserve(cluster, "a", detach(4), ticket(cluster, "a").await).await.unwrap();
            assert_eq!(reserve(cluster, "a", command, fresh).await, Ok(()));
        }
    });
}

#[test]
fn a_reconnect_or_flatten_that_was_held_up_is_superseded() {
    with_disk(async |cluster| {
        let late = ticket(cluster, "a").await;
        execute(cluster, "a", DiskCommand::Reconnect).await;
        assert_eq!(send(cluster, "a", DiskCommand::Reconnect, late).await, Err(SUPERSEDED));
        let late = ticket(cluster, "a").await;
        execute(cluster, "a", rename("b")).await;
        for command in [DiskCommand::Reconnect, DiskCommand::Flatten] {
            assert_eq!(send(cluster, "a", command, late).await, Err(SUPERSEDED));
        }
    });
}
