//! The one record that membership keeps in the data folder: identity, epoch and votes.
//!
//! It is written whole to two files, one after the other. So a torn write spares one copy, and so
//! does a flipped bit. Each file is: magic, checksum of the rest, format version, length, record.
//!
//! The format is the epoch's, and stands for everything in the folder. So a release that lacks it touches nothing.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, Address, Env, File, FileError, Folder, Rt, Signal, Witness};
use kelpie_epoch::Release;
use kelpie_types::{ClusterId, EpochId, EraId, History, Incarnation, NodeId, codec, crc32c};
use serde::{Deserialize, Serialize};

use crate::acceptor::Acceptor;
use crate::incarnation::{Digest, VoterMarker};
use crate::ledger::{COUNT_MAX, Ledger};
use crate::{StartError, format_9};

const MAGIC: &[u8; 8] = b"KELPIEMB";
const CHECKSUM_AT: usize = 8;
const FORMAT_AT: usize = 12;
const LENGTH_AT: usize = 16;
const HEADER: usize = 20;
const NAMES: [&str; 2] = ["member-a", "member-b"];
const RETRY_WHEN_FULL: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
pub struct Record {
    pub node: NodeId,
    pub ledger: Rc<Ledger>,
    pub acceptor: Acceptor,
    /// A node of the cluster that this one is to join, having given up its own. It is kept until then.
    pub abandoned_for: Option<Address>,
    /// The eras that it is a witness of, and has yet to get. The newest is first.
    pub invitations: Vec<EraId>,
    /// See [`History::given_up_in`].
    pub given_up_in: Vec<EpochId>,
}

impl Record {
    /// Of an empty folder.
    pub fn blank(rt: &Rt) -> Self {
        let ledger = Rc::new(Ledger::blank(ClusterId::default()));
        let (acceptor, abandoned_for, invitations, given_up_in) = Default::default();
        Self { node: NodeId(rt.random()), ledger, acceptor, abandoned_for, invitations, given_up_in }
    }

    pub fn history(&self) -> History {
        History {
            node: self.node,
            eras: self.ledger.eras.clone(),
            newest: self.ledger.number,
            given_up_in: self.given_up_in.clone(),
        }
    }
}

#[derive(Serialize, Deserialize)]
pub struct Stored {
    pub serial: u64,
    pub record: Record,
}

impl Stored {
    fn is_of_format(&self, format: u32) -> bool {
        let ledger = &self.record.ledger;
        ledger.format == if ledger.number == 0 { 0 } else { format }
    }

    fn is_possible(&self) -> bool {
        self.serial < COUNT_MAX && self.record.acceptor.is_possible(&self.record.ledger)
    }
}

pub fn frame(format: u32, payload: &[u8]) -> Bytes {
    let length = u32::try_from(payload.len()).expect("an epoch is far smaller than 4 GiB");
    let checked = [&format.to_le_bytes(), &length.to_le_bytes(), payload].concat();
    let mut bytes = [MAGIC.as_slice(), &crc32c(&checked).to_le_bytes(), &checked].concat();
    bytes.resize(bytes.len().next_multiple_of(ALIGNMENT), 0);
    bytes.into()
}

/// The format version and the payload, if the file is intact.
pub fn unframe(bytes: &[u8]) -> Option<(u32, &[u8])> {
    let word = |at: usize| Some(u32::from_le_bytes(*bytes.get(at..)?.first_chunk()?));
    let end = HEADER + word(LENGTH_AT)? as usize;
    let intact = bytes.starts_with(MAGIC) && crc32c(bytes.get(FORMAT_AT..end)?) == word(CHECKSUM_AT)?;
    intact.then_some((word(FORMAT_AT)?, bytes.get(HEADER..end)?))
}

/// What a file really holds, or nothing if it is on a bad sector. A file that may read later is an error
/// even if its twin reads now, since it may be the only one with the last promise.
pub async fn read_copy(rt: &Rt, folder: &dyn Folder, file: &dyn File) -> Result<Bytes, FileError> {
    let length = (file.size() as usize).next_multiple_of(ALIGNMENT);
    let is_good = |bytes: &Bytes| bytes.is_empty() || unframe(bytes).is_some();
    // Opening the witness may write, and a folder of another format is to be left alone.
    if let Some(bytes) = file.read_uncached(0, length).await.ok().filter(is_good) {
        return Ok(bytes);
    }
    let witness = Witness::open(rt, folder).await?;
    match witness.read_surely(file, 0, length, is_good).await {
        Err(_) if witness.has_bad_sector(file, 0, length).await => Ok(Bytes::new()),
        outcome => outcome,
    }
}

