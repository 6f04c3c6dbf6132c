//! Writes, trims and flushes of a live disk.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};

use bytes::Bytes;
use futures::future::{join, try_join};
use kelpie_env::{Instant, Wait};
use kelpie_node_api::IoError;
use kelpie_types::Position;
use smallvec::SmallVec;

use crate::disk::Disk;
use crate::io::client::Client;
use crate::io::edges::{Edge, Edges, offer_head};
use crate::io::image::{BLOCK, blocks_of};
use crate::io::order::{Logged, Sequel, Turn, overlap};
use crate::io::staging::Piece;
use crate::session::Session;
use crate::state::{Admit, AwaitedWrite, DiskState, GuestChange, Lack, Receipt, Record, Standing};
use crate::timeouts;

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

    /// Puts the part of a write to `bytes` that lies in `block` into that block's `contents`.
    pub fn lay_over(&self, bytes: &Range<u64>, block: u64, contents: &mut [u8]) {
        let start = block * BLOCK;
        let covered = bytes.start.max(start)..bytes.end.min(start + BLOCK);
        let target = &mut contents[(covered.start - start) as usize..(covered.end - start) as usize];
        match self {
            Self::Bytes(data) => {
                target.copy_from_slice(&data[(covered.start - bytes.start) as usize..][..target.len()])
            }
            Self::Zeros => target.fill(0),
        }
    }
}

