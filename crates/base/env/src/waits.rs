//! What a guest's request waits for, and for how long.
//!
//! A request's waits are deep in several crates, and handing a timer down to each would burden them all. So code
//! that may wait only labels its future, with [`Wait::during`]. A labelled future that can't go on leaves its label
//! in a thread-local variable, where the [`Timed`] request that is being polled finds it. The outermost label wins:
//! a read that completes a partial block counts as that, and not as a wait for holders.
//!
//! This costs one look at the clock for each poll of a request, and nothing that it measures decides anything.

use std::cell::Cell;
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use pin_project_lite::pin_project;
use strum::{EnumCount, IntoStaticStr, VariantArray};

use crate::{Instant, Rt};

/// The names are those of a node's log and metrics. docs/operating.md says what to do about each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, EnumCount, IntoStaticStr, VariantArray)]
#[strum(serialize_all = "snake_case")]
pub enum Wait {
    /// In the front end, whose connection had as much under way as it may.
    Queued,
    /// For the limits that an operator has put on the disk.
    Limits,
    /// For earlier writes to the same blocks.
    Overlap,
    /// For the rest of a block that the write covers only in part.
    PartialBlock,
    /// For write-back to make room.
    DirtyMemory,
    /// For holders to store a large write.
    Staging,
    /// For keepers to store records.
    Commit,
    /// For keepers to confirm that this gateway is still the writer.
    Confirmation,
    /// For holders to serve blocks, or pages of the inode.
    Holders,
    /// For this node to get the disk's log.
    Takeover,
    /// For the other disks of a group of snapshots to reach the same instant.
    GroupSnapshot,
    /// Work on the node's own thread, and any wait without a label.
    Other,
}

thread_local! {
    static BLOCKED_ON: Cell<Wait> = const { Cell::new(Wait::Other) };
}

impl Wait {
    /// What the [`Timed`] request that has just been polled, and can't go on, is waiting for.
    pub fn of_last_poll() -> Self {
        BLOCKED_ON.get()
    }

    /// Counts the time for which `future` holds up a request as this wait.
    pub fn during<F: Future>(self, future: F) -> Labelled<F> {
        Labelled { wait: self, future }
    }
}

pin_project! {
    pub struct Labelled<F> {
        wait: Wait,
        #[pin]
        future: F,
    }
}

impl<F: Future> Future for Labelled<F> {
    type Output = F::Output;

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<F::Output> {
        let this = self.project();
        let poll = this.future.poll(cx);
        if poll.is_pending() {
            BLOCKED_ON.set(*this.wait);
        }
        poll
    }
}

/// Nanoseconds spent on each [`Wait`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Breakdown([u64; Wait::COUNT]);

impl Breakdown {
    pub fn charge(&mut self, wait: Wait, time: Duration) {
        self.0[wait as usize] = self.0[wait as usize].saturating_add(time.as_nanos() as u64);
    }

    pub fn add(&mut self, other: &Self) {
        self.0.iter_mut().zip(other.0).for_each(|(mine, other)| *mine = mine.saturating_add(other));
    }

    pub fn total(&self) -> Duration {
        Duration::from_nanos(self.0.iter().sum())
    }

    pub fn iter(&self) -> impl Iterator<Item = (Wait, Duration)> {
        Wait::VARIANTS.iter().copied().zip(self.0.map(Duration::from_nanos))
    }

    pub fn longest(&self) -> Wait {
        self.iter().max_by_key(|&(_, time)| time).map_or(Wait::Other, |(wait, _)| wait)
    }
}

pin_project! {
    /// A request whose time is being broken down.
    pub struct Timed<'a, F> {
        rt: &'a Rt,
        breakdown: Breakdown,
        // What it is waiting for, and since when. Unset before its first poll.
        current: Option<(Wait, Instant)>,
        #[pin]
        request: F,
    }
}

impl Rt {
    /// Runs `request`, and says where its time went.
    pub fn timed<F: Future>(&self, request: F) -> Timed<'_, F> {
        Timed { rt: self, breakdown: Breakdown::default(), current: None, request }
    }
}

impl<F: Future> Future for Timed<'_, F> {
    type Output = (F::Output, Breakdown);

    fn poll(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<Self::Output> {
        let this = self.project();
        let (wait, since) = this.current.unwrap_or_else(|| (Wait::Other, this.rt.now()));
        BLOCKED_ON.set(Wait::Other);
        let poll = this.request.poll(cx);
        let now = this.rt.now();
        this.breakdown.charge(wait, now - since);
        *this.current = Some((BLOCKED_ON.get(), now));
        poll.map(|output| (output, *this.breakdown))
    }
}
