//! Which vhost-user device a disk may serve, and how that passes from one QEMU to the next.
//!
//! QEMU migrates a guest whether or not its back end is there. If it isn't, the rings may have answers out of
//! order, and pages that the node wrote are left behind. Nothing in the guest shows that. So a guest whose rings
//! are in use is served by another QEMU only on a hand-over in the disk's log. The source's node commits one after a
//! clean stop of the rings, and any later start voids it. After an arrival, the old QEMU's starts are refused.
//!
//! A guest that has reset its device arrives with unused rings, like one that boots. So the source's node also commits
//! a record before it gives data to a guest that is being copied. From then on, those too need a hand-over.
//! If it is being saved, they need one even at that node, since it may be restored there.

use serde::{Deserialize, Serialize};

use crate::Refusal;

/// What [`DeviceState::stranded_at`] means, and what helps.
pub const STRANDED_GUEST: &str = "a node was away during its migration or save, so it could arrive without pages or answers; \
                                  kill its QEMU there, detach that node, and resume the guest at its source once the \
                                  node there is running; if its source has gone, boot it after `attach --force`";

/// What [`DeviceState::silent_at`] means, and what helps.
pub const SILENT_QEMU: &str = "a QEMU has missed its node's restart, so its guest's disk hangs if that guest is running; \
                               pause the VM and resume it (`virsh suspend`, `virsh resume`)";

/// No device is given this id.
const NO_DEVICE: u64 = 0;

/// One turn of a device, from a start of its rings to their stop or a hang-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRun {
    /// Random. It lasts until the guest resets the device or leaves that QEMU.
    pub device: u64,
    /// Counts the device's starts, so that a delayed message about an earlier one changes nothing.
    pub number: u64,
}

/// Where a device whose rings have started has come from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    /// Its QEMU is new, and its rings are unused. Its guest may still have been restored while it was suspended.
    Boot,
    /// Its rings are unused, but its guest may have run before, and only been suspended.
    Reset,
    /// It has been served, and was then paused or lost its node.
    Resume,
    /// It was migrated or restored, with rings that have this digest.
    Arrival { rings: u64 },
}

/// The state in which a device stopped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Parting {
    /// Their digest.
    pub rings: u64,
    /// If not, all that the guest wrote is saved.
    pub has_lost_writes: bool,
    /// QEMU was copying the guest's memory, and has been told of all that any earlier run may have written.
    pub is_copied: bool,
}

/// Each is harmless to repeat.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum DeviceChange {
    /// Must be committed before the run is served.
    Start(DeviceRun, Origin),
    /// Must be committed before the run puts data in memory that QEMU is copying.
    /// The number tells the run's copies apart, and is higher for each.
    Copy(DeviceRun, u64),
    /// QEMU has given up that copy, and any before it, while the run went on.
    CancelCopy(DeviceRun, u64),
    /// Must be accepted before a guest with unused rings runs at a migration's destination. It displaces nobody.
    Wake,
    /// Changes nothing. It is refused if any guest that arrives may lack pages, and its source was detached without a hand-over.
    Expect,
    /// The run's requests are all answered, and QEMU knows of every page that it wrote.
    HandOver(DeviceRun, Parting),
    /// Tells the operator that this arrival has found no hand-over.
    Strand(DeviceRun),
    /// Tells the operator whether a QEMU is connected that has neither made a handshake nor started the device.
    Silence(bool),
    /// Like a hand-over, from a run that was refused. It counts only after a loss, and earns an arrival only errors.
    PassOn { run: DeviceRun, rings: u64 },
}

