//! Two histories that meet, as `docs/internals/epochs.md` has it. This model calls the shipping rule, `Rivalry`.
//!
//! Both go on from one backup of six hosts, of which five vote. Each may stop and start its members, remove those that
//! are stopped, take in new hosts and lose its power. They may meet in any state.

use kelpie_epoch::{Rivalry, is_majority};
use kelpie_types::COPIES;
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

/// A bit for each host.
type Hosts = u16;
const HOSTS: u16 = 9;
const IN_BACKUP: Hosts = 0b111_111;
const VOTERS: usize = 5;
const REAL: usize = 0;
const OTHER: usize = 1;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// No history supersedes another.
    GhostsYield,
    /// Two hosts are enough to show a history.
    ThreeMustShow,
    /// A copy of a member counts, though the member is running.
    CopiesCountForNothing,
    /// A history yields although its voters have proved their memory ever since the two parted.
    OnlyANewEraYields,
    /// A few hosts go on beside the rest of their members, so long as those have removed none of its voters.
    MinorityYields,
    /// Hosts that were given up never count, even if they have given up the others in turn.
    OutcastsCount,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scenario {
    /// The other history runs on the very hosts, rolled back or given up.
    Ghosts,
    /// It runs on copies of any number of them.
    Drill,
    /// It has done anything at all, and two of its hosts turn up.
    Strays,
    /// The hosts have been split, and each side may give up the other.
    Split,
}

impl Scenario {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Ghosts => "rival_ghosts",
            Self::Drill => "rival_drill",
            Self::Strays => "rival_strays",
            Self::Split => "rival_split",
        }
    }
}

pub const QUICK: &[Scenario] = &[Scenario::Ghosts, Scenario::Drill, Scenario::Strays, Scenario::Split];
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::GhostsYield, Scenario::Ghosts),
    (Rule::ThreeMustShow, Scenario::Strays),
    (Rule::CopiesCountForNothing, Scenario::Drill),
    (Rule::OnlyANewEraYields, Scenario::Drill),
    (Rule::MinorityYields, Scenario::Ghosts),
    (Rule::OutcastsCount, Scenario::Split),
];

pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Meeting { scenario, without }, search)
}

struct Meeting {
    scenario: Scenario,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct History {
    members: Hosts,
    removed: Hosts,
    running: Hosts,
    has_own_era: bool,
}

type State = [History; 2];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    StopOrStart(Hosts),
    Remove(Hosts),
    Join,
    PowerCut,
}

fn each(hosts: Hosts) -> impl Iterator<Item = Hosts> {
    (0..HOSTS).map(|host| 1 << host).filter(move |host| hosts & host != 0)
}

fn count(hosts: Hosts) -> usize {
    each(hosts).count()
}

impl History {
    fn voters(self) -> Hosts {
        each(self.members).take(VOTERS).sum()
    }

    fn is_minority(self) -> bool {
        !is_majority(count(self.running), count(self.members))
    }

    /// Whether these must stop, if they are ghosts and the other is the real cluster. No host runs in both.
    ///
    /// With three of its voters among the ghosts, the cluster has been restored, and its other hosts are the strays.
    fn must_stop_for(self, real: Self) -> bool {
        let running = real.running & !self.running & !self.removed;
        let is_shown = real.removed & self.voters() != 0
            || self.is_minority()
            || count(running & !self.members) >= COPIES;
        self.has_own_era
            && is_shown
            && count(running) >= COPIES
            && count(real.voters() & self.running) < COPIES
    }
}

impl Meeting {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn yields(&self, mine: History, theirs: History) -> bool {
        let here = if self.keeps(Rule::CopiesCountForNothing) { mine.running } else { 0 };
        let rivalry = Rivalry {
            has_own_era: mine.has_own_era || !self.keeps(Rule::OnlyANewEraYields),
            gave_up_own_voter: theirs.removed & mine.voters() != 0,
            barred_own_voter: theirs.removed & mine.voters() != 0 && self.keeps(Rule::OutcastsCount),
            is_minority: mine.is_minority() && self.keeps(Rule::MinorityYields),
            is_larger: count(mine.running) > count(theirs.running),
            outcasts: count(theirs.running & mine.removed),
            strangers: count(theirs.running & !mine.members & !mine.removed)
                + usize::from(!self.keeps(Rule::ThreeMustShow)),
            absentees: count(theirs.running & mine.members & !here),
            their_voters_here: count(theirs.voters() & here),
        };
        rivalry.is_superseded() && self.keeps(Rule::GhostsYield)
    }

