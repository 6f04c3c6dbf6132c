//! A piece is the unit of work and of memory: a whole request, or a stretch of a long read or write.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_event_loop::Outage;
use kelpie_nbd_wire::transmission::{Command, Request};
use kelpie_node_api::{BLOCK_SIZE, IoError, OutagePolicy, Volume};
use tokio::time::Instant;

use crate::block_status::Contexts;
use crate::long_read::{ReadSpools, SpooledRead};
use crate::request::Failure;

/// Stands for a piece's bookkeeping, here and in the volume.
pub const OVERHEAD: usize = 1024;

/// The first failure among a request's pieces. Whoever holds the last reference sends the verdict.
pub type Verdict = Rc<Cell<Option<Failure>>>;

pub struct Piece {
    pub request: Request,
    pub offset: u64,
    pub length: usize,
    /// What was taken from the connection's account.
    pub cost: usize,
    /// Unset if this is the request's only piece.
    pub verdict: Option<Verdict>,
    /// Set if it had to wait while the connection was stuck, or if a drain may have to fail it.
    pub queued_since: Option<Instant>,
    /// Set if it was first in line while the connection was full. Only for reports.
    pub first_in_line_since: Option<Instant>,
}

pub struct Finished {
    pub piece: Piece,
    /// The data for its reply.
    pub result: Result<Vec<Bytes>, Failure>,
}

/// What the pieces of one connection have in common.
pub struct Workshop<'a, V> {
    pub volume: &'a V,
    pub contexts: Contexts,
    pub is_relays: bool,
    /// Each piece holds the one that was here when it began, so that those which are slow can be noticed.
    pub cohort: RefCell<Rc<()>>,
    pub outage: Outage<IoError>,
    /// Pieces that have been let through, but have yet to take their first step and so their place in the volume.
    pub unbegun: Cell<usize>,
    /// Set if its replies are simple.
    pub read_spools: Option<ReadSpools>,
    /// The later pieces of the long read whose reply has begun. They run alone, one after another.
    pub spooled: RefCell<Option<SpooledRead>>,
}

impl Piece {
    /// How another piece of its request has failed, if one has.
    pub fn failure(&self) -> Option<Failure> {
        self.verdict.as_ref().and_then(|verdict| verdict.get())
    }

    /// Tells its request's other pieces, ahead of its own reply.
    pub fn fail_request(&self, failure: Failure) {
        self.verdict.iter().for_each(|verdict| verdict.update(|first| first.or(Some(failure))));
    }

    /// `input` is a write's payload, or the reason to refuse the request.
    pub async fn run(self, workshop: &Workshop<'_, impl Volume>, input: Result<Bytes, Failure>) -> Finished {
        let Workshop { volume, outage, unbegun, .. } = workshop;
        unbegun.update(|count| count - 1);
        let _cohort = workshop.cohort.borrow().clone();
        if let Some(spooled) = workshop.spooled.take()
            && input.is_ok()
            && let Some(data) = Box::pin(spooled.read(self.offset, self.length)).await
        {
            workshop.spooled.replace(Some(spooled).filter(|_| !self.rest().is_empty()));
            return Finished { piece: self, result: Ok(vec![data]) };
        }
        let overdue = |cause| {
            // QEMU pauses its guest for lack of space, and hands it any other error.
            let cause = if volume.lacks_space() { IoError::NoSpace } else { cause };
            volume.note_overdue(cause);
            Err(cause.into())
        };
        // The volume would time each stretch of a spooled read afresh.
        let queued_since = self.queued_since.or_else(|| self.spools(workshop).map(|_| Instant::now()));
        let queued_since = match self.request.cookie >> Request::RELAY_COOKIE_BITS {
            held @ 1.. if workshop.is_relays => {
                queued_since.unwrap_or_else(Instant::now).checked_sub(Duration::from_millis(held))
            }
            _ => queued_since,
        };
        let queued_since = queued_since.filter(|_| volume.outage() == OutagePolicy::Fail);
        let result = match (self.failure(), &input, queued_since) {
            // Its request has failed already, and is only waiting to be answered.
            (Some(failure), ..) => Err(failure),
            (None, &Err(Failure::Volume(cause)), _) if cause.is_timeout() => overdue(cause),
            (None, _, queued_since) => {
                // Moved into what follows, it would take its room twice over.
                let attempt = pin!(self.attempt(workshop, input));
                match queued_since {
                    Some(since) => Box::pin(outage.limit(since, attempt)).await.unwrap_or_else(overdue),
                    None => tokio::select! {
                        biased;
                        result = attempt => result,
                        cause = outage.until_all_expire() => overdue(cause),
                    },
                }
            }
        };
        Finished { piece: self, result }
    }

