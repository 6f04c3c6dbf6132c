//! One of a keeper's segments, written lap after lap and never blanked: "A keeper's last write" in `docs/internals/log.md`.
//!
//! [`last_frames`](crate::last_frames) takes it that a sector is blank just when no frame over it was finished. This
//! shows that the last lap's stamp means the same, through power cuts at any step, a start's own included.
//! Only the last frame can be in doubt, so each lap has one, and the rest of the segment is its skipped end.
//! Guests choose their bytes, so a body may pass its checksum whatever is in its sectors, and a checksum is only ever
//! sure to catch rot.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

const SECTORS: usize = 3;
/// Lap 0 is the filling of the new file.
const LAPS: u8 = 3;

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Two stamps take turns.
    StampsAreNew,
    /// Any stamp but this lap's shows that a sector is unwritten.
    OnlyTheLastLapIsBlank,
    /// What a lap didn't reach keeps an older stamp.
    SkippedEndsAreStamped,
    /// A start leaves a torn frame where it is.
    StartsStampAgain,
    /// A start stamps over a frame in doubt before the manifest has the doubt.
    DoubtsAreDurableFirst,
    /// A frame is whole if it passes its checksums.
    WholeFramesHaveThisLapsStamps,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    frames: u8,
}

const FOUR_FRAMES: Scenario = Scenario { frames: 4 };

pub const SUITE: Suite<Scenario, Rule> = Suite {
    quick: &[FOUR_FRAMES],
    deep: &[],
    needed: &[
        (Rule::StampsAreNew, FOUR_FRAMES),
        (Rule::OnlyTheLastLapIsBlank, FOUR_FRAMES),
        (Rule::SkippedEndsAreStamped, FOUR_FRAMES),
        (Rule::StartsStampAgain, FOUR_FRAMES),
        (Rule::DoubtsAreDurableFirst, FOUR_FRAMES),
        (Rule::WholeFramesHaveThisLapsStamps, FOUR_FRAMES),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |_| "laps",
    explore,
};

fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Laps { scenario, without }, search)
}

struct Laps {
    scenario: Scenario,
    without: Option<Rule>,
}

/// It begins at the first sector, and has its table there and in its last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Frame {
    id: u8,
    lap: u8,
    length: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Sector {
    /// The lap whose stamp it has. Zeros, rubbish and a bad sector have none.
    lap: Option<u8>,
    piece_of: Option<Frame>,
    is_rotten: bool,
}

