//! A file of QEMU's, mapped into the node: how much may be, and outliving a page that is taken away.
//!
//! Touching such a page raises SIGBUS. QEMU may have shrunk the file, or punched a hole that can't be filled, since
//! huge pages or a tmpfs have run out. The handler puts blank memory in the whole mapping's place, and the access goes on.
//! So whoever has read or written a mapping must ask [`Mapping::is_lost`] before acting on that.

use std::collections::BTreeMap;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::io;
use std::ops::Deref;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence};
use std::sync::{Arc, Mutex, MutexGuard, Once};

use kelpie_turns::{Closer, Guarded};
use rustix::fs::{MemfdFlags, fcntl_get_seals, fstatfs, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap};
use vm_memory::{FileOffset, MmapRegion};

/// Of the 128 TiB that a process has. A sparse file costs QEMU nothing, but its mapping takes the node's address space.
const ADDRESS_SPACE: u64 = 96 << 40;
/// One user's QEMUs together may have this part of what the others leave.
const SHARES: u64 = 4;

#[derive(Debug, thiserror::Error)]
pub enum MapError {
    #[error(
        "its memory is not in RAM, so touching it could block the node; use memory-backend-memfd, or a mem-path \
         on tmpfs or hugetlbfs"
    )]
    NotInRam,
    #[error("its memory is shorter than it claims")]
    TooShort,
    #[error("its memory ends within a huge page")]
    Unaligned,
    #[error("its user's QEMUs have mapped their share of the node's address space")]
    NoAddressSpace,
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// How many bytes each user has mapped. A VM has a user of its own, however many disks it has.
#[derive(Clone, Default)]
pub struct AddressSpace(Arc<Mutex<BTreeMap<u32, u64>>>);

struct Lease {
    space: AddressSpace,
    user: u32,
    size: u64,
}

impl AddressSpace {
    fn lease(&self, user: u32, size: u64) -> Result<Lease, MapError> {
        let mut by_user = lock(&self.0);
        let own = by_user.get(&user).copied().unwrap_or(0);
        let others = by_user.values().sum::<u64>() - own;
        if own.saturating_add(size) > (ADDRESS_SPACE - others) / SHARES {
            return Err(MapError::NoAddressSpace);
        }
        by_user.insert(user, own + size);
        Ok(Lease { space: self.clone(), user, size })
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut by_user = lock(&self.space.0);
        by_user.entry(self.user).and_modify(|own| *own -= self.size);
        by_user.retain(|_, own| *own > 0);
    }
}

/// Maps one connection's files. Looking at a stranger's file can block, so it is for that connection's own thread.
pub struct Mapper {
    pub space: AddressSpace,
    pub user: u32,
    pub closer: Closer,
}

impl Mapper {
    pub fn map(&self, file: File, offset: u64, size: u64) -> Result<Mapping, MapError> {
        // Only regular files on tmpfs and hugetlbfs have seals, if only an empty set.
        fcntl_get_seals(&file).map_err(|_| MapError::NotInRam)?;
        let found = file.metadata()?;
        if offset.checked_add(size).is_none_or(|end| end > found.len()) {
            return Err(MapError::TooShort);
        }
        // It could be mapped, but never unmapped.
        let is_huge = fstatfs(&file).map_err(io::Error::from)?.f_type != libc::TMPFS_MAGIC;
        if is_huge && !size.is_multiple_of(found.blksize()) {
            return Err(MapError::Unaligned);
        }
        let lease = self.space.lease(self.user, size)?;
        let region = MmapRegion::from_file(FileOffset::new(file, offset), size as usize);
        let region = region.map_err(io::Error::other)?;
        leave_out_of_core_files(region.as_ptr().cast(), region.size()).map_err(io::Error::from)?;

        let blank = File::from(memfd_create("kelpie-blank", MemfdFlags::CLOEXEC).map_err(io::Error::from)?);
        blank.set_len(size)?;
        let stand_in = Arc::new(StandIn { blank, size: region.size(), is_used: false.into() });
        catch_bus_errors();
        lock(&STAND_INS).insert(region.as_ptr() as usize, stand_in.clone());
        Ok(Mapping(self.closer.guard(Mapped { region: region.into(), stand_in, _lease: lease })))
    }
}

