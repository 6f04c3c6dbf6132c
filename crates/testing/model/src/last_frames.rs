//! One write, a power cut, and what its keepers then find: "A keeper's last write" in `docs/internals/log.md`. It runs the
//! shipping [`kelpie_log::ends`] and [`kelpie_log::resume`].
//!
//! The write is a frame of two sectors, each of which has the table. The cut may leave a sector that was being written
//! unreadable, which is no loss. Afterwards some keepers are harmed, and the operator's word is true.
//! A sector is blank if it has the last lap's stamp, which [`laps`](crate::laps) justifies. What the last lap left there may
//! pass the frame's checksums, since guests choose their bytes.

use kelpie_log::ends::{End, are_doubts_losses};
use kelpie_log::resume::{Worth, may_go_on};
use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

const KEEPERS: usize = 5;
/// Those that the write is sent to. One of them was turned to late.
const WRITTEN: usize = 4;
const QUORUM: usize = 3;

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A frame of which no table is left counts as unwritten.
    OnlyBlankIsUnwritten,
    /// A frame of which a table is left is in doubt, although another of its sectors is blank.
    BlankIsUnwritten,
    /// A keeper with an unreadable sector counts as lost.
    UnreadableIsADoubt,
    /// Doubts are passed over whatever else is lost.
    DoubtsCountBesideALoss,
    /// A frame of which a table is left is kept if it passes its checksums.
    StampsOutweighChecksums,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    losses: usize,
}

const THREE_LOSSES: Scenario = Scenario { losses: 3 };

pub const SUITE: Suite<Scenario, Rule> = Suite {
    quick: &[THREE_LOSSES],
    deep: &[],
    needed: &[
        (Rule::OnlyBlankIsUnwritten, Scenario { losses: 1 }),
        (Rule::BlankIsUnwritten, Scenario { losses: 0 }),
        (Rule::UnreadableIsADoubt, Scenario { losses: 0 }),
        (Rule::DoubtsCountBesideALoss, THREE_LOSSES),
        (Rule::StampsOutweighChecksums, Scenario { losses: 0 }),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |_| "last_frames",
    explore,
};

fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(LastFrames { scenario, without }, search)
}

struct LastFrames {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Sector {
    #[default]
    Blank,
    Written,
    /// Zeros, or rubbish.
    Erased,
    Unreadable,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Keeper {
    frame: [Sector; 2],
    is_emptied: bool,
    is_harmed: bool,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    keepers: [Keeper; KEEPERS],
    /// Whether the write had been answered, once the power has failed.
    was_saved: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// How far a keeper's drive had got with a sector when the power failed.
    Write(usize, usize, Sector),
    CutPower,
    Harm(usize, usize, Sector),
    Empty(usize),
}

impl State {
    fn losses(&self) -> usize {
        self.keepers.iter().filter(|keeper| keeper.is_harmed).count()
    }

    /// Whether a takeover that hears these keepers, a bit for each, would go on without a saved write.
    fn is_missed_by(&self, heard: u8) -> bool {
        let has_it = |at: usize| heard >> at & 1 == 1 && self.keepers[at].frame == [Sector::Written; 2];
        self.was_saved == Some(true) && !(0..KEEPERS).any(has_it)
    }
}

impl LastFrames {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    /// Whether a start keeps the frame, if every checksum passes that can.
    fn is_kept(&self, frame: [Sector; 2]) -> bool {
        let passes = frame.contains(&Sector::Written) && !frame.contains(&Sector::Unreadable);
        passes && (frame == [Sector::Written; 2] || !self.keeps(Rule::StampsOutweighChecksums))
    }

    fn end(&self, Keeper { frame, is_emptied, .. }: Keeper) -> End {
        let has = |sector| frame.contains(&sector);
        let is_unwritten = match has(Sector::Written) {
            true => has(Sector::Blank) && self.keeps(Rule::BlankIsUnwritten),
            // Its length is unknown, so only where it would begin counts.
            false => frame[0] == Sector::Blank || !self.keeps(Rule::OnlyBlankIsUnwritten),
        };
        if is_emptied || (has(Sector::Unreadable) && !self.keeps(Rule::UnreadableIsADoubt)) {
            End::Lost
        } else if is_unwritten || self.is_kept(frame) {
            End::Sound
        } else {
            End::InDoubt
        }
    }

