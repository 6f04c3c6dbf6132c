//! Fetching the blocks that a guest's next misaligned writes will cover in part, before it makes them.
//!
//! A deep queue of writes in order needs none of those blocks, as `edges.rs` explains. A guest that appends to a log
//! waits for each write, and each would wait for a holder before it could go to the keepers. No write waits for a prefetch.

use std::cell::RefCell;
use std::ops::Range;

use kelpie_env::Task;

use crate::io::client::Client;
use crate::io::image::{BLOCK, CACHED_READ_BLOCKS};

/// Longer writes have too few edges to fetch all the blocks between.
const SHORT_WRITE_BYTES: u64 = 16 << 10;

/// One client's latest.
#[derive(Default)]
pub(crate) struct Prefetch(RefCell<Option<(Range<u64>, Task)>>);

impl Client {
    /// For a write in order that has to fill out its last block.
    pub(crate) fn prefetch_after(&self, bytes: &Range<u64>) {
        let Some(session) = self.disk.live_session() else { return };
        let length = bytes.end - bytes.start;
        let next_edge = (bytes.end + length.max(BLOCK)) / BLOCK;
        let count = if length <= SHORT_WRITE_BYTES { CACHED_READ_BLOCKS as u64 } else { 1 };
        let blocks = next_edge..(next_edge + count).min(self.size() / BLOCK);
        let is_fetched = self.prefetch.0.borrow().as_ref().is_some_and(|(last, _)| last.contains(&next_edge));
        if is_fetched || blocks.is_empty() {
            return;
        }
        let (gateway, wanted) = (self.disk.gateway.clone(), blocks.clone());
        let fetch = async move { _ = session.while_writer(session.fill_cache(&gateway, wanted)).await };
        self.prefetch.0.replace(Some((blocks, self.disk.gateway.rt().task(fetch))));
    }
}
