//! Runs the checker over a model, and turns what it finds into a report.

use std::fmt;
use std::hash::Hash;
use std::num::NonZeroUsize;

use stateright::{Checker, Expectation, HasDiscoveries, Model};

/// More threads than this mostly fight over the checker's set of visited states.
const THREADS_MAX: usize = 10;

/// The order in which states are visited. Both visit them all.
#[derive(Clone, Copy, Debug)]
pub enum Search {
    /// Needs about 16 bytes a state.
    DepthFirst,
    /// Gives short counterexamples, but holds a whole level of states in memory.
    BreadthFirst,
}

/// A run that breaks a safety property.
#[derive(Debug)]
pub struct Counterexample {
    pub property: &'static str,
    pub steps: Vec<String>,
}

/// The outcome of a search, which stops at the first counterexample.
#[derive(Debug)]
pub struct Report {
    /// Distinct states visited.
    pub states: usize,
    pub counterexample: Option<Counterexample>,
    /// Situations that the scenario was written to reach, but didn't.
    pub unreached: Vec<&'static str>,
}

impl Report {
    /// Whether the scenario is safe, and not just for want of anything happening in it.
    pub fn holds(&self) -> bool {
        self.counterexample.is_none() && self.unreached.is_empty()
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} states, ", self.states)?;
        match &self.counterexample {
            Some(found) => {
                write!(f, "breaks \"{}\":", found.property)?;
                found.steps.iter().try_for_each(|step| write!(f, "\n    {step}"))
            }
            None if self.unreached.is_empty() => write!(f, "safe"),
            None => write!(f, "safe, but never reaches {:?}", self.unreached),
        }
    }
}

pub(crate) fn check<M>(model: M, search: Search) -> Report
where
    M: Narrate + Send + Sync + 'static,
    M::State: Clone + PartialEq + Hash + Send + Sync,
    M::Action: Clone + PartialEq,
{
    let threads = std::thread::available_parallelism().map_or(1, NonZeroUsize::get).min(THREADS_MAX);
    let builder = model.checker().threads(threads).finish_when(HasDiscoveries::AnyFailures);
    match search {
        Search::DepthFirst => report(builder.spawn_dfs().join()),
        Search::BreadthFirst => report(builder.spawn_bfs().join()),
    }
}

/// A model that can put a counterexample into words.
pub(crate) trait Narrate: Model {
    fn setting(&self, start: &Self::State) -> String;
    fn step(&self, before: &Self::State, action: &Self::Action) -> String;
}

fn report<M>(checker: impl Checker<M>) -> Report
where
    M: Narrate,
    M::State: Clone + PartialEq,
    M::Action: Clone + PartialEq,
{
    let mut found = checker.discoveries();
    let mut report = Report { states: checker.unique_state_count(), counterexample: None, unreached: vec![] };
    let model = checker.model();
    for property in model.properties() {
        match (property.expectation, found.remove(property.name)) {
            (Expectation::Sometimes, None) => report.unreached.push(property.name),
            (Expectation::Always, Some(path)) => {
                let path = path.into_vec();
                let mut steps = vec![model.setting(&path[0].0)];
                steps.extend(
                    path.iter().filter_map(|(state, action)| Some(model.step(state, action.as_ref()?))),
                );
                report.counterexample = Some(Counterexample { property: property.name, steps });
            }
            _ => {}
        }
    }
    report
}
