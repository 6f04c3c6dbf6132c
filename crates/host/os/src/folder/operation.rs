//! One read, write or sync on io_uring. It may take several entries: the kernel can stop short, and a
//! write can be followed by its sync.

use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, RawFd};
use std::sync::Arc;

use bytes::Bytes;
use io_uring::{opcode, squeue, types};
use kelpie_env::{ALIGNMENT, FileError};
use tokio::sync::oneshot;

use super::aligned::{Aligned, Source};
use super::dsync::Trial;
use super::stored::Stored;
use super::{file_error, is_full, sync_error};

/// An entry's length has 32 bits, and its result 31.
const ENTRY_SIZE_MAX: usize = 1 << 30;

pub struct Operation {
    pub file: Arc<Stored>,
    pub step: Step,
    /// Set for a small synced write, from which `dsync` learns.
    pub trial: Option<Trial>,
    /// Gets the bytes read, or none.
    pub caller: oneshot::Sender<Result<Bytes, FileError>>,
}

pub enum Step {
    Read(Transfer<Aligned>),
    Write(Transfer<Source>, Syncing),
    Sync,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Syncing {
    None,
    ByFlag,
    Afterwards,
}

pub struct Transfer<B> {
    offset: u64,
    buffer: B,
    done: usize,
}

impl Operation {
    pub fn descriptor(&self) -> RawFd {
        self.file.as_fd().as_raw_fd()
    }

    /// It points into the operation, which must stay alive until the kernel is done.
    pub fn entry(&mut self) -> squeue::Entry {
        let file = types::Fd(self.descriptor());
        let entry = match &mut self.step {
            Step::Read(transfer) => {
                let address = transfer.buffer[transfer.done..].as_mut_ptr();
                let (length, offset) = transfer.rest_of(transfer.buffer.len());
                opcode::Read::new(file, address, length).offset(offset).build()
            }
            Step::Write(transfer, syncing) => {
                let address = transfer.buffer.start().wrapping_add(transfer.done);
                let (length, offset) = transfer.rest_of(transfer.buffer.length());
                let flags = if *syncing == Syncing::ByFlag { libc::RWF_DSYNC } else { 0 };
                opcode::Write::new(file, address, length).offset(offset).rw_flags(flags).build()
            }
            Step::Sync => opcode::Fsync::new(file).flags(types::FsyncFlags::DATASYNC).build(),
        };
        if self.file.is_on_fuse { entry.flags(squeue::Flags::ASYNC) } else { entry }
    }

    /// Takes the kernel's result, and either answers the caller or returns what is left to do.
    pub fn advance(self, result: i32) -> Option<Self> {
        let Self { file, step, trial, caller } = self;
        let result = usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result));
        let synced =
            |outcome| file.syncs.settle(outcome).and_then(|()| file.check_linked()).map(|()| Bytes::new());
        let outcome = match (step, result) {
            // The kernel cancels what it can start no thread for, before any of it is done.
            (step, Err(error))
                if matches!(error.raw_os_error(), Some(libc::EINTR | libc::EAGAIN | libc::ECANCELED)) =>
            {
                return Some(Self { file, step, trial, caller });
            }
            (Step::Sync, Err(error)) => synced(Err(sync_error(error))),
            // That doesn't say whether the write or its sync had no space, and only the write may wait for some.
            (Step::Write(mut transfer, Syncing::ByFlag), Err(error)) if is_full(&error) => {
                transfer.done = 0;
                let step = Step::Write(transfer, Syncing::Afterwards);
                return Some(Self { file, step, trial: None, caller });
            }
            // The failure may be its sync's.
            (Step::Write(_, Syncing::ByFlag), Err(error)) => synced(Err(file_error(error))),
            (_, Err(error)) => Err(file_error(error)),
            (Step::Sync, Ok(_)) => synced(Ok(())),
            (Step::Read(mut transfer), Ok(count)) => {
                transfer.done += count;
                let at_end_of_file = count == 0 || !count.is_multiple_of(ALIGNMENT);
                if !at_end_of_file && transfer.done < transfer.buffer.len() {
                    return Some(Self { file, step: Step::Read(transfer), trial, caller });
                }
                transfer.buffer[transfer.done..].fill(0);
                Ok(Bytes::from_owner(transfer.buffer))
            }
            (Step::Write(transfer, _), Ok(0)) if transfer.buffer.length() > 0 => {
                Err(file_error(ErrorKind::WriteZero.into()))
            }
            (Step::Write(mut transfer, syncing), Ok(count)) => {
                transfer.done += count;
                if count > 0 {
                    file.grew_to(transfer.offset + transfer.done as u64);
                }
                if transfer.done < transfer.buffer.length() {
                    return Some(Self { file, step: Step::Write(transfer, syncing), trial, caller });
                }
                match syncing {
                    Syncing::None => Ok(Bytes::new()),
                    Syncing::ByFlag => synced(Ok(())),
                    Syncing::Afterwards => return Some(Self { file, step: Step::Sync, trial, caller }),
                }
            }
        };
        let _ = caller.send(outcome);
        None
    }
}