/// The newest copy, which file has it, and its format, unless none was ever saved.
pub async fn read_newest(
    rt: &Rt,
    folder: &dyn Folder,
    files: &[Rc<dyn File>; 2],
    known: u32,
) -> Result<Option<(usize, Digest, u32, Stored)>, StartError> {
    let mut copies = Vec::new();
    for (index, file) in files.iter().enumerate() {
        match unframe(&read_copy(rt, folder, &**file).await?) {
            Some((found, _)) if found > known => {
                return Err(StartError::NewerFormat { found, known });
            }
            Some((found, _)) if found < format_9::FORMAT => {
                return Err(StartError::OlderFormat { found, known });
            }
            Some((found, payload)) => {
                let stored = match found {
                    format_9::FORMAT => {
                        format_9::decode(payload).map(|(serial, record)| Stored { serial, record })
                    }
                    _ => codec::decode::<Stored>(payload).ok().filter(|stored| stored.is_of_format(found)),
                };
                let stored = stored.filter(Stored::is_possible);
                copies.extend(stored.map(|it| (index, Digest::of(payload), found, it)));
            }
            None => {}
        }
    }
    match copies.into_iter().max_by_key(|(.., stored)| stored.serial) {
        // The second file is touched only once the first is durable.
        None if files[1].size() > 0 => Err(StartError::Damaged),
        newest => Ok(newest),
    }
}

/// The record and its format, if the folder has one. Unlike [`Saver::open`], this makes no files in a folder that has neither.
pub async fn peek_with_format(env: &Env) -> Result<Option<(u32, Record)>, StartError> {
    let folder = &*env.folder;
    if !folder.list().await?.iter().any(|name| NAMES.contains(&name.as_str())) {
        return Ok(None);
    }
    let files = [folder.open(NAMES[0]).await?, folder.open(NAMES[1]).await?];
    Ok(read_newest(&env.rt, folder, &files, kelpie_epoch::NEWEST_FORMAT)
        .await?
        .map(|(.., format, stored)| (format, stored.record)))
}

/// Writes the record, merging requests that arrive while it is busy.
pub struct Saver {
    files: [Rc<dyn File>; 2],
    /// The file to write first: never the only one with the newest record.
    first: usize,
    /// For a record with no epoch, since its node may yet join a cluster that uses that.
    oldest_format: u32,
    stored_format: Cell<u32>,
    is_established: Cell<bool>,
    marker: VoterMarker,
    requested: Cell<u64>,
    saved: Cell<u64>,
    /// What this process saved last.
    saved_bytes: RefCell<Bytes>,
    progress: Signal,
}

impl Saver {
    /// Also gives the newest record, or a blank one.
    pub async fn open(env: &Env, release: &Release) -> Result<(Self, Record), StartError> {
        let (rt, folder) = (&env.rt, &*env.folder);
        let files = [folder.open(NAMES[0]).await?, folder.open(NAMES[1]).await?];
        folder.sync().await?;
        let (first, serial, found, record) =
            match read_newest(rt, folder, &files, release.newest_format).await? {
                Some((index, digest, _, Stored { serial, record })) => {
                    // After a kill the newest copy may exist only in the page cache.
                    files[index].sync().await?;
                    (1 - index, serial, Some(digest), record.converted_for(release))
                }
                None => (0, 0, None, Record::blank(rt)),
            };
        let (requested, saved) = (Cell::new(serial), Cell::new(serial));
        let marker = VoterMarker::open(env, record.node, found);
        let (oldest_format, stored_format) = (release.oldest_format, Cell::new(record.ledger.format));
        Ok((
            Self {
                files,
                first,
                oldest_format,
                stored_format,
                is_established: Cell::new(record.ledger.is_established),
                marker,
                requested,
                saved,
                saved_bytes: RefCell::default(),
                progress: Signal::default(),
            },
            record,
        ))
    }

    /// Leaves the folder with no record.
    pub async fn erase(folder: &dyn Folder) -> Result<(), FileError> {
        for name in folder.list().await?.iter().filter(|name| NAMES.contains(&name.as_str())) {
            folder.remove(name).await?;
        }
        folder.sync().await
    }

