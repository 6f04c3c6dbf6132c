//! Running a shard on this node.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::sabotage::{Rule, garbled};
use kelpie_env::{Bound, Instant, Rt, Signal, race};
use kelpie_epoch::{State, View};
use kelpie_log::{Deposed, Payload, Replay, Unreplayable, Writer};
use kelpie_types::{LogId, NodeId, Position, codec};

use crate::messages::{Answer, Change, Query, Request};
use crate::shard::{Chore, Shard};
use crate::{Catalog, SHARDS};

/// A checkpoint puts a new name on all five keepers and not just three, so it is best made soon. But a
/// shard's whole state is in each, so the larger that is, the further they are spaced out.
const CHECKPOINT_AFTER_MIN: Duration = Duration::from_millis(20);
const CHECKPOINT_AFTER_MAX: Duration = Duration::from_secs(2);
const CHECKPOINT_BYTES_PER_SECOND: f64 = (64 << 10) as f64;
/// A larger shard's checkpoints are put off while its keepers are full, until they would free as much as they take.
const SMALL_SHARD_MAX: usize = 16 << 10;
/// An owner that its keepers don't confirm in this time sends the caller to one of them, which may take its place.
const CONFIRM_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a request may wait for the commit.
const PATIENCE: Duration = Duration::from_secs(10);
/// A shard that can't commit in this time has its chores left for the next look.
const CHORES_PATIENCE: Duration = Duration::from_secs(2);
const HANDOVER_DELAY: Duration = Duration::from_secs(2);

/// A shard whose log this node writes.
pub(crate) struct Owned {
    writer: Writer,
    /// As of the newest change, committed or not. Nothing is answered from it until that commits.
    shard: RefCell<Shard>,
    /// The position of that change.
    newest: Cell<Position>,
    /// The size of the changes since the last checkpoint.
    logged: Cell<usize>,
    changed: Signal,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Claim<'a> {
    Takeover,
    Salvage { kept: &'a [NodeId] },
}

impl Owned {
    /// The writer must have been confirmed since the query arrived.
    async fn answer(&self, rt: &Rt, query: &Query) -> Result<Answer, Deposed> {
        let mut can_fence = false;
        if let Some(change) = query.change() {
            self.writer.admit(change.claim()).await?;
            // Full keepers take no label, and one that they refuse would hold up a delete.
            let is_due = self.shard.borrow().fence_before(change, || 0).is_some();
            can_fence = is_due && self.writer.has_room(kelpie_log::Claim::Grow, codec::size(change)).await;
        }
        // What a customer has is counted twice, so it gets more only while it has less than is left.
        let rationed;
        let (query, held) = match query {
            Query::CustomersChange(change, prefix) => {
                let shard = self.shard.borrow();
                rationed = Query::Change(shard.with_share_of_room(change.clone(), prefix));
                (&rationed, shard.entries_within(prefix))
            }
            query => (query, 0),
        };
        // Decided here and not by the shard, so that its log replays whatever the limit has become since.
        let is_full = self.shard.borrow().entries() + held >= rt.bounds().disks_per_shard;
        if is_full && matches!(query, Query::Change(Change::Reserve(_) | Change::ReserveAs(..))) {
            rt.reached(Bound::DisksPerShard);
            return self.commit().await.map(|()| Answer::Full);
        }
        let answer = match query {
            Query::Change(change) => {
                let fence = self.shard.borrow().fence_before(change, || rt.random());
                if let Some(fence) = fence.filter(|_| can_fence) {
                    self.append(&fence);
                }
                self.append(change)
            }
            query => self.shard.borrow_mut().answer(query),
        };
        self.commit().await?;
        Ok(answer)
    }

    fn append(&self, change: &Change) -> Answer {
        let (answer, head) = (self.shard.borrow_mut().apply(change), codec::encode(change));
        self.logged.update(|logged| logged + head.len());
        self.newest.set(self.writer.append(Payload { head, body: Bytes::new() }));
        self.changed.notify();
        answer
    }

    /// Waits until a record that full keepers have refused is holding up all later ones, even a deletion's.
    async fn until_blocked(&self) -> Result<(), Deposed> {
        loop {
            self.writer.stalled_for_room().await?;
            let size = self.shard.borrow().encode().len();
            // One keeper may be full, and the others merely slow.
            if !self.writer.has_room(kelpie_log::Claim::Grow, size).await && self.writer.lacks_room() {
                return Ok(());
            }
        }
    }

    async fn can_afford_checkpoint(&self, size: usize) -> bool {
        size <= SMALL_SHARD_MAX.max(self.logged.get())
            || self.writer.has_room(kelpie_log::Claim::Grow, 2 * size).await
    }

