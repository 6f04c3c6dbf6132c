//! The file system: what each request does to the files, before anything is synced.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use fastrand::Rng;
use libc::{EEXIST, EIO, ENOENT, ENOSPC, ENOSYS, EOPNOTSUPP, EXDEV};

use crate::faults::Faults;
use crate::fuse::{self, Outcome, ROOT, Request, pack};
use crate::inode::{Cut, Inode, Losses, PAGE, Page, Time, bytes_of};

/// What must become durable before a request is answered.
pub enum Sync {
    Whole,
    Bytes(Range<u64>),
}

pub struct Tree {
    pub faults: Faults,
    pub capacity: u64,
    pub rng: Rng,
    pub time: Time,
    inodes: BTreeMap<u64, Inode>,
    last_id: u64,
}

/// The guests of `scripts/power-cuts` begin every 64 bytes of a block with its address, and then its version.
fn is_same_block(old: &[u8], new: &[u8]) -> bool {
    let (address, version) = (&old[..8], &old[8..16]);
    let is_a_guests = address != [0; 8] && address == &old[64..72];
    is_a_guests && new.get(..8) == Some(address) && new.get(8..16) != Some(version)
}

impl Tree {
    pub fn new(capacity: u64, rng: Rng) -> Tree {
        let inodes = [(ROOT, Inode::new(String::new(), true))].into();
        Tree { faults: Faults::default(), capacity, rng, time: 0, inodes, last_id: ROOT }
    }

    pub fn perform(&mut self, request: &Request) -> Result<(Vec<u8>, Option<Sync>), i32> {
        self.time += 1;
        if request.opcode != fuse::INIT && !self.inodes.contains_key(&request.inode) {
            return Err(ENOENT);
        }
        let id = request.inode;
        let body = match request.opcode {
            fuse::WRITE => return self.write(request),
            fuse::FSYNC => return self.begin_sync(id).map(|()| (Vec::new(), Some(Sync::Whole))),
            fuse::FSYNCDIR => return self.begin("syncdir", id).map(|()| (Vec::new(), Some(Sync::Whole))),
            fuse::INIT => fuse::initialised(request),
            fuse::LOOKUP => self.entry(self.child(id, &request.name_at(0))?),
            fuse::SETATTR if request.u32_at(0) & fuse::SETS_SIZE != 0 => {
                self.truncate(id, request.u64_at(16))?
            }
            fuse::GETATTR | fuse::SETATTR => self.status(id),
            fuse::MKDIR => self.create(id, request.name_at(8), true)?,
            fuse::CREATE => [self.create(id, request.name_at(16), false)?, self.open(self.last_id)].concat(),
            fuse::UNLINK | fuse::RMDIR => self.unlink(id, request.name_at(0))?,
            fuse::LINK => self.link(request.u64_at(0), id, request.name_at(8))?,
            fuse::RENAME => self.rename(request, 8)?,
            fuse::RENAME2 => self.rename(request, 16)?,
            fuse::OPEN => self.open(id),
            fuse::RELEASE => self.release(id),
            fuse::READ => self.read(id, request.u64_at(8), request.u32_at(16).into())?,
            fuse::FALLOCATE => self.allocate(request)?,
            fuse::OPENDIR => pack(&[0], &[0, 0]),
            fuse::READDIR => self.list(id, request.u64_at(8) as usize, request.u32_at(16) as usize),
            fuse::STATFS => {
                let (all, free, page) = (self.capacity / PAGE, self.free_pages(), PAGE as u32);
                pack(&[all, free, free, 1 << 20, 1 << 20], &[page, 255, page, 0, 0, 0, 0, 0, 0, 0])
            }
            fuse::FLUSH | fuse::RELEASEDIR | fuse::ACCESS | fuse::DESTROY => Vec::new(),
            _ => return Err(ENOSYS),
        };
        Ok((body, None))
    }

    /// Ends a sync that began at `time`.
    pub fn sync(&mut self, id: u64, time: Time, sync: Sync) {
        match (self.inodes.get_mut(&id), sync) {
            (Some(inode), Sync::Whole) => inode.sync(time),
            (Some(inode), Sync::Bytes(bytes)) => inode.sync_range(time, bytes),
            (None, _) => {}
        }
    }

    pub fn cut(&mut self, cut: &Cut) -> Losses {
        let mut losses = Losses::default();
        self.inodes.values_mut().for_each(|inode| inode.cut(cut, &mut self.rng, &mut losses));
        let names: Vec<_> = self.inodes.values().flat_map(|folder| folder.seen.names.clone()).collect();
        names.into_iter().for_each(|(name, id)| self.inode(id).name = name);
        self.collect_garbage();
        losses
    }

