//! As much of the kernel's FUSE protocol (`linux/fuse.h`, version 7.31) as a node's files and backups need.

use std::ffi::CString;
use std::fs::File;
use std::io::{self, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::time::Duration;

pub const LOOKUP: u32 = 1;
pub const FORGET: u32 = 2;
pub const GETATTR: u32 = 3;
pub const SETATTR: u32 = 4;
pub const MKDIR: u32 = 9;
pub const UNLINK: u32 = 10;
pub const RMDIR: u32 = 11;
pub const RENAME: u32 = 12;
pub const LINK: u32 = 13;
pub const OPEN: u32 = 14;
pub const READ: u32 = 15;
pub const WRITE: u32 = 16;
pub const STATFS: u32 = 17;
pub const RELEASE: u32 = 18;
pub const FSYNC: u32 = 20;
pub const FLUSH: u32 = 25;
pub const INIT: u32 = 26;
pub const OPENDIR: u32 = 27;
pub const READDIR: u32 = 28;
pub const RELEASEDIR: u32 = 29;
pub const FSYNCDIR: u32 = 30;
pub const ACCESS: u32 = 34;
pub const CREATE: u32 = 35;
pub const INTERRUPT: u32 = 36;
pub const DESTROY: u32 = 38;
pub const BATCH_FORGET: u32 = 42;
pub const FALLOCATE: u32 = 43;
pub const RENAME2: u32 = 45;

pub const ROOT: u64 = 1;
/// In a `SETATTR`: the length is to change.
pub const SETS_SIZE: u32 = 1 << 3;

const HEADER: usize = 40;
const WRITE_MAX: u32 = 1 << 20;
const ASYNC_READ: u32 = 1;
const BIG_WRITES: u32 = 1 << 5;
const MAX_PAGES: u32 = 1 << 22;
const DIRECT_IO: u32 = 1;
const NO_FLUSH: u32 = 1 << 5;
const PARALLEL_DIRECT_WRITES: u32 = 1 << 6;

/// An answer's body, or an errno.
pub type Outcome = Result<Vec<u8>, i32>;

pub struct Request {
    pub opcode: u32,
    pub unique: u64,
    pub inode: u64,
    bytes: Vec<u8>,
}

impl Request {
    pub fn new(bytes: &[u8]) -> Request {
        let (opcode, unique, inode) = (u32_at(bytes, 4), u64_at(bytes, 8), u64_at(bytes, 16));
        Request { opcode, unique, inode, bytes: bytes[HEADER..].to_vec() }
    }

    pub fn u32_at(&self, offset: usize) -> u32 {
        u32_at(&self.bytes, offset)
    }

    pub fn u64_at(&self, offset: usize) -> u64 {
        u64_at(&self.bytes, offset)
    }

    pub fn bytes_from(&self, offset: usize) -> &[u8] {
        &self.bytes[offset..]
    }

    pub fn name_at(&self, offset: usize) -> String {
        let name = self.bytes[offset..].split(|&byte| byte == 0).next().unwrap_or_default();
        String::from_utf8_lossy(name).into()
    }

    pub fn expects_answer(&self) -> bool {
        !matches!(self.opcode, FORGET | BATCH_FORGET | INTERRUPT)
    }

    /// A real file system would answer the others from memory.
    pub fn needs_drive(&self) -> bool {
        matches!(self.opcode, SETATTR | MKDIR | UNLINK | RMDIR | RENAME | RENAME2 | CREATE | LINK)
            || matches!(self.opcode, READ | WRITE | FSYNC | FSYNCDIR | FALLOCATE)
    }
}

fn u32_at(bytes: &[u8], offset: usize) -> u32 {
    u32::from_le_bytes(bytes[offset..][..4].try_into().expect("it has four bytes"))
}

fn u64_at(bytes: &[u8], offset: usize) -> u64 {
    u64::from_le_bytes(bytes[offset..][..8].try_into().expect("it has eight bytes"))
}

/// Every answer that we give has its 64-bit fields first.
pub fn pack(longs: &[u64], words: &[u32]) -> Vec<u8> {
    let longs = longs.iter().flat_map(|long| long.to_le_bytes());
    longs.chain(words.iter().flat_map(|word| word.to_le_bytes())).collect()
}

/// Asynchronous direct I/O is left out, since it would make errors of short writes.
pub fn initialised(request: &Request) -> Vec<u8> {
    let flags = (ASYNC_READ | BIG_WRITES | MAX_PAGES) & request.u32_at(12);
    let (background_max, congestion_threshold, pages_max) = (1024, 1000, 256);
    let limits = background_max | congestion_threshold << 16;
    pack(&[], &[7, 31, 0, flags, limits, WRITE_MAX, 1, pages_max, 0, 0, 0, 0, 0, 0, 0, 0])
}

/// Files bypass the kernel's cache, so that ours is the only one.
pub fn opened() -> Vec<u8> {
    pack(&[0], &[DIRECT_IO | NO_FLUSH | PARALLEL_DIRECT_WRITES, 0])
}

pub struct Mount {
    device: File,
    path: CString,
    buffer: Vec<u8>,
}

impl Mount {
    pub fn new(path: &str) -> io::Result<Mount> {
        // A request may be withdrawn between a poll and the read, which must then not block.
        let device =
            File::options().read(true).write(true).custom_flags(libc::O_NONBLOCK).open("/dev/fuse")?;
        let options = format!("fd={},rootmode=40000,user_id=0,group_id=0,allow_other", device.as_raw_fd());
        let (path, options, kind) = (CString::new(path)?, CString::new(options)?, c"fuse.powerfs".as_ptr());
        // SAFETY: all four pointers are to C strings that outlive the call.
        if unsafe { libc::mount(kind, path.as_ptr(), kind, 0, options.as_ptr().cast()) } != 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Mount { device, path, buffer: vec![0; WRITE_MAX as usize + 8192] })
    }

    /// Waits for a request, or for the standard input. Says whether that can be read.
    pub fn wait(&self, timeout: Duration) -> bool {
        let watch = |fd| libc::pollfd { fd, events: libc::POLLIN, revents: 0 };
        let mut files = [libc::STDIN_FILENO, self.device.as_raw_fd()].map(watch);
        let timeout =
            libc::timespec { tv_sec: timeout.as_secs() as i64, tv_nsec: timeout.subsec_nanos().into() };
        // SAFETY: `files` has the two entries that are claimed, and it and `timeout` outlive the call.
        unsafe { libc::ppoll(files.as_mut_ptr(), 2, &timeout, std::ptr::null()) };
        files[0].revents != 0
    }

    pub fn receive(&mut self) -> io::Result<Option<&[u8]>> {
        match self.device.read(&mut self.buffer) {
            Ok(length) => Ok(Some(&self.buffer[..length])),
            Err(error) if error.raw_os_error() == Some(libc::ENODEV) => Err(error),
            Err(_) => Ok(None),
        }
    }

    pub fn answer(&mut self, unique: u64, outcome: Outcome) {
        let (error, body) = outcome.map_or_else(|errno| (-errno, Vec::new()), |body| (0, body));
        let head = pack(&[], &[16 + body.len() as u32, error as u32]);
        // It fails only if the caller has gone.
        let _ = self.device.write(&[&head[..], &unique.to_le_bytes(), &body].concat());
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        // SAFETY: the path is a C string that outlives the call.
        unsafe { libc::umount2(self.path.as_ptr(), libc::MNT_DETACH) };
    }
}
