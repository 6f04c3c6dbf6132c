//! A machine's drive, and the faults that a test can give it.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::Folder;

use crate::Random;
use crate::contents::{Contents, Edit, PAGE, SECTOR};
use crate::directory::{Directory, Names, Renaming};
use crate::executor::{Executor, Group};
use crate::folder::{Lock, Mount};
use crate::inode::{Inode, SharedInode};

const CAPACITY: u64 = 1 << 40;
const LATENCY: RangeInclusive<Duration> = Duration::from_micros(20)..=Duration::from_micros(300);
const BYTES_PER_SECOND: u64 = 2 << 30;

/// How an operation that was under way comes to its end.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Ending {
    Completed,
    /// Its process died, after it had begun to take effect.
    Interrupted,
}

type Operation = Box<dyn FnOnce(Ending)>;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DriveCounters {
    pub bytes_read: u64,
    pub bytes_written: u64,
    /// Those of them that were a keeper's pattern for unused space.
    pub bytes_blanked: u64,
    pub syncs: u64,
}

/// How a file system that copies on writing takes an overwrite.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Overwrites {
    #[default]
    Taken,
    /// It works, but the folder [is exhausted](Folder::is_exhausted).
    OutOfTheReserve,
    /// It finds the drive full, perhaps after a part has been written.
    Refused,
}

pub(crate) struct Device {
    pub executor: Rc<Executor>,
    pub directory: RefCell<Directory>,
    /// If it has a data directory, the drive with that one's anchor.
    anchor: Option<Drive>,
    pub counters: RefCell<DriveCounters>,
    pub has_page_cache: Cell<bool>,
    pub failing_reads: Cell<f64>,
    /// Files whose names start with this are exempt from `failing_reads`.
    pub readable_prefix: Cell<Option<&'static str>>,
    pub garbled_reads: Cell<f64>,
    pub blank_reads: Cell<bool>,
    /// The files whose uncached reads don't end for now.
    pub held_reads: RefCell<Vec<SharedInode>>,
    pub reads_released: kelpie_env::Signal,
    pub bad_sectors: RefCell<Vec<(SharedInode, u64)>>,
    pub failing_writes: Cell<f64>,
    pub failing_syncs: Cell<f64>,
    pub stale_free_space: Cell<Option<u64>>,
    pub overwrites: Cell<Overwrites>,
    /// Of whoever opened it last.
    lock: RefCell<Weak<Lock>>,
    capacity: Cell<u64>,
    /// The most that another program's files take, and the source of their sizes.
    neighbour: RefCell<Option<(u64, Random)>>,
    latency: RefCell<RangeInclusive<Duration>>,
    bytes_per_second: Cell<u64>,
    /// The least that an operation keeps the drive to itself, in nanoseconds.
    operation_time: Cell<u64>,
    busy_until: Cell<u64>,
    /// While it is frozen, the operations that would have ended.
    frozen: RefCell<Option<Vec<u64>>>,
    /// Whether the next sync is to hang, and the one that does.
    pub loses_a_sync: Cell<bool>,
    lost: Cell<Option<u64>>,
    /// Oldest first, each with the time at which it began.
    under_way: RefCell<BTreeMap<u64, (u64, Operation)>>,
}

impl Device {
    fn used_space(&self) -> u64 {
        let directory = self.directory.borrow();
        directory.cached.values().map(|inode| inode.borrow().cached.space()).sum()
    }

    fn neighbours_space(&self) -> u64 {
        self.neighbour.borrow().as_ref().map_or(0, |(most, random)| most / 2 * random.below(3))
    }

    pub fn free_space(&self) -> u64 {
        match self.overwrites.get() {
            Overwrites::Taken => {
                self.capacity.get().saturating_sub(self.used_space() + self.neighbours_space())
            }
            Overwrites::OutOfTheReserve | Overwrites::Refused => 0,
        }
    }

    pub fn chance_of_failing_to_read(&self, inode: &SharedInode) -> f64 {
        let is_exempt = self.readable_prefix.get().is_some_and(|prefix| {
            let files = &self.directory.borrow().cached;
            files.iter().any(|(name, file)| name.starts_with(prefix) && Rc::ptr_eq(file, inode))
        });
        if is_exempt { 0.0 } else { self.failing_reads.get() }
    }

    pub fn oldest_operation(&self) -> Duration {
        let began = self.under_way.borrow().values().next().map(|&(began, _)| began);
        Duration::from_nanos(began.map_or(0, |began| self.executor.now() - began))
    }