    /// Waits until all that `shard` shows now is committed.
    async fn commit(&self) -> Result<(), Deposed> {
        self.writer.commit(self.newest.get()).await
    }
}

fn replay(log: LogId, Replay { state, records, .. }: Replay, rt: &Rt) -> Result<Shard, Unreplayable> {
    let mut shard = Shard::decode(&state).map_err(Unreplayable::UnknownCheckpoint)?;
    if !shard.is_possible(log) {
        return Err(Unreplayable::ImpossibleCheckpoint);
    }
    for (position, payload) in records {
        shard.apply(
            &codec::decode(&payload.head).map_err(|cause| Unreplayable::UnknownRecord(position, cause))?,
        );
    }
    Unreplayable::check_size(&shard.encode(), rt)?;
    Ok(shard)
}

impl Catalog {
    pub(crate) async fn answer(self: Rc<Self>, _: NodeId, request: Request) -> Option<Answer> {
        // The caller will turn to a keeper.
        if self.left_to_homes.borrow().contains(&request.shard) && self.is_far_from_home(request.shard) {
            return None;
        }
        let owned = self.own(request.shard, Claim::Takeover).await?;
        self.peers
            .rt()
            .timeout(self.peers.timeout(CONFIRM_TIMEOUT), owned.writer.confirm())
            .await
            .ok()?
            .ok()?;
        self.peers.rt().timeout(PATIENCE, owned.answer(self.peers.rt(), &request.query)).await.ok()?.ok()
    }

    /// Becomes the shard's owner if it has none.
    pub async fn adopt(self: &Rc<Self>, shard: LogId) {
        self.own(shard, Claim::Takeover).await;
    }

    /// Takes over a shard that has lost most of its keepers for good. `kept` is as for [`kelpie_log::Logs::salvage`].
    pub async fn salvage(self: &Rc<Self>, shard: LogId, kept: &[NodeId]) -> bool {
        self.own(shard, Claim::Salvage { kept }).await.is_some()
    }

    /// Starts again the shards of which no node has anything left. Says whether there is sure to be no other.
    pub async fn replace_lost_shards(&self) -> bool {
        let replace = async |log: LogId| {
            let state = Shard::after_total_loss(log, self.peers.rt().random()).encode();
            let outcome = self.logs.recreate_if_gone(log, state).await;
            if outcome == Ok(true) {
                tracing::warn!("no node had catalog shard {}, so it starts again without its names", log.0);
            }
            outcome.is_ok()
        };
        !futures::future::join_all((0..SHARDS).map(LogId).map(replace)).await.contains(&false)
    }

    /// The shard, if this node owns it or can with one attempt.
    async fn own(self: &Rc<Self>, log: LogId, claim: Claim<'_>) -> Option<Rc<Owned>> {
        let current = || self.owned.borrow().get(&log).filter(|owned| !owned.writer.is_deposed()).cloned();
        if log.0 >= SHARDS || current().is_some() {
            return current();
        }
        if !self.may_own(&self.peers.view()) {
            return None;
        }
        let turn = self.turns.borrow_mut().entry(log).or_default().clone();
        // Those who arrive during a takeover share its outcome instead of queueing up for their own.
        // Not a salvage, though, which can succeed where that one is bound to fail.
        let was_busy = turn.try_lock().is_err();
        let _turn = turn.lock().await;
        if was_busy && (claim == Claim::Takeover || current().is_some()) {
            return current();
        }
        self.take(log, claim).await
    }

    async fn take(self: &Rc<Self>, log: LogId, claim: Claim<'_>) -> Option<Rc<Owned>> {
        let (writer, mut contents) = match claim {
            // A shard's log is never destroyed.
            Claim::Takeover => self.logs.take_over(log, async || true).await.ok()?,
            Claim::Salvage { kept } => self.logs.salvage(log, kept).await.ok()?,
        };
        if contents.must_branch {
            let salvage = contents.salvage.filter(|it| !it.only_follows_restore).map(|it| it.number);
            let change = Change::Branched { prefix: self.peers.rt().random(), salvage };
            // As a record, so that it is there even for a release that can replay what this one can't.
            let record = Payload { head: codec::encode(&change), body: Bytes::new() };
            writer.record_branch(record, &mut contents).await.ok()?;
        }
        let logged = contents.records.iter().map(|(_, payload)| payload.head.len()).sum();
        let shard = match replay(log, contents, self.peers.rt()) {
            Ok(shard) => shard,
            Err(cause) => {
                tracing::error!("catalog shard {} is stopped, because {cause}", log.0);
                self.logs.stop(log, writer, cause);
                return None;
            }
        };
        let owned = Rc::new(Owned {
            newest: Cell::new(writer.last()),
            writer,
            shard: RefCell::new(shard),
            logged: Cell::new(logged),
            changed: Signal::default(),
        });
        self.owned.borrow_mut().insert(log, owned.clone());
        self.left_to_homes.borrow_mut().remove(&log);
        let (this, kept) = (self.clone(), owned.clone());
        self.peers.rt().spawn(async move {
            let ending =
                race(race(kept.writer.deposed(), this.keep_trimmed(&kept)), this.until_unfit_to_own());
            let ending = race(ending, this.until_far_from_home(log, &kept));
            let is_blocked = race(ending.map(|()| false), kept.until_blocked().map(|it| it.is_ok())).await;
            this.owned.borrow_mut().retain(|_, owned| !Rc::ptr_eq(owned, &kept));
            if is_blocked {
                kept.writer.abandon();
                kept.writer.close().await;
                // At once, since only this node's takeover knows what can be left out.
                Box::pin(this.adopt(log)).await;
            } else if !kept.writer.is_deposed() {
                kept.writer.close().await;
            }
        });
        Some(owned)
    }