    fn in_order(&self) -> [&dyn File; 2] {
        [&*self.files[self.first], &*self.files[1 - self.first]]
    }

    /// Gives the bytes to write, once the marker expects them.
    fn begin_write(&self, record: Record) -> Bytes {
        let format = record.ledger.format.max(self.oldest_format);
        let payload = codec::encode(&Stored { serial: self.requested.get(), record });
        self.marker.begin_write(Digest::of(&payload));
        frame(format, &payload)
    }

    /// It lasts from process to process, for as long as the folder is seen to have lost no record.
    pub fn incarnation(&self) -> Incarnation {
        self.marker.incarnation()
    }

    /// Whether this process found that the folder lacks the record that the last one synced.
    pub fn found_rollback(&self) -> bool {
        self.marker.found_rollback
    }

    /// Whether this process found the very record that the last one synced.
    pub fn is_proven_by_marker(&self) -> bool {
        self.marker.is_proven
    }

    /// Of the newest record that is durable.
    pub fn serial(&self) -> u64 {
        self.saved.get()
    }

    /// Gives later records higher serials than this. Only for use before the first write.
    pub fn continue_after(&self, serial: u64) {
        self.requested.update(|requested| requested.max(serial));
    }

    /// The newest record that is durable, as its files have it, with its serial. Only for use after the first write.
    pub fn last_saved(&self) -> (u64, Bytes) {
        (self.saved.get(), self.saved_bytes.borrow().clone())
    }

    pub async fn until_saved_after(&self, serial: u64) {
        self.progress.until(|| (self.saved.get() > serial).then_some(())).await;
    }

    /// Writes both copies. Only for use before [`run`](Self::run).
    pub async fn write(&self, record: Record) -> Result<(), FileError> {
        self.request();
        // The record may be the anchor's, and later than the one that was found.
        self.stored_format.set(record.ledger.format);
        self.is_established.set(record.ledger.is_established);
        let bytes = self.begin_write(record);
        for file in self.in_order() {
            file.write_synced(0, vec![bytes.clone()]).await?;
        }
        self.marker.end_write();
        self.saved.set(self.requested.get());
        self.saved_bytes.replace(bytes);
        Ok(())
    }

    /// Of the newest epoch that is durable.
    pub fn stored_format(&self) -> u32 {
        self.stored_format.get()
    }

    /// Whether that epoch's cluster has had three hosts.
    pub fn is_established(&self) -> bool {
        self.is_established.get()
    }

    /// Says that the record has changed.
    pub fn request(&self) {
        self.requested.set(self.requested.get() + 1);
        self.progress.notify();
    }

    /// A read that fails by chance, or meets a write, costs only a needless save.
    pub async fn scrub(&self) {
        for file in &self.files {
            let read = file.read_uncached(0, (file.size() as usize).next_multiple_of(ALIGNMENT)).await;
            if !read.is_ok_and(|bytes| unframe(&bytes).is_some()) {
                return self.request();
            }
        }
    }

    pub fn is_busy(&self) -> bool {
        self.saved.get() < self.requested.get()
    }

    /// Waits until all that was requested so far is durable.
    pub async fn settled(&self) {
        let wanted = self.requested.get();
        self.progress.until(|| (self.saved.get() >= wanted).then_some(())).await;
    }

