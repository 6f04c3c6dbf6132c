//! What a disk's log does for vhost-user relays: it names each part's latest, and knows who last wrote.

use kelpie_node_api::{
    ClusterCommand, Control, DiskCommand, Error, Exports, IoError, OutagePolicy, Refusal, Relay, RelayFault,
};
use kelpie_sim::{Cluster, Guest, Layout};

use crate::reservations::{ENDED, attach, detach, migrate_to, reserve, restart, start_vm};
use crate::rig::*;

pub fn new_relay(id: u64) -> Relay {
    Relay { id, is_new: true, writer: 100 + id }
}

fn known_relay(id: u64) -> Relay {
    Relay { is_new: false, ..new_relay(id) }
}

pub async fn link(cluster: &Cluster, node: usize, export: &str, relay: Relay) -> Result<Guest, Error> {
    cluster.server(node).open_for_relay(export, relay).await
}

/// Relay 1 at n0, which has written a 2.
async fn boot(cluster: &Cluster) -> (String, Guest) {
    let (export, _) = start_vm(cluster, OutagePolicy::Wait).await;
    let guest = link(cluster, 0, &export, new_relay(1)).await.unwrap();
    write_block(&guest, 0, 2).await;
    (export, guest)
}

#[test]
fn a_part_serves_only_its_latest_relay_whatever_becomes_of_its_node() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, first) = boot(&cluster).await;
        let in_use = Error::from(Refusal::InUse { node: "n0".into() });
        assert_eq!(link(&cluster, 0, &export, new_relay(2)).await.err(), Some(in_use));
        write_block(&first, 0, 3).await;
        drop(first);
        assert_eq!(link(&cluster, 0, &export, known_relay(2)).await.err(), Some(ENDED));
        // The first answer may be lost.
        for _ in 0..2 {
            link(&cluster, 0, &export, new_relay(2)).await.unwrap();
        }
        for _ in 0..2 {
            assert_eq!(link(&cluster, 0, &export, known_relay(1)).await.err(), Some(ENDED));
            assert_eq!(read_number(&link(&cluster, 0, &export, known_relay(2)).await.unwrap(), 0).await, 3);
            cluster.sleep(4 * QUIET).await;
            cluster.destroy(0);
            restart(&cluster, 0).await;
            cluster.until_healthy(RECOVERY).await;
        }
    });
}

/// No record could commit, since no keeper's drive answers.
#[test]
fn a_relay_reopens_its_disk_with_no_record() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, guest) = boot(&cluster).await;
        drop(guest);
        cluster.nodes().for_each(|node| cluster.machine(node).drive().freeze());
        let (rt, reopening) = (cluster.rt(), link(&cluster, 0, &export, known_relay(1)));
        let guest = rt.timeout(secs(1) / 10, reopening).await.expect("it waited for a drive").unwrap();
        assert_eq!(read_number(&guest, 0).await, 2);
    });
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Meanwhile {
    Nothing,
    Read,
    Restart,
    Flatten,
    ToolWrites,
    ToolTrims,
    AnotherBootWrites,
    NbdClientWrites,
    Rollback,
}

