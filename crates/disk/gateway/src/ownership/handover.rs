//! Passing a disk's log from one node to another, and who gets to keep it.
//!
//! A gateway with a client keeps its disk for as long as it can reach the keepers. While it is the log's
//! writer it is asked to give way, and refuses. If it has lost the log for a while, as to a keeper that
//! took it for dead, whoever has the log must give it the chance to take it back. It counts as
//! cut off only if the keepers failed to answer it while they were answering the other node promptly.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join;
use kelpie_env::{Rt, race};
use kelpie_epoch::Sickness;
use kelpie_log::Deposed;
use kelpie_peers::{Call, CallError, UnlessDead};
use kelpie_types::NodeId;

use crate::disk::Disk;
use crate::messages::{Claim, Reclaim, Yield, Yielded};
use crate::ownership::stopped::refusal;
use crate::ownership::takeover::Setback;
use crate::session::Session;
use crate::{Gateway, timeouts};

/// A gateway's failure to reach the keepers counts only if they answered this node this many times as fast.
const MARGIN: u32 = 3;

/// What became of the attachment that a log names.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absentee {
    /// There is none, it is this node's, or it has ended.
    None,
    /// Its gateway has a client and reaches the keepers, but hasn't got the log back yet.
    Returning(NodeId),
    /// Its gateway says that it can't reach them, which may be their fault.
    CutOff(NodeId),
    /// Its gateway doesn't answer, and may be dead, paused or cut off from this node.
    Silent(NodeId),
}

impl Disk {
    /// Lets the node that has the disk attached take the log back, which ends this session.
    pub(crate) async fn defer_to_gateway(&self, session: &Session) -> Result<Absentee, Deposed> {
        self.invite_gateway(session, timeouts::RECLAIM).await
    }

    /// Returns once a client of this node may end the attachment that the log names.
    pub(crate) async fn outlast_gateway(&self, session: &Session) -> Result<(), Setback> {
        let mut time = timeouts::RECLAIM;
        loop {
            let (asking, rounds) =
                (self.invite_gateway(session, time), async || session.writer.confirm().await);
            let (absentee, slowest_round) = with_slowest(&session.rt, asking, rounds).await;
            match absentee.map_err(|Deposed| Setback::Delay)? {
                Absentee::None | Absentee::Silent(_) => return Ok(()),
                Absentee::Returning(gateway) => return Err(Setback::InUse(gateway)),
                Absentee::CutOff(_) if slowest_round * MARGIN <= time => return Ok(()),
                // The keepers were slow for this node too, so the gateway is yet to have a fair try.
                Absentee::CutOff(_) => time = (2 * time).min(timeouts::RECLAIM_MAX),
            }
        }
    }

    async fn invite_gateway(&self, session: &Session, time: Duration) -> Result<Absentee, Deposed> {
        let (peers, rt) = (&self.gateway.peers, self.gateway.rt());
        let elsewhere = || session.head().attached.filter(|attached| attached.gateway != peers.me());
        while let Some(attached) = elsewhere() {
            let (gateway, question) =
                (attached.gateway, Reclaim { disk: self.id, attachment: attached.id, time });
            let asking = peers.call(gateway, question.with(UnlessDead(timeouts::SURPRISED_RECLAIM + time)));
            // However long it takes, the session mustn't end for want of use meanwhile.
            session.last_use.set(rt.now() + timeouts::SURPRISED_RECLAIM.max(time));
            let (reply, own_stall) = session.while_writer(with_slowest(rt, asking, async || ())).await?;
            session.last_use.set(rt.now());
            if session.writer.is_deposed() {
                return Err(Deposed);
            }
            // Its small messages may reach the keepers, and so it may think that it can write.
            let is_sick = peers.view().sickness(gateway) == Some(Sickness::Network);
            return Ok(match reply {
                _ if elsewhere().is_none() => Absentee::None,
                Ok(Claim::Ended) => Absentee::None,
                Err(CallError::NoSuchNode) if peers.view().is_former(gateway) => Absentee::None,
                // Another node has its address, which doesn't show that it has stopped.
                Err(CallError::NoSuchNode) => Absentee::Silent(gateway),
                Ok(Claim::Sound) if !is_sick => Absentee::Returning(gateway),
                Ok(Claim::Sound | Claim::Weak) => Absentee::CutOff(gateway),
                Err(_) if own_stall >= timeouts::OWN_STALL => continue,
                Err(_) if !is_sick && self.answers_like_keepers(session, gateway).await? => continue,
                Err(_) => Absentee::Silent(gateway),
            });
        }
        Ok(Absentee::None)
    }

