//! A model's scenarios and rules, in the one shape that the tests and the `deep` example run.

use crate::check::{Report, Search};
use crate::{branches, epochs, histories, log, objects, pointers, reads, reservations, salvages, staging};

pub struct Suite<S: 'static, R: 'static> {
    /// Checked by the tests.
    pub quick: &'static [S],
    /// Too big for the tests.
    pub deep: &'static [S],
    /// Each rule, with a scenario that is unsafe without it.
    pub needed: &'static [(R, S)],
    /// Rules whose removal has done no harm, with a scenario that gives it the chance.
    pub harmless: &'static [(R, S)],
    /// The order that finds this model's counterexamples sooner.
    pub hunt: Search,
    pub name: fn(&S) -> &'static str,
    /// Explores a scenario under all the rules but one.
    pub explore: fn(S, Option<R>, Search) -> Report,
}

pub const LOG: Suite<log::scenarios::Scenario, log::Rule> = Suite {
    quick: log::scenarios::QUICK,
    deep: log::scenarios::DEEP,
    needed: log::scenarios::NEEDED,
    harmless: log::scenarios::HARMLESS,
    hunt: Search::DepthFirst,
    name: |scenario| scenario.name,
    explore: log::explore,
};

pub const BRANCHES: Suite<branches::scenarios::Scenario, branches::Rule> = Suite {
    quick: branches::scenarios::QUICK,
    deep: &[],
    needed: branches::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: branches::explore,
};

pub const HISTORIES: Suite<histories::scenarios::Scenario, histories::Rule> = Suite {
    quick: histories::scenarios::QUICK,
    deep: histories::scenarios::DEEP,
    needed: histories::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: histories::explore,
};

pub const OBJECTS: Suite<objects::scenarios::Scenario, objects::Rule> = Suite {
    quick: objects::scenarios::QUICK,
    deep: objects::scenarios::DEEP,
    needed: objects::scenarios::NEEDED,
    harmless: objects::scenarios::HARMLESS,
    hunt: Search::DepthFirst,
    name: |scenario| scenario.name,
    explore: objects::explore,
};

pub const RIVALS: Suite<epochs::rivals::Scenario, epochs::rivals::Rule> = Suite {
    quick: epochs::rivals::QUICK,
    deep: &[],
    needed: epochs::rivals::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: epochs::rivals::Scenario::name,
    explore: epochs::rivals::explore,
};

pub const GIVEN_UP: Suite<epochs::given_up::Scenario, epochs::given_up::Rule> = Suite {
    quick: epochs::given_up::QUICK,
    deep: &[],
    needed: epochs::given_up::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: epochs::given_up::Scenario::name,
    explore: epochs::given_up::explore,
};

pub const READS: Suite<reads::scenarios::Scenario, reads::Rule> = Suite {
    quick: reads::scenarios::QUICK,
    deep: reads::scenarios::DEEP,
    needed: reads::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: reads::explore,
};

pub const RESERVATIONS: Suite<reservations::Scenario, reservations::Rule> = Suite {
    quick: reservations::QUICK,
    deep: reservations::DEEP,
    needed: reservations::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: reservations::Scenario::name,
    explore: reservations::explore,
};

pub const POINTERS: Suite<pointers::scenarios::Scenario, pointers::Rule> = Suite {
    quick: pointers::scenarios::QUICK,
    deep: pointers::scenarios::DEEP,
    needed: pointers::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: pointers::explore,
};

pub const SALVAGES: Suite<salvages::scenarios::Scenario, salvages::Rule> = Suite {
    quick: salvages::scenarios::QUICK,
    deep: salvages::scenarios::DEEP,
    needed: salvages::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: salvages::explore,
};

pub const STAGING: Suite<staging::scenarios::Scenario, staging::Rule> = Suite {
    quick: staging::scenarios::QUICK,
    deep: &[],
    needed: staging::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: staging::explore,
};

pub const EPOCHS: Suite<epochs::scenarios::Scenario, epochs::Rule> = Suite {
    quick: epochs::scenarios::QUICK,
    deep: epochs::scenarios::DEEP,
    needed: epochs::scenarios::NEEDED,
    harmless: &[],
    hunt: Search::DepthFirst,
    name: |scenario| scenario.name,
    explore: epochs::explore,
};

pub const ERAS: Suite<epochs::eras::Scenario, epochs::eras::Rule> = Suite {
    quick: epochs::eras::QUICK,
    deep: epochs::eras::DEEP,
    needed: epochs::eras::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |scenario| scenario.name,
    explore: epochs::eras::explore,
};

pub const URLS: Suite<crate::urls::Scenario, crate::urls::Rule> = Suite {
    quick: crate::urls::QUICK,
    deep: &[],
    needed: crate::urls::NEEDED,
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |_| "three URLs",
    explore: crate::urls::explore,
};