impl Sector {
    fn stamped(lap: u8) -> Self {
        Self { lap: Some(lap), piece_of: None, is_rotten: false }
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Phase {
    Open,
    Writing(Frame),
    Written(Frame),
    /// The manifest has dropped the segment. Its sectors from this one on are yet to be stamped.
    Retired(usize),
    Off,
    /// A start has found no whole frame.
    Starting {
        has_doubt: bool,
    },
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    sectors: [Sector; SECTORS],
    phase: Phase,
    /// As the manifest has it.
    lap: u8,
    is_listed: bool,
    has_saved_doubt: bool,
    frames: u8,
    /// The frame of this lap that somebody was told of.
    answered: Option<Frame>,
    is_harmed: bool,
    /// A start has taken a frame with a sector that isn't its own.
    has_taken_a_stranger: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Begin { length: usize },
    Write(usize),
    Answer,
    Retire,
    StampEnd,
    List,
    CutPower,
    Harm(usize, Sector),
    Start,
    SaveDoubt,
    StampAgain(usize),
    Serve,
}

impl State {
    fn is_whole(&self, frame: Frame) -> bool {
        self.sectors[..frame.length].iter().all(|sector| sector.piece_of == Some(frame))
    }

    /// A frame of this lap of which a table is left.
    fn table(&self) -> Option<Frame> {
        let table_in = |at: usize| {
            self.sectors[at].piece_of.filter(|it| it.lap == self.lap && (at == 0 || at + 1 == it.length))
        };
        (0..SECTORS).find_map(table_in)
    }
}

impl Laps {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn is_blank(&self, state: &State, at: usize) -> bool {
        let stamp = |lap: u8| if self.keeps(Rule::StampsAreNew) { lap } else { lap % 2 };
        state.sectors[at].lap.is_some_and(|lap| match self.keeps(Rule::OnlyTheLastLapIsBlank) {
            true => stamp(lap) == stamp(state.lap - 1),
            false => stamp(lap) != stamp(state.lap),
        })
    }

    /// At the worst, which is that every checksum passes that can.
    fn seems_whole(&self, state: &State, frame: Frame) -> bool {
        let has_stamp =
            |it: &Sector| it.lap == Some(state.lap) || !self.keeps(Rule::WholeFramesHaveThisLapsStamps);
        state.sectors[..frame.length].iter().all(|sector| !sector.is_rotten && has_stamp(sector))
    }

    fn start(&self, state: &mut State) {
        state.phase = match state.table() {
            // Nothing says how far an unlisted file had got, so all of it is stamped.
            _ if !state.is_listed => Phase::Retired(0),
            Some(frame) if self.seems_whole(state, frame) => {
                state.has_taken_a_stranger |= !state.is_whole(frame);
                state.answered = Some(frame);
                Phase::Written(frame)
            }
            // Without a table its length is unknown, so only where it would begin counts.
            table => {
                let length = table.map_or(1, |frame| frame.length);
                Phase::Starting { has_doubt: !(0..length).any(|at| self.is_blank(state, at)) }
            }
        };
    }
}

impl Model for Laps {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            sectors: [Sector::stamped(0); SECTORS],
            phase: Phase::Open,
            lap: 1,
            is_listed: true,
            has_saved_doubt: false,
            frames: 0,
            answered: None,
            is_harmed: false,
            has_taken_a_stranger: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.push(if state.phase == Phase::Off { Action::Start } else { Action::CutPower });
        match state.phase {
            // A doubt is the end of the story: the other keepers take over from there.
            Phase::Open if state.frames < self.scenario.frames && !state.has_saved_doubt => {
                actions.extend((1..=SECTORS).map(|length| Action::Begin { length }));
            }
            Phase::Writing(frame) if state.is_whole(frame) => actions.push(Action::Answer),
            Phase::Writing(frame) => actions.extend((0..frame.length).map(Action::Write)),
            Phase::Written(_) if state.lap < LAPS => actions.push(Action::Retire),
            Phase::Open | Phase::Written(_) => {}
            Phase::Retired(SECTORS) => actions.push(Action::List),
            Phase::Retired(_) => actions.push(Action::StampEnd),
            // A sector that goes back by one lap is a write that the drive never kept, which a blank one hides too.
            Phase::Off => {
                for at in 0..SECTORS {
                    let erased = Sector { lap: None, piece_of: None, is_rotten: false };
                    let rotten = Sector { piece_of: None, is_rotten: true, ..state.sectors[at] };
                    let harms = [erased, rotten].into_iter().chain((0..state.lap - 1).map(Sector::stamped));
                    actions.extend(harms.map(|to| Action::Harm(at, to)));
                }
            }
            Phase::Starting { has_doubt } => {
                if has_doubt {
                    actions.push(Action::SaveDoubt);
                }
                let is_due = |at: &usize| self.keeps(Rule::StartsStampAgain) && !self.is_blank(state, *at);
                let due = Vec::from_iter((0..SECTORS).filter(is_due));
                if !has_doubt && due.is_empty() {
                    actions.push(Action::Serve);
                } else if !has_doubt || !self.keeps(Rule::DoubtsAreDurableFirst) {
                    actions.extend(due.into_iter().map(Action::StampAgain));
                }
            }
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        match (action, state.phase) {
            (Action::Begin { length }, _) => {
                state.frames += 1;
                state.phase = Phase::Writing(Frame { id: state.frames, lap: state.lap, length });
            }
            (Action::Write(at), Phase::Writing(frame)) => {
                state.sectors[at] = Sector { piece_of: Some(frame), ..Sector::stamped(state.lap) };
            }
            (Action::Answer, Phase::Writing(frame)) => {
                (state.answered, state.phase) = (Some(frame), Phase::Written(frame));
            }
            (Action::Retire, Phase::Written(frame)) => {
                let from = if self.keeps(Rule::SkippedEndsAreStamped) { frame.length } else { SECTORS };
                (state.answered, state.is_listed, state.phase) = (None, false, Phase::Retired(from));
            }
            (Action::StampEnd, Phase::Retired(at)) => {
                (state.sectors[at], state.phase) = (Sector::stamped(state.lap), Phase::Retired(at + 1));
            }
            (Action::List, _) => {
                (state.lap, state.is_listed, state.phase) = (state.lap + 1, true, Phase::Open)
            }
            (Action::CutPower, _) => state.phase = Phase::Off,
            (Action::Harm(at, to), _) => (state.sectors[at], state.is_harmed) = (to, true),
            (Action::Start, _) => self.start(&mut state),
            (Action::SaveDoubt, _) => {
                (state.has_saved_doubt, state.phase) = (true, Phase::Starting { has_doubt: false });
            }
            (Action::StampAgain(at), _) => state.sectors[at] = Sector::stamped(state.lap - 1),
            (Action::Serve, _) => state.phase = Phase::Open,
            _ => unreachable!("{action:?} isn't offered then"),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("an answered frame is kept, or in doubt", |_, state: &State| {
                state.phase != Phase::Open || state.answered.is_none() || state.has_saved_doubt
            }),
            Property::always("no stale sector is taken for a record", |_, state: &State| {
                !state.has_taken_a_stranger
            }),
            Property::always("power cuts alone leave no doubt", |_, state: &State| {
                state.is_harmed || !state.has_saved_doubt
            }),
            Property::sometimes("a frame of the last lap is lost, and noticed", |_, state: &State| {
                state.lap == LAPS && state.answered.is_some() && state.has_saved_doubt
            }),
        ]
    }
}

impl Narrate for Laps {
    fn setting(&self, _: &State) -> String {
        "A new segment has been filled".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
