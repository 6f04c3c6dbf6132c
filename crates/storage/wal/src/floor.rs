//! A count of synced frames that is kept outside the files, and so outlasts their going back.
//!
//! [`Wal::next_floor`](crate::Wal::next_floor) gives it, and [`Wal::open_above`](crate::Wal::open_above) takes
//! it back. Nothing else about frames leaves this crate, so the files may take any layout that keeps their numbers.

use kelpie_env::{FileError, Local};

pub struct Floor {
    /// Files that have fewer have lost some, unless the marker proves them whole.
    pub frames: u64,
    /// Awaited if the files are sound in themselves but have fewer, before anything is written that would hide that.
    pub on_rollback: Local<'static, Result<(), FileError>>,
}

impl Default for Floor {
    fn default() -> Self {
        Self { frames: 0, on_rollback: Box::pin(std::future::ready(Ok(()))) }
    }
}
