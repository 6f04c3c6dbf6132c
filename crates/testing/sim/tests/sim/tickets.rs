//! A ticket stands for one command, and every command honours its own.

use std::time::Duration;

use kelpie_node_api::{
    Control, DiskCommand, Elsewhere, Error, Labels, Limits, OutagePolicy, Refusal, ReservationCommand,
    Ticket, TrashedSnapshots,
};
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

/// Bug 4325.
#[test]
fn a_follow_whose_count_is_the_greatest_is_refused() {
    with_disk(async |cluster| {
        let (node, owner) = ("n2".to_owned(), "vm".to_owned());
        let (socket, machine, outage) = (None, None, None);
        for step in 0..12 {
            let at_source = ReservationCommand::Attach {
                node: "n0".into(),
                owner: Some(owner.clone()),
                socket: None,
                machine,
                outage,
                force: true,
            };
            reserve(cluster, "a", at_source, ticket(cluster, "a").await).await.unwrap();
            let (node, owner, socket) = (node.clone(), owner.clone(), socket.clone());
            let follow = ReservationCommand::Follow {
                node,
                owner,
                socket,
                machine,
                outage,
                elsewhere: Elsewhere::Force,
            };
            let fresh = ticket(cluster, "a").await;
            let later = async {
                cluster.sleep(Duration::from_micros(100 * step)).await;
                reserve(cluster, "a", detach(0), fresh).await
            };
            let made_up = Ticket { disk_seen: u64::MAX, ..fresh };
            assert!(futures::join!(reserve(cluster, "a", follow, made_up), later).0.is_err());
        }
    });
}

#[derive(Clone, Debug)]
enum Command {
    OnDisk(DiskCommand),
    /// Makes the disk `copy`.
    Clone(&'static str),
    Reserve(ReservationCommand),
}

/// All that a command could change of the disk that is now called `b`.
async fn state_of_b(cluster: &Cluster) -> String {
    let look = async |node: std::rc::Rc<kelpie_node::Node>| {
        let disk = node.disk("b").await.unwrap();
        let settings = (disk.size, disk.labels, disk.limits, disk.protected, disk.deleted, disk.reservation);
        format!(
            "{settings:?} {:?}",
            Vec::from_iter(node.snapshots("b").await.unwrap().iter().map(|it| &it.name))
        )
    };
    cluster.server(1).call(look).await.unwrap()
}

/// Its node is paused after `head_start`. Meanwhile the disk is renamed, and its new owner writes it and snapshots it.
async fn rename_in_the_middle(cluster: &Cluster, command: Command, head_start: Duration) {
    write_block(&create(cluster, "a", 0).await, 0, 1).await;
    snapshot(cluster, "a", "s").await;
    let name = if matches!(command, Command::Clone(_)) { "copy" } else { "a" };
    let (server, ticket, case) =
        (cluster.server(5), ticket(cluster, name).await, format!("{command:?} after {head_start:?}"));
    let sent = server.call(async move |node| match command {
        Command::OnDisk(command) => node.execute(name, command, ticket).await,
        Command::Reserve(command) => node.reserve(name, command, ticket).await.map(drop),
        Command::Clone(from) => {
            let clone = DiskCommand::Provision { from: Some(from.into()), size: None, labels: Labels::new() };
            node.execute(name, clone, ticket).await
        }
    });
    let hand_over = async {
        cluster.sleep(head_start).await;
        server.process.pause();
        let run = async |name, command| cluster.server(1).execute(name, command).await;
        let renamed = loop {
            match run("a", rename("b")).await {
                Err(SUPERSEDED) => {}
                outcome => break outcome,
            }
        };
        if let Ok(guest) = cluster.server(0).open("b").await {
            write_block(&guest, 0, 2).await;
            let _ = run("b", DiskCommand::DeleteOwnSnapshot { snapshot: "s".into() }).await;
            run("b", DiskCommand::CreateSnapshot { snapshot: "s".into() }).await.unwrap();
        }
        // Unless the command has taken the name away first.
        let before = if renamed.is_ok() { Some(state_of_b(cluster).await) } else { None };
        server.process.resume();
        before
    };
    if let (_, Some(before)) = futures::join!(sent, hand_over) {
        assert_eq!(state_of_b(cluster).await, before, "wrong answer: {case}");
    }
    for name in listed(cluster).await.into_keys() {
        if name == "copy" {
            assert_eq!(read_number(&open(cluster, "copy").await, 0).await, 1, "wrong answer: {case}");
        }
        let _ = cluster.server(1).execute(&name, DiskCommand::Protect { on: false }).await;
        let _ = cluster
            .server(1)
            .call({
                let name = name.clone();
                async move |node| node.reserve(&name, detach(2), node.ticket(&name).await?).await
            })
            .await;
        execute(cluster, &name, DiskCommand::Delete { with_snapshots: true }).await;
    }
}

/// Bug 4324.
#[test]
fn no_command_reaches_a_disk_that_is_renamed_in_its_middle() {
    let snapshot = || "s".to_owned();
    let on_disk = [
        DiskCommand::Resize { size: 2 * SIZE },
        DiskCommand::SetLimits { limits: Limits { iops: Some(5000), ..Limits::default() } },
        DiskCommand::Label { labels: [("late".into(), Some("yes".into()))].into() },
        DiskCommand::Protect { on: true },
        DiskCommand::CreateSnapshot { snapshot: "t".into() },
        DiskCommand::DeleteSnapshot { snapshot: snapshot() },
        DiskCommand::Rollback { snapshot: snapshot() },
        rename("c"),
        DiskCommand::Trash { seconds: 3600, snapshots: TrashedSnapshots::Delete },
        DiskCommand::DeleteKeepingSnapshots,
        DiskCommand::Delete { with_snapshots: true },
    ];
    let others =
        [Command::Clone("a"), Command::Clone("a@s"), Command::Reserve(attach(2, OutagePolicy::Fail, None))];
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        // It keeps no log, so its pause holds nothing else up.
        cluster.start(cluster.add_gateway());
        cluster.sleep(secs(10)).await;
        for command in on_disk.into_iter().map(Command::OnDisk).chain(others) {
            for micros in [0, 100, 200, 400, 800, 1600, 3200] {
                rename_in_the_middle(&cluster, command.clone(), Duration::from_micros(micros)).await;
            }
        }
    });
}