    /// Transfers take turns, and a random latency on top lets them finish out of order.
    pub fn start(self: &Rc<Self>, bytes: u64, operation: impl FnOnce(Ending) + 'static) {
        let (executor, device) = (&self.executor, self.clone());
        let transfer = (bytes * 1_000_000_000 / self.bytes_per_second.get()).max(self.operation_time.get());
        self.busy_until.set(self.busy_until.get().max(executor.now()) + transfer);
        let queueing = Duration::from_nanos(self.busy_until.get() - executor.now());
        let id = executor.serial();
        self.under_way.borrow_mut().insert(id, (executor.now(), Box::new(operation)));
        executor.after(queueing + executor.random.duration(&self.latency.borrow()), move || device.end(id));
    }

    /// Says that the operation which was started last is a sync.
    pub fn note_sync(&self) {
        if self.loses_a_sync.take() {
            self.lost.set(self.under_way.borrow().keys().next_back().copied());
        }
    }

    fn end(&self, id: u64) {
        if self.lost.get() == Some(id) {
            return;
        }
        if let Some(held) = &mut *self.frozen.borrow_mut() {
            return held.push(id);
        }
        let Some((_, operation)) = self.under_way.borrow_mut().remove(&id) else { return };
        operation(Ending::Completed);
    }
}

/// A copy of a folder's files, as `cp` would have seen them, each with its times of birth and of change. That of a data
/// directory has its host's anchor too.
#[derive(Clone, Default)]
pub struct DriveImage(BTreeMap<String, (Contents, Times)>, Option<Rc<DriveImage>>);

type Times = (u64, u64);

impl DriveImage {
    /// Without the anchor, which then stays as it is when this is put back.
    pub fn volume_alone(&self) -> Self {
        Self(self.0.clone(), None)
    }
}

/// A handle on a drive that holds one folder. It starts empty and healthy, with room for 1 TiB.
#[derive(Clone)]
pub struct Drive(Rc<Device>);

impl Drive {
    pub(crate) fn new(executor: Rc<Executor>) -> Self {
        Self::beside(executor, None)
    }

    pub(crate) fn beside(executor: Rc<Executor>, anchor: Option<Drive>) -> Self {
        Self(Rc::new(Device {
            executor,
            anchor,
            directory: RefCell::default(),
            counters: RefCell::default(),
            has_page_cache: Cell::default(),
            failing_reads: Cell::default(),
            readable_prefix: Cell::default(),
            garbled_reads: Cell::default(),
            blank_reads: Cell::default(),
            overwrites: Cell::default(),
            held_reads: RefCell::default(),
            reads_released: Default::default(),
            bad_sectors: RefCell::default(),
            failing_writes: Cell::default(),
            failing_syncs: Cell::default(),
            stale_free_space: Cell::default(),
            lock: RefCell::default(),
            capacity: Cell::new(CAPACITY),
            neighbour: RefCell::default(),
            latency: RefCell::new(LATENCY),
            bytes_per_second: Cell::new(BYTES_PER_SECOND),
            operation_time: Cell::default(),
            busy_until: Cell::default(),
            frozen: RefCell::default(),
            loses_a_sync: Cell::default(),
            lost: Cell::default(),
            under_way: RefCell::default(),
        }))
    }

    pub(crate) fn folder(&self, owner: Rc<Group>) -> Rc<dyn Folder> {
        let lock = Rc::new(Lock::new(owner));
        self.0.lock.replace(Rc::downgrade(&lock));
        Rc::new(Mount { device: self.0.clone(), lock })
    }

    pub(crate) fn is_in_use_by(&self, process: &Rc<Group>) -> bool {
        self.0.lock.borrow().upgrade().is_some_and(|lock| Rc::ptr_eq(&lock.owner, process))
    }

    /// Whether a process that is alive has it open.
    pub fn is_open(&self) -> bool {
        self.0.lock.borrow().upgrade().is_some_and(|lock| lock.owner.is_alive())
    }

    pub(crate) fn abandon_operations(&self) {
        self.0.busy_until.set(0);
        for (_, operation) in self.0.under_way.take().into_values() {
            if self.0.executor.random.chance(0.6) {
                operation(Ending::Interrupted);
            }
        }
    }

    /// What a reboot does to the pages that are clean.
    pub(crate) fn empty_page_cache(&self) {
        self.0.directory.borrow().cached.values().for_each(|inode| inode.borrow_mut().evict(0..u64::MAX));
    }

