//! Seeds that show open bugs. They are run like any other, and must fail in just this way.
//!
//! Most changes to a node shift every schedule, and such a seed then passes. Its bug isn't fixed by that: give it a
//! scripted test before its entry goes.

use kelpie_sim::Kind;

pub struct ExpectedFailure {
    pub seed: u64,
    pub kind: Kind,
    pub complaint: &'static str,
}

pub const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    // Known issue: bug 4557.
    ExpectedFailure { seed: 84, kind: Kind::Resumes, complaint: "not healthy after" },
];