/// A change as it goes into the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRecord {
    pub change: DeviceChange,
    /// The node that the device is connected to.
    pub node: String,
    /// [`DeviceState::run`] when the record was made. A boot that was held up must not displace a later one.
    pub seen: Option<DeviceRun>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceState {
    served: Option<Served>,
    /// The device that an arrival has displaced, until the disk is written.
    source: Option<Served>,
    doubt: Option<Doubt>,
    /// A reservation ended while a saved state may have lacked pages, and no device has started since.
    pub may_be_restored: bool,
    /// The node at which a migrating guest will not be run or served.
    pub stranded_at: Option<String>,
    /// The node at which a QEMU has connected and said nothing.
    pub silent_at: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Served {
    run: DeviceRun,
    node: String,
    handed_over: Option<Parting>,
    /// A guest that has left with a loss is let in nowhere. This is the last run that it stopped since, and its rings.
    passed_on: Option<(DeviceRun, u64)>,
}

/// A copy of the guest may lack pages.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Doubt {
    /// The first that wrote any.
    run: DeviceRun,
    /// The number of that run's latest copy.
    copy: u64,
    /// The node that has the original, until it is detached.
    source: Option<String>,
    /// It had no destination, so the copy may turn up in a new QEMU at any node, and at any time.
    is_saved: bool,
}

impl DeviceState {
    /// The latest that was let in.
    pub fn run(&self) -> Option<DeviceRun> {
        self.served.as_ref().map(|served| served.run)
    }

    /// Whether that one is at this node.
    pub fn is_at(&self, node: &str) -> bool {
        self.served.as_ref().is_some_and(|served| served.node == node)
    }

    /// Whether a guest that comes to this node in a new QEMU, with unused rings, may lack pages.
    pub fn doubts_guest_at(&self, node: &str) -> bool {
        self.doubts_saved_guest() || self.doubts_reset_at(node)
    }