    /// Whether a gateway answers a ping before the keepers have answered [`MARGIN`] rounds. If it does, it only
    /// seemed silent because this node's own calls are slow.
    async fn answers_like_keepers(&self, session: &Session, gateway: NodeId) -> Result<bool, Deposed> {
        let answer = async {
            if !self.gateway.peers.ping(gateway, timeouts::RECLAIM_MAX).await {
                std::future::pending().await
            }
            Ok(true)
        };
        let rounds = async {
            for _ in 0..MARGIN {
                session.writer.confirm().await?;
            }
            Ok(false)
        };
        race(answer, rounds).await
    }
}

/// Repeats `step` for as long as `work` lasts. Also gives the longest that one took, or was late by.
async fn with_slowest<T, U>(
    rt: &Rt,
    work: impl Future<Output = T>,
    step: impl AsyncFn() -> U,
) -> (T, Duration) {
    let (due, slowest) = (Cell::new(rt.now()), Cell::new(Duration::ZERO));
    let note_time = || slowest.update(|slowest| slowest.max(rt.now().max(due.get()) - due.get()));
    let repeat = async {
        loop {
            step().await;
            note_time();
            due.set(rt.now() + timeouts::STALL_POLL);
            rt.sleep_until(due.get()).await;
        }
    };
    let output = race(Box::pin(work), repeat).await;
    note_time();
    (output, slowest.get())
}

impl Gateway {
    /// Tries to get the log back for an attachment, and meanwhile finds out whether the keepers answer.
    pub(crate) async fn reclaim(self: Rc<Self>, _: NodeId, request: Reclaim) -> Claim {
        let disk = self.disk(request.disk);
        let Some(attachment) = disk.attachment().filter(|attachment| attachment.id == request.attachment)
        else {
            return Claim::Ended;
        };
        let now = self.rt().now();
        let deadline = || attachment.surprised_at.get().map(|at| at + timeouts::SURPRISED_RECLAIM);
        // The same question may come by several ways.
        let is_news = disk.live_session().is_some_and(|session| !session.writer.was_found_cut_off());
        if is_news && deadline() < Some(now) {
            attachment.surprised_at.set(Some(now));
        }
        let deadline = deadline().unwrap_or_default().max(now + request.time);
        let regained = async {
            let next = || if attachment.fenced.get() { Some(None) } else { disk.live_session().map(Some) };
            while let Some(session) = disk.changed.until(next).await
                && session.writer.confirm().await.is_err()
            {}
        };
        // A takeover needs many round trips and the keepers' drives, so being late with it shows nothing.
        let latest = disk.session.borrow().clone().expect("an attachment has had a session");
        let in_reach = latest.writer.reaches_keepers_within(request.time);
        let (_, is_in_reach) = join(self.rt().deadline(deadline, regained), in_reach).await;
        if attachment.fenced.get() {
            Claim::Ended
        } else if is_in_reach && attachment.has_client() {
            Claim::Sound
        } else {
            Claim::Weak
        }
    }

    pub(crate) async fn give_way(self: Rc<Self>, _: NodeId, request: Yield) -> Yielded {
        let disk = self.disk(request.disk);
        if let Some(stopped) = disk.stopped() {
            if request.resuming.is_none() {
                return Yielded::Refused(refusal(&stopped));
            }
            // It may well be able to replay what it wrote itself.
            stopped.writer.close().await;
        }
        let Some(session) = disk.live_session() else { return Yielded::Gone };
        let outcome = async {
            let attached = session.head().attached.map(|attached| attached.id);
            if request.resuming.is_some_and(|id| attached != Some(id)) {
                // The asker ends its attachment on this word, so it mustn't come from a stale session.
                session.writer.confirm().await?;
                return session.commit_commands().await.map(|()| Yielded::Superseded);
            }
            if request.resuming.is_none() || request.cut_off {
                // First come, first served. Or newcomers would take the log from each other for ever,
                // and none keep it for long enough to find that its gateway is dead.
                let is_decided = || disk.arriving.get() == 0 || disk.has_client();
                session.while_writer(disk.changed.until(|| is_decided().then_some(()))).await?;
            }
            loop {
                if !disk.is_vacated().await {
                    return Ok(Yielded::InUse);
                }
                session.writer.commit(session.writer.last()).await?;
                if !disk.has_client() {
                    session.writer.close().await;
                    return Ok(Yielded::Gone);
                }
            }
        };
        let outcome = self.rt().timeout(timeouts::GIVE_WAY, outcome).await;
        outcome.ok().and_then(Result::ok).unwrap_or(Yielded::Gone)
    }
}
