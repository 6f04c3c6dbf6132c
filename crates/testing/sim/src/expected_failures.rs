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
    // Known issue: bug 2866.
    ExpectedFailure {
        seed: 4856,
        addition: None,
        complaint: "running, but in another era of the cluster's history than this node: n3",
    },
];
