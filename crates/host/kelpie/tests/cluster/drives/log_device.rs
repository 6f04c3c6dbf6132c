//! The device of `--data` dies or hangs under a node whose guest is at work. There are four nodes, so writes go on.

use serde_json::Value;

use super::VICTIM;
use crate::harness::nbd::Client;
use crate::harness::{Cluster, Device, Image, Load, MIB, number};

struct Rig {
    /// Before the cluster, so that it is dropped first.
    device: Device,
    cluster: Cluster,
}

impl Rig {
    /// Also gives what the disk `vm` holds.
    fn start(engine: &'static str, repair_after: &str) -> (Self, Image) {
        let mut cluster = Cluster::plan(4, &[("repair-after", repair_after)]);
        cluster.environment.push(("KELPIE_IO_ENGINE", engine));
        cluster.plan_drive(VICTIM, "a");
        cluster.set_flag(VICTIM, "socket-dir", cluster.flag(VICTIM, "run-dir").to_owned() + "-sockets");
        cluster.shell(&format!("mkdir {}", cluster.flag(VICTIM, "socket-dir")));
        let device = Device::new(&cluster, "log");
        Self::mount_at_next_start(&mut cluster, &device);
        let cluster = cluster.launch();
        let image = cluster.fill("vm", 32 * MIB);
        cluster.await_checkpoints();
        (Self { device, cluster }, image)
    }

    fn mount_at_next_start(cluster: &mut Cluster, device: &Device) {
        let data = cluster.flag(VICTIM, "data");
        let script = format!(r#"{{ [ "$DATA" != {data} ] || {{ {}; }}; }} && exec "$@""#, device.mount(data));
        cluster.wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"].map(String::from).into();
    }

    fn await_problem(&self, words: &str) -> Value {
        self.cluster.await_status(words, |status| status["problems"].to_string().contains(words))
    }

    /// Another VM can start on the victim's host, and stop.
    fn assert_takes_a_new_vm(&self) {
        let socket = format!("{}/late", self.cluster.flag(VICTIM, "socket-dir"));
        self.cluster.run("disk create late --size 1M");
        self.cluster.run(&format!("disk attach late --node n1 --socket {socket}"));
        let mut client = Client::connect_unix(socket.as_ref(), "").unwrap();
        client.write(0, &[7; 4096]).unwrap();
        assert_eq!(client.read(0, 4096).unwrap(), [7; 4096]);
        self.cluster.run("disk detach late --node n1 --force");
    }
}

/// The steps are those of "A dead log device" in the manual.
fn dies_and_is_replaced(engine: &'static str) {
    let (mut rig, image) = Rig::start(engine, "15s");
    let export = rig.cluster.attach("vm", VICTIM, "");
    let load = Load::start(rig.cluster.connect(VICTIM, &export), image);
    rig.device.die();
    rig.await_problem("n1 only serves its guests");
    load.await_progress();
    assert_eq!(rig.cluster.metric(VICTIM, "log_device_failed"), 1);
    rig.cluster.try_run("disk detach vm --node n1 --if-down").exits(1);
    rig.assert_takes_a_new_vm();
    rig.cluster.await_state(VICTIM, "out");
    rig.cluster.await_status("the repair to end", |status| status["health"] == "ok");
    let image = load.finish();

    rig.cluster.stop(VICTIM);
    let new = Device::new(&rig.cluster, "new");
    Rig::mount_at_next_start(&mut rig.cluster, &new);
    rig.device = new;
    rig.cluster.revive(&[VICTIM]);
    assert_eq!(rig.cluster.connect(VICTIM, &export).read_all(), *image);
    rig.cluster.release("vm", VICTIM);
    rig.cluster.assert_heals(&[("vm", &image)]);
    assert!(number(&rig.cluster.status_of(VICTIM)["objects"]) > 0);
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_log_device_dies_under_a_guest_and_is_replaced_with_threads() {
    dies_and_is_replaced("threads");
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_log_device_dies_under_a_guest_and_is_replaced_with_uring() {
    dies_and_is_replaced("uring");
}

fn hangs_and_is_no_loss(engine: &'static str) {
    let (rig, image) = Rig::start(engine, "1h");
    let load = Load::start(rig.cluster.connect_reserved(VICTIM, "vm"), image);
    let life = rig.cluster.status_of(VICTIM)["life"].clone();
    rig.device.hang();
    rig.await_problem("n1 is down: its drive has stalled");
    load.await_progress();
    rig.assert_takes_a_new_vm();
    rig.device.resume();
    rig.cluster.await_ok();
    let image = load.finish();
    assert_eq!(rig.cluster.status_of(VICTIM)["life"], life);
    rig.cluster.release("vm", VICTIM);
    rig.cluster.assert_heals(&[("vm", &image)]);
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_log_device_hangs_under_a_guest_and_is_no_loss_with_threads() {
    hangs_and_is_no_loss("threads");
}

#[test]
#[ignore = "needs root, FUSE and loop devices: run `scripts/test devices`"]
fn a_log_device_hangs_under_a_guest_and_is_no_loss_with_uring() {
    hangs_and_is_no_loss("uring");
}
