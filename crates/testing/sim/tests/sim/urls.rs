//! URLs for tools: what ends one, and what doesn't.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use kelpie_node::{Handle, URLS_MAX};
use kelpie_node_api::{Control, DiskCommand, Error, Exports, IoError, Refusal, Volume, VolumeInfo};
use kelpie_sim::{Cluster, Layout, Server};

use crate::rig::*;

const ENDED: Error = Error::Refused(Refusal::UrlEnded);
const HOUR: Duration = secs(3600);

fn with_disk(script: impl AsyncFnOnce(Rc<Cluster>)) {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        script(cluster).await;
    });
}

async fn url(cluster: &Cluster, node: usize, name: &str) -> String {
    cluster.server(node).url(name).await.unwrap()
}

async fn describe(cluster: &Cluster, node: usize, export: &str) -> Result<VolumeInfo, Error> {
    let export = export.to_owned();
    cluster.server(node).call(async move |node| node.describe(&export).await).await.unwrap()
}

async fn refusal(cluster: &Cluster, node: usize, export: &str) -> Error {
    cluster.server(node).open(export).await.err().expect("wrong answer: the URL was opened")
}

/// Gives the export of a URL at n0 that has written 1, and has no connection left.
async fn used_url(cluster: &Cluster) -> String {
    let export = url(cluster, 0, "disk").await;
    write_block(&cluster.server(0).open(&export).await.unwrap(), 0, 1).await;
    export
}

#[test]
fn a_url_works_only_at_its_node_and_asking_for_one_moves_nothing() {
    with_disk(async |cluster| {
        let guest = cluster.server(0).open("disk").await.unwrap();
        let given = cluster.server(1).call(async |node| node.url("disk", Some("n2")).await).await;
        let given = given.unwrap().unwrap();
        assert_eq!(given.url, format!("nbd://n2/{}", given.export));
        assert_ne!(url(&cluster, 2, "disk").await, given.export);
        assert_eq!(
            describe(&cluster, 2, &given.export).await,
            Ok(VolumeInfo { size: SIZE, read_only: false })
        );
        write_block(&guest, 0, 1).await;

        drop(guest);
        assert_eq!(refusal(&cluster, 1, &given.export).await, ENDED);
        assert_eq!(read_number(&cluster.server(2).open(&given.export).await.unwrap(), 0).await, 1);
    });
}

#[test]
fn a_bare_name_opens_nothing() {
    with_disk(async |cluster| {
        snapshot(&cluster, "disk", "then").await;
        for name in ["disk", "disk@then", "missing", ""] {
            let opened = cluster.server(0).call(async move |node| node.open(name).await.err()).await;
            assert_eq!(opened.unwrap(), Some(Refusal::BareName.into()));
            assert_eq!(describe(&cluster, 0, name).await, Err(Refusal::BareName.into()));
        }
    });
}

#[test]
fn a_url_outlasts_its_connections_commands_and_the_moves_of_its_log() {
    with_disk(async |cluster| {
        let (export, server) = (url(&cluster, 0, "disk").await, cluster.server(0));
        write_block(&server.open(&export).await.unwrap(), 0, 1).await;

        for other in 1..5 {
            cluster.sleep(2 * QUIET).await;
            let command = DiskCommand::CreateSnapshot { snapshot: format!("s{other}") };
            cluster.server(other).execute("disk", command).await.unwrap();
            // Neither a snapshot's client nor a URL that is only looked at has had the disk.
            cluster.server(other).open(&format!("disk@s{other}")).await.unwrap();
            describe(&cluster, other, &url(&cluster, other, "disk").await).await.unwrap();
            cluster.start(other);
            assert_eq!(read_number(&server.open(&export).await.unwrap(), 0).await, 1);
        }
    });
}

