//! Reading the log through at start, finding its end, and leaving both mirrors whole up to there.

use bytes::Bytes;
use futures::future::join;
use kelpie_env::FileError;

use super::page::Page;
use super::{HEADROOM, Log, PAYLOAD};
use crate::OpenError;
use crate::pages::{Full, MIB};

/// Pages read at a time. It grows with what has been read, so that a short log is soon done with.
const STRIDE_MIN: u64 = 16;
const STRIDE_MAX: u64 = 4 * MIB;

/// How far a replay has got.
struct Cursor {
    next: u64,
    /// The checksum of the page before.
    previous: Option<u32>,
    /// What has been read of the commit that `next` is in.
    commit: Vec<u8>,
    at_end: bool,
}

impl Log {
    /// Hands each whole commit and its address to `apply`, until that refuses one. Then mends each
    /// mirror from the other, cuts off the rest, and makes it all durable.
    pub async fn replay(&self, mut apply: impl AsyncFnMut(u64, &[u8]) -> bool) -> Result<(), OpenError> {
        let mut cursor = Cursor { next: self.start.get(), previous: None, commit: Vec::new(), at_end: false };
        while !cursor.at_end {
            self.replay_stride(&mut cursor, &mut apply).await?;
        }
        for mirror in &self.mirrors {
            // Pages of a torn commit must not be taken for the sequel of a later one.
            mirror.drop_from(self.end.get()).await.map_err(|Full| FileError::Full)?;
            mirror.drop_before(self.start.get()).await.ok();
        }
        self.reserved_end.set(self.end.get());
        self.sync().await;
        // Cutting off the end gave back the headroom. On a full drive, take as much of it as is left.
        let mut pages = HEADROOM;
        while pages > 0 && self.make_room((pages * PAYLOAD) as usize).await.is_err() {
            pages /= 2;
        }
        Ok(())
    }

    async fn replay_stride(
        &self,
        cursor: &mut Cursor,
        apply: &mut impl AsyncFnMut(u64, &[u8]) -> bool,
    ) -> Result<(), FileError> {
        let stride = (cursor.next - self.start.get()).clamp(STRIDE_MIN, STRIDE_MAX);
        let numbers: Vec<u64> = (cursor.next..cursor.next + stride).collect();
        let (first, second) = join(self.mirrors[0].read(&numbers), self.mirrors[1].read(&numbers)).await;
        let mut mends = [Vec::new(), Vec::new()];
        for (first, second) in first.iter().zip(&second) {
            let Some((page, good)) = self.next_page(cursor, [first, second]).await? else {
                cursor.at_end = true;
                break;
            };
            for (mends, bytes) in mends.iter_mut().zip([first, second]) {
                if *bytes != good {
                    mends.push((cursor.next, good.clone()));
                }
            }
            cursor.commit.extend_from_slice(&page.payload);
            (cursor.next, cursor.previous) = (cursor.next + 1, Some(page.checksum));
            if page.last {
                if !apply(self.end.get() * PAYLOAD, &cursor.commit).await {
                    cursor.at_end = true;
                    break;
                }
                self.record_bytes.update(|bytes| bytes + cursor.commit.len() as u64);
                cursor.commit.clear();
                self.end.set(cursor.next);
                self.last_checksum.set(page.checksum);
            }
        }
        for (mirror, mends) in self.mirrors.iter().zip(mends) {
            if mirror.write(&mends).await.is_err() {
                self.flaw.set(Some(cursor.next - 1));
            }
        }
        Ok(())
    }

    /// The page at the cursor and its good bytes, given what each mirror gave. `None` is the log's end.
    async fn next_page(
        &self,
        cursor: &Cursor,
        read: [&Bytes; 2],
    ) -> Result<Option<(Page, Bytes)>, FileError> {
        let follows = |page: &Page| cursor.previous.is_none_or(|previous| page.previous == previous);
        let decode = |bytes: &Bytes| {
            Page::decode(cursor.next, bytes).filter(follows).map(|page| (page, bytes.clone()))
        };
        match read.into_iter().find_map(decode) {
            // All that follows will be cut off, so this must be the end and not just a bad read.
            None => self.read_surely(cursor.next, decode).await,
            found => Ok(found),
        }
    }
}
