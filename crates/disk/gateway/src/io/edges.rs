//! A write's **edges**: its first and last block, where it covers them only in part. The log takes only whole blocks.
//!
//! An edge is filled out from the disk, once the earlier writes to that block have their positions. But a guest whose
//! partition begins at sector 63 writes A and then B, which meet within a block and together cover it. So B offers A its
//! part of that block, as a [`Sequel`]. A logs the block for both, and neither reads it.
//!
//! B has then landed in that block alone, as any unanswered write may have. Its own records follow A's, so it is
//! answered only when both are committed.

use std::ops::{Range, RangeInclusive};
use std::rc::{Rc, Weak};
use std::task::Poll;

use bytes::Bytes;
use kelpie_env::{Wait, race};
use kelpie_node_api::IoError;

use crate::io::client::Client;
use crate::io::image::{BLOCK, blocks_of};
use crate::io::order::{Logged, Sequel, Turn};
use crate::io::write::Data;
use crate::session::Session;

/// With this many writes under way, the next is seldom long in coming.
const DEEP_QUEUE: usize = 8;

/// What is to be logged for an edge, and what that rests on.
#[derive(Default)]
pub(crate) enum Edge {
    /// The write ends between blocks here.
    #[default]
    Aligned,
    /// From the disk, as the session with this number had it.
    Filled { block: Bytes, session: u64 },
    /// With the next write's bytes.
    Joined { block: Bytes, sequel: Weak<Sequel> },
    /// The write before has appended it.
    Logged(Logged),
}

impl Edge {
    pub fn block(&self) -> Option<&Bytes> {
        match self {
            Self::Filled { block, .. } | Self::Joined { block, .. } => Some(block),
            Self::Aligned | Self::Logged(_) => None,
        }
    }

    pub fn sequel(&self) -> Option<&Weak<Sequel>> {
        if let Self::Joined { sequel, .. } = self { Some(sequel) } else { None }
    }

    /// The serials of the write before, if that has appended it.
    pub fn logged_in(&self) -> Option<RangeInclusive<u64>> {
        if let Self::Logged(logged) = self { Some(logged.serials.clone()) } else { None }
    }

    /// Whether it is still right for an append to the `present` session at this moment.
    pub fn holds(&self, present: &Session) -> bool {
        match self {
            Self::Aligned => true,
            // Otherwise it may rest on a record that has been left out.
            Self::Filled { session, .. } | Self::Logged(Logged { session, .. }) => *session == present.number,
            // A read may have shown that a write which has failed never happened.
            Self::Joined { sequel, .. } => sequel.strong_count() > 0,
        }
    }
}

/// One write, which has its place in the order and has been let past the disk's limits.
pub(crate) struct Edges<'a> {
    client: &'a Client,
    turn: &'a Turn<'a>,
    bytes: &'a Range<u64>,
    data: &'a Data,
    offered: Option<&'a Sequel>,
}

/// Offers a write's part of its first block to the write before, if that could use it. The caller keeps the
/// result until it is answered.
pub(crate) fn offer_head(turn: &Turn<'_>, bytes: &Range<u64>, data: &Data) -> Option<Rc<Sequel>> {
    let (Data::Bytes(data), start) = (data, bytes.start) else { return None };
    let length = (start.next_multiple_of(BLOCK) - start) as usize;
    (1..=data.len()).contains(&length).then(|| turn.offer(|| Sequel::new(start, data.slice(..length))))?
}

impl<'a> Edges<'a> {
    pub fn new(
        client: &'a Client,
        turn: &'a Turn<'a>,
        bytes: &'a Range<u64>,
        data: &'a Data,
        offered: Option<&'a Sequel>,
    ) -> Self {
        Self { client, turn, bytes, data, offered }
    }

    /// Whether it follows close behind a write that ends in its first block, and leaves its last for another.
    pub fn is_in_run(&self) -> bool {
        self.offered.is_some() && !self.bytes.end.is_multiple_of(BLOCK)
    }

    /// The block that the write begins within.
    pub async fn head(&self) -> Result<Edge, IoError> {
        if self.bytes.start.is_multiple_of(BLOCK) {
            return Ok(Edge::Aligned);
        }
        let block = self.bytes.start / BLOCK;
        self.turn.reached_at(block).await;
        // Only a record of its own can show that a write has landed.
        let has_other_record = self.bytes.end > (block + 1) * BLOCK;
        if let Some(logged) = self.offered.and_then(Sequel::logged).filter(|_| has_other_record)
            && self.client.session().await?.number == logged.session
        {
            return Ok(Edge::Logged(logged.clone()));
        }
        self.fill(block).await
    }

    /// The block that it ends within, unless it also begins within that.
    pub async fn tail(&self) -> Result<Edge, IoError> {
        let block = self.bytes.end / BLOCK;
        if self.bytes.end.is_multiple_of(BLOCK) || self.bytes.start > block * BLOCK {
            return Ok(Edge::Aligned);
        }
        let fill = async || {
            self.turn.reached_at(block).await;
            self.fill(block).await
        };
        let Data::Bytes(data) = self.data else { return fill().await };
        let join = async {
            let sequel = self.turn.sequel_at(self.bytes.end).await;
            let own = &data[(block * BLOCK - self.bytes.start) as usize..];
            Ok(Edge::Joined { block: [own, sequel.bytes()].concat().into(), sequel: Rc::downgrade(&sequel) })
        };
        let fill_unless_joined = async {
            let_others_begin().await;
            self.expect_next_write();
            fill().await
        };
        race(join, fill_unless_joined).await
    }

    /// A write in order will probably have a sequel, which a guest with a shallow queue may send only on hearing of this one.
    fn expect_next_write(&self) {
        let Client { disk, .. } = self.client;
        let Some((session, byte_before)) = disk.live_session().zip(self.bytes.start.checked_sub(1)) else {
            return;
        };
        let follows_dirty_block =
            || session.state().tail().dirty().within(blocks_of(&(byte_before..self.bytes.start))).count() > 0;
        if disk.writes.under_way.get() < DEEP_QUEUE && (self.offered.is_some() || follows_dirty_block()) {
            self.client.prefetch_after(self.bytes);
        }
    }

    async fn fill(&self, block: u64) -> Result<Edge, IoError> {
        // This write is hidden until it commits, so it can build on one that is too.
        let (old, session) = Wait::PartialBlock.during(Box::pin(self.client.peek(block))).await?;
        let mut new = old.concat();
        self.data.lay_over(self.bytes, block, &mut new);
        Ok(Edge::Filled { block: new.into(), session })
    }
}

/// Lets the requests that came together with this one take their first step. `yield_now` would cost each of them a
/// look at the sockets.
async fn let_others_begin() {
    let mut has_waited = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