    /// `on_saved` runs before anybody who waits for the save does.
    pub async fn run(&self, rt: &Rt, current: impl Fn() -> Record, on_saved: impl AsyncFn(&History)) {
        loop {
            self.progress.until(|| (self.requested.get() > self.saved.get()).then_some(())).await;
            let record = current();
            let (format, is_established) = (record.ledger.format, record.ledger.is_established);
            let (serial, history, bytes) = (self.requested.get(), record.history(), self.begin_write(record));
            for file in self.in_order() {
                while let Err(error) = file.write_synced(0, vec![bytes.clone()]).await {
                    match error {
                        FileError::Full => rt.sleep(RETRY_WHEN_FULL).await,
                        FileError::Failed(_) => rt.halt(&format!("can't store the epoch: {error}")).await,
                    }
                }
                self.marker.end_write();
                self.stored_format.set(format);
                self.is_established.set(is_established);
                on_saved(&history).await;
                self.saved.set(serial);
                self.saved_bytes.replace(bytes.clone());
                self.progress.notify();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_env::{Lane, Local, Message, NetError, Network};
    use kelpie_epoch::{NEWEST_FORMAT as FORMAT, OLDEST_FORMAT};

    use super::*;
    use crate::{Config, Contents};

    #[test]
    fn any_other_format_is_refused_and_left_alone() {
        let newer = StartError::NewerFormat { found: FORMAT + 1, known: FORMAT };
        for (format, refusal) in
            [(FORMAT + 1, newer), (1, StartError::OlderFormat { found: 1, known: FORMAT })]
        {
            let world = kelpie_sim_env::World::new(1);
            let machine = world.machine("a:1");
            machine.drive().write_file(NAMES[0], frame(format, b"anything").to_vec());
            assert_eq!(world.run(Saver::open(&machine.boot().env(), &Release::this())).err(), Some(refusal));
            assert_eq!(machine.drive().counters().bytes_written, 0);
        }
    }

    #[test]
    fn a_record_of_format_9_is_converted_although_the_power_fails() {
        let old = frame(format_9::FORMAT, &format_9::tests::sample(5, &[], 6).0);
        let interruptions = (0..100).filter(|&seed| {
            let world = kelpie_sim_env::World::new(seed);
            let machine = world.machine("a:1");
            NAMES.iter().for_each(|name| machine.drive().write_file(name, old.to_vec()));
            let convert = || {
                let process = machine.boot();
                process.clone().spawn(async move {
                    let (saver, record) =
                        Saver::open(&process.env(), &Release::this()).await.expect("it opens");
                    let found = (record.node, record.ledger.number, record.acceptor.accepted.is_some());
                    saver.write(record).await.map(|()| found)
                })
            };
            let formats = || NAMES.map(|name| Some(unframe(&machine.drive().read_file(name)?)?.0));
            drop(convert());
            world.run_for(Duration::from_micros(seed * seed / 2));
            machine.power_cut();
            let was_halfway = formats()[0] != formats()[1];
            assert_eq!(world.run(convert()), Some(Ok((NodeId(3), 5, true))), "seed {seed}");
            assert_eq!(formats(), [Some(OLDEST_FORMAT); 2], "seed {seed}");
            was_halfway
        });
        assert!(interruptions.count() > 0, "no cut came between the two copies");
    }

    struct OldRelease;

    impl Network for OldRelease {
        fn call(&self, _: &Address, _: Lane, _: Message) -> Local<'static, Result<Bytes, NetError>> {
            Box::pin(async { Err(NetError::WrongProtocol) })
        }
    }

    #[test]
    fn a_folder_of_format_9_is_left_alone_until_the_old_release_has_stopped() {
        let world = kelpie_sim_env::World::new(1);
        let machine = world.machine("a:1");
        let old = frame(format_9::FORMAT, &format_9::tests::sample(5, &[], 6).0);
        NAMES.iter().for_each(|name| machine.drive().write_file(name, old.to_vec()));
        let (logs_label, store_label, logs_epoch, store_epoch) = Default::default();
        let contents = Contents {
            has_logs: true,
            has_store: true,
            label: Ok(None),
            logs_label,
            store_label,
            logs_epoch,
            store_epoch,
        };
        let config = Config {
            name: "n3".into(),
            address: "a:1".into(),
            nbd_addresses: Default::default(),
            host: "h3".into(),
            host_is_default: false,
            rack: String::new(),
            weight: 1,
            join: Vec::new(),
            bootstrap: false,
            convert: true,
            repair_after: Duration::MAX,
            trust_drives: false,
            gateway_only: false,
            release: Release::this(),
        };
        let env = machine.boot().env();
        let refusal =
            world.run(contents.check(&Env { network: Rc::new(OldRelease), ..env.clone() }, &config));
        assert!(matches!(refusal, Err(StartError::WrongProtocol { .. })), "{refusal:?}");
        assert_eq!(machine.drive().counters().bytes_written, 0);
        assert!(world.run(contents.check(&env, &config)).is_ok());
        let unasked = world.run(contents.check(&env, &Config { convert: false, ..config }));
        assert_eq!(unasked, Err(StartError::NotConverted { found: 9 }));
    }

    #[test]
    fn every_flipped_bit_is_noticed() {
        let good = frame(FORMAT, b"record");
        assert_eq!(unframe(&good), Some((FORMAT, b"record".as_slice())));
        for bit in 0..(HEADER + 6) * 8 {
            let mut bad = good.to_vec();
            bad[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unframe(&bad), None, "bit {bit}");
        }
    }
}
