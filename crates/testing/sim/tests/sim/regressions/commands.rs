//! Commands that arrive late, or more than once.

use std::time::Duration;

use futures::future::join_all;
use kelpie_node_api::{ClusterCommand, Control, DiskCommand, Error, Refusal, ReservationCommand, Ticket};
use kelpie_sim::{Cluster, Layout, Server};
use kelpie_sim_env::Conditions;

use crate::rig::*;

const CREATE: DiskCommand = DiskCommand::Create { size: SIZE };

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
        let guest = create(&cluster, "disk", 0).await;
        let server = cluster.server(1);
        let delete = Repeatable::new(&server, "disk", DiskCommand::Delete { with_snapshots: true }).await;
        assert_eq!(delete.send(&server).await, Some(Err(Refusal::InUse { node: "n0".into() }.into())));
        drop(guest);
        assert_eq!(delete.send(&server).await, Some(Err(Refusal::Superseded.into())));
        expect_slots(&open(&cluster, "disk").await, 1, 0).await;
    });
}

#[test]
fn a_migration_that_was_refused_for_an_unknown_node_needs_a_new_ticket_once_that_is_known() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        reserve_at(&cluster, "disk", 0).await;
        let server = cluster.server(1);
        let new_ticket = async || server.call(async |node| node.ticket("disk").await).await.unwrap().unwrap();
        let migrate = async |ticket| {
            let command =
                ReservationCommand::Migrate { to: "n5".into(), socket: None, machine: None, managed: true };
            server
                .call(async move |node| node.reserve("disk", command, ticket).await)
                .await
                .unwrap()
                .map(drop)
        };
        let count_parts = async || {
            let disk = server.call(async |node| node.disk("disk").await).await.unwrap().unwrap();
            disk.reservation.unwrap().nodes.len()
        };
        let ticket = new_ticket().await;
        assert_eq!(migrate(ticket).await, Err(Refusal::NoSuchNode.into()));
        cluster.start(cluster.add(cluster.size()));
        cluster.until_healthy(secs(120)).await;
        assert_eq!(migrate(ticket).await, Err(Refusal::Superseded.into()));
        assert_eq!(count_parts().await, 1);
        assert_eq!(migrate(new_ticket().await).await, Ok(()));
        assert_eq!(count_parts().await, 2);
    });
}

#[test]
fn a_first_attempt_that_was_held_up_does_nothing_once_its_repeat_has_been_refused() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        snapshot(&cluster, "disk", "old").await;
        let server = cluster.server(1);
        let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "new".into() };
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
        drop(create(&cluster, "disk", 0).await);
        let server = cluster.server(1);
        let grow = Repeatable::new(&server, "disk", DiskCommand::Resize { size: 2 * SIZE }).await;
        let shrunk = server.execute("disk", DiskCommand::Resize { size: SIZE / 2 }).await;
        assert_eq!(shrunk, Err(Refusal::WouldShrink { size: SIZE }.into()));
        assert_eq!(grow.send(&server).await, Some(Ok(())));
    });
}

/// Bug 890. Soon after a resize, the writer records that the catalog has been told of it.
#[test]
fn growth_that_was_answered_can_be_written_while_later_records_are_committed() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "disk", 0).await;
        for round in 1..60 {
            let size = SIZE + round * SLOT;
            assert_eq!(cluster.server(0).execute("disk", DiskCommand::Resize { size }).await, Ok(()));
            cluster.sleep(Duration::from_micros(100 * round)).await;
            write_block(&guest, size - SLOT, round).await;
        }
    });
}

#[test]
fn a_command_repeated_after_it_has_been_forgotten_is_neither_refused_nor_done_again() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        drop(create(&cluster, "disk", 0).await);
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

#[test]
fn a_cluster_command_that_was_held_up_in_a_paused_node_does_nothing_after_its_repeat() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let scrub = |rate| ClusterCommand::ScrubRate { rate: Some(rate) };
        let (held_up, other) = (cluster.server(6), cluster.server(5));
        let first = held_up.administer(scrub(0));
        let meanwhile = async {
            cluster.sleep(Duration::from_micros(1)).await;
            held_up.process.pause();
            for rate in [0, 7] {
                let outcome = other.administer(scrub(rate)).await;
                assert_eq!(outcome, Some(Ok(())));
            }
            held_up.process.resume();
        };
        let (first, ()) = futures::join!(first, meanwhile);
        assert_eq!(first, Some(Err(Refusal::Superseded.into())));
        let status = other.call(async |node| node.status().await).await.unwrap();
        assert_eq!(status.recovery.scrub_rate_limit, Some(7));
    });
}

