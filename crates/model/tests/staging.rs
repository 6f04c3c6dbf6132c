//! The model of staged writes: safe with its rules, and caught without them. `--nocapture` shows the reports.

use kelpie_model::Search;
use kelpie_model::staging::{NEEDED, QUICK, explore};

#[test]
fn every_scenario_is_safe_and_reaches_what_it_is_for() {
    for &scenario in QUICK {
        let report = explore(scenario, None, Search::DepthFirst);
        println!("{}: {report}", scenario.name);
        assert!(report.holds(), "{}: {report}", scenario.name);
    }
}

#[test]
fn leaving_out_a_needed_rule_is_caught() {
    for &(rule, scenario) in NEEDED {
        let report = explore(scenario, Some(rule), Search::BreadthFirst);
        println!("{} without {rule:?}: {report}", scenario.name);
        assert!(report.counterexample.is_some(), "{} is safe without {rule:?}", scenario.name);
    }
}
