//! Checks the scenarios that are too big for the tests, or one scenario with or without a rule:
//!
//! ```text
//! cargo run --release -p kelpie-model --example deep
//! cargo run --release -p kelpie-model --example deep -- weak_takeover ProvisionalRoster
//! ```

use std::fmt::Debug;
use std::process::ExitCode;
use std::time::Instant;

use kelpie_model::Search;
use kelpie_model::suite::{
    BRANCHES, EPOCHS, ERAS, HISTORIES, LOG, OBJECTS, POINTERS, READS, RESERVATIONS, SALVAGES, STAGING, Suite,
};

/// Runs what the arguments select from this suite, and says of each run whether it held.
fn run<S: Copy, R: Copy + Debug>(suite: &Suite<S, R>, arguments: &[String]) -> Vec<bool> {
    let Some(name) = arguments.first() else {
        return suite.deep.iter().map(|&scenario| run_one(suite, scenario, None)).collect();
    };
    let named = suite.quick.iter().chain(suite.deep).filter(|scenario| (suite.name)(scenario) == name);
    let mut rules = suite.needed.iter().chain(suite.harmless).map(|&(rule, _)| rule);
    let without = arguments.get(1).map(|wanted| rules.find(|rule| format!("{rule:?}") == *wanted));
    if matches!(without, Some(None)) {
        return vec![];
    }
    named.map(|&scenario| run_one(suite, scenario, without.flatten())).collect()
}

fn run_one<S: Copy, R: Copy>(suite: &Suite<S, R>, scenario: S, without: Option<R>) -> bool {
    let started = Instant::now();
    let mut report = (suite.explore)(scenario, without, Search::DepthFirst);
    if report.counterexample.is_some() {
        // Only now is it worth the memory to look for a short one.
        report = (suite.explore)(scenario, without, Search::BreadthFirst);
    }
    println!("{} ({:.0?}): {report}", (suite.name)(&scenario), started.elapsed());
    report.holds()
}

fn main() -> ExitCode {
    let arguments: Vec<String> = std::env::args().skip(1).collect();
    let held = [
        run(&LOG, &arguments),
        run(&BRANCHES, &arguments),
        run(&HISTORIES, &arguments),
        run(&OBJECTS, &arguments),
        run(&POINTERS, &arguments),
        run(&READS, &arguments),
        run(&RESERVATIONS, &arguments),
        run(&SALVAGES, &arguments),
        run(&STAGING, &arguments),
        run(&EPOCHS, &arguments),
        run(&ERAS, &arguments),
        run(&kelpie_model::anchors::SUITE, &arguments),
    ]
    .concat();
    if held.is_empty() {
        eprintln!("no such scenario or rule: {}", arguments.join(" "));
    }
    if !held.is_empty() && held.iter().all(|&held| held) { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}