    /// The bytes that its request has beyond it.
    fn rest(&self) -> Range<u64> {
        self.offset + self.length as u64..self.request.offset + u64::from(self.request.length)
    }

    /// Where the rest of its request is to be held, if it is the first piece of a long read with a simple reply.
    fn spools<'a, V>(&self, workshop: &'a Workshop<'_, V>) -> Option<&'a ReadSpools> {
        let is_first_of_several = self.verdict.is_some() && self.offset == self.request.offset;
        workshop.read_spools.as_ref().filter(|_| self.request.command == Command::Read && is_first_of_several)
    }

    /// Its own bytes are read last, so that it never holds more than it has paid for.
    async fn read_whole(
        &self,
        workshop: &Workshop<'_, impl Volume>,
        spools: &ReadSpools,
    ) -> Result<Vec<Bytes>, Failure> {
        let (rest, step) = (self.rest(), self.length.next_multiple_of(BLOCK_SIZE as usize));
        let mut spooled = spools.begin(&rest);
        for offset in rest.clone().step_by(step) {
            let Some(so_far) = spooled else { break };
            let parts = workshop.volume.read(offset, step.min((rest.end - offset) as usize)).await?;
            workshop.outage.note_success();
            spooled = so_far.append(parts).await;
            // Neither need wait, if the blocks are cached and the spool is quick.
            kelpie_event_loop::yield_now().await;
        }
        let own = self.execute(workshop, Ok(Bytes::new())).await?;
        workshop.spooled.replace(spooled);
        Ok(own)
    }

    async fn attempt(
        &self,
        workshop: &Workshop<'_, impl Volume>,
        input: Result<Bytes, Failure>,
    ) -> Result<Vec<Bytes>, Failure> {
        let outage = &workshop.outage;
        let result = match self.spools(workshop).filter(|_| input.is_ok()) {
            Some(spools) => Box::pin(self.read_whole(workshop, spools)).await,
            None => self.execute(workshop, input).await,
        };
        match result {
            Ok(_) => outage.note_success(),
            Err(Failure::Volume(error)) if error.is_timeout() => outage.note_timeout(error),
            Err(_) => {}
        }
        result
    }

    async fn execute(
        &self,
        Workshop { volume, contexts, .. }: &Workshop<'_, impl Volume>,
        input: Result<Bytes, Failure>,
    ) -> Result<Vec<Bytes>, Failure> {
        let payload = input?;
        if let Some(since) = self.queued_since.into_iter().chain(self.first_in_line_since).min() {
            volume.note_queued(since.elapsed());
        }
        let Self { request, offset, length, .. } = self;
        match request.command {
            Command::Read => {
                let parts = volume.read(*offset, *length).await?;
                assert_eq!(
                    parts.iter().map(Bytes::len).sum::<usize>(),
                    *length,
                    "a read has the wrong length"
                );
                return Ok(parts);
            }
            Command::BlockStatus => return Ok(contexts.describe(*volume, request).await?),
            Command::Write => volume.write(*offset, payload).await?,
            Command::Trim | Command::WriteZeroes => volume.zero(*offset, request.length.into()).await?,
            Command::Flush => volume.flush().await?,
            // It is only a hint, so warming the cache with the first piece will do.
            Command::Cache => drop(volume.read(*offset, *length).await?),
            Command::Disconnect | Command::Unknown => unreachable!("intake lets neither through"),
        }
        Ok(Vec::new())
    }
}