    /// The sides that change their members. To keep the model small, any other only stops and starts them.
    fn changing_sides(&self) -> &'static [usize] {
        match self.scenario {
            Scenario::Ghosts => &[REAL],
            Scenario::Drill | Scenario::Strays => &[OTHER],
            Scenario::Split => &[REAL, OTHER],
        }
    }

    /// It stops only where it has the very bits of ghosts that must: the same state, with the two names swapped.
    fn real_cluster_goes_on(&self, &[real, other]: &State) -> bool {
        self.scenario == Scenario::Split || real.must_stop_for(other) || !self.yields(real, other)
    }

    fn the_larger_side_goes_on(&self, &[real, other]: &State) -> bool {
        let must_go_on = match self.scenario {
            Scenario::Ghosts => !real.is_minority(),
            Scenario::Drill => count(other.running & !real.running) < COPIES,
            Scenario::Strays => count(other.running) < COPIES,
            Scenario::Split => {
                count(real.running) > count(other.running) && other.members & !real.removed == 0
            }
        };
        !must_go_on || !self.yields(real, other)
    }

    fn ghosts_stop(&self, &[real, ghosts]: &State) -> bool {
        self.scenario != Scenario::Ghosts || !ghosts.must_stop_for(real) || self.yields(ghosts, real)
    }

    fn a_split_ends(&self, &[one, other]: &State) -> bool {
        let has_given_up =
            |this: History, that: History| count(this.running) >= COPIES && that.members & !this.removed == 0;
        !(has_given_up(one, other) && has_given_up(other, one))
            || self.yields(one, other)
            || self.yields(other, one)
    }
}

impl Model for Meeting {
    type State = State;
    type Action = (usize, Step);

    fn init_states(&self) -> Vec<State> {
        let backup = History { members: IN_BACKUP, removed: 0, running: 0, has_own_era: false };
        vec![[backup, History { has_own_era: true, ..backup }]]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Self::Action>) {
        for (side, history) in state.iter().enumerate() {
            let taken = if matches!(self.scenario, Scenario::Ghosts | Scenario::Split) {
                state[1 - side].running
            } else {
                0
            };
            actions.extend(each(history.members & !taken).map(|host| (side, Step::StopOrStart(host))));
        }
        for &side in self.changing_sides() {
            let stopped = state[side].members & !state[side].running & IN_BACKUP;
            if count(state[side].removed) < COPIES {
                actions.extend(each(stopped).map(|host| (side, Step::Remove(host))));
            }
            actions.extend((self.scenario != Scenario::Split).then_some((side, Step::Join)));
        }
        actions.push((REAL, Step::PowerCut));
    }

    fn next_state(&self, state: &State, (side, step): Self::Action) -> Option<State> {
        let mut next = *state;
        let history = &mut next[side];
        match step {
            Step::StopOrStart(host) => history.running ^= host,
            Step::Remove(host) => {
                (history.members, history.removed) = (history.members ^ host, history.removed | host)
            }
            Step::Join => history.members |= each(!history.members & !history.removed).next()?,
            Step::PowerCut => history.has_own_era = true,
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("the real cluster goes on", Self::real_cluster_goes_on),
            Property::always("a few hosts never stop the many", Self::the_larger_side_goes_on),
            Property::always("ghosts stop once they meet three real hosts", Self::ghosts_stop),
            Property::always("of two sides that gave each other up, one stops", Self::a_split_ends),
            Property::sometimes(
                "both sides could serve, and one has removed three hosts",
                |model: &Self, state: &State| {
                    state.iter().all(|it| count(it.running) >= COPIES)
                        && model.changing_sides().iter().all(|&side| count(state[side].removed) == COPIES)
                },
            ),
        ]
    }
}

impl Narrate for Meeting {
    fn setting(&self, _: &State) -> String {
        format!("side {REAL} is the real cluster, and side {OTHER} its {:?}", self.scenario)
    }

    fn step(&self, _: &State, (side, step): &Self::Action) -> String {
        format!("side {side}: {step:?}")
    }
}
