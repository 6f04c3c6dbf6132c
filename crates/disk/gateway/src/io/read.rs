//! Reads of a live disk: the dirty map laid over the last checkpoint.

use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{maybe_done, poll_immediate};
use kelpie_env::{Wait, race};
use kelpie_holder::ReadError;
use kelpie_inode::{Inode, Layer};
use kelpie_log::Deposed;
use kelpie_node_api::IoError;
use kelpie_types::{ObjectId, Position};

use crate::cache::Vintage;
use crate::io::client::Client;
use crate::io::gathered::Gathered;
use crate::io::image::{Image, Mapped};
use crate::session::Session;
use crate::state::Base;
use crate::state::NOW;
use crate::state::dirty::overlay;
use crate::{Gateway, timeouts};

/// How much of the dirty map one request for extents copies. A client may have hundreds under way.
const MAPPED_RUNS_MAX: usize = 1024;

/// Whose read a client makes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Asker {
    /// Its own connection's, which knows that its unanswered writes may yet happen.
    Connection,
    /// The other end of a migration's, which may take this connection for dead.
    OtherNode,
    /// The same, while it is dismissing its guests. The disk's limits mustn't hold that up.
    StoppingNode,
}

impl Asker {
    pub fn is_limited(self) -> bool {
        matches!(self, Self::Connection | Self::OtherNode)
    }
}

impl Client {
    /// Takes a read's place among the disk's writes at once, and waits for it when awaited.
    pub fn earlier_writes(&self, blocks: Range<u64>, asker: Asker) -> impl Future<Output = ()> {
        let place = self.disk.order.place(blocks);
        async move {
            let pass_own_writes = async || {
                while asker != Asker::Connection || !self.lacks_space() {
                    self.disk.gateway.rt().sleep(timeouts::BLOCKED_READ_POLL).await;
                }
                place.reached(Some(self.id)).await;
            };
            race(place.reached(None), async { Box::pin(pass_own_writes()).await }).await;
        }
    }

    pub async fn read(&self, blocks: Range<u64>, asker: Asker) -> Result<Vec<Bytes>, IoError> {
        let request = self.disk.queue.enter();
        request.until_started().await;
        let _counted = self.reads.begin_read().await;
        let reader = (asker == Asker::Connection).then_some(self);
        loop {
            let session = self.session().await?;
            // The keepers are asked while the holders are. Holders take longer, so they are asked first.
            let mut found = pin!(maybe_done(session.read(&self.disk.gateway, blocks.clone(), reader)));
            let _ = poll_immediate(found.as_mut()).await;
            let confirmed = session.writer.confirm();
            Wait::Holders.during(found.as_mut()).await;
            // A write that is under way is waited for. Showing it early could show what is then lost,
            // and showing the older block could let a write whose client has gone land afterwards.
            if let Some(Ok((parts, unsaved))) = found.take_output()
                && session.writer.commit(unsaved).await.is_ok()
                && confirmed.await.is_ok()
            {
                return self.unless_fenced(parts);
            }
        }
    }

    pub async fn confirm(&self) -> Result<(), IoError> {
        while self.session().await?.writer.confirm().await.is_err() {}
        self.unless_fenced(())
    }

    /// A session outlives an attachment that an operator ends, so a slow read may have seen what the
    /// next VM wrote.
    pub(crate) fn unless_fenced<T>(&self, found: T) -> Result<T, IoError> {
        if self.attachment.fenced.get() { Err(self.why_fenced()) } else { Ok(found) }
    }

    /// A block as the newest write has left it, even if that may not be shown yet.
    /// Also gives the number of the session that has it so.
    pub(crate) async fn peek(&self, block: u64) -> Result<(Vec<Bytes>, u64), IoError> {
        loop {
            let session = self.session().await?;
            if let Ok((parts, _)) = session.read(&self.disk.gateway, block..block + 1, None).await {
                return Ok((parts, session.number));
            }
        }
    }

    /// The stretches of `blocks` that may hold data, as far as one look goes.
    pub async fn mapped(&self, blocks: Range<u64>) -> Result<Mapped, IoError> {
        let mut pause = Duration::ZERO;
        loop {
            let session = self.session().await?;
            let confirmed = session.writer.confirm();
            let image = session.image();
            let dirty: Vec<_> =
                session.state().tail().dirty().within(blocks.clone()).take(MAPPED_RUNS_MAX).collect();
            let unsaved = dirty.iter().map(|run| run.position).max().unwrap_or_default();
            if session.state().withholds_from_read(&blocks, |serial| self.uncommitted.awaits(serial)) {
                let _ = session.shortage_changed().await;
                continue;
            }
            let end = dirty.get(MAPPED_RUNS_MAX - 1).map_or(blocks.end, |last| last.blocks.end);
            let Ok(stored) = self.disk.gateway.mapped(image.inode(), blocks.start..end).await else {
                session.back_off(&mut pause).await;
                continue;
            };
            if session.writer.commit(unsaved).await.is_ok() && confirmed.await.is_ok() {
                return self
                    .unless_fenced(Mapped { stretches: overlay(&dirty, stored.stretches), end: stored.end });
            }
        }
    }
}

