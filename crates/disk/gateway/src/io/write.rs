//! Writes, trims and flushes of a live disk.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use futures::future::{join, try_join};
use kelpie_env::{Instant, Wait};
use kelpie_inode::Op;
use kelpie_node_api::IoError;
use kelpie_types::{BLOCK_SIZE, Position};

use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::edges::{Edge, Edges, offer_head};
use crate::io::image::{BLOCK, blocks_of};
use crate::io::order::{Sequel, Turn, overlap};
use crate::io::staging::Piece;
use crate::session::Session;
use crate::timeouts;

/// Longer writes are split, so that no record holds up a connection for long.
const RECORD_BYTES: usize = 256 << 10;
/// Up to this many whole blocks' bytes are copied, so that a write's edges needn't be records of their own.
const COPIED_BYTES_MAX: usize = 128 << 10;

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
pub(crate) struct Writes {
    /// Those that have begun and not ended.
    pub under_way: Cell<usize>,
    /// When there last were none.
    pub since: Cell<Instant>,
    /// How many have ended since then.
    ended: Cell<usize>,
    /// When some were last taken out of the log for lack of room.
    abandoned_at: Cell<Option<Instant>>,
}

impl Writes {
    /// Whether the guest replaces them as they end, and hasn't just sent one burst.
    pub fn is_sustained(&self) -> bool {
        self.ended.get() >= self.under_way.get()
    }

    pub fn note_abandonment(&self, now: Instant) {
        self.abandoned_at.set(Some(now));
    }

    pub fn abandoned_at(&self) -> Option<Instant> {
        self.abandoned_at.get()
    }
}

/// One client's writes that are waiting for their records to commit, oldest first.
#[derive(Default)]
pub(crate) struct Uncommitted(RefCell<VecDeque<Appended>>);

struct Appended {
    serials: RangeInclusive<u64>,
    blocks: Range<u64>,
    /// Set if its records have bytes of the next write too.
    sequel: Option<Weak<Sequel>>,
}

impl Uncommitted {
    fn touch(&self, blocks: &Range<u64>) -> bool {
        self.0.borrow().iter().any(|write| overlap(&write.blocks, blocks))
    }

    /// Whether all that this record has is from writes that the client is still waiting for.
    pub fn awaits(&self, serial: u64) -> bool {
        self.0.borrow().iter().any(|Appended { serials, sequel, .. }| {
            serials.contains(&serial) && sequel.as_ref().is_none_or(|sequel| sequel.strong_count() > 0)
        })
    }
}

/// Counts a write for as long as it waits for its records to commit.
struct Awaited<'a> {
    client: &'a Client,
    last_serial: u64,
}

impl<'a> Awaited<'a> {
    fn begin(client: &'a Client, appended: Appended) -> Self {
        let last_serial = *appended.serials.end();
        client.attachment.awaited_writes.update(|count| count + 1);
        client.uncommitted.0.borrow_mut().push_back(appended);
        Self { client, last_serial }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Client { disk, attachment, uncommitted, .. } = self.client;
        let index = uncommitted.0.borrow().iter().position(|it| *it.serials.end() == self.last_serial);
        uncommitted.0.borrow_mut().remove(index.expect("it is listed until now"));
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
            writes.ended.set(0);
        }
        Self(disk)
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.writes.under_way.update(|count| count - 1);
        self.0.writes.ended.update(|count| count + 1);
    }
}

/// A write, as the whole blocks that it changes.
struct Blocks<'a> {
    head: Edge,
    /// Those that it covers by itself, and their bytes unless they are zeros.
    whole: Range<u64>,
    middle: Bytes,
    tail: Edge,
    /// Set if the middle has been staged.
    pieces: Option<Vec<Piece<'a>>>,
    is_tail_staged: bool,
}

