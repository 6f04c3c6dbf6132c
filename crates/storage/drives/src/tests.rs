//! Commands on one node's drives, and what its restarts make of them.

mod staged_damage;

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{FileError, Folder, Local, Mounts};
use kelpie_node_api::{DriveAction, DriveCommand, DriveState, DriveStatus};
use kelpie_sim_env::{Machine, Process, World};
use kelpie_store::{Space, WriteError};
use kelpie_types::{BLOCK_SIZE, Block, BlockData, BlockMask, Change, Content, Coverage, ObjectId, Position};

use crate::{Config, Drives};

const ADD: DriveAction = DriveAction::Add;
const REMOVE: DriveAction = DriveAction::Remove { force: true };

struct Rig {
    world: World,
    machine: Machine,
    /// The drives' paths are plain folders of the root file system.
    is_bare: Rc<Cell<bool>>,
}

struct Paths(Process, Rc<Cell<bool>>);

impl Mounts for Paths {
    fn mount_point(&self, path: &str) -> Local<'static, Result<String, FileError>> {
        self.0.mount_point(if self.1.get() { "/" } else { path })
    }

    fn open(&self, path: &str, may_create: bool) -> Local<'static, Result<Rc<dyn Folder>, FileError>> {
        self.0.open(path, may_create)
    }
}

impl Rig {
    fn run(script: impl AsyncFnOnce(&Self)) {
        let world = World::new(0);
        let rig = Self { machine: world.machine("a:1"), world, is_bare: Rc::default() };
        for path in ["/a", "/b"] {
            rig.machine.mount_new(path);
        }
        rig.world.run(script(&rig));
    }

    async fn sleep(&self, seconds: u64) {
        self.world.rt().sleep(Duration::from_secs(seconds)).await;
    }

    async fn start(&self, paths: &[&str]) -> Rc<Drives> {
        let drives = self.begin_serving(paths).await;
        self.sleep(1).await;
        drives
    }

    async fn begin_serving(&self, paths: &[&str]) -> Rc<Drives> {
        let process = self.machine.boot();
        let (env, mounts) = (process.env(), Rc::new(Paths(process, self.is_bare.clone())));
        let paths = paths.iter().map(|&path| path.into()).collect();
        let config = Config { data_path: "/data".into(), paths, repair_after: Duration::from_secs(20) };
        let drives = Drives::open(env.rt, env.folder, mounts, config, Default::default()).await.unwrap();
        drives.serve_for_test().await;
        drives
    }

    async fn command(&self, drives: &Rc<Drives>, path: &str, action: DriveAction) -> Result<(), String> {
        let command = DriveCommand { path: path.into(), action, revision: drives.describe().revision };
        let outcome = drives.execute(command).await;
        self.sleep(1).await;
        outcome.map_err(|error| error.to_string())
    }
}

fn status(drives: &Drives, path: &str) -> DriveStatus {
    drives.describe().drives.into_iter().find(|drive| drive.path == path).expect("it is listed")
}

#[test]
fn the_folder_under_a_drive_that_is_not_mounted_is_never_added() {
    Rig::run(async |rig| {
        rig.start(&["/a", "/data"]).await;
        rig.machine.kill();
        let drive = rig.machine.unmount("/a").unwrap();
        let underneath = rig.machine.mount_new("/a");
        rig.is_bare.set(true);
        let drives = rig.start(&["/a", "/data"]).await;
        assert!(rig.command(&drives, "/a", ADD).await.unwrap_err().contains("nothing is mounted"));
        rig.command(&drives, "/a", REMOVE).await.unwrap();
        assert!(rig.command(&drives, "/a", ADD).await.unwrap_err().contains("nothing is mounted"));
        assert_eq!(underneath.files(), [""; 0]);

        rig.machine.mount("/a", drive);
        rig.is_bare.set(false);
        rig.command(&drives, "/a", ADD).await.unwrap();
        assert_eq!(status(&drives, "/a").state, DriveState::Ok);
    });
}

#[test]
fn a_drive_that_hangs_at_any_moment_of_being_added_can_be_replaced() {
    let has_hung_while_loaded = Cell::new(false);
    for micros in (0..200).map(|step| 100 * step) {
        Rig::run(async |rig| {
            let drives = rig.start(&["/a"]).await;
            let hang = async {
                rig.world.rt().sleep(Duration::from_micros(micros)).await;
                rig.machine.mounted("/b").unwrap().freeze();
            };
            let _ = futures::join!(rig.command(&drives, "/b", ADD), hang);
            rig.sleep(40).await;
            if drives.describe().drives.iter().any(|drive| drive.state == DriveState::Missing) {
                has_hung_while_loaded.update(|before| before || drives.listed()[1].volume().is_some());
                rig.machine.mount_new("/b");
                rig.command(&drives, "/b", ADD).await.unwrap();
                assert_eq!(status(&drives, "/b").state, DriveState::Ok);
            }
        });
    }
    assert!(has_hung_while_loaded.get(), "every hang missed the second saving of the label");
}

#[test]
fn a_full_data_directory_is_named_as_the_reason_for_a_refusal() {
    Rig::run(async |rig| {
        let (drives, data) = (rig.start(&["/a"]).await, rig.machine.drive());
        data.set_capacity(data.used_space());
        assert!(rig.command(&drives, "/b", ADD).await.unwrap_err().contains("--data is full"));
        data.set_capacity(data.used_space() + (16 << 10));
        rig.command(&drives, "/b", ADD).await.unwrap();
        assert_eq!(status(&*rig.start(&["/a"]).await, "/b").state, DriveState::Ok);
    });
}