/// Bug 2480. To the node, a connection that a proxy keeps open for a client that has gone looks just like this one.
#[test]
fn a_url_takes_one_connection_at_a_time() {
    with_disk(async |cluster| {
        let (export, server) = (url(&cluster, 0, "disk").await, cluster.server(0));
        let in_use = Error::from(Refusal::InUse { node: "n0".into() });
        let old = match join(server.open(&export), server.open(&export)).await {
            (Ok(old), Err(error)) | (Err(error), Ok(old)) if error == in_use => old,
            _ => panic!("wrong answer: two that came together weren't told apart"),
        };
        assert_eq!(refusal(&cluster, 0, &export).await, in_use);

        // A client that reconnects may be quicker than the news of its going.
        let leave = async {
            write_block(&old, 0, 1).await;
            drop(old);
        };
        let (new, ()) = join(server.open(&export), leave).await;
        assert_eq!(read_number(&new.unwrap(), 0).await, 1);
    });
}

#[test]
fn a_second_url_is_refused_while_the_first_has_a_client_even_at_its_node() {
    with_disk(async |cluster| {
        let first = used_url(&cluster).await;
        let guest = cluster.server(0).open(&first).await.unwrap();
        let others = [url(&cluster, 0, "disk").await, url(&cluster, 1, "disk").await];
        for (node, other) in others.iter().enumerate() {
            assert_eq!(refusal(&cluster, node, other).await, Refusal::InUse { node: "n0".into() }.into());
        }
        write_block(&guest, 0, 2).await;
        drop(guest);
        cluster.server(0).open(&first).await.expect("a refused URL has not had the disk");
        for (node, other) in others.iter().enumerate() {
            assert_eq!(read_number(&cluster.server(node).open(other).await.unwrap(), 0).await, 2);
        }
    });
}

#[test]
pub fn a_url_ends_for_ever_once_another_has_had_the_disk() {
    for node in [1, 0] {
        with_disk(async |cluster| {
            let old = used_url(&cluster).await;
            let new = cluster.server(node).open("disk").await.unwrap();
            assert_eq!(read_number(&new, 0).await, 1);
            drop(new);
            cluster.sleep(2 * QUIET).await;
            assert_eq!(refusal(&cluster, 0, &old).await, ENDED);
            assert_eq!(describe(&cluster, 0, &old).await, Err(ENDED));
        });
    }
}

#[test]
fn a_replaced_url_is_told_that_it_has_ended_and_not_to_wait_for_its_successor() {
    with_disk(async |cluster| {
        let old = used_url(&cluster).await;
        let new = cluster.server(1).open("disk").await.unwrap();
        assert_eq!(refusal(&cluster, 0, &old).await, ENDED);
        write_block(&new, 0, 2).await;
    });
}

#[test]
fn a_url_whose_node_was_cut_off_ends_though_its_successor_has_gone() {
    with_disk(async |cluster| {
        let export = used_url(&cluster).await;
        let old = cluster.server(0).open(&export).await.unwrap();
        cluster.machine(0).set_isolated(true);
        write_block(&cluster.server(1).open("disk").await.unwrap(), 0, 2).await;
        cluster.start(1);
        cluster.machine(0).set_isolated(false);

        assert_eq!(refusal(&cluster, 0, &export).await, ENDED);
        assert_eq!(old.write(0, block(3)).await, Err(IoError::Fenced));
        assert_eq!(read_number(&cluster.server(0).open("disk").await.unwrap(), 0).await, 2);
    });
}

#[test]
fn a_reservation_ends_a_used_url_and_only_holds_up_one_that_is_yet_to_be_used() {
    with_disk(async |cluster| {
        let (used, unused) = (used_url(&cluster).await, url(&cluster, 0, "disk").await);
        reserve_at(&cluster, "disk", 1).await;
        assert!(matches!(refusal(&cluster, 0, &unused).await, Error::Refused(Refusal::Reserved { .. })));
        release(&cluster, "disk", 1).await;
        assert_eq!(refusal(&cluster, 0, &used).await, ENDED);
        assert_eq!(read_number(&cluster.server(0).open(&unused).await.unwrap(), 0).await, 1);
    });
}

