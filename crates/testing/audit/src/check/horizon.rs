//! Answers one question about one sector: from when is a value provably out of date?
//!
//! A *witness* is a write or a read that shows the sector holding some value at a moment after its
//! start. If value A had taken effect before a witness of another value started, then A was replaced
//! (or lost, which is as final), and no read that starts after the witness *binds* may return A.

use crate::history::{Micros, Request};
use crate::sector::Value;

#[derive(Clone, Copy)]
pub struct Witness<'a> {
    pub request: &'a Request,
    pub value: Value,
    pub binds: Micros,
}

pub struct Horizon<'a> {
    /// In order of start: of all witnesses from here on, the first to bind, and the first of another value.
    entries: Vec<(Micros, Witness<'a>, Option<Witness<'a>>)>,
}

impl<'a> Horizon<'a> {
    /// `witnesses` are in order of start.
    pub fn new(witnesses: &[Witness<'a>]) -> Horizon<'a> {
        let mut entries: Vec<(Micros, Witness, Option<Witness>)> = Vec::with_capacity(witnesses.len());
        for &new in witnesses.iter().rev() {
            let (first, other) = match entries.last() {
                None => (new, None),
                Some(&(_, first, other)) => match (new.binds < first.binds, new.value == first.value) {
                    (true, true) => (new, other),
                    (true, false) => (new, Some(first)),
                    (false, true) => (first, other),
                    (false, false) => (first, other.filter(|other| other.binds <= new.binds).or(Some(new))),
                },
            };
            entries.push((new.request.span.start, first, other));
        }
        entries.reverse();
        Horizon { entries }
    }

    /// The first witness to bind against `value`, given that it had taken effect by `known`.
    pub fn against(&self, value: Value, known: Micros) -> Option<Witness<'a>> {
        let (_, first, other) = *self.entries.get(self.entries.partition_point(|entry| entry.0 <= known))?;
        if first.value == value { other } else { Some(first) }
    }
}