    /// Others may be unable to call a node that is sick, and nobody asks one that is out what it owns.
    /// A gateway-only node may go at any time, and no other's disks should notice.
    fn may_own(&self, view: &View) -> bool {
        view.member(self.peers.me())
            .is_none_or(|me| me.state != State::Out && me.sickness.is_none() && !me.is_gateway_only())
    }

    async fn until_unfit_to_own(&self) {
        if self.peers.views().wait_for(|view| !self.may_own(view)).await.is_ok() {
            tracing::info!("giving up a shard of the catalog, since this node is sick or out");
        }
    }

    fn is_far_from_home(&self, log: LogId) -> bool {
        self.peers.is_fleet() && !self.peers.view().keepers(log.partition()).contains(&self.peers.me())
    }

    /// The founder would otherwise own every shard for good, and be called by all the nodes for all their disks.
    async fn until_far_from_home(&self, log: LogId, owned: &Owned) {
        let mut views = self.peers.views();
        while views.wait_for(|_| self.is_far_from_home(log)).await.is_ok() {
            self.peers.rt().sleep(HANDOVER_DELAY).await;
            // Only then is one of its homes sure to be able to take it.
            if self.is_far_from_home(log) && owned.writer.is_settled() {
                self.left_to_homes.borrow_mut().insert(log);
                return tracing::info!("leaving catalog shard {} to its keepers", log.0);
            }
        }
    }

    async fn keep_trimmed(&self, owned: &Owned) {
        loop {
            let (through, state) = (owned.writer.last(), owned.shard.borrow().encode());
            let pause = Duration::from_secs_f64(state.len() as f64 / CHECKPOINT_BYTES_PER_SECOND);
            if !owned.can_afford_checkpoint(state.len()).await {
                self.peers.rt().sleep(CHECKPOINT_AFTER_MAX).await;
                continue;
            }
            owned.logged.set(0);
            // Always with chores, so that a shard has an owner ready before anybody needs one.
            if owned.writer.commit(through).await.is_err()
                || owned
                    .writer
                    .checkpoint(through, garbled(Rule::GarbleShardCheckpoints, state), true)
                    .await
                    .is_err()
            {
                return;
            }
            owned.changed.until(|| (owned.newest.get() > through).then_some(())).await;
            self.peers.rt().sleep(pause.clamp(CHECKPOINT_AFTER_MIN, CHECKPOINT_AFTER_MAX)).await;
        }
    }

    /// The shards that this node owns, as far as it knows.
    pub fn served(&self) -> Vec<LogId> {
        let owned = self.owned.borrow();
        owned.iter().filter(|(_, owned)| !owned.writer.is_deposed()).map(|(&shard, _)| shard).collect()
    }

    /// Whether this node owns the shard, and its keepers say so by the deadline.
    pub async fn is_serving(&self, shard: LogId, deadline: Instant) -> bool {
        let Some(owned) = self.owned.borrow().get(&shard).cloned() else { return false };
        matches!(self.peers.rt().deadline(deadline, owned.writer.confirm()).await, Ok(Ok(_)))
    }

    /// In those shards: how many disks are in the trash, and how many of them should have gone.
    pub fn count_trashed(&self) -> (u64, u64) {
        let owned = self.owned.borrow();
        let counts =
            owned.values().filter(|it| !it.writer.is_deposed()).map(|it| it.shard.borrow().count_trashed());
        counts.fold((0, 0), |sum, (all, due)| (sum.0 + all, sum.1 + due))
    }

    /// The work waiting in the shards that this node owns. A hold may be lifted only on a committed burial.
    /// A reservation is listed regardless, or each slow commit would make it seem new, and it would never lapse.
    pub async fn chores(&self) -> Vec<Chore> {
        let mut all = Vec::new();
        let shards: Vec<_> = self.owned.borrow().values().cloned().collect();
        for owned in shards {
            let is_reservation = |chore: &Chore| matches!(chore, Chore::Creating(_));
            let (reservations, others): (Vec<_>, Vec<_>) =
                owned.shard.borrow().chores().partition(is_reservation);
            all.extend(reservations);
            if !others.is_empty()
                && self.peers.rt().timeout(CHORES_PATIENCE, owned.commit()).await == Ok(Ok(()))
            {
                all.extend(others);
            }
        }
        all
    }

    /// Gives up every shard, so that others can take them at once.
    pub async fn shut_down(&self) {
        let shards = self.owned.take();
        futures::future::join_all(shards.values().map(|owned| owned.writer.close())).await;
    }
}
