//! Runs a management command until its outcome is known, as its exit status tells a script to.

use fastrand::Rng;

use super::session::Session;
use super::{Moment, Recorder, sleep_ms};
use crate::history::{Command, Event, Id, Span};
use crate::kelpie::COMMAND_TIMEOUT;

/// Enough to outlast a node's noticing that a client has just left.
const REFUSALS: usize = 8;

/// How to see from outside whether a command took effect.
pub struct Evidence {
    listing: String,
    name: String,
    present: bool,
    /// In bytes, where that matters.
    size: Option<u64>,
}

impl Evidence {
    pub fn disk(name: &str, present: bool) -> Option<Evidence> {
        Some(Evidence { listing: "disk list".into(), name: name.into(), present, size: None })
    }

    pub fn size(name: &str, bytes: u64) -> Option<Evidence> {
        Some(Evidence { size: Some(bytes), ..Evidence::disk(name, true)? })
    }

    /// `name` is DISK@SNAP.
    pub fn snapshot(name: &str, present: bool) -> Option<Evidence> {
        let (disk, name) = name.split_once('@')?;
        Some(Evidence { listing: format!("snapshot list {disk}"), name: name.into(), present, size: None })
    }
}

pub enum Verdict {
    Done(Span),
    Refused,
    /// The recorder ran out of time first.
    Unknown,
}

impl Recorder {
    pub(super) fn command(&self, line: &str, evidence: Option<Evidence>, rng: &mut Rng) -> Verdict {
        self.repeat(self.begin(line, None), evidence, rng)
    }

    fn repeat(&self, mut command: Command, evidence: Option<Evidence>, rng: &mut Rng) -> Verdict {
        let verdict = loop {
            self.attempt(&mut command, rng);
            let last_refused = command.exits.last() == Some(&Some(1));
            if let Some(evidence) = evidence.as_ref().filter(|_| command.done() || last_refused) {
                command.took_effect = self.look(evidence, rng);
            }
            if command.done() {
                break Verdict::Done(command.span);
            } else if command.took_effect == Some(true) {
                break Verdict::Done(self.journal.since(command.span.start));
            } else if command.refused() && command.exits.len() >= REFUSALS {
                break Verdict::Refused;
            } else if self.out_of_time() {
                break Verdict::Unknown;
            }
            sleep_ms(400);
        };
        self.journal.log(Event::Command(command));
        verdict
    }

    /// Tries a command that `session` should block. Unless it is refused outright, it has happened or
    /// may yet, so the session is closed and the command is seen through.
    pub(super) fn command_despite(
        &self,
        line: &str,
        evidence: Option<Evidence>,
        session: &Session,
        rng: &mut Rng,
    ) -> Verdict {
        let mut command = self.begin(line, Some(session.id));
        self.attempt(&mut command, rng);
        let verdict = if command.refused() {
            Verdict::Refused
        } else if command.done() {
            Verdict::Done(command.span)
        } else {
            session.close();
            return self.repeat(command, evidence, rng);
        };
        self.journal.log(Event::Command(command));
        verdict
    }

    /// For a command that no listing can vouch for. Also returns its record, and what it printed.
    ///
    /// Unlike `command`, it gives up when an unknown outcome is followed by refusals.
    pub(super) fn command_with_output(&self, line: &str, rng: &mut Rng) -> (Verdict, Command, String) {
        let mut command = self.begin(line, None);
        let (verdict, output) = loop {
            let output = self.attempt(&mut command, rng);
            let refusals = command.exits.iter().filter(|exit| **exit == Some(1)).count();
            if command.done() {
                break (Verdict::Done(command.span), output);
            } else if refusals >= REFUSALS || self.out_of_time() {
                break (if command.refused() { Verdict::Refused } else { Verdict::Unknown }, output);
            }
            sleep_ms(400);
        };
        self.journal.log(Event::Command(command.clone()));
        (verdict, command, output)
    }

    /// Tries a command that a reservation's `part` should block, until it is done or refused.
    pub(super) fn command_despite_part(&self, line: &str, part: Id, rng: &mut Rng) {
        let mut command = self.begin(line, Some(part));
        while !matches!(command.exits.last(), Some(Some(0 | 1))) && !self.out_of_time() {
            self.attempt(&mut command, rng);
            sleep_ms(100);
        }
        self.journal.log(Event::Command(command));
    }

    fn begin(&self, line: &str, despite: Option<Id>) -> Command {
        let span = self.journal.since(self.journal.now());
        Command {
            line: line.into(),
            span,
            exits: Vec::new(),
            took_effect: None,
            despite,
            said: String::new(),
        }
    }

    /// Returns what it printed.
    fn attempt(&self, command: &mut Command, rng: &mut Rng) -> String {
        let node = self.kelpie.pick(rng, None);
        self.cues.give(Moment::Command, &node.name);
        let outcome = self.kelpie.run(&node, &command.line, COMMAND_TIMEOUT);
        command.span.end = self.journal.now();
        command.exits.push(outcome.exit);
        if outcome.exit != Some(0) {
            command.said = format!("{}: {} {}", node.name, outcome.stderr, outcome.stdout);
        }
        outcome.stdout
    }

    fn look(&self, evidence: &Evidence, rng: &mut Rng) -> Option<bool> {
        while !self.out_of_time() {
            if let Some(listing) = self.kelpie.query(&self.kelpie.pick(rng, None), &evidence.listing) {
                let mut named = listing.as_array()?.iter().filter(|entry| entry["name"] == evidence.name);
                let present = named.any(|entry| evidence.size.is_none_or(|size| entry["size"] == size));
                return Some(present == evidence.present);
            }
            sleep_ms(200);
        }
        None
    }
}
