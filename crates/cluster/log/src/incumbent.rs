//! Asking a log's present writer before taking the log from it: "Who may take a log" in `docs/internals/log.md`.
//!
//! This is only good manners. A fence is safe at any time, whatever the writer says or fails to say.

use std::cell::RefCell;
use std::rc::{Rc, Weak};
use std::time::Duration;

use kelpie_epoch::Sickness;
use kelpie_peers::{Call, UnlessDead};
use kelpie_types::{LogId, Map, NodeId, Set};
use tokio::sync::SemaphorePermit;

use crate::answers::{Answers, Verdict};
use crate::messages::{IsWriting, Writing};
use crate::poll::Purpose;
use crate::record::Generation;
use crate::roster::Seat;
use crate::writer::Shared;
use crate::{Inner, Logs, TakeoverError};

/// A writer needs a second at most to try its keepers. The rest is for finding a way to it.
const IS_WRITING_TIMEOUT: Duration = Duration::from_millis(2500);
/// No guest loses anything if a shard is taken from a live writer, and a disk's takeover may be waiting for it.
const IS_WRITING_SHARD_TIMEOUT: Duration = Duration::from_millis(1100);

/// The logs that this node writes, or is about to.
#[derive(Default)]
pub(crate) struct Writers {
    by_log: RefCell<Map<LogId, Weak<Shared>>>,
    fencing: RefCell<Set<LogId>>,
}

impl Writers {
    pub fn add(&self, log: LogId, writer: &Rc<Shared>) {
        self.by_log.borrow_mut().insert(log, Rc::downgrade(writer));
    }

    /// Leaves a later writer of the same log alone.
    pub fn remove(&self, log: LogId, writer: &Rc<Shared>) {
        let mut by_log = self.by_log.borrow_mut();
        if by_log.get(&log).is_some_and(|known| known.as_ptr() == Rc::as_ptr(writer)) {
            by_log.remove(&log);
        }
    }
}

/// Takes a log out of [`Writers::fencing`], however its fence ends.
struct Fencing<'a>(&'a Writers, LogId);

impl Drop for Fencing<'_> {
    fn drop(&mut self) {
        self.0.fencing.borrow_mut().remove(&self.1);
    }
}

impl Inner {
    pub(crate) async fn is_writing(self: Rc<Self>, _: NodeId, request: IsWriting) -> Writing {
        let IsWriting { log, check_keepers } = request;
        let writer = self.writers.by_log.borrow().get(&log).and_then(Weak::upgrade);
        if let Some(writer) = writer.filter(|writer| !writer.is_deposed()) {
            let reaches_keepers = !check_keepers || writer.reaches_keepers().await;
            if !writer.is_deposed() {
                return if reaches_keepers { Writing::Yes } else { Writing::CutOff };
            }
        }
        if self.writers.fencing.borrow().contains(&log) { Writing::Yes } else { Writing::No }
    }
}

impl Answers {
    /// The newest generation that may still be writing, and its node.
    pub fn writer(&self) -> Option<(Generation, NodeId)> {
        let last_to_begin = self.roster.as_ref()?.stamp.generation;
        let standings = || self.by_node.values().filter(|standing| standing.is_on(self.branch));
        let has_left = |generation| standings().any(|it| it.promised == generation && it.writer.is_none());
        let named = standings().filter_map(|standing| Some((standing.promised, standing.writer?)));
        named.filter(|&(generation, _)| generation >= last_to_begin && !has_left(generation)).max()
    }
}

impl Logs {
    /// How many of the logs that this node writes have a home that may not know where they are.
    pub fn lacking_pointers(&self) -> u64 {
        let writers = self.0.writers.by_log.borrow();
        writers.values().filter_map(Weak::upgrade).filter(|writer| writer.has_overdue_pointers()).count()
            as u64
    }

