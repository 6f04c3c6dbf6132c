//! One log on one keeper, and its layout in the shared file.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use kelpie_env::Instant;
use kelpie_types::{EraId, LogId, NodeId, Position, codec};
use kelpie_wal::{Key, Wal};
use serde::{Deserialize, Serialize};

use super::disowned::Disowned;
use super::pointers::FormerPeers;
use super::stranded::{Finding, SetAside};
use crate::ancestry::{BranchId, Stranding};
use crate::consent::{Consent, GivenConsent};
use crate::forks::LogEnd;
use crate::messages::{Held, OptionalMove, Refusal};
use crate::record::{Generation, Mark, MarkHead, Record, RecordKind};
use crate::roster::{Roster, Stamp, is_on};

/// Where the duty and the mark are filed: no record can have these positions.
const DUTY: Position = Position::ZERO;
pub(super) const MARK: Position = Position(u64::MAX);
const LAST_RECORD: Position = Position(u64::MAX - 1);
/// Keeps the duty small. Beyond this, records are written again after all.
const REACCEPTED_MAX: usize = 256;
/// The rest is for noting records anew, until the stretches that had them can be dropped.
const FIRST_REACCEPTED_MAX: usize = REACCEPTED_MAX / 2;

/// What a keeper has undertaken for a log. It is stored whole at every change.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Duty {
    /// Absent once retired.
    pub tenure: Option<u64>,
    pub promised: Generation,
    /// The node that has that generation, until it gives the log up. This is only a hint of whom to ask.
    pub writer: Option<NodeId>,
    pub roster: Option<Roster>,
    /// The branch that it was installed for, until it has a roster of that. It holds nothing of any other.
    pub joining: Option<BranchId>,
    /// It was invited under this roster, so only a later one can send it away.
    pub invited: Option<Stamp>,
    pub former_peers: FormerPeers,
    /// Stretches whose records were accepted again, and under what. Noting that here spares writing
    /// them a second time, for which a full drive has no room.
    pub reaccepted: Vec<Stretch>,
    /// Present from when the log is found stranded, or comes from a copy, until it has a writer again.
    pub stranding: Option<Stranding<LogEnd>>,
    /// Its last operations couldn't be read, and may have been acknowledged, so no operator's word covers it.
    /// That lasts until a writer has seated it again.
    pub is_end_in_doubt: bool,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Stretch {
    from: Position,
    to: Position,
    /// Damage can bring back a record that was replaced, and that one was never accepted again.
    author: Generation,
    accepted: Generation,
}

impl Stretch {
    /// Whether this is the note of what the record was last accepted under.
    fn has(&self, position: Position, stub: &Stub) -> bool {
        (self.from..=self.to).contains(&position)
            && (self.author, self.accepted) == (stub.author, stub.accepted)
    }
}

/// A record less its body, which stays in the file.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Stub {
    pub author: Generation,
    pub accepted: Generation,
    pub kind: RecordKind,
    pub head: Bytes,
    pub weight: u32,
}

pub(super) struct Kept {
    pub log: LogId,
    pub duty: Duty,
    /// It is stored with the duty.
    disowned: Disowned,
    pub mark: Option<MarkHead>,
    pub records: BTreeMap<Position, Stub>,
    /// When its writer was last heard of.
    pub heard_at: Instant,
    /// Some writer has called on its seat since this process started.
    pub has_heard_writer: bool,
    /// The last era in which too many keepers answered as their seats for the log to have gone back.
    pub heard_peers_in: Option<EraId>,
    /// It has been fenced, and no writer has called on its seat since.
    pub is_only_fenced: bool,
    /// What its writer last said of a move, and when.
    pub optional_move: Option<(OptionalMove, Instant)>,
    /// Since when it has needed a writer and had none.
    pub orphaned_since: Option<Instant>,
    /// What the last look at the other keepers found in the way of a takeover.
    pub finding: Option<Finding>,
    /// Present if it was found to be a remnant of a disk that was undone.
    pub set_aside: Option<SetAside>,
    /// To a writer on this node. Any change to the duty withdraws it.
    consent: Cell<Option<GivenConsent>>,
}

impl Kept {
    pub fn new(log: LogId) -> Self {
        Self {
            log,
            duty: Duty::default(),
            disowned: Disowned::default(),
            mark: None,
            records: BTreeMap::new(),
            heard_at: Instant::default(),
            has_heard_writer: false,
            heard_peers_in: None,
            is_only_fenced: false,
            optional_move: None,
            orphaned_since: None,
            finding: None,
            set_aside: None,
            consent: Cell::new(None),
        }
    }

