//! Backup formats 1 and 2, which is 1 with encryption. This is stored data: a change to any layout here needs a new version, and the old must still be read.
//! Only files and JSON fields that a restore can do without may be added, since earlier releases pass over those.
//!
//! So it stores no type of another crate, which could change unnoticed.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use kelpie_node_api::{
    ChangedRange, DELETED_LABEL, DISK_SIZE_MAX, DiskDetails, Limits, OutagePolicy, SnapshotInfo, check_name,
    check_size,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Key;

const MAGIC: &[u8; 7] = b"KELPBAK";
const VERSION: u8 = 1;
/// Of an encrypted backup's packs and manifest, so that earlier releases neither restore nor rewrite those.
const VERSION_ENCRYPTED: u8 = 2;
/// Leaves room in a name for an id.
const NAME_STEM_MAX: usize = 100;
const HEADER_SIZE: usize = MAGIC.len() + 1 + blake3::OUT_LEN;
const COMPRESSION_LEVEL: i32 = 3;
pub const BLOCK: u64 = 4096;
/// The disks of this crate's own tests are tiny.
pub const PACK_BLOCKS: u64 = if cfg!(test) { 4 } else { 2048 };

/// Ranges of a disk's blocks, in order.
pub type Runs = Vec<Range<u64>>;

pub fn count_blocks(runs: &[Range<u64>]) -> u64 {
    runs.iter().map(|run| run.end - run.start).sum()
}

/// An increment's id. It is random, since a cluster that has been restored repeats every counter.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Id(u64);

impl Id {
    /// So that a seed of the tests replays.
    #[cfg(test)]
    pub fn random() -> Self {
        Self(fastrand::u64(..))
    }

    #[cfg(not(test))]
    pub fn random() -> Self {
        let bytes = aws_lc_rs::rand::generate(&aws_lc_rs::rand::SystemRandom::new());
        Self(u64::from_le_bytes(bytes.expect("the kernel has random numbers").expose()))
    }

    pub fn parse(text: &str) -> Option<Self> {
        u64::from_str_radix(text, 16).ok().map(Self).filter(|id| id.to_string() == text)
    }
}

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl From<Id> for String {
    fn from(id: Id) -> Self {
        id.to_string()
    }
}

impl TryFrom<String> for Id {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        Self::parse(&text).ok_or("an id has 16 hex digits")
    }
}

pub const MANIFESTS: &str = "backups";
pub const INCREMENTS: &str = "increments";
pub const DATA: &str = "data";
pub const TOMBSTONES: &str = "pruned";
/// It sorts after every id.
const MARKER: &str = "mark";
pub const BY_NAME: &str = "by-name";
pub const BY_ID: &str = "by-id";
/// No disk can have this name.
const ALL_ENTERED: &str = "_complete";
const SEEN: &str = "_seen-";
const ALL_SEEN: &str = "_seen";

/// What a disk's increments are entered under. It displays as its folder.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum DiskKey {
    /// The one that it had at the backup.
    Name(String),
    /// Its cluster's id and its own.
    Id(String),
}

impl DiskKey {
    pub fn parse(folder: &str) -> Option<Self> {
        match folder.split_once('/').filter(|(_, key)| check_name(key).is_ok())? {
            (BY_NAME, name) => Some(Self::Name(name.into())),
            (BY_ID, id) => Some(Self::Id(id.into())),
            _ => None,
        }
    }
}

impl fmt::Display for DiskKey {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Name(name) => write!(out, "{BY_NAME}/{name}"),
            Self::Id(id) => write!(out, "{BY_ID}/{id}"),
        }
    }
}

/// Each file of a repository. It displays as its path.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum File {
    Manifest(String),
    Increment(Id),
    Index(Id),
    Pack(Id, usize),
    /// Empty. The increment is kept only as far as others need it.
    Tombstone(Id),
    /// Names an increment that builds on this one. They are numbered from zero, so it takes no listing to find them all.
    Child(Id, usize),
    Lengths(Id),
    /// Written once: a copy of the manifest if the backup has succeeded, or empty if it has been given up.
    Outcome(Id),
    /// Empty, and never deleted. A store without it may be a bare mount point, and a listing without it is cut short.
    Marker,
    /// Empty. The increment is of this disk.
    Entry(DiskKey, Id),
    /// Empty. Without it, the store may have many backups of earlier releases, which wrote no entries.
    AllEntered,
    /// Empty, and never deleted. The disk with this identity has had a snapshot taken for this store.
    Seen(String),
    /// Empty. The store has had those from its start.
    AllSeen,
}

