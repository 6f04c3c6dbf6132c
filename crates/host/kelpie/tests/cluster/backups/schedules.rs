//! `kelpie schedule`, with periods of a second.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::process::{Child, Command};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;

use serde_json::Value;

use super::repository;
use crate::harness::*;

/// It is killed at the end of its test.
struct Runner(Child);

impl Runner {
    fn start(cluster: &Cluster, name: &str, options: &str) -> Self {
        let token = cluster.run(&format!("token create {name} --role disk-manager"))["token"].clone();
        let apis = Vec::from_iter(cluster.all().into_iter().map(|node| cluster.flag(node, "api"))).join(",");
        let line = format!("schedule run --api {apis} --metrics-file {name}.prom {options}");
        let mut command = Command::new(KELPIE);
        command.args(line.split_whitespace()).env("KELPIE_TOKEN", token.as_str().unwrap());
        let log = File::create(cluster.path(&format!("{name}.log"))).unwrap();
        Self(command.current_dir(cluster.path("")).stderr(log).spawn().unwrap())
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[track_caller]
fn await_text(cluster: &Cluster, file: &str, words: &str) {
    until(words, || fs::read_to_string(cluster.path(file)).unwrap_or_default(), |it| it.contains(words));
}

/// For each run's serial, the names of its backups by their disks.
fn runs(cluster: &Cluster) -> BTreeMap<usize, BTreeMap<String, String>> {
    let listing = || cluster.try_run(&format!("backup list --from {}", repository(cluster)));
    let mut runs = BTreeMap::<_, BTreeMap<_, _>>::new();
    for it in until("the store", listing, |it| it.code == Some(0)).json().as_array().unwrap() {
        let text = |field: &str| it[field].as_str().unwrap().to_owned();
        if !it["run"].is_null() {
            runs.entry(number(&it["run"]["serial"])).or_default().insert(text("disk"), text("name"));
        }
    }
    runs
}

#[track_caller]
fn await_more_runs(cluster: &Cluster, count: usize) {
    let newest =
        || runs(cluster).iter().rfind(|(_, disks)| disks.len() == 2).map_or(0, |(&serial, _)| serial);
    let before = newest();
    until("more runs", newest, |&serial| serial >= before + count);
}

#[test]
fn schedules_are_stored_checked_and_for_administrators_to_change() {
    let mut cluster = Cluster::start(3);
    let add = |line: &str| cluster.try_run(&format!("schedule add nightly --label plan=gold {line}"));
    add("--every 1d --keep 7d,4w,12m").exits(1).says("mo is months");
    add("--every 1s --keep 7d").exits(1).says("1000 is the limit");
    add("--every 0s --keep 7d").exits(1).says("at least a second");
    add("--every 1d --keep 7").exits(2);
    add("--every 1d --keep 7d --to /backups").exits(2);
    assert!(!add("--every 1d --keep 7d --to s3://key:hush@bucket").exits(2).stderr.contains("hush"));
    add("--every 1d --keep 7d --replace").exits(1).says("no such schedule");
    add("--every 1d --keep 7d,4w,12mo").exits(0);
    add("--every 1d --keep 7d").exits(1).says("taken");
    add("--every 1d --keep 7d --replace --to s3://bucket").exits(1).says("can't be changed");
    let id = cluster.run("schedule list")[0]["id"].clone();
    add("--every 6h --keep 2d,4x3d --replace").exits(0);

    cluster.kill(&[0, 1, 2]);
    cluster.revive(&[0, 1, 2]);
    let token = cluster.run("token create runner --role disk-manager")["token"].clone();
    let as_runner = |line: &str| {
        cluster.try_shell(&format!("KELPIE_TOKEN={token} $KELPIE --api {} {line}", cluster.flag(1, "api")))
    };
    let row = as_runner("schedule list").exits(0).stdout.lines().last().unwrap().to_owned();
    assert_eq!(
        Vec::from_iter(row.split_whitespace()).join(" "),
        format!("nightly plan=gold 6h 2d,4x3d - {id}")
    );
    as_runner("schedule remove nightly").exits(1).says("administrator");
    cluster.run("schedule remove nightly");
    cluster.try_run("schedule remove nightly").exits(1).says("no such schedule");
}

#[test]
fn a_schedule_of_snapshots_expires_only_what_it_took() {
    let cluster = Cluster::start(3);
    for disk in
        ["a --label plan=gold --label vm=1", "b --label plan=gold --label vm=1", "c --label plan=none"]
    {
        cluster.run(&format!("disk create {disk} --size 1M"));
    }
    cluster.run("disk protect b");
    let lookalike = "s-2001-01-01T00.00.00Z-r0-d2";
    cluster.run(&format!("snapshot create a@{lookalike} b@{lookalike}"));
    let (add, _runner) =
        ("schedule add s --label plan=gold --every 1s --keep 2s", Runner::start(&cluster, "one", ""));
    let of_schedule = |id: &Value| cluster.names(&format!("snapshot list --label kelpie/schedule={id}"));
    let await_expiry = || {
        cluster.run(add);
        let id = cluster.run("schedule list")[0]["id"].clone();
        let is_later = |it: &String| !it.contains("-r1-") && !it.contains("-r2-");
        let kept = until(
            "the first runs to expire",
            || of_schedule(&id),
            |all| !all.is_empty() && all.iter().all(is_later),
        );
        assert!(kept.len() >= 4 && kept.iter().all(|it| it.ends_with("-d2")), "{kept:?}");
        id
    };
    let first = await_expiry();
    await_text(&cluster, "one.prom", "kelpie_schedule_disks{schedule=\"s\"} 2");
    cluster.run("schedule remove s");
    // The next has its name, and takes snapshots with names like its own.
    await_expiry();
    assert!(of_schedule(&first).len() >= 4);
    assert_eq!(cluster.names("snapshot list a")[0], lookalike);
    assert_eq!(cluster.names("snapshot list c"), [""; 0]);
}

#[test]
fn two_runners_keep_a_vms_backups_whole_and_of_one_instant_while_they_and_nodes_die() {
    let mut cluster = Cluster::start(5);
    let url = repository(&cluster);
    let guests = ["even", "odd"].map(|disk| {
        cluster.run(&format!("disk create {disk} --size 1M --label plan=gold"));
        cluster.connect(0, &cluster.attach(disk, 0, "--owner web1"))
    });
    cluster.shell("$KELPIE secret >key; $KELPIE secret >new");
    cluster.run(&format!("backup create even --as by-hand --to {url} --key-file key"));
    cluster.run(&format!("schedule add s --label plan=gold --every 1s --keep 3s --to {url}"));

    let stop = &AtomicBool::new(false);
    let write = move || {
        let mut guests = guests;
        for number in (1u64..).take_while(|_| !stop.load(SeqCst)) {
            guests[number as usize % 2].write(0, &number.to_le_bytes().repeat(BLOCK / 8)).unwrap();
        }
    };
    let faults = || {
        let (one, _two) = (
            Runner::start(&cluster, "one", "--key-file key"),
            Runner::start(&cluster, "two", "--key-file key"),
        );
        await_more_runs(&cluster, 2);
        cluster.kill(&[3]);
        await_more_runs(&cluster, 2);
        cluster.revive(&[3]);
        drop(one);
        await_more_runs(&cluster, 2);
        until("the first runs to expire", || runs(&cluster), |all| all.keys().all(|&serial| serial > 2));
    };
    std::thread::scope(|scope| {
        scope.spawn(write);
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(faults));
        stop.store(true, SeqCst);
        outcome.unwrap();
    });

    let whole = Vec::from_iter(runs(&cluster).into_values().filter(|disks| disks.len() == 2));
    assert!(whole.len() >= 3, "{whole:?}");
    for (nth, disks) in whole.iter().enumerate().rev().take(3) {
        let [even, odd] = ["even", "odd"].map(|disk| {
            cluster.run(&format!("backup restore {} {disk}{nth} --from {url} --key-file key", disks[disk]));
            cluster.run(&format!("disk label {disk}{nth} --remove plan"));
            let block = cluster.connect(1, &format!("{disk}{nth}")).read(0, BLOCK).unwrap();
            u64::from_le_bytes(*block.first_chunk().unwrap())
        });
        assert_eq!(even.abs_diff(odd), 1, "that state never existed");
    }
    cluster.run(&format!("backup verify by-hand --from {url} --key-file key"));

    // Neither a bare mount point nor an unexpected key gets a backup, and each has a way out.
    cluster.shell("mv backups away");
    let runner = Runner::start(&cluster, "three", "--key-file new");
    await_text(&cluster, "three.log", "nothing is there now");
    await_text(&cluster, "three.prom", "kelpie_schedule_failing_disks{schedule=\"s\"} 2");
    until("the store to be back", || cluster.try_shell("mv -T away backups"), |it| it.code == Some(0));
    await_text(&cluster, "three.log", "--old-key-file");
    drop(runner);
    let _runner = Runner::start(&cluster, "four", "--key-file new --old-key-file key");
    await_more_runs(&cluster, 1);
    await_text(&cluster, "four.prom", "kelpie_schedule_failing_disks{schedule=\"s\"} 0");
    until("old snapshots to go", || cluster.names("snapshot list odd"), |all| all.len() == 1);
}

/// Bug 4366.
#[test]
fn a_disk_that_changes_its_vm_on_one_host_is_still_some_runners() {
    let cluster = Cluster::start(3);
    cluster.run("disk create a --size 1M --label plan=gold");
    cluster.attach("a", 0, "--owner vm2");
    cluster.run("schedule add s --label plan=gold --every 1s --keep 100s");
    // By their hashes, vm2 is in the first share, and vm3 in the second.
    let runner = Runner::start(&cluster, "two", "--share 2/2");
    await_text(&cluster, "two.prom", "kelpie_schedule_disks{schedule=\"s\"} 0");
    // So that no listing falls between the two.
    let signal = |name: &str| cluster.shell(&format!("kill -{name} {}", runner.0.id()));
    signal("STOP");
    cluster.run("disk detach a --node n0");
    cluster.attach("a", 0, "--owner vm3");
    signal("CONT");
    await_text(&cluster, "two.log", "took s-");
}

/// Bug 4367.
#[test]
fn no_schedule_begins_a_store_in_the_place_of_anothers() {
    let cluster = Cluster::start(3);
    let url = repository(&cluster);
    let add = |name: &str, url: &str| {
        cluster.run(&format!("schedule add {name} --label plan={name} --every 1s --keep 100s --to {url}"))
    };
    add("gold", &url);
    let runner = Runner::start(&cluster, "one", "");
    await_text(&cluster, "one.prom", "kelpie_schedule_disks{schedule=\"gold\"} 0");
    assert!(!cluster.path("backups/increments").exists(), "an idle schedule has marked the store");
    cluster.run("disk create a --size 1M --label plan=gold");
    await_text(&cluster, "one.log", "backed a up");
    drop(runner);

    cluster.shell("mv backups away");
    cluster.run("snapshot create a@named");
    cluster.try_run(&format!("backup create a@named --to {url}")).exits(1).says("a schedule has used");
    add("silver", &format!("{url}/"));
    cluster.run("disk create b --size 1M --label plan=silver");
    let _runner = Runner::start(&cluster, "two", "");
    for name in ["gold", "silver"] {
        await_text(&cluster, "two.log", &format!("{name}: a schedule has used"));
    }
    cluster.shell("mv -T away backups");
    await_text(&cluster, "two.log", "backed b up");
}
