//! A node that runs on without the drive of its data folder: "When the log device fails" in `docs/drives.md`.
//!
//! Three hosts keep one write. Each has a log device, with its identity, its epoch and its logs, and drives whose stores
//! name the era that they were last written in. Two devices may die, and any may hang. An operator may put an empty
//! device in the place of any that is out of service, since nothing shows whether the old one is dead.

use kelpie_types::COPIES;
use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A keeper whose device is out of service acknowledges nothing, although it has the record in memory.
    NoAnswerFromMemory,
    /// Nor does it tell a takeover that it has nothing.
    SilentToTakeovers,
    /// The node acts in an era that it hasn't stored only once its drives are out of service too.
    DrivesStopFirst,
    /// A third host's folder isn't replaced before a repair.
    NoThirdReplacement,
}

pub const SUITE: Suite<(), Rule> = Suite {
    quick: &[()],
    deep: &[],
    needed: &[
        (Rule::NoAnswerFromMemory, ()),
        (Rule::SilentToTakeovers, ()),
        (Rule::DrivesStopFirst, ()),
        (Rule::NoThirdReplacement, ()),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |()| "log devices",
    explore,
};

fn explore((): (), without: Option<Rule>, search: Search) -> Report {
    check(LogDevices { without }, search)
}

struct LogDevices {
    without: Option<Rule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Device {
    #[default]
    Sound,
    Hung,
    Dead,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Host {
    device: Device,
    /// The process has stopped its keeper and its votes, and is only a gateway.
    is_folder_aside: bool,
    are_drives_aside: bool,
    is_replaced: bool,
    has_write: bool,
    has_acknowledged: bool,
    /// Whether each of these has the new era.
    folder_has_era: bool,
    view_has_era: bool,
    stores_have_era: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    hosts: [Host; COPIES],
    deaths: usize,
    /// A takeover has gone on without the write, after it was saved.
    is_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Hang,
    Die,
    /// The device answers again. If its folder was set aside, the node starts again on it.
    Recover,
    SetDrivesAside,
    SetFolderAside,
    Replace,
    Append,
    StoreEra,
    TakeEraOn,
    WriteObject,
    TakeOver,
}

impl LogDevices {
    /// `None` if the rule is kept, and forbids the step.
    fn require(&self, rule: Rule, holds: bool) -> Option<()> {
        (holds || self.without == Some(rule)).then_some(())
    }

    /// What the host tells a takeover: whether it has the write, or nothing if it is silent.
    fn answer(&self, host: &Host) -> Option<bool> {
        match host.is_folder_aside {
            true => self.require(Rule::SilentToTakeovers, false).map(|()| false),
            false => (host.device == Device::Sound).then_some(host.has_write),
        }
    }
}

impl Model for LogDevices {
    type State = State;
    type Action = (usize, Action);

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<(usize, Action)>) {
        use Action::*;
        let of_a_host = [
            Hang,
            Die,
            Recover,
            SetDrivesAside,
            SetFolderAside,
            Replace,
            Append,
            StoreEra,
            TakeEraOn,
            WriteObject,
        ];
        actions.extend((0..COPIES).flat_map(|host| of_a_host.map(|action| (host, action))));
        actions.push((0, TakeOver));
    }

    fn next_state(&self, before: &State, (index, action): (usize, Action)) -> Option<State> {
        let mut state = *before;
        let host = &mut state.hosts[index];
        let can_store = host.device == Device::Sound && !host.is_folder_aside;
        // One host is enough to show what eras do, and the rest would only multiply the states.
        let has_eras = index == 0;
        match action {
            Action::Hang if host.device == Device::Sound => host.device = Device::Hung,
            Action::Die if host.device != Device::Dead && before.deaths < COPIES - 1 => {
                (host.device, host.has_write) = (Device::Dead, false);
                state.deaths += 1;
            }
            Action::Recover if host.device == Device::Hung => {
                (host.device, host.is_folder_aside, host.are_drives_aside) = (Device::Sound, false, false);
                host.view_has_era = host.folder_has_era;
            }
            Action::SetDrivesAside if host.device != Device::Sound => host.are_drives_aside = true,
            Action::SetFolderAside if host.device != Device::Sound => {
                self.require(Rule::DrivesStopFirst, host.are_drives_aside)?;
                host.is_folder_aside = true;
            }
            Action::Replace if host.device != Device::Sound => {
                let others =
                    before.hosts.iter().enumerate().filter(|&(at, it)| at != index && it.is_replaced);
                self.require(Rule::NoThirdReplacement, others.count() < COPIES - 1)?;
                // It stores the cluster's epoch before it opens its drives.
                let Host { has_acknowledged, stores_have_era, .. } = *host;
                let joined = Host { is_replaced: true, folder_has_era: has_eras, ..Host::default() };
                *host = Host { has_acknowledged, stores_have_era, ..joined };
            }
            Action::Append if !host.has_acknowledged => {
                self.require(Rule::NoAnswerFromMemory, can_store)?;
                (host.has_write, host.has_acknowledged) = (can_store, true);
            }
            Action::StoreEra if has_eras && can_store => host.folder_has_era = true,
            Action::TakeEraOn if has_eras && (host.folder_has_era || host.is_folder_aside) => {
                host.view_has_era = true;
            }
            Action::WriteObject if !host.are_drives_aside => host.stores_have_era |= host.view_has_era,
            Action::TakeOver => {
                let is_saved = before.hosts.iter().all(|it| it.has_acknowledged);
                state.is_lost |= is_saved && before.hosts.iter().all(|it| self.answer(it) == Some(false));
            }
            _ => return None,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no takeover goes on without a saved write", |_, it: &State| !it.is_lost),
            Property::always("no store names an era that its folder lacks", |_, it: &State| {
                it.hosts.iter().all(|host| host.folder_has_era || !host.stores_have_era)
            }),
            Property::sometimes("a gateway serves in an era that it can't store", |_, it: &State| {
                it.hosts.iter().any(|host| host.view_has_era && !host.folder_has_era)
            }),
            Property::sometimes("the last copy waits on a hung device", |_, it: &State| {
                let waits = |host: &Host| host.has_write && host.is_folder_aside;
                it.hosts.iter().any(waits) && it.hosts.iter().filter(|host| host.is_replaced).count() == 2
            }),
        ]
    }
}

impl Narrate for LogDevices {
    fn setting(&self, _: &State) -> String {
        "three hosts have sound log devices".into()
    }

    fn step(&self, _: &State, (host, action): &(usize, Action)) -> String {
        format!("host {host}: {action:?}")
    }
}