    pub fn used_pages(&self) -> u64 {
        self.inodes.values().map(|inode| inode.seen.pages.len() as u64).sum()
    }

    fn free_pages(&self) -> u64 {
        (self.capacity / PAGE).saturating_sub(self.used_pages())
    }

    fn inode(&mut self, id: u64) -> &mut Inode {
        self.inodes.get_mut(&id).expect("it is open, or has a name")
    }

    fn child(&self, folder: u64, name: &str) -> Result<u64, i32> {
        self.inodes[&folder].seen.names.get(name).copied().ok_or(ENOENT)
    }

    fn begin(&mut self, operation: &str, id: u64) -> Result<(), i32> {
        self.faults.begin(operation, &self.inodes[&id].name)
    }

    fn begin_sync(&mut self, id: u64) -> Result<(), i32> {
        if self.inodes[&id].is_overwritten {
            self.begin("overwrite", id)?;
        }
        self.begin("sync", id)
    }

    fn attributes(&self, id: u64) -> Vec<u8> {
        let Inode { is_folder, seen, .. } = &self.inodes[&id];
        let mode = if *is_folder { libc::S_IFDIR | 0o755 } else { libc::S_IFREG | 0o644 };
        let names = self.inodes.values().flat_map(|it| it.seen.names.values()).filter(|&&named| named == id);
        let links = names.count() as u32 + u32::from(id == ROOT);
        let sectors = seen.pages.len() as u64 * PAGE / 512;
        pack(&[id, seen.size, sectors, 0, 0, 0], &[0, 0, 0, mode, links, 0, 0, 0, PAGE as u32, 0])
    }

    /// Like `entry`, it is valid for no time, since a cut changes things behind the kernel's back.
    fn status(&self, id: u64) -> Vec<u8> {
        [pack(&[0], &[0, 0]), self.attributes(id)].concat()
    }

    fn entry(&self, id: u64) -> Vec<u8> {
        [pack(&[id, 0, 0, 0], &[0, 0]), self.attributes(id)].concat()
    }

    fn list(&self, id: u64, skipped: usize, length_max: usize) -> Vec<u8> {
        let mut listing = Vec::new();
        for (place, (name, child)) in (1..).zip(&self.inodes[&id].seen.names).skip(skipped) {
            let kind = if self.inodes[child].is_folder { libc::DT_DIR } else { libc::DT_REG };
            let mut entry = pack(&[*child, place], &[name.len() as u32, kind.into()]);
            entry.extend(name.bytes());
            entry.resize(entry.len().next_multiple_of(8), 0);
            if listing.len() + entry.len() > length_max {
                break;
            }
            listing.extend(entry);
        }
        listing
    }

    fn create(&mut self, folder: u64, name: String, is_folder: bool) -> Outcome {
        self.faults.begin("create", &name)?;
        if self.child(folder, &name).is_ok() {
            return Err(EEXIST);
        }
        self.last_id += 1;
        let (time, id) = (self.time, self.last_id);
        self.inode(folder).rename(time, vec![(name.clone(), Some(id))]);
        self.inodes.insert(id, Inode::new(name, is_folder));
        Ok(self.entry(id))
    }

    fn link(&mut self, id: u64, folder: u64, name: String) -> Outcome {
        self.faults.begin("link", &name)?;
        self.inodes.get(&id).ok_or(ENOENT)?;
        if self.child(folder, &name).is_ok() {
            return Err(EEXIST);
        }
        let time = self.time;
        self.inode(folder).rename(time, vec![(name.clone(), Some(id))]);
        self.inode(id).name = name;
        Ok(self.entry(id))
    }

    fn unlink(&mut self, folder: u64, name: String) -> Outcome {
        self.faults.begin("unlink", &name)?;
        self.child(folder, &name)?;
        let time = self.time;
        self.inode(folder).rename(time, vec![(name, None)]);
        Ok(Vec::new())
    }

    /// Only within a folder.
    fn rename(&mut self, request: &Request, names_at: usize) -> Outcome {
        let (time, folder, old) = (self.time, request.inode, request.name_at(names_at));
        let new = request.name_at(names_at + old.len() + 1);
        self.faults.begin("rename", &new)?;
        let id = self.child(folder, &old)?;
        if request.u64_at(0) != folder {
            return Err(EXDEV);
        }
        self.inode(folder).rename(time, vec![(old, None), (new.clone(), Some(id))]);
        self.inode(id).name = new;
        Ok(Vec::new())
    }

