//! Snapshots of several disks are of one instant, and all or none.

use std::process::Command;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread;

use crate::access::{issue, with_token};
use crate::harness::*;

fn last_number(cluster: &Cluster, snapshot: &str) -> u64 {
    u64::from_le_bytes(*cluster.connect(2, snapshot).read(0, BLOCK).unwrap().first_chunk().unwrap())
}

/// Tells the writer to stop, even if the test panics.
struct Stop<'a>(&'a AtomicBool);

impl Drop for Stop<'_> {
    fn drop(&mut self) {
        self.0.store(true, SeqCst);
    }
}

#[test]
fn a_vms_disks_on_two_gateways_are_taken_at_one_instant_while_makers_are_killed() {
    let mut cluster = Cluster::start(5);
    ["even", "odd", "idle"]
        .iter()
        .for_each(|disk| drop(cluster.run(&format!("disk create {disk} --size 4M"))));
    let mut disks = [cluster.connect_reserved(0, "even"), cluster.connect_reserved(1, "odd")];
    let (answered, stop) = (AtomicU64::new(0), AtomicBool::new(false));
    let write = || {
        while !stop.load(SeqCst) {
            let number = answered.load(SeqCst) + 1;
            disks[number as usize % 2].write(0, &number.to_le_bytes().repeat(BLOCK / 8)).unwrap();
            answered.store(number, SeqCst);
        }
    };
    thread::scope(|scope| {
        let _stop = Stop(&stop);
        scope.spawn(write);
        for round in 0..8 {
            let (name, before) = (format!("s{round}"), answered.load(SeqCst));
            let line = format!("snapshot create even@{name} odd@{name} idle@{name} --label round={round}");
            let has_it = |cluster: &Cluster| {
                let has = ["even", "odd", "idle"]
                    .map(|it| cluster.names(&format!("snapshot list {it}")).contains(&name));
                assert!(has == [has[0]; 3], "only some disks have {name}: {has:?}");
                has[0]
            };
            if round % 4 == 3 {
                // It dies once it has made so many calls: six are for the tickets and their checks, and three for each step.
                let (fatal, mut command) = (calls(&cluster) + 6 + round, Command::new(KELPIE));
                command.args(["--api", cluster.flag(4, "api"), "--secret-file"]).arg(cluster.path("secret"));
                let mut command = command.args(line.split(' ')).spawn().unwrap();
                while calls(&cluster) < fatal && command.try_wait().unwrap().is_none() {}
                cluster.kill(&[4]);
                command.wait().unwrap();
                cluster.revive(&[4]);
            }
            eventually("the group is taken", || match cluster.try_via(3, &line) {
                outcome if outcome.code == Some(0) || (outcome.code == Some(1) && has_it(&cluster)) => Ok(()),
                outcome => Err(outcome),
            });
            let after = answered.load(SeqCst) + 1;
            assert!(has_it(&cluster));
            let [even, odd] = ["even", "odd"].map(|disk| last_number(&cluster, &format!("{disk}@{name}")));
            assert!(even.abs_diff(odd) <= 1, "{name} has writes {even} and {odd}");
            assert!((before..=after).contains(&even.max(odd)), "{name} has {even}, not {before} to {after}");
            assert_eq!(cluster.names(&format!("snapshot list --label round={round}")).len(), 3);
        }
    });
    assert!(cluster.metric(3, "snapshot_groups_total") >= 6);
}

/// How many calls the maker has made to disks' writers.
fn calls(cluster: &Cluster) -> usize {
    let metrics = cluster.metrics(4);
    let line = metrics.lines().find_map(|it| it.strip_prefix("kelpie_peer_calls_total{kind=\"disk\"} "));
    line.map_or(0, |count| count.parse().unwrap())
}

#[test]
fn a_group_is_refused_whole_for_one_bad_name_or_one_disk_beyond_the_token() {
    let cluster = Cluster::start(3);
    let token = issue(&cluster, "shop --role disk-manager --prefix shop-");
    ["shop-a", "shop-b", "other"]
        .iter()
        .for_each(|disk| drop(cluster.run(&format!("disk create {disk} --size 4M"))));
    cluster.run("snapshot create shop-b@taken");
    let too_many = String::from_iter((0..64).map(|number| format!(" shop-{number}@s")));
    for (rest, words) in [
        ("shop-b@taken", "that name is taken"),
        ("shop-c@s", "no such disk"),
        ("shop-a@t", "each only once"),
        (&too_many, "1 to 64 disks"),
        ("shop-b@s/", "not a valid name"),
        ("other@s", "is confined"),
    ] {
        with_token(&cluster, 0, &token, &format!("snapshot create shop-a@s {rest}")).exits(1).says(words);
    }
    assert!(cluster.names("snapshot list shop-a").is_empty());
    with_token(&cluster, 0, &token, "snapshot create shop-a@s shop-b@other").exits(0);
    assert_eq!(cluster.names("snapshot list shop-b"), ["taken", "other"]);
}