#[cfg(feature = "sabotage")]
mod stopped {
    use std::rc::Rc;

    use kelpie_env::sabotage::{self, Rule};
    use kelpie_node::Node;
    use kelpie_node_api::ReservationCommand;

    use super::*;

    const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };

    fn rollback() -> DiskCommand {
        DiskCommand::Rollback { snapshot: "old".into() }
    }

    /// Restarts every node, on a release that can replay disks' logs or on one that can't.
    async fn change_release(cluster: &Cluster, can_replay: bool) {
        sabotage::set(if can_replay { &[] } else { &[Rule::MisreadDiskLogs] });
        cluster.nodes().for_each(|index| cluster.start(index));
        cluster.sleep(secs(30)).await;
    }

    async fn disk_with_snapshot(cluster: &Cluster) {
        let guest = create(cluster, "disk", 0).await;
        snapshot(cluster, "disk", "old").await;
        write_slots(&guest, 1, 1).await;
    }

    /// The client's gateway can replay the log, and is paused while a node that can't takes that.
    #[test]
    fn a_stopped_disk_is_not_deleted_under_a_client_whose_gateway_is_paused() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            write_slots(&guest, 1, 1).await;
            let gateway = cluster.server(0).process;
            gateway.pause();
            sabotage::set(&[Rule::MisreadDiskLogs]);
            cluster.sleep(secs(30)).await;
            let outcome = cluster.server(1).execute("disk", DELETE).await;
            sabotage::set(&[]);
            gateway.resume();
            expect_slots(&guest, 1, 1).await;
            let names_the_node = |why: &str| why.contains("`kelpie member remove n0`");
            assert!(
                matches!(&outcome, Err(Error::Refused(Refusal::Unsafe { why })) if names_the_node(why)),
                "{outcome:?}"
            );
        });
    }

    /// The disk's VM isn't connected when the nodes restart, as on a release that `can_replay` its log or not.
    fn delete_a_reserved_disk(can_replay: bool) {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
            let export = reserve_at(&cluster, "disk", 0).await;
            write_slots(&cluster.server(0).open(&export).await.unwrap(), 1, 1).await;
            cluster.sleep(2 * QUIET).await;
            change_release(&cluster, can_replay).await;
            let outcome = cluster.server(1).execute("disk", DELETE).await;
            change_release(&cluster, true).await;
            let guest = cluster.server(0).open(&export).await.expect("a reserved disk was deleted");
            expect_slots(&guest, 1, 1).await;
            assert!(matches!(outcome, Err(Error::Refused(_))), "{outcome:?}");
        });
    }

    #[test]
    fn a_reserved_disk_is_not_deleted_while_its_vm_is_away() {
        delete_a_reserved_disk(true);
    }

    #[test]
    fn a_reserved_disk_that_is_stopped_is_not_deleted_while_its_vm_is_away() {
        delete_a_reserved_disk(false);
    }

    async fn reserve(cluster: &Cluster, command: ReservationCommand) -> Result<(), Error> {
        let reserve = async |node: Rc<Node>| node.reserve("disk", command, node.ticket("disk").await?).await;
        cluster.server(2).call(reserve).await.unwrap().map(drop)
    }

    async fn detach(cluster: &Cluster, node: &str, force: bool) -> Result<(), Error> {
        reserve(cluster, ReservationCommand::Detach { node: node.into(), force }).await
    }

    /// Returns its export. It is migrating from n0 to n1.
    async fn migrating_disk(cluster: &Cluster) -> String {
        execute(cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let export = reserve_at(cluster, "disk", 0).await;
        write_slots(&cluster.server(0).open(&export).await.unwrap(), 1, 1).await;
        reserve(
            cluster,
            ReservationCommand::Migrate { to: "n1".into(), socket: None, machine: None, managed: true },
        )
        .await
        .unwrap();
        export
    }

    #[test]
    fn a_stopped_disk_is_deleted_once_each_part_of_its_reservation_is_detached_by_force() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = cluster.server(0).open(&migrating_disk(&cluster).await).await.unwrap();
            sabotage::set(&[Rule::GarbleDiskRecords]);
            write_slots(&guest, 1, 2).await;
            change_release(&cluster, true).await;
            for node in ["n0", "n1"] {
                let unforced = detach(&cluster, node, false).await;
                assert!(matches!(unforced, Err(Error::Refused(Refusal::Stopped { .. }))), "{unforced:?}");
                let outcome = cluster.server(1).execute("disk", DELETE).await;
                let advice = format!("`kelpie disk detach --node {node} --force`");
                assert!(
                    matches!(&outcome, Err(Error::Refused(Refusal::Unsafe { why })) if why.contains(&advice)),
                    "{outcome:?}"
                );
                detach(&cluster, node, true).await.unwrap();
            }
            execute(&cluster, "disk", DELETE).await;
            cluster.until_empty(secs(120)).await;
        });
    }

    #[test]
    fn a_part_that_was_detached_while_its_disk_was_stopped_stays_ended() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let export = migrating_disk(&cluster).await;
            let destinations =
                crate::reservations::reserve(&cluster, "disk", crate::reservations::migrate(1))
                    .await
                    .unwrap();
            change_release(&cluster, false).await;
            detach(&cluster, "n0", true).await.unwrap();
            change_release(&cluster, true).await;
            assert_eq!(cluster.server(0).open(&export).await.err(), Some(Refusal::ExportEnded.into()));
            expect_slots(&cluster.server(1).open(&destinations).await.unwrap(), 1, 1).await;
            let listed = cluster.server(0).call(async |node| node.disks().await).await.unwrap().unwrap();
            assert_eq!(listed[0].reserved_at, ["n1"]);
        });
    }

    #[test]
    fn a_stopped_disk_is_deleted_once_a_dead_node_has_been_removed() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let guest = create(&cluster, "disk", 0).await;
            sabotage::set(&[Rule::GarbleDiskRecords]);
            write_slots(&guest, 1, 1).await;
            sabotage::set(&[]);
            cluster.destroy(0);
            cluster.sleep(secs(30)).await;
            let outcome = cluster.server(1).execute("disk", DELETE).await;
            assert!(matches!(outcome, Err(Error::Refused(Refusal::Unsafe { .. }))), "{outcome:?}");
            let remove = kelpie_node_api::ClusterCommand::Remove { nodes: vec!["n0".into()], yes: true };
            administer(&cluster, remove).await;
            execute(&cluster, "disk", DELETE).await;
        });
    }

    /// The catalog may bury the disk, and its log go, while the command still waits for slower keepers.
    #[test]
    fn the_deletion_of_a_stopped_disk_is_answered_even_if_its_log_is_cleared_away_first() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let disks: Vec<_> = (0..40).map(|number| format!("disk{number}")).collect();
            for disk in &disks {
                let guest = create(&cluster, disk, 0).await;
                sabotage::set(&[Rule::GarbleDiskRecords]);
                write_slots(&guest, 1, 1).await;
                sabotage::set(&[]);
                cluster.start(0);
                cluster.sleep(secs(10)).await;
            }
            let straggle_max = Duration::from_millis(100);
            cluster.world.set_conditions(Conditions { straggle: 0.3, straggle_max, ..Conditions::default() });
            for disk in &disks {
                let server = cluster.server(1);
                let refusal = server.open(disk).await.err();
                assert!(matches!(refusal, Some(Error::Refused(Refusal::Stopped { .. }))), "{refusal:?}");
                assert_eq!(server.execute(disk, DELETE).await, Ok(()), "{disk}");
            }
            cluster.until_empty(RECOVERY).await;
        });
    }

    #[test]
    fn a_first_attempt_does_nothing_once_its_repeat_has_been_refused_by_a_stopped_disk() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            disk_with_snapshot(&cluster).await;
            let first = Repeatable::new(&cluster.server(1), "disk", rollback()).await;
            change_release(&cluster, false).await;
            let repeat = cluster.server(2).execute("disk", rollback()).await;
            assert!(matches!(repeat, Err(Error::Refused(Refusal::Stopped { .. }))), "{repeat:?}");
            change_release(&cluster, true).await;
            assert_ne!(first.send(&cluster.server(1)).await, Some(Ok(())));
            expect_slots(&open(&cluster, "disk").await, 1, 1).await;
        });
    }

    #[test]
    fn a_first_attempt_at_a_stopped_disk_does_nothing_once_its_repeat_has_been_done() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            disk_with_snapshot(&cluster).await;
            change_release(&cluster, false).await;
            let first = Repeatable::new(&cluster.server(1), "disk", rollback()).await;
            change_release(&cluster, true).await;
            execute(&cluster, "disk", rollback()).await;
            write_slots(&open(&cluster, "disk").await, 1, 2).await;
            assert_eq!(first.send(&cluster.server(1)).await, Some(Err(Refusal::Superseded.into())));
            expect_slots(&open(&cluster, "disk").await, 1, 2).await;
        });
    }

    #[test]
    fn a_refusal_to_delete_a_stopped_disk_outlasts_its_clones() {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            disk_with_snapshot(&cluster).await;
            let clone = DiskCommand::Clone { parent: "disk".into(), snapshot: "old".into() };
            execute(&cluster, "clone", clone).await;
            change_release(&cluster, false).await;
            let server = cluster.server(1);
            let first = Repeatable::new(&server, "disk", DELETE).await;
            let repeat = server.execute("disk", DELETE).await;
            assert!(matches!(repeat, Err(Error::Refused(Refusal::Unsafe { .. }))), "{repeat:?}");
            // The blank state that this leaves must be readable, or the clone is never cleared away.
            sabotage::set(&[]);
            execute(&cluster, "clone", DELETE).await;
            cluster.sleep(secs(30)).await;
            assert_ne!(first.send(&server).await, Some(Ok(())));
            execute(&cluster, "disk", DELETE).await;
        });
    }
}

