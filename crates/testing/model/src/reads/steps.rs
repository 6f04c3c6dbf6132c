//! What each action does, and when it can be taken.

use super::{Action, Configuration, Keepers, Read, Reads, Rule, State, Successor};

const COPIES: u32 = 3;
/// The most keepers of one set that a takeover may do without.
const LOST_MAX: u32 = 2;

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

fn has_three_of_each(sets: &[Keepers], keepers: Keepers) -> bool {
    sets.iter().all(|set| (set & keepers).count_ones() >= COPIES)
}

fn has_majority_of_each(sets: &[Keepers], keepers: Keepers) -> bool {
    sets.iter().all(|set| 2 * (set & keepers).count_ones() > set.count_ones())
}

impl Reads {
    fn sets(&self, configuration: Configuration) -> Vec<Keepers> {
        let (old, new) = (self.scenario.old_set, self.scenario.new_set.unwrap_or(0));
        match configuration {
            Configuration::Old => vec![old],
            Configuration::Joint => vec![old, new],
            Configuration::New => vec![new],
        }
    }

    fn is_confirmed(&self, state: &State) -> bool {
        let (counts_on, confirmed_by) = (state.writer.counts_on, state.writer.confirmed_by);
        let sets = self.sets(match (counts_on, self.without) {
            (Configuration::Joint, Some(Rule::OldSetConfirms)) => Configuration::New,
            (Configuration::Joint, Some(Rule::NewSetConfirms)) => Configuration::Old,
            _ => counts_on,
        });
        let in_any_set = sets.iter().fold(0, |all, set| all | set) & confirmed_by;
        match self.without {
            Some(Rule::ThreeConfirm) => has_majority_of_each(&sets, confirmed_by),
            Some(Rule::ThreeOfEachSet) => {
                has_majority_of_each(&sets, confirmed_by) && in_any_set.count_ones() >= COPIES
            }
            _ => has_three_of_each(&sets, confirmed_by),
        }
    }

    fn confirm(&self, state: &mut State, keeper: usize) -> Option<()> {
        let bit = 1 << keeper;
        require(state.writer.read != Read::NotYet || !self.keeps(Rule::AskedAfterArrival))?;
        require(state.stored[keeper].is_some())?;
        require(state.fenced & bit == 0 || !self.keeps(Rule::FencedKeeperRefuses))?;
        require(state.reincarnated & bit == 0 || !self.keeps(Rule::SameIncarnation))?;
        state.writer.confirmed_by |= bit;
        Some(())
    }

    /// The writer's next step from the old set to the new.
    fn reconfigure(&self, state: &mut State) -> Option<()> {
        use Configuration::{Joint, New, Old};
        self.scenario.new_set?;
        let writer = &mut state.writer;
        require(writer.sent == Old || has_three_of_each(&self.sets(writer.sent), writer.stored_on))?;
        (writer.sent, writer.counts_on) = match writer.sent {
            Old => (Joint, Joint),
            Joint => (New, Joint),
            New => (New, New),
        };
        writer.stored_on = 0;
        Some(())
    }

    /// This also installs the log on a newcomer.
    fn store(&self, state: &mut State, keeper: usize) -> Option<()> {
        let (bit, sent) = (1 << keeper, state.writer.sent);
        require(sent != Configuration::Old && (state.fenced | state.reincarnated) & bit == 0)?;
        require(self.sets(sent).iter().any(|set| set & bit != 0))?;
        state.stored[keeper] = Some(sent);
        state.writer.stored_on |= bit;
        Some(())
    }

    fn fence(&self, state: &mut State, keeper: usize) -> Option<()> {
        let (bit, successor) = (1 << keeper, &mut state.successor);
        require(!successor.has_saved && (successor.answered | state.removed) & bit == 0)?;
        successor.answered |= bit;
        if state.stored[keeper].is_none() {
            // It has no log to make a promise for.
            successor.empty |= bit;
            return Some(());
        }
        state.fenced |= bit;
        successor.trusted |= bit & !state.reincarnated;
        successor.newest_heard = successor.newest_heard.max(state.stored[keeper]);
        Some(())
    }

    /// The two cases in which a takeover goes on. It isn't made to hear the log's placement as well.
    fn may_go_on(&self, state: &State) -> Option<()> {
        let successor = &state.successor;
        let sets = self.sets(successor.newest_heard?);
        let is_strong = has_three_of_each(&sets, successor.trusted);
        let has_heard_all = sets.iter().all(|set| set & !(successor.answered | state.removed) == 0);
        let has_lost_few =
            sets.iter().all(|set| (set & (successor.empty | state.removed)).count_ones() <= LOST_MAX);
        require(is_strong || (has_heard_all && has_lost_few))
    }

    /// The keeper's next incarnation has only `stored`, and no promise.
    fn forget(&self, state: &mut State, keeper: usize, stored: Option<Configuration>) -> Option<()> {
        self.count_loss(state)?;
        state.stored[keeper] = stored;
        state.fenced &= !(1 << keeper);
        state.reincarnated |= 1 << keeper;
        Some(())
    }

    fn count_loss(&self, state: &mut State) -> Option<()> {
        state.losses += 1;
        require(state.losses <= self.scenario.losses)
    }

    /// `None` if the action can't be taken.
    pub(super) fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::ReadArrives => {
                require(state.writer.read == Read::NotYet)?;
                state.writer.read = Read::Waiting { is_stale: state.successor.has_saved };
            }
            Action::Confirm { keeper } => self.confirm(state, keeper)?,
            Action::AnswerRead => {
                let Read::Waiting { is_stale } = state.writer.read else { return None };
                require(self.is_confirmed(state))?;
                state.writer.read = Read::Answered { is_stale };
            }
            Action::Reconfigure => self.reconfigure(state)?,
            Action::Store { keeper } => self.store(state, keeper)?,
            Action::Fence { keeper } => self.fence(state, keeper)?,
            Action::SuccessorSaves => {
                self.may_go_on(state)?;
                state.successor = Successor { has_saved: true, ..Successor::default() };
            }
            Action::Reboot { keeper } => {
                require(state.reboots < self.scenario.reboots && state.reincarnated >> keeper & 1 == 0)?;
                state.reboots += 1;
                state.reincarnated |= 1 << keeper;
            }
            Action::RollBack { keeper } => self.forget(state, keeper, self.at_first(keeper))?,
            Action::Empty { keeper } => self.forget(state, keeper, None)?,
            Action::Remove { keeper } => {
                self.count_loss(state)?;
                state.removed |= 1 << keeper;
            }
        }
        Some(())
    }
}