impl<'a> Blocks<'a> {
    fn without_edges(bytes: &Range<u64>, data: &Data) -> Self {
        let first = bytes.start.div_ceil(BLOCK);
        let whole = first..first.max(bytes.end / BLOCK);
        let middle = match data {
            Data::Bytes(data) if !whole.is_empty() => {
                let offset = |block: u64| (block * BLOCK - bytes.start) as usize;
                data.slice(offset(whole.start)..offset(whole.end))
            }
            _ => Bytes::new(),
        };
        Self { head: Edge::Aligned, whole, middle, tail: Edge::Aligned, pieces: None, is_tail_staged: false }
    }

    fn parts(&self) -> [&[u8]; 3] {
        let [head, tail] = [&self.head, &self.tail].map(|edge| edge.block().map_or(&[][..], |block| block));
        [head, &self.middle, tail]
    }

    fn size(&self) -> usize {
        self.parts().iter().map(|part| part.len()).sum()
    }

    fn is_short(&self) -> bool {
        let has_zeros = self.middle.is_empty() && !self.whole.is_empty();
        self.middle.len() <= COPIED_BYTES_MAX && !has_zeros
    }

    async fn complete(&mut self, edges: &Edges<'_>) -> Result<(), IoError> {
        (self.head, self.tail) = try_join(edges.head(), edges.tail()).await?;
        if self.is_tail_staged {
            self.forget_pieces();
        }
        Ok(())
    }

    /// Whole blocks depend on no earlier write, so a chain of overlapping writes is staged all at once.
    async fn stage_and_complete(
        &mut self,
        disk: &Disk,
        stager: &'a Session,
        edges: &Edges<'_>,
    ) -> Result<(), IoError> {
        let mut bytes = self.middle.clone();
        // The next write is probably close behind, and then the run costs what an aligned one would.
        self.is_tail_staged = edges.is_in_run() && self.is_short();
        if self.is_tail_staged {
            self.tail = edges.tail().await?;
            bytes = self.parts().concat().into();
        }
        let staging = Wait::Staging.during(stager.stage(&disk.gateway, disk.id, self.whole.start, bytes));
        let staged_tail = self.is_tail_staged.then(|| std::mem::take(&mut self.tail));
        let tail = async { if let Some(tail) = staged_tail { Ok(tail) } else { edges.tail().await } };
        let (completed, pieces) = join(try_join(edges.head(), tail), staging).await;
        (self.head, self.tail) = completed?;
        self.pieces = Some(pieces);
        Ok(())
    }

    /// Their blocks will go through the log.
    fn forget_pieces(&mut self) {
        (self.pieces, self.is_tail_staged) = (None, false);
    }

    /// Returns the last position.
    fn append_to(self, session: &Session, serial: impl Fn() -> u64) -> Position {
        let first = self.whole.start - u64::from(self.head.block().is_some());
        if let Some(sequel) = self.tail.sequel() {
            sequel.upgrade().expect("a write that has failed is never appended").note_logged(session.number);
        }
        let is_in_parts = self.parts().iter().filter(|part| !part.is_empty()).count() > 1;
        if is_in_parts && self.pieces.is_none() && self.is_short() {
            return session.append_blocks(first, self.parts().concat().into(), serial);
        }
        let Self { head, whole, middle, tail, pieces, is_tail_staged } = self;
        let mut last = Position::ZERO;
        for (block, bytes) in [(first, head.block()), (whole.end, tail.block().filter(|_| !is_tail_staged))] {
            last = bytes.map_or(last, |bytes| session.append_blocks(block, bytes.clone(), &serial));
        }
        match pieces {
            Some(pieces) => session.append_pieces(pieces, serial),
            None if whole.is_empty() => last,
            None if middle.is_empty() => {
                let op = Op::Zero { serial: serial(), block: whole.start, count: whole.end - whole.start };
                session.append(op, Bytes::new())
            }
            None => session.append_blocks(whole.start, middle, serial),
        }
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
        let offered = offer_head(&turn, &bytes, &data);
        // Before any wait for earlier writes, or each of a chain on one block would go to the back of the line.
        let request = self.disk.queue.enter();
        request.until_started().await;
        let (session, last, appended) = self.append(turn, &bytes, &data, offered.as_deref()).await?;
        serials.set(Some(appended.serials.clone()));
        let _awaited = Awaited::begin(self, appended);
        self.save(session, last).await
    }

