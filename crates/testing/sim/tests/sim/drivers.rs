//! What platforms' drivers ask for: a whole disk in one call, snapshots that outlive theirs, and a disk that follows its VM.

use std::time::Duration;

use kelpie_node_api::{
    Control, DiskCommand, DiskFilter, DiskSummary, Elsewhere, Error, IoError, Labels, OutagePolicy, Refusal,
    ReservationCommand, SnapshotFilter, UsageMode,
};
use kelpie_sim::{Cluster, Layout, run_seed_with_drivers};

use crate::renames::{listed, send, ticket};
use crate::reservations::{ENDED, reserve, restart, start_vm};
use crate::rig::*;
use crate::salvage::lost_shards::lose_shard;

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };

fn labels(value: &str) -> Labels {
    [("id".into(), value.into())].into()
}

fn provision(from: &str, size: Option<u64>) -> DiskCommand {
    DiskCommand::Provision { from: Some(from.into()), size, labels: labels("7") }
}

fn labelled(snapshot: &str, labels: Labels) -> DiskCommand {
    DiskCommand::CreateLabelledSnapshot { snapshot: snapshot.into(), labels }
}

async fn find(cluster: &Cluster, filter: SnapshotFilter) -> Result<Vec<String>, Error> {
    let found = cluster.any_server().await.call(async move |node| node.find_snapshots(&filter).await).await;
    Ok(found.unwrap()?.iter().map(|it| it.full_name()).collect())
}

fn with_label(label: &str) -> SnapshotFilter {
    SnapshotFilter { label: Some(label.into()), ..SnapshotFilter::default() }
}

async fn measured(cluster: &Cluster) -> Vec<DiskSummary> {
    let filter = DiskFilter { usage: UsageMode::Exact, ..DiskFilter::default() };
    cluster.any_server().await.call(async move |node| node.find_disks(&filter).await).await.unwrap().unwrap()
}

#[test]
fn seeds_read_clones_of_busy_disks_and_kept_snapshots() {
    let (mut copies, mut kept) = (0, 0);
    let has_seen_both = (0..20).map(run_seed_with_drivers).any(|run| {
        (copies, kept) = (copies + run.work.copies_read, kept + run.work.kept_snapshots_read);
        copies.min(kept) >= 2
    });
    assert!(has_seen_both, "only {copies} clones and {kept} kept snapshots were read");
}

#[test]
fn a_clone_whose_maker_dies_at_any_moment_is_whole_or_leaves_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (guest, mut outcomes) = (create_reserved(&cluster, "a", 0).await, [0, 0]);
        for step in 0..24 {
            write_block(&guest, 0, step).await;
            let maker = cluster.server(1);
            let _ = cluster
                .rt()
                .timeout(
                    Duration::from_micros(300 * step * step),
                    maker.execute("b", provision("a", Some(2 * SIZE))),
                )
                .await;
            cluster.machine(1).kill();
            write_block(&guest, 0, 99).await;
            restart(&cluster, 1).await;
            cluster.until_healthy(RECOVERY).await;
            let made = measured(&cluster).await.into_iter().find(|disk| disk.name == "b");
            outcomes[usize::from(made.is_some())] += 1;
            if let Some(made) = made {
                assert_eq!((made.size, made.labels), (2 * SIZE, labels("7")), "wrong answer: half a clone");
                assert_eq!(read_number(&open(&cluster, "b").await, 0).await, step);
                execute(&cluster, "b", DELETE).await;
            }
        }
        assert!(
            outcomes.iter().all(|&count| count >= 3),
            "too few died on one side of the name: {outcomes:?}"
        );
        drop(guest);
        release(&cluster, "a", 0).await;
        // A snapshot that was left held would keep the disk's log and objects.
        execute(&cluster, "a", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_clone_is_never_smaller_than_its_source_and_a_refusal_leaves_nothing() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "a", 0).await, 1, 1).await;
        snapshot(&cluster, "a", "s").await;
        for source in ["a", "a@s"] {
            let refused = cluster.server(1).execute("b", provision(source, Some(SIZE - 512))).await;
            assert_eq!(refused, Err(Refusal::WouldShrink { size: SIZE }.into()));
        }
        execute(&cluster, "b", provision("a@s", Some(SIZE + SLOT))).await;
        let guest = open(&cluster, "b").await;
        assert_eq!((read_number(&guest, 0).await, read_number(&guest, SIZE).await), (1, 0));
        execute(&cluster, "a", DELETE).await;
        assert_eq!(
            cluster.server(1).execute("b", provision("a@s", None)).await,
            Err(Refusal::NameTaken.into())
        );
    });
}

