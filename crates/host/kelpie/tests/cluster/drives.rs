//! Nodes with several drives: folders that are changed by an operator, and real file systems on devices that fail.
//!
//! There are three nodes, so nobody can stand in for the one whose drive fails. How long guests wait is tested in
//! the simulator, and printed here.

mod log_device;

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::harness::{Cluster, Device, FailingCall, Image, Load, MIB, eventually, number, until};

const VICTIM: usize = 1;
const SIZE: usize = 96 * MIB;

fn drive(cluster: &Cluster, path: &str) -> Value {
    let drives = cluster.run("drive list n1");
    drives.as_array().unwrap().iter().find(|drive| drive["path"] == path).cloned().unwrap_or_default()
}

#[track_caller]
fn await_drive(cluster: &Cluster, path: &str, wanted: impl Fn(&Value) -> bool) -> Value {
    until("a drive to change", || drive(cluster, path), wanted)
}

fn await_objects(cluster: &Cluster, path: &str) {
    await_drive(cluster, path, |drive| drive["state"] == "ok" && drive["objects"] != 0);
}

#[test]
fn drives_are_added_drained_and_removed_under_load_and_stay_so() {
    let mut cluster = Cluster::start(3);
    let image = cluster.fill("vm", SIZE);
    let load = Load::start(cluster.connect(0, "vm"), image);
    let (data, first) = (cluster.flag(VICTIM, "data").to_owned(), cluster.plan_drive(VICTIM, "first"));
    cluster.stop(VICTIM);
    cluster.revive(&[VICTIM]);
    await_drive(&cluster, &data, |drive| drive["draining"] == true && drive["objects"] == 0);
    cluster.run(&format!("drive remove n1 {data}"));

    let second = cluster.path("second").display().to_string();
    cluster.try_run(&format!("drive add n1 {second}")).exits(1).says("No such file");
    cluster.try_run("drive add n1 second").exits(2);
    cluster.try_run(&format!("drive add n1 {}", cluster.flag(2, "data"))).exits(1).says("in use");
    cluster.try_run(&format!("drive drain n1 {first}")).exits(1).says("no room");
    cluster.shell("mkdir second");
    cluster.run(&format!("drive add n1 {second}/"));
    await_objects(&cluster, &second);
    cluster.try_run(&format!("drive remove n1 {first}")).exits(1).says("isn't drained");
    cluster.run(&format!("drive drain n1 {first}"));
    cluster.run(&format!("drive remove n1 {first}"));

    cluster.kill(&[VICTIM]);
    cluster.revive(&[VICTIM]);
    await_objects(&cluster, &second);
    assert_eq!([&data, &first].map(|path| drive(&cluster, path)["state"].clone()), ["removed"; 2]);
    assert!(
        cluster.metrics(VICTIM).contains(&format!(r#"kelpie_drive_state{{drive="{second}",state="ok"}} 1"#))
    );
    cluster.assert_heals(&[("vm", &load.finish())]);
    cluster.await_three_copies_and_no_more();
}

#[test]
fn a_node_whose_list_of_drives_is_damaged_names_a_way_out() {
    let mut cluster = Cluster::plan(3, &[]);
    let first = cluster.plan_drive(VICTIM, "first");
    let mut cluster = cluster.launch();
    let second = cluster.path("second").display().to_string();
    cluster.shell("mkdir second");
    cluster.run(&format!("drive add n1 {second}"));
    let image = cluster.fill("vm", SIZE);
    cluster.await_checkpoints();
    await_objects(&cluster, &second);
    cluster.stop(VICTIM);
    let files = ["drives-a", "drives-b"].map(|name| cluster.data(VICTIM).join(name));
    files.iter().for_each(|file| fs::write(file, [7; 4096]).unwrap());
    let said = cluster.refused_start(VICTIM);
    assert!(said.contains("delete both files") && said.contains("kelpie drive add"), "{said}");

    files.iter().for_each(|file| fs::remove_file(file).unwrap());
    cluster.revive(&[VICTIM]);
    await_objects(&cluster, &first);
    cluster.run(&format!("drive add n1 {second}"));
    await_objects(&cluster, &second);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn drives_may_be_emptied_rolled_back_or_swapped_between_nodes() {
    let mut cluster = Cluster::plan(4, &[]);
    for node in cluster.all() {
        ["a", "b"].into_iter().for_each(|name| _ = cluster.plan_drive(node, name));
    }
    let mut cluster = cluster.launch();
    let mut image = cluster.fill("vm", SIZE);
    cluster.kill(&[1]);
    cluster.shell("cp -a n1-a old");
    cluster.revive(&[1]);
    for change in ["rm -r n1-a n2-b && mv old n1-a", "mv n1-b away && mv n2-a n1-b && mv away n2-a"] {
        let image_then = Load::start(cluster.connect(0, "vm"), image).finish();
        cluster.await_checkpoints();
        cluster.await_ok();
        cluster.cut_power(&[1, 2]);
        cluster.shell(change);
        cluster.revive(&[1, 2]);
        cluster.confirm_voters();
        cluster.assert_heals(&[("vm", &image_then)]);
        image = image_then;
    }
    cluster.await_three_copies_and_no_more();
}

/// A cluster whose victim has one drive on a device that can fail, and one in a plain folder.
struct Rig {
    /// Before the cluster, so that it is dropped first.
    device: Device,
    cluster: Cluster,
    /// Where the victim mounts the device.
    path: String,
}

impl Rig {
    /// Also gives what the disk `vm` holds.
    fn start(repair_after: &str) -> (Self, Image) {
        Self::launch(Cluster::plan(3, &[("repair-after", repair_after)]))
    }

    fn launch(mut cluster: Cluster) -> (Self, Image) {
        let (path, plain) = (cluster.plan_drive(VICTIM, "device"), cluster.plan_drive(VICTIM, "plain"));
        let device = Device::new(&cluster, "device");
        // A drive's share follows its size, so the plain one must be as small. A restart empties it.
        let mounts = format!(
            "{} && mkdir -p {plain} && mount -t tmpfs -o size=200M plain {plain}",
            device.mount(&path)
        );
        let script = format!(
            r#"{{ [ "$DATA" != {} ] || {{ {mounts}; }}; }} && exec "$@""#,
            cluster.flag(VICTIM, "data")
        );
        cluster.wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"].map(String::from).into();
        let rig = Self { device, cluster: cluster.launch(), path };
        let image = rig.cluster.fill("vm", SIZE);
        await_objects(&rig.cluster, &rig.path);
        (rig, image)
    }

    /// Runs a shell command among the victim's mounts.
    fn shell(&self, line: &str) {
        self.cluster.shell(&format!("nsenter --mount --target {} sh -c '{line}'", self.cluster.pid(VICTIM)));
    }

    fn await_drive(&self, wanted: impl Fn(&Value) -> bool) -> Value {
        await_drive(&self.cluster, &self.path, wanted)
    }

    /// Waits until a thread of the victim's stays in one call on the hung device. That the drive has stalled doesn't show
    /// this, since a busy machine can stall it too.
    fn await_stuck_thread(&self) {
        let process = format!("/proc/{}", self.cluster.pid(VICTIM));
        // A thread's count of context switches tells one wait from its next.
        let wait_of = |thread: &Path| {
            let call = fs::read_to_string(thread.join("syscall")).ok()?;
            let descriptor = u32::from_str_radix(call.split(' ').nth(1)?.strip_prefix("0x")?, 16).ok()?;
            let file = fs::read_link(format!("{process}/fd/{descriptor}")).ok()?;
            let status = fs::read_to_string(thread.join("status")).ok()?;
            let switches = status.split_once("voluntary_ctxt_switches")?.1;
            let is_on_device = file.parent()?.file_name() == Path::new(&self.path).file_name();
            (is_on_device && status.contains("State:\tD")).then(|| (thread.to_owned(), switches.to_owned()))
        };
        let waits = || -> BTreeSet<_> {
            let threads = fs::read_dir(format!("{process}/task")).unwrap().map(Result::unwrap);
            threads.filter_map(|thread| wait_of(&thread.path())).collect()
        };
        let look_twice = || {
            let before = waits();
            std::thread::sleep(Duration::from_secs(1));
            (before, waits())
        };
        until("a thread to be stuck", look_twice, |(before, after)| !before.is_disjoint(after));
    }

    /// A guest works through `trouble`, and then all is repaired, with the victim never having been down.
    fn outlasts(&self, image: Image, trouble: impl FnOnce(&Load)) -> Image {
        let load = Load::start(self.cluster.connect(0, "vm"), image);
        trouble(&load);
        let image = load.finish();
        self.cluster.assert_heals(&[("vm", &image)]);
        assert!(self.cluster.all().iter().all(|&node| !self.cluster.log(node).contains(r#"down="n1""#)));
        image
    }

    fn assert_warns(&self, words: &str) {
        let warnings = self.cluster.await_ok()["warnings"].to_string();
        assert!(warnings.contains(&format!("drive {} of n1 is {words}", self.path)), "{warnings}");
    }
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_device_that_dies_is_repaired_and_replaced_while_the_node_serves() {
    let (rig, image) = Rig::start("1h");
    let image = rig.outlasts(image, |_| {
        rig.device.die();
        rig.await_drive(|drive| drive["state"] == "failed");
    });
    rig.assert_warns("failed");

    let replacement = Device::new(&rig.cluster, "replacement");
    rig.outlasts(image, |_| {
        // The node was started before the replacement appeared, so it is mounted from a new namespace's view.
        let outside = format!("/proc/{}/root", std::process::id());
        let mount = replacement.mount(&rig.path).replace("loop /", &format!("loop {outside}/"));
        // This fails unless the node has closed every file there.
        rig.shell(&format!(
            "umount {} && {}",
            rig.path,
            mount.replace("mount -o", "mount --no-canonicalize -o")
        ));
        rig.cluster.run(&format!("drive add n1 {}", rig.path));
        await_objects(&rig.cluster, &rig.path);
    });
    assert!(!rig.cluster.await_ok()["warnings"].to_string().contains("is failed"));
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_device_that_hangs_is_repaired_and_used_again_when_it_answers() {
    let (rig, image) = Rig::start("20s");
    let image = rig.outlasts(image, |load| {
        rig.device.hang();
        rig.await_drive(|drive| drive["state"] == "stalled");
        load.await_progress();
        rig.await_drive(|drive| drive["given_up"] == true);
    });
    rig.assert_warns("stalled");
    rig.outlasts(image, |_| {
        rig.device.resume();
        await_objects(&rig.cluster, &rig.path);
    });
    rig.cluster.await_three_copies_and_no_more();
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_node_with_a_hung_drive_can_be_stopped_and_started_again() {
    // With this engine a thread is sure to be in the probe's sync once the drive has stalled.
    is_restarted_beside_a_hung_drive("threads");
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_node_whose_ring_waits_for_a_hung_drive_can_be_stopped_and_started_again() {
    is_restarted_beside_a_hung_drive("uring");
}

fn is_restarted_beside_a_hung_drive(engine: &'static str) {
    let mut cluster = Cluster::plan(3, &[]);
    cluster.environment.push(("KELPIE_IO_ENGINE", engine));
    let (mut rig, image) = Rig::launch(cluster);
    rig.device.hang();
    rig.await_drive(|drive| drive["state"] == "stalled");
    rig.cluster.run(&format!("drive remove n1 {} --force", rig.path));
    rig.cluster.ask_to_stop(VICTIM);
    rig.cluster.abandon(VICTIM);
    let is_free = || fs::File::open(rig.cluster.data(VICTIM)).unwrap().try_lock().is_ok();
    until("the data folder to be free", is_free, |&is_free| is_free);
    for port in ["listen", "api"] {
        eventually("a port to be free", || std::net::TcpListener::bind(rig.cluster.flag(VICTIM, port)));
    }

    // Mounting the device again would hang.
    let mount = rig.device.mount(&rig.path);
    rig.cluster.wrapper.iter_mut().for_each(|word| *word = word.replace(&mount, "true"));
    rig.cluster.revive(&[VICTIM]);
    rig.cluster.assert_heals(&[("vm", &image)]);
}

// Known issue: bug 52.
#[test]
#[should_panic(expected = "a hung drive keeps the data folder locked")]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_node_with_a_hung_drive_can_be_killed_and_started_again() {
    let mut cluster = Cluster::plan(3, &[]);
    cluster.environment.push(("KELPIE_IO_ENGINE", "threads"));
    let (mut rig, _) = Rig::launch(cluster);
    rig.device.hang();
    rig.await_drive(|drive| drive["state"] == "stalled");
    rig.await_stuck_thread();
    rig.cluster.run(&format!("drive remove n1 {} --force", rig.path));
    kill_process(Pid::from_raw(rig.cluster.pid(VICTIM) as i32).unwrap(), Signal::KILL).unwrap();
    rig.cluster.abandon(VICTIM);
    let folder = fs::File::open(rig.cluster.data(VICTIM)).unwrap();
    let is_free = |_| {
        std::thread::sleep(Duration::from_millis(100));
        folder.try_lock().is_ok()
    };
    assert!((0..50).any(is_free), "a hung drive keeps the data folder locked");
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_file_system_that_fills_sheds_copies_to_the_other_drive() {
    let (rig, image) = Rig::start("1h");
    rig.outlasts(image, |_| {
        // Snapshots make overwrites take space.
        rig.cluster.run("snapshot create vm@before");
        rig.shell(&format!("mkdir {0}/other && ! cat /dev/zero > {0}/other/filler", rig.path));
        rig.await_drive(|drive| number(&drive["moved_bytes"]) > 0);
    });
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_device_that_returns_rubbish_gives_no_wrong_answer() {
    let (rig, image) = Rig::start("20s");
    let noise = format!("dd if=/dev/urandom of={} bs=1M count=256 conv=notrunc", rig.device.image.display());
    let load = Load::start(rig.cluster.connect(0, "vm"), image);
    rig.cluster.shell(&noise);
    // Or the loop device would read the FUSE file's old pages from the cache.
    rig.cluster.shell("dd if=device.fuse/disk iflag=nocache count=0");
    load.await_progress();
    let found = || rig.cluster.try_run("check --repair");
    assert_ne!(
        found().json()["repaired"].as_u64().unwrap()
            + rig.cluster.metric(VICTIM, "recovery_copied_bytes_total") as u64,
        0
    );
    until("every copy to be good", found, |outcome| outcome.code == Some(0));

    // At any time ext4 may find that its own structures are rubbish too. From here on that fails the drive, which is
    // the only excuse for a bad copy. The remount is refused if ext4 has given up already.
    rig.shell(&format!("mount -o remount,errors=remount-ro {} || true", rig.path));
    let image = load.finish();
    rig.cluster.await_ok();
    let check = rig.cluster.try_run("check");
    if check.code == Some(0) {
        assert!(number(&check.json()["objects"]) > 0, "{check:#?}");
    } else {
        let (report, only_the_victim) = (check.json(), format!("has 2 good copies: n{VICTIM} "));
        let findings = report["findings"].as_array().unwrap().iter().map(|it| it.as_str().unwrap());
        let mut bad_copies = findings.filter(|it| it.contains(": object "));
        assert!(bad_copies.all(|it| it.contains(&only_the_victim)), "{check:#?}");
        assert!(number(&report["degraded"]) > 0 && number(&report["lost"]) == 0, "{check:#?}");
        let what = format!("the drive to fail, as nothing else explains {check:#?}");
        until(&what, || drive(&rig.cluster, &rig.path), |drive| drive["state"] == "failed");
    }
    rig.cluster.all().into_iter().for_each(|node| rig.cluster.assert_holds(node, "vm", &image));

    // Nothing has read that folder, so now it does find out. A drive fails only once, so no excuse is left.
    rig.outlasts(image, |_| {
        rig.shell(&format!("ls {}/lost+found || true", rig.path));
        rig.await_drive(|drive| drive["state"] == "failed");
    });
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_drive_that_is_not_mounted_is_not_taken_for_an_empty_one() {
    let (mut rig, image) = Rig::start("1h");
    rig.cluster.kill(&[VICTIM]);
    let script = &mut rig.cluster.wrapper[4];
    *script = script.replace(&rig.device.mount(&rig.path), "true");
    rig.cluster.revive(&[VICTIM]);
    rig.cluster.assert_heals(&[("vm", &image)]);
    rig.assert_warns("missing (nothing is mounted at");
    assert_eq!(fs::read_dir(&rig.path).unwrap().count(), 0);

    rig.shell(&rig.device.mount(&rig.path));
    await_objects(&rig.cluster, &rig.path);
    rig.cluster.assert_heals(&[("vm", &image)]);
    rig.cluster.await_three_copies_and_no_more();
}

/// As on NFS before 4.2, and on many FUSE file systems.
#[test]
fn a_file_system_without_holes_has_its_freed_space_used_again() {
    const DISK: usize = 32 * MIB;
    let mut cluster = Cluster::plan(3, &[]);
    let punch = (libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE) as u32;
    cluster.failing_call =
        Some(FailingCall { call: libc::SYS_fallocate, argument: 1, value: punch, error: libc::EOPNOTSUPP });
    let cluster = cluster.launch();
    for _ in 0..3 {
        cluster.fill("old", DISK);
        cluster.run("disk delete old");
        until("its space to be freed", || cluster.total("used_bytes"), |&used| used < MIB);
        // An idle store then tries to give it back.
        std::thread::sleep(Duration::from_secs(6));
    }
    let image = cluster.fill("vm", DISK);
    // Staging and then write-back may each take a copy, and the file grows ahead of them.
    let taken = cluster.data(VICTIM).join("store-data-0").metadata().unwrap().len() as usize;
    assert!(taken < 4 * DISK, "{} MiB are taken, and nothing that was deleted is of use again", taken / MIB);
    cluster.assert_holds(VICTIM, "vm", &image);
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_file_on_a_hung_fuse_drive_does_not_block_its_event_loop() {
    use kelpie_env::Folder;

    let cluster = Cluster::plan(1, &[]);
    let device = Device::new(&cluster, "device");
    cluster.shell("mkdir folder && ln -s ../device.fuse/disk folder/file");
    let (turned, has_turned) = std::sync::mpsc::channel();
    let work = async |rt: kelpie_env::Rt| {
        let folder = kelpie_os::DataFolder::open(rt.clone(), cluster.path("folder")).unwrap();
        let file = folder.open("file").await.unwrap();
        device.hang();
        // This FUSE server takes writes asynchronously, so something else must hang with the file's lock.
        let _punch = file.punch(0, MIB as u64);
        rt.sleep(Duration::from_millis(500)).await;
        let write = file.write(0, vec![vec![0; MIB].into()]);
        rt.sleep(Duration::from_millis(500)).await;
        turned.send(()).unwrap();
        write.await.unwrap();
    };
    std::thread::scope(|scope| {
        scope.spawn(|| kelpie_os::run(work));
        let outcome = has_turned.recv_timeout(Duration::from_secs(60));
        device.resume();
        assert!(outcome.is_ok(), "the event loop waited for the drive");
    });
}
