//! Becoming a log's writer. The steps are numbered as in `docs/internals/log.md`.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, try_join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use kelpie_env::race;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_epoch::{Nodes, Sickness};
use kelpie_peers::{Call, WhileAlive};
use kelpie_types::{KEEPERS, Life, LogId, NodeId, Position};

use crate::ancestry::BranchId;
use crate::answers::{Answers, Obstacle, Trust, Verdict};
use crate::messages::{
    Dismiss, Held, ListRecords, ListedRecords, ReadMark, Recall, is_storable_mark, is_storable_record,
};
use crate::poll::Purpose;
use crate::record::{Generation, Mark, Payload, Record, RecordKind};
use crate::roster::{Roster, Seat, Stamp};
use crate::salvage::Salvage;
use crate::writer::{Inheritance, Writer};
use crate::{KnownRoster, Logs, LoneCheckpoint, PATIENCE};

/// For one log. It leaves room for others, so that a short tail doesn't wait for a long one.
const RECALLS_AT_ONCE: usize = 16;
pub(crate) const RECALL_PATIENCE: Duration = Duration::from_secs(10);
const RECALL_HEDGE_DELAY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TakeoverError {
    /// `cut_off` says that this node reaches no majority of the keepers directly.
    #[error("another node is writing the log")]
    HasWriter { node: NodeId, cut_off: bool },
    #[error("too few of the log's keepers answered")]
    Unavailable,
    #[error("too few of the log's keepers have room for its records")]
    NoRoom,
    #[error("this node has the log, and can't replay it")]
    Stopped,
}

/// Everything that the log holds, all of it committed.
pub struct Replay {
    pub through: Position,
    /// The checkpoint that covers the log up to `through`.
    pub state: Bytes,
    pub records: Vec<(Position, Payload)>,
    /// The keepers may have gone back in time, so another history may have used any position after `through`, and
    /// any name made from one. The writer must call [`Writer::record_branch`] before anything else.
    pub must_branch: bool,
    /// Records were lost, and none says so yet. It implies `must_branch`, and the same record must tell of it.
    pub salvage: Option<Salvage>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Mode<'a> {
    Takeover,
    /// Only if the keepers name no other writer.
    IfVacant,
    /// Goes on even with too few keepers. If they have two histories, then only from that of these nodes.
    Salvage {
        kept: &'a [NodeId],
    },
}

/// The outcome of step 2.
struct Fence {
    generation: Generation,
    answers: Answers,
}

/// A generation of this life gave up on its records after a position.
#[derive(Clone, Copy)]
pub(crate) struct Abandonment {
    pub by: Generation,
    pub after: Position,
}

impl Abandonment {
    /// Leaves those records out, unless another writer came in between. That one may have shown them,
    /// and would have accepted them again.
    fn apply(self, answers: &Answers, prefix: &mut Vec<Wanted>) {
        if answers.roster.as_ref().is_some_and(|roster| roster.stamp.generation == self.by)
            && prefix.iter().all(|wanted| wanted.held.accepted <= self.by)
        {
            prefix.retain(|wanted| wanted.held.position <= self.after);
        }
    }
}

/// A record of the inherited prefix, and who can supply it.
pub(crate) struct Wanted {
    pub held: Held,
    pub sources: Nodes,
}

impl Logs {
    /// Makes one attempt. This node must have no other writer for the log.
    ///
    /// `still_exists` is asked only if the takeover is weak and some keepers are lost. They may have destroyed the
    /// log, and then what is left is an old copy on a keeper that was rolled back.
    pub async fn take_over(
        &self,
        log: LogId,
        still_exists: impl AsyncFnOnce() -> bool,
    ) -> Result<(Writer, Replay), TakeoverError> {
        self.take_over_with_data(log, still_exists, async |_| Some(false)).await
    }

    /// The same for a log whose checkpoints name data. If keepers have evidently gone back, `lacks_data` is asked
    /// whether some of a checkpoint's is on no node. `None` says that it is worth asking again.
    pub async fn take_over_with_data(
        &self,
        log: LogId,
        still_exists: impl AsyncFnOnce() -> bool,
        lacks_data: impl AsyncFnOnce(LoneCheckpoint) -> Option<bool>,
    ) -> Result<(Writer, Replay), TakeoverError> {
        self.attempt(log, Mode::Takeover, still_exists, lacks_data).await
    }

