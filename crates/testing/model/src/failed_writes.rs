//! Writes that fail while their records are out of the log: `gateway/src/state/resume.rs` and `remake.rs`.
//!
//! A guest writes to two blocks of two sectors each. A record has whole blocks, so it may have other writes' bytes: those
//! that its edges were filled out from, or the next write's part of its last block. A takeover loses any records that
//! aren't committed, and a restore committed ones too. A snapshot shows the log without them, until they are made again.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A failed write's record isn't appended again.
    LeaveOutFailed,
    /// Unless it was ever committed.
    KeepOnceCommitted,
    /// The first block of an awaited write stays, if only that record has it.
    KeepLoggedHeads,
    /// An edge is filled out anew if a record that was left out had changed its block.
    RefillEdges,
    /// Or if an earlier edge in that block was filled out anew.
    RefillOnwards,
    /// Or if it has bytes of a next write that has failed.
    RefillWithoutSequel,
    /// The attachment ends if a committed record would have to wait for room.
    NeverWithholdSaved,
    /// It also ends if the log has lost a record that a checkpoint had taken from the gateway.
    EndAtGap,
}

pub const SUITE: Suite<(), Rule> = Suite {
    quick: &[()],
    deep: &[],
    needed: &[
        (Rule::LeaveOutFailed, ()),
        (Rule::KeepOnceCommitted, ()),
        (Rule::KeepLoggedHeads, ()),
        (Rule::RefillEdges, ()),
        (Rule::RefillOnwards, ()),
        (Rule::RefillWithoutSequel, ()),
        (Rule::NeverWithholdSaved, ()),
        (Rule::EndAtGap, ()),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |()| "failed writes",
    explore,
};

const WRITES: usize = 3;
const TAKEOVERS: u8 = 2;
/// Sectors are named by bits.
const SECTORS: usize = 4;
const BLOCKS: [u8; 2] = [0b0011, 0b1100];
const SHAPES: [u8; 5] = [0b0001, 0b0010, 0b0011, 0b0110, 0b1110];
/// Two writes that meet within the first block, which the first logs for both.
const PAIR: [u8; 2] = [0b0001, 0b1110];

fn explore((): (), without: Option<Rule>, search: Search) -> Report {
    check(FailedWrites { without }, search)
}

struct FailedWrites {
    without: Option<Rule>,
}

/// The write that each sector has, if any.
type Contents = [Option<u8>; SECTORS];

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Fate {
    Awaited,
    Answered,
    Failed,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Write {
    sectors: u8,
    fate: Fate,
    /// Its record has the next write's part of the first block.
    has_sequel: bool,
    /// The sectors in which a snapshot has lacked it since it failed.
    shown_lost: u8,
}

/// Its serial is its write's number.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Record {
    write: u8,
    blocks: u8,
    contents: Contents,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    writes: Vec<Write>,
    log: Vec<Record>,
    committed: usize,
    /// How many records a checkpoint has taken up.
    folded: usize,
    withheld: Vec<Record>,
    /// The last record that the attachment knows to have been committed.
    saved: Option<u8>,
    /// The disk as it last was with committed records alone, which may have been read.
    seen: Contents,
    takeovers: u8,
    has_ended: bool,
    has_refilled: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write(u8),
    WritePair,
    Commit,
    Fail(u8),
    Checkpoint,
    TakeOver { kept: usize, lacks_room: bool },
    Snapshot,
    Remake,
}

fn each(sectors: u8) -> impl Iterator<Item = usize> {
    (0..SECTORS).filter(move |sector| sectors >> sector & 1 == 1)
}

fn blocks_of(sectors: u8) -> u8 {
    BLOCKS.into_iter().filter(|block| block & sectors != 0).sum()
}

fn contents_of(log: &[Record]) -> Contents {
    let mut contents = Contents::default();
    for record in log {
        each(record.blocks).for_each(|sector| contents[sector] = record.contents[sector]);
    }
    contents
}

impl State {
    /// Gives `record` these blocks as the log has them, with the bytes of `write` over that.
    fn fill(&self, record: &mut Record, blocks: u8, write: u8) {
        let before = contents_of(&self.log);
        each(blocks).for_each(|sector| record.contents[sector] = before[sector]);
        let own = blocks & self.writes[usize::from(write)].sectors;
        each(own).for_each(|sector| record.contents[sector] = Some(write));
    }

    fn write(&mut self, sectors: u8, blocks: u8, has_sequel: bool) {
        let write = self.writes.len() as u8;
        self.writes.push(Write { sectors, fate: Fate::Awaited, has_sequel, shown_lost: 0 });
        let mut record = Record { write, blocks, contents: Contents::default() };
        self.fill(&mut record, blocks, write);
        if has_sequel {
            each(blocks & !sectors).for_each(|sector| record.contents[sector] = Some(write + 1));
        }
        self.log.push(record);
    }

    fn is_awaited(&self, write: u8) -> bool {
        self.writes[usize::from(write)].fate == Fate::Awaited
    }
}

impl FailedWrites {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn take_over(&self, state: &mut State, kept: usize, lacks_room: bool) {
        let committed = state.log[..state.committed].last().map(|record| record.write);
        let remembered = state.saved.filter(|_| self.keeps(Rule::KeepOnceCommitted));
        state.saved = remembered.max(committed);
        let mut lost = state.log.split_off(kept);
        state.has_ended = kept < state.folded && self.keeps(Rule::EndAtGap);
        lost.drain(..state.folded.saturating_sub(kept));
        (state.committed, state.folded) = (kept, state.folded.min(kept));
        state.saved = state.saved.max(state.log.last().map(|record| record.write));
        let saved = lost.iter().filter(|record| Some(record.write) <= state.saved).count();
        state.has_ended |= lacks_room && saved > 0 && self.keeps(Rule::NeverWithholdSaved);
        state.log.extend(lost.drain(..if lacks_room { 0 } else { saved }));
        state.withheld.splice(..0, lost);
        state.takeovers += 1;
    }

    fn remake(&self, state: &mut State) {
        let mut outdated = 0;
        for mut record in std::mem::take(&mut state.withheld) {
            let Write { sectors, has_sequel, .. } = state.writes[usize::from(record.write)];
            let is_sequel_awaited = has_sequel && state.is_awaited(record.write + 1);
            if state.is_awaited(record.write) {
                let stale = match has_sequel {
                    true if is_sequel_awaited || !self.keeps(Rule::RefillWithoutSequel) => 0,
                    true => record.blocks,
                    false => blocks_of(record.blocks & !sectors) & outdated,
                };
                let write = record.write;
                state.fill(&mut record, stale, write);
                state.has_refilled |= stale != 0;
                outdated |= if self.keeps(Rule::RefillOnwards) { stale } else { 0 };
            } else if self.keeps(Rule::LeaveOutFailed) {
                outdated |= if self.keeps(Rule::RefillEdges) { record.blocks } else { 0 };
                if !is_sequel_awaited || !self.keeps(Rule::KeepLoggedHeads) {
                    continue;
                }
                let sequel = record.write + 1;
                state.fill(&mut record, BLOCKS[0], sequel);
            }
            state.log.push(record);
        }
    }
}

impl Model for FailedWrites {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.has_ended {
            return;
        }
        if state.withheld.is_empty() {
            actions.extend(SHAPES.map(Action::Write).into_iter().filter(|_| state.writes.len() < WRITES));
            actions.extend((state.writes.len() + PAIR.len() <= WRITES).then_some(Action::WritePair));
        } else {
            actions.push(Action::Remake);
        }
        // A snapshot's own record follows the others.
        actions.push(if state.committed < state.log.len() { Action::Commit } else { Action::Snapshot });
        actions.push(Action::Checkpoint);
        actions.extend((0..state.writes.len() as u8).filter(|&it| state.is_awaited(it)).map(Action::Fail));
        for kept in (0..=state.log.len()).filter(|_| state.takeovers < TAKEOVERS) {
            actions.extend([false, true].map(|lacks_room| Action::TakeOver { kept, lacks_room }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write(sectors) => state.write(sectors, blocks_of(sectors), false),
            Action::WritePair => {
                state.write(PAIR[0], BLOCKS[0], true);
                state.write(PAIR[1], BLOCKS[1], false);
            }
            Action::Commit => {
                let write = state.log[state.committed].write;
                state.committed += 1;
                if state.is_awaited(write) {
                    state.writes[usize::from(write)].fate = Fate::Answered;
                }
                if Some(write) > state.saved {
                    state.seen = contents_of(&state.log[..state.committed]);
                }
            }
            Action::Fail(write) => state.writes[usize::from(write)].fate = Fate::Failed,
            Action::Checkpoint => state.folded = state.committed,
            Action::TakeOver { kept, lacks_room } => self.take_over(&mut state, kept, lacks_room),
            Action::Snapshot => {
                let shown = contents_of(&state.log);
                for (number, write) in (0..).zip(&mut state.writes).filter(|it| it.1.fate == Fate::Failed) {
                    let lacking = each(write.sectors).filter(|&sector| shown[sector] != Some(number));
                    write.shown_lost |= lacking.map(|sector| 1 << sector).sum::<u8>();
                }
            }
            Action::Remake => self.remake(&mut state),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a failed write that a snapshot lacks never lands", |_, state: &State| {
                let contents = contents_of(&state.log);
                let is_gone = |(number, write): (u8, &Write)| {
                    each(write.shown_lost).all(|sector| contents[sector] != Some(number))
                };
                state.has_ended || (0..).zip(&state.writes).all(is_gone)
            }),
            Property::always("no write that is answered or awaited is dropped", |_, state: &State| {
                let contents = contents_of(&state.log);
                let is_kept = |(number, write): (u8, &Write)| {
                    write.fate == Fate::Failed
                        || (write.fate == Fate::Awaited && !state.withheld.is_empty())
                        || each(write.sectors).all(|sector| contents[sector] >= Some(number))
                };
                state.has_ended || (0..).zip(&state.writes).all(is_kept)
            }),
            Property::always("what may have been read stays", |_, state: &State| {
                let contents = contents_of(&state.log);
                state.has_ended || (0..SECTORS).all(|sector| contents[sector] >= state.seen[sector])
            }),
            Property::sometimes("a write is answered with an edge filled out anew", |_, state: &State| {
                state.has_refilled && state.writes.last().is_some_and(|write| write.fate == Fate::Answered)
            }),
        ]
    }
}

impl Narrate for FailedWrites {
    fn setting(&self, _: &State) -> String {
        "a guest has an empty disk".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
