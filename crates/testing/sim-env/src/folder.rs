//! A drive as one process sees it. Each operation takes effect at the moment that it completes.

use std::cell::{OnceCell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{File, FileError, Folder, Local};

use crate::Random;
use crate::contents::{Contents, Edit, PAGE, SECTOR};
use crate::directory::Renaming;
use crate::drive::{Device, Ending, Overwrites};
use crate::executor::Group;
use crate::inode::{Inode, SharedInode};
use crate::promise::Promise;

type Outcome<T> = Local<'static, Result<T, FileError>>;

#[derive(Clone)]
pub(crate) struct Mount {
    pub device: Rc<Device>,
    pub lock: Rc<Lock>,
}

/// Shared by a folder, its files and their operations, as a real folder's lock is.
pub(crate) struct Lock {
    pub owner: Rc<Group>,
    open: RefCell<Vec<Weak<Opened>>>,
}

impl Lock {
    pub fn new(owner: Rc<Group>) -> Self {
        Self { owner, open: RefCell::default() }
    }

    fn check_names(&self) -> Result<(), FileError> {
        let mut open = self.open.borrow_mut();
        open.retain(|opened| opened.strong_count() > 0);
        open.iter().filter_map(Weak::upgrade).try_for_each(|opened| opened.check_linked())
    }
}

impl Mount {
    fn start(&self, bytes: u64, operation: impl FnOnce(Ending) + 'static) {
        if self.lock.owner.is_alive() {
            self.device.start(bytes, operation);
        }
    }

    fn perform<T: 'static>(
        &self,
        bytes: u64,
        effect: impl FnOnce(&Self, Ending) -> Result<T, FileError> + 'static,
    ) -> Outcome<T> {
        let (mount, (promise, outcome)) = (self.clone(), Promise::new());
        self.start(bytes, move |ending| {
            let result = effect(&mount, ending);
            if ending == Ending::Completed {
                promise.keep(result);
            }
        });
        outcome
    }

    fn fault(&self, chance: f64) -> Result<(), FileError> {
        match self.device.executor.random.chance(chance) {
            true => Err(FileError::Failed("input/output error".into())),
            false => Ok(()),
        }
    }

    fn find(&self, name: &str) -> Result<SharedInode, FileError> {
        let inode = self.device.directory.borrow().cached.get(name).cloned();
        inode.ok_or_else(|| FileError::Failed(format!("{name}: no such file")))
    }

    fn change(&self, renaming: Renaming) {
        self.device.directory.borrow_mut().change(self.device.executor.serial(), renaming);
    }

    fn read(&self, inode: &SharedInode, range: Range<u64>) -> Result<Bytes, FileError> {
        let bytes =
            inode.borrow().read_through_cache(range.clone(), || self.read_drive(inode, range.clone()))?;
        if self.device.has_page_cache.get() {
            inode.borrow_mut().remember(range.start, &bytes);
        }
        Ok(bytes)
    }

    fn read_drive(&self, inode: &SharedInode, range: Range<u64>) -> Result<Bytes, FileError> {
        let (device, length) = (&self.device, (range.end - range.start) as usize);
        self.fault(device.chance_of_failing_to_read(inode))?;
        device.counters.borrow_mut().bytes_read += length as u64;
        if device.bad_sectors.borrow().iter().any(|(file, at)| Rc::ptr_eq(file, inode) && range.contains(at))
        {
            return Err(FileError::Failed("a bad sector".into()));
        }
        if device.blank_reads.get() {
            return Ok(vec![0; length].into());
        }
        let (stored, random) = (inode.borrow().cached.read(range.start, length), &device.executor.random);
        let is_garbled = length > 0 && random.chance(device.garbled_reads.get());
        Ok(if is_garbled { garble(&stored, random) } else { stored })
    }

    fn edit(&self, inode: &SharedInode, mut edit: Edit, ending: Ending) -> Result<(), FileError> {
        let executor = &self.device.executor;
        let claim = edit.claim();
        let needed = claim.end - claim.start - inode.borrow().cached.space_within(claim.clone());
        if needed > 0 && needed > self.device.free_space() {
            return Err(FileError::Full);
        }
        let result = match (&edit, self.device.overwrites.get()) {
            (Edit::Write(..), Overwrites::Refused) => Err(FileError::Full),
            _ => self.fault(self.device.failing_writes.get()),
        };
        if result.is_err() || (ending == Ending::Interrupted && executor.random.chance(0.3)) {
            edit = edit.cut_short(&executor.random);
        }
        let written = if let Edit::Write(range, _) = &edit { range.clone() } else { 0..0 };
        self.device.counters.borrow_mut().bytes_written += written.end - written.start;
        if let Edit::Write(_, pages) = &edit
            && pages.values().next().is_some_and(|page| crate::Drive::is_unused(page))
        {
            self.device.counters.borrow_mut().bytes_blanked += written.end - written.start;
        }
        inode.borrow_mut().edit(executor.serial(), edit);
        if self.device.has_page_cache.get() {
            inode.borrow_mut().make_resident(written);
        }
        result
    }

    fn sync_by(&self, opened: &Opened, sync: impl FnOnce(&mut Inode)) -> Result<(), FileError> {
        self.device.counters.borrow_mut().syncs += 1;
        match self.fault(self.device.failing_syncs.get()) {
            Ok(()) => sync(&mut opened.inode.borrow_mut()),
            Err(error) => {
                opened.inode.borrow_mut().fail_sync(&self.device.executor.random);
                opened.sync_failure.get_or_init(|| error);
            }
        }
        opened.sync_failure.get().cloned().map_or_else(|| opened.check_linked(), Err)
    }
}

