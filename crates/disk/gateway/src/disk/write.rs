//! Writes, trims and flushes of a live disk.

use std::cell::Cell;
use std::ops::{Range, RangeInclusive};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join;
use kelpie_env::{Instant, Wait};
use kelpie_inode::Op;
use kelpie_node_api::IoError;
use kelpie_types::{BLOCK_SIZE, Position};

use super::session::Session;
use super::{Client, Disk};
use crate::image::{BLOCK, blocks_of};
use crate::order::Turn;

/// Longer writes are split, so that no record holds up a connection for long.
const RECORD_BYTES: usize = 256 << 10;
/// For this long after records were abandoned, the disk still counts as short of space.
const FULL_MEMORY: Duration = Duration::from_secs(10);

#[derive(Clone)]
pub(crate) enum Data {
    Bytes(Bytes),
    Zeros,
}

impl Data {
    /// How many bytes it brings.
    pub fn size(&self) -> u64 {
        if let Self::Bytes(bytes) = self { bytes.len() as u64 } else { 0 }
    }
}

/// Guests' writes to one disk.
#[derive(Default)]
pub(super) struct Writes {
    /// Those that have begun and not ended.
    pub under_way: Cell<usize>,
    /// When there last were none.
    pub since: Cell<Instant>,
    /// When some were last taken out of the log for lack of room.
    abandoned_at: Cell<Option<Instant>>,
}

impl Writes {
    pub fn note_abandonment(&self, now: Instant) {
        self.abandoned_at.set(Some(now));
    }
}

/// Counts a write for as long as it waits for its records to commit.
struct Awaited<'a> {
    client: &'a Client,
    serials: RangeInclusive<u64>,
}

impl<'a> Awaited<'a> {
    fn begin(client: &'a Client, serials: RangeInclusive<u64>) -> Self {
        client.attachment.awaited_writes.update(|count| count + 1);
        client.awaited.borrow_mut().push(serials.clone());
        Self { client, serials }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Client { disk, attachment, awaited, .. } = self.client;
        awaited.borrow_mut().retain(|serials| *serials != self.serials);
        attachment.awaited_writes.update(|count| count - 1);
        if attachment.awaited_writes.get() == 0 && !attachment.fenced.get() {
            disk.live_session().inspect(|session| session.give_up_withheld_writes());
        }
    }
}

/// Counts a write for as long as it lasts, however it ends.
struct Writing<'a>(&'a Disk);

impl<'a> Writing<'a> {
    fn begin(disk: &'a Disk) -> Self {
        let writes = &disk.writes;
        if writes.under_way.replace(writes.under_way.get() + 1) == 0 {
            writes.since.set(disk.gateway.rt().now());
        }
        Self(disk)
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.writes.under_way.update(|count| count - 1);
    }
}

