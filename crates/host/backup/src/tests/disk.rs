//! A disk in memory, whose clock is wrong and whose history can go back.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fastrand::Rng;
use kelpie_client::{ClientError, Fault};
use kelpie_node_api::{ChangedRange, DiffPage, DiskCommand, DiskDetails, Refusal, SnapshotInfo};

use crate::chain::Links;
use crate::disks::{PackReader, Snapshots, identity_of};
use crate::error::Result;
use crate::format::{BLOCK, Backup, Id, Pack, Runs};
use crate::{Creation, Repository};

/// The byte that fills each block.
pub type Image = Vec<u8>;
/// A disk with these contents has lost its blocks, and can't be read.
pub const LOST: &[u8] = b"beyond two losses";
const BLOCKS_MAX: usize = 24;

/// The truth about each increment.
pub type Truth = RefCell<BTreeMap<Id, Facts>>;

pub struct Facts {
    /// Of its backup.
    pub name: String,
    pub image: Image,
    /// The increments whose snapshots came before its own, in its history.
    pub past: Vec<Id>,
}

#[derive(Clone, Default)]
pub struct State {
    pub name: String,
    pub id: u64,
    /// Unset while its node is of release 0.2.0.
    pub history_id: Option<String>,
    pub image: Image,
    pub are_drives_full: bool,
    past: Vec<Id>,
    pub snapshots: Vec<(SnapshotInfo, Image)>,
}

#[derive(Clone)]
pub struct MemoryDisk<'a> {
    pub state: Rc<RefCell<State>>,
    /// Of the backup that this handle is for.
    backup: String,
    truth: &'a Truth,
}

impl<'a> MemoryDisk<'a> {
    /// They all have one name and one id, as the first disks of several clusters would.
    pub fn new(truth: &'a Truth) -> Self {
        let state = State { name: "vm".into(), image: vec![1; BLOCKS_MAX], ..State::default() };
        let disk = Self { state: Rc::new(state.into()), backup: String::new(), truth };
        disk.branch();
        disk
    }

    pub fn branch(&self) {
        self.state.borrow_mut().history_id = Some(Id::random().to_string());
    }

    /// Resizes, writes and trims.
    pub fn scribble(&self, random: &mut Rng) {
        let image = &mut self.state.borrow_mut().image;
        if random.u8(..4) == 0 {
            image.resize(random.usize(1..=BLOCKS_MAX), 0);
        }
        for byte in image {
            if random.u8(..3) == 0 {
                *byte = if random.u8(..4) == 0 { 0 } else { random.u8(1..) };
            }
        }
    }

    pub async fn back_up(&self, repository: &Repository, name: &str, is_full: bool) -> Result<Id> {
        let creation = Creation::new(repository, "vm", &|_, _| {});
        Box::pin(creation.back_up(&Self { backup: name.into(), ..self.clone() }, name, is_full))
            .await
            .map(|it| it.manifest.increment)
    }

    fn snapshot(&self, name: &str) -> Result<(SnapshotInfo, Image)> {
        let found = self.state.borrow().snapshots.iter().find(|(it, _)| it.name == name).cloned();
        Ok(found.ok_or(Refusal::NoSuchSnapshot)?)
    }
}

impl Snapshots for MemoryDisk<'_> {
    type Reader = Image;

    fn identity(&self) -> String {
        identity_of(None, self.state.borrow().id)
    }

    async fn details(&self) -> Result<DiskDetails> {
        let state = self.state.borrow();
        let details = serde_json::json!({
            "name": state.name, "id": 16, "history_id": state.history_id, "size": 0, "allocated": 0, "shared": 0,
            "snapshots": 0, "labels": {}, "limits": {"burst_seconds": 0}, "outage": "fail",
        });
        Ok(serde_json::from_value(details).unwrap())
    }

    async fn snapshots(&self) -> Result<Vec<SnapshotInfo>> {
        Ok(self.state.borrow().snapshots.iter().map(|(it, _)| it.clone()).collect())
    }

    async fn change(&self, command: DiskCommand) -> Result {
        let State { image, past, snapshots, .. } = &mut *self.state.borrow_mut();
        match command {
            DiskCommand::DeleteSnapshot { snapshot } => snapshots.retain(|(it, _)| it.name != snapshot),
            DiskCommand::CreateSnapshot { snapshot: name } => {
                let id = Id::parse(name.rsplit('-').next().unwrap()).unwrap();
                self.truth.borrow_mut().insert(
                    id,
                    Facts { name: self.backup.clone(), image: image.clone(), past: past.clone() },
                );
                past.push(id);
                let (size, position) = (image.len() as u64 * BLOCK, Some(past.len() as u64));
                let (created, content_id) = (fastrand::u64(..1 << 32), past.len().to_string());
                snapshots.push((
                    SnapshotInfo {
                        name,
                        size,
                        created,
                        clones: 0,
                        content_id,
                        position,
                        labels: Default::default(),
                    },
                    image.clone(),
                ));
            }
            _ => unreachable!("a backup only takes and deletes snapshots"),
        }
        Ok(())
    }

    async fn diff_by_name(&self, old: Option<&str>, new: &str) -> Result<DiffPage> {
        if old.is_some() && self.state.borrow().are_drives_full {
            return Err(Refusal::NoRoomForSnapshot.into());
        }
        let (old, before) = old.map(|it| self.snapshot(it)).transpose()?.unzip();
        let ((new, after), before, mut changes) =
            (self.snapshot(new)?, before.unwrap_or_default(), Vec::new());
        for (block, &byte) in
            after.iter().enumerate().filter(|&(at, byte)| before.get(at).unwrap_or(&0) != byte)
        {
            ChangedRange { offset: block as u64 * BLOCK, length: BLOCK, zero: byte == 0 }
                .append_to(&mut changes);
        }
        Ok(DiffPage {
            changes,
            end: new.size,
            size: new.size,
            old_id: old.map(|it| it.content_id),
            new_id: new.content_id,
        })
    }

    async fn read_by_name<T>(
        &self,
        snapshot: &str,
        work: impl AsyncFnOnce(&Image) -> Result<T>,
    ) -> Result<T> {
        work(&self.snapshot(snapshot)?.1).await
    }
}

impl PackReader for Image {
    async fn read_pack(&self, runs: Runs, _: u64) -> Result<Pack> {
        if self == LOST {
            return Err(ClientError::Fault(Fault::Unavailable).into());
        }
        let blocks = runs.iter().cloned().flatten().map(|block| [self[block as usize]; BLOCK as usize]);
        Ok(Pack { data: Vec::from_iter(blocks).concat().into(), runs })
    }
}

pub async fn restore(repository: &Repository, backup: &Backup) -> Result<Image> {
    let mut image = vec![0; (backup.manifest.size / BLOCK) as usize];
    for (pack, runs) in repository.authentic_plan(backup, &mut Links::new()).await? {
        let data = repository.read_blocks(pack, &runs).await?.concat();
        for (block, bytes) in runs.into_iter().flatten().zip(data.chunks(BLOCK as usize)) {
            image[block as usize] = bytes[0];
        }
    }
    Ok(image)
}