#[test]
fn a_rollback_a_delete_or_a_restart_ends_every_url_of_the_disk() {
    for ending in ["rollback", "delete", "restart"] {
        with_disk(async |cluster| {
            snapshot(&cluster, "disk", "then").await;
            let exports = [used_url(&cluster).await, url(&cluster, 0, "disk").await];
            match ending {
                "rollback" => {
                    execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "then".into() }).await
                }
                "delete" => {
                    execute(&cluster, "disk", DiskCommand::Delete { with_snapshots: true }).await;
                    execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
                }
                _ => cluster.start(0),
            }
            cluster.sleep(QUIET).await;
            for export in &exports {
                assert_eq!(refusal(&cluster, 0, export).await, ENDED, "after a {ending}");
            }
        });
    }
}

#[test]
fn a_snapshots_urls_are_shared_outlast_the_disks_changes_and_never_reach_a_later_snapshot() {
    with_disk(async |cluster| {
        used_url(&cluster).await;
        snapshot(&cluster, "disk", "then").await;
        let exports = [url(&cluster, 0, "disk@then").await, url(&cluster, 0, "disk@then").await];
        let first = cluster.server(0).open(&exports[0]).await.unwrap();
        assert_eq!(first.write(0, block(9)).await, Err(IoError::ReadOnly));
        execute(&cluster, "disk", DiskCommand::Rollback { snapshot: "then".into() }).await;
        let vm = open_reserved(&cluster, "disk", 1).await;
        write_block(&vm, 0, 2).await;
        // The first is opened beside its own connection.
        for export in &exports {
            assert_eq!(read_number(&cluster.server(0).open(export).await.unwrap(), 0).await, 1);
        }

        execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: "then".into() }).await;
        snapshot(&cluster, "disk", "then").await;
        assert_eq!(refusal(&cluster, 0, &exports[0]).await, ENDED);
        assert_eq!(describe(&cluster, 0, &exports[1]).await, Err(ENDED));
    });
}

#[test]
fn a_url_lapses_only_after_an_hour_without_a_connection() {
    with_disk(async |cluster| {
        let (unused, held) = (url(&cluster, 0, "disk").await, url(&cluster, 0, "disk").await);
        let guest = cluster.server(0).open(&held).await.unwrap();
        cluster.sleep(HOUR + secs(150)).await;
        assert_eq!(refusal(&cluster, 0, &unused).await, ENDED);
        drop(guest);
        cluster.sleep(HOUR - secs(1)).await;
        cluster.server(0).open(&held).await.unwrap();
    });
}

#[test]
fn a_node_with_too_many_urls_refuses_more_and_keeps_those_that_it_has() {
    with_disk(async |cluster| {
        let first = url(&cluster, 0, "disk").await;
        let filling = cluster.server(0);
        let filling = filling.call(async |node| {
            for _ in 1..URLS_MAX {
                node.url("disk", None).await.unwrap();
            }
        });
        filling.await.unwrap();
        let too_many = Refusal::TooManyUrls { node: "n0".into(), limit: URLS_MAX as u64 };
        assert_eq!(cluster.server(0).url("disk").await, Err(too_many.into()));
        cluster.server(0).open(&first).await.unwrap();
        // One that has been replaced takes no room.
        cluster.server(1).open("disk").await.unwrap();
        assert_eq!(refusal(&cluster, 0, &first).await, ENDED);
        url(&cluster, 0, "disk").await;
    });
}

/// A tool that never gives up its URL, and what the script knows of it.
struct Tool {
    server: Server,
    export: String,
    connections: Vec<Rc<Handle>>,
    is_used: bool,
    /// It is known to have been replaced, or it may have been.
    is_dead: bool,
    may_be_dead: bool,
}

#[derive(Default)]
struct Tally {
    reopened: u64,
    refused_as_dead: u64,
}