    /// The same, unless the keepers name another node as its writer. That one isn't asked, and may be dead.
    pub async fn take_if_vacant(
        &self,
        log: LogId,
        still_exists: impl AsyncFnOnce() -> bool,
        lacks_data: impl AsyncFnOnce(LoneCheckpoint) -> Option<bool>,
    ) -> Result<(Writer, Replay), TakeoverError> {
        self.attempt(log, Mode::IfVacant, still_exists, lacks_data).await
    }

    /// Takes a log over from whichever keepers are left, however few. Committed records may be lost.
    ///
    /// If they have two histories, it goes on from that of the `kept` nodes, and fails if those don't settle it.
    pub async fn salvage(&self, log: LogId, kept: &[NodeId]) -> Result<(Writer, Replay), TakeoverError> {
        self.attempt(log, Mode::Salvage { kept }, async || true, async |_| Some(false)).await
    }

    /// The checkpoint that a takeover from these keepers would start from: how far it goes, and its state. Nobody
    /// is fenced. It may be newer than every mark, since a checkpoint is a record first, and counts from then on.
    pub async fn newest_checkpoint(
        &self,
        log: LogId,
        mark: Mark,
        keepers: &[NodeId],
    ) -> Option<(Position, Bytes)> {
        let lists = self.list_records(log, keepers).await?;
        let prefix = prefix(lists.iter().map(|(&node, listed)| (node, &listed.records[..])), &mark);
        let is_checkpoint = |it: &Wanted| lists[&it.sources[0]].checkpoints.contains(&it.held.position);
        let Some(newest) = prefix.into_iter().rfind(is_checkpoint) else {
            return Some((mark.through(), mark.state));
        };
        let record = self.fetch_chunk(log, &[newest], &[]).await.ok()?.pop()?;
        let RecordKind::Checkpoint { through, .. } = record.kind else { return None };
        Some((through, record.payload.body))
    }

    /// The records after `mark` that the next takeover is sure to keep, committed or not, if the `absent` nodes never
    /// return. A process that is still `running` may abandon what it has written, so those don't count.
    pub async fn lasting_records(
        &self,
        log: LogId,
        mark: &Mark,
        roster: &KnownRoster,
        absent: &[NodeId],
        running: &[Life],
    ) -> Option<Vec<(Position, Payload)>> {
        let keepers: Vec<_> = roster.sets().flatten().filter(|node| !absent.contains(node)).collect();
        let lists = self.list_records(log, &keepers).await?;
        let mut prefix = prefix(lists.iter().map(|(&node, listed)| (node, &listed.records[..])), mark);
        let lasts = |it: &&Wanted| {
            !running.contains(&it.held.accepted.life) && roster.is_sure_to_keep(&it.sources, absent)
        };
        prefix.truncate(prefix.iter().take_while(lasts).count());
        let records = self.fetch_records(log, &prefix, &[]).await.ok()?.into_iter();
        Some(records.filter(|it| it.kind == RecordKind::Data).map(|it| (it.position, it.payload)).collect())
    }

    async fn list_records(&self, log: LogId, keepers: &[NodeId]) -> Option<BTreeMap<NodeId, ListedRecords>> {
        let list = async |&node| {
            let reply = self.peers().call(node, ListRecords(log)).await;
            reply.map(|listed| (node, listed))
        };
        Some(try_join_all(keepers.iter().map(list)).await.ok()?.into_iter().collect())
    }

    async fn attempt(
        &self,
        log: LogId,
        mode: Mode<'_>,
        still_exists: impl AsyncFnOnce() -> bool,
        lacks_data: impl AsyncFnOnce(LoneCheckpoint) -> Option<bool>,
    ) -> Result<(Writer, Replay), TakeoverError> {
        if self.stopped(log).is_some() {
            return Err(TakeoverError::Stopped);
        }
        // It could only keep the log from a node that is able to write it.
        if self.peers().view().sickness(self.peers().me()) == Some(Sickness::Network)
            && !Box::pin(self.can_write_by_detours(log)).await
        {
            return Err(TakeoverError::Unavailable);
        }
        // Shards don't queue, since a disk's takeover may be waiting for one.
        let mut permit = match log.disk() {
            Some(_) => Some(self.0.takeovers.admit(self.peers()).await),
            None => None,
        };
        let (answers, cut_off) = match mode {
            Mode::IfVacant => (self.probe_for_vacancy(log).await?, None),
            Mode::Takeover | Mode::Salvage { .. } => self.probe(log, &mut permit).await?,
        };
        self.judge(log, &answers, mode)?;

        let generation = self.next_generation();
        let mut fence = Fence { generation, answers: self.fence(log, generation, cut_off).await };
        // After the fence, so that whatever destroyed a keeper's copy came before the question.
        let result = if fence.answers.may_be_of_a_destroyed_log() && !still_exists().await {
            Err(TakeoverError::Unavailable)
        } else if let Err(error) =
            Box::pin(self.check_lone_mark(log, generation, &fence.answers, lacks_data)).await
        {
            Err(error)
        } else {
            self.succeed(log, &mut fence, mode).await
        };
        if let (Err(_), Some(roster)) = (&result, &fence.answers.roster) {
            // Else the next to try would have to ask this node first.
            drop(self.dismiss(&roster.nodes(), Dismiss::Release(log, generation)));
        }
        result
    }