impl File {
    /// `None` for somebody else's file.
    pub fn parse(path: &str) -> Option<Self> {
        let file = match Vec::from_iter(path.split('/'))[..] {
            [MANIFESTS, name] if check_name(name).is_ok() => Self::Manifest(name.into()),
            [INCREMENTS, MARKER] => Self::Marker,
            [INCREMENTS, id] => Self::Increment(Id::parse(id)?),
            [DATA, id, "index"] => Self::Index(Id::parse(id)?),
            [DATA, id, "lengths"] => Self::Lengths(Id::parse(id)?),
            [DATA, id, "outcome"] => Self::Outcome(Id::parse(id)?),
            [DATA, id, name] if let Some(number) = name.strip_prefix("child-") => {
                Self::Child(Id::parse(id)?, number.parse().ok()?)
            }
            [DATA, id, number] => Self::Pack(Id::parse(id)?, number.parse().ok()?),
            [TOMBSTONES, id] => Self::Tombstone(Id::parse(id)?),
            [BY_NAME, ALL_ENTERED] => Self::AllEntered,
            [BY_ID, ALL_SEEN] => Self::AllSeen,
            [BY_ID, name] => Self::Seen(name.strip_prefix(SEEN)?.into()),
            [_, _, id] => Self::Entry(DiskKey::parse(path.rsplit_once('/')?.0)?, Id::parse(id)?),
            _ => return None,
        };
        (file.to_string() == path).then_some(file)
    }

    pub fn id(&self) -> Option<Id> {
        match *self {
            Self::Manifest(_) | Self::Marker | Self::AllEntered | Self::Seen(_) | Self::AllSeen => None,
            Self::Child(id, _) | Self::Entry(_, id) | Self::Lengths(id) | Self::Outcome(id) => Some(id),
            Self::Increment(id) | Self::Index(id) | Self::Pack(id, _) | Self::Tombstone(id) => Some(id),
        }
    }

    pub fn seal(&self, contents: &impl Contents) -> Bytes {
        self.wrap(contents.version(), &compress(contents))
    }

    pub fn unseal<T: Contents>(&self, bytes: &[u8]) -> Result<T, Flaw> {
        decompress(self.unwrap(bytes)?.1)
    }

    pub fn seal_pack(&self, pack: &Pack, key: Option<&Key>) -> Bytes {
        key.map_or_else(
            || self.seal(pack),
            |key| self.wrap(VERSION_ENCRYPTED, &key.encrypt(self, compress(pack))),
        )
    }

    /// A plain pack never passes for an encrypted one.
    pub fn unseal_pack(&self, bytes: &[u8], key: Option<&Key>) -> Result<Pack, Flaw> {
        match (self.unwrap(bytes)?, key) {
            ((VERSION, body), None) => decompress(body),
            ((VERSION_ENCRYPTED, body), Some(key)) if let Some(body) = key.decrypt(self, body) => {
                decompress(&body)
            }
            (_, Some(_)) => Err(damaged("it is not as the backup's key encrypted it")),
            (_, None) => Err(damaged("it is encrypted, and its backup is not")),
        }
    }

    /// As far as can be told with no key.
    pub fn check_pack(&self, bytes: &[u8]) -> Result<(), Flaw> {
        match self.unwrap(bytes)? {
            (VERSION, body) => decompress::<Pack>(body).map(drop),
            _ => Ok(()),
        }
    }

    fn wrap(&self, version: u8, body: &[u8]) -> Bytes {
        [&MAGIC[..], &[version], self.checksum(version, body).as_bytes(), body].concat().into()
    }

    fn unwrap<'a>(&self, bytes: &'a [u8]) -> Result<(u8, &'a [u8]), Flaw> {
        let (header, body) = bytes.split_at_checked(HEADER_SIZE).ok_or_else(|| damaged("it is too short"))?;
        let Some((&version, checksum)) = header.strip_prefix(MAGIC).and_then(<[u8]>::split_first) else {
            return Err(damaged("it does not begin as a backup's file does"));
        };
        if self.checksum(version, body) != *checksum {
            return Err(damaged("its checksum is wrong"));
        }
        if matches!(version, VERSION | VERSION_ENCRYPTED) {
            Ok((version, body))
        } else {
            Err(Flaw::Version(version))
        }
    }

    /// It covers the path, so that no file can pass for another.
    fn checksum(&self, version: u8, body: &[u8]) -> blake3::Hash {
        blake3::Hasher::new()
            .update(self.to_string().as_bytes())
            .update(&[0, version])
            .update(body)
            .finalize()
    }
}