/// Guests' writes to one disk.
#[derive(Default)]
pub(crate) struct Writes {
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

/// One client's writes that are waiting for their records to commit, oldest first.
#[derive(Default)]
pub(crate) struct Uncommitted(RefCell<VecDeque<Appended>>);

struct Appended {
    serials: RangeInclusive<u64>,
    blocks: Range<u64>,
    /// Set if its records have bytes of the next write too.
    sequel: Option<Weak<Sequel>>,
    head_logged_in: Option<RangeInclusive<u64>>,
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
    /// Among its attachment's.
    key: usize,
}

impl<'a> Awaited<'a> {
    fn begin(client: &'a Client, bytes: Range<u64>, data: Data, mut appended: Appended) -> Self {
        let last_serial = *appended.serials.end();
        let (serials, sequel) = (appended.serials.clone(), appended.sequel.clone());
        let write =
            AwaitedWrite { serials, bytes, data, head_logged_in: appended.head_logged_in.take(), sequel };
        let key = client.attachment.awaited_writes.borrow_mut().insert(write);
        client.uncommitted.0.borrow_mut().push_back(appended);
        Self { client, last_serial, key }
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        let Client { disk, attachment, uncommitted, .. } = self.client;
        let index = uncommitted.0.borrow().iter().position(|it| *it.serials.end() == self.last_serial);
        uncommitted.0.borrow_mut().remove(index.expect("it is listed until now"));
        attachment.awaited_writes.borrow_mut().remove(self.key);
        if !attachment.awaits_writes() && !attachment.fenced.get() {
            disk.live_session().inspect(|session| session.change(DiskState::give_up_withheld_writes));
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

    /// They are appended in this order.
    fn records(&self) -> SmallVec<[Record; 1]> {
        let (whole, mut records) = (self.whole.clone(), SmallVec::new());
        let first = whole.start - u64::from(self.head.block().is_some());
        let is_in_parts = self.parts().iter().filter(|part| !part.is_empty()).count() > 1;
        if is_in_parts && self.pieces.is_none() && self.is_short() {
            records.push(Record::Data { block: first, bytes: self.parts().concat().into() });
            return records;
        }
        let tail = self.tail.block().filter(|_| !self.is_tail_staged);
        for (block, bytes) in [(first, self.head.block()), (whole.end, tail)] {
            records.extend(bytes.map(|bytes| Record::Data { block, bytes: bytes.clone() }));
        }
        match &self.pieces {
            Some(pieces) => records.extend(pieces.iter().map(Piece::record)),
            None if whole.is_empty() => {}
            None if self.middle.is_empty() => records.push(Record::Zeros(whole)),
            None => records.push(Record::Data { block: whole.start, bytes: self.middle.clone() }),
        }
        records
    }
}

/// What came of one try at appending a write.
enum Attempt {
    Appended(Receipt),
    Lacks(Lack),
    /// What its edges were filled out from no longer holds.
    StaleEdges,
    Deposed,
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
        let _awaited = Awaited::begin(self, bytes, data, appended);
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
        let passing =
            matches!(data, Data::Zeros).then(|| blocks_of(bytes)).filter(|it| !self.uncommitted.touch(it));
        let (passing, is_trim, mut has_waited) = (passing.as_ref(), data.size() == 0, false);
        loop {
            if self.disk.order.pause.is_on() {
                Box::pin(self.disk.order.pause.outlast(self.disk.gateway.rt())).await;
            }
            let session = self.session().await?;
            // Another session's checkpoints know nothing of the pieces, and may have declared them dead.
            if !stager.as_ref().is_some_and(|stager| Rc::ptr_eq(stager, &session)) {
                blocks.forget_pieces();
            }
            let change =
                GuestChange { attachment: &self.attachment, logged: blocks.size() as u64, is_trim, passing };
            let standing =
                session.memory_lines.standing(turn.arrival(), is_trim, std::mem::take(&mut has_waited));
            match self.try_append(&session, &blocks, &change, standing) {
                Attempt::Appended(Receipt { last, serials }) => {
                    let (sequel, head_logged_in) = (blocks.tail.sequel().cloned(), blocks.head.logged_in());
                    let appended = Appended { serials, blocks: blocks_of(bytes), sequel, head_logged_in };
                    return Ok((session, last, appended));
                }
                Attempt::Lacks(Lack::LogSpace) => {
                    let _ =
                        Wait::Commit.during(Box::pin(session.until_log_space(change.logged, passing))).await;
                }
                Attempt::Lacks(Lack::Memory) => {
                    let memory = Box::pin(session.until_memory(&self.disk.gateway, turn.arrival(), is_trim));
                    has_waited = Wait::DirtyMemory.during(memory).await.is_ok();
                }
                Attempt::StaleEdges => Box::pin(blocks.complete(&edges)).await?,
                Attempt::Deposed => {}
            }
        }
    }

    /// The one step of a write that changes the disk.
    fn try_append(
        &self,
        session: &Session,
        blocks: &Blocks,
        change: &GuestChange,
        standing: Standing,
    ) -> Attempt {
        let edges_hold = blocks.head.holds(session) && blocks.tail.holds(session);
        session.change(|state| match state.admit(change, standing) {
            Admit::Go(permit) if edges_hold => {
                let receipt = permit.append(blocks.records()).expect("each write has a record of its own");
                if let Some(sequel) = blocks.tail.sequel() {
                    sequel
                        .upgrade()
                        .expect("a write that has failed is never appended")
                        .note_logged(Logged { session: session.number, serials: receipt.serials.clone() });
                }
                Attempt::Appended(receipt)
            }
            Admit::Go(_) => Attempt::StaleEdges,
            Admit::Wait(lack) => Attempt::Lacks(lack),
            Admit::Deposed => Attempt::Deposed,
        })
    }

    /// Waits until what was appended at `position` is committed, in that session or a later one.
    async fn save(&self, mut session: Rc<Session>, mut position: Position) -> Result<(), IoError> {
        while session.writer.commit(position).await.is_err() {
            drop(session);
            session = self.session_without_withheld().await?;
            position = session.writer.last();
        }
        self.relay_writes.update(|count| count.max(session.state().committed_guests().relay_writes));
        Ok(())
    }

    /// A session of this attachment that withholds no writes.
    async fn session_without_withheld(&self) -> Result<Rc<Session>, IoError> {
        loop {
            // This fails once the attachment has ended, which is the other way for them to go.
            let session = self.session().await?;
            if !session.state().withholds_writes() {
                return Ok(session);
            }
            let _ = Box::pin(session.shortage_changed()).await;
        }
    }

    /// Every answered write is saved, so this only tells a client that is known to have been replaced.
    pub fn flush(&self) -> Result<(), IoError> {
        self.unless_fenced(())
    }
}

impl Disk {
    pub fn lacks_space(&self) -> bool {
        let session = self.session.borrow();
        session.as_ref().is_some_and(|session| {
            session.state().is_out_of_space()
                || session.writer.lacks_room()
                || session.state().is_short_of_log_space()
                || (session.state().tail().is_shed() && self.gateway.budget.do_loans_lack_room())
        }) || self
            .writes
            .abandoned_at
            .get()
            .is_some_and(|at| self.gateway.rt().now() - at < timeouts::FULL_AFTER_ABANDONMENT)
    }
}