    /// Whether a node that is marked down for its network may take a log all the same. A guest has no other gateway,
    /// but any node can write a shard.
    async fn can_write_by_detours(&self, log: LogId) -> bool {
        if log.disk().is_none() {
            return false;
        }
        let Some(roster) = self.poll(log, Purpose::Look).await.roster else { return false };
        let try_keeper = async |node| self.peers().exchanges_data_with(node).await.then_some(node);
        let mut tries: FuturesUnordered<_> = roster.nodes().into_iter().map(try_keeper).collect();
        let mut reached = Nodes::new();
        while let Some(outcome) = tries.next().await {
            reached.extend(outcome);
            if roster.has_majority(|seat| reached.contains(&seat.node)) {
                return true;
            }
        }
        false
    }

    /// Step 3.
    fn judge(&self, log: LogId, answers: &Answers, mode: Mode) -> Result<Verdict, TakeoverError> {
        let verdict = answers.verdict();
        if verdict != Verdict::TooFew {
            return Ok(verdict);
        }
        let obstacle = answers.obstacle();
        // The nodes that the operator gave up are removed, and so aren't waited for. Any other may be the one that
        // has the last saved write, whatever state the epoch has it in.
        let is_final = |it: &Obstacle| it.silent.is_empty();
        let may_salvage = matches!(mode, Mode::Salvage { kept } if answers.has_one_history(kept));
        if may_salvage && obstacle.as_ref().is_some_and(is_final) {
            return Ok(verdict);
        }
        let trust = |set: &[Seat]| set.iter().map(|&seat| answers.trust(seat)).collect::<Vec<_>>();
        let sets: Vec<_> = answers.roster.iter().flat_map(Roster::sets).map(trust).collect();
        tracing::debug!(%log, ?sets, ?obstacle, "too few keepers for a takeover");
        Err(TakeoverError::Unavailable)
    }

    /// Steps 3 to 6.
    async fn succeed(
        &self,
        log: LogId,
        fence: &mut Fence,
        mode: Mode<'_>,
    ) -> Result<(Writer, Replay), TakeoverError> {
        let verdict = self.judge(log, &fence.answers, mode)?;
        if let (Verdict::TooFew, Mode::Salvage { kept }) = (verdict, mode) {
            fence.answers.settle_fork(kept);
            fence.answers.fall_back_to_a_branch_with_a_mark();
        }
        let &mut Fence { generation, ref answers } = fence;
        let restamped = restamp(answers, generation, verdict, || self.rt().random());
        let (roster, must_store) = restamped.ok_or(TakeoverError::Unavailable)?;
        // The writer exists from here on, so that rivals leave the log alone while the tail is fetched.
        let writer = Writer::new(self, log, generation, roster);
        let mark = self.fetch_mark(log, answers).await?;
        let mut prefix = prefix(answers.holdings().map(|(node, it)| (node, &it.records[..])), &mark);
        if let Some(abandonment) = self.0.abandoned.take(log) {
            abandonment.apply(answers, &mut prefix);
            writer.follows_abandonment.set(true);
        }
        // Such records may be the very ones that full keepers refused, and they would only refuse them again.
        if answers.may_lack_room()
            && let Some(first) = prefix.iter().position(|wanted| answers.rules_out_commit_of(wanted.held))
        {
            prefix.truncate(first);
        }
        let mut unheard = answers.roster.as_ref().map(Roster::nodes).unwrap_or_default();
        unheard.retain(|node| !answers.by_node.contains_key(node) && answers.view.is_up(*node));
        let _memory =
            self.0.takeovers.admit_tail(prefix.iter().map(|it| u64::from(it.held.weight)).sum()).await;
        let records = self.fetch_records(log, &prefix, &unheard).await?;
        let records =
            records.into_iter().zip(prefix).map(|(record, wanted)| (record, wanted.sources)).collect();
        let replay = writer
            .inherit(Inheritance { mark, records, must_store, may_lack_room: answers.may_lack_room() })
            .await;
        let failure = if writer.lacks_room() { TakeoverError::NoRoom } else { TakeoverError::Unavailable };
        Ok((writer, replay.map_err(|_| failure)?))
    }