#[test]
fn a_saved_guest_finds_its_own_mark_unless_its_disk_has_changed() {
    use Meanwhile::*;
    for meanwhile in
        [Nothing, Read, Restart, Flatten, ToolWrites, ToolTrims, AnotherBootWrites, NbdClientWrites, Rollback]
    {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            write_slots(&create(&cluster, "image", 0).await, 2, 1).await;
            snapshot(&cluster, "image", "base").await;
            execute(&cluster, "vm", DiskCommand::Clone { parent: "image".into(), snapshot: "base".into() })
                .await;
            snapshot(&cluster, "vm", "before").await;
            let export = reserve(&cluster, "vm", attach(0, OutagePolicy::Wait, None)).await.unwrap();
            write_block(&link(&cluster, 0, &export, new_relay(1)).await.unwrap(), 0, 2).await;
            match meanwhile {
                AnotherBootWrites => {
                    write_block(&link(&cluster, 0, &export, new_relay(2)).await.unwrap(), 0, 3).await
                }
                NbdClientWrites => write_block(&cluster.server(0).open(&export).await.unwrap(), 0, 3).await,
                _ => {}
            }
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            match meanwhile {
                Read => assert_eq!(read_number(&open(&cluster, "vm").await, 0).await, 2),
                Restart => {
                    cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
                    cluster.nodes().for_each(|node| cluster.start(node));
                    cluster.until_healthy(RECOVERY).await;
                }
                Flatten => execute(&cluster, "vm", DiskCommand::Flatten).await,
                ToolWrites => write_block(&open(&cluster, "vm").await, 0, 3).await,
                ToolTrims => open(&cluster, "vm").await.zero(0, SLOT).await.unwrap(),
                Rollback => {
                    execute(&cluster, "vm", DiskCommand::Rollback { snapshot: "before".into() }).await
                }
                Nothing | AnotherBootWrites | NbdClientWrites => {}
            }
            let export = reserve(&cluster, "vm", attach(1, OutagePolicy::Wait, None)).await.unwrap();
            let restored = link(&cluster, 1, &export, new_relay(3)).await.unwrap();
            let mark = restored.last_writer().await;
            let is_unchanged = matches!(meanwhile, Nothing | Read | Restart | Flatten);
            assert_eq!(mark == new_relay(1).writer, is_unchanged, "{meanwhile:?}");
            assert!(!is_unchanged || restored.relay_writes().await == 1, "{meanwhile:?}");
        });
    }
}

/// The source is resumed after its guest has arrived, and writes first.
#[test]
fn a_destination_does_not_write_once_its_source_has_gone_on_without_it() {
    for is_resumed in [false, true] {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (old, source) = boot(&cluster).await;
            drop(source);
            let destination = link(&cluster, 1, &migrate_to(&cluster, 1).await, new_relay(2)).await.unwrap();
            assert_eq!(destination.last_writer().await, new_relay(1).writer);
            let source = link(&cluster, 0, &old, Relay { writer: 7, ..known_relay(1) }).await.unwrap();
            if is_resumed {
                write_block(&source, 0, 3).await;
            }
            let outcomes = [destination.write(0, block(4)).await, source.write(0, block(5)).await];
            let expected =
                if is_resumed { [Err(IoError::Fenced), Ok(())] } else { [Ok(()), Err(IoError::Fenced)] };
            assert_eq!(outcomes, expected);
        });
    }
}

#[test]
fn only_the_latest_relays_fault_is_shown_and_only_until_the_next() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, _) = boot(&cluster).await;
        let shown_after_death_of = async |relay| {
            let export = export.clone();
            let report = cluster
                .server(0)
                .call(async move |node| {
                    node.report_relay(&export, relay, RelayFault::Died).await.unwrap();
                    node.disk("vm").await.unwrap().reservation.unwrap().nodes[0].relay_fault
                })
                .await;
            report.unwrap()
        };
        assert_eq!(shown_after_death_of(2).await, None);
        assert_eq!(shown_after_death_of(1).await, Some(RelayFault::Died));
        link(&cluster, 0, &export, new_relay(2)).await.unwrap();
        assert_eq!(shown_after_death_of(1).await, None);
    });
}

/// A clone's guest arrives, and its migration is called off. Says whether the guest may carry on at the source.
fn resumes_at_the_source(meanwhile: impl AsyncFnOnce(&Cluster, &Guest)) -> bool {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        write_slots(&create(&cluster, "image", 0).await, 1, 1).await;
        snapshot(&cluster, "image", "base").await;
        execute(&cluster, "vm", DiskCommand::Clone { parent: "image".into(), snapshot: "base".into() }).await;
        let export = reserve(&cluster, "vm", attach(0, OutagePolicy::Fail, None)).await.unwrap();
        let mark = link(&cluster, 0, &export, new_relay(1)).await.unwrap().last_writer().await;
        let destination = link(&cluster, 1, &migrate_to(&cluster, 1).await, new_relay(2)).await.unwrap();
        meanwhile(&cluster, &destination).await;
        reserve(&cluster, "vm", detach(1)).await.unwrap();
        let Ok(source) = link(&cluster, 0, &export, known_relay(1)).await else { return false };
        assert_eq!(source.last_writer().await, mark);
        true
    })
}