#[test]
fn naming_an_added_drive_in_the_settings_does_not_drain_the_data_directory() {
    Rig::run(async |rig| {
        rig.command(&rig.start(&[]).await, "/a", ADD).await.unwrap();
        let drives = rig.start(&["/a"]).await;
        assert!(!status(&drives, "/data").draining);
        rig.command(&drives, "/b", ADD).await.unwrap();
        assert!(!status(&*rig.start(&["/a"]).await, "/data").draining);
    });
}

#[test]
fn commands_on_the_data_directory_outlast_a_restart() {
    for actions in [&[DriveAction::Drain { on: false }][..], &[REMOVE, ADD]] {
        Rig::run(async |rig| {
            rig.start(&[]).await;
            let drives = rig.start(&["/a"]).await;
            assert!(status(&drives, "/data").draining);
            for &action in actions {
                rig.command(&drives, "/data", action).await.unwrap();
            }
            let data = status(&*rig.start(&["/a"]).await, "/data");
            assert!(data.state == DriveState::Ok && !data.draining, "{data:?}");
        });
    }
}

#[test]
fn a_new_drive_at_the_path_of_one_that_was_forgotten_is_used() {
    Rig::run(async |rig| {
        rig.command(&rig.start(&["/a", "/b"]).await, "/b", REMOVE).await.unwrap();
        rig.start(&["/a"]).await;
        rig.machine.mount_new("/b");
        assert_eq!(status(&*rig.start(&["/a", "/b"]).await, "/b").state, DriveState::Ok);
    });
}

#[test]
fn a_stalled_drive_can_be_replaced_once_it_has_been_given_up() {
    Rig::run(async |rig| {
        let drives = rig.start(&["/a", "/b"]).await;
        rig.machine.mounted("/b").unwrap().freeze();
        rig.sleep(40).await;
        assert!(status(&drives, "/b").given_up);
        rig.machine.mount_new("/b");
        rig.command(&drives, "/b", ADD).await.unwrap();
        assert_eq!(status(&drives, "/b").state, DriveState::Ok);
    });
}

#[test]
fn a_label_and_the_list_of_drives_outlast_rot_in_one_file_after_the_other() {
    Rig::run(async |rig| {
        rig.command(&rig.start(&["/a"]).await, "/b", ADD).await.unwrap();
        for mirror in ["a", "b"] {
            rig.machine.mounted("/b").unwrap().flip_bit_at(&format!("label-{mirror}"), 0);
            rig.machine.drive().flip_bit_at(&format!("drives-{mirror}"), 0);
            rig.sleep(70).await;
        }
        assert_eq!(status(&*rig.start(&["/a"]).await, "/b").state, DriveState::Ok);
    });
}

/// Bug 4208.
#[test]
fn a_drained_drive_takes_no_copy_while_it_is_being_removed() {
    Rig::run(async |rig| {
        let drives = rig.start(&["/a", "/b"]).await;
        rig.command(&drives, "/a", DriveAction::Drain { on: true }).await.unwrap();
        rig.machine.mounted("/b").unwrap().freeze();
        rig.sleep(5).await;
        rig.machine.drive().set_latency(Duration::from_millis(20)..=Duration::from_millis(20));
        let (object, bytes) =
            (ObjectId { birth: Position(1), ..ObjectId::default() }, vec![1; BLOCK_SIZE].into());
        let change = Change::born_with(object, 0, [BlockData::new(object, 0, bytes)].into_iter());
        let removal = rig.command(&drives, "/a", DriveAction::Remove { force: false });
        let (removed, merged) = futures::join!(removal, drives.merge(vec![change], Space::Normal));
        assert_eq!(removed, Ok(()));
        assert_eq!(
            merged,
            Err(WriteError::Interrupted),
            "a copy was answered for, and removed with its drive"
        );
    });
}

/// Bug 4211.
#[test]
fn a_drain_ends_although_an_object_is_overwritten_faster_than_it_can_be_copied() {
    Rig::run(async |rig| {
        let (drives, object) = (rig.start(&["/a", "/b"]).await, ObjectId::default());
        let data =
            |index, version: u64| BlockData::new(object, index, vec![version as u8; BLOCK_SIZE].into());
        let write = async |version| {
            let (position, floor) = (Position(version), Position::ZERO);
            let block =
                |index| Block { index, position, floor, content: Content::Data(data(index, version)) };
            let (coverage, blocks) =
                (Coverage::span(Position(version - 1), position), (0..256).map(block).collect());
            drives.merge(vec![Change { object, coverage, blocks }], Space::Normal).await.unwrap();
        };
        write(1).await;
        let path = if status(&drives, "/a").objects == 1 { "/a" } else { "/b" };
        let (action, revision) = (DriveAction::Drain { on: true }, drives.describe().revision);
        drives.execute(DriveCommand { path: path.into(), action, revision }).await.unwrap();
        let (mut version, deadline) = (1, rig.world.elapsed() + Duration::from_secs(3));
        while status(&drives, path).objects > 0 {
            assert!(rig.world.elapsed() < deadline, "the drain never ends");
            version += 1;
            write(version).await;
        }
        let mut all = BlockMask::default();
        all.insert(0..256);
        let found = drives.read(object, Position(version), &all).await.unwrap();
        assert!(found.into_iter().eq((0..256).map(|index| data(index, version))));
    });
}