#[test]
fn kept_snapshots_are_billed_outlast_a_power_cut_and_take_the_rest_with_them() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let guest = create(&cluster, "a", 0).await;
        for (number, name) in [(1, "one"), (2, "two")] {
            write_slots(&guest, 2, number).await;
            execute(&cluster, "a", labelled(name, labels(name))).await;
        }
        write_slots(&guest, 5, 3).await;
        drop(guest);
        let late = ticket(&cluster, "a").await;
        execute(&cluster, "a", DiskCommand::DeleteKeepingSnapshots).await;
        assert_eq!(send(&cluster, "a", DELETE, late).await, Err(Refusal::Superseded.into()));
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;

        cluster.nodes().for_each(|node| cluster.machine(node).power_cut());
        cluster.nodes().for_each(|node| cluster.start(node));
        cluster.until_healthy(RECOVERY).await;
        cluster.sleep(2 * QUIET).await;
        let kept = measured(&cluster).await.remove(1);
        let (name, usage) = (&kept.name, kept.usage.unwrap());
        assert!(kept.is_deleted() && name.starts_with("a.deleted-"), "{kept:?}");
        assert_eq!((usage.own_bytes, usage.snapshot_bytes), (0, 4 * BLOCK as u64));
        assert_eq!(find(&cluster, with_label("id=one")).await, Ok(vec![format!("{name}@one")]));

        let server = cluster.server(2);
        assert_eq!(server.open(name).await.err(), Some(Refusal::OnlySnapshotsLeft.into()));
        for command in [DiskCommand::Rollback { snapshot: "one".into() }, labelled("three", labels("x"))] {
            assert_eq!(server.execute(name, command).await, Err(Refusal::OnlySnapshotsLeft.into()));
        }
        assert_eq!(server.execute("b", provision(name, None)).await, Err(Refusal::OnlySnapshotsLeft.into()));
        execute(&cluster, "b", provision(&format!("{name}@one"), None)).await;
        execute(&cluster, name, DiskCommand::DeleteSnapshot { snapshot: "one".into() }).await;
        expect_slots(&open(&cluster, &format!("{name}@two")).await, 2, 2).await;
        execute(&cluster, name, DiskCommand::DeleteSnapshot { snapshot: "two".into() }).await;
        assert!(listed(&cluster).await.keys().eq(["a", "b"]));
        cluster.sleep(RECOVERY).await;
        expect_slots(&open(&cluster, "b").await, 2, 1).await;
        execute(&cluster, "b", DELETE).await;
        execute(&cluster, "a", DiskCommand::DeleteKeepingSnapshots).await;
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn kept_snapshots_are_found_by_their_labels_after_their_shard_is_lost() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        write_slots(&create(&cluster, "a", 0).await, 1, 1).await;
        execute(&cluster, "a", labelled("s", labels("7"))).await;
        let id = listed(&cluster).await["a"];
        execute(&cluster, "a", DiskCommand::DeleteKeepingSnapshots).await;
        cluster.sleep(secs(30)).await;
        lose_shard(&cluster, id % kelpie_catalog::SHARDS).await;
        let kept = measured(&cluster).await.remove(0);
        assert!(kept.id == id && kept.is_deleted(), "wrong answer: {kept:?}");
        assert_eq!(find(&cluster, with_label("id=7")).await, Ok(vec![format!("{}@s", kept.name)]));
    });
}

#[test]
fn a_search_has_every_match_in_pages_however_many_labels_a_disk_has() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let mut all = Vec::new();
        // A dot sorts before an `@`, and pages go by the disk's name first.
        for (disk, count) in [("a", 3), ("a.b", 300), ("c", 2)] {
            execute(&cluster, disk, DiskCommand::Create { size: SIZE }).await;
            snapshot(&cluster, disk, "plain").await;
            for name in (0..count).map(|number| format!("s{number:03}")) {
                execute(&cluster, disk, labelled(&name, labels(&format!("{disk}/{name}")))).await;
                all.push(format!("{disk}@{name}"));
            }
        }
        let mut paged: Vec<String> = Vec::new();
        while paged.len() < all.len() {
            let filter = SnapshotFilter { after: paged.last().cloned(), limit: Some(61), ..with_label("id") };
            let page = find(&cluster, filter).await.unwrap();
            assert_eq!(page.len(), 61);
            paged.extend(page);
        }
        assert_eq!(paged, all);
        assert_eq!(find(&cluster, with_label("id=a.b/s299")).await, Ok(vec!["a.b@s299".into()]));
        execute(&cluster, "c", DiskCommand::DeleteSnapshot { snapshot: "s000".into() }).await;
        snapshot(&cluster, "c", "s000").await;
        assert_eq!(find(&cluster, with_label("id=c/s000")).await, Ok(vec![]));
        let by_id =
            SnapshotFilter { disk_id: Some(listed(&cluster).await["c"]), ..SnapshotFilter::default() };
        assert_eq!(find(&cluster, by_id).await.unwrap(), ["c@plain", "c@s000", "c@s001"]);
    });
}

