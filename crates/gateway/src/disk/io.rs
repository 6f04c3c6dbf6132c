//! Reads, writes and flushes of a live disk.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_front::{CacheMode, IoError};
use kelpie_holder::ReadError;
use kelpie_inode::Op;
use kelpie_log::Deposed;
use kelpie_types::{BLOCK_SIZE, Position};

use super::session::Session;
use super::{Client, Disk};
use crate::Gateway;
use crate::image::{Gathered, Image};
use crate::volume::blocks_of;

const BLOCK: u64 = BLOCK_SIZE as u64;
/// Longer writes are split, so that no record holds up a connection for long.
const RECORD_BYTES: usize = 256 << 10;
const RETRY_MAX: Duration = Duration::from_millis(200);

pub(crate) enum Data {
    Bytes(Bytes),
    Zeros,
}

/// Counts a write for as long as it lasts, however it ends.
struct Writing<'a>(&'a Disk);

impl<'a> Writing<'a> {
    fn begin(disk: &'a Disk) -> Self {
        if disk.writing.replace(disk.writing.get() + 1) == 0 {
            disk.writing_since.set(disk.gateway.rt().now());
        }
        Self(disk)
    }
}

impl Drop for Writing<'_> {
    fn drop(&mut self) {
        self.0.writing.update(|count| count - 1);
        self.0.give_up_refused_writes();
    }
}

impl Session {
    /// The newest contents of `blocks`, and the position that must commit before they may be shown.
    pub(super) async fn read(
        &self,
        gateway: &Gateway,
        blocks: Range<u64>,
    ) -> Result<(Vec<Bytes>, Position), Deposed> {
        let mut pause = Duration::ZERO;
        loop {
            self.ready().await?;
            // The lease, the dirty map and the checkpoint are looked at in one instant. That is when
            // the read takes effect: holders then serve exactly that version, or nothing.
            let (image, mut gathered, mut unsaved) =
                (self.image(), Gathered::new(blocks.clone()), Position::ZERO);
            let mut absent = false;
            for run in self.dirty.borrow().within(blocks.clone()) {
                absent |= run.absent;
                gathered.fill(run.blocks, &run.bytes);
                unsaved = unsaved.max(if run.acknowledged { Position::ZERO } else { run.position });
            }
            if absent {
                Box::pin(self.until_present(blocks.clone())).await?;
                continue;
            }
            match gateway.gather(&image, &mut gathered).await {
                Ok(()) => return Ok((gathered.finish(), unsaved)),
                Err(ReadError::Gone | ReadError::Unavailable) => self.back_off(&mut pause).await,
            }
        }
    }

    /// Waits until the dirty map and the checkpoint together are the disk, and the lease holds.
    async fn ready(&self) -> Result<(), Deposed> {
        loop {
            self.writer.lease().await?;
            // The dirty map can't undo writes, so after a rollback only a checkpoint shows the truth.
            let rolled_back = self.head.borrow().rolled_back;
            if self.base.borrow().through >= rolled_back {
                return Ok(());
            }
            Box::pin(self.settle(rolled_back)).await?;
        }
    }

    /// The first retry is at once, since a checkpoint that overtook the read is the usual reason.
    async fn back_off(&self, pause: &mut Duration) {
        if !pause.is_zero() {
            self.rt.sleep(*pause).await;
        }
        *pause = (*pause * 2).clamp(Duration::from_millis(5), RETRY_MAX);
    }

    /// Appends whole blocks from `block` on, and returns the last position.
    pub(super) fn append_blocks(
        &self,
        mut block: u64,
        mut bytes: Bytes,
        serial: impl Fn() -> u64,
        acknowledged: bool,
    ) -> Position {
        loop {
            let part = bytes.split_to(bytes.len().min(RECORD_BYTES));
            let op = Op::Write { serial: serial(), block };
            block += (part.len() / BLOCK_SIZE) as u64;
            let position = self.append(op, part, acknowledged);
            if bytes.is_empty() {
                return position;
            }
        }
    }
}

impl Client {
    pub async fn read(&self, blocks: Range<u64>) -> Result<Vec<Bytes>, IoError> {
        loop {
            let session = self.session().await?;
            // A write that is under way is waited for. Showing it early could show what is then lost,
            // and showing the older block could let a write whose client has gone land afterwards.
            if let Ok((parts, unsaved)) = session.read(&self.disk.gateway, blocks.clone()).await
                && session.writer.commit(unsaved).await.is_ok()
            {
                return Ok(parts);
            }
        }
    }