    pub(crate) async fn fetch_mark(&self, log: LogId, answers: &Answers) -> Result<Mark, TakeoverError> {
        let marks = answers.holdings().filter_map(|(node, holdings)| Some((node, holdings.mark?)));
        let highest = marks.clone().map(|(_, through)| through).max().ok_or(TakeoverError::Unavailable)?;
        let mut sources: Nodes =
            marks.filter(|&(_, through)| through == highest).map(|(node, _)| node).collect();
        sources.sort_by_key(|&node| self.allowance(&[node]));
        for node in sources {
            let read = ReadMark { log, only_if_seated: false };
            if let Ok(Some(mark)) = self.call_drive(node, read, PATIENCE, PATIENCE).await
                && mark.through() >= highest
                && is_storable_mark(&mark)
            {
                return Ok(mark);
            }
        }
        Err(TakeoverError::Unavailable)
    }

    pub(crate) async fn fetch_records(
        &self,
        log: LogId,
        prefix: &[Wanted],
        unheard: &[NodeId],
    ) -> Result<Vec<Record>, TakeoverError> {
        let chunks = self.peers().batches(prefix, |wanted| wanted.held.weight as usize);
        stream::iter(chunks)
            .map(|chunk| self.fetch_chunk(log, chunk, unheard))
            .buffered(RECALLS_AT_ONCE)
            .try_concat()
            .await
    }

    /// Asks a source of the first missing record for all that it has, until none is missing. A source that is
    /// late may be one that can't send data, so the next is asked as well. After those that listed the record
    /// come the `unheard` keepers, which the fence didn't wait for.
    async fn fetch_chunk(
        &self,
        log: LogId,
        chunk: &[Wanted],
        unheard: &[NodeId],
    ) -> Result<Vec<Record>, TakeoverError> {
        let mut found = BTreeMap::new();
        let mut tried = Nodes::new();
        let mut recalls = FuturesUnordered::new();
        while let Some(first) = chunk.iter().find(|wanted| !found.contains_key(&wanted.held.position)) {
            let has_untried_source = first.sources.iter().any(|node| !tried.contains(node));
            let sources = if has_untried_source { &first.sources[..] } else { unheard };
            let untried = sources.iter().copied().filter(|node| !tried.contains(node));
            let next_source = self.0.recalls.begin(untried);
            let event = if recalls.is_empty() {
                Either::Left(next_source.await.ok_or(TakeoverError::Unavailable)?)
            } else {
                let hedge = async {
                    self.rt().sleep(RECALL_HEDGE_DELAY).await;
                    let Some(permit) = next_source.await else { return std::future::pending().await };
                    Either::Left(permit)
                };
                race(recalls.select_next_some().map(Either::Right), hedge).await
            };
            let reply: Result<Vec<Record>, _> = match event {
                Either::Right(reply) => reply,
                Either::Left(permit) => {
                    let source = permit.source;
                    tried.push(source);
                    let missing = chunk.iter().filter(|wanted| !found.contains_key(&wanted.held.position));
                    let had =
                        missing.filter(|wanted| !has_untried_source || wanted.sources.contains(&source));
                    let recall = Recall { log, positions: had.map(|wanted| wanted.held.position).collect() };
                    recalls.push(async move {
                        let _permit = permit;
                        let limit = RECALL_PATIENCE + self.allowance(&[source]);
                        let call = self
                            .peers()
                            .call(source, recall.with(WhileAlive { timeout: limit, silence: PATIENCE }));
                        self.peers().log_drives().observe(source, call).await
                    });
                    continue;
                }
            };
            for record in reply.unwrap_or_default().into_iter().filter(is_storable_record) {
                // An author proposes one record for a position, so this identifies it.
                let index = chunk.binary_search_by_key(&record.position, |wanted| wanted.held.position);
                if index.is_ok_and(|index| chunk[index].held.author == record.author) {
                    found.insert(record.position, record);
                }
            }
        }
        Ok(found.into_values().collect())
    }
}