    pub(crate) fn drop_unsynced(&self) {
        let directory = &mut *self.0.directory.borrow_mut();
        directory.lose_cache(|| false);
        directory.cached.values().for_each(|inode| inode.borrow_mut().drop_cache());
    }

    pub(crate) fn lose_power(&self) {
        let random = &self.0.executor.random;
        let directory = &mut *self.0.directory.borrow_mut();
        directory.lose_cache(|| random.chance(0.5));
        directory.cached.values().for_each(|inode| inode.borrow_mut().lose_cache(random));
    }

    /// Empties the folder. A process that runs keeps the files that it has open.
    pub fn wipe(&self) {
        self.0.directory.take().cached.values().for_each(|inode| inode.borrow_mut().is_unlinked = true);
    }

    /// Cheap: the pages are shared.
    pub fn copy(&self) -> DriveImage {
        let directory = self.0.directory.borrow();
        let files = directory.cached.iter().map(|(name, inode)| (name.clone(), inode.borrow()));
        DriveImage(
            files
                .map(|(name, inode)| (name, (inode.cached.clone(), (inode.birth_time, inode.change_time))))
                .collect(),
            self.0.anchor.as_ref().map(|anchor| Rc::new(anchor.copy())),
        )
    }

    /// Replaces the folder, durably, and leaves no sign of it on the drive, like going back to a snapshot. The host's
    /// anchor goes back too, unless the image is of the [volume alone](DriveImage::volume_alone). Kill the process first.
    pub fn restore(&self, image: &DriveImage) {
        self.replace_files(image, |_, times| times);
        self.restore_anchor(image, Self::restore);
    }

    /// The same, leaving the anchor as it is.
    pub fn restore_volume(&self, image: &DriveImage) {
        self.restore(&image.volume_alone());
    }

    fn restore_anchor(&self, image: &DriveImage, how: fn(&Self, &DriveImage)) {
        self.0.anchor.iter().zip(&image.1).for_each(|(anchor, image)| how(anchor, image));
    }

    /// The same by copying the files into an empty folder, so that they are born anew.
    pub fn restore_files(&self, image: &DriveImage) {
        self.replace_files(image, |_, _| (self.0.executor.serial(), self.0.executor.serial()));
        self.restore_anchor(image, Self::restore_files);
    }

    /// The same by copying them over those that are there, which keep their own birth times.
    pub fn restore_files_in_place(&self, image: &DriveImage) {
        let present = self.copy().0;
        self.replace_files(image, |name, _| {
            let now = self.0.executor.serial();
            (present.get(name).map_or(now, |&(_, (born, _))| born), now)
        });
        self.restore_anchor(image, Self::restore_files_in_place);
    }

    fn replace_files(&self, image: &DriveImage, times: impl Fn(&str, Times) -> Times) {
        let file = |(name, (contents, old)): (&String, &(Contents, Times))| {
            let (birth_time, change_time) = times(name, *old);
            let inode = Inode::shared(contents.clone(), birth_time);
            inode.borrow_mut().change_time = change_time;
            (name.clone(), inode)
        };
        let names: Names = image.0.iter().map(file).collect();
        self.wipe();
        self.0.directory.replace(Directory::holding(names));
    }

    /// The names, sorted.
    pub fn files(&self) -> Vec<String> {
        self.0.directory.borrow().cached.keys().cloned().collect()
    }

    pub fn read_file(&self, name: &str) -> Option<Bytes> {
        let inode = self.0.directory.borrow().cached.get(name)?.clone();
        let contents = &inode.borrow().cached;
        Some(contents.read(0, contents.size as usize))
    }

    /// Creates or replaces a file, durably, padding it with zeros to a whole number of pages.
    pub fn write_file(&self, name: &str, mut bytes: Vec<u8>) {
        bytes.resize(bytes.len().next_multiple_of(PAGE as usize), 0);
        let inode = Inode::shared(Contents::default(), self.0.executor.serial());
        inode.borrow_mut().edit(0, Edit::write(0, vec![bytes.into()]));
        inode.borrow_mut().sync_before(1);
        self.0
            .directory
            .borrow_mut()
            .change_durably(&Renaming { from: None, to: Some((name.into(), inode)) });
    }

    pub fn remove_file(&self, name: &str) {
        self.0.directory.borrow().cached.get(name).inspect(|inode| inode.borrow_mut().is_unlinked = true);
        self.0.directory.borrow_mut().change_durably(&Renaming { from: Some(name.into()), to: None });
    }

