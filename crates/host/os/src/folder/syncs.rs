//! Making a failed write-back known to every sync of a file.
//!
//! Linux reports it once for each open file, to whichever sync looks first, even if the pages were another caller's.
//! So syncs through the page cache take turns, and the first failure stands for all that follow.
//! A direct write hears of its own failure, so the ring's syncs may overlap. Their first failure stands too.

use std::io;
use std::sync::{Mutex, OnceLock};

use kelpie_env::FileError;

use super::sync_error;

#[derive(Default)]
pub struct Syncs {
    turn: Mutex<()>,
    failure: OnceLock<FileError>,
}

impl Syncs {
    /// Blocks.
    pub fn run(&self, sync: impl FnOnce() -> io::Result<()>) -> Result<(), FileError> {
        let _turn = self.turn.lock().expect("nothing panics under this lock");
        self.settle(Ok(()))?;
        self.settle(sync().map_err(sync_error))
    }

    /// Takes what the kernel has said of a sync, and gives what it comes to.
    pub fn settle(&self, outcome: Result<(), FileError>) -> Result<(), FileError> {
        match outcome {
            Ok(()) => self.failure.get().cloned().map_or(Ok(()), Err),
            Err(error) => Err(self.failure.get_or_init(|| error).clone()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Barrier;
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_sync_fails_if_another_has_taken_its_error() {
        let (syncs, has_taken_error) = (Syncs::default(), Barrier::new(2));
        assert_eq!(syncs.run(|| Ok(())), Ok(()));
        let slow_to_return = || {
            has_taken_error.wait();
            thread::sleep(Duration::from_millis(50));
            Err(io::Error::from_raw_os_error(libc::EIO))
        };
        thread::scope(|scope| {
            let first = scope.spawn(|| syncs.run(slow_to_return));
            has_taken_error.wait();
            assert!(syncs.run(|| Ok(())).is_err(), "a sync beside one that failed passed for good");
            assert!(first.join().unwrap().is_err());
        });
        assert!(syncs.run(|| Ok(())).is_err(), "a sync after one that failed passed for good");
    }
}