    fn key(&self, position: Position) -> Key {
        Key { log: self.log, position }
    }

    pub fn held(&self) -> Vec<Held> {
        let describe = |(&position, stub): (&Position, &Stub)| Held {
            position,
            author: stub.author,
            accepted: stub.accepted,
            weight: stub.weight,
        };
        self.records.iter().map(describe).collect()
    }

    pub fn end(&self) -> LogEnd {
        let records = self.records.iter().map(|(&position, stub)| (stub.author, position));
        records.chain(self.mark.map(|mark| (mark.author, mark.through))).max().unwrap_or_default()
    }

    /// For a message from a writer that counts this keeper in.
    pub fn hear_writer(&mut self, now: Instant) {
        (self.heard_at, self.has_heard_writer, self.is_only_fenced) = (now, true, false);
    }

    /// For a message that has just been heard.
    pub fn note_move(&mut self, optional_move: Option<OptionalMove>) {
        self.optional_move = optional_move.map(|it| (it, self.heard_at));
    }

    pub fn begin_tenure(&mut self, tenure: u64) -> u64 {
        (self.optional_move, self.duty.is_end_in_doubt) = (None, false);
        *self.duty.tenure.insert(tenure)
    }

    pub fn give_consent(&self, consent: Consent) {
        // First, since it may be the same one.
        self.consent.take();
        self.consent.set(Some(consent.give()));
    }

    pub fn save_duty(&self, wal: &Wal) {
        self.consent.take();
        wal.put(self.key(DUTY), self.disowned.encode_with(&self.duty), Bytes::new());
    }

    pub fn promise(&mut self, wal: &Wal, generation: Generation, writer: NodeId) {
        if generation > self.duty.promised {
            (self.duty.promised, self.duty.writer) = (generation, Some(writer));
            self.save_duty(wal);
        }
    }

    pub fn is_on(&self, branch: BranchId) -> bool {
        is_on(branch, self.duty.joining, self.duty.roster.as_ref())
    }

    /// Refuses a writer whose rosters would rank below what this keeper has from another branch. Either that writer
    /// has been replaced, or the other branch is undone, and the next generation will be above it.
    pub fn check_rank(&self, branch: BranchId, generation: Generation) -> Result<(), Refusal> {
        let highest = self.duty.roster.as_ref().map(|roster| roster.stamp).max(self.duty.invited);
        let higher =
            highest.map(|stamp| stamp.generation).filter(|&it| it > generation && !self.is_on(branch));
        higher.map_or(Ok(()), |it| Err(Refusal::Fenced(it)))
    }

    /// Readies it for a seat in the branch, and gives the tenure. It keeps only what is known to be of that branch.
    pub fn join(&mut self, wal: &Wal, branch: BranchId, new_tenure: impl FnOnce() -> u64) -> u64 {
        let is_on_branch = self.is_on(branch);
        self.disown_unless_on(branch);
        if !is_on_branch || self.duty.roster.is_none() {
            self.duty.joining = Some(branch);
        }
        self.duty.tenure.filter(|_| is_on_branch).unwrap_or_else(|| {
            // Before the duty is saved, so that no crash can leave them under the new branch's name.
            if self.mark.is_some() || !self.records.is_empty() {
                self.drop_contents(wal);
            }
            self.begin_tenure(new_tenure())
        })
    }

    /// For a keeper that was absent when the roster's branch began, and that a takeover has now seated in its old tenure.
    /// What it holds may be of another history, if the operator's word was false.
    pub fn join_late(&mut self, wal: &Wal, roster: &Roster) {
        let branch = roster.ancestry.branch();
        // A brief that arrives after a later one names an earlier branch.
        let is_news = self.duty.roster.as_ref().is_none_or(|mine| mine.stamp < roster.stamp);
        // A takeover may have retracted the branch that this keeper had begun.
        let is_retracted = |mine: &Roster| roster.ancestry.is_on(mine.ancestry.branch());
        let is_late = !self.is_on(branch)
            && (self.duty.joining.is_some() || !self.duty.roster.as_ref().is_some_and(is_retracted));
        if let Some(tenure) = self.duty.tenure.filter(|_| roster.provisional && is_news && is_late) {
            self.join(wal, branch, || tenure);
            self.save_duty(wal);
        }
    }

