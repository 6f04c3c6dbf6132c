//! What must always hold of the copies, and the situations that a scenario can be required to reach.

use stateright::Property;

use super::copy::{Replica, Store, span};
use super::scenarios::{Gateway, Histories, Scenario, Sight};
use super::{COPIES, Objects, State, ranges};

pub fn of(scenario: &Scenario) -> Vec<Property<Objects>> {
    let mut properties = vec![
        Property::always("a read gives the right block or a refusal", Objects::reads_are_right),
        Property::always("what an inode names can be recovered after two losses", Objects::is_recoverable),
        Property::always("a copy that missed nothing since a write serves it", Objects::patches_serve),
    ];
    if matches!(scenario.histories, Histories::Branching(_)) {
        properties
            .push(Property::always("Retain removes no copy that is needed", Objects::keeps_needed_copies));
    }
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
                holders.iter().all(|holder| {
                    // The reader takes such a block from an older piece, at the version where the patch begins.
                    let unwritten_since = store.unwritten_since(&holder.copy, index, pin.version);
                    store.read(&holder.copy, index, pin.version).is_none_or(|at| at == right)
                        && unwritten_since.is_none_or(|since| right <= since)
                })
            })
        })
    }

    /// Every other copy may be lost, so each must stand by itself, however much it lacks from before.
    fn patches_serve(&self, state: &State) -> bool {
        let store = self.store(state);
        let mut sound = state.holders.iter().map(|holder| &holder.copy).filter(|copy| copy.damaged() == 0);
        sound.all(|copy| {
            let mut covered =
                needed(store, state).filter(|it| copy.covers(span(it.position - 1, it.version)));
            covered.all(|block| block.is_served(store, copy))
        })
    }

    /// An empty copy gives no wrong answer, so the other properties let this pass while copies are left elsewhere.
    fn keeps_needed_copies(&self, state: &State) -> bool {
        let (store, copy) = (self.store(state), &state.holders[0].copy);
        let is_needed = needed(store, state).next().is_some() && *copy != Replica::default();
        let is_kept = |as_of| {
            ranges(as_of).all(|(after, until)| store.retain(copy, as_of, after, until) != Replica::default())
        };
        !is_needed || (1..=state.checkpoint()).all(is_kept)
    }

    /// Loses as many more holders as makes two, in every way.
    fn is_recoverable(&self, state: &State) -> bool {
        let store = self.store(state);
        let copies = state.holders[..self.scenario.holders].iter().map(|holder| holder.copy);
        if self.scenario.gateway == Gateway::Finished {
            let elsewhere = store.write_back(0, state.committed);
            return copies.into_iter().all(|copy| serves_all(store, state, &store.fetch(&copy, &elsewhere)));
        }
        let more = COPIES - 1 - u32::from(state.recent_losses);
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

/// A block that a gateway may ask for, and the write that is the right answer.
struct Needed {
    index: u8,
    version: u8,
    position: u8,
}

impl Needed {
    fn is_served(&self, store: Store, copy: &Replica) -> bool {
        store.read(copy, self.index, self.version) == Some(self.position)
    }
}

/// The blocks that the checkpoint names, and that the disk or a snapshot still has after the committed
/// records. A gateway has the later ones in memory.
fn needed<'a>(store: Store<'a>, state: &State) -> impl Iterator<Item = Needed> + use<'a> {
    let checkpoint = store.history.at(state.checkpoint());
    store.history.at(state.committed).pins().flat_map(move |pin| {
        // An inode that has been written since reads its older blocks through the checkpoint's version.
        let version = pin.version.min(checkpoint.version);
        let stored = pin.blocks().filter(move |&(_, position)| position <= version);
        stored.map(move |(index, position)| Needed { index, version, position })
    })
}

fn serves_all(store: Store, state: &State, copy: &Replica) -> bool {
    needed(store, state).all(|block| block.is_served(store, copy))
}

fn sometimes(sight: Sight) -> Property<Objects> {
    match sight {
        Sight::Patch => {
            Property::sometimes("a holder has a patch", |_, state| any_copy(state, Replica::has_patch))
        }
        Sight::PatchServes => {
            Property::sometimes("a copy with no version serves a read", |objects: &Objects, state| {
                let store = objects.store(state);
                let serves = |copy: &Replica| needed(store, state).any(|block| block.is_served(store, copy));
                any_copy(state, |copy| !copy.covers(span(0, 1)) && serves(copy))
            })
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
