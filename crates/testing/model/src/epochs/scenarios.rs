//! The bounds within which agreement on epochs is explored.

use super::Rule;

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub name: &'static str,
    /// The voters of epochs 0 and 1, as a bit for each host.
    pub voters: [u8; 2],
    /// The epoch in which each round is run. Ballots rise in this order, but rounds interleave freely.
    pub rounds: &'static [u8],
    /// How many hosts may be lost at once. One that has been repaired no longer counts.
    pub losses: usize,
    pub reboots: bool,
    pub rollbacks: bool,
    /// Whether data directories may be emptied, and nodes removed.
    pub departures: bool,
    /// How many hosts that were removed or replaced may go on voting after the others have made up for them.
    pub retirements: usize,
    /// Whether every rollback is made by copying files, which shows. Then retired hosts may be lost at no cost.
    /// To keep that small, rollbacks and later rounds come only after the first decision.
    pub copies: bool,
    /// Whether retired hosts may be emptied at no cost, beside one rollback that doesn't show. Its order is that of `copies`.
    pub new_drives: bool,
    /// Whether an operator may say of a rebooted host that it wasn't restored. Quorums are then judged by the shipping rule.
    pub attestations: bool,
    /// Whether that word needs a margin, and so may be given of a host that was rolled back too. If not, it is waived.
    pub margin: bool,
}

const THREE: Scenario = Scenario {
    name: "three_voters",
    voters: [0b111, 0],
    rounds: &[0, 0],
    losses: 2,
    reboots: true,
    rollbacks: true,
    departures: true,
    retirements: 0,
    copies: false,
    new_drives: false,
    attestations: false,
    margin: false,
};
const FOUR: Scenario = Scenario { name: "four_voters", voters: [0b1111, 0], ..THREE };
const FIVE: Scenario = Scenario { name: "five_voters", voters: [0b11111, 0], ..THREE };
const FOUR_EMPTIED: Scenario =
    Scenario { name: "four_voters_emptied", reboots: false, rollbacks: false, ..FOUR };
const FIVE_ROLLED_BACK: Scenario = Scenario { name: "five_voters_rolled_back", departures: false, ..FIVE };
/// Beyond the promise, but every loss can be seen.
const THREE_GONE: Scenario =
    Scenario { name: "three_of_five_gone", losses: 3, reboots: false, rollbacks: false, ..FIVE };
const THREE_ROUNDS: Scenario = Scenario {
    name: "three_voters_three_rounds",
    rounds: &[0, 0, 0],
    reboots: false,
    departures: false,
    ..THREE
};
/// The new voters compete, while one of them may be rolled back to before it was seated.
const NEW_VOTERS: Scenario =
    Scenario { name: "new_voters", voters: [0b0111, 0b1110], rounds: &[0, 1, 1], reboots: false, ..THREE };
const NEW_VOTERS_ROLLED_BACK: Scenario =
    Scenario { name: "new_voters_rolled_back", departures: false, ..NEW_VOTERS };
/// A round among the old voters is still under way when the new ones decide.
const OLD_VOTERS: Scenario = Scenario { name: "old_voters", rounds: &[0, 0, 1], ..NEW_VOTERS };
const GROWTH: Scenario =
    Scenario { name: "three_voters_become_five", voters: [0b111, 0b11111], ..NEW_VOTERS_ROLLED_BACK };
const SHRINKAGE: Scenario =
    Scenario { name: "five_voters_become_three", voters: [0b11111, 0b111], departures: false, ..OLD_VOTERS };
/// Two of three voters are removed, and the one that is left may then be rolled back.
const DOWN_TO_ONE: Scenario =
    Scenario { name: "three_voters_become_one", voters: [0b111, 0b1], ..NEW_VOTERS };
/// The sole voter may be rolled back after the cluster has grown again.
const UP_FROM_ONE: Scenario = Scenario {
    name: "one_voter_becomes_three",
    voters: [0b1, 0b111],
    rounds: &[0, 0, 1],
    departures: false,
    ..THREE
};
const THREE_TWO_RETIRED: Scenario = Scenario { name: "three_voters_two_retired", retirements: 2, ..THREE };
const FOUR_TWO_RETIRED: Scenario = Scenario { name: "four_voters_two_retired", retirements: 2, ..FOUR };
const FOUR_EMPTIED_TWO_RETIRED: Scenario =
    Scenario { name: "four_voters_emptied_two_retired", retirements: 2, ..FOUR_EMPTIED };