    /// A writer sends records only once every seat has stored its proposal, so the first shows that the branch has begun.
    fn note_beginning_of_branch(&mut self, wal: &Wal, writer: Generation) {
        let roster = self.duty.roster.as_mut().filter(|roster| roster.stamp.generation == writer);
        let has_begun = roster.is_some_and(Roster::begin_proposed_branch);
        if self.duty.stranding.take().is_some() || has_begun {
            self.save_duty(wal);
        }
    }

    pub fn doubt_end(&mut self, wal: &Wal, is_in_doubt: bool) {
        if std::mem::replace(&mut self.duty.is_end_in_doubt, is_in_doubt) != is_in_doubt {
            self.save_duty(wal);
        }
    }

    /// Keeps the higher of this roster and its own.
    pub fn store_roster(&mut self, wal: &Wal, roster: Roster) {
        self.set_aside = None;
        let has_new_peers = self.duty.former_peers.add(&roster);
        let is_higher = self.duty.roster.as_ref().is_none_or(|mine| mine.stamp < roster.stamp);
        if is_higher {
            self.revise_stranding(&roster);
            (self.duty.roster, self.duty.joining) = (Some(roster), None);
        }
        if is_higher || has_new_peers {
            self.save_duty(wal);
        }
    }

    /// An ordinary takeover has found no latecomer. If it is interrupted, neither what it has spread nor a folder that it
    /// has seated under its new id may pass for one.
    fn revise_stranding(&mut self, roster: &Roster) {
        let mut before = self.duty.roster.iter().flat_map(Roster::all_seats);
        if !roster.provisional {
            self.duty.stranding = None;
        } else if !roster.is_salvage_unrecorded
            && roster.ancestry.proposal().is_some()
            && (self.duty.stranding.is_some() || before.any(|seat| roster.has_under_another_id(seat)))
        {
            let end = (roster.stamp.generation, Position::ZERO);
            self.duty.stranding = Some(Stranding { branch: roster.ancestry.branch(), end });
        }
    }

    /// Whether accepting the record would take only a note, and not room for it.
    pub fn can_note(&self, record: &Record, accepted: Generation) -> bool {
        let Some(stub) = self.records.get(&record.position).filter(|stub| stub.author == record.author)
        else {
            return false;
        };
        let stretches = &self.duty.reaccepted;
        let was_noted = || stretches.iter().any(|stretch| stretch.has(record.position, stub));
        stub.accepted >= accepted
            || stretches.len() < FIRST_REACCEPTED_MAX
            || self.continues_last_stretch(record.position, record.author, accepted)
            || (stretches.len() < REACCEPTED_MAX && was_noted())
    }

    /// A stretch may span holes: whatever fills one later is accepted under no less.
    fn continues_last_stretch(&self, position: Position, author: Generation, accepted: Generation) -> bool {
        let previous = self.records.range(..position).next_back().map(|(&previous, _)| previous);
        let last = self.duty.reaccepted.last();
        last.is_some_and(|last| (last.author, last.accepted, Some(last.to)) == (author, accepted, previous))
    }

    /// Stubs are refused unless all can be noted. Those that could are accepted all the same.
    pub fn accept_all(
        &mut self,
        wal: &Wal,
        records: Vec<Record>,
        are_stubs: bool,
        accepted: Generation,
    ) -> Result<(), Refusal> {
        self.note_beginning_of_branch(wal, accepted);
        let (mut noted, mut outcome) = (false, Ok(()));
        for record in records {
            if self.can_note(&record, accepted) {
                noted |= self.reaccept(record.position, accepted);
            } else if are_stubs {
                outcome = Err(Refusal::NeedsPayloads);
            } else {
                self.accept(wal, record, accepted);
            }
        }
        if noted {
            self.drop_needless_stretches();
            self.save_duty(wal);
        }
        outcome
    }

    /// Says whether that changed anything.
    fn reaccept(&mut self, position: Position, accepted: Generation) -> bool {
        let Some(stub) = self.records.get_mut(&position).filter(|stub| stub.accepted < accepted) else {
            return false;
        };
        stub.accepted = accepted;
        let author = stub.author;
        let continues = self.continues_last_stretch(position, author, accepted);
        match self.duty.reaccepted.last_mut().filter(|_| continues) {
            Some(last) => last.to = position,
            None => self.duty.reaccepted.push(Stretch { from: position, to: position, author, accepted }),
        }
        true
    }

    /// Each takeover notes the whole tail, so without this the notes would grow with the square of their number.
    fn drop_needless_stretches(&mut self) {
        self.duty.reaccepted.retain(|stretch| {
            let mut records = self.records.range(stretch.from..).take_while(|&(&at, _)| at <= stretch.to);
            records.any(|(&position, stub)| stretch.has(position, stub))
        });
    }

