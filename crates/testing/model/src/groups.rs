//! Snapshots of several disks at one instant: `docs/internals/snapshots.md`.
//!
//! A guest writes either disk, each write after the last one's answer. Two attempts are made: copies of one command, or
//! a command and its repeat. Any message may come late or twice, and any node may stop for good. A pause may end at any
//! time, so the model has none: writes are always possible.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

const DISKS: usize = 2;
const WRITES: u8 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// No disk takes its snapshot until all have given their cuts.
    AllCutsFirst,
    /// A disk takes it only if it hasn't been written since its cut.
    UnchangedSinceCut,
    /// A pending snapshot counts only for the attempt that took it.
    OwnAttemptOnly,
    /// The catalog tells a disk that a group has failed only once that is on record.
    CallOffOnRecord,
    /// The same for the refusal that a client gets.
    RefusalOnRecord,
    /// The catalog forgets a group that it has made only once every disk knows.
    ForgetLast,
    /// A listing waits for the disk's pending snapshot.
    ListingsWait,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Second {
    /// It has the first's tickets.
    Copy,
    Repeat,
}

pub const SUITE: Suite<Second, Rule> = Suite {
    quick: &[Second::Copy, Second::Repeat],
    deep: &[],
    needed: &[
        (Rule::AllCutsFirst, Second::Copy),
        (Rule::UnchangedSinceCut, Second::Copy),
        (Rule::OwnAttemptOnly, Second::Copy),
        (Rule::CallOffOnRecord, Second::Copy),
        (Rule::RefusalOnRecord, Second::Repeat),
        (Rule::ForgetLast, Second::Copy),
        (Rule::ListingsWait, Second::Copy),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |second| if *second == Second::Copy { "a group and its copy" } else { "a group and its repeat" },
    explore,
};

fn explore(second: Second, without: Option<Rule>, search: Search) -> Report {
    check(Groups { second, without }, search)
}

struct Groups {
    second: Second,
    without: Option<Rule>,
}

/// Bit `n` is the guest's `n`th write.
type Writes = u8;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Snapshot {
    attempt: usize,
    writes: Writes,
    is_pending: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Disk {
    writes: Writes,
    snapshot: Option<Snapshot>,
    /// An answer on its way from the catalog: the attempt, and whether it was made.
    outcome: Option<(usize, bool)>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Attempt {
    /// How many decisions its ticket saw.
    seen: Option<u8>,
    cuts: [Option<Writes>; DISKS],
    taken: [bool; DISKS],
    is_refused: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    disks: [Disk; DISKS],
    written: u8,
    attempts: [Attempt; 2],
    /// The catalog's: how many decisions it has recorded, the attempt that it made, and whether it still says so.
    decisions: u8,
    made: Option<usize>,
    is_remembered: bool,
    was_listed: bool,
    was_missed: bool,
    was_made_late: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Write { disk: usize },
    TakeTickets { attempt: usize },
    Cut { attempt: usize, disk: usize },
    Take { attempt: usize, disk: usize },
    Commit { attempt: usize },
    Refuse { attempt: usize },
    Ask { disk: usize },
    Hear { disk: usize },
    Tell { disk: usize },
    Forget,
    List { disk: usize },
}

impl Disk {
    fn pending(&self) -> Option<usize> {
        self.snapshot.filter(|it| it.is_pending).map(|it| it.attempt)
    }

    fn end(&mut self, attempt: usize, is_made: bool) {
        if self.pending() == Some(attempt) {
            self.snapshot = self.snapshot.filter(|_| is_made).map(|it| Snapshot { is_pending: false, ..it });
        }
    }
}

impl State {
    /// Records a decision, unless there has been one since the attempt's ticket.
    fn decide(&mut self, attempt: usize) -> bool {
        let is_fresh = self.attempts[attempt].seen == Some(self.decisions);
        self.decisions += u8::from(is_fresh);
        is_fresh
    }
}

impl Groups {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// `None` if the rule is kept, and forbids the step.
    fn require(&self, rule: Rule, holds: bool) -> Option<()> {
        (holds || !self.keeps(rule)).then_some(())
    }

    fn take(&self, state: &mut State, attempt: usize, disk: usize) -> Option<()> {
        let (cuts, at) = (state.attempts[attempt].cuts, &mut state.disks[disk]);
        self.require(Rule::AllCutsFirst, cuts.iter().all(Option::is_some))?;
        match at.snapshot {
            Some(there) if there.is_pending => {
                self.require(Rule::OwnAttemptOnly, there.attempt == attempt)?
            }
            Some(_) => return None,
            None => {
                self.require(Rule::UnchangedSinceCut, cuts[disk]? == at.writes)?;
                at.snapshot = Some(Snapshot { attempt, writes: at.writes, is_pending: true });
            }
        }
        state.attempts[attempt].taken[disk] = true;
        Some(())
    }
}

impl Model for Groups {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let first = Attempt { seen: Some(0), ..Attempt::default() };
        let second = if self.second == Second::Copy { first } else { Attempt::default() };
        vec![State { attempts: [first, second], ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(Action::Forget);
        for disk in 0..DISKS {
            actions.extend((state.written < WRITES).then_some(Action::Write { disk }));
            actions.extend([Action::Ask { disk }, Action::Hear { disk }, Action::Tell { disk }]);
            actions.push(Action::List { disk });
        }
        for (attempt, it) in state.attempts.iter().enumerate() {
            if it.seen.is_none() {
                actions.push(Action::TakeTickets { attempt });
                continue;
            }
            for disk in 0..DISKS {
                let is_cut = it.cuts[disk].is_some();
                actions.push(if is_cut {
                    Action::Take { attempt, disk }
                } else {
                    Action::Cut { attempt, disk }
                });
            }
            actions.extend((it.taken == [true; DISKS]).then_some(Action::Commit { attempt }));
            actions.push(Action::Refuse { attempt });
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        let remembered = state.made.filter(|_| state.is_remembered);
        match action {
            Action::Write { disk } => {
                state.disks[disk].writes |= 1 << state.written;
                state.written += 1;
            }
            Action::TakeTickets { attempt } => state.attempts[attempt].seen = Some(state.decisions),
            Action::Cut { attempt, disk } => {
                state.attempts[attempt].cuts[disk] = Some(state.disks[disk].writes)
            }
            Action::Take { attempt, disk } => self.take(&mut state, attempt, disk)?,
            Action::Commit { attempt } => {
                state.decide(attempt).then_some(())?;
                (state.made, state.is_remembered) = (Some(attempt), true);
                let is_ended_by = |other: usize| other >= attempt || self.second == Second::Copy;
                state.was_made_late =
                    (0..2).any(|other| is_ended_by(other) && state.attempts[other].is_refused);
            }
            Action::Refuse { attempt } => {
                if self.keeps(Rule::RefusalOnRecord) {
                    state.decide(attempt);
                }
                state.attempts[attempt].is_refused = state.made.is_none();
            }
            Action::Ask { disk } => {
                let attempt = state.disks[disk].pending()?;
                if self.keeps(Rule::CallOffOnRecord) {
                    state.decide(attempt);
                }
                state.disks[disk].outcome = Some((attempt, remembered == Some(attempt)));
            }
            Action::Hear { disk } => {
                let (attempt, is_made) = state.disks[disk].outcome.take()?;
                state.disks[disk].end(attempt, is_made);
            }
            Action::Tell { disk } => state.disks[disk].end(state.made?, true),
            Action::Forget => {
                self.require(Rule::ForgetLast, state.disks.iter().all(|it| it.pending() != remembered))?;
                state.is_remembered = false;
            }
            Action::List { disk } => {
                self.require(Rule::ListingsWait, state.disks[disk].pending().is_none())?;
                let is_there = state.disks[disk].snapshot.is_some_and(|it| !it.is_pending);
                state.was_missed |= state.was_listed && !is_there;
                state.was_listed |= is_there;
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn contents(state: &State) -> Option<Writes> {
            state.disks.iter().map(|disk| disk.snapshot.filter(|it| !it.is_pending).map(|it| it.writes)).sum()
        }
        vec![
            Property::always("the snapshots have the first so many writes", |_, state: &State| {
                contents(state).is_none_or(|writes| (writes + 1).is_power_of_two())
            }),
            Property::always(
                "every disk has a group that was made, and none has another",
                |_, state: &State| {
                    state.disks.iter().all(|disk| match state.made {
                        Some(attempt) => disk.snapshot.is_some_and(|it| it.attempt == attempt),
                        None => disk.snapshot.is_none_or(|it| it.is_pending),
                    })
                },
            ),
            Property::always("once one snapshot has been listed, all are", |_, state: &State| {
                !state.was_missed
            }),
            Property::always("nothing is made after its refusal, or its repeat's", |_, state: &State| {
                !state.was_made_late
            }),
            Property::sometimes("the second attempt is made between writes", |_, state: &State| {
                state.made == Some(1) && contents(state) == Some(0b11) && state.written == WRITES
            }),
        ]
    }
}

impl Narrate for Groups {
    fn setting(&self, _: &State) -> String {
        format!("two disks; the second attempt is a {:?} of the first", self.second)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
