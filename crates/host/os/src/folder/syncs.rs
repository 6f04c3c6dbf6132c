//! Making a failed write-back known to every sync of a file.
//!
//! Linux reports it once for each open file, to whichever sync looks first, even if the pages were another caller's.
//! So syncs through the page cache take turns, and the first failure stands for all that follow.

use std::io;
use std::sync::Mutex;

use kelpie_env::FileError;

use super::sync_error;

#[derive(Default)]
pub struct Syncs {
    failure: Mutex<Option<FileError>>,
}

impl Syncs {
    pub fn run(&self, sync: impl FnOnce() -> io::Result<()>) -> Result<(), FileError> {
        let mut failure = self.failure.lock().expect("nothing panics under this lock");
        if failure.is_none() {
            *failure = sync().err().map(sync_error);
        }
        failure.clone().map_or(Ok(()), Err)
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