#[test]
fn a_flatten_does_not_keep_a_guest_from_going_back_to_its_source() {
    assert!(resumes_at_the_source(async |_, _| ()));
    assert!(resumes_at_the_source(async |cluster, _| execute(cluster, "vm", DiskCommand::Flatten).await));
}

#[test]
fn a_write_or_a_trim_at_the_destination_keeps_a_guest_from_going_back_to_its_source() {
    assert!(!resumes_at_the_source(async |_, guest| write_block(guest, 0, 2).await));
    assert!(!resumes_at_the_source(async |_, guest| guest.zero(0, BLOCK as u64).await.unwrap()));
}

/// The source's node restarts once it has given data to a guest that is being copied, which costs its relay nothing.
#[test]
fn a_guest_runs_on_with_no_force_though_its_node_restarted_while_it_was_migrated_or_saved() {
    for is_migrating in [true, false] {
        Cluster::simulate(1, Layout::of(7), async |cluster| {
            let (_, guest) = boot(&cluster).await;
            if is_migrating {
                migrate_to(&cluster, 1).await;
            }
            assert_eq!(read_number(&guest, 0).await, 2);
            restart(&cluster, 0).await;
            snapshot(&cluster, "vm", "saved").await;
            let export = migrate_to(&cluster, 1).await;
            reserve(&cluster, "vm", detach(0)).await.unwrap();
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.sleep(secs(120)).await;

            let guest = link(&cluster, 1, &export, new_relay(2)).await.unwrap();
            assert_eq!((guest.last_writer().await, read_number(&guest, 0).await), (new_relay(1).writer, 2));
            execute(&cluster, "copy", DiskCommand::Clone { parent: "vm".into(), snapshot: "saved".into() })
                .await;
            reserve(&cluster, "copy", attach(1, OutagePolicy::Fail, None)).await.unwrap();
        });
    }
}

#[test]
fn a_guest_that_was_saved_after_the_backups_does_not_fit_the_restored_disk() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, guest) = boot(&cluster).await;
        let backups: Vec<_> = cluster.nodes().map(|node| cluster.machine(node).drive().copy()).collect();
        write_block(&guest, 0, 3).await;
        let stamped = guest.relay_writes().await;
        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        for node in cluster.nodes() {
            cluster.machine(node).drive().restore_files(&backups[node]);
            cluster.start(node);
        }
        cluster.sleep(secs(10)).await;
        administer(&cluster, ClusterCommand::ConfirmVoter).await;
        cluster.until_healthy(RECOVERY).await;
        let guest = link(&cluster, 0, &export, new_relay(2)).await.unwrap();
        assert_eq!(read_number(&guest, 0).await, 2);
        assert!(guest.relay_writes().await < stamped, "a guest that is newer than its disk still fits it");
    });
}

/// The write can't commit, since no keeper's drive answers. It might be abandoned, or lost with its gateway.
#[test]
fn a_destinations_relay_is_told_of_no_writer_whose_write_is_not_committed() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (export, _) = start_vm(&cluster, OutagePolicy::Wait).await;
        let source = link(&cluster, 0, &export, new_relay(1)).await.unwrap();
        let export = migrate_to(&cluster, 1).await;
        let before = link(&cluster, 1, &export, new_relay(2)).await.unwrap().last_writer().await;
        cluster.nodes().for_each(|node| cluster.machine(node).drive().freeze());
        let mut write = std::pin::pin!(write_block(&source, 0, 2));
        assert!(cluster.rt().timeout(secs(1) / 10, write.as_mut()).await.is_err());
        let destination = link(&cluster, 1, &export, known_relay(2)).await.unwrap();
        assert_eq!((destination.last_writer().await, destination.relay_writes().await), (before, 0));
    });
}