impl Client {
    /// Takes a write's place among the disk's others.
    pub fn take_turn(&self, blocks: Range<u64>) -> Turn<'_> {
        self.disk.order.join(Some(self.id), blocks)
    }

    /// `serials` is set to those of its records, once it has any.
    pub async fn write(
        &self,
        turn: Turn<'_>,
        bytes: Range<u64>,
        data: Data,
        serials: &Cell<Option<RangeInclusive<u64>>>,
    ) -> Result<(), IoError> {
        if bytes.is_empty() {
            drop(turn);
            return self.flush();
        }
        let _writing = Writing::begin(&self.disk);
        let (whole, size) = (bytes.start.div_ceil(BLOCK)..bytes.end / BLOCK, data.size());
        let middle = match &data {
            Data::Bytes(data) if !whole.is_empty() => {
                let offset = |block: u64| (block * BLOCK - bytes.start) as usize;
                data.slice(offset(whole.start)..offset(whole.end))
            }
            _ => Bytes::new(),
        };
        let edges_in_turn = async || {
            turn.reached().await;
            if bytes.start.is_multiple_of(BLOCK) && bytes.end.is_multiple_of(BLOCK) {
                return Ok(Vec::new());
            }
            Wait::PartialBlock.during(Box::pin(self.complete_edges(&bytes, &data))).await
        };
        // Whole blocks depend on no earlier write, so a chain of overlapping writes is staged all at once.
        let stager = self.disk.stager_for(middle.len());
        let mut abandoned_at = self.disk.writes.abandoned_at.get();
        let (mut edges, mut pieces) = match &stager {
            None => (edges_in_turn().await?, None),
            Some(stager) => {
                let staging = stager.stage(&self.disk.gateway, self.disk.id, whole.start, middle.clone());
                let (edges, pieces) = Box::pin(join(edges_in_turn(), Wait::Staging.during(staging))).await;
                (edges?, Some(pieces))
            }
        };
        let logged = (middle.len() + edges.len() * BLOCK_SIZE) as u64;
        let session = loop {
            let session = self.session_with_room(size, logged).await?;
            // The edges may have been built on a write that has since been given up.
            let latest = self.disk.writes.abandoned_at.get();
            if edges.is_empty() || std::mem::replace(&mut abandoned_at, latest) == latest {
                break session;
            }
            edges = edges_in_turn().await?;
        };
        // Another session's checkpoints know nothing of the pieces, and may have declared them dead.
        if !stager.as_ref().is_some_and(|stager| Rc::ptr_eq(stager, &session)) {
            pieces = None;
        }

        // Nothing waits from here to the last append, so no snapshot can fall within one write.
        let attached = session.head.borrow().attached.map(|attached| attached.id);
        assert_eq!(attached, Some(self.attachment.id), "only the attachment that the log names may write");
        let first_serial = self.attachment.last_serial() + 1;
        let serial = || self.attachment.next_serial();
        let mut last = Position::ZERO;
        for (block, completed) in edges {
            last = session.append_blocks(block, completed, serial);
        }
        if let Some(pieces) = pieces {
            last = session.append_pieces(pieces, serial);
        } else if !middle.is_empty() {
            last = session.append_blocks(whole.start, middle, serial);
        } else if !whole.is_empty() {
            let op = Op::Zero { serial: serial(), block: whole.start, count: whole.end - whole.start };
            last = session.append(op, Bytes::new());
        }
        let appended = first_serial..=self.attachment.last_serial();
        serials.set(Some(appended.clone()));
        drop(turn);
        let _awaited = Awaited::begin(self, appended);
        self.save(session, last).await
    }

    /// A session that may take `bytes` more, and whose keepers may take the `logged` bytes.
    async fn session_with_room(&self, bytes: u64, logged: u64) -> Result<Rc<Session>, IoError> {
        loop {
            let session = self.session().await?;
            if Wait::Commit.during(session.until_room_in_log(logged)).await.is_ok()
                && Wait::DirtyMemory.during(session.admit(&self.disk.gateway, bytes)).await.is_ok()
                && !session.writer.is_deposed()
                && !self.attachment.fenced.get()
                && session.claim_room(logged)
            {
                return Ok(session);
            }
        }
    }

    /// The first and last block of a write, where it covers them only in part, filled out from the disk.
    async fn complete_edges(&self, bytes: &Range<u64>, data: &Data) -> Result<Vec<(u64, Bytes)>, IoError> {
        let blocks = blocks_of(bytes);
        let mut edges = vec![blocks.start, blocks.end - 1];
        edges.dedup();
        edges.retain(|block| block * BLOCK < bytes.start || (block + 1) * BLOCK > bytes.end);
        let completed = edges.into_iter().map(async |block| {
            // This write is hidden until it commits, so it can build on one that is too.
            let old = self.peek(block).await?;
            let (mut new, start) = (old.concat(), block * BLOCK);
            let covered = bytes.start.max(start)..bytes.end.min(start + BLOCK);
            let target = &mut new[(covered.start - start) as usize..(covered.end - start) as usize];
            match data {
                Data::Bytes(data) => {
                    target.copy_from_slice(&data[(covered.start - bytes.start) as usize..][..target.len()])
                }
                Data::Zeros => target.fill(0),
            }
            Ok((block, new.into()))
        });
        futures::future::try_join_all(completed).await
    }

    /// Waits until what was appended at `position` is committed, in that session or a later one.
    async fn save(&self, mut session: Rc<Session>, mut position: Position) -> Result<(), IoError> {
        while session.writer.commit(position).await.is_err() {
            drop(session);
            session = self.session_without_withheld().await?;
            position = session.writer.last();
        }
        self.relay_writes.update(|count| count.max(session.committed_guests().relay_writes));
        Ok(())
    }

    /// Every answered write is saved, so this only tells a client that is known to have been replaced.
    pub fn flush(&self) -> Result<(), IoError> {
        self.unless_fenced(())
    }
}

impl Session {
    /// Appends whole blocks from `block` on, and returns the last position.
    pub(super) fn append_blocks(
        &self,
        mut block: u64,
        mut bytes: Bytes,
        serial: impl Fn() -> u64,
    ) -> Position {
        loop {
            let part = bytes.split_to(bytes.len().min(RECORD_BYTES));
            let op = Op::Write { serial: serial(), block };
            block += (part.len() / BLOCK_SIZE) as u64;
            let position = self.append(op, part);
            if bytes.is_empty() {
                return position;
            }
        }
    }
}

impl Disk {
    pub fn lacks_space(&self) -> bool {
        let session = self.session.borrow();
        session.as_ref().is_some_and(|session| {
            session.out_of_space.get() || session.writer.lacks_room() || session.is_short_of_room()
        }) || self.writes.abandoned_at.get().is_some_and(|at| self.gateway.rt().now() - at < FULL_MEMORY)
    }
}
