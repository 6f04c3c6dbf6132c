//! The bounds within which objects are explored.

use Histories::{Branching, Just, UpTo};
use Sight::*;

use super::Change::{self, Delete, Snapshot, Trim, Write};
use super::Rule;

#[derive(Clone, Copy, Debug)]
pub enum Histories {
    /// Every log of up to this many records.
    UpTo(u8),
    /// The same, with snapshots and trims after a rollback too. Retains are then for every range of the log.
    Branching(u8),
    Just(&'static [Change]),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Gateway {
    /// It folds and checkpoints step by step, on the strength of these holders' answers.
    Running,
    /// The whole log is checkpointed on holders outside the model, and every merge and Retain that any
    /// gateway could have sent is still on its way. With no progress to track, the logs can be longer.
    Finished,
}

/// How often each thing may still happen. Merges, Retains and their repetition are unlimited.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub gateway_crashes: u8,
    pub tears: u8,
    pub rots: u8,
    /// Holders emptied or rolled back. At most two.
    pub losses: u8,
    /// Returns of health to ok, after which earlier losses no longer count among the two.
    pub clearings: u8,
    pub backups: u8,
    pub fetches: u8,
    pub drops: u8,
}

/// A situation that shows a scenario to be testing what it is meant to.
#[derive(Clone, Copy, Debug)]
pub enum Sight {
    Patch,
    PatchServes,
    Discarded,
    Torn,
    AheadOfSuccessor,
    SourceMovesOn,
    SurplusConfirmed,
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    pub histories: Histories,
    pub gateway: Gateway,
    pub holders: usize,
    /// The homes in each epoch. Each holder learns of the next epoch in its own time.
    pub homes: &'static [&'static [usize]],
    pub budget: Budget,
    pub reaches: &'static [Sight],
}

impl Scenario {
    /// The first holder is the only home. There are no faults, until the methods below add them.
    const fn finished(name: &'static str, holders: usize, histories: Histories) -> Self {
        let budget = Budget {
            gateway_crashes: 0,
            tears: 0,
            rots: 0,
            losses: 0,
            clearings: 0,
            backups: 0,
            fetches: 0,
            drops: 0,
        };
        Self { name, histories, gateway: Gateway::Finished, holders, homes: &[&[0]], budget, reaches: &[] }
    }

    /// Three homes and a stand-in.
    const fn running(name: &'static str, histories: Histories) -> Self {
        Self { gateway: Gateway::Running, homes: &[&[0, 1, 2]], ..Self::finished(name, 4, histories) }
    }

    const fn homes(self, homes: &'static [&'static [usize]]) -> Self {
        Self { homes, ..self }
    }

    const fn gateway_crashes(mut self, count: u8) -> Self {
        self.budget.gateway_crashes = count;
        self
    }

    const fn tears(mut self, count: u8) -> Self {
        self.budget.tears = count;
        self
    }

    const fn rots(mut self, count: u8) -> Self {
        self.budget.rots = count;
        self
    }

    const fn losses(mut self, count: u8) -> Self {
        self.budget.losses = count;
        self
    }

    const fn clearings(mut self, count: u8) -> Self {
        self.budget.clearings = count;
        self
    }

    const fn backups(mut self, count: u8) -> Self {
        self.budget.backups = count;
        self
    }

    const fn fetches(mut self, count: u8) -> Self {
        self.budget.fetches = count;
        self
    }

    const fn drops(mut self, count: u8) -> Self {
        self.budget.drops = count;
        self
    }

    const fn reaching(self, reaches: &'static [Sight]) -> Self {
        Self { reaches, ..self }
    }
}

/// Merges, one of them torn, and Retains in every order.
const ONE_COPY: Scenario =
    Scenario::finished("one_copy", 1, UpTo(8)).tears(1).reaching(&[Patch, PatchServes, Discarded, Torn]);

/// Retains that each judge part of the log, by only those inodes that can be the first to have it.
const RANGES: Scenario = Scenario::finished("ranges", 1, Branching(8)).reaching(&[Patch, Discarded]);

/// Either end of a fetch changes, or loses its copy, half way.
const FETCH: Scenario =
    Scenario::finished("fetch", 2, UpTo(4)).losses(1).fetches(1).reaching(&[SourceMovesOn, Discarded]);

/// Retain can lower a floor at the source alone.
const FETCH_AFTER_FOLD: Scenario = Scenario::finished(
    "fetch_after_fold",
    2,
    Just(&[Write(0), Snapshot, Write(0), Trim(0), Snapshot, Write(0)]),
)
.tears(1)
.fetches(2)
.reaching(&[Discarded, Patch]);

/// A successor folds to another boundary than the gateway that crashed.
const WRITE_BACK: Scenario = Scenario::running("write_back", UpTo(3)).gateway_crashes(1).reaching(&[
    AheadOfSuccessor,
    Patch,
    Discarded,
]);

/// A torn merge, a crashed gateway and a lost holder, with recovery under way.
const TORN_WRITE_BACK: Scenario = Scenario::running("torn_write_back", Just(&[Write(0), Write(1)]))
    .gateway_crashes(1)
    .tears(1)
    .losses(1)
    .fetches(1)
    .reaching(&[Torn, AheadOfSuccessor, SourceMovesOn]);

/// A snapshot is written back while a holder rolls back.
const SNAPSHOT_WRITE_BACK: Scenario =
    Scenario::running("snapshot_write_back", Just(&[Write(0), Snapshot, Write(0), Write(1)]))
        .gateway_crashes(1)
        .losses(1)
        .backups(1)
        .reaching(&[AheadOfSuccessor]);

