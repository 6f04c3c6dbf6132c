//! Commands that arrive late, or more than once.

use std::time::Duration;

use futures::future::join_all;
use kelpie_fake::Conditions;
use kelpie_front::{CacheMode, Control, DiskCommand, Error, Refusal, Ticket};
use kelpie_sim::{Cluster, Layout, Server};

use crate::rig::*;

const CREATE: DiskCommand = DiskCommand::Create { size: SIZE, cache: CacheMode::Writeback };

/// A command with its ticket, so that each time it is sent is a copy of the first.
#[derive(Clone)]
struct Repeatable {
    disk: String,
    command: DiskCommand,
    ticket: Ticket,
}

impl Repeatable {
    async fn new(server: &Server, disk: &str, command: DiskCommand) -> Self {
        let name = disk.to_owned();
        let ticket = server.call(async move |node| node.ticket(&name).await).await.unwrap().unwrap();
        Self { disk: disk.into(), command, ticket }
    }

    async fn send(&self, server: &Server) -> Option<Result<(), Error>> {
        let Self { disk, command, ticket } = self.clone();
        server.call(async move |node| node.execute(&disk, command, ticket).await).await
    }
}

#[test]
fn a_late_copy_of_a_refused_delete_does_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        let server = cluster.server(1);
        let delete = Repeatable::new(&server, "disk", DiskCommand::Delete { with_snapshots: true }).await;
        assert_eq!(delete.send(&server).await, Some(Err(Refusal::InUse { node: "n0".into() }.into())));
        drop(guest);
        assert_eq!(delete.send(&server).await, Some(Err(Refusal::Superseded.into())));
        expect_slots(&open(&cluster, "disk").await, 1, 0).await;
    });
}

#[test]
fn a_first_attempt_that_was_held_up_does_nothing_once_its_repeat_has_been_refused() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", CacheMode::Writethrough, 0).await;
        snapshot(&cluster, "disk", "old").await;
        let server = cluster.server(1);
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "new".into(), cache: None };
        let mut held_up = Vec::new();
        for (disk, command) in [
            ("clone", clone),
            ("disk", DiskCommand::Rollback { snapshot: "old".into() }),
            ("disk", DiskCommand::Delete { with_snapshots: true }),
        ] {
            held_up.push(Repeatable::new(&server, disk, command.clone()).await);
            assert!(matches!(server.execute(disk, command).await, Err(Error::Refused(_))));
        }
        drop(guest);
        snapshot(&cluster, "disk", "new").await;
        for first in held_up {
            assert_eq!(
                first.send(&server).await,
                Some(Err(Refusal::Superseded.into())),
                "{:?}",
                first.command
            );
        }
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "old".into() }).await;
    });
}

#[test]
fn a_refusal_is_not_in_the_way_of_a_different_command() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let server = cluster.server(1);
        let grow = Repeatable::new(&server, "disk", DiskCommand::Resize { size: 2 * SIZE }).await;
        let shrunk = server.execute("disk", DiskCommand::Resize { size: SIZE / 2 }).await;
        assert_eq!(shrunk, Err(Refusal::WouldShrink { size: SIZE }.into()));
        assert_eq!(grow.send(&server).await, Some(Ok(())));
    });
}

#[test]
fn a_command_repeated_after_it_has_been_forgotten_is_neither_refused_nor_done_again() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", CacheMode::Writethrough, 0).await);
        let server = cluster.server(1);
        let take =
            Repeatable::new(&server, "disk", DiskCommand::CreateSnapshot { snapshot: "s".into() }).await;
        assert_eq!(take.send(&server).await, Some(Ok(())));
        for _ in 0..300 {
            execute(&cluster, "disk", DiskCommand::SetLimits { limits: Default::default() }).await;
        }
        assert_eq!(take.send(&server).await, Some(Err(Error::Unknown)));
        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "s".into() }).await;
        assert_eq!(take.send(&server).await, Some(Err(Error::Unknown)));
        assert_eq!(server.call(async |node| node.snapshots("disk").await).await, Some(Ok(Vec::new())));
    });
}

#[test]
fn every_try_of_a_create_that_happened_says_so() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let latency = Duration::ZERO..=Duration::from_millis(20);
        cluster.world.set_conditions(Conditions { latency, duplication: 1.0, ..Conditions::default() });
        for number in 0..20 {
            let create = Repeatable::new(&cluster.server(0), &format!("disk{number}"), CREATE).await;
            let tries = (0..5).map(async |index| create.send(&cluster.server(index)).await);
            assert_eq!(join_all(tries).await, vec![Some(Ok(())); 5]);
        }
    });
}

#[test]
fn repeats_of_a_create_leave_no_logs_behind_for_long() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let server = cluster.server(0);
        let create = Repeatable::new(&server, "disk", CREATE).await;
        for _ in 0..50 {
            assert_eq!(create.send(&server).await, Some(Ok(())));
        }
        execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: false }).await;
        cluster.until_empty(secs(20)).await;
    });
}
