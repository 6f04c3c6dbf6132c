//! The CSI driver's controller, against real nodes. `guests/csi.rs` has the half that needs a kernel.

use std::process::{Child, Command};

use kelpie_csi::spec::*;
use serde_json::json;

use crate::harness::csi::requests::*;
use crate::harness::csi::*;
use crate::harness::{Cluster, KELPIE, MIB, pattern};

struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// With a token that is confined to its prefix. It asks n0.
fn start_controller(cluster: &Cluster) -> (Process, tempfile::TempDir) {
    start_controller_with(cluster, &[])
}

fn start_controller_with(cluster: &Cluster, flags: &[&str]) -> (Process, tempfile::TempDir) {
    let (token, folder) =
        (cluster.run("token create csi --role disk-manager --prefix k8s-"), tempfile::tempdir().unwrap());
    let mut command = Command::new(KELPIE);
    command.args(["csi", "controller", "--api", cluster.flag(0, "api")]).args(flags);
    command.arg(format!("--endpoint=unix://{}/csi.sock", folder.path().display()));
    (Process(command.env("KELPIE_TOKEN", token["token"].as_str().unwrap()).spawn().unwrap()), folder)
}

fn with_controller(cluster: &Cluster, folder: &tempfile::TempDir, steps: impl FnOnce(&Csi)) {
    let socket = format!("{}/csi.sock", folder.path().display());
    steps(&Csi { shell: &|line| cluster.shell(line).stdout, socket: &socket, service: "Controller" });
}

fn disk_of(volume: &str) -> &str {
    volume.split_once(':').unwrap().0
}

#[test]
fn volumes_are_made_cloned_grown_and_deleted_and_never_taken_for_other_disks() {
    let cluster = Cluster::start(3);
    let (_process, folder) = start_controller(&cluster);
    with_controller(&cluster, &folder, |csi| {
        let first = csi.create(&volume("pvc-1", MIB, None));
        assert_eq!(disk_of(&first), "k8s-pvc-1");
        csi.assert_fails("CreateVolume", &volume("pvc-1", 2 * MIB, None), ALREADY_EXISTS);
        csi.assert_fails("CreateVolume", &volume("pvc-1", MIB, from_volume(&first)), ALREADY_EXISTS);
        csi.assert_fails("CreateVolume", &volume("huge", 65 << 40, None), OUT_OF_RANGE);
        let mut shared = volume("shared", MIB, None);
        shared.volume_capabilities[0].access_mode = Some(AccessMode { mode: 5 });
        csi.assert_fails("CreateVolume", &shared, INVALID_ARGUMENT);
        let data = pattern(MIB);
        std::fs::write(cluster.path("data"), &data).unwrap();
        let url = cluster.url(0, "k8s-pvc-1");
        cluster.shell(&format!("qemu-img convert -n -f raw -O raw data '{url}'"));

        // A snapshot outlasts its volume, whose name may then go to another.
        let awkward = "../a@b,c=d $(touch x)\n";
        let (taken, clone) =
            (csi.snapshot(&first, awkward), csi.create(&volume(awkward, 0, from_volume(&first))));
        csi.assert_fails("CreateSnapshot", &snapshot(&clone, awkward), ALREADY_EXISTS);
        csi.tell("DeleteVolume", &named(&first));
        let second = csi.create(&volume("pvc-1", MIB, None));
        csi.tell("DeleteVolume", &named(&first));
        csi.assert_fails("ControllerExpandVolume", &growth(&first, 2 * MIB), NOT_FOUND);
        let restore = volume("restored", 2 * MIB, from_snapshot(&taken));
        let restored = csi.create(&restore);
        cluster.assert_holds(0, disk_of(&clone), &data);
        cluster.assert_holds(0, "k8s-restored", &[data, vec![0; MIB]].concat());
        let listed: ListSnapshotsResponse = csi.call("ListSnapshots", &ListSnapshotsRequest::default());
        let listed = Vec::from_iter(
            listed
                .entries
                .into_iter()
                .flat_map(|it| it.snapshot)
                .map(|it| (it.snapshot_id, it.source_volume_id)),
        );
        assert_eq!(listed, [(taken.clone(), first)]);
        csi.tell("DeleteSnapshot", &named(&taken));
        assert_eq!(csi.create(&restore), restored);
        csi.assert_fails("CreateVolume", &volume("late", MIB, from_snapshot(&taken)), NOT_FOUND);

        // A disk that an operator made is never adopted or deleted, and one that is renamed stays its volume.
        cluster.run("disk rename k8s-pvc-1 k8s-renamed");
        cluster.run("disk create k8s-pvc-1 --size 1M");
        csi.assert_fails("CreateVolume", &volume("pvc-1", MIB, None), ALREADY_EXISTS);
        let by_hand = format!("k8s-pvc-1:{}", cluster.run("disk show k8s-pvc-1")["id"]);
        csi.assert_fails("DeleteVolume", &named(&by_hand), FAILED_PRECONDITION);
        csi.tell("ControllerExpandVolume", &growth(&second, 3 * MIB - 1));
        assert_eq!(cluster.run("disk show k8s-renamed")["size"], json!(3 * MIB));

        let (mut listed, mut starting_token) = (Vec::new(), String::new());
        loop {
            let page: ListVolumesResponse =
                csi.call("ListVolumes", &ListVolumesRequest { max_entries: 2, starting_token });
            listed.extend(page.entries.into_iter().map(|it| it.volume.unwrap().volume_id));
            starting_token = page.next_token;
            if starting_token.is_empty() {
                break;
            }
        }
        assert_eq!(listed, [clone, second, restored]);
        listed.iter().for_each(|id| csi.tell("DeleteVolume", &named(id)));
        assert_eq!(cluster.names("disk list"), ["k8s-pvc-1"]);
    });
}

