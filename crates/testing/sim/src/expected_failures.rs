//! Seeds that show open bugs. They are run like any other, and must fail in just this way.
//!
//! Most changes to a node shift every schedule, and such a seed then passes. Its bug isn't fixed by that: give it a
//! scripted test before its entry goes.

pub struct ExpectedFailure {
    pub seed: u64,
    /// The flag that it is run with, if any.
    pub addition: Option<&'static str>,
    pub complaint: &'static str,
}

pub const EXPECTED_FAILURES: &[ExpectedFailure] = &[
    // Known issue: bug 2115.
    ExpectedFailure { seed: 216, addition: Some("--chores"), complaint: "not yet on epoch 4: n0" },
    // Known issue: bug 2116.
    ExpectedFailure { seed: 768, addition: None, complaint: "disk0: a second attach gave None" },
    // Known issue: bug 2117.
    ExpectedFailure { seed: 2007, addition: None, complaint: "d200/s0@126 has 2 good copies: n4 is behind" },
    // Known issue: bug 2117.
    ExpectedFailure { seed: 3626, addition: None, complaint: "d101/s0@430 has 2 good copies: n5 is behind" },
];