impl Session {
    /// The newest contents of `blocks`, and the position that must commit before they may be shown.
    /// The `reader` needn't wait for its own writes that are withheld.
    pub(crate) fn read(
        &self,
        gateway: &Gateway,
        blocks: Range<u64>,
        reader: Option<&Client>,
    ) -> impl Future<Output = Result<(Vec<Bytes>, Position), Deposed>> {
        self.read_past(gateway, blocks, move |serial| reader.is_some_and(|it| it.uncommitted.awaits(serial)))
    }

    /// The same, without the withheld records whose serials it `passes`.
    pub(crate) async fn read_past(
        &self,
        gateway: &Gateway,
        blocks: Range<u64>,
        passes: impl Fn(u64) -> bool,
    ) -> Result<(Vec<Bytes>, Position), Deposed> {
        let mut pause = Duration::ZERO;
        loop {
            if self.writer.is_deposed() {
                return Err(Deposed);
            }
            // The dirty map and the checkpoint are looked at in one instant. Holders then serve exactly
            // that version, or nothing.
            let (image, mut gathered, mut unsaved) =
                (self.image(), Gathered::new(blocks.clone()), self.head().rolled_back);
            let mut absent = Vec::new();
            for run in self.state().tail().dirty().within(blocks.clone()) {
                unsaved = unsaved.max(run.position);
                if run.absent { absent.push(run) } else { gathered.fill(run.blocks, run.bytes) }
            }
            if self.state().withholds_from_read(&blocks, &passes) {
                Box::pin(self.shortage_changed()).await?;
                continue;
            }
            if !absent.is_empty() {
                if !self.state().tail().is_shed() {
                    Box::pin(self.until_present(blocks.clone())).await?;
                    continue;
                }
                let Some(runs) = Box::pin(self.while_writer(self.fetch_absent(gateway, absent))).await?
                else {
                    self.back_off(&mut pause).await;
                    continue;
                };
                runs.into_iter().for_each(|run| gathered.fill(run.blocks, run.bytes));
            }
            match gateway.gather(&image, &mut gathered).await {
                Ok(()) => return Ok((gathered.finish(), unsaved)),
                Err(ReadError::Gone | ReadError::Unavailable) => self.back_off(&mut pause).await,
            }
        }
    }

    /// Tries once to get `blocks` into the clean cache.
    pub(crate) async fn fill_cache(&self, gateway: &Gateway, blocks: Range<u64>) {
        let (image, mut gathered) =
            (LiveImage { is_prefetch: true, ..self.image() }, Gathered::new(blocks.clone()));
        // Write-back may have cached their new contents already, which the old must not replace.
        self.state().tail().dirty().within(blocks).for_each(|run| gathered.fill(run.blocks, run.bytes));
        let _ = gateway.gather(&image, &mut gathered).await;
    }

    /// The first retry is at once, since a checkpoint that overtook the read is the usual reason.
    async fn back_off(&self, pause: &mut Duration) {
        if !pause.is_zero() {
            // Or a later writer may have freed what this session still names. Then this ends the session.
            drop(self.writer.confirm());
            self.rt.sleep(*pause).await;
        }
        *pause = (*pause * 2).clamp(timeouts::READ_RETRY_MIN, timeouts::RETRY_MAX);
    }

    /// The last checkpoint as it is now, to read from.
    fn image(&self) -> LiveImage<'_> {
        let state = self.state();
        let (base, cache_round) = (state.base().clone(), state.cache_round());
        let is_rolled_back = state.head().rolled_back > base.through;
        let snapshot = if is_rolled_back { state.tail().lineage(NOW).inode.map(Box::new) } else { None };
        LiveImage { session: self, base, is_rolled_back, snapshot, cache_round, is_prefetch: false }
    }
}

struct LiveImage<'a> {
    session: &'a Session,
    base: Rc<Base>,
    /// The disk has been rolled back since, perhaps to a `snapshot` from before the checkpoint.
    is_rolled_back: bool,
    snapshot: Option<Box<Inode>>,
    cache_round: u64,
    is_prefetch: bool,
}

impl Image for LiveImage<'_> {
    fn inode(&self) -> &Inode {
        self.snapshot.as_deref().unwrap_or(&self.base.meta.inode)
    }

    fn vintage(&self, layer: &Layer) -> Vintage {
        // The live blocks in the cache may be those of writes that were undone.
        if !self.is_rolled_back && self.base.meta.is_writable(layer.object) {
            Vintage::Live(self.session.number)
        } else {
            Vintage::Version(layer.version)
        }
    }

    fn is_inherited(&self, object: ObjectId) -> bool {
        object.disk != self.base.meta.disk
    }

    fn is_prefetch(&self) -> bool {
        self.is_prefetch
    }

    fn is_current(&self) -> bool {
        self.session.state().cache_round() == self.cache_round
    }
}