    /// Gives a write its place in the log, and returns its last position.
    async fn append(
        &self,
        turn: Turn<'_>,
        bytes: &Range<u64>,
        data: &Data,
        offered: Option<&Sequel>,
    ) -> Result<(Rc<Session>, Position, Appended), IoError> {
        let (edges, stager);
        let mut blocks = Blocks::without_edges(bytes, data);
        edges = Edges::new(self, &turn, bytes, data, offered);
        stager = self.disk.stager_for(blocks.middle.len());
        // These are boxed, so that a small, aligned write's future doesn't carry them.
        if let Some(stager) = &stager {
            Box::pin(blocks.stage_and_complete(&self.disk, stager, &edges)).await?;
        } else if !(bytes.start.is_multiple_of(BLOCK) && bytes.end.is_multiple_of(BLOCK)) {
            Box::pin(blocks.complete(&edges)).await?;
        }
        turn.reached().await;
        // A write that is withheld in part may be made again whole, so no trim passes it on any of its blocks.
        let trimmed =
            matches!(data, Data::Zeros).then(|| blocks_of(bytes)).filter(|it| !self.uncommitted.touch(it));
        let session = loop {
            let session = self
                .session_with_room(turn.arrival(), data.size(), blocks.size() as u64, trimmed.as_ref())
                .await?;
            if blocks.head.holds(self, &session) && blocks.tail.holds(self, &session) {
                break session;
            }
            Box::pin(blocks.complete(&edges)).await?;
        };
        // Another session's checkpoints know nothing of the pieces, and may have declared them dead.
        if !stager.as_ref().is_some_and(|stager| Rc::ptr_eq(stager, &session)) {
            blocks.forget_pieces();
        }

        // Nothing waits from here to the last append, so no snapshot can fall between its records.
        let attached = session.head.borrow().attached.map(|attached| attached.id);
        assert_eq!(attached, Some(self.attachment.id), "only the attachment that the log names may write");
        let (given, sequel) = (Cell::new(None), blocks.tail.sequel().cloned());
        let last = blocks.append_to(&session, || {
            let serial = self.attachment.next_serial(&session);
            given.update(|so_far| Some((so_far.map_or(serial, |(first, _)| first), serial)));
            serial
        });
        let serials =
            given.get().map(|(first, last)| first..=last).expect("each write has a record of its own");
        Ok((session, last, Appended { serials, blocks: blocks_of(bytes), sequel }))
    }

    /// A session that may take `bytes` more, and whose keepers may take the `logged` bytes.
    async fn session_with_room(
        &self,
        arrival: u64,
        bytes: u64,
        logged: u64,
        trimmed: Option<&Range<u64>>,
    ) -> Result<Rc<Session>, IoError> {
        loop {
            let session = self.session().await?;
            if Wait::Commit.during(session.until_room_in_log(logged, trimmed)).await.is_ok()
                && Wait::DirtyMemory.during(session.admit(&self.disk.gateway, arrival, bytes)).await.is_ok()
                && !session.writer.is_deposed()
                && !self.attachment.fenced.get()
                && session.claim_room(logged, trimmed)
            {
                return Ok(session);
            }
        }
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
    pub(crate) fn append_blocks(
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
            session.checkpointer.is_out_of_space()
                || session.writer.lacks_room()
                || session.is_short_of_room()
                || (session.tail.is_shed() && self.gateway.budget.do_loans_lack_room())
        }) || self
            .writes
            .abandoned_at
            .get()
            .is_some_and(|at| self.gateway.rt().now() - at < timeouts::FULL_AFTER_ABANDONMENT)
    }
}
