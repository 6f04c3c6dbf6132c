//! A writer that runs on while the other hosts are restored: `holder/src/fence.rs` and `log/src/writer/briefing.rs`.
//!
//! It has committed records that the restore undoes, and sends a change that would replace a restored block. It may
//! pause anywhere. The restore reboots the keepers, which then confirm nothing, and the holder.
//! It also offers a seat to a keeper, whose restored log its brief would replace. The install itself erases an earlier
//! branch, and a pointer or a dismissal any: `log/src/keeper/backups.rs`. The writer may send those at any time, as one
//! of 0.3.0 does, and they may take any time to arrive.
//!
//! Its node's keeper has an undone checkpoint, by which the holder's audit would free a restored block:
//! `Logs::read_mark` and `Keeper::rule_out_restore`. The holder's anchor may have missed the restore.
//!
//! While the voters wait, no epoch lists a rebooted holder. A writer may then ask it for its incarnation, and name that.
//!
//! A survivor of 0.3.0 is confirmed in no epoch, and its keeper asks the others only once. So the holder must ask them
//! itself: `holder/src/older_writers.rs`.

use stateright::{Model, Property};

use crate::check::{Narrate, Report, Search, check};
use crate::suite::Suite;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rule {
    /// A change names an epoch that the writer had before it was last confirmed.
    ConfirmInEachEpoch,
    /// A holder takes no change until an epoch lists its incarnation.
    RefuseWhileUnlisted,
    /// Nor then any that names an earlier epoch.
    RefuseEarlierEpochs,
    /// An unlisted holder takes a change that names its incarnation, and no earlier one.
    NamePresentIncarnation,
    /// A writer names one only if it has been confirmed since it heard of it.
    ConfirmAfterAsking,
    /// A newcomer is briefed only once the old seats have stored the move.
    BriefAfterOldSet,
    /// A keeper that has rebooted erases its log only once the writer's old seats have answered.
    HearOldSetBeforeErasing,
    /// It asks them itself. The writer's own confirmation may be from before the restore.
    KeeperAsks,
    /// A holder that no epoch lists believes a checkpoint only if the log's other keepers answer as their seats.
    UnlistedHolderAsks,
    /// A keeper gives one out only if they have answered it in its present era.
    KeeperAsksInEachEra,
    /// While the format admits 0.3.0, a listed holder too believes a checkpoint only if they answer.
    HolderAsksInOlderFormat,
    /// It takes a change from a writer of 0.3.0 only if they have answered it since its start.
    HolderAsksForOlderWriter,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Survivor {
    Current,
    Older,
}

pub const SUITE: Suite<Survivor, Rule> = Suite {
    quick: &[Survivor::Current, Survivor::Older],
    deep: &[],
    needed: &[
        (Rule::ConfirmInEachEpoch, Survivor::Current),
        (Rule::RefuseWhileUnlisted, Survivor::Current),
        (Rule::RefuseEarlierEpochs, Survivor::Current),
        (Rule::NamePresentIncarnation, Survivor::Current),
        (Rule::ConfirmAfterAsking, Survivor::Current),
        (Rule::BriefAfterOldSet, Survivor::Current),
        (Rule::HearOldSetBeforeErasing, Survivor::Current),
        (Rule::KeeperAsks, Survivor::Current),
        (Rule::UnlistedHolderAsks, Survivor::Current),
        (Rule::KeeperAsksInEachEra, Survivor::Current),
        (Rule::HolderAsksInOlderFormat, Survivor::Older),
        (Rule::HolderAsksForOlderWriter, Survivor::Older),
    ],
    harmless: &[],
    hunt: Search::BreadthFirst,
    name: |survivor| match survivor {
        Survivor::Current => "late writers",
        Survivor::Older => "late writers of 0.3.0",
    },
    explore,
};

const EPOCHS: u8 = 4;

fn explore(survivor: Survivor, without: Option<Rule>, search: Search) -> Report {
    check(LateWriters { is_older: survivor == Survivor::Older, without }, search)
}

struct LateWriters {
    is_older: bool,
    without: Option<Rule>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct State {
    newest_epoch: u8,
    writer_s_epoch: u8,
    confirmed_in: Option<u8>,
    /// A bit for each epoch that some change on its way names.
    in_flight: u8,
    /// Which of the holder's incarnations the writer has heard of, and whether it has been confirmed since.
    heard_of: Option<(Named, bool)>,
    /// Whether a change that names such a one is on its way.
    names_present: bool,
    names_earlier: bool,
    is_stored_while_unlisted: bool,
    is_restored: bool,
    has_rebooted: bool,
    /// The first epoch that has the holder's present incarnation.
    listed_in: Option<u8>,
    is_stored_after_reboot: bool,
    is_overwritten: bool,
    /// A newcomer has answered an install, as a seat that it still is.
    has_newcomer: bool,
    /// The old seats have stored a roster that names it.
    is_move_stored: bool,
    /// The keeper has gone back, alone or with the others, and has had no seat since.
    has_old_log: bool,
    /// The old seats have answered it since it last started. That is only in its memory.
    has_heard_old_set: bool,
    has_erased_stray: bool,
    /// The epoch that first lists a host after the restore begins an era.
    era_begins_in: Option<u8>,
    /// The other keepers have answered the survivor's, and whether that was in that era.
    has_heard_peers_in_new_era: Option<bool>,
    has_freed_after_reboot: bool,
    /// The keepers have answered the holder since it last started.
    has_holder_heard: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Named {
    Present,
    Earlier,
}

impl State {
    fn reboot_holder(&mut self) {
        (self.listed_in, self.has_holder_heard) = (None, false);
        self.heard_of = self.heard_of.map(|(_, is_confirmed)| (Named::Earlier, is_confirmed));
        self.names_earlier |= std::mem::take(&mut self.names_present);
    }

    fn is_writer_in_new_era(&self) -> bool {
        self.era_begins_in.is_some_and(|first| self.writer_s_epoch >= first)
    }

    fn take_keeper_back(&mut self) {
        (self.has_old_log, self.has_newcomer, self.has_heard_old_set) = (true, false, false);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    NextEpoch,
    List,
    Learn,
    Confirm,
    Send,
    Arrive(u8),
    AskIfUnlisted,
    SendNaming,
    ArriveNaming(Named),
    Install,
    StoreMove,
    Brief,
    /// Only the keeper does, and nothing is undone.
    GoBack,
    /// The keeper asks the old seats, and a quorum answers.
    HearOldSet,
    Erase,
    /// The survivor's keeper asks the others, and enough of them answer.
    HearPeers,
    /// The same for the holder.
    HolderHears,
    /// The holder reads the survivor's checkpoint, and frees what that doesn't name.
    Audit,
    /// Only the holder does, and nothing is undone.
    Reboot,
    Restore,
}

impl LateWriters {
    /// `None` if the rule is kept, and forbids the step.
    fn require(&self, rule: Rule, holds: bool) -> Option<()> {
        (holds || self.without == Some(rule)).then_some(())
    }
}

impl Model for LateWriters {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { listed_in: Some(0), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Learn, Action::Send, Action::Reboot, Action::Restore]);
        actions.push(if state.has_newcomer { Action::Brief } else { Action::Install });
        actions.extend((state.has_newcomer && !state.is_restored).then_some(Action::StoreMove));
        actions.push(if state.has_old_log { Action::Erase } else { Action::GoBack });
        actions.extend((state.has_old_log && !state.is_restored).then_some(Action::HearOldSet));
        if state.newest_epoch < EPOCHS {
            actions.push(Action::NextEpoch);
            actions.extend(state.listed_in.is_none().then_some(Action::List));
        }
        actions.extend([Action::Confirm, Action::HearPeers].into_iter().filter(|_| !state.is_restored));
        actions.extend((self.is_older && !state.is_restored).then_some(Action::HolderHears));
        actions.push(Action::Audit);
        actions.extend((!self.is_older && state.listed_in.is_none()).then_some(Action::AskIfUnlisted));
        actions.push(Action::SendNaming);
        actions.extend(state.names_present.then_some(Action::ArriveNaming(Named::Present)));
        actions.extend(state.names_earlier.then_some(Action::ArriveNaming(Named::Earlier)));
        actions.extend((0..=EPOCHS).filter(|epoch| state.in_flight >> epoch & 1 == 1).map(Action::Arrive));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let mut state = *before;
        match action {
            Action::NextEpoch => state.newest_epoch += 1,
            Action::List => {
                state.newest_epoch += 1;
                state.listed_in = Some(state.newest_epoch);
                state.era_begins_in = state.era_begins_in.or(state.listed_in.filter(|_| state.is_restored));
            }
            Action::Learn => state.writer_s_epoch = state.newest_epoch,
            Action::Confirm => {
                state.confirmed_in = Some(state.writer_s_epoch);
                state.heard_of = state.heard_of.map(|(named, _)| (named, true));
            }
            Action::AskIfUnlisted => state.heard_of = Some((Named::Present, false)),
            Action::SendNaming => {
                let (named, is_confirmed) = state.heard_of?;
                self.require(Rule::ConfirmAfterAsking, is_confirmed)?;
                // A listed holder judges it as it does any other.
                state.in_flight |= 1 << state.confirmed_in.filter(|&it| it == state.writer_s_epoch)?;
                state.names_present |= named == Named::Present;
                state.names_earlier |= named == Named::Earlier;
            }
            Action::ArriveNaming(named) => {
                self.require(Rule::NamePresentIncarnation, named == Named::Present)?;
                state.is_overwritten |= state.is_restored;
                state.is_stored_while_unlisted |= state.listed_in.is_none();
            }
            Action::Send => {
                let is_confirmed = state.confirmed_in == Some(state.writer_s_epoch);
                self.require(Rule::ConfirmInEachEpoch, is_confirmed || self.is_older)?;
                state.in_flight |= 1 << state.writer_s_epoch;
            }
            Action::HolderHears => state.has_holder_heard = true,
            Action::Arrive(epoch) => {
                self.require(Rule::HolderAsksForOlderWriter, state.has_holder_heard || !self.is_older)?;
                match state.listed_in {
                    None => self.require(Rule::RefuseWhileUnlisted, false)?,
                    Some(listed_in) => self.require(Rule::RefuseEarlierEpochs, epoch >= listed_in)?,
                }
                state.is_overwritten |= state.is_restored;
                state.is_stored_after_reboot |= state.has_rebooted;
            }
            Action::Install => (state.has_newcomer, state.is_move_stored) = (true, false),
            Action::StoreMove => state.is_move_stored = true,
            Action::Brief => {
                self.require(Rule::BriefAfterOldSet, state.is_move_stored)?;
                state.is_overwritten |= state.is_restored;
            }
            Action::Reboot => {
                state.has_rebooted = true;
                state.reboot_holder();
            }
            Action::GoBack => state.take_keeper_back(),
            Action::HearOldSet => state.has_heard_old_set = true,
            Action::Erase => {
                let takes_writer_s_word =
                    self.without == Some(Rule::KeeperAsks) && state.confirmed_in.is_some();
                self.require(Rule::HearOldSetBeforeErasing, state.has_heard_old_set || takes_writer_s_word)?;
                state.has_old_log = false;
                state.is_overwritten |= state.is_restored;
                state.has_erased_stray |= !state.is_restored;
            }
            Action::HearPeers => state.has_heard_peers_in_new_era = Some(state.is_writer_in_new_era()),
            Action::Audit => {
                // A call waits until its receiver has the caller's era.
                (state.era_begins_in.is_none() || state.is_writer_in_new_era()).then_some(())?;
                self.require(Rule::UnlistedHolderAsks, state.listed_in.is_some() || !state.is_restored)?;
                let is_of_this_era = state.has_heard_peers_in_new_era? == state.is_writer_in_new_era();
                self.require(Rule::KeeperAsksInEachEra, is_of_this_era || self.is_older)?;
                self.require(Rule::HolderAsksInOlderFormat, !(self.is_older && state.is_restored))?;
                state.is_overwritten |= state.is_restored;
                state.has_freed_after_reboot |= state.has_rebooted;
            }
            Action::Restore => {
                state.is_restored = true;
                state.reboot_holder();
                state.take_keeper_back();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no restored block is replaced", |_, state: &State| !state.is_overwritten),
            Property::sometimes("a rebooted holder takes write-back", |_, state: &State| {
                state.is_stored_after_reboot
            }),
            Property::sometimes("it does so before an epoch lists it", |model: &Self, state: &State| {
                model.is_older || state.is_stored_while_unlisted
            }),
            Property::sometimes("a rebooted holder frees garbage", |_, state: &State| {
                state.has_freed_after_reboot
            }),
            Property::sometimes("a keeper that went back alone is seated", |_, state: &State| {
                state.has_erased_stray
            }),
        ]
    }
}

impl Narrate for LateWriters {
    fn setting(&self, _: &State) -> String {
        "a writer has committed records to write back".into()
    }

    fn step(&self, _: &State, action: &Action) -> String {
        format!("{action:?}")
    }
}