    fn open(&mut self, id: u64) -> Vec<u8> {
        self.inode(id).handles += 1;
        fuse::opened()
    }

    fn release(&mut self, id: u64) -> Vec<u8> {
        self.inode(id).handles -= 1;
        self.collect_garbage();
        Vec::new()
    }

    /// Forgets the files that nothing names, now or after a cut.
    fn collect_garbage(&mut self) {
        let named: BTreeSet<_> = self.inodes.values().flat_map(Inode::possible_children).collect();
        self.inodes.retain(|id, inode| *id == ROOT || inode.handles > 0 || named.contains(id));
    }

    fn truncate(&mut self, id: u64, size: u64) -> Outcome {
        self.begin("truncate", id)?;
        let (time, file) = (self.time, self.inode(id));
        file.punch(time, size.div_ceil(PAGE)..u64::MAX);
        file.set_size(time, size);
        Ok(self.status(id))
    }

    fn read(&self, id: u64, mut offset: u64, length: u64) -> Outcome {
        let file = &self.inodes[&id];
        let (end, mut bytes) = (file.seen.size.min(offset + length), Vec::new());
        while offset < end {
            let (number, within) = (offset / PAGE, offset % PAGE);
            if file.unreadable.contains(&number) {
                return Err(EIO);
            }
            let count = (PAGE - within).min(end - offset);
            bytes.extend(&bytes_of(file.seen.pages.get(&number))[within as usize..][..count as usize]);
            offset += count;
        }
        Ok(bytes)
    }

    fn write(&mut self, request: &Request) -> Result<(Vec<u8>, Option<Sync>), i32> {
        let (id, start) = (request.inode, request.u64_at(8));
        self.begin("write", id)?;
        let mut bytes = &request.bytes_from(40)[..request.u32_at(16) as usize];
        let pages = bytes.len() / PAGE as usize;
        if pages > 1 && self.rng.f64() < self.faults.short_writes {
            bytes = &bytes[..self.rng.usize(1..pages) * PAGE as usize];
        }
        let end = self.fill_pages(id, start, bytes);
        if end == start {
            return Err(ENOSPC);
        }
        let is_synced = request.u32_at(32) & libc::O_DSYNC as u32 != 0;
        if is_synced {
            self.begin_sync(id)?;
            self.inode(id).is_overwritten = false;
        }
        Ok((pack(&[], &[(end - start) as u32, 0]), is_synced.then_some(Sync::Bytes(start..end))))
    }

    /// Writes as much as there is room for, and says where that ends.
    fn fill_pages(&mut self, id: u64, start: u64, mut bytes: &[u8]) -> u64 {
        let (time, mut free, mut offset) = (self.time, self.free_pages(), start);
        let file = self.inode(id);
        file.is_overwritten |= is_same_block(bytes_of(file.seen.pages.get(&(start / PAGE))), bytes);
        while !bytes.is_empty() {
            let (number, within) = (offset / PAGE, (offset % PAGE) as usize);
            let old = file.seen.pages.get(&number);
            let Some(left) = free.checked_sub(old.is_none().into()) else { break };
            let (mut page, count) = (*bytes_of(old), bytes.len().min(PAGE as usize - within));
            page[within..][..count].copy_from_slice(&bytes[..count]);
            file.set_page(time, number, Some(Page::Written(Rc::new(page))));
            (free, offset, bytes) = (left, offset + count as u64, &bytes[count..]);
        }
        if offset > start.max(file.seen.size) {
            file.set_size(time, offset);
        }
        offset
    }

    fn allocate(&mut self, request: &Request) -> Outcome {
        const PUNCH: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_KEEP_SIZE;
        let (time, id, start) = (self.time, request.inode, request.u64_at(8));
        let end = start + request.u64_at(16);
        match request.u32_at(24) as i32 {
            PUNCH => {
                self.begin("punch", id)?;
                self.inode(id).punch(time, start.div_ceil(PAGE)..end / PAGE);
            }
            mode @ (0 | libc::FALLOC_FL_KEEP_SIZE) => {
                self.begin("reserve", id)?;
                let (mut free, file) = (self.free_pages(), self.inode(id));
                for number in start / PAGE..end.div_ceil(PAGE) {
                    if !file.seen.pages.contains_key(&number) {
                        free = free.checked_sub(1).ok_or(ENOSPC)?;
                        file.set_page(time, number, Some(Page::Reserved));
                    }
                }
                if mode == 0 && end > file.seen.size {
                    file.set_size(time, end);
                }
            }
            _ => return Err(EOPNOTSUPP),
        }
        Ok(Vec::new())
    }
}
