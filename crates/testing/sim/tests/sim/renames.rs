//! A disk has exactly one name, whatever crashes, races or comes late.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_catalog::SHARDS;
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, Refusal, Ticket};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;
use crate::salvage::lost_shards::lose_shard;

const CREATE: DiskCommand = DiskCommand::Create { size: SIZE };
const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };

pub fn rename(to: &str) -> DiskCommand {
    DiskCommand::Rename { to: to.into() }
}

pub async fn ticket(cluster: &Cluster, name: &'static str) -> Ticket {
    cluster.any_server().await.call(async |node| node.ticket(name).await).await.unwrap().unwrap()
}

pub async fn send(
    cluster: &Cluster,
    name: &'static str,
    command: DiskCommand,
    ticket: Ticket,
) -> Result<(), Error> {
    cluster
        .any_server()
        .await
        .call(async move |node| node.execute(name, command, ticket).await)
        .await
        .unwrap()
}

/// Each disk's id, by name. It checks that each name leads to its disk.
pub async fn listed(cluster: &Cluster) -> BTreeMap<String, u64> {
    let look = async |node: Rc<Node>| {
        let mut ids = BTreeMap::new();
        for disk in node.disks().await.unwrap() {
            assert_eq!(node.disk(&disk.name).await.map(|it| it.id), Ok(disk.id), "wrong answer: {disk:?}");
            ids.insert(disk.name, disk.id);
        }
        ids
    };
    cluster.any_server().await.call(look).await.unwrap()
}

pub fn late_commands() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let late_create = ticket(&cluster, "b").await;
        execute(&cluster, "a", CREATE).await;
        let before = listed(&cluster).await;
        let label = DiskCommand::Label { labels: [("late".into(), Some("yes".into()))].into() };
        let mut late = Vec::new();
        for command in [DELETE, rename("b"), rename("c"), label, DiskCommand::Resize { size: 2 * SIZE }] {
            late.push((command, ticket(&cluster, "a").await));
        }
        let own = ticket(&cluster, "a").await;
        assert_eq!(send(&cluster, "a", rename("b"), own).await, Ok(()));
        for is_back in [false, true] {
            if is_back {
                execute(&cluster, "b", rename("a")).await;
            }
            assert_eq!(send(&cluster, "a", rename("b"), own).await, Ok(()));
            assert!(send(&cluster, "b", CREATE, late_create).await.is_err(), "wrong answer: a late create");
            for (command, ticket) in late.clone() {
                let outcome = send(&cluster, "a", command.clone(), ticket).await;
                assert!(
                    matches!(outcome, Err(Error::Refused(_))),
                    "wrong answer: {command:?} gave {outcome:?}"
                );
            }
        }
        assert_eq!(listed(&cluster).await, before);
    });
}

#[test]
fn no_command_that_was_held_up_takes_effect_after_a_rename_or_after_the_name_is_back() {
    late_commands();
}

#[test]
fn a_rename_that_was_refused_stays_so_when_the_name_comes_free() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        join_all(["a", "b"].map(|name| execute(&cluster, name, CREATE))).await;
        let (first, repeat) = (ticket(&cluster, "a").await, ticket(&cluster, "a").await);
        assert_eq!(send(&cluster, "a", rename("b"), repeat).await, Err(Refusal::NameTaken.into()));
        execute(&cluster, "b", DELETE).await;
        for ticket in [first, repeat] {
            assert_eq!(send(&cluster, "a", rename("b"), ticket).await, Err(Refusal::Superseded.into()));
        }
    });
}

#[test]
fn of_those_that_race_for_a_name_or_a_disk_exactly_one_wins() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let for_a_name = [("a", rename("x")), ("b", rename("x")), ("x", CREATE)];
        let for_a_disk = [("a", rename("x")), ("a", rename("y")), ("a", DELETE)];
        for rivals in [for_a_name, for_a_disk].into_iter().cycle().take(40) {
            join_all(["a", "b"].map(|name| execute(&cluster, name, CREATE))).await;
            let mut expected = listed(&cluster).await;
            let outcomes = join_all(rivals.clone().map(async |(name, command)| {
                cluster.sleep(cluster.random().duration(&(Duration::ZERO..=secs(1) / 100))).await;
                loop {
                    match send(&cluster, name, command.clone(), ticket(&cluster, name).await).await {
                        Err(Error::Refused(Refusal::Superseded)) => {}
                        outcome => return outcome.is_ok(),
                    }
                }
            }));
            let mut winners = rivals.into_iter().zip(outcomes.await).filter(|(_, has_won)| *has_won);
            let (((name, command), _), now) = (winners.next().expect("nobody won"), listed(&cluster).await);
            assert_eq!(winners.next(), None);
            match (expected.remove(name), command) {
                (Some(id), DiskCommand::Rename { to }) => drop(expected.insert(to, id)),
                (None, _) => drop(expected.insert(name.into(), now[name])),
                (Some(_), _) => {}
            }
            assert_eq!(now, expected);
            join_all(now.keys().map(|name| execute(&cluster, name, DELETE))).await;
        }
    });
}

#[test]
fn a_crash_of_every_node_at_any_moment_leaves_one_name_and_the_other_free() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_block(&create(&cluster, "a", 0).await, 0, 7).await;
        let (mut delay, mut undone) = (Duration::ZERO, 0);
        loop {
            let (server, ticket) = (cluster.server(0), ticket(&cluster, "a").await);
            let renaming = server.call(async move |node| node.execute("a", rename("b"), ticket).await);
            let was_answered = cluster.rt().timeout(delay, renaming).await == Ok(Some(Ok(())));
            cluster.nodes().for_each(|node| cluster.start(node));
            cluster.until_healthy(RECOVERY).await;

            let names = Vec::from_iter(listed(&cluster).await.into_keys());
            assert!(names == ["b"] || (names == ["a"] && !was_answered), "wrong answer: {names:?}");
            assert_eq!(read_number(&open(&cluster, &names[0]).await, 0).await, 7);
            let other = if names == ["a"] { "b" } else { "a" };
            execute(&cluster, other, CREATE).await;
            execute(&cluster, other, DELETE).await;
            if was_answered {
                return assert!(undone >= 5, "only {undone} crashes came during it");
            } else if names == ["a"] {
                undone += 1;
            } else {
                execute(&cluster, "b", rename("a")).await;
            }
            delay += delay / 8 + Duration::from_micros(200);
        }
    });
}

#[test]
fn a_renamed_disk_keeps_its_name_when_the_shard_of_that_name_is_lost() {
    Cluster::simulate(1, Layout::of(12), async |cluster| {
        join_all(["a", "web1"].map(|name| execute(&cluster, name, CREATE))).await;
        let ids = listed(&cluster).await;
        assert_ne!(ids["a"] % SHARDS, ids["web1"] % SHARDS);
        execute(&cluster, "web1", DELETE).await;
        execute(&cluster, "a", rename("web1")).await;
        cluster.sleep(secs(30)).await;
        lose_shard(&cluster, ids["web1"] % SHARDS).await;
        assert_eq!(listed(&cluster).await, [("web1".into(), ids["a"])].into());
    });
}
