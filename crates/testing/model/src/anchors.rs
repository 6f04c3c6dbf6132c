//! One host's anchor, step by step: "The anchor" in `docs/fault-model.md`.
//!
//! The process may be killed, the power may fail, and a snapshot may be taken between any two steps. The model has one
//! host, so it shows what that host notices and remembers, and not what the others make of it.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

const STARTS_MAX: usize = 4;

/// The rules that can be switched off. Each comment says what happens instead.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Only frames and records are compared.
    Stamps,
    /// A stamp is one more than the last.
    StampsAreRandom,
    /// The folder names only its present stamp.
    FolderNamesPreviousStamp,
    /// Only stamps and records are compared.
    Floor,
    /// The floor may count a frame that is still being written.
    FloorFollowsSync,
    /// A start takes a killed process's last frame for synced.
    StartSyncsFrames,
    /// A start saves the anchor before its keeper has read the frames.
    FramesAreJudgedBeforeStamp,
    /// A marker speaks for the folder although the start that made it never judged the frames.
    MarkerAwaitsJudgement,
    /// An old folder's own record is used.
    RecordsAreMerged,
    /// A vote is answered once the folder has it.
    VoteAwaitsAnchor,
    /// What a start has found is kept only in memory.
    SignIsStored,
    /// A folder without its anchor passes.
    MissingAnchorAccuses,
    /// A folder expects an anchor from its first stamp on.
    AnchorIsExpectedOnceSaved,
    /// The marks are filed under the node's present id.
    MarksOutlastIds,
    /// A mark is written over the newest.
    OlderFileIsOverwritten,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    name: &'static str,
    starts: u8,
    votes: u8,
    frames: u8,
    snapshots: usize,
    faults: u8,
    has_kills: bool,
    has_new_id: bool,
    has_old_release: bool,
    /// The anchor may go back, or be lost.
    has_anchor_faults: bool,
}

const VOLUMES: Scenario = Scenario {
    name: "anchors_volumes",
    starts: 3,
    votes: 1,
    frames: 1,
    snapshots: 1,
    faults: 1,
    has_kills: false,
    has_new_id: false,
    has_old_release: false,
    has_anchor_faults: false,
};
const KILLS: Scenario = Scenario { name: "anchors_kills", has_kills: true, ..VOLUMES };
const NEW_ID: Scenario = Scenario { name: "anchors_new_id", has_new_id: true, votes: 0, ..VOLUMES };
const OLD_RELEASE: Scenario = Scenario { name: "anchors_old_release", has_old_release: true, ..KILLS };
const IMAGES: Scenario = Scenario { name: "anchors_images", has_anchor_faults: true, faults: 2, ..VOLUMES };
const LATER_FOLDERS: Scenario =
    Scenario { name: "anchors_later_folders", votes: 0, frames: 2, snapshots: 2, faults: 2, ..VOLUMES };
const FOUR_STARTS: Scenario = Scenario { name: "anchors_four_starts", starts: 4, ..LATER_FOLDERS };
const EVERYTHING: Scenario = Scenario {
    name: "anchors_everything",
    has_new_id: true,
    has_anchor_faults: true,
    faults: 2,
    ..OLD_RELEASE
};

pub const SUITE: Suite<Scenario, Rule> = Suite {
    quick: &[VOLUMES, KILLS, NEW_ID, OLD_RELEASE, IMAGES, LATER_FOLDERS],
    deep: &[FOUR_STARTS, EVERYTHING],
    needed: &[
        (Rule::Stamps, FOUR_STARTS),
        (Rule::StampsAreRandom, FOUR_STARTS),
        (Rule::FolderNamesPreviousStamp, VOLUMES),
        (Rule::Floor, VOLUMES),
        (Rule::FloorFollowsSync, VOLUMES),
        (Rule::StartSyncsFrames, KILLS),
        (Rule::FramesAreJudgedBeforeStamp, IMAGES),
        (Rule::MarkerAwaitsJudgement, Scenario { has_kills: true, votes: 0, ..IMAGES }),
        (Rule::RecordsAreMerged, VOLUMES),
        (Rule::VoteAwaitsAnchor, VOLUMES),
        (Rule::SignIsStored, LATER_FOLDERS),
        (Rule::MissingAnchorAccuses, IMAGES),
        (Rule::AnchorIsExpectedOnceSaved, VOLUMES),
        (Rule::MarksOutlastIds, NEW_ID),
        (Rule::OlderFileIsOverwritten, VOLUMES),
    ],
    harmless: &[],
    hunt: Search::DepthFirst,
    name: |scenario| scenario.name,
    explore,
};

fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Anchors { scenario, without }, search)
}

struct Anchors {
    scenario: Scenario,
    without: Option<Rule>,
}

/// `votes` is a set, as bits.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Record {
    id: usize,
    serial: u8,
    votes: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Folder {
    record: Record,
    /// Zero until a release with anchors has run.
    stamp: u8,
    previous: Option<u8>,
    expects_anchor: bool,
    /// A set, as bits.
    frames: u8,
    next_frame: u8,
    tenure: usize,
    has_sign: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Mark {
    stamp: u8,
    floor: u8,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Anchor {
    /// The newest file and the other, under each name.
    marks: [[Option<Mark>; 2]; 2],
    records: [Record; 2],
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Step {
    #[default]
    Off,
    SaveRecord,
    OpenFrames,
    Stamp,
    SaveMark,
    CopyRecord,
    Expect,
    StartKeeper,
    Run,
    AnswerVote,
    SaveLastMark,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    folder: Folder,
    anchor: Anchor,
    step: Step,
    /// A frame that is written and not synced.
    cached: u8,
    /// Whether a start took that frame for synced.
    counts_cached: bool,
    is_old: bool,
    is_old_release: bool,
    voters_marker: Option<Record>,
    /// A marker too: a start that nothing proved has yet to judge the frames.
    is_unjudged: bool,
    /// The frames, and the tenure, since a change of that is a frame too.
    keepers_marker: Option<(u8, usize)>,
    snapshots: [Option<Folder>; 2],
    old_anchor: Option<Anchor>,
    /// The votes that were answered, by id.
    said: [u8; 2],
    /// The frames that a floor has covered, by tenure.
    covered: [u8; STARTS_MAX + 1],
    starts: u8,
    votes: u8,
    frames: u8,
    faults: u8,
    volume_went_back: bool,
    anchor_went_back: bool,
    anchor_was_lost: bool,
    old_release_ran_on_old_folder: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Start,
    StartWithNewId,
    StartOldRelease,
    Take(Step),
    BeListed,
    SaveVote,
    WriteFrame,
    SyncFrame,
    SaveFloor,
    Stop,
    Kill,
    CutPower,
    TearMark,
    SnapshotVolume,
    SnapshotAnchor,
    VolumeGoesBack(usize),
    AnchorGoesBack,
    AnchorIsLost,
}

impl State {
    /// What is left: the anchor has no more than the folder, or nobody has looked at it.
    fn went_back_whole(&self) -> bool {
        self.volume_went_back && (self.anchor_went_back || self.old_release_ran_on_old_folder)
    }

    fn speaks(&self) -> bool {
        self.step == Step::Run && !self.is_old_release
    }

    fn lacks_frame(&self) -> bool {
        self.speaks() && self.covered[self.folder.tenure] & !self.folder.frames != 0
    }

    fn lacks_vote(&self) -> bool {
        self.speaks() && self.said[self.folder.record.id] & !self.folder.record.votes != 0
    }

    fn progress(&self) -> Option<(u8, usize)> {
        Some((self.folder.frames, self.folder.tenure))
    }

    fn sync_frame(&mut self) {
        self.folder.next_frame += u8::from(self.cached != 0);
        self.folder.frames |= std::mem::take(&mut self.cached);
        self.counts_cached = false;
    }

    fn copy_record(&mut self) {
        self.anchor.records[self.folder.record.id] = self.folder.record;
    }

    fn save_record(&mut self, votes: u8, after: u8) {
        let record = &mut self.folder.record;
        (record.votes, record.serial) = (record.votes | votes, record.serial.max(after) + 1);
        self.voters_marker = Some(*record);
    }
}

impl Anchors {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn name(&self, state: &State) -> usize {
        if self.keeps(Rule::MarksOutlastIds) { 0 } else { state.folder.record.id }
    }

    fn mark(&self, state: &State) -> Option<Mark> {
        let [newest, other] = state.anchor.marks[self.name(state)];
        newest.or(other)
    }

    fn save_mark(&self, state: &mut State, floor: u8) {
        state.anchor.marks[self.name(state)] =
            [Some(Mark { stamp: state.folder.stamp, floor }), self.mark(state)];
    }

    fn is_behind(&self, state: &State) -> bool {
        let Folder { record, stamp, previous, expects_anchor, .. } = state.folder;
        let is_of_another_start = match self.mark(state) {
            Some(mark) => self.keeps(Rule::Stamps) && mark.stamp != stamp && Some(mark.stamp) != previous,
            // Nor would it look for any under a new name.
            None => expects_anchor && self.keeps(Rule::MissingAnchorAccuses) && self.name(state) == 0,
        };
        is_of_another_start || state.anchor.records[record.id].serial > record.serial
    }

    fn accuse(&self, state: &mut State) {
        state.is_old = true;
        state.folder.has_sign |= self.keeps(Rule::SignIsStored);
    }

    fn judge(&self, state: &mut State) {
        let is_proven = state.voters_marker == Some(state.folder.record) && !state.is_unjudged;
        state.is_unjudged = !is_proven && self.keeps(Rule::MarkerAwaitsJudgement);
        if state.folder.has_sign || (!is_proven && self.is_behind(state)) {
            self.accuse(state);
        }
        (state.starts, state.step) = (state.starts + 1, Step::SaveRecord);
    }

    /// A number that no other stamp has stands for a random one.
    fn stamp(&self, state: &mut State, unique: u8) {
        let (found, folder) = (self.mark(state).map(|it| it.stamp), &mut state.folder);
        folder.previous = found.filter(|_| self.keeps(Rule::FolderNamesPreviousStamp));
        folder.expects_anchor = found.is_some() || !self.keeps(Rule::AnchorIsExpectedOnceSaved);
        folder.stamp = match self.keeps(Rule::StampsAreRandom) {
            true => unique,
            false => folder.stamp.max(found.unwrap_or(0)) + 1,
        };
    }

    fn open_frames(&self, state: &mut State, floor: u8) {
        match self.keeps(Rule::StartSyncsFrames) {
            true => state.sync_frame(),
            false => state.counts_cached = state.cached != 0,
        }
        let is_behind_marker = state.keepers_marker.is_some_and(|(frames, tenure)| {
            frames & !state.folder.frames != 0 || tenure > state.folder.tenure
        });
        let is_below_floor = state.keepers_marker != state.progress() && state.folder.next_frame < floor;
        if is_below_floor {
            self.accuse(state);
            state.folder.next_frame = floor;
        }
        if is_behind_marker {
            state.folder.tenure = state.starts.into();
        } else if !is_below_floor {
            state.keepers_marker = state.progress();
        }
    }

    fn take(&self, state: &mut State) -> Step {
        let floor = self.mark(state).map_or(0, |it| it.floor);
        let judges_first = self.keeps(Rule::FramesAreJudgedBeforeStamp);
        match state.step {
            Step::SaveRecord => {
                let anchors = state.anchor.records[state.folder.record.id];
                let merges = state.is_old && self.is_behind(state) && self.keeps(Rule::RecordsAreMerged);
                state.save_record(if merges { anchors.votes } else { 0 }, anchors.serial);
                if judges_first { Step::OpenFrames } else { Step::Stamp }
            }
            Step::Stamp => {
                state.is_unjudged = false;
                self.stamp(state, 2 * state.starts);
                Step::SaveMark
            }
            Step::SaveMark => {
                self.save_mark(state, floor);
                Step::CopyRecord
            }
            Step::CopyRecord => {
                state.copy_record();
                Step::Expect
            }
            Step::Expect => {
                state.folder.expects_anchor = true;
                if judges_first { Step::StartKeeper } else { Step::OpenFrames }
            }
            Step::OpenFrames => {
                self.open_frames(state, if self.keeps(Rule::Floor) { floor } else { 0 });
                if judges_first { Step::Stamp } else { Step::StartKeeper }
            }
            Step::StartKeeper => {
                if state.is_old {
                    state.folder.tenure = state.starts.into();
                }
                state.keepers_marker = state.progress();
                Step::Run
            }
            Step::AnswerVote => {
                if self.keeps(Rule::VoteAwaitsAnchor) {
                    state.copy_record();
                }
                state.said[state.folder.record.id] |= state.folder.record.votes;
                Step::Run
            }
            Step::SaveLastMark => {
                self.save_mark(state, floor);
                Step::Off
            }
            Step::Off | Step::Run => unreachable!("these have actions of their own"),
        }
    }
}

impl Model for Anchors {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let (scenario, step, is_new) = (&self.scenario, state.step, !state.is_old_release);
        let (is_off, runs) = (step == Step::Off, step == Step::Run);
        // After the last start, nothing more could be seen of anything.
        let goes_on = state.starts < scenario.starts;
        let may_fail = goes_on && is_off && state.faults < scenario.faults;
        let writes_mark = (runs && is_new) || matches!(step, Step::SaveMark | Step::SaveLastMark);
        let is_snapshot_due = state.snapshots[..scenario.snapshots].contains(&None)
            && !state.snapshots.contains(&Some(state.folder));
        let can_go_back = |at: usize| may_fail && state.snapshots[at].is_some_and(|it| it != state.folder);
        let possible = [
            (Take(step), !is_off && !runs),
            (Start, goes_on && is_off),
            (StartWithNewId, goes_on && is_off && scenario.has_new_id && state.folder.record.id == 0),
            (StartOldRelease, goes_on && is_off && scenario.has_old_release),
            (BeListed, goes_on && runs && is_new && state.folder.has_sign),
            (SaveVote, goes_on && runs && state.votes < scenario.votes),
            (WriteFrame, goes_on && runs && state.frames < scenario.frames && state.cached == 0),
            (SyncFrame, goes_on && runs && state.cached != 0),
            (SaveFloor, goes_on && runs && is_new),
            (Stop, goes_on && runs && is_new && state.cached == 0),
            (Kill, goes_on && !is_off && scenario.has_kills),
            (CutPower, goes_on),
            (TearMark, goes_on && writes_mark),
            (SnapshotVolume, goes_on && is_snapshot_due),
            (SnapshotAnchor, goes_on && scenario.has_anchor_faults && state.old_anchor.is_none()),
            (VolumeGoesBack(0), can_go_back(0)),
            (VolumeGoesBack(1), can_go_back(1)),
            (AnchorGoesBack, may_fail && state.old_anchor.is_some_and(|it| it != state.anchor)),
            (AnchorIsLost, may_fail && scenario.has_anchor_faults),
        ];
        actions
            .extend(possible.into_iter().filter_map(|(action, is_possible)| is_possible.then_some(action)));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut next = *before;
        let state = &mut next;
        match action {
            Action::Start => self.judge(state),
            Action::StartWithNewId => {
                state.folder.record = Record { id: 1, serial: state.folder.record.serial + 1, votes: 0 };
                self.judge(state);
            }
            Action::StartOldRelease => {
                state.old_release_ran_on_old_folder |= state.volume_went_back;
                state.save_record(0, 0);
                (state.starts, state.step, state.is_old_release) = (state.starts + 1, Step::Run, true);
                self.open_frames(state, 0);
            }
            Action::Take(_) => state.step = self.take(state),
            Action::BeListed => state.folder.has_sign = false,
            Action::SaveVote => {
                state.save_record(1 << state.votes, 0);
                state.votes += 1;
                state.step = if state.is_old_release { Step::Run } else { Step::AnswerVote };
            }
            Action::WriteFrame => (state.cached, state.frames) = (1 << state.frames, state.frames + 1),
            Action::SyncFrame => {
                state.sync_frame();
                state.keepers_marker = state.progress();
            }
            Action::SaveFloor => {
                let counts =
                    state.counts_cached || (state.cached != 0 && !self.keeps(Rule::FloorFollowsSync));
                self.save_mark(state, state.folder.next_frame + u8::from(counts));
                state.covered[state.folder.tenure] |= state.folder.frames;
            }
            Action::Stop => {
                self.stamp(state, 2 * state.starts + 1);
                state.step = Step::SaveLastMark;
            }
            Action::Kill => state.step = Step::Off,
            Action::TearMark => {
                let torn = usize::from(self.keeps(Rule::OlderFileIsOverwritten));
                state.anchor.marks[self.name(before)][torn] = None;
                return self.next_state(state, Action::CutPower);
            }
            Action::CutPower => {
                (state.step, state.cached, state.voters_marker, state.keepers_marker) = Default::default();
                state.is_unjudged = false;
            }
            Action::SnapshotVolume => {
                *state.snapshots.iter_mut().find(|it| it.is_none())? = Some(state.folder)
            }
            Action::SnapshotAnchor => state.old_anchor = Some(state.anchor),
            Action::VolumeGoesBack(at) => {
                // A snapshot from before its first anchor, on a host that has none, is the whole host of that time.
                state.anchor_went_back |= state.anchor_was_lost && !state.snapshots[at]?.expects_anchor;
                (state.folder, state.cached, state.volume_went_back) = (state.snapshots[at]?, 0, true);
            }
            Action::AnchorGoesBack => (state.anchor, state.anchor_went_back) = (state.old_anchor?, true),
            Action::AnchorIsLost => {
                state.anchor_went_back |= state.volume_went_back && !state.folder.expects_anchor;
                (state.anchor, state.anchor_was_lost) = (Anchor::default(), true);
            }
        }
        let is_fault =
            matches!(action, Action::VolumeGoesBack(_) | Action::AnchorGoesBack | Action::AnchorIsLost);
        state.faults += u8::from(is_fault);
        if state.step == Step::Off {
            (state.is_old, state.is_old_release, state.counts_cached) = Default::default();
        }
        // With the rule, the other file is never read.
        if self.keeps(Rule::OlderFileIsOverwritten) {
            state.anchor.marks.iter_mut().for_each(|files| files[1] = None);
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("nothing is accused without a fault", |_, state: &State| {
                state.faults > 0 || !state.is_old
            }),
            Property::always("no tenure lacks a frame that a floor covered", |_, state: &State| {
                !state.lacks_frame() || state.went_back_whole()
            }),
            Property::always("no vote is forgotten while the anchor lasts", |_, state: &State| {
                !state.lacks_vote()
                    || state.went_back_whole()
                    || (state.volume_went_back && state.anchor_was_lost)
            }),
            Property::sometimes("an old folder speaks", |_, state: &State| state.speaks() && state.is_old),
            Property::sometimes("a host that goes back whole is unseen", |model: &Self, state: &State| {
                !model.scenario.has_anchor_faults || (state.lacks_frame() && !state.is_old)
            }),
        ]
    }
}

impl Narrate for Anchors {
    fn setting(&self, _: &State) -> String {
        "A host has a folder, and no anchor yet".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
