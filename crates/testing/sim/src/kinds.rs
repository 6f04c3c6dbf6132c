//! The kinds of seed, and how many of each the sweep has.

/// Each but the first is named for its flag of `kelpie-sim`, whose help says what it adds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::IntoStaticStr)]
#[strum(serialize_all = "lowercase", prefix = "--")]
pub enum Kind {
    Plain,
    Fill,
    Chores,
    Resumes,
    Runs,
    Fleet,
    Restores,
    Laps,
    Drivers,
    Groups,
    Gateways,
    Families,
}

impl Kind {
    pub fn flag(self) -> Option<&'static str> {
        (self != Self::Plain).then(|| self.into())
    }
}

/// A release must pass so many seeds of each kind, from 0. The kinds with the longest seeds come first, so that
/// no core waits for one at the end.
pub const SWEEP: &[(Kind, u64)] = &[
    (Kind::Runs, 128),
    (Kind::Fill, 256),
    (Kind::Restores, 256),
    (Kind::Fleet, 128),
    (Kind::Laps, 128),
    (Kind::Chores, 256),
    (Kind::Resumes, 128),
    (Kind::Drivers, 128),
    (Kind::Groups, 64),
    (Kind::Gateways, 96),
    (Kind::Families, 64),
    (Kind::Plain, 5376),
];