    fn accept(&mut self, wal: &Wal, record: Record, accepted: Generation) {
        let floor = self.mark.map_or(Position::ZERO, |mark| mark.through);
        if record.position <= floor || record.position > LAST_RECORD {
            return;
        }
        if self.disowned.has_records_of(accepted) {
            self.disowned.accepted = None;
            self.save_duty(wal);
        }
        let weight = record.weight() as u32;
        let stub =
            Stub { author: record.author, accepted, kind: record.kind, head: record.payload.head, weight };
        wal.put(self.key(record.position), codec::encode(&stub), record.payload.body);
        self.records.insert(record.position, stub);
    }

    pub fn set_mark(&mut self, wal: &Wal, mark: Mark) {
        let head = mark.head;
        if head.through > LAST_RECORD || self.mark.is_some_and(|mine| mine.through >= head.through) {
            return;
        }
        if self.disowned.has_mark(&head) {
            self.disowned.mark = None;
            self.save_duty(wal);
        }
        wal.put(self.key(MARK), codec::encode(&head), mark.state);
        self.mark = Some(head);
        self.duty.reaccepted.retain(|stretch| stretch.to > head.through);
        let rest = self.records.split_off(&head.through.next());
        if !std::mem::replace(&mut self.records, rest).is_empty() {
            wal.remove(self.log, DUTY.next()..=head.through);
        }
        // What an older author left beyond the mark can never join the log.
        self.drop_records(wal, |_, stub| stub.author < head.author);
    }

    pub fn retire(&mut self, wal: &Wal, roster: Roster) {
        self.disown_unless_on(roster.ancestry.branch());
        (self.duty.tenure, self.duty.stranding) = (None, None);
        (self.duty.roster, self.duty.joining) = (Some(roster), None);
        self.duty.reaccepted.clear();
        self.save_duty(wal);
        self.drop_contents(wal);
    }

    /// For contents that are about to be dropped if they are of another branch.
    fn disown_unless_on(&mut self, branch: BranchId) {
        if !self.is_on(branch) {
            let Disowned { mark, accepted } = self.disowned;
            self.disowned = Disowned {
                mark: self.mark.map(|mark| (mark.through, mark.author)).or(mark),
                accepted: self.records.values().map(|stub| stub.accepted).max().max(accepted),
            };
        }
    }

    fn drop_disowned(&mut self, wal: &Wal) {
        let disowned = self.disowned;
        if self.mark.take_if(|mark| disowned.has_mark(mark)).is_some() {
            wal.remove(self.log, MARK..=MARK);
        }
        self.drop_records(wal, |_, stub| disowned.has_records_of(stub.accepted));
    }

    fn drop_contents(&mut self, wal: &Wal) {
        self.duty.reaccepted.clear();
        self.mark = None;
        self.records.clear();
        wal.remove(self.log, DUTY.next()..=MARK);
    }

    /// Drops something that turned out ruined. A keeper that has lost part of a log is a new seat.
    pub fn lose(&mut self, wal: &Wal, position: Position, new_tenure: u64) {
        if self.duty.tenure.is_some() {
            self.begin_tenure(new_tenure);
            self.save_duty(wal);
        }
        if position == MARK {
            self.mark = None;
        }
        self.records.remove(&position);
        wal.remove(self.log, position..=position);
    }

    /// After a start: the stubs in the file say only what their records were first accepted under.
    fn apply_reacceptances(&mut self) {
        for stretch in self.duty.reaccepted.iter().filter(|stretch| stretch.from <= stretch.to) {
            let stubs = self.records.range_mut(stretch.from..=stretch.to).map(|(_, stub)| stub);
            for stub in stubs.filter(|stub| stub.author == stretch.author) {
                stub.accepted = stub.accepted.max(stretch.accepted);
            }
        }
    }

    /// A crash can come between storing a mark or a retirement and dropping what it makes needless.
    fn drop_leftovers(&mut self, wal: &Wal) {
        if let (None, Some(roster)) = (self.duty.tenure, self.duty.roster.clone()) {
            if self.mark.is_some() || !self.records.is_empty() {
                self.retire(wal, roster);
            }
        } else if let Some(mark) = self.mark {
            self.drop_records(wal, |position, stub| position <= mark.through || stub.author < mark.author);
        }
    }