    /// Whether there may be a saved state of the VM that lacks pages.
    pub fn doubts_saved_guest(&self) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.is_saved)
    }

    /// Whether a guest that resets its device here may lack pages. At the source that is the original, which lacks none.
    fn doubts_reset_at(&self, node: &str) -> bool {
        self.doubt.as_ref().is_some_and(|doubt| doubt.source.as_deref() != Some(node))
    }

    /// No QEMU that has had a reservation's socket gets a later one through it.
    ///
    /// One that `is_replaced` by force before any device has started may have had a QEMU that can't be tethered.
    pub fn note_end_of_reservation(&mut self, is_replaced: bool) {
        self.may_be_restored = self.doubts_saved_guest() || (self.may_be_restored && !is_replaced);
        self.doubt = None;
    }

    /// The source's guest is now behind its disk.
    pub fn note_write(&mut self) {
        self.source = None;
    }

    /// The last guest remembers data that the disk no longer has, so its device may not resume.
    ///
    /// Its node and its hand-over are kept, since they keep other stale guests out.
    pub fn note_rollback(&mut self) {
        self.source = None;
        if let Some(served) = &mut self.served {
            served.run.device = NO_DEVICE;
        }
    }

    /// The disk's reservation has changed, and has parts at `nodes`.
    ///
    /// An arrival is committed before its guest runs, and its node may die in between. So detaching a destination
    /// that has written nothing gives the disk back to the source's device, unless it has passed the guest on.
    pub fn note_parts(&mut self, nodes: &[String], is_detach: bool) {
        self.stranded_at.take_if(|node| !nodes.contains(node));
        self.silent_at.take_if(|node| !nodes.contains(node));
        // The copy is given up with the destination, but outlasts the source.
        self.doubt.take_if(|doubt| !doubt.is_saved && nodes == doubt.source.as_slice());
        if let Some(doubt) = &mut self.doubt {
            doubt.source.take_if(|node| !nodes.contains(node));
        }
        let has_part = |served: &Served| nodes.contains(&served.node);
        self.source.take_if(|source| !has_part(source));
        if let Some(served) = self.served.as_ref().filter(|served| !has_part(served))
            && let Some(source) = self.source.take().filter(|_| is_detach && served.handed_over.is_none())
        {
            // Without its hand-over, which a delayed copy of the arrival would fit.
            self.served = Some(Served { handed_over: None, passed_on: None, ..source });
        }
    }

    /// Whether the record changes anything, unless it is refused.
    pub fn vet(&self, record: &DeviceRecord) -> Result<bool, Refusal> {
        let served = self.served.as_ref();
        let same_device = |run: DeviceRun| served.filter(|served| served.run.device == run.device);
        let parting = served.and_then(|served| served.handed_over);
        let passed_on = served.and_then(|served| served.passed_on);
        let is_running = |run| served.is_some_and(|served| served.run == run && parting.is_none());
        let is_doubted = self.doubts_guest_at(&record.node);
        match record.change {
            DeviceChange::Start(run, origin) => match (same_device(run), origin) {
                (Some(served), _) => Ok(run.number > served.run.number),
                (None, Origin::Resume) => Err(Refusal::DeviceReplaced),
                (None, Origin::Boot) if is_doubted => Err(Refusal::NotHandedOver),
                (None, Origin::Reset) if self.doubts_reset_at(&record.node) => Err(Refusal::NotHandedOver),
                // It may be that guest, restored into a reservation that knows of no loss. Or it has migrated
                // here, and only this refusal has its node pass it on when it leaves again.
                (None, Origin::Reset) if parting.is_some_and(|left| left.has_lost_writes) => {
                    Err(Refusal::ArrivedWithLoss)
                }
                // It is a migration's old QEMU, or a guest that was stranded here and may not have rebooted.
                (None, Origin::Reset) if served.is_some_and(|served| served.node != record.node) => {
                    Err(Refusal::DeviceReplaced)
                }
                (None, Origin::Boot | Origin::Reset) if record.seen == self.run() => Ok(true),
                (None, Origin::Boot | Origin::Reset) => Err(Refusal::Superseded),
                (None, Origin::Arrival { rings }) => match parting.filter(|left| left.rings == rings) {
                    None if passed_on.is_some_and(|(_, left)| left == rings) => Err(Refusal::ArrivedWithLoss),
                    None => Err(Refusal::NotHandedOver),
                    Some(left) if left.has_lost_writes => Err(Refusal::ArrivedWithLoss),
                    Some(_) => Ok(true),
                },
            },
            DeviceChange::Copy(run, copy) => {
                let is_news = self.doubt.as_ref().is_none_or(|doubt| doubt.run == run && doubt.copy < copy);
                Ok(is_running(run) && is_news)
            }
            // A later run's copies rely on this doubt without a record of their own.
            DeviceChange::CancelCopy(run, copy) => {
                let is_its_own =
                    self.doubt.as_ref().is_some_and(|doubt| doubt.run == run && doubt.copy <= copy);
                Ok(is_running(run) && is_its_own)
            }
            DeviceChange::Wake if is_doubted => Err(Refusal::NotHandedOver),
            DeviceChange::Wake => Ok(self.stranded_at.as_ref() == Some(&record.node)),
            DeviceChange::Expect => {
                let is_source_gone = self.doubt.as_ref().is_some_and(|doubt| doubt.source.is_none());
                if is_source_gone && parting.is_none() { Err(Refusal::NotHandedOver) } else { Ok(false) }
            }
            DeviceChange::HandOver(run, _) => Ok(is_running(run)),
            DeviceChange::PassOn { run, .. } => {
                let is_late =
                    passed_on.is_some_and(|(last, _)| last.device == run.device && last.number >= run.number);
                Ok(parting.is_some_and(|left| left.has_lost_writes) && !is_late)
            }
            DeviceChange::Strand(run) => {
                Ok(same_device(run).is_none() && self.stranded_at.as_ref() != Some(&record.node))
            }
            // The QEMU may have started its device since.
            DeviceChange::Silence(true) if record.seen != self.run() => Err(Refusal::Superseded),
            DeviceChange::Silence(is_silent) => {
                Ok(is_silent != (self.silent_at.as_ref() == Some(&record.node)))
            }
        }
    }

    /// For a record that [`Self::vet`] has found to change something.
    pub fn apply(&mut self, record: &DeviceRecord, is_migrating: bool) {
        let node = record.node.clone();
        match record.change {
            DeviceChange::Start(run, origin) => {
                self.may_be_restored = false;
                // A source whose QEMU only reconnects leaves the guest at the destination as it was.
                self.stranded_at.take_if(|stranded| origin != Origin::Resume || *stranded == node);
                self.silent_at.take_if(|silent| *silent == node);
                self.doubt.take_if(|_| matches!(origin, Origin::Arrival { .. }));
                // Only the original gets in, so a source that was detached has a part again.
                if let Some(doubt) = &mut self.doubt {
                    doubt.source.get_or_insert_with(|| node.clone());
                }
                let last = self.served.replace(Served { run, node, handed_over: None, passed_on: None });
                if last.as_ref().is_none_or(|last| last.run.device != run.device) {
                    self.source = last.filter(|_| matches!(origin, Origin::Arrival { .. }));
                }
            }
            DeviceChange::Copy(run, copy) => {
                self.doubt = Some(Doubt { run, copy, source: Some(node), is_saved: !is_migrating })
            }
            DeviceChange::CancelCopy(..) => self.doubt = None,
            DeviceChange::Wake => self.stranded_at = None,
            DeviceChange::Expect => unreachable!("it changes nothing"),
            DeviceChange::HandOver(run, parting) => {
                // Otherwise a log of pages was dropped, and the copy may have left before this run began.
                self.doubt.take_if(|doubt| doubt.run == run || parting.is_copied);
                self.served.as_mut().expect("a hand-over is vetted").handed_over = Some(parting);
            }
            DeviceChange::PassOn { run, rings } => {
                self.served.as_mut().expect("it follows a hand-over").passed_on = Some((run, rings));
            }
            DeviceChange::Strand(_) => self.stranded_at = Some(node),
            DeviceChange::Silence(is_silent) => self.silent_at = is_silent.then_some(node),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::DeviceChange::*;
    use super::*;

    const WHOLE: Parting = Parting { rings: 7, has_lost_writes: false, is_copied: false };

    fn run(device: u64, number: u64) -> DeviceRun {
        DeviceRun { device, number }
    }

    fn change(state: &mut DeviceState, node: &str, change: DeviceChange) -> Result<(), Refusal> {
        let record = DeviceRecord { change, node: node.into(), seen: state.run() };
        state.vet(&record).map(|is_news| is_news.then(|| state.apply(&record, true))).map(drop)
    }

    fn booted() -> DeviceState {
        let mut state = DeviceState::default();
        change(&mut state, "a", Start(run(1, 1), Origin::Boot)).unwrap();
        state
    }

    #[test]
    fn a_delayed_record_changes_nothing() {
        let mut state = booted();
        let late_boot = DeviceRecord { change: Start(run(9, 1), Origin::Boot), node: "b".into(), seen: None };
        assert_eq!(state.vet(&late_boot), Err(Refusal::Superseded));

        change(&mut state, "a", Start(run(1, 2), Origin::Resume)).unwrap();
        let before = state.clone();
        change(&mut state, "a", HandOver(run(1, 1), WHOLE)).unwrap();
        change(&mut state, "a", Start(run(1, 1), Origin::Boot)).unwrap();
        change(&mut state, "a", Strand(run(1, 1))).unwrap();
        assert_eq!(state, before);
    }

    #[test]
    fn a_guest_that_is_served_at_its_destination_is_no_longer_reported_as_stranded_there() {
        let mut state = booted();
        change(&mut state, "b", Strand(run(9, 0))).unwrap();
        change(&mut state, "a", Start(run(1, 2), Origin::Resume)).unwrap();
        assert_eq!(state.stranded_at.as_deref(), Some("b"), "the source has only reconnected");

        change(&mut state, "a", HandOver(run(1, 2), WHOLE)).unwrap();
        change(&mut state, "b", Start(run(2, 1), Origin::Arrival { rings: 7 })).unwrap();
        // The node has died with its tether still noted, and QEMU is slow to reconnect.
        change(&mut state, "b", Strand(run(9, 0))).unwrap();
        change(&mut state, "b", Start(run(2, 2), Origin::Resume)).unwrap();
        assert_eq!(state.stranded_at, None);
    }

    #[test]
    fn the_source_is_let_in_again_only_once_a_destination_that_wrote_nothing_is_detached() {
        fn parts(state: &mut DeviceState, nodes: &[&str], is_detach: bool) {
            state.note_parts(&nodes.iter().map(|&node| node.into()).collect::<Vec<_>>(), is_detach);
        }
        let arrival = Start(run(2, 1), Origin::Arrival { rings: 7 });
        let may_resume = |meanwhile: fn(&mut DeviceState)| {
            let mut state = booted();
            change(&mut state, "a", HandOver(run(1, 1), WHOLE)).unwrap();
            change(&mut state, "b", arrival).unwrap();
            assert_eq!(
                change(&mut state, "a", Start(run(1, 2), Origin::Resume)),
                Err(Refusal::DeviceReplaced)
            );
            meanwhile(&mut state);
            parts(&mut state, &["a"], true);
            let late_arrival = change(&mut state, "b", arrival);
            let may_resume = change(&mut state, "a", Start(run(1, 3), Origin::Resume)).is_ok();
            assert_eq!(late_arrival.is_err(), may_resume);
            may_resume
        };
        assert!(may_resume(|_| {}));
        assert!(may_resume(|state| parts(state, &["a", "b"], false)), "`migrate` may be repeated");
        assert!(!may_resume(DeviceState::note_write));
        assert!(!may_resume(|state| change(state, "b", HandOver(run(2, 1), WHOLE)).unwrap()), "it was saved");
        assert!(!may_resume(|state| parts(state, &["b"], true)), "the source had been detached");
        assert!(!may_resume(|state| parts(state, &["a"], false)), "the VM had been replaced");
    }

    #[test]
    fn unused_rings_are_doubted_from_a_read_during_a_migration_until_its_pages_are_known_to_be_sent() {
        fn parts(state: &mut DeviceState, nodes: &[&str]) {
            state.note_parts(&nodes.iter().map(|&node| node.into()).collect::<Vec<_>>(), nodes.len() < 2);
        }
        fn restart_and_stop(state: &mut DeviceState, is_copied: bool) {
            change(state, "a", Start(run(1, 2), Origin::Resume)).unwrap();
            change(state, "a", Copy(run(1, 2), 1)).unwrap();
            change(state, "a", HandOver(run(1, 2), Parting { is_copied, ..WHOLE })).unwrap();
        }
        let is_held = |node, meanwhile: fn(&mut DeviceState)| {
            let mut state = booted();
            change(&mut state, "a", Copy(run(1, 1), 1)).unwrap();
            meanwhile(&mut state);
            let wake = change(&mut state, node, Wake);
            assert_eq!(change(&mut state, node, Start(run(9, 1), Origin::Boot)), wake);
            wake == Err(Refusal::NotHandedOver)
        };
        assert!(is_held("b", |_| {}));
        assert!(is_held("b", |state| parts(state, &["a", "b"])), "`migrate` may be repeated");
        assert!(is_held("b", |state| parts(state, &["b"])), "it may wake after the source is detached");
        assert!(is_held("a", |state| [&["b"][..], &["b", "a"]].iter().for_each(|nodes| parts(state, nodes))));
        assert!(is_held("b", |state| restart_and_stop(state, false)), "the copy may have left by then");

        assert!(!is_held("a", |_| {}), "the source's VM may boot again");
        assert!(!is_held("b", |state| restart_and_stop(state, true)));
        assert!(!is_held("b", |state| parts(state, &["a"])), "the migration was called off");
        assert!(!is_held("b", |state| state.note_end_of_reservation(true)));
        assert!(!is_held("b", |state| {
            change(state, "a", HandOver(run(1, 1), WHOLE)).unwrap();
            change(state, "a", Copy(run(1, 1), 1)).unwrap();
        }));
    }

    #[test]
    fn a_cancellation_ends_only_the_doubt_of_its_own_copy() {
        let is_held = |changes: &[DeviceChange]| {
            let mut state = booted();
            change(&mut state, "a", Copy(run(1, 1), 1)).unwrap();
            changes.iter().for_each(|&it| change(&mut state, "a", it).unwrap());
            state.doubts_guest_at("b")
        };
        let (cancel, next) = (CancelCopy(run(1, 1), 1), Copy(run(1, 1), 2));
        let restart = Start(run(1, 2), Origin::Resume);
        assert!(!is_held(&[cancel]));
        assert!(!is_held(&[next, CancelCopy(run(1, 1), 2)]));
        assert!(is_held(&[cancel, next]));
        assert!(is_held(&[next, cancel]), "the cancellation was delayed");
        assert!(is_held(&[next, Copy(run(1, 1), 1), cancel]), "so was a repeat of the first record");
        assert!(is_held(&[restart, Copy(run(1, 2), 1), cancel]), "it was delayed into the next run");
        assert!(is_held(&[restart, Copy(run(1, 2), 2), CancelCopy(run(1, 2), 2)]), "a copy may have left");
    }

    #[test]
    fn a_read_during_a_save_is_doubted_in_every_new_qemu_until_its_pages_are_known_to_be_saved() {
        let mut state = booted();
        state.apply(&DeviceRecord { change: Copy(run(1, 1), 1), node: "a".into(), seen: state.run() }, false);
        let mut whole = state.clone();
        change(&mut whole, "a", HandOver(run(1, 1), WHOLE)).unwrap();
        assert_eq!(change(&mut whole, "a", Start(run(9, 1), Origin::Boot)), Ok(()));

        state.note_parts(&["a".into()], false);
        assert_eq!(change(&mut state, "a", Start(run(2, 1), Origin::Reset)), Ok(()), "the original reboots");
        for node in ["a", "b"] {
            for first in [Wake, Start(run(9, 1), Origin::Boot)] {
                assert_eq!(change(&mut state, node, first), Err(Refusal::NotHandedOver));
            }
        }
    }

    #[test]
    fn a_guest_that_may_lack_pages_is_expected_only_while_its_source_can_still_hand_it_over() {
        let mut state = booted();
        change(&mut state, "a", Copy(run(1, 1), 1)).unwrap();
        assert_eq!(change(&mut state, "b", Expect), Ok(()));

        let mut paused = state.clone();
        change(&mut paused, "a", Start(run(1, 2), Origin::Resume)).unwrap();
        change(&mut paused, "a", HandOver(run(1, 2), Parting { is_copied: false, ..WHOLE })).unwrap();
        paused.note_parts(&["b".into()], true);
        assert_eq!(change(&mut paused, "b", Expect), Ok(()), "its rings may fit");

        state.note_parts(&["b".into()], true);
        assert_eq!(change(&mut state, "b", Expect), Err(Refusal::NotHandedOver));
        change(&mut state, "a", Start(run(1, 2), Origin::Resume)).unwrap();
        assert_eq!(change(&mut state, "b", Expect), Ok(()), "the original is served again");
    }

    #[test]
    fn a_refused_run_passes_a_guest_on_only_after_a_loss_and_only_to_errors() {
        let arrive =
            |state: &mut DeviceState, rings| change(state, "c", Start(run(3, 1), Origin::Arrival { rings }));
        for has_lost_writes in [false, true] {
            let mut state = booted();
            change(&mut state, "a", HandOver(run(1, 1), Parting { has_lost_writes, ..WHOLE })).unwrap();
            change(&mut state, "b", PassOn { run: run(2, 2), rings: 9 }).unwrap();
            change(&mut state, "b", PassOn { run: run(2, 1), rings: 8 }).unwrap();
            let refusal = if has_lost_writes { Refusal::ArrivedWithLoss } else { Refusal::NotHandedOver };
            assert_eq!(arrive(&mut state, 9), Err(refusal));
            assert_eq!(arrive(&mut state, 8), Err(Refusal::NotHandedOver), "that record was delayed");

            change(&mut state, "a", Start(run(1, 2), Origin::Resume)).unwrap();
            assert_eq!(arrive(&mut state, 9), Err(Refusal::NotHandedOver));
        }
    }

    #[test]
    fn a_reset_gets_a_guest_in_only_at_the_node_that_served_the_last() {
        let mut state = booted();
        assert_eq!(change(&mut state, "b", Start(run(2, 1), Origin::Reset)), Err(Refusal::DeviceReplaced));
        change(&mut state, "a", HandOver(run(1, 1), WHOLE)).unwrap();
        change(&mut state, "b", Start(run(3, 1), Origin::Arrival { rings: 7 })).unwrap();
        assert_eq!(change(&mut state, "a", Start(run(4, 1), Origin::Reset)), Err(Refusal::DeviceReplaced));
        assert_eq!(change(&mut state, "b", Start(run(5, 1), Origin::Reset)), Ok(()));
    }
}
