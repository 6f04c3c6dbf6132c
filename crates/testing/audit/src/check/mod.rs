//! The checker: judges a history, promise by promise.
//!
//! Every rule fires only when no behaviour that the promises allow could explain the record. Where a
//! promise depends on there being no fault, it is applied only if the history lists its faults.

mod block;
mod contents;
mod horizon;
mod index;
mod report;
mod reservations;
mod service;
#[cfg(test)]
mod tests;
mod work;

use crate::history::Event;
use index::Index;
pub use report::Report;

/// `least_requests` is how many must have succeeded for the run to prove anything.
pub fn check(events: &[Event], least_requests: u64) -> Report {
    let index = Index::new(events);
    let mut report = Report::default();
    contents::check(&index, &mut report);
    service::check(&index, &mut report);
    work::check(&index, least_requests, &mut report);
    report
}