impl fmt::Display for File {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Manifest(name) => write!(out, "{MANIFESTS}/{name}"),
            Self::Increment(id) => write!(out, "{INCREMENTS}/{id}"),
            Self::Index(id) => write!(out, "{DATA}/{id}/index"),
            Self::Pack(id, number) => write!(out, "{DATA}/{id}/{number:08}"),
            Self::Tombstone(id) => write!(out, "{TOMBSTONES}/{id}"),
            Self::Child(id, number) => write!(out, "{DATA}/{id}/child-{number}"),
            Self::Lengths(id) => write!(out, "{DATA}/{id}/lengths"),
            Self::Outcome(id) => write!(out, "{DATA}/{id}/outcome"),
            Self::Marker => write!(out, "{INCREMENTS}/{MARKER}"),
            Self::Entry(disk, id) => write!(out, "{disk}/{id}"),
            Self::AllEntered => write!(out, "{BY_NAME}/{ALL_ENTERED}"),
            Self::Seen(disk) => write!(out, "{BY_ID}/{SEEN}{disk}"),
            Self::AllSeen => write!(out, "{BY_ID}/{ALL_SEEN}"),
        }
    }
}

#[derive(Debug)]
pub enum Flaw {
    Damaged(String),
    Version(u8),
}

fn damaged(why: &str) -> Flaw {
    Flaw::Damaged(why.into())
}

fn compress(contents: &impl Contents) -> Vec<u8> {
    zstd::bulk::compress(&contents.encode(), COMPRESSION_LEVEL).expect("zstd takes any bytes")
}

fn decompress<T: Contents>(body: &[u8]) -> Result<T, Flaw> {
    let plain = zstd::stream::decode_all(body).map_err(|error| Flaw::Damaged(error.to_string()))?;
    T::decode(plain.into()).ok_or_else(|| damaged("its contents are impossible"))
}

/// What a file holds, before it is compressed.
pub trait Contents: Sized + Send + 'static {
    fn encode(&self) -> Vec<u8>;
    fn decode(bytes: Bytes) -> Option<Self>;

    fn version(&self) -> u8 {
        VERSION
    }
}

/// All that a manifest's file holds. Release 0.2.0 wrote only the first field, and 0.3.0 three.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Backup {
    #[serde(flatten)]
    pub manifest: Manifest,
    /// Unset if the command or the node was of release 0.2.0.
    pub(crate) origin: Option<BackupOrigin>,
    /// The increments whose snapshots were on the disk before this one's. Set exactly if it gets a [`File::Outcome`].
    pub(crate) follows: Option<Vec<Id>>,
    /// Set if it is encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) signature: Option<Signature>,
    /// The name that it was made with, if a prune has had to give it its spare one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) first_name: Option<String>,
    /// Set if a schedule made it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub(crate) run: Option<Run>,
}

/// What the snapshots and backups that a schedule takes of a VM at one instant have in common.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Run {
    /// Its id.
    pub schedule: u64,
    /// When its period began, in seconds since 1970 by the runner's clock.
    pub period: u64,
    /// How many periods have had a run of the VM.
    pub serial: u64,
    pub disks: u64,
    /// A hash of which disks it is of. They take a name all together, so snapshots that agree on all of the above and
    /// this are of one instant.
    pub vm: u32,
    /// A hash of its very snapshots, since a name can be taken again once they have gone. Only backups have it.
    pub instant: u32,
}

/// Says that a key's holder wrote something.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature {
    pub key_id: String,
    pub tag: String,
}

/// What a backup is called if its manifest has to be put back, and another has taken its name.
pub fn spare_name(name: &str, id: Id) -> String {
    format!("{name:.NAME_STEM_MAX$}-{id}")
}

impl Backup {
    /// Unset if it isn't encrypted.
    pub fn key_id(&self) -> Option<&str> {
        self.signature.as_ref().map(|it| &*it.key_id)
    }

    pub(crate) fn has_own_name(&self) -> bool {
        self.first_name.as_ref().is_none_or(|first| spare_name(first, self.id()) == self.name())
    }

    /// All that a restore goes by. It has the first name, since a prune gives the spare one without the key.
    pub(crate) fn signed_part(&self) -> Vec<u8> {
        let name = self.first_name.as_ref().unwrap_or(&self.manifest.name).clone();
        to_json(&(MANIFESTS, Manifest { name, ..self.manifest.clone() }))
    }