    /// Whether the page has only zeros, or the pattern that a keeper fills its files with.
    pub fn is_unused(page: &[u8]) -> bool {
        page.iter().all(|&byte| byte == 0) || page.chunks(16).all(|unit| unit.starts_with(b"unwrit\n\n"))
    }

    /// How much of each of the file's sectors isn't the stamp that a keeper's segment may have at their ends.
    fn sector_payload(name: &str, bytes: &[u8]) -> usize {
        // Its first sector has a frame, which begins with that same salt.
        let is_stamped = name.starts_with("wal-") && bytes.get(SECTOR - 8..SECTOR) == bytes.get(..8);
        if is_stamped { SECTOR - 8 } else { SECTOR }
    }

    /// Like [`read_file`](Self::read_file), but without a keeper's stamps, so that a block in its log is in one piece.
    pub fn read_payload(&self, name: &str) -> Option<Vec<u8>> {
        let bytes = self.read_file(name)?;
        let used = Self::sector_payload(name, &bytes);
        Some(Vec::from_iter(bytes.chunks(SECTOR).map(|sector| &sector[..used.min(sector.len())])).concat())
    }

    /// Where in the file the middle one of these bytes is, if its payload has them.
    pub fn find_in_payload(&self, name: &str, wanted: &[u8]) -> Option<u64> {
        let middle =
            self.read_payload(name)?.windows(wanted.len()).position(|it| it == wanted)? + wanted.len() / 2;
        let used = Self::sector_payload(name, &self.read_file(name)?);
        Some((middle / used * SECTOR + middle % used) as u64)
    }

    /// Flips a bit of a random byte that isn't zero, in a page that is in use, in a file whose name starts with `prefix`.
    /// Gives the file and the offset, unless there is no such byte.
    pub fn flip_bit(&self, prefix: &str) -> Option<(String, u64)> {
        let random = &self.0.executor.random;
        let directory = self.0.directory.borrow();
        let mut pages = Vec::new();
        for (name, inode) in directory.cached.iter().filter(|(name, _)| name.starts_with(prefix)) {
            let inode = inode.borrow();
            let used = inode.cached.pages.iter().filter(|(_, page)| !Self::is_unused(page));
            pages.extend(used.map(|(&at, _)| (name, at)));
        }
        let (name, at) = *pages.get(random.below(pages.len() as u64) as usize)?;
        let page = directory.cached[name].borrow().cached.read(at, PAGE as usize);
        let bytes: Vec<u64> = (0..PAGE).filter(|&index| page[index as usize] != 0).collect();
        let offset = at + bytes.get(random.below(bytes.len() as u64) as usize)?;
        self.flip_bit_at(name, offset);
        Some((name.clone(), offset))
    }

    pub fn flip_bit_at(&self, name: &str, offset: u64) {
        let bit = self.0.executor.random.below(8) as u8;
        self.0.directory.borrow().cached[name].borrow_mut().flip_bit(offset, bit);
    }

    /// Turns whole pages to zeros in place, so that a process that has the file open is affected too.
    pub fn zero_pages(&self, name: &str, offset: u64, length: usize) {
        let zeros = Edit::write(offset, vec![vec![0; length].into()]);
        self.0.directory.borrow().cached[name].borrow_mut().spoil(&zeros);
    }

    /// Likewise in place.
    pub fn overwrite_pages(&self, name: &str, offset: u64, bytes: Vec<u8>) {
        self.0.directory.borrow().cached[name].borrow_mut().spoil(&Edit::write(offset, vec![bytes.into()]));
    }

    /// Likewise in place.
    pub fn cut_short(&self, name: &str, size: u64) {
        self.0.directory.borrow().cached[name].borrow_mut().spoil(&Edit::Truncate(size));
    }