    fn drop_records(&mut self, wal: &Wal, is_needless: impl Fn(Position, &Stub) -> bool) {
        for (position, _) in self.records.extract_if(.., |&position, stub| is_needless(position, stub)) {
            wal.remove(self.log, position..=position);
        }
    }
}

/// Rebuilds the logs from the file's entries. Also says whether they all made sense.
pub(super) fn load(wal: &Wal, entries: Vec<(Key, Bytes)>) -> (BTreeMap<LogId, Kept>, bool) {
    let mut logs = BTreeMap::new();
    let mut intact = true;
    for (key, head) in entries {
        let kept = logs.entry(key.log).or_insert_with(|| Kept::new(key.log));
        let loaded = match key.position {
            DUTY => Disowned::decode_with_duty(&head).map(|both| (kept.disowned, kept.duty) = both),
            MARK => codec::decode(&head).map(|mark| kept.mark = Some(mark)),
            position => codec::decode(&head).map(|stub| drop(kept.records.insert(position, stub))),
        };
        intact &= loaded.is_ok();
    }
    for kept in logs.values_mut() {
        kept.drop_disowned(wal);
        kept.apply_reacceptances();
        kept.drop_leftovers(wal);
    }
    (logs, intact)
}

#[cfg(test)]
mod tests {
    use kelpie_types::Life;

    use super::*;
    use crate::record::Payload;

    fn open_wal() -> (kelpie_sim_env::World, Wal) {
        let world = kelpie_sim_env::World::new(0);
        let process = world.machine("keeper").boot();
        let env = process.env();
        let (wal, _) = world
            .run(process.spawn(Wal::open(env.rt, env.folder, env.run_dir.marker("wal"))))
            .unwrap()
            .unwrap();
        (world, wal)
    }

    /// Each takeover accepts the whole tail again, and adds a record of its own.
    #[test]
    fn no_number_of_takeovers_has_the_start_of_a_tail_written_again() {
        let (_world, wal) = open_wal();
        let mut kept = Kept::new(LogId(256));
        kept.begin_tenure(1);
        let mut tail: Vec<Record> = Vec::new();
        // While a message is taken in, each has an old note and a new one.
        let always_noted = FIRST_REACCEPTED_MAX / 2;
        for round in 1..=2 * REACCEPTED_MAX as u64 {
            let generation = Generation { round, life: Life(u64::MAX) };
            let (oldest, rest) = tail.split_at(tail.len().min(always_noted));
            let stubs = oldest.iter().map(Record::stub).collect();
            assert_eq!(kept.accept_all(&wal, stubs, true, generation), Ok(()), "in round {round}");
            let (position, payload) = (Position(round), Payload::default());
            let start = Record { position, author: generation, kind: RecordKind::Start, payload };
            kept.accept_all(&wal, [rest, std::slice::from_ref(&start)].concat(), false, generation).unwrap();
            tail.push(start);
            assert!(kept.records.values().all(|stub| stub.accepted == generation));
        }
        let before: Vec<_> = kept.records.values().map(|stub| stub.accepted).collect();
        // As the file has them.
        kept.records.values_mut().take(always_noted).for_each(|stub| stub.accepted = stub.author);
        kept.apply_reacceptances();
        assert!(kept.records.values().map(|stub| stub.accepted).eq(before));
    }

    #[test]
    fn a_replaced_record_that_damage_brings_back_was_not_accepted_again() {
        let (_world, wal) = open_wal();
        let [first, second, third] = [1, 2, 3].map(|round| Generation { round, life: Life(0) });
        let (mut kept, position) = (Kept::new(LogId(256)), Position(1));
        kept.begin_tenure(1);
        let [replaced, replacement, _] =
            [(first, first), (second, second), (second, third)].map(|(author, accepted)| {
                let record = Record { position, author, kind: RecordKind::Data, payload: Payload::default() };
                let refusal = kept.accept_all(&wal, vec![record.stub()], true, accepted).err();
                assert_eq!(refusal, (author == accepted).then_some(Refusal::NeedsPayloads));
                kept.accept_all(&wal, vec![record], false, accepted).unwrap();
                codec::encode(&kept.records[&position])
            });
        let accepted_after_restart = |stub| {
            let entries = vec![(kept.key(DUTY), kept.duty.encode()), (kept.key(position), stub)];
            load(&wal, entries).0[&kept.log].records[&position].accepted
        };
        assert_eq!(accepted_after_restart(replacement), third);
        assert_eq!(accepted_after_restart(replaced), first);
    }
}