    pub fn name(&self) -> &str {
        &self.manifest.name
    }

    pub(crate) fn id(&self) -> Id {
        self.manifest.increment
    }
}

/// Which disk a backup is of, and where in that disk's history.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BackupOrigin {
    /// Names the cluster, the disk and the branch of its log.
    pub history_id: String,
    /// Of its snapshot, in that log.
    pub position: u64,
}

/// What a restore needs to know of a finished backup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    pub name: String,
    pub disk: String,
    /// Seconds since 1970, at its snapshot.
    pub created: u64,
    /// Milliseconds since 1970, by the command's clock. Like `created`, it orders only listings.
    pub finished_ms: u64,
    pub size: u64,
    pub settings: Settings,
    pub(crate) increment: Id,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    pub iops: Option<u64>,
    pub bytes_per_second: Option<u64>,
    pub burst_seconds: u32,
    pub waits_in_outage: bool,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub labels: BTreeMap<String, String>,
}

impl Settings {
    pub(crate) fn of(disk: &DiskDetails) -> Self {
        let Limits { iops, bytes_per_second, burst_seconds } = disk.limits;
        let waits_in_outage = disk.outage == OutagePolicy::Wait;
        let mut labels = disk.labels.clone();
        // A restore couldn't set those.
        labels.retain(|key, _| !key.starts_with(DELETED_LABEL));
        Self { iops, bytes_per_second, burst_seconds, waits_in_outage, labels }
    }

    pub(crate) fn limits(&self) -> Limits {
        Limits { iops: self.iops, bytes_per_second: self.bytes_per_second, burst_seconds: self.burst_seconds }
    }
}

/// An increment's record. It is written first, which keeps a prune from freeing what the increment builds on.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Increment {
    pub parent: Option<Id>,
    /// One more than its parent's, or one.
    pub depth: u64,
    pub size: u64,
    /// The name that it was to be given.
    pub backup: String,
    /// The `content_id` of the snapshot that it is a copy of. It is empty if there is a `source`, which keeps earlier
    /// releases from building on it. So all its children are sure to have a [`File::Child`] and entries.
    pub snapshot_id: String,
    /// Unset before release 0.4.0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub source: Option<Source>,
    /// Set if it is encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signature: Option<Signature>,
}

/// The snapshot that an increment is a copy of.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub disk: String,
    /// With its cluster's.
    pub disk_id: String,
    pub snapshot: String,
    pub content_id: String,
}

impl Increment {
    /// It must be known to be of the same disk, by its id or by an id in the snapshot's name.
    pub fn is_copy_of(&self, snapshot: &SnapshotInfo) -> bool {
        match &self.source {
            Some(it) => (&it.snapshot, &it.content_id) == (&snapshot.name, &snapshot.content_id),
            None => self.snapshot_id == snapshot.content_id,
        }
    }

    pub fn key_id(&self) -> Option<&str> {
        self.signature.as_ref().map(|it| &*it.key_id)
    }

    pub fn entries(&self, id: Id) -> impl Iterator<Item = File> {
        let keys = |it: &Source| [DiskKey::Name(it.disk.clone()), DiskKey::Id(it.disk_id.clone())];
        self.source.iter().flat_map(keys).map(move |disk| File::Entry(disk, id))
    }

    pub fn signed_part(&self, id: Id, index: &Index) -> Vec<u8> {
        [to_json(&(INCREMENTS, id, self.parent, self.depth, self.size, &self.source)), index.encode()]
            .concat()
    }
}

/// The blocks in which an increment differs from its parent.
#[derive(Clone, Debug, Default)]
pub struct Index {
    pub written: Runs,
    pub zeroed: Runs,
}

impl Index {
    pub fn of(changes: &[ChangedRange]) -> Self {
        let mut index = Self::default();
        for range in changes {
            let runs = if range.zero { &mut index.zeroed } else { &mut index.written };
            runs.push(range.offset / BLOCK..range.end().div_ceil(BLOCK));
        }
        index
    }

    /// The blocks of each pack. They follow from the index alone, so whoever resumes an increment makes the same packs.
    pub fn packs(&self) -> Vec<Runs> {
        let (mut packs, mut pack, mut room) = (Vec::new(), Runs::new(), PACK_BLOCKS);
        for mut run in self.written.iter().cloned() {
            while !run.is_empty() {
                let taken = room.min(run.end - run.start);
                pack.push(run.start..run.start + taken);
                run.start += taken;
                room -= taken;
                if room == 0 {
                    packs.push(std::mem::take(&mut pack));
                    room = PACK_BLOCKS;
                }
            }
        }
        packs.extend((!pack.is_empty()).then_some(pack));
        packs
    }
}