#[test]
fn a_volume_leaves_its_host_only_on_the_platforms_word_and_an_outage_is_never_absence() {
    let mut cluster = Cluster::start(5);
    let (_process, folder) = start_controller(&cluster);
    let (mut id, mut taken, mut export) = <(String, String, String)>::default();
    with_controller(&cluster, &folder, |csi| {
        id = csi.create(&volume("pvc", MIB, None));
        taken = csi.snapshot(&id, "snapshot");
        csi.assert_fails("ControllerPublishVolume", &publish(&id, "nowhere"), NOT_FOUND);
        csi.tell("ControllerPublishVolume", &publish(&id, "n1"));
        csi.assert_fails("ControllerPublishVolume", &publish(&id, "n2"), FAILED_PRECONDITION);
        csi.assert_fails("DeleteVolume", &named(&id), FAILED_PRECONDITION);
        // This stands for the host's device.
        export =
            cluster.attach("k8s-pvc", 1, &format!("--owner device:csi:{}", id.split_once(':').unwrap().1));
    });
    let mut device = cluster.connect(1, &export);
    with_controller(&cluster, &folder, |csi| {
        csi.assert_fails("ControllerUnpublishVolume", &unpublish(&id, "n1"), FAILED_PRECONDITION);
    });

    cluster.freeze(&[1]);
    cluster.await_state(1, "down");
    with_controller(&cluster, &folder, |csi| {
        csi.assert_fails("ControllerPublishVolume", &publish(&id, "n2"), FAILED_PRECONDITION);
        let impatient =
            ControllerUnpublishVolumeRequest { reason: NODE_CLEANUP_TIMEOUT, ..unpublish(&id, "n1") };
        csi.assert_fails("ControllerUnpublishVolume", &impatient, FAILED_PRECONDITION);
        csi.tell("ControllerUnpublishVolume", &unpublish(&id, "n1"));
        csi.tell("ControllerPublishVolume", &publish(&id, "n2"));
        csi.tell("ControllerUnpublishVolume", &unpublish(&id, "n1"));
    });
    cluster.thaw(&[1]);
    assert!(device.write(0, &[1; 512]).is_err());
    assert_eq!(cluster.run("disk show k8s-pvc")["reservation"]["nodes"][0]["node"], "n2");

    for lost in [&[2, 3, 4][..], &[0]] {
        cluster.kill(lost);
        with_controller(&cluster, &folder, |csi| {
            let outcomes = [
                csi.attempt::<Empty>("DeleteVolume", &named(&id)),
                csi.attempt("DeleteSnapshot", &named(&taken)),
                csi.attempt("ControllerUnpublishVolume", &unpublish(&id, "n2")),
            ];
            assert!(
                outcomes.iter().all(|it| matches!(it, Err((UNAVAILABLE, why)) if !why.is_empty())),
                "{outcomes:?}"
            );
        });
    }
}

