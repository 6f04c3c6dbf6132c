//! The anchor's files, which come in pairs so that a torn write spares one.
//!
//! `member-ID-a` and `-b` take the folder's records in turn, byte for byte. `mark-NAME-a` and `-b` have a stamp and a
//! floor, in the same framing. Those of earlier ids stay, since a folder that was set aside may come back.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{File, FileError, Folder, Rt, Witness};
use kelpie_types::{NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::StartError;
use crate::folder::{Record, frame, read_copy, read_newest, unframe};
use crate::ledger::COUNT_MAX;

/// A mark's layout is its own, since it is written in every format.
const MARK_VERSION: u32 = 1;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    /// Counts saves, and says which file has it.
    pub serial: u64,
    pub stamp: u64,
    /// How many frames the keeper had synced.
    pub floor: u64,
}

#[derive(Default)]
pub struct Remembered {
    pub mark: Option<Mark>,
    /// With its serial.
    pub record: Option<(u64, Record)>,
    /// The record's file that may be overwritten.
    pub next_copy: usize,
}

fn names(kind: &str, NodeId(id): NodeId) -> [String; 2] {
    ["a", "b"].map(|copy| format!("{kind}-{id:016x}-{copy}"))
}

async fn open_pair(folder: &dyn Folder, [a, b]: [String; 2]) -> Result<[Rc<dyn File>; 2], FileError> {
    let files = [folder.open(&a).await?, folder.open(&b).await?];
    folder.sync().await?;
    Ok(files)
}

async fn open_if_any(
    folder: &dyn Folder,
    names: [String; 2],
) -> Result<Option<[Rc<dyn File>; 2]>, FileError> {
    if !folder.list().await?.iter().any(|name| names.contains(name)) {
        return Ok(None);
    }
    let files = open_pair(folder, names).await?;
    for file in &files {
        // After a kill the newest may be only in the page cache, and the folder is about to name it.
        file.sync().await?;
    }
    Ok(Some(files))
}

impl Mark {
    fn decode(bytes: &[u8]) -> Option<Self> {
        let (_, payload) = unframe(bytes).filter(|&(version, _)| version == MARK_VERSION)?;
        codec::decode::<Self>(payload).ok().filter(|it| it.serial.max(it.floor) < COUNT_MAX && it.stamp != 0)
    }
}

impl Remembered {
    /// What is damaged counts as missing. What may yet be read is an error.
    pub async fn read(rt: &Rt, folder: &dyn Folder, name: NodeId, node: NodeId) -> Result<Self, StartError> {
        let mut marks = Vec::new();
        for file in open_if_any(folder, names("mark", name)).await?.iter().flatten() {
            marks.extend(Mark::decode(&read_copy(rt, folder, &**file).await?));
        }
        let newest = match open_if_any(folder, names("member", node)).await? {
            Some(files) => read_newest(rt, folder, &files, kelpie_epoch::NEWEST_FORMAT).await,
            None => Ok(None),
        };
        let newest = match newest {
            Err(StartError::Damaged) => None,
            newest => newest?.filter(|(.., stored)| stored.record.node == node),
        };
        let next_copy = newest.as_ref().map_or(0, |(index, ..)| 1 - index);
        let record = newest.map(|(.., stored)| (stored.serial, stored.record));
        Ok(Self { mark: marks.into_iter().max_by_key(|mark| mark.serial), record, next_copy })
    }
}

/// After any failure they must be opened again, since a file whose sync has failed never succeeds in another.
pub struct OpenFiles {
    marks: [Rc<dyn File>; 2],
    records: [Rc<dyn File>; 2],
}

impl OpenFiles {
    pub async fn open(rt: &Rt, folder: &dyn Folder, name: NodeId, node: NodeId) -> Result<Self, FileError> {
        // A start needs it to tell a torn file from a bad read, and may find no room for it.
        Witness::open(rt, folder).await?;
        let marks = open_pair(folder, names("mark", name)).await?;
        Ok(Self { marks, records: open_pair(folder, names("member", node)).await? })
    }

    /// One write, which spares the mark before it.
    pub async fn save_mark(&self, mark: Mark) -> Result<(), FileError> {
        let bytes = frame(MARK_VERSION, &codec::encode(&mark));
        self.marks[mark.serial as usize % 2].write_synced(0, vec![bytes]).await
    }

    /// Writes one of the two copies.
    pub async fn save_record(&self, copy: usize, bytes: &Bytes) -> Result<(), FileError> {
        let length = bytes.len() as u64;
        for file in self.records.iter().filter(|file| file.size() < length) {
            // So that the cluster can grow while the drive is full.
            file.reserve(0, (4 * length).max(64 << 10)).await?;
        }
        self.records[copy].write_synced(0, vec![bytes.clone()]).await
    }
}
