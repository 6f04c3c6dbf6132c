//! Becoming a disk's writer, and becoming it again for as long as a guest needs that.

use std::rc::{Rc, Weak};

use futures::FutureExt;
use futures::future::join;
use kelpie_catalog::Fate;
use kelpie_env::race;
use kelpie_epoch::Sickness;
use kelpie_log::TakeoverError;
use kelpie_node_api::Refusal;
use kelpie_peers::{UnlessDead, policy};
use kelpie_types::{DiskId, NodeId};

use crate::disk::Disk;
use crate::messages::{Yield, Yielded};
use crate::ownership::branch::branch_if_due;
use crate::ownership::stopped::{Contents, refusal};
use crate::session::Session;
use crate::{Gateway, timeouts};

policy!(Yield => UnlessDead(timeouts::YIELD_CALL));

#[derive(PartialEq, Eq)]
enum Takeover {
    Ordinary,
    /// Unless the keepers name another writer.
    IfVacant,
    /// From whichever keepers are left, at the price of records that only the others had.
    Salvage {
        kept: Vec<NodeId>,
    },
}

/// Why a try for a disk came to nothing.
#[derive(Clone, Debug)]
pub(crate) enum Setback {
    /// That node has a client on it.
    InUse(NodeId),
    /// The attachment that was to be resumed has ended.
    Superseded,
    Deleted,
    Refused(Refusal),
    /// Another try may work.
    Delay,
}

impl Disk {
    /// Makes one attempt to be the writer, unless this node is already.
    pub(crate) fn acquire(self: &Rc<Self>) -> impl Future<Output = Result<Rc<Session>, TakeoverError>> {
        self.acquire_by(Takeover::Ordinary)
    }

    /// Takes the log if nobody has it. A session that it gives was begun since the call, so no other writer has
    /// committed anything that the session lacks and the caller may have heard of.
    pub(crate) async fn acquire_if_vacant(self: &Rc<Self>) -> Option<Rc<Session>> {
        let (logs, peers) = (&self.gateway.logs, &self.gateway.peers);
        let writer = if self.live_session().is_some() {
            peers.me()
        } else if self.takeover.try_lock().is_err() {
            return None;
        } else {
            match self.acquire_by(Takeover::IfVacant).await {
                Ok(session) => return Some(session),
                Err(TakeoverError::HasWriter { node, .. }) if peers.view().is_up(node) => node,
                Err(_) => return None,
            }
        };
        logs.suggest_owner(self.id.into(), writer);
        None
    }

    /// A takeover outlives its caller. With a slow keeper it may take longer than any caller waits, and each
    /// would otherwise start it again.
    async fn acquire_by(self: &Rc<Self>, takeover: Takeover) -> Result<Rc<Session>, TakeoverError> {
        if let Some(session) = self.live_session() {
            return Ok(session);
        }
        // One that finds a takeover under way begins none, and so needs no task.
        if takeover == Takeover::Ordinary && self.takeover.try_lock().is_err() {
            return self.take_over(takeover).await;
        }
        let (this, (sender, outcome)) = (self.clone(), futures::channel::oneshot::channel());
        self.gateway.rt().spawn(async move { _ = sender.send(this.take_over(takeover).await) });
        outcome.await.unwrap_or(Err(TakeoverError::Unavailable))
    }

    async fn take_over(self: &Rc<Self>, takeover: Takeover) -> Result<Rc<Session>, TakeoverError> {
        if let Some(session) = self.live_session() {
            return Ok(session);
        }
        // Those who arrive during a takeover share its outcome instead of queueing up for their own.
        // Not a salvage, though, which can succeed where that one is bound to fail.
        let was_busy = self.takeover.try_lock().is_err();
        let _turn = self.takeover.lock().await;
        if was_busy && (!matches!(takeover, Takeover::Salvage { .. }) || self.live_session().is_some()) {
            return self.live_session().ok_or(self.last_failure.get());
        }
        if (self.gateway.stopping.get() && self.attachment().is_none()) || self.relocation.has_left.get() {
            return Err(TakeoverError::Unavailable);
        }
        let session = Box::pin(self.begin_session(takeover)).await?;
        let previous = self.session.replace(Some(session.clone()));
        previous.iter().for_each(|previous| session.change(|state| state.succeed(&previous.state())));
        if let Some(attachment) = self.attachment()
            && !previous
                .is_some_and(|previous| session.change(|state| state.resume(&attachment, &previous.state())))
        {
            self.fence("the attachment was ended, or lost writes, while another node had the log");
        }
        self.changed.notify();
        self.gateway.rt().spawn(self.clone().run(session.clone()));
        Ok(session)
    }