#[test]
fn a_delete_that_loses_a_race_finds_no_such_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let delete = DiskCommand::Delete { with_snapshots: false };
        let (winner, loser) = (cluster.server(0), cluster.server(1));
        execute(&cluster, "disk", CREATE).await;
        let late = Repeatable::new(&loser, "disk", delete.clone()).await;
        assert_eq!(winner.execute("disk", delete).await, Ok(()));
        cluster.sleep(secs(1)).await;
        let gone = Some(Err(Refusal::NoSuchDisk.into()));
        assert_eq!(late.send(&loser).await, gone, "the loser wasn't told that the disk is gone");
    });
}

/// The repeat's node still takes the disk's old writer for the right one to ask.
#[test]
fn a_delete_that_is_repeated_after_the_log_has_gone_is_known_to_be_done() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", CREATE).await;
        let delete = DiskCommand::Delete { with_snapshots: false };
        let delete = Repeatable::new(&cluster.server(1), "disk", delete).await;
        assert_eq!(delete.send(&cluster.server(0)).await, Some(Ok(())));
        cluster.sleep(secs(1)).await;
        assert_eq!(delete.send(&cluster.server(1)).await, Some(Ok(())));
    });
}

#[test]
fn a_ticket_is_good_only_for_the_name_that_it_was_taken_for() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let server = cluster.server(0);
        for disk in ["keep", "scratch"] {
            execute(&cluster, disk, CREATE).await;
        }
        let delete = Repeatable::new(&server, "keep", DiskCommand::Delete { with_snapshots: true }).await;
        let mistaken = Repeatable { disk: "scratch".into(), ..delete.clone() };
        assert_eq!(mistaken.send(&server).await, Some(Err(Refusal::WrongTicket.into())));
        let (detach, ticket) = (ReservationCommand::Detach { node: "n0".into(), force: true }, delete.ticket);
        let outcome =
            server.call(async move |node| node.reserve("scratch", detach, ticket).await.err()).await;
        assert_eq!(outcome, Some(Some(Refusal::WrongTicket.into())));
        assert_eq!(delete.send(&server).await, Some(Ok(())));
    });
}
