//! Recovery between holders: fetching in chunks, learning of epochs, and dropping surplus copies.

use super::copy::{Coverage, Replica};
use super::history::INDICES;
use super::{Action, COPIES, Objects, Rule, State};

/// A chunk is one index, so anything can happen at either end between two indices and after the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Fetch {
    pub source: usize,
    target: usize,
    skipped: Coverage,
    /// The blocks so far, and the source's coverage when reading began.
    pub fetched: Replica,
    pub chunks: u8,
}

/// A node's enquiry into whether it may drop its copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Surplus {
    epoch: u8,
    coverage: Coverage,
    /// A bit for each home that has confirmed.
    pub confirmed_by: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Recovery {
    BeginFetch { source: usize, target: usize },
    ContinueFetch,
    LearnEpoch { holder: usize },
    AskHomes { holder: usize },
    Confirm { holder: usize, home: usize },
    Drop { holder: usize },
}

impl State {
    /// Forgets what the holder had only in memory.
    pub fn restart(&mut self, holder: usize) {
        self.holders[holder].surplus = None;
        self.fetch.take_if(|fetch| fetch.target == holder);
    }
}

impl Objects {
    fn homes(&self, epoch: u8) -> &[usize] {
        self.scenario.homes[usize::from(epoch)]
    }

    pub(super) fn recovery_actions(&self, state: &State, holder: usize, actions: &mut Vec<Action>) {
        let store = self.store(state);
        let node = &state.holders[holder];
        let is_home = self.homes(node.epoch).contains(&holder);
        let mut offer = |step| actions.push(Action::Recover(step));

        match state.fetch {
            Some(fetch) if fetch.target == holder => offer(Recovery::ContinueFetch),
            None if is_home && state.budget.fetches > 0 => {
                let has_more = |&source: &usize| {
                    state.holders[source].copy.coverage & !store.skipped_by(&node.copy) != 0
                };
                let sources = (0..self.scenario.holders).filter(|&source| source != holder).filter(has_more);
                sources.for_each(|source| offer(Recovery::BeginFetch { source, target: holder }));
            }
            _ => {}
        }
        if usize::from(node.epoch) + 1 < self.scenario.homes.len() {
            offer(Recovery::LearnEpoch { holder });
        }

        let Some(surplus) = node.surplus else {
            if !is_home && node.copy.coverage != 0 && state.budget.drops > 0 {
                offer(Recovery::AskHomes { holder });
            }
            return;
        };
        let in_epoch = |epoch| epoch == surplus.epoch || !store.keeps(Rule::DropInOneEpoch);
        for &home in self.homes(surplus.epoch) {
            let other = &state.holders[home];
            let passes_for_sound = other.has_unseen_rot && !store.keeps(Rule::DropNeedsReading);
            let sound =
                other.copy.damaged() == 0 || passes_for_sound || !store.keeps(Rule::DropNeedsUndamaged);
            if in_epoch(other.epoch) && sound && other.copy.covers(surplus.coverage) {
                offer(Recovery::Confirm { holder, home });
            }
        }
        let needed = if store.keeps(Rule::DropNeedsAllHomes) { COPIES } else { 2 };
        let grown = node.copy.coverage & !surplus.coverage != 0 && store.keeps(Rule::DropRechecksCopy);
        if surplus.confirmed_by.count_ones() >= needed && in_epoch(node.epoch) && !grown {
            offer(Recovery::Drop { holder });
        }
    }

    pub(super) fn recover(&self, state: &mut State, step: Recovery) {
        match step {
            Recovery::BeginFetch { source, target } => {
                state.budget.fetches -= 1;
                let skipped = self.store(state).skipped_by(&state.holders[target].copy);
                let mut fetched = Replica::default();
                fetched.coverage = state.holders[source].copy.coverage;
                state.fetch = Some(Fetch { source, target, skipped, fetched, chunks: 0 });
                self.continue_fetch(state);
            }
            Recovery::ContinueFetch => self.continue_fetch(state),
            Recovery::LearnEpoch { holder } => state.holders[holder].epoch += 1,
            Recovery::AskHomes { holder } => {
                state.budget.drops -= 1;
                let node = &mut state.holders[holder];
                node.surplus =
                    Some(Surplus { epoch: node.epoch, coverage: node.copy.coverage, confirmed_by: 0 });
            }
            Recovery::Confirm { holder, home } => {
                state.holders[holder]
                    .surplus
                    .iter_mut()
                    .for_each(|surplus| surplus.confirmed_by |= 1 << home);
            }
            Recovery::Drop { holder } => {
                state.holders[holder].surplus = None;
                state.holders[holder].copy = Replica::default();
            }
        }
    }

    fn continue_fetch(&self, state: &mut State) {
        let store = self.store(state);
        let Some(mut fetch) = state.fetch.take() else { return };
        if fetch.chunks == INDICES {
            if store.keeps(Rule::FetchGainsOnlyWhatItAsked) {
                fetch.fetched.coverage &= !fetch.skipped;
            }
            let target = &mut state.holders[fetch.target].copy;
            *target = store.merge(target, &fetch.fetched);
            return;
        }
        let source = &state.holders[fetch.source].copy;
        if source.covers(fetch.fetched.coverage) || !store.keeps(Rule::FetchChecksSource) {
            store.read_chunk(source, fetch.chunks, fetch.skipped, &mut fetch.fetched);
            if !store.keeps(Rule::FetchGainsFirstCoverage) {
                fetch.fetched.coverage = source.coverage;
            }
            fetch.chunks += 1;
            state.fetch = Some(fetch);
        }
    }
}