/// Puts noise over some sectors, often the first: what is stored is mostly near the start of a file, and of a page.
fn garble(stored: &[u8], random: &Random) -> Bytes {
    let start = (random.below(2) * random.below((stored.len() / SECTOR) as u64)) as usize * SECTOR;
    let end = stored.len().min(start + (SECTOR << random.below(8)));
    [&stored[..start], &random.bytes(end - start)[..], &stored[end..]].concat().into()
}

impl Folder for Mount {
    fn open(&self, name: &str) -> Outcome<Rc<dyn File>> {
        let name = name.to_owned();
        self.perform(0, move |mount, _| {
            let inode = mount.find(&name).or_else(|_| {
                mount.lock.check_names()?;
                let inode = Inode::shared(Contents::default(), mount.device.executor.serial());
                mount.change(Renaming { from: None, to: Some((name, inode.clone())) });
                Ok(inode)
            })?;
            let opened = Rc::new(Opened { inode, sync_failure: OnceCell::new() });
            mount.lock.open.borrow_mut().push(Rc::downgrade(&opened));
            Ok(Rc::new(OpenFile { mount: mount.clone(), opened }) as Rc<dyn File>)
        })
    }

    fn list(&self) -> Outcome<Vec<String>> {
        self.perform(0, |mount, _| Ok(mount.device.directory.borrow().cached.keys().cloned().collect()))
    }

    /// Inodes are in memory, so it doesn't wait for the drive.
    fn change_times(&self, prefix: &str) -> Outcome<Vec<(String, u64)>> {
        let directory = self.device.directory.borrow();
        let files = directory.cached.iter().filter(|(name, _)| name.starts_with(prefix));
        let times = files.map(|(name, inode)| (name.clone(), inode.borrow().change_time)).collect();
        Box::pin(std::future::ready(Ok(times)))
    }

    fn remove(&self, name: &str) -> Outcome<()> {
        let name = name.to_owned();
        self.perform(0, move |mount, _| {
            mount.find(&name).map(|_| mount.change(Renaming { from: Some(name), to: None }))
        })
    }

    fn rename(&self, from: &str, to: &str) -> Outcome<()> {
        let (from, to) = (from.to_owned(), to.to_owned());
        self.perform(0, move |mount, _| {
            mount.find(&from).map(|inode| mount.change(Renaming { from: Some(from), to: Some((to, inode)) }))
        })
    }

    fn sync(&self) -> Outcome<()> {
        let serial = self.device.executor.serial();
        self.perform(0, move |mount, _| {
            mount.fault(mount.device.failing_syncs.get())?;
            mount.device.directory.borrow_mut().sync_before(serial);
            Ok(())
        })
    }

    fn check_names(&self) -> Outcome<()> {
        Box::pin(std::future::ready(self.lock.check_names()))
    }

    fn location(&self) -> String {
        "a simulated drive".into()
    }

    fn oldest_operation(&self) -> Duration {
        self.device.oldest_operation()
    }

    fn free_space(&self) -> u64 {
        self.device.stale_free_space.get().unwrap_or_else(|| self.device.free_space())
    }

    fn is_exhausted(&self) -> bool {
        self.device.overwrites.get() != Overwrites::Taken
    }
}

