//! What must always hold of the copies, and the situations that a scenario can be required to reach.

use stateright::Property;

use super::copy::{Replica, Store};
use super::scenarios::{Gateway, Scenario, Sight};
use super::{COPIES, Objects, State};

pub fn of(scenario: &Scenario) -> Vec<Property<Objects>> {
    let mut properties = vec![
        Property::always("a read gives the right block or a refusal", Objects::reads_are_right),
        Property::always("what an inode names can be recovered after two losses", Objects::is_recoverable),
    ];
    properties.extend(scenario.reaches.iter().map(|&sight| sometimes(sight)));
    properties
}

impl Objects {
    /// Asks every holder on behalf of every inode that there has ever been, however out of date.
    fn reads_are_right(&self, state: &State) -> bool {
        let store = self.store(state);
        (1..=state.committed).filter_map(|at| store.history.at(at).disk).all(|pin| {
            pin.blocks().all(|(index, right)| {
                let holders = &state.holders[..self.scenario.holders];
                holders
                    .iter()
                    .all(|holder| store.read(&holder.copy, index, pin.version).is_none_or(|at| at == right))
            })
        })
    }

    /// Loses as many more holders as makes two, in every way.
    fn is_recoverable(&self, state: &State) -> bool {
        let store = self.store(state);
        let copies = state.holders[..self.scenario.holders].iter().map(|holder| holder.copy);
        if self.scenario.gateway == Gateway::Finished {
            let elsewhere = store.write_back(0, state.committed);
            return copies.into_iter().all(|copy| serves_all(store, state, &store.fetch(&copy, &elsewhere)));
        }
        let more = COPIES - 1 - u32::from(self.scenario.budget.losses - state.budget.losses);
        (0u8..1 << self.scenario.holders).filter(|lost| lost.count_ones() == more).all(|lost| {
            let left = || {
                copies.clone().enumerate().filter(move |(at, _)| lost >> at & 1 == 0).map(|(_, copy)| copy)
            };
            left().all(|home| {
                serves_all(store, state, &left().fold(home, |home, source| store.fetch(&home, &source)))
            })
        })
    }
}

/// Whether `copy` serves every block that a gateway would have to ask for: those that the checkpoint names,
/// and that the disk or a snapshot still has after the committed records. It has the later ones in memory.
fn serves_all(store: Store, state: &State, copy: &Replica) -> bool {
    let checkpoint = store.history.at(state.checkpoint());
    store.history.at(state.committed).pins().all(|pin| {
        // An inode that has been written since reads its older blocks through the checkpoint's version.
        let version = pin.version.min(checkpoint.version);
        let mut stored = pin.blocks().filter(|&(_, right)| right <= version);
        stored.all(|(index, right)| store.read(copy, index, version) == Some(right))
    })
}

fn sometimes(sight: Sight) -> Property<Objects> {
    match sight {
        Sight::Patch => {
            Property::sometimes("a holder has a patch", |_, state| any_copy(state, Replica::has_patch))
        }
        Sight::Discarded => Property::sometimes("Retain discards a block", |_, state| {
            any_copy(state, |copy| copy.discarded() != 0)
        }),
        Sight::Torn => Property::sometimes("a torn merge leaves damage", |_, state| {
            any_copy(state, |copy| copy.damaged() != 0)
        }),
        Sight::AheadOfSuccessor => {
            Property::sometimes("a copy is ahead of a successor's fold", |_, state: &State| {
                state.fold.is_some_and(|fold| any_copy(state, |copy| copy.coverage >> fold.to > 1))
            })
        }
        Sight::SourceMovesOn => Property::sometimes("a source changes during a fetch", |_, state: &State| {
            let source_coverage = |source: usize| state.holders[source].copy.coverage;
            state.fetch.is_some_and(|fetch| {
                fetch.chunks == 1 && source_coverage(fetch.source) != fetch.fetched.coverage
            })
        }),
        Sight::SurplusConfirmed => {
            Property::sometimes("all homes confirm a surplus copy", |_, state: &State| {
                let mut enquiries = state.holders.iter().filter_map(|holder| holder.surplus);
                enquiries.any(|surplus| surplus.confirmed_by.count_ones() == COPIES)
            })
        }
    }
}

fn any_copy(state: &State, test: impl Fn(&Replica) -> bool) -> bool {
    state.holders.iter().any(|holder| test(&holder.copy))
}