    fn goes_on_with_all(&self, state: &State) -> bool {
        let ends = state.keepers.map(|keeper| self.end(keeper));
        ends.iter().filter(|&&end| end == End::Lost).count() < QUORUM
            && !(self.keeps(Rule::DoubtsCountBesideALoss) && are_doubts_losses(&ends))
    }

    fn resumes_without_margin(&self, state: &State, heard: u8) -> bool {
        let worth = |at: usize| match self.end(state.keepers[at]) {
            _ if heard >> at & 1 == 0 => Worth::Nothing,
            End::Sound => Worth::Sure,
            End::InDoubt => Worth::Heard,
            End::Lost => Worth::Nothing,
        };
        may_go_on(&Vec::from_iter((0..KEEPERS).map(worth)))
    }
}

impl Model for LastFrames {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let sectors = (0..WRITTEN).flat_map(|keeper| [(keeper, 0), (keeper, 1)]);
        if state.was_saved.is_none() {
            for (keeper, at) in
                sectors.filter(|&(keeper, at)| state.keepers[keeper].frame[at] == Sector::Blank)
            {
                actions.extend([Sector::Written, Sector::Unreadable].map(|to| Action::Write(keeper, at, to)));
            }
            return actions.push(Action::CutPower);
        }
        let may_harm =
            |keeper: usize| state.keepers[keeper].is_harmed || state.losses() < self.scenario.losses;
        for (keeper, at) in sectors.filter(|&(keeper, _)| may_harm(keeper)) {
            actions.extend([Sector::Erased, Sector::Unreadable].map(|to| Action::Harm(keeper, at, to)));
        }
        actions.extend((0..KEEPERS).filter(|&keeper| may_harm(keeper)).map(Action::Empty));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match action {
            Action::Write(keeper, at, to) => state.keepers[keeper].frame[at] = to,
            Action::CutPower => {
                let whole = state.keepers.iter().filter(|keeper| keeper.frame == [Sector::Written; 2]);
                state.was_saved = Some(whole.count() >= QUORUM);
            }
            Action::Harm(keeper, ..) if state.keepers[keeper].is_emptied => return None,
            Action::Harm(keeper, at, to) => {
                (state.keepers[keeper].frame[at], state.keepers[keeper].is_harmed) = (to, true);
            }
            Action::Empty(keeper) => {
                state.keepers[keeper] = Keeper { is_emptied: true, is_harmed: true, ..Keeper::default() };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        const ALL: u8 = (1 << KEEPERS) - 1;
        vec![
            // A takeover takes a body from any one keeper that lists it.
            Property::always("no keeper offers a body that wasn't written", |model: &Self, state: &State| {
                let is_false = |it: &Keeper| model.is_kept(it.frame) && it.frame != [Sector::Written; 2];
                state.was_saved.is_none() || !state.keepers.iter().any(is_false)
            }),
            Property::always("no resume misses a saved write", |model: &Self, state: &State| {
                !(0..ALL).any(|heard| state.is_missed_by(heard) && model.resumes_without_margin(state, heard))
            }),
            Property::always(
                "all five miss one only after three losses that look just like a power cut",
                |model: &Self, state: &State| {
                    let is_hidden = state.losses() >= QUORUM && !state.keepers.iter().any(|it| it.is_emptied);
                    is_hidden || !(state.is_missed_by(ALL) && model.goes_on_with_all(state))
                },
            ),
            Property::always("all five go on after a power cut alone", |model: &Self, state: &State| {
                state.losses() > 0 || model.goes_on_with_all(state)
            }),
            Property::always("any three resume after a mere tear", |model: &Self, state: &State| {
                let is_torn_at_most = |it: &Keeper| !it.is_harmed && !it.frame.contains(&Sector::Unreadable);
                let mut threes = (0..ALL).filter(|heard| heard.count_ones() as usize == QUORUM);
                !state.keepers.iter().all(is_torn_at_most)
                    || threes.all(|heard| model.resumes_without_margin(state, heard))
            }),
            Property::sometimes("all five go on with three in doubt", |model: &Self, state: &State| {
                let in_doubt = state.keepers.iter().filter(|&&keeper| model.end(keeper) == End::InDoubt);
                in_doubt.count() >= QUORUM && model.goes_on_with_all(state)
            }),
        ]
    }
}

impl Narrate for LastFrames {
    fn setting(&self, _: &State) -> String {
        "A write is on its way to four of five keepers".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