impl<B> Transfer<B> {
    pub fn new(offset: u64, buffer: B) -> Self {
        Self { offset, buffer, done: 0 }
    }

    /// The length and file offset of what is still to be moved.
    fn rest_of(&self, length: usize) -> (u32, u64) {
        ((length - self.done).min(ENTRY_SIZE_MAX) as u32, self.offset + self.done as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn new_file() -> Arc<Stored> {
        let [file, lock] = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let file = Arc::new(Stored::new(file, tempfile::tempfile, false, lock.into()).unwrap());
        // It has no name, which would fail its syncs.
        file.disown();
        file
    }

    fn flagged_write() -> Step {
        Step::Write(Transfer::new(0, Source::Copied(Aligned::new(ALIGNMENT))), Syncing::ByFlag)
    }

    /// What a write with `RWF_DSYNC` comes to, if the kernel gives these results in turn.
    fn outcome(results: &[i32]) -> Result<Bytes, FileError> {
        outcome_of(new_file(), flagged_write(), results)
    }

    fn outcome_of(file: Arc<Stored>, step: Step, results: &[i32]) -> Result<Bytes, FileError> {
        let (caller, mut outcome) = oneshot::channel();
        let (last, earlier) = results.split_last().unwrap();
        let first = Operation { file, step, trial: None, caller };
        let operation = earlier.iter().fold(first, |operation, &result| operation.advance(result).unwrap());
        assert!(operation.advance(*last).is_none());
        outcome.try_recv().unwrap()
    }

    /// Bug 3082.
    #[test]
    fn no_sync_succeeds_after_one_has_failed() {
        for failing in [Step::Sync, flagged_write()] {
            let file = new_file();
            assert!(outcome_of(file.clone(), failing, &[-libc::EIO]).is_err());
            assert!(outcome_of(file.clone(), Step::Sync, &[0]).is_err());
            assert!(outcome_of(file, flagged_write(), &[ALIGNMENT as i32]).is_err());
        }
    }

    #[test]
    fn a_write_that_the_kernel_has_no_thread_for_is_repeated() {
        assert_eq!(outcome(&[-libc::ECANCELED, ALIGNMENT as i32]), Ok(Bytes::new()));
    }

    #[test]
    fn a_flagged_write_is_only_full_if_it_is_not_its_sync_that_has_no_space() {
        let (no_space, written) = (-libc::ENOSPC, ALIGNMENT as i32);
        assert_eq!(outcome(&[no_space, no_space]), Err(FileError::Full));
        assert!(matches!(outcome(&[no_space, written, no_space]), Err(FileError::Failed(_))));
        assert_eq!(outcome(&[no_space, written, 0]), Ok(Bytes::new()));
    }
}