async fn disturb(cluster: Rc<Cluster>) {
    loop {
        let (random, time) = (cluster.random(), cluster.random().duration(&(secs(0)..=secs(6))));
        let node = random.below(cluster.size() as u64) as usize;
        match (random.below(4), cluster.machine(node)) {
            (0, machine) => {
                machine.kill();
                cluster.sleep(time).await;
                cluster.start(node);
            }
            (1, machine) if let Some(process) = machine.process() => {
                process.pause();
                cluster.sleep(time).await;
                process.resume();
            }
            (_, machine) => {
                machine.set_isolated(true);
                cluster.sleep(time).await;
                machine.set_isolated(false);
            }
        }
        cluster.sleep(secs(1)).await;
    }
}

async fn connect(tools: &mut [Tool], nth: usize, tally: &mut Tally) {
    let export = tools[nth].export.clone();
    let opened = tools[nth].server.call(async move |node| node.open(&export).await).await;
    let tool = &mut tools[nth];
    let has_had_disk = match opened {
        Some(Ok(handle)) => {
            assert!(!tool.is_dead, "wrong answer: URL {nth} was opened after it was replaced");
            tally.reopened += u64::from(tool.is_used);
            (tool.is_used, tool.may_be_dead) = (true, false);
            tool.connections.push(Rc::new(handle));
            true
        }
        Some(Err(ENDED)) => {
            assert!(tool.is_dead || tool.may_be_dead, "needless error: a URL ended by itself");
            tally.refused_as_dead += 1;
            tool.is_dead = true;
            return;
        }
        Some(Err(Error::Refused(refusal))) => return assert!(matches!(refusal, Refusal::InUse { .. })),
        Some(Err(_)) | None => false,
    };
    for (_, other) in tools.iter_mut().enumerate().filter(|(at, other)| *at != nth && other.is_used) {
        other.is_dead |= has_had_disk;
        other.may_be_dead = true;
    }
}

fn tools_take_turns(seed: u64, tally: &mut Tally) {
    Cluster::simulate(seed, Layout::of(6), async |cluster| {
        execute(&cluster, "disk", DiskCommand::Create { size: SIZE }).await;
        let script = async {
            let (random, mut tools) = (cluster.random(), Vec::<Tool>::new());
            for _ in 0..80 {
                cluster.sleep(random.duration(&(secs(0)..=secs(2)))).await;
                if tools.is_empty() || random.chance(0.2) {
                    let server = cluster.any_server().await;
                    if let Some(Ok(given)) = server.call(async |node| node.url("disk", None).await).await {
                        let (is_used, is_dead, may_be_dead, connections) = Default::default();
                        tools.push(Tool {
                            server,
                            export: given.export,
                            connections,
                            is_used,
                            is_dead,
                            may_be_dead,
                        });
                    }
                    continue;
                }
                let nth = tools.len() - 1 - random.below(tools.len().min(4) as u64) as usize;
                match (tools[nth].connections.last(), random.below(3)) {
                    (Some(_), 0) => tools[nth].connections.clear(),
                    (Some(_), 1) => {
                        let which = random.below(tools[nth].connections.len() as u64) as usize;
                        let handle = tools[nth].connections[which].clone();
                        let is_newest = which + 1 == tools[nth].connections.len();
                        let write = async move |_| handle.write(0, block(1).into()).await;
                        let is_written = tools[nth].server.call(write).await == Some(Ok(()));
                        assert!(
                            !(is_written && tools[nth].is_dead),
                            "wrong answer: replaced URL {nth} wrote"
                        );
                        assert!(
                            is_newest || !is_written,
                            "wrong answer: URL {nth} wrote by an older connection"
                        );
                    }
                    _ => connect(&mut tools, nth, tally).await,
                }
            }
        };
        kelpie_env::race(script, disturb(cluster.clone())).await;
    });
}

#[test]
pub fn under_random_faults_a_replaced_url_never_comes_back_and_no_other_ends() {
    let mut tally = Tally::default();
    (0..40).for_each(|seed| tools_take_turns(seed, &mut tally));
    println!("{} reopenings, and {} refusals of dead URLs", tally.reopened, tally.refused_as_dead);
    assert!(tally.reopened >= 40 && tally.refused_as_dead >= 40, "the schedules test too little");
}