    async fn begin_session(&self, takeover: Takeover) -> Result<Rc<Session>, TakeoverError> {
        let (logs, log) = (&self.gateway.logs, self.id.into());
        let still_exists = async || {
            let fate =
                self.gateway.catalog.fate(self.id, self.gateway.rt().now() + timeouts::FATE_CALL).await;
            fate.is_ok_and(|fate| fate != Fate::Dead)
        };
        let lacks_data = async |lone| self.gateway.lacks_data(lone).await;
        let taken = match takeover {
            Takeover::Ordinary => logs.take_over_with_data(log, still_exists, lacks_data).await,
            Takeover::IfVacant => logs.take_if_vacant(log, still_exists, lacks_data).await,
            Takeover::Salvage { kept } => logs.salvage(log, &kept).await,
        };
        if matches!(taken, Err(TakeoverError::NoRoom)) {
            self.writes.note_abandonment(self.gateway.rt().now());
        }
        let (writer, mut replay) = taken.inspect_err(|&error| self.last_failure.set(error))?;
        self.attachment().inspect(|attachment| writer.set_name(&attachment.name));
        branch_if_due(&self.gateway, &writer, &mut replay).await.map_err(|_| TakeoverError::Unavailable)?;
        let session = match Contents::load(self.id, replay, &self.gateway).await {
            Some(Ok(contents)) => {
                let earlier = self.session.borrow().as_ref().map_or(0, |it| it.state().share().held());
                Session::new(&self.gateway, writer, contents, earlier).await
            }
            None => {
                let rt = self.gateway.rt();
                let _ = rt.timeout(timeouts::FATE_CALL, writer.commit(writer.last())).await;
                writer.close().await;
                // Its last writer died between burying it and clearing it away, and an audit has freed the objects.
                if self.gateway.catalog.fate(self.id, rt.now() + timeouts::FATE_CALL).await == Ok(Fate::Dead)
                {
                    logs.destroy(log).await;
                }
                self.last_failure.set(TakeoverError::Unavailable);
                return Err(TakeoverError::Unavailable);
            }
            Some(Err(cause)) => {
                self.stop(writer, cause);
                self.last_failure.set(TakeoverError::Stopped);
                return Err(TakeoverError::Stopped);
            }
        };
        Ok(session)
    }

    /// A session's background work, and what follows its end.
    pub(crate) async fn run(self: Rc<Self>, session: Rc<Session>) {
        let work = race(Box::pin(session.write_back(&self)), Box::pin(session.sweep(&self.gateway)));
        let ending = race(Box::pin(self.do_chores(&session)), self.until_idle(&session));
        let work = race(work, Box::pin(session.recover_holds(&self.gateway)));
        let work = race(work, Box::pin(self.settle_groups(&session)));
        let work = race(work, Box::pin(session.merge_layers(&self.gateway)));
        let shortage = join(self.await_log_space(&session), self.abandon_refused_records(&session));
        let work = race(work, Box::pin(shortage.map(drop)));
        race(session.writer.deposed(), race(ending, work)).await;
        session.writer.close().await;
        if let Some(view) = session.told.buried_in.get() {
            self.clear_away(&session, view).await;
        }
        if session.state().has_abandoned() {
            // At once, since only this node's takeover knows what can be left out.
            let _ = self.acquire().await;
        }
        self.replace_or_forget(&session).await;
    }