/// Unmapping may free all of a guest's memory, so it is left to the closer.
pub struct Mapping(Guarded<Mapped>);

struct Mapped {
    region: Arc<MmapRegion>,
    stand_in: Arc<StandIn>,
    _lease: Lease,
}

impl Mapping {
    /// It must be dropped before this is.
    pub fn share(&self) -> Arc<MmapRegion> {
        self.0.region.clone()
    }

    pub fn is_lost(&self) -> bool {
        // The handler runs on this thread, in the middle of an earlier access.
        compiler_fence(Ordering::SeqCst);
        self.0.stand_in.is_used.load(Ordering::Relaxed)
    }
}

impl Deref for Mapping {
    type Target = MmapRegion;

    fn deref(&self) -> &MmapRegion {
        &self.0.region
    }
}

impl Drop for Mapped {
    fn drop(&mut self) {
        lock(&STAND_INS).remove(&(self.region.as_ptr() as usize));
    }
}

/// What takes a mapping's place. It is a file, made in advance, since the kernel may refuse that much anonymous memory.
struct StandIn {
    blank: File,
    size: usize,
    is_used: AtomicBool,
}

/// By their mappings' addresses. No mapping is touched under this lock, so the handler may take it.
static STAND_INS: Mutex<BTreeMap<usize, Arc<StandIn>>> = Mutex::new(BTreeMap::new());

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics under this lock")
}

fn leave_out_of_core_files(start: *mut c_void, size: usize) -> rustix::io::Result<()> {
    // SAFETY: this advice changes neither the contents of memory nor its protection.
    unsafe { madvise(start, size, Advice::LinuxDontDump) }
}

fn catch_bus_errors() {
    static INSTALLED: Once = Once::new();
    INSTALLED.call_once(|| {
        // SAFETY: it consists of integers, for which zero is a value.
        let mut action: libc::sigaction = unsafe { std::mem::zeroed() };
        (action.sa_sigaction, action.sa_flags) = (on_bus_error as *const () as usize, libc::SA_SIGINFO);
        // SAFETY: the handler takes the three arguments that `SA_SIGINFO` gives it.
        let result = unsafe { libc::sigaction(libc::SIGBUS, &action, std::ptr::null_mut()) };
        assert_eq!(result, 0, "SIGBUS can be caught");
    });
}

extern "C" fn on_bus_error(signal: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid description. The address is only used for the causes that have one.
    let (cause, address) = unsafe { ((*info).si_code, (*info).si_addr() as usize) };
    let is_an_access = matches!(cause, libc::BUS_ADRERR | libc::BUS_MCEERR_AR);
    if !(is_an_access && blank_out(address)) {
        // SAFETY: both may be called in a handler. The process then dies as it would have without one.
        unsafe {
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
}

/// Says whether `address` was in a mapping, which is now blank.
fn blank_out(address: usize) -> bool {
    let stand_ins = lock(&STAND_INS);
    let Some((&start, stand_in)) = stand_ins.range(..=address).next_back() else { return false };
    if address - start >= stand_in.size || stand_in.is_used.swap(true, Ordering::Relaxed) {
        return false;
    }
    let (start, access) = (start as *mut c_void, ProtFlags::READ | ProtFlags::WRITE);
    // SAFETY: the range is exactly a live mapping's, since it is listed. That is only ever accessed as volatile or atomic.
    unsafe { mmap(start, stand_in.size, access, MapFlags::SHARED | MapFlags::FIXED, &stand_in.blank, 0) }
        .and_then(|_| leave_out_of_core_files(start, stand_in.size))
        .is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_user_that_has_had_its_share_leaves_room_for_the_others() {
        let space = AddressSpace::default();
        let take_all = |user| Vec::from_iter(std::iter::from_fn(|| space.lease(user, 1 << 40).ok()));
        let (first, second) = (take_all(1), take_all(2));
        assert_eq!((first.len(), second.len()), (24, 18));
        drop((first, second));
        assert!(lock(&space.0).is_empty());
    }
}