#[test]
fn a_volume_in_the_trash_has_gone_for_the_platform_until_it_is_undeleted() {
    let cluster = Cluster::start(3);
    let (_process, folder) = start_controller_with(&cluster, &["--trash", "7d"]);
    with_controller(&cluster, &folder, |csi| {
        let id = csi.create(&volume("pvc-1", MIB, None));
        let taken = csi.snapshot(&id, "snapshot");
        cluster.run("disk protect k8s-pvc-1");
        csi.assert_fails("DeleteVolume", &named(&id), FAILED_PRECONDITION);
        cluster.run("disk protect k8s-pvc-1 off");
        csi.tell("DeleteVolume", &named(&id));
        csi.assert_fails("ControllerPublishVolume", &publish(&id, "n1"), NOT_FOUND);
        csi.create(&volume("pvc-2", MIB, from_snapshot(&taken)));
        csi.tell("DeleteSnapshot", &named(&taken));
        assert_eq!(cluster.names("disk list --trash").len(), 1);
        cluster.run("disk undelete k8s-pvc-1");
        csi.tell("ControllerPublishVolume", &publish(&id, "n1"));
    });
}

#[test]
fn a_repeat_never_takes_a_clone_of_another_disk_for_its_volume() {
    let cluster = Cluster::start(3);
    let (_process, folder) = start_controller(&cluster);
    with_controller(&cluster, &folder, |csi| {
        let [source, _] = ["source", "other"].map(|name| csi.create(&volume(name, MIB, None)));
        let taken = csi.snapshot(&source, "snapshot");
        for (name, id, from) in [("a", &source, from_volume(&source)), ("b", &taken, from_snapshot(&taken))] {
            // A controller leaves this if it is killed just after the source's name has gone to the other disk.
            let labels = format!("--label csi/name=k8s-{name} --label csi/source={id}");
            cluster.run(&format!("disk clone k8s-other k8s-{name} {labels}"));
            let request = volume(name, MIB, from);
            csi.assert_fails("CreateVolume", &request, ALREADY_EXISTS);
            cluster.run(&format!("disk delete k8s-{name}"));
            csi.create(&request);
        }
    });
}

#[test]
fn a_disk_that_an_operator_made_is_still_its_volume_after_a_rename() {
    let cluster = Cluster::start(3);
    let (_process, folder) = start_controller(&cluster);
    cluster.run("disk create k8s-own --size 1M");
    let id = format!("k8s-own:{}", cluster.run("disk show k8s-own")["id"]);
    with_controller(&cluster, &folder, |csi| {
        csi.tell("ControllerPublishVolume", &publish(&id, "n1"));
        cluster.run("disk rename k8s-own k8s-renamed");
        csi.tell("ControllerUnpublishVolume", &unpublish(&id, "n1"));
        assert_eq!(cluster.run("disk show k8s-renamed")["reservation"], json!(null));
        csi.assert_fails("DeleteVolume", &named(&id), FAILED_PRECONDITION);
    });
}

#[test]
fn a_snapshot_whose_disk_keeps_changing_its_name_is_never_said_to_be_missing() {
    let cluster = Cluster::start(3);
    let (_process, folder) = start_controller(&cluster);
    with_controller(&cluster, &folder, |csi| {
        let taken = csi.snapshot(&csi.create(&volume("0", MIB, None)), "snapshot");
        std::thread::scope(|scope| {
            let renames = scope.spawn(|| {
                for old in 0..100 {
                    cluster.run(&format!("disk rename k8s-{old} k8s-{}", old + 1));
                }
            });
            for number in (0..).take_while(|_| !renames.is_finished()) {
                let request = volume(&format!("clone-{number}"), MIB, from_snapshot(&taken));
                let outcome = csi.attempt::<Empty>("CreateVolume", &request);
                assert!(matches!(outcome, Ok(_) | Err((ABORTED | UNAVAILABLE, _))), "{outcome:?}");
            }
        });
        csi.create(&volume("last", MIB, from_snapshot(&taken)));
    });
}