struct OpenFile {
    mount: Mount,
    opened: Rc<Opened>,
}

/// Shared by an open file and its syncs.
struct Opened {
    inode: SharedInode,
    /// It may have cost any caller's writes, so all later syncs report it.
    sync_failure: OnceCell<FileError>,
}

impl Opened {
    fn check_linked(&self) -> Result<(), FileError> {
        match self.inode.borrow().is_unlinked {
            true => Err(FileError::Failed("a file was removed or replaced while it was in use".into())),
            false => Ok(()),
        }
    }
}

fn aligned(offset: u64, length: u64) -> Range<u64> {
    assert!((offset | length).is_multiple_of(PAGE), "{length} bytes at {offset} are not aligned");
    offset..offset + length
}

fn total_length(parts: &[Bytes]) -> u64 {
    parts.iter().map(|part| part.len() as u64).sum()
}

impl OpenFile {
    fn remap_sectors(&self, offset: u64, parts: &[Bytes]) {
        let written = offset..offset + total_length(parts);
        let bad_sectors = &mut *self.mount.device.bad_sectors.borrow_mut();
        bad_sectors.retain(|(file, at)| !(Rc::ptr_eq(file, &self.opened.inode) && written.contains(at)));
    }

    fn edit(&self, bytes: u64, edit: Edit) -> Outcome<()> {
        let inode = self.opened.inode.clone();
        self.mount.perform(bytes, move |mount, ending| mount.edit(&inode, edit, ending))
    }
}

impl File for OpenFile {
    fn size(&self) -> u64 {
        self.opened.inode.borrow().cached.size
    }

    fn size_uncached(&self) -> Outcome<u64> {
        Box::pin(std::future::ready(Ok(self.size())))
    }

    fn birth_time(&self) -> Option<u64> {
        Some(self.opened.inode.borrow().birth_time)
    }

    fn read(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        let (inode, range) = (self.opened.inode.clone(), aligned(offset, length as u64));
        self.mount.perform(length as u64, move |mount, _| mount.read(&inode, range))
    }

    fn read_uncached(&self, offset: u64, length: usize) -> Outcome<Bytes> {
        let (inode, range) = (self.opened.inode.clone(), aligned(offset, length as u64));
        let (device, file) = (self.mount.device.clone(), inode.clone());
        let read = self.mount.perform(length as u64, move |mount, _| {
            inode.borrow_mut().evict(range.clone());
            mount.read_drive(&inode, range)
        });
        Box::pin(async move {
            let is_held = || device.held_reads.borrow().iter().any(|held| Rc::ptr_eq(held, &file));
            device.reads_released.until(|| (!is_held()).then_some(())).await;
            read.await
        })
    }

    fn write(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.remap_sectors(offset, &parts);
        self.edit(total_length(&parts), Edit::write(offset, parts))
    }

    fn write_synced(&self, offset: u64, parts: Vec<Bytes>) -> Outcome<()> {
        self.remap_sectors(offset, &parts);
        let (mount, opened, (promise, outcome)) = (self.mount.clone(), self.opened.clone(), Promise::new());
        self.mount.start(total_length(&parts), move |ending| {
            match (mount.edit(&opened.inode, Edit::write(offset, parts), ending), ending) {
                (_, Ending::Interrupted) => {}
                (Err(error), _) => promise.keep(Err(error)),
                (Ok(()), _) => {
                    let serial = mount.device.executor.serial();
                    mount.clone().start(0, move |ending| {
                        let result = mount.sync_by(&opened, |inode| inode.sync_last_before(serial));
                        if ending == Ending::Completed {
                            promise.keep(result);
                        }
                    });
                }
            }
        });
        outcome
    }

    fn sync(&self) -> Outcome<()> {
        let (opened, serial) = (self.opened.clone(), self.mount.device.executor.serial());
        let outcome =
            self.mount.perform(0, move |mount, _| mount.sync_by(&opened, |inode| inode.sync_before(serial)));
        self.mount.device.note_sync();
        outcome
    }

    fn reserve(&self, offset: u64, length: u64) -> Outcome<()> {
        self.edit(0, Edit::Reserve(aligned(offset, length)))
    }

    fn punch(&self, offset: u64, length: u64) -> Outcome<()> {
        self.edit(0, Edit::Punch(aligned(offset, length)))
    }

    fn truncate(&self, size: u64) -> Outcome<()> {
        self.edit(0, Edit::Truncate(aligned(0, size).end))
    }
}