/// Five need no operator's word unless two are gone.
const FIVE_TWO_RETIRED: Scenario =
    Scenario { name: "five_voters_two_retired", retirements: 2, reboots: false, ..FIVE };
/// A retired host starts on a backup or on an empty data directory, beside two members that do.
const FIVE_COPIED: Scenario =
    Scenario { name: "five_voters_copied", retirements: 1, copies: true, reboots: false, ..FIVE };
const FIVE_WITH_NEW_DRIVES: Scenario = Scenario {
    name: "five_voters_two_on_new_drives",
    retirements: 2,
    new_drives: true,
    reboots: false,
    ..FIVE
};
const THREE_ATTESTED: Scenario =
    Scenario { name: "three_voters_attested", attestations: true, rollbacks: false, ..THREE };
const FOUR_ATTESTED: Scenario =
    Scenario { name: "four_voters_attested", attestations: true, departures: false, ..FOUR };
const FIVE_ATTESTED: Scenario =
    Scenario { name: "five_voters_attested", attestations: true, rollbacks: false, ..FIVE_ROLLED_BACK };
const FIVE_WITH_MARGIN: Scenario = Scenario {
    name: "five_voters_one_false_word",
    attestations: true,
    margin: true,
    losses: 1,
    ..FIVE_ROLLED_BACK
};

/// One voter alone has stored the removal of the other two, and is then rolled back.
const THREE_WITH_MARGIN: Scenario = Scenario {
    name: "three_voters_two_retired_one_false_word",
    attestations: true,
    margin: true,
    ..THREE_TWO_RETIRED
};

/// Checked by the tests.
pub const QUICK: &[Scenario] = &[
    DOWN_TO_ONE,
    UP_FROM_ONE,
    THREE,
    FOUR_EMPTIED,
    FIVE_ROLLED_BACK,
    THREE_GONE,
    NEW_VOTERS_ROLLED_BACK,
    THREE_TWO_RETIRED,
    FOUR_EMPTIED_TWO_RETIRED,
    FIVE_COPIED,
    FIVE_WITH_NEW_DRIVES,
    THREE_ATTESTED,
    FIVE_ATTESTED,
    FIVE_WITH_MARGIN,
    THREE_WITH_MARGIN,
];

pub const DEEP: &[Scenario] = &[
    FOUR_ATTESTED,
    FOUR,
    FIVE,
    THREE_ROUNDS,
    NEW_VOTERS,
    OLD_VOTERS,
    GROWTH,
    SHRINKAGE,
    FOUR_TWO_RETIRED,
    FIVE_TWO_RETIRED,
    Scenario { name: "three_voters_attested_any_loss", attestations: true, ..THREE },
    Scenario { name: "five_voters_attested_rolled_back", attestations: true, losses: 1, ..FIVE_ROLLED_BACK },
];

/// Each rule, with a scenario that is safe with it and unsafe without.
pub const NEEDED: &[(Rule, Scenario)] = &[
    (Rule::SilenceExcusesNobody, FIVE_ROLLED_BACK),
    (Rule::OnlySeatedIncarnations, FIVE_ROLLED_BACK),
    (Rule::RollbackEndsIncarnation, FIVE_ROLLED_BACK),
    (Rule::ThreeEvenOfThree, THREE),
    (Rule::SoleVoterMustBeSeated, DOWN_TO_ONE),
    (Rule::SoleVoterMustBeSeated, UP_FROM_ONE),
    (Rule::FewVotersNeedConfirmation, THREE_TWO_RETIRED),
    (Rule::FewVotersNeedConfirmation, FOUR_EMPTIED_TWO_RETIRED),
    (Rule::OneOfThreeNeedsConfirmation, THREE_TWO_RETIRED),
    (Rule::ThreeCopiesNeedConfirmation, FIVE_COPIED),
    (Rule::TwoGoneNeedConfirmation, FIVE_WITH_NEW_DRIVES),
    (Rule::WordEndsWithTheIncarnation, FOUR_ATTESTED),
    (Rule::WordCoversNoCopy, FOUR_ATTESTED),
    (Rule::WordNeedsThree, THREE_ATTESTED),
    (Rule::WordNeedsAMargin, FIVE_WITH_MARGIN),
    (Rule::WordNeedsAMargin, THREE_WITH_MARGIN),
    (Rule::AtMostTwoGone, THREE_GONE),
    (Rule::OnlyProbedIncarnations, THREE),
    (Rule::VoteOnlyInOwnEpoch, THREE),
    (Rule::ProposeHighestAccepted, THREE),
];