    /// Step 1 of a takeover. It fails if the log has a writer that is alive and reaches its keepers.
    /// Also names the writer that it found to be cut off, if any.
    ///
    /// It gives the `permit` up if the writer is marked down. The queue is for when every host's logs need a takeover,
    /// and one host's are too few to swamp the cluster.
    pub(crate) async fn probe(
        &self,
        log: LogId,
        permit: &mut Option<SemaphorePermit<'_>>,
    ) -> Result<(Answers, Option<NodeId>), TakeoverError> {
        let (mut given_up_on, mut cut_off) = (None, None);
        let mut purpose = Purpose::Look;
        loop {
            let answers = self.poll(log, purpose).await;
            let in_the_way = |&(generation, node): &(Generation, NodeId)| {
                node != self.peers().me() && Some(generation) > given_up_on
            };
            // A look stops early, so that a writer is found even if a keeper of three is out of reach.
            let is_partial =
                purpose == Purpose::Look && answers.has_trusted_majority() && !answers.is_strong();
            purpose = Purpose::Probe;
            let Some((generation, node)) = answers.writer().filter(in_the_way) else {
                if is_partial { continue } else { return Ok((answers, cut_off)) }
            };
            permit.take_if(|_| !self.peers().view().is_up(node));
            // Whether the writer is cut off matters only to a node that could take its place.
            let could_take_over = is_partial || answers.verdict() != Verdict::TooFew;
            let question = IsWriting { log, check_keepers: could_take_over };
            // Its small messages may reach the keepers, and so it may think that it can write.
            let answer = if self.peers().view().sickness(node) == Some(Sickness::Network) {
                Ok(Writing::CutOff)
            } else {
                let limit = if log.disk().is_some() { IS_WRITING_TIMEOUT } else { IS_WRITING_SHARD_TIMEOUT };
                self.peers().call(node, question.with(UnlessDead(limit))).await
            };
            let cause = match answer {
                Ok(Writing::Yes) => {
                    return Err(TakeoverError::HasWriter { node, cut_off: self.is_cut_off(&answers) });
                }
                Ok(Writing::No) if is_partial => "has let it go",
                Ok(Writing::No) => return Ok((answers, cut_off)),
                Ok(Writing::CutOff) => {
                    cut_off = Some(node);
                    "can't reach its keepers"
                }
                Err(_) => "doesn't answer",
            };
            permit.take_if(|_| !self.peers().view().is_up(node));
            if could_take_over {
                let writer = self.peers().view().name_of(node);
                tracing::info!(%log, writer, "taking a log over, since its writer {cause}");
            }
            // That took a while, and a rival that began earlier may have the log by now.
            given_up_on = Some(generation);
        }
    }

    /// Step 1 for a node that mustn't disturb a writer, whether or not that answers.
    pub(crate) async fn probe_for_vacancy(&self, log: LogId) -> Result<Answers, TakeoverError> {
        let answers = self.poll(log, Purpose::ProbeNearHomes).await;
        match answers.writer().filter(|&(_, node)| node != self.peers().me()) {
            Some((_, node)) => Err(TakeoverError::HasWriter { node, cut_off: self.is_cut_off(&answers) }),
            None => Ok(answers),
        }
    }

    /// Step 2. The keepers name this node as the writer from here on, so it must own up to that.
    pub(crate) async fn fence(&self, log: LogId, generation: Generation, cut_off: Option<NodeId>) -> Answers {
        self.0.writers.fencing.borrow_mut().insert(log);
        let _fencing = Fencing(&self.0.writers, log);
        self.poll(log, Purpose::Fence { generation, cut_off }).await
    }

    /// Whether this node reaches no majority of the keepers directly.
    fn is_cut_off(&self, answers: &Answers) -> bool {
        // A poll that is conclusive doesn't wait for the rest.
        let is_silent = |node| !answers.by_node.contains_key(&node) && !answers.has_trusted_majority();
        let is_in_reach = |seat: Seat| !is_silent(seat.node) && !self.peers().is_relayed(seat.node);
        !answers.roster.as_ref().is_some_and(|roster| roster.has_majority(is_in_reach))
    }
}