    /// It may be less than is used already.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.capacity.set(bytes);
        self.0.stale_free_space.take();
    }

    /// Has another program take up to this much and give it back, so that the free space may change between any two
    /// calls, until the drive is [mended](Self::mend). It draws nothing from the world's own stream.
    pub fn share_space(&self, bytes_max: u64, seed: u64) {
        self.0.neighbour.replace(Some((bytes_max, Random::new(seed))));
    }

    /// Takes all that is free. Until the capacity is next set, [`Folder::free_space`] doesn't show that.
    pub fn fill_unnoticed(&self) {
        self.0.stale_free_space.set(Some(self.0.free_space()));
        self.0.capacity.set(self.used_space());
    }

    /// Unless they are [taken](Overwrites::Taken), the drive has no free space either.
    pub fn set_overwrites(&self, overwrites: Overwrites) {
        self.0.overwrites.set(overwrites);
    }

    pub fn used_space(&self) -> u64 {
        self.0.used_space()
    }

    /// For each operation. It starts as 20 to 300 µs.
    pub fn set_latency(&self, latency: RangeInclusive<Duration>) {
        self.0.latency.replace(latency);
    }

    /// For reads and writes together. It starts as 2 GiB/s.
    pub fn set_bandwidth(&self, bytes_per_second: u64) {
        self.0.bytes_per_second.set(bytes_per_second);
    }

    /// Lets it do only this many operations a second, until it is [mended](Self::mend).
    pub fn set_operation_rate(&self, per_second: u64) {
        self.0.operation_time.set(1_000_000_000 / per_second);
    }

    /// From now on it is used as without direct I/O: whatever is written or read stays in memory until a reboot, and
    /// ordinary reads get that, whatever has become of the drive.
    pub fn use_page_cache(&self) {
        self.0.has_page_cache.set(true);
    }

    /// Makes each read fail with this chance.
    pub fn fail_reads(&self, chance: f64) {
        self.0.failing_reads.set(chance);
        self.0.readable_prefix.set(None);
    }

    /// Makes every read fail, except of files whose names start with `prefix`.
    pub fn fail_reads_except(&self, prefix: &'static str) {
        self.fail_reads(1.0);
        self.0.readable_prefix.set(Some(prefix));
    }

    /// Makes each read, with this chance, bring noise in place of some of what is stored.
    pub fn garble_reads(&self, chance: f64) {
        self.0.garbled_reads.set(chance);
    }

    /// Makes every read bring zeros.
    pub fn blank_reads(&self) {
        self.0.blank_reads.set(true);
    }

    /// Keeps uncached reads of the files that now start with `prefix` from ending, as if those were very long.
    pub fn hold_reads(&self, prefix: &str) {
        let directory = self.0.directory.borrow();
        let files = directory.cached.iter().filter(|(name, _)| name.starts_with(prefix));
        self.0.held_reads.borrow_mut().extend(files.map(|(_, inode)| inode.clone()));
    }

    /// Ends failing, garbled, blank and held reads. Bad sectors stay.
    pub fn mend_reads(&self) {
        self.0.held_reads.take();
        self.0.reads_released.notify();
        self.fail_reads(0.0);
        self.garble_reads(0.0);
        self.0.blank_reads.set(false);
    }

    /// Makes every read of this byte fail, until it is written again.
    pub fn break_sector(&self, name: &str, offset: u64) {
        self.0.bad_sectors.borrow_mut().push((self.0.directory.borrow().cached[name].clone(), offset));
    }

    /// Makes each write fail with this chance, part of the way through.
    pub fn fail_writes(&self, chance: f64) {
        self.0.failing_writes.set(chance);
    }

    /// Makes each sync fail with this chance, tearing what it should have saved. Ordinary reads still show it whole,
    /// until a reboot.
    pub fn fail_syncs(&self, chance: f64) {
        self.0.failing_syncs.set(chance);
    }

    /// Makes everything fail, even if it was frozen.
    pub fn die(&self) {
        self.mend();
        self.fail_reads(1.0);
        self.fail_writes(1.0);
        self.fail_syncs(1.0);
    }

    /// Gives back the room and the latency that it started with, and ends all failures but bad sectors.
    pub fn mend(&self) {
        self.0.frozen.take().into_iter().flatten().for_each(|id| self.0.end(id));
        self.0.loses_a_sync.set(false);
        self.0.lost.take().into_iter().for_each(|id| self.0.end(id));
        self.set_latency(LATENCY);
        self.0.operation_time.set(0);
        self.set_capacity(CAPACITY);
        self.0.neighbour.take();
        self.fail_syncs(0.0);
        self.fail_writes(0.0);
        self.mend_reads();
    }

    /// No operation ends until the drive is [mended](Self::mend).
    pub fn freeze(&self) {
        self.0.frozen.borrow_mut().get_or_insert_default();
    }

    /// The next sync of a whole file doesn't end until the drive is [mended](Self::mend), while all else goes on.
    pub fn lose_a_sync(&self) {
        self.0.loses_a_sync.set(true);
    }

    pub fn counters(&self) -> DriveCounters {
        *self.0.counters.borrow()
    }
}