/// A holder that has answered is lost and repaired, and health is ok again, before the others answer.
const LOSS_DURING_WRITE_BACK: Scenario =
    Scenario::running("loss_during_write_back", Just(&[Write(0), Write(1)]))
        .losses(1)
        .clearings(1)
        .fetches(1);

/// Two nodes in different epochs each take the other for a home.
const CROSSED_DROPS: Scenario = Scenario::running("crossed_drops", Just(&[Write(0)]))
    .homes(&[&[0, 1, 2], &[0, 1, 3]])
    .tears(1)
    .fetches(2)
    .drops(2)
    .reaching(&[SurplusConfirmed, Torn]);

/// A home comes back rotten, and its stand-in has a good copy.
const ROTTEN_HOME: Scenario = Scenario::running("rotten_home", Just(&[Write(0)]))
    .rots(1)
    .fetches(1)
    .drops(1)
    .reaching(&[SurplusConfirmed, Torn]);

/// A stand-in is sent more while it asks whether it may drop its copy.
const DROP_DURING_WRITES: Scenario = Scenario::running("drop_during_writes", Just(&[Write(0), Write(1)]))
    .homes(&[&[0, 1, 2], &[0, 1, 3]])
    .fetches(1)
    .drops(1)
    .reaching(&[SurplusConfirmed]);

/// Two stand-ins have a patch each, and one fetches the other's.
const PATCHES: Scenario =
    Scenario::finished("patches", 2, Just(&[Write(0), Write(1), Snapshot, Write(0), Write(0)]))
        .fetches(2)
        .reaching(&[PatchServes, SourceMovesOn]);

/// Longer logs around a fetch.
const LONG_FETCH: Scenario =
    Scenario::finished("long_fetch", 2, UpTo(5)).losses(1).fetches(1).reaching(&[SourceMovesOn]);

/// Two fetches, a tear and a rollback.
const FETCH_WITH_FAULTS: Scenario =
    Scenario::finished("fetch_with_faults", 2, Just(&[Write(0), Write(1), Write(0), Write(0)]))
        .tears(1)
        .losses(1)
        .backups(1)
        .fetches(2)
        .reaching(&[SourceMovesOn, Torn]);

/// Longer logs around a gateway's crash.
const LONG_WRITE_BACK: Scenario =
    Scenario::running("long_write_back", UpTo(4)).gateway_crashes(1).reaching(&[AheadOfSuccessor]);

/// A snapshot comes and goes amid a crash, a tear and a fetch.
const SNAPSHOT_LIFE: Scenario =
    Scenario::running("snapshot_life", Just(&[Write(0), Snapshot, Write(0), Delete(2)]))
        .gateway_crashes(1)
        .tears(1)
        .fetches(1)
        .reaching(&[AheadOfSuccessor, Torn]);

/// A partition moves away and back.
const HOME_AND_BACK: Scenario = Scenario::running("home_and_back", Just(&[Write(0)]))
    .homes(&[&[0, 1, 2], &[0, 1, 3], &[0, 1, 2]])
    .tears(1)
    .losses(1)
    .fetches(1)
    .drops(3)
    .reaching(&[SurplusConfirmed]);

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    ONE_COPY,
    RANGES,
    FETCH,
    FETCH_AFTER_FOLD,
    PATCHES,
    WRITE_BACK,
    TORN_WRITE_BACK,
    SNAPSHOT_WRITE_BACK,
    LOSS_DURING_WRITE_BACK,
    CROSSED_DROPS,
    ROTTEN_HOME,
    DROP_DURING_WRITES,
];

/// Checked by the `deep` example.
pub const DEEP: &[Scenario] = &[LONG_FETCH, FETCH_WITH_FAULTS, LONG_WRITE_BACK, SNAPSHOT_LIFE, HOME_AND_BACK];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::FloorKeepsSnapshots, ONE_COPY),
    (Rule::ReplacerInheritsFloor, ONE_COPY),
    (Rule::PatchIsNoVersion, ONE_COPY),
    (Rule::ReadChecksVersion, ONE_COPY),
    (Rule::PatchServesReads, ONE_COPY),
    (Rule::PatchReadChecksGaps, ONE_COPY),
    (Rule::LaterFloorMeansGone, ONE_COPY),
    (Rule::UnwrittenChecksLaterFloors, ONE_COPY),
    (Rule::WriteBackOnThree, WRITE_BACK),
    (Rule::AnswersEndWithLoss, LOSS_DURING_WRITE_BACK),
    (Rule::RetainSparesNewerBlocks, ONE_COPY),
    (Rule::RetainSparesOlderBlocks, RANGES),
    (Rule::RemovalJudgesBirth, RANGES),
    (Rule::ChildrenInheritAncestry, RANGES),
    (Rule::FoldLowersFloor, ONE_COPY),
    (Rule::FetchGainsFirstCoverage, FETCH),
    (Rule::FetchSendsLoweredFloors, FETCH_AFTER_FOLD),
    (Rule::FetchChecksSource, FETCH),
    (Rule::FetchGainsOnlyWhatItAsked, FETCH),
    (Rule::FetchRepairsDamage, TORN_WRITE_BACK),
    (Rule::DropNeedsAllHomes, CROSSED_DROPS),
    (Rule::DropNeedsUndamaged, CROSSED_DROPS),
    (Rule::DropNeedsReading, ROTTEN_HOME),
    (Rule::DropInOneEpoch, CROSSED_DROPS),
    (Rule::DropRechecksCopy, DROP_DURING_WRITES),
];

/// Rules whose removal has done no harm, with a scenario that gives it the chance.
pub const HARMLESS: &[(Rule, Scenario)] = &[(Rule::RetainWaitsForVersion, ONE_COPY)];