    pub async fn write(&self, bytes: Range<u64>, data: Data, fua: bool) -> Result<(), IoError> {
        if bytes.is_empty() {
            return self.flush().await;
        }
        let _writing = Writing::begin(&self.disk);
        let acknowledge = self.cache == CacheMode::Writeback && !fua;
        let turn = self.disk.order.turn(blocks_of(&bytes)).await;
        let whole = bytes.start.div_ceil(BLOCK)..bytes.end / BLOCK;
        let mut edges = Vec::new();
        if !bytes.start.is_multiple_of(BLOCK) || !bytes.end.is_multiple_of(BLOCK) {
            edges = Box::pin(self.complete_edges(&bytes, &data, acknowledge)).await?;
        }
        let size = if let Data::Bytes(data) = &data { data.len() as u64 } else { 0 };
        let mut session = self.session_with_room(size, acknowledge).await?;
        let middle = match data {
            Data::Bytes(data) if !whole.is_empty() => {
                let offset = |block: u64| (block * BLOCK - bytes.start) as usize;
                data.slice(offset(whole.start)..offset(whole.end))
            }
            _ => Bytes::new(),
        };
        let stager = (!acknowledge
            && session.should_stage(middle.len(), self.disk.writing.get(), self.disk.writing_since.get()))
        .then(|| session.clone());
        let mut pieces = None;
        if let Some(stager) = &stager {
            pieces = Some(
                Box::pin(stager.stage(&self.disk.gateway, self.disk.id, whole.start, middle.clone())).await,
            );
            if stager.writer.is_deposed() || self.attachment.fenced.get() {
                (pieces, session) = (None, self.session_with_room(size, false).await?);
            }
        }

        // Nothing waits from here to the last append, so no snapshot can fall within one write.
        let serial = || self.attachment.next_serial();
        let mut last = Position::ZERO;
        for (block, completed) in edges {
            last = session.append_blocks(block, completed, serial, acknowledge);
        }
        if let Some(pieces) = pieces {
            last = session.append_pieces(pieces, serial);
        } else if !middle.is_empty() {
            last = session.append_blocks(whole.start, middle, serial, acknowledge);
        } else if !whole.is_empty() {
            let op = Op::Zero { serial: serial(), block: whole.start, count: whole.end - whole.start };
            last = session.append(op, Bytes::new(), acknowledge);
        }
        drop(turn);
        if acknowledge { Ok(()) } else { self.save(session, last).await }
    }

    async fn session_with_room(&self, bytes: u64, leased: bool) -> Result<Rc<Session>, IoError> {
        loop {
            let session = self.session().await?;
            if session.admit(&self.disk.gateway, bytes).await.is_ok()
                && (!leased || session.writer.lease().await.is_ok())
                && !session.writer.is_deposed()
                && !self.attachment.fenced.get()
            {
                return Ok(session);
            }
        }
    }

    /// The first and last block of a write, where it covers them only in part, filled out from the disk.
    async fn complete_edges(
        &self,
        bytes: &Range<u64>,
        data: &Data,
        shown_at_once: bool,
    ) -> Result<Vec<(u64, Bytes)>, IoError> {
        let blocks = blocks_of(bytes);
        let mut edges = vec![blocks.start, blocks.end - 1];
        edges.dedup();
        edges.retain(|block| block * BLOCK < bytes.start || (block + 1) * BLOCK > bytes.end);
        let completed = edges.into_iter().map(async |block| {
            // If this write is itself hidden until it commits, it can build on one that is too.
            let old =
                if shown_at_once { self.read(block..block + 1).await? } else { self.peek(block).await? };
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

    async fn peek(&self, block: u64) -> Result<Vec<Bytes>, IoError> {
        loop {
            if let Ok((parts, _)) = self.session().await?.read(&self.disk.gateway, block..block + 1).await {
                return Ok(parts);
            }
        }
    }

    /// Waits until what was appended at `position` is committed, in that session or a later one.
    async fn save(&self, mut session: Rc<Session>, mut position: Position) -> Result<(), IoError> {
        while session.writer.commit(position).await.is_err() {
            drop(session);
            session = self.session().await?;
            position = session.writer.last();
        }
        Ok(())
    }

    pub async fn flush(&self) -> Result<(), IoError> {
        loop {
            let session = self.session().await?;
            // Even with nothing to save, a gateway that has been replaced must not say that all is well.
            if session.writer.lease().await.is_ok() {
                let position = session.last_acknowledged.get();
                return self.save(session, position).await;
            }
        }
    }

    /// The stretches of `blocks` that may hold data, sorted by start, and where the look ended.
    pub async fn mapped(&self, blocks: Range<u64>) -> Result<(Vec<Range<u64>>, u64), IoError> {
        let mut pause = Duration::ZERO;
        loop {
            let session = self.session().await?;
            if session.ready().await.is_err() {
                continue;
            }
            let (image, dirty): (_, Vec<_>) =
                (session.image(), session.dirty.borrow().within(blocks.clone()).collect());
            let Ok((stored, end)) = self.disk.gateway.mapped(image.root(), blocks.clone()).await else {
                session.back_off(&mut pause).await;
                continue;
            };
            let unsaved = dirty.iter().filter(|run| !run.acknowledged).map(|run| run.position).max();
            if session.writer.commit(unsaved.unwrap_or_default()).await.is_err() {
                continue;
            }
            let mut data: Vec<_> = dirty
                .iter()
                .filter(|run| run.absent || !run.bytes.is_empty())
                .map(|run| run.blocks.clone())
                .collect();
            for mut stretch in stored {
                let later = &dirty[dirty.partition_point(|run| run.blocks.end <= stretch.start)..];
                for run in later.iter().take_while(|run| run.blocks.start < stretch.end) {
                    data.push(stretch.start..run.blocks.start);
                    stretch.start = run.blocks.end;
                }
                data.push(stretch);
            }
            data.retain(|stretch| !stretch.is_empty());
            data.sort_unstable_by_key(|stretch| stretch.start);
            return Ok((data, end));
        }
    }
}
