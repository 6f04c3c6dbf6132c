//! Interrupting a guest, in a way that can't block.
//!
//! Writing to an eventfd blocks if its counter is full, unless a flag says otherwise, and QEMU can change both at
//! any moment. The kernel's own signals never block. So the node has it signal the end of an asynchronous read of nothing.

use std::fs::File;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::OnceLock;

use libc::{SYS_io_getevents, SYS_io_setup, SYS_io_submit, c_long, c_ulong, syscall};
use rustix::fs::{MemfdFlags, memfd_create};

/// From `linux/aio_abi.h`. A read's opcode is zero.
const IOCB_FLAG_RESFD: u32 = 1;
/// The size of `struct io_event`, in words.
const EVENT_WORDS: usize = 4;
/// Each signal's event is collected at once, so there is one for each thread that signals.
const EVENTS_MAX: c_long = 64;

/// One for the process, since the machine has a limited number.
static CONTEXT: OnceLock<Context> = OnceLock::new();

struct Context {
    id: c_ulong,
    /// The file to read. Being in memory, it answers before the submission returns.
    empty: OwnedFd,
}

impl Context {
    fn get() -> io::Result<&'static Self> {
        if let Some(context) = CONTEXT.get() {
            return Ok(context);
        }
        let (empty, mut id) = (memfd_create("kelpie-interrupts", MemfdFlags::CLOEXEC)?, 0);
        // SAFETY: it writes one unsigned long, and `id` is one.
        if unsafe { syscall(SYS_io_setup, EVENTS_MAX, &raw mut id) } < 0 {
            let cause = io::Error::last_os_error();
            return Err(io::Error::other(format!("interrupts need Linux AIO (see fs.aio-max-nr): {cause}")));
        }
        Ok(CONTEXT.get_or_init(|| Self { id, empty }))
    }
}

pub struct Interrupt {
    eventfd: File,
    context: &'static Context,
}

impl Interrupt {
    pub fn new(eventfd: File) -> io::Result<Self> {
        Ok(Self { eventfd, context: Context::get()? })
    }

    pub fn signal(&self) -> io::Result<()> {
        // SAFETY: it consists of integers, for which zero is a value.
        let mut read: libc::iocb = unsafe { std::mem::zeroed() };
        read.aio_fildes = self.context.empty.as_raw_fd().cast_unsigned();
        (read.aio_flags, read.aio_resfd) = (IOCB_FLAG_RESFD, self.eventfd.as_raw_fd().cast_unsigned());
        let (reads, mut event) = ([&raw mut read], [0_u64; EVENT_WORDS]);
        let (none, one): (c_long, c_long) = (0, 1);
        // SAFETY: `reads` has one valid entry, which is used only during the call, and names no buffer.
        if unsafe { syscall(SYS_io_submit, self.context.id, one, reads.as_ptr()) } < 0 {
            return Err(io::Error::last_os_error());
        }
        let no_timeout = std::ptr::null::<libc::timespec>();
        // SAFETY: it writes at most one event, for which there is room. It is asked to wait for none.
        unsafe { syscall(SYS_io_getevents, self.context.id, none, one, event.as_mut_ptr(), no_timeout) };
        Ok(())
    }
}
