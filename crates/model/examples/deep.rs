//! Checks the scenarios that are too big for the tests, or one scenario with or without a rule:
//!
//! ```text
//! cargo run --release -p kelpie-model --example deep
//! cargo run --release -p kelpie-model --example deep -- weak_takeover ProvisionalRoster
//! ```

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use kelpie_model::{Report, Search, log, objects, staging};

/// One model's scenarios and rules.
struct Suite<S: 'static, R: 'static> {
    quick: &'static [S],
    deep: &'static [S],
    needed: &'static [(R, S)],
    harmless: &'static [(R, S)],
    name: fn(&S) -> &'static str,
    explore: fn(S, Option<R>, Search) -> Report,
}

impl<S: Copy, R: Copy + Debug> Suite<S, R> {
    /// Runs what the arguments select from this suite, and says of each run whether it held.
    fn run(&self, arguments: &[String]) -> Vec<bool> {
        let Some(name) = arguments.first() else {
            return self.deep.iter().map(|&scenario| self.run_one(scenario, None)).collect();
        };
        let named = self.quick.iter().chain(self.deep).filter(|scenario| (self.name)(scenario) == name);
        let mut rules = self.needed.iter().chain(self.harmless).map(|&(rule, _)| rule);
        let without = arguments.get(1).map(|wanted| rules.find(|rule| format!("{rule:?}") == *wanted));
        if matches!(without, Some(None)) {
            return vec![];
        }
        named.map(|&scenario| self.run_one(scenario, without.flatten())).collect()
    }

    fn run_one(&self, scenario: S, without: Option<R>) -> bool {
        let started = Instant::now();
        let mut report = (self.explore)(scenario, without, Search::DepthFirst);
        if report.counterexample.is_some() {
            // Only now is it worth the memory to look for a short one.
            report = (self.explore)(scenario, without, Search::BreadthFirst);
        }
        println!("{} ({:.0?}): {report}", (self.name)(&scenario), started.elapsed());
        report.holds()
    }
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let log = Suite {
        quick: log::scenarios::QUICK,
        deep: log::scenarios::DEEP,
        needed: log::scenarios::NEEDED,
        harmless: log::scenarios::HARMLESS,
        name: |scenario| scenario.name,
        explore: log::explore,
    };
    let objects = Suite {
        quick: objects::scenarios::QUICK,
        deep: objects::scenarios::DEEP,
        needed: objects::scenarios::NEEDED,
        harmless: objects::scenarios::HARMLESS,
        name: |scenario| scenario.name,
        explore: objects::explore,
    };
    let staging = Suite {
        quick: staging::QUICK,
        deep: &[],
        needed: staging::NEEDED,
        harmless: &[],
        name: |scenario| scenario.name,
        explore: staging::explore,
    };
    let held = [log.run(&arguments), objects.run(&arguments), staging.run(&arguments)].concat();
    if held.is_empty() {
        eprintln!("no such scenario or rule: {}", arguments.join(" "));
    }
    if !held.is_empty() && held.iter().all(|&held| held) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