/// Step 4: the records that may have been committed.
fn prefix<'a>(kept: impl Iterator<Item = (NodeId, &'a [Held])>, mark: &Mark) -> Vec<Wanted> {
    let mut best: BTreeMap<Position, Wanted> = BTreeMap::new();
    for (node, records) in kept {
        for &held in records {
            let wanted = best.entry(held.position).or_insert(Wanted { held, sources: Nodes::new() });
            if held.accepted > wanted.held.accepted {
                if held.author != wanted.held.author {
                    wanted.sources.clear();
                }
                wanted.held = held;
            }
            if held.author == wanted.held.author {
                wanted.sources.push(node);
            }
        }
    }
    let (mut position, mut author) = (mark.head.through, mark.head.author);
    let next = || {
        position = position.next();
        let wanted = best.remove(&position)?;
        let in_order = wanted.held.author >= std::mem::replace(&mut author, wanted.held.author);
        (in_order || broken(Rule::IgnoreAuthorOrder)).then_some(wanted)
    };
    std::iter::from_fn(next).collect()
}

/// Step 5: the roster under the new generation, and the seats that must store it besides a quorum. If it proposes
/// a branch, `random` names that.
pub(crate) fn restamp(
    answers: &Answers,
    generation: Generation,
    verdict: Verdict,
    random: impl FnOnce() -> u64,
) -> Option<(Roster, Vec<Seat>)> {
    let heard = answers.roster.clone().filter(|roster| roster.stamp.generation < generation)?;
    if answers.by_node.values().any(|standing| standing.promised > generation) {
        return None;
    }
    let provisional = verdict != Verdict::Strong;
    let has_ended = !heard.provisional;
    let mut roster = Roster { stamp: Stamp { generation, serial: 0 }, provisional, ..heard };
    if has_ended {
        roster.ancestry.settle();
    }
    // If an operator's word is false, a silent keeper may have commits that this takeover undoes.
    let may_undo_commits = matches!(verdict, Verdict::TooFew | Verdict::Attested);
    if may_undo_commits || answers.may_have_gone_back() || roster.ancestry.proposal().is_some() {
        let salvages = if verdict == Verdict::TooFew { answers.next_count_of_salvages() } else { 0 };
        roster.ancestry.propose(BranchId { salvages, random: random() });
        roster.is_branch_unrecorded = true;
    }
    let mut must_store = Vec::new();
    match verdict {
        Verdict::Strong => {}
        Verdict::Weak | Verdict::Attested => {
            for seat in roster.seats.iter_mut().chain(roster.next.iter_mut().flatten()) {
                *seat = match answers.trust(*seat) {
                    Trust::OffBranch | Trust::Lost => seat.vacated(),
                    // On the new branch, one that was rolled back would hide that a commit is left only on an absentee.
                    _ if verdict == Verdict::Attested && !answers.has_forgotten_nothing(*seat) => {
                        seat.excused()
                    }
                    Trust::Trusted | Trust::Unproven => answers.standing_of(*seat)?.seat?,
                    Trust::Unwilling | Trust::Silent => continue,
                };
                must_store.extend(Some(*seat).filter(|seat| seat.is_filled()));
            }
        }
        // A salvage: those that have anything left of the log are the whole roster now.
        Verdict::TooFew => {
            must_store = survivors(answers, &roster);
            must_store.sort();
            must_store.dedup();
            (roster.seats, roster.next, roster.epoch) = (must_store.clone(), None, answers.view.number);
            roster.is_evacuating = false;
            roster.salvages.push(Salvage::of(answers));
            roster.is_salvage_unrecorded = true;
        }
    }
    (!roster.seats.is_empty()).then_some((roster, must_store))
}

/// The seats that have anything left of the log, in the newest roster that has such seats. If `newest` has none, that
/// is a roster which the log had left while they were away. Failing that, they are the folders that were removed and have
/// rejoined.
fn survivors(answers: &Answers, newest: &Roster) -> Vec<Seat> {
    let seats_in = |roster: &Roster| -> Vec<Seat> {
        let standings =
            roster.all_seats().filter_map(|it| answers.standing_of(it).or(answers.by_node.get(&it.node)));
        let seats =
            standings.filter(|it| it.holdings.is_some() && it.is_on(answers.branch)).filter_map(|it| it.seat);
        seats.filter(|seat| !seat.is_given_up(&answers.view)).collect()
    };
    let mut earlier: Vec<_> = answers.by_node.values().filter_map(|it| it.roster.as_ref()).collect();
    earlier.sort_by_key(|roster| Reverse(roster.stamp));
    [newest].into_iter().chain(earlier).map(seats_in).find(|seats| !seats.is_empty()).unwrap_or_else(|| {
        let standings = answers.holdings().map(|(node, _)| &answers.by_node[&node]).filter(|it| it.has_mark);
        standings
            .filter_map(|it| it.seat)
            .filter(|seat| !seat.is_given_up(&answers.view))
            .take(KEEPERS)
            .collect()
    })
}