#[test]
fn nothing_new_is_stored_before_the_upgrade() {
    Cluster::simulate(1, Layout { newest_format: 11, ..Layout::of(5) }, async |cluster| {
        execute(&cluster, "a", DiskCommand::Create { size: SIZE }).await;
        snapshot(&cluster, "a", "s").await;
        let from = |source: &str| DiskCommand::Provision {
            from: Some(source.into()),
            size: Some(2 * SIZE),
            labels: Labels::new(),
        };
        let is_put_off =
            |outcome: Result<(), Error>| matches!(outcome, Err(Error::Refused(Refusal::NotReady { .. })));
        for (disk, command) in [
            ("b", provision("a@s", None)),
            ("b", from("a")),
            ("a", labelled("t", labels("t"))),
            ("a", DiskCommand::DeleteKeepingSnapshots),
        ] {
            assert!(is_put_off(cluster.server(1).execute(disk, command.clone()).await), "{command:?}");
        }
        assert!(is_put_off(find(&cluster, with_label("id")).await.map(drop)));
        execute(&cluster, "b", from("a@s")).await;
    });
}

fn follow(node: usize, owner: &str, elsewhere: Elsewhere) -> ReservationCommand {
    let (node, owner) = (format!("n{node}"), owner.into());
    ReservationCommand::Follow { node, owner, socket: None, machine: None, outage: None, elsewhere }
}

async fn bring(cluster: &Cluster, node: usize, elsewhere: Elsewhere) -> Result<String, Error> {
    reserve(cluster, "vm", follow(node, "uuid", elsewhere)).await
}

#[test]
fn a_disk_follows_its_vm_there_and_back_with_no_detach() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (first, mut source) = start_vm(&cluster, OutagePolicy::Wait).await;
        assert_eq!(bring(&cluster, 0, Elsewhere::Refuse).await, Ok(first));
        for (number, node) in (1..).zip([1, 0, 2, 1]) {
            assert!(matches!(
                bring(&cluster, node, Elsewhere::Refuse).await,
                Err(Error::Refused(Refusal::Reserved { .. }))
            ));
            let export = bring(&cluster, node, Elsewhere::Managed).await.unwrap();
            assert_eq!(bring(&cluster, node, Elsewhere::Managed).await.as_ref(), Ok(&export));
            let destination = cluster.server(node).open(&export).await.unwrap();
            assert_eq!((read_number(&source, 0).await, read_number(&destination, 0).await), (number, number));
            write_block(&destination, 0, number + 1).await;
            assert_eq!(source.write(0, block(99)).await, Err(IoError::Fenced));
            source = destination;
        }
        let refused = reserve(&cluster, "vm", follow(3, "stranger", Elsewhere::Force)).await;
        assert!(matches!(refused, Err(Error::Refused(Refusal::Reserved { .. }))), "{refused:?}");
        write_block(&source, 0, 9).await;
    });
}

#[test]
fn a_take_over_waits_for_the_old_node_to_be_down_and_a_refused_one_stays_so() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (old, _guest) = start_vm(&cluster, OutagePolicy::Wait).await;
        let (late, server) = (ticket(&cluster, "vm").await, cluster.server(1));
        let take_over = async |ticket| {
            let command = follow(1, "uuid", Elsewhere::TakeOver);
            server
                .call(async move |node| node.reserve("vm", command, ticket).await)
                .await
                .unwrap()
                .map(|it| it.unwrap().export)
        };
        assert_eq!(take_over(late).await, Err(Refusal::InUse { node: "n0".into() }.into()));
        cluster.machine(0).set_isolated(true);
        cluster.sleep(secs(15)).await;
        assert_eq!(take_over(late).await, Err(Refusal::Superseded.into()));

        let fresh = server.call(async |node| node.ticket("vm").await).await.unwrap().unwrap();
        let export = take_over(fresh).await.unwrap();
        assert_eq!(take_over(fresh).await.as_ref(), Ok(&export));
        let guest = server.open(&export).await.unwrap();
        assert_eq!(read_number(&guest, 0).await, 1);
        restart(&cluster, 0).await;
        assert_eq!(cluster.server(0).open(&old).await.err(), Some(ENDED));

        // The VM has been fenced, and moves on. A copy of the first command must not bring the disk back.
        let export = bring(&cluster, 2, Elsewhere::Force).await.unwrap();
        assert_eq!(guest.write(0, block(99)).await, Err(IoError::Fenced));
        assert!(take_over(fresh).await.is_err());
        assert_eq!(read_number(&cluster.server(2).open(&export).await.unwrap(), 0).await, 1);
    });
}