    /// Fights to get the log back while a guest needs it. Returns once `ended` is no longer the
    /// latest session.
    async fn replace_or_forget(self: &Rc<Self>, ended: &Rc<Session>) {
        let is_latest = || self.session.borrow().as_ref().is_some_and(|latest| Rc::ptr_eq(latest, ended));
        let mut pause = timeouts::RETRY;
        while is_latest() {
            let wanted = self.attachment().filter(|attachment| attachment.has_client());
            let Some(attachment) = wanted else {
                // Under the lock, or a takeover in progress would find nothing to resume from.
                let _turn = self.takeover.lock().await;
                if is_latest() && !self.has_client() {
                    self.fence("it had no client left");
                    self.session.take();
                }
                continue;
            };
            match self.contend(Some(attachment.id)).await {
                Ok(_) => {}
                Err(Setback::Superseded | Setback::Deleted) if is_latest() => {
                    self.fence("the disk was attached elsewhere, detached or deleted")
                }
                Err(_) => self.gateway.peers.back_off(pause).await,
            }
            pause = (pause * 2).min(timeouts::RETRY_MAX);
        }
    }

    /// Tries for the log, asking its present writer to give way if there is one.
    pub(crate) async fn contend(self: &Rc<Self>, resuming: Option<u64>) -> Result<Rc<Session>, Setback> {
        let (gateway, peers) = (&self.gateway, &self.gateway.peers);
        let (writer, cut_off) = match self.acquire().await {
            Ok(session) => return Ok(session),
            Err(TakeoverError::HasWriter { node, cut_off }) => (node, cut_off),
            Err(TakeoverError::Stopped) => {
                return Err(self.stopped().map_or(Setback::Delay, |it| Setback::Refused(refusal(&it))));
            }
            Err(TakeoverError::Unavailable | TakeoverError::NoRoom) => {
                let fate = gateway
                    .catalog
                    .fate(self.id, gateway.rt().now() + peers.pause(timeouts::RETRY_MAX))
                    .await;
                return Err(if fate == Ok(Fate::Dead) { Setback::Deleted } else { Setback::Delay });
            }
        };
        // Relays to some keepers may have got this node its answers before it has missed the rest.
        let lost_it_that_way = self.session.borrow().as_ref().is_some_and(|it| it.writer.was_found_cut_off());
        let is_sick = peers.view().sickness(peers.me()) == Some(Sickness::Network);
        let cut_off = cut_off || lost_it_that_way || is_sick;
        // It answered a moment ago, though perhaps slowly, or only by way of others. If this gives up on it, it may
        // give this node's disk away, or a newcomer that should have been refused may go without an answer.
        match peers.call(writer, Yield { disk: self.id, resuming, cut_off }).await {
            Ok(Yielded::Gone) => self.acquire().await.map_err(|_| Setback::Delay),
            Ok(Yielded::InUse) => Err(Setback::InUse(writer)),
            Ok(Yielded::Refused(refusal)) => Err(Setback::Refused(refusal)),
            Ok(Yielded::Superseded) => Err(Setback::Superseded),
            Err(_) => Err(Setback::Delay),
        }
    }
}

impl Gateway {
    /// Waits for any takeover of the disk that is under way here, and says whether this node is then its writer.
    pub(crate) async fn own_takeover(&self, disk: DiskId) -> bool {
        let known = self.disks.borrow().get(&disk).and_then(Weak::upgrade);
        let Some(disk) = known.filter(|disk| disk.takeover.try_lock().is_err()) else { return false };
        drop(disk.takeover.lock().await);
        disk.live_session().is_some()
    }

    /// Takes up a disk that has no writer, and returns when its log is in order or can't be had.
    pub async fn adopt(self: &Rc<Self>, disk: DiskId) {
        let orphan = self.disk(disk);
        let was_writer = orphan.live_session().is_some();
        if let Ok(session) = orphan.acquire().await {
            if !was_writer && let Some(skipped) = self.events.admit(disk, "adoption") {
                tracing::info!(id = %disk, skipped, "adopted a disk whose log needed a writer and had none");
            }
            let _ = self.rt().timeout(timeouts::ADOPTION, session.tidy()).await;
        }
    }

    /// Takes up a disk whose log has lost most of its keepers for good. `kept` is as for [`kelpie_log::Logs::salvage`].
    pub async fn salvage(self: &Rc<Self>, disk: DiskId, kept: &[NodeId]) -> bool {
        self.disk(disk).acquire_by(Takeover::Salvage { kept: kept.into() }).await.is_ok()
    }
}