/// Some blocks and their bytes. It lists them itself, so that a prune can drop those that nothing needs.
pub struct Pack {
    pub runs: Runs,
    pub data: Bytes,
}

impl Pack {
    /// The bytes of each of `wanted`, unless it lacks some.
    pub fn select(&self, wanted: &[Range<u64>]) -> Option<Vec<Bytes>> {
        let (mut held, mut blocks_before) = (self.runs.iter().peekable(), 0);
        let find = |run: &Range<u64>| {
            while let Some(passed) = held.next_if(|it| it.end <= run.start) {
                blocks_before += passed.end - passed.start;
            }
            let within = held.peek().filter(|it| it.start <= run.start && run.end <= it.end)?;
            let place = |block: u64| ((blocks_before + block - within.start) * BLOCK) as usize;
            Some(self.data.slice(place(run.start)..place(run.end)))
        };
        wanted.iter().map(find).collect()
    }
}

/// For each pack of an increment, a length at which it was known to be whole. At any other, it has to be read.
pub type Lengths = BTreeMap<usize, u64>;

impl Contents for Lengths {
    fn encode(&self) -> Vec<u8> {
        to_json(self)
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        from_json(&bytes)
    }
}

impl Contents for Id {
    fn encode(&self) -> Vec<u8> {
        self.to_string().into()
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        Self::parse(str::from_utf8(&bytes).ok()?)
    }
}

impl Contents for Backup {
    fn encode(&self) -> Vec<u8> {
        to_json(self)
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        from_json(&bytes)
            .filter(|it: &Self| check_size(it.manifest.size).is_ok() && check_name(&it.manifest.disk).is_ok())
    }

    fn version(&self) -> u8 {
        if self.signature.is_some() { VERSION_ENCRYPTED } else { VERSION }
    }
}

impl Contents for Increment {
    fn encode(&self) -> Vec<u8> {
        to_json(self)
    }

    fn decode(bytes: Bytes) -> Option<Self> {
        // Those names become paths.
        let has_good_names = |it: &Source| check_name(&it.disk).and(check_name(&it.disk_id)).is_ok();
        from_json(&bytes)
            .filter(|it: &Self| check_size(it.size).is_ok() && it.source.iter().all(has_good_names))
    }
}

impl Contents for Index {
    fn encode(&self) -> Vec<u8> {
        [encode_runs(&self.written), encode_runs(&self.zeroed)].concat()
    }

    fn decode(mut bytes: Bytes) -> Option<Self> {
        let index = Self { written: take_runs(&mut bytes)?, zeroed: take_runs(&mut bytes)? };
        bytes.is_empty().then_some(index)
    }
}

impl Contents for Pack {
    fn encode(&self) -> Vec<u8> {
        assert_eq!(
            count_blocks(&self.runs) * BLOCK,
            self.data.len() as u64,
            "a pack has the blocks that it lists"
        );
        [&encode_runs(&self.runs)[..], &self.data].concat()
    }

    fn decode(mut data: Bytes) -> Option<Self> {
        let runs = take_runs(&mut data)?;
        (count_blocks(&runs) * BLOCK == data.len() as u64).then_some(Self { runs, data })
    }
}

fn to_json(value: &impl Serialize) -> Vec<u8> {
    serde_json::to_vec(value).expect("it has only string keys")
}

fn from_json<T: DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    serde_json::from_slice(bytes).ok()
}

/// Their count, and then for each the gap before it and its length. All are LEB128.
fn encode_runs(runs: &[Range<u64>]) -> Vec<u8> {
    let mut end = 0;
    let pairs =
        runs.iter().map(|run| (run.start - std::mem::replace(&mut end, run.end), run.end - run.start));
    postcard::to_stdvec(&Vec::from_iter(pairs)).expect("numbers can be encoded")
}

fn take_runs(bytes: &mut Bytes) -> Option<Runs> {
    let (pairs, rest) = postcard::take_from_bytes::<Vec<(u64, u64)>>(bytes).ok()?;
    *bytes = bytes.slice_ref(rest);
    let mut end = 0u64;
    let run = |(gap, length): (u64, u64)| {
        let start = end.checked_add(gap)?;
        end = start.checked_add(length)?;
        (length > 0 && end <= DISK_SIZE_MAX / BLOCK).then_some(start..end)
    };
    pairs.into_iter().map(run).collect()
}
