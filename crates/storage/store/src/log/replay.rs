//! Reading the log through at start, finding its end, and leaving both mirrors whole up to there.

use bytes::Bytes;
use futures::future::{join, join_all};
use kelpie_env::FileError;
use kelpie_env::sabotage::StoreSync;

use super::page::Page;
use super::{HEADROOM, Log, PAYLOAD};
use crate::OpenError;
use crate::pages::{Full, MIB, Pages, Via};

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
    /// The newest whole commit, until it is known whether another follows.
    newest: Option<Whole>,
    at_end: bool,
}

struct Whole {
    commit: Vec<u8>,
    end: u64,
    last_checksum: u32,
}

/// What a replay is for.
pub trait Replay {
    /// Takes a whole commit, or refuses it, and the log then ends before it.
    async fn apply(&mut self, commit: &[u8], is_last: bool) -> Result<bool, FileError>;
}

impl Log {
    /// Hands each whole commit to `into`, until that refuses one. Then mends each
    /// mirror from the other, cuts off the rest, and makes it all durable.
    pub async fn replay(&self, into: &mut impl Replay) -> Result<(), OpenError> {
        let mut cursor = Cursor {
            next: self.start.get(),
            previous: None,
            commit: Vec::new(),
            newest: None,
            at_end: false,
        };
        let mut stride = self.read_stride(cursor.next).await;
        while !cursor.at_end {
            let following = self.read_stride(cursor.next + stride[0].len() as u64);
            let (following, replayed) = join(following, self.replay_stride(&stride, &mut cursor, into)).await;
            replayed?;
            stride = following;
        }
        if let Some(last) = cursor.newest {
            self.hand_over(last, true, into).await?;
        }
        for mirror in &self.mirrors {
            // Pages of a torn commit must not be taken for the sequel of a later one.
            mirror.drop_from(self.end.get()).await.map_err(|Full| FileError::Full)?;
            mirror.drop_before(self.start.get()).await.ok();
        }
        self.end_at_open.set(self.end.get());
        self.reserved_end.set(self.end.get());
        if StoreSync::LogAtStart.is_made() {
            join_all(self.mirrors.iter().map(Pages::sync)).await;
        }
        self.mirrored_end.set(self.end.get());
        // Cutting off the end gave back the headroom. On a full drive, take as much of it as is left.
        let mut pages = HEADROOM;
        while pages > 0 && self.make_room((pages * PAYLOAD) as usize).await.is_err() {
            pages /= 2;
        }
        Ok(())
    }

    /// Some pages of each mirror, from `first` on.
    async fn read_stride(&self, first: u64) -> [Vec<Bytes>; 2] {
        let length = (first - self.start.get()).clamp(STRIDE_MIN, STRIDE_MAX);
        let numbers: Vec<u64> = (first..first + length).collect();
        let [first, second] = self.mirrors.each_ref().map(|mirror| mirror.read(&numbers, Via::Drive));
        join(first, second).await.into()
    }

    async fn replay_stride(
        &self,
        [first, second]: &[Vec<Bytes>; 2],
        cursor: &mut Cursor,
        into: &mut impl Replay,
    ) -> Result<(), FileError> {
        let mut mends = [Vec::new(), Vec::new()];
        for (first, second) in first.iter().zip(second) {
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
                if let Some(earlier) = cursor.newest.take()
                    && !self.hand_over(earlier, false, into).await?
                {
                    cursor.at_end = true;
                    break;
                }
                let next_commit = Vec::with_capacity(cursor.commit.len());
                let commit = std::mem::replace(&mut cursor.commit, next_commit);
                cursor.newest = Some(Whole { commit, end: cursor.next, last_checksum: page.checksum });
            }
        }
        for (mirror, mends) in self.mirrors.iter().zip(mends) {
            if mirror.write(&mends).await.is_err() {
                self.flaw.set(Some(cursor.next - 1));
            }
        }
        Ok(())
    }

    async fn hand_over(
        &self,
        whole: Whole,
        is_last: bool,
        into: &mut impl Replay,
    ) -> Result<bool, FileError> {
        let is_taken = into.apply(&whole.commit, is_last).await?;
        if is_taken {
            self.record_bytes.update(|bytes| bytes + whole.commit.len() as u64);
            self.end.set(whole.end);
            self.last_checksum.set(whole.last_checksum);
        }
        Ok(is_taken)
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
