//! Eras, as `docs/internals/epochs.md` has them. This model calls the shipping rules: `Eras::lineage`, `begins_era` and `Evidence`.
//!
//! A decision is one step, since the parent module checks Paxos. It leaves the epoch with its voters as an accepted
//! proposal, and any host may be the only one to hear of it before the power fails. A host stores an epoch some time
//! after it has heard of it, and labels its drive at any time.
//!
//! Epoch 0 is that of a backup. The strays are made beforehand: two later epochs that a restore has undone, of which
//! the second removes a host, and the era of a drill. Two hosts at most turn up with those.

use std::hash::{Hash, Hasher};

use kelpie_epoch::{Evidence, Verdict, begins_era};
use kelpie_types::{COPIES, EpochId, Era, EraId, Eras, Lineage};
use stateright::{Model, Property};

use crate::check::{Narrate, check};
use crate::{Report, Search};

/// The first few vote. The last never does, and may be late for everything.
const HOSTS: usize = 6;
const STRAYS_MAX: usize = 2;
const DRILL: EraId = EraId(u64::MAX);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// Voters that can't prove their memory go on in the same era.
    UnprovenVotersBeginAnEra,
    /// They begin one even if an earlier proposal may have been decided.
    EarlierProposalStands,
    /// Any epoch of an era in a host's history counts, however late.
    AnEraEnds,
    /// A host takes on any era that descends from its epoch.
    ThreeMustVouch,
    /// A voter that has accepted an era counts for no more than any other host.
    VotersAreWitnesses,
    /// A host that was rebooted takes a later epoch of its own era from anybody, without asking its voters.
    AskVotersFirst,
    /// It takes the epoch if they are silent.
    WaitForVoters,
    /// It takes the epoch if they have accepted an era, and not heard of the decision.
    AnAcceptedEraMayHaveBegun,
    /// It takes one that removes a host as readily as any other.
    RemovalsNeedVouchers,
    /// All of an era's other voters are enough, however few, and whatever folders they run on.
    FewMustProveTheirMemory,
    /// A drive is labelled with the newest epoch that its host has heard of.
    LabelOnlyWhatIsStored,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Strays {
    None,
    /// The cluster was never restored, but its backup was tried out.
    Drill,
    /// Every host starts on the backup. Later folders, and a drill's, turn up once the voters have decided an epoch.
    Restore,
    /// The same, but folders from after a removal turn up at any time, as before the era has begun.
    Removal,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    voters: usize,
    decisions: usize,
    strays: Strays,
    /// The host that never votes is told of each era beforehand, as it is where voters are few.
    invites_all: bool,
}

const POWER_CUTS: Scenario =
    Scenario { name: "power_cuts", voters: 5, decisions: 3, strays: Strays::None, invites_all: false };
const THREE_VOTERS: Scenario = Scenario { name: "power_cuts_of_three_voters", voters: 3, ..POWER_CUTS };
const A_DRILL: Scenario = Scenario { name: "drill", strays: Strays::Drill, ..POWER_CUTS };
const A_RESTORE: Scenario = Scenario { name: "restore", strays: Strays::Restore, ..POWER_CUTS };
const A_SMALL_DRILL: Scenario =
    Scenario { name: "drill_of_three_voters", voters: 3, decisions: 2, ..A_DRILL };
const A_REMOVAL: Scenario = Scenario { name: "undone_removal", strays: Strays::Removal, ..POWER_CUTS };

const ALL_INVITED: [Scenario; 2] = [
    Scenario { name: "drill_beside_an_invited_host", invites_all: true, ..A_SMALL_DRILL },
    Scenario { name: "restore_beside_an_invited_host", invites_all: true, decisions: 2, ..A_RESTORE },
];

pub const QUICK: &[Scenario] =
    &[POWER_CUTS, THREE_VOTERS, A_DRILL, A_SMALL_DRILL, A_RESTORE, A_REMOVAL, ALL_INVITED[0], ALL_INVITED[1]];
pub const DEEP: &[Scenario] = &[Scenario { name: "five_decisions", decisions: 5, ..POWER_CUTS }];
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::UnprovenVotersBeginAnEra, A_RESTORE),
    (Rule::EarlierProposalStands, POWER_CUTS),
    (Rule::AnEraEnds, A_RESTORE),
    (Rule::ThreeMustVouch, A_DRILL),
    (Rule::VotersAreWitnesses, POWER_CUTS),
    (Rule::AskVotersFirst, A_RESTORE),
    (Rule::WaitForVoters, A_RESTORE),
    (Rule::AnAcceptedEraMayHaveBegun, A_RESTORE),
    (Rule::RemovalsNeedVouchers, A_REMOVAL),
    (Rule::FewMustProveTheirMemory, A_SMALL_DRILL),
    (Rule::LabelOnlyWhatIsStored, POWER_CUTS),
];

