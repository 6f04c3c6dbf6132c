//! What a disk's writer owes the rest of the cluster, and when it may go home.

use std::cell::{Cell, OnceCell};
use std::rc::Rc;

use kelpie_catalog::{Listing, SnapshotDigest};
use kelpie_env::{Instant, race};
use kelpie_epoch::View;
use kelpie_inode::{Action, Meta, Op};
use kelpie_log::Deposed;
use kelpie_node_api::{Error, PATIENCE};
use kelpie_types::{DiskId, Position};

use crate::disk::Disk;
use crate::session::Session;
use crate::{Gateway, Settle, timeouts};

/// What a session has passed on to the catalog.
#[derive(Default)]
pub(crate) struct Told {
    /// The newest change to the disk's listing.
    listed: Cell<Position>,
    /// The epoch from before the catalog said that the disk has its tombstone.
    pub buried_in: OnceCell<Rc<View>>,
}

/// What the catalog is to know of a disk.
pub fn listing_of(meta: &Meta) -> (Listing, SnapshotDigest) {
    let listing = Listing {
        as_of: meta.listing_changed,
        size: meta.size,
        flat: !meta.inherits,
        deleted: meta.is_gone(),
        reserved_at: meta.reserved_at(),
    };
    let digest = SnapshotDigest::new(meta.is_deleted() && !meta.is_gone(), meta.snapshot_labels());
    (listing, digest.with_lifecycle(meta.is_protected(), meta.trash().cloned()))
}

impl Gateway {
    /// Sends the catalog the last update that the disk's writer sent it. One that has heard that ignores it.
    pub async fn repeat_listing(&self, disk: DiskId, deadline: Instant) -> Result<(), Error> {
        let describe = async || self.describe_log(disk, Settle::No, deadline).await.map(|it| it.meta);
        let meta = describe().await?;
        let is_current = async || describe().await.is_ok_and(|later| later.branch() == meta.branch());
        self.catalog
            .update(disk, meta.branch(), listing_of(&meta), is_current, deadline)
            .await
            .map_err(|_| Error::Unavailable)
    }
}

impl Disk {
    /// Passes the disk's changes on to the catalog and its parent. Returns once the disk has its tombstone.
    pub(crate) async fn do_chores(&self, session: &Session) {
        let (catalog, rt) = (&self.gateway.catalog, self.gateway.rt());
        loop {
            let with_news = || Some(session.head()).filter(|head| head.has_news()).map(|head| head.clone());
            let meta = session.signals.commanded.until(with_news).await;
            if session.commit_commands().await.is_err() {
                return;
            }
            if meta.is_dead() {
                let view = self.gateway.peers.view();
                if catalog.bury(self.id, meta.deleted_by(), rt.now() + PATIENCE).await.is_ok() {
                    session.told.buried_in.get_or_init(|| view);
                    session.signals.commanded.notify();
                    return;
                }
                continue;
            }
            let as_of = meta.listing_changed;
            let is_current = async || session.writer.confirm().await.is_ok();
            if catalog
                .update(self.id, meta.branch(), listing_of(&meta), is_current, rt.now() + PATIENCE)
                .await
                .is_err()
            {
                continue;
            }
            session.told.listed.set(as_of);
            session.signals.commanded.notify();
            if let Some(parent) = meta.parent.filter(|_| !meta.needs_parent()) {
                let release = async {
                    // Until a checkpoint covers the change, a replay may still read the parent's pages.
                    rt.timeout(timeouts::IDLE_LINGER, session.settle(as_of)).await == Ok(Ok(()))
                        && self.gateway.release(parent, self.id, rt.now() + PATIENCE).await.is_ok()
                };
                // The parent may be long gone, or out of reach. The next command mustn't wait for that.
                let has_changed = || (session.head().unlisted != meta.unlisted).then_some(false);
                if !race(release, session.signals.commanded.until(has_changed)).await {
                    rt.sleep(timeouts::CHORES_POLL).await;
                    continue;
                }
            }
            session.append_action(Action::Listed(as_of));
        }
    }

    /// Frees the objects and the log of a disk that has its tombstone.
    pub(crate) async fn clear_away(&self, session: &Session, buried_in: &View) {
        self.gateway.logs.destroy(self.id.into()).await;
        if session.head().written {
            // Nothing records how large it was before a rollback. A mirror shrinks only once its end has been trimmed,
            // so only the last checkpoint's snapshots can have anything beyond that.
            let largest_size = (session.head().rolled_back == Position::ZERO)
                .then(|| session.head().size.max(session.base().meta.largest_size()));
            self.gateway.objects.free_disk(self.id, largest_size, buried_in).await;
        }
    }

    /// Returns when the session has nobody to serve and nothing left to do.
    pub(crate) async fn until_idle(&self, session: &Session) {
        let rt = self.gateway.rt();
        // A client that is on its way takes longer in congestion.
        let linger = || self.gateway.peers.timeout(timeouts::IDLE_LINGER);
        let is_unused = || !self.has_client() && rt.now() - session.last_use.get() >= linger();
        loop {
            self.changed.until(|| (!self.has_client()).then_some(())).await;
            rt.sleep_until(
                (session.last_use.get() + timeouts::IDLE_LINGER).max(rt.now() + timeouts::CHORES_POLL),
            )
            .await;
            if is_unused() {
                session.detach(&self.gateway);
                let _ = session.tidy().await;
                // Only now, when there are no records to copy.
                if is_unused() && session.writer.go_home() {
                    let _ = session.tidy().await;
                }
                let is_done = !session.head().has_chores() && session.sweeper.is_idle();
                if is_unused() && is_done && session.writer.is_trimmed() {
                    return;
                }
            }
        }
    }
}

impl Session {
    /// Waits until the catalog knows of the change at `position`, if there is one.
    pub(crate) async fn catalog_informed(&self, position: Option<Position>) -> Result<(), Deposed> {
        let is_informed = || {
            position.is_none_or(|position| self.told.listed.get() >= position)
                || self.told.buried_in.get().is_some()
        };
        self.while_writer(self.signals.commanded.until(|| is_informed().then_some(()))).await
    }

    /// Notes in the log that this node's attachment has ended, if the log names one.
    pub(crate) fn detach(&self, gateway: &Gateway) -> Option<Position> {
        let is_mine = self.head().attached.is_some_and(|attached| attached.gateway == gateway.peers.me());
        is_mine.then(|| self.append_command(Op::Detach))
    }

    /// Trims the log, and waits until its keepers are in order.
    pub async fn tidy(&self) -> Result<(), Deposed> {
        if !self.writer.is_trimmed() {
            self.settle(self.writer.last()).await?;
        }
        let (deadline, mut pause) = (self.rt.now() + timeouts::KEEPERS_SETTLE, timeouts::CHORES_POLL / 4);
        while !self.writer.is_settled() && self.rt.now() < deadline {
            self.while_writer(self.rt.sleep(pause)).await?;
            pause = (pause * 2).min(10 * timeouts::CHORES_POLL);
        }
        Ok(())
    }
}
