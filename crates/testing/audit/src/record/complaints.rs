//! Every problem that was reported during one wait for health.
//!
//! The last status may name only a passing problem, and not the one that made the wait long.

use std::collections::BTreeMap;
use std::fmt;

use crate::history::{Micros, SECOND};
use crate::kelpie::Unhealthy;

#[derive(Default)]
pub struct Complaints {
    polls: u64,
    /// By the sentence without its numbers, so that a count which falls is one problem.
    problems: BTreeMap<String, Problem>,
    last: Option<Unhealthy>,
}

struct Problem {
    last_words: String,
    polls: u64,
    first_seen: Micros,
    last_seen: Micros,
}

impl Complaints {
    /// It also goes to the trial's log, so that a wait which only nearly failed can be looked into.
    pub fn note(&mut self, at: Micros, unhealthy: Unhealthy) {
        let Unhealthy { node, status } = &unhealthy;
        let listed = status["problems"].as_array().into_iter().flatten();
        let mut sentences: Vec<_> = listed.filter_map(|it| it.as_str()).collect();
        if sentences.is_empty() {
            sentences.push(if status.is_null() { "it gave no status" } else { "not every member is up" });
        }
        eprintln!("at {} s, {node} is not healthy: {}", at / SECOND, sentences.join(" | "));
        for sentence in sentences {
            let kind = sentence.split(' ').filter(|word| word.parse::<u64>().is_err()).collect();
            let new = Problem { last_words: String::new(), polls: 0, first_seen: at, last_seen: at };
            let problem = self.problems.entry(kind).or_insert(new);
            problem.polls += 1;
            (problem.last_words, problem.last_seen) = (format!("{node}: {sentence}"), at);
        }
        self.polls += 1;
        self.last = Some(unhealthy);
    }
}

impl fmt::Display for Complaints {
    /// The most persistent comes first.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut problems = Vec::from_iter(self.problems.values());
        problems.sort_by_key(|problem| std::cmp::Reverse(problem.polls));
        for Problem { last_words, polls, first_seen, last_seen } in problems {
            let (from, to) = (first_seen / SECOND, last_seen / SECOND);
            writeln!(f, "{polls} of {} polls, from {from} s to {to} s: {last_words}", self.polls)?;
        }
        self.last.iter().try_for_each(|last| write!(f, "At last {} said {}", last.node, last.status))
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_long_problem_is_named_first_though_the_last_status_lacks_it() {
        let mut complaints = Complaints::default();
        let polls = [json!(["9 copies wait"]), json!(["10 copies wait"]), json!(["1 seat waits"])];
        for (second, problems) in (5..).zip(polls) {
            let status = json!({ "problems": problems });
            complaints.note(second * SECOND, Unhealthy { node: "n0".into(), status });
        }
        assert_eq!(
            complaints.to_string(),
            "2 of 3 polls, from 5 s to 6 s: n0: 10 copies wait\n1 of 3 polls, from 7 s to 7 s: n0: 1 seat waits\n\
             At last n0 said {\"problems\":[\"1 seat waits\"]}"
        );
    }
}