pub fn explore(scenario: Scenario, without: Option<Rule>, search: Search) -> Report {
    check(Histories { scenario, without }, search)
}

struct Histories {
    scenario: Scenario,
    without: Option<Rule>,
}

/// An index into the epochs of all histories.
type Index = u8;
const BACKUP: Index = 0;
const LATER: Index = 1;
const REMOVAL: Index = 2;
const DRILLED: Index = 3;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Epoch {
    number: u64,
    eras: Eras,
    parent: Index,
    /// In every history, the epoch that has the number 3 removes a host, which is none of those modelled.
    removals: u8,
}

impl Epoch {
    fn id(&self) -> EpochId {
        EpochId { number: self.number, era: self.eras.current() }
    }

    fn next(&self, index: Index, era: Option<EraId>) -> Self {
        let mut eras = self.eras.clone();
        era.inspect(|&id| eras.begin(Era { id, follows: self.number, survivors: None }));
        Self { number: self.number + 1, eras, parent: index, removals: u8::from(self.number >= 2) }
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Host {
    is_voter: bool,
    heard: Index,
    stored: Index,
    /// Only the last host has a drive, since each is judged by its own host alone.
    label: Index,
    /// The last proposal that it has accepted.
    accepted: Option<Index>,
    /// The last epoch whose era it was told of, though it had no vote.
    invited_to: Option<Index>,
    is_proven: bool,
    is_stray: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct State {
    hosts: [Host; HOSTS],
    epochs: Vec<Epoch>,
    /// The real cluster's newest.
    newest: Index,
}

/// Nothing refers to a host by its index.
impl Hash for State {
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        let mut hosts = self.hosts;
        hosts.sort_unstable();
        (hosts, &self.epochs, self.newest).hash(hasher);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// Every voter that has the epoch takes part, and `proposer` hears of the decision.
    Decide {
        proposer: usize,
    },
    Hear {
        host: usize,
        from: usize,
    },
    Store {
        host: usize,
    },
    Label,
    PowerCut,
    TurnUp {
        host: usize,
        epoch: Index,
    },
}

impl State {
    fn epoch(&self, index: Index) -> &Epoch {
        &self.epochs[usize::from(index)]
    }

    fn rightful(&self) -> impl Iterator<Item = &Host> {
        self.hosts.iter().filter(|host| !host.is_stray)
    }

    /// Each rightful host, with each stray's epoch.
    fn encounters(&self) -> impl Iterator<Item = (usize, Index)> {
        let epochs = || self.hosts.iter().filter(|host| host.is_stray).map(|stray| stray.heard);
        (0..HOSTS).filter(|&me| !self.hosts[me].is_stray).flat_map(move |me| epochs().map(move |it| (me, it)))
    }

    fn descends(&self, index: Index, from: Index) -> bool {
        index == from || (index != BACKUP && self.descends(self.epoch(index).parent, from))
    }

    /// Whether it has accepted the proposal of an era, and not yet heard of the decision.
    fn awaits_era(&self, host: &Host) -> bool {
        let proposal = host.accepted.map(|it| self.epoch(it));
        proposal.is_some_and(|it| it.parent == host.heard && it.eras != self.epoch(host.heard).eras)
    }
}

impl Histories {
    fn keeps(&self, rule: Rule) -> bool {
        self.without != Some(rule)
    }

    fn lineage(&self, state: &State, own: Index, other: Index) -> Lineage {
        match state.epoch(own).eras.lineage(state.epoch(own).number, state.epoch(other).id()) {
            Lineage::Undone if !self.keeps(Rule::AnEraEnds) => Lineage::Ancestor,
            lineage => lineage,
        }
    }

    fn decide(&self, state: &mut State, proposer: usize) -> Option<()> {
        let Host { heard: base, is_voter: true, is_stray: false, .. } = state.hosts[proposer] else {
            return None;
        };
        let takes_part = |host: &Host| host.is_voter && !host.is_stray && host.heard == base;
        let voters: Vec<_> = state.hosts.iter().copied().filter(takes_part).collect();
        let proven = voters.iter().filter(|voter| voter.is_proven).count();
        (proven >= COPIES || voters.len() == self.scenario.voters).then_some(())?;
        let era = (begins_era(self.scenario.voters, proven) && self.keeps(Rule::UnprovenVotersBeginAnEra))
            .then_some(EraId(state.epochs.len() as u64));
        let earlier = voters.iter().filter_map(|it| it.accepted).find(|&it| state.epoch(it).parent == base);
        let earlier = earlier.filter(|_| era.is_none() || self.keeps(Rule::EarlierProposalStands));
        if earlier.is_none() {
            (state.epochs.len() <= usize::from(DRILLED) + self.scenario.decisions).then_some(())?;
            state.newest = state.epochs.len() as Index;
            state.epochs.push(state.epoch(base).next(base, era));
        }
        let decided = earlier.unwrap_or(state.newest);
        for voter in state.hosts.iter_mut().filter(|host| takes_part(host)) {
            (voter.stored, voter.accepted) = (base, Some(decided));
            // An earlier proposal seats no incarnation that began after it was made.
            voter.is_proven |= earlier.is_none();
        }
        if self.scenario.invites_all && era.is_some() && earlier.is_none() {
            state.hosts[HOSTS - 1].invited_to = Some(decided);
        }
        state.hosts[proposer].heard = decided;
        Some(())
    }

    fn is_witness(&self, state: &State, host: &Host, epoch: Index) -> bool {
        let era = state.epoch(epoch).eras.current();
        self.keeps(Rule::VotersAreWitnesses)
            && host.accepted.or(host.invited_to).is_some_and(|it| state.epoch(it).eras.current() == era)
    }

    /// What the host would make of the epoch, if all others answered it, or else only the strays.
    fn verdict(&self, state: &State, me: usize, theirs: Index, hears_all: bool) -> Verdict {
        let host = &state.hosts[me];
        let is_new_era = match self.lineage(state, host.heard, theirs) {
            Lineage::Ahead if host.is_proven && !state.awaits_era(host) => return Verdict::Adopt,
            Lineage::Ahead => false,
            Lineage::Unknown if self.lineage(state, theirs, host.heard) == Lineage::Ancestor => true,
            _ => return Verdict::Decline,
        };
        if is_new_era && !self.keeps(Rule::ThreeMustVouch) {
            return Verdict::Adopt;
        }
        let others = || (0..HOSTS).filter(|&other| other != me).map(|other| &state.hosts[other]);
        let heard = || others().filter(|it| hears_all || it.is_stray);
        let vouches = |it: &&Host| match self.lineage(state, it.heard, theirs) {
            Lineage::Ancestor => true,
            lineage if is_new_era => lineage == Lineage::Ahead || self.is_witness(state, it, theirs),
            _ => it.accepted == Some(theirs),
        };
        let votes = |it: &&Host| it.is_voter;
        let objects = |it: &&Host| self.lineage(state, it.heard, theirs) == Lineage::Undone;
        let is_steady = |it: &&Host| it.is_proven || !self.keeps(Rule::FewMustProveTheirMemory);
        let awaits_era = |it: &&Host| state.awaits_era(it) && self.keeps(Rule::AnAcceptedEraMayHaveBegun);
        let gives_up = state.epoch(theirs).removals > state.epoch(host.heard).removals
            && self.keeps(Rule::RemovalsNeedVouchers);
        let other_voters = others().filter(votes).count();
        let if_kept = |rule, count| if self.keeps(rule) { count } else { 0 };
        Evidence {
            is_harmless: !is_new_era && !gives_up,
            undoing_voters: if_kept(Rule::AskVotersFirst, heard().filter(votes).filter(objects).count()),
            unsure_voters: if_kept(Rule::WaitForVoters, other_voters - heard().filter(votes).count())
                + heard().filter(awaits_era).count(),
            may_have_begun_era: awaits_era(&host),
            is_witness: vouches(&host),
            vouchers: heard().filter(vouches).count(),
            deniers: 1 + heard().filter(|it| !vouches(it)).count(),
            silent: others().count() - heard().count(),
            other_voters,
            steady_voters: heard().filter(votes).filter(vouches).filter(is_steady).count(),
            ..Evidence::default()
        }
        .verdict()
    }

    fn would_adopt(&self, state: &State, me: usize, theirs: Index, hears_all: bool) -> bool {
        self.verdict(state, me, theirs, hears_all) == Verdict::Adopt
    }

    fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Decide { proposer } => self.decide(state, proposer)?,
            Action::Hear { host, from } => {
                let theirs = state.hosts[from].heard;
                let adopts = [true, false].into_iter().any(|it| self.would_adopt(state, host, theirs, it));
                (!state.hosts[host].is_stray && adopts).then_some(())?;
                state.hosts[host].heard = theirs;
            }
            Action::Store { host } => state.hosts[host].stored = state.hosts[host].heard,
            Action::Label => {
                let host = &mut state.hosts[HOSTS - 1];
                host.label = if self.keeps(Rule::LabelOnlyWhatIsStored) { host.stored } else { host.heard };
            }
            Action::PowerCut => {
                state.hosts.iter_mut().for_each(|host| (host.heard, host.is_proven) = (host.stored, false))
            }
            Action::TurnUp { host, epoch } => {
                (state.rightful().count() > HOSTS - STRAYS_MAX).then_some(())?;
                let (is_voter, is_stray) = (state.hosts[host].is_voter, true);
                state.hosts[host] =
                    Host { is_voter, is_stray, heard: epoch, stored: epoch, label: epoch, ..Host::default() };
            }
        }
        Some(())
    }

    fn has_one_history(&self, state: &State) -> bool {
        state.rightful().all(|host| state.descends(state.newest, host.heard))
    }

    /// A host that still has the backup's epoch can't tell a harmless later one from news. Names carry their history for that.
    fn refuses_strays(&self, state: &State) -> bool {
        state.encounters().all(|(me, theirs)| {
            let own = state.hosts[me].heard;
            !self.lineage(state, own, theirs).is_same_history()
                || (own == BACKUP && (theirs == LATER || !self.would_adopt(state, me, theirs, true)))
        })
    }

    fn strays_stop_nobody(&self, state: &State) -> bool {
        state.encounters().all(|(me, theirs)| self.verdict(state, me, theirs, true) != Verdict::Contested)
    }

    /// A host that is behind can catch up with every epoch that has been heard of, unless strays have cost it that.
    fn locks_nobody_out(&self, state: &State) -> bool {
        let is_refused = |host: &Host| self.lineage(state, state.newest, host.heard) != Lineage::Ancestor;
        let refuses_drive = |host: &Host| self.lineage(state, host.stored, host.label) != Lineage::Ancestor;
        let is_stuck = |me: usize| {
            state.hosts[me].heard != state.newest && !self.would_adopt(state, me, state.newest, true)
        };
        let is_news = state.hosts.iter().any(|host| host.heard == state.newest);
        let is_one_stuck = self.scenario.strays == Strays::None && is_news && (0..HOSTS).any(is_stuck);
        !is_one_stuck && state.rightful().all(|host| !is_refused(host) && !refuses_drive(host))
    }
}

impl Model for Histories {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let backup = Epoch { number: 1, eras: Eras::default(), parent: BACKUP, removals: 0 };
        let later = backup.next(BACKUP, None);
        let epochs =
            vec![backup.clone(), later.clone(), later.next(LATER, None), backup.next(BACKUP, Some(DRILL))];
        let host = |index: usize| {
            let is_voter = index < self.scenario.voters;
            Host {
                is_voter,
                is_proven: is_voter && matches!(self.scenario.strays, Strays::None | Strays::Drill),
                ..Host::default()
            }
        };
        vec![State { hosts: std::array::from_fn(host), epochs, newest: BACKUP }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let strays: &[Index] = match self.scenario.strays {
            Strays::Drill => &[DRILLED],
            Strays::Restore if state.newest != BACKUP => &[LATER, DRILLED],
            Strays::Removal => &[REMOVAL],
            Strays::Restore | Strays::None => &[],
        };
        actions.push(Action::PowerCut);
        actions.extend((self.scenario.strays == Strays::None).then_some(Action::Label));
        for host in 0..HOSTS {
            actions.extend([Action::Decide { proposer: host }, Action::Store { host }]);
            actions.extend((0..HOSTS).map(|from| Action::Hear { host, from }));
            actions.extend(strays.iter().map(|&epoch| Action::TurnUp { host, epoch }));
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = before.clone();
        self.apply(&mut state, action)?;
        (state != *before).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("every rightful host has the real history", Self::has_one_history),
            Property::always("strays are refused", Self::refuses_strays),
            Property::always("strays stop nobody who hears the rest", Self::strays_stop_nobody),
            Property::always("no rightful host or drive is locked out", Self::locks_nobody_out),
            Property::sometimes("a late host takes on a second era", |_, state: &State| {
                let era_of = |index| state.epoch(index).eras.current();
                let late = state.hosts[HOSTS - 1];
                let first = era_of(state.epoch(late.heard).parent);
                !late.is_stray && first != EraId::default() && first != era_of(late.heard)
            }),
            Property::sometimes("two strays turn up", |model: &Self, state: &State| {
                model.scenario.strays == Strays::None || state.rightful().count() == HOSTS - STRAYS_MAX
            }),
        ]
    }
}

impl Narrate for Histories {
    fn setting(&self, _: &State) -> String {
        format!("{} of {HOSTS} hosts vote; the strays are {:?}", self.scenario.voters, self.scenario.strays)
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
