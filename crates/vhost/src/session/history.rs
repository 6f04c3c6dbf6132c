//! Where a guest whose rings start has come from, and what may have become of its earlier writes.
//!
//! | The mark                | The rings | So the guest                 | And is served                       |
//! |-------------------------|-----------|------------------------------|-------------------------------------|
//! | admitted                | any       | was paused, or lost its node | unless another has been since       |
//! | blank                   | used      | was migrated or restored     | on a hand-over of exactly its rings |
//! | blank, in a new QEMU    | unused    | is booting, or has woken     | unless writes were lost             |
//! | blank, in any other     | unused    | has rebooted, or woken       | the same, and only at the same node |
//!
//! Unused rings need a hand-over too, if their guest was given data while it migrated: see [`crate::copying`].
//!
//! A guest must never carry on without writes that were answered and then lost. A disk that is opened by
//! name caches none. A reservation remembers a loss itself, even through a migration.
//! But it has to assume one after every crash of its node, unless the session vouches for the guest.
//! It does so only in the first row. A guest that was saved while it was suspended is restored with unused rings,
//! and its QEMU sends just what one that boots a guest does. So only an operator can say that a guest is new.

use kelpie_front::{Exports, Origin, is_reserved};
use tokio::time::Instant;

use super::Session;
use crate::attachment::{Application, Earlier};
use crate::mark::{Mark, Standing, Writes, random};
use crate::moving::Moving;
use crate::ring::Ring;

#[derive(Default)]
pub(super) struct History {
    pub has_started_rings: bool,
    /// QEMU has only just made the device, and no guest has used it yet.
    is_new_qemu: bool,
    /// Since the rings last started, they have been judged to be unused.
    is_taken_for_unused: bool,
    /// QEMU has yet to say that it has started the last ring.
    is_starting: bool,
}

impl History {
    /// A QEMU that was freed from its tether had yet to start its device, and is as new as it was then.
    pub fn new(was_freed: bool) -> Self {
        Self { is_new_qemu: was_freed, ..Self::default() }
    }

    /// QEMU asks for the size before it starts a ring only when it makes the device, and not when it reconnects.
    pub fn note_question_of_size(&mut self) {
        self.is_new_qemu |= !self.has_started_rings;
    }
}

impl<E: Exports> Session<E> {
    /// QEMU brings a blank mark when the guest resets the device, which Linux also does to suspend.
    pub(super) fn keep_mark(&mut self, mark: Mark) {
        // It has never been served, so it isn't a QEMU that another has replaced.
        self.history.is_new_qemu |= matches!(self.mark.standing(), Standing::New | Standing::Booted);
        self.unsaved.keep_in(mark.clone());
        self.mark = mark;
        // This session has been serving the guest, so it knows what to put there.
        if self.attachment.volume().is_some() {
            self.unsaved.publish();
        }
    }

    /// Comes before [`Self::note_started`] for the first ring.
    pub(super) fn begin_run(&mut self) {
        self.handover = None;
        self.stopped_rings = 0;
        (self.history.has_started_rings, self.history.is_taken_for_unused) = (true, false);
        self.mark.begin_run();
        self.renew_copying();
        match self.mark.standing() {
            Standing::Blank | Standing::New => {
                if self.history.is_new_qemu {
                    self.mark.set_standing(Standing::New);
                }
                self.attachment.defer();
            }
            Standing::Booted => self.apply(Origin::Boot),
            Standing::Reset => self.apply(Origin::Reset),
            Standing::Admitted => self.apply(Origin::Resume),
        }
    }

    /// Nothing says which ring is the last to start. So each that has been used renews an arrival's application.
    pub(super) fn note_started(&mut self, index: usize) {
        if !self.rings[index].has_been_used(&self.memory.borrow()) {
            return;
        }
        if std::mem::take(&mut self.history.is_taken_for_unused) {
            self.mark.renew_device();
            self.mark.set_standing(Standing::Blank);
        }
        if self.is_undecided() {
            self.mark.set_standing(Standing::Blank);
            let memory = self.memory.borrow();
            let digests = self.rings.iter().enumerate().map(|(index, ring)| ring.digest(&memory, index));
            let rings = digests.fold(0, u64::wrapping_add);
            drop(memory);
            self.apply(Origin::Arrival { rings });
        } else {
            // A copy of the guest may have left while its node was away, and must not fit a later hand-over.
            self.rings[index].stamp(&self.memory.borrow(), random() as u32);
        }
    }

    /// While this is so, the rings may hold requests that have been answered, so not even an error is safe.
    pub(super) fn is_undecided(&self) -> bool {
        matches!(self.mark.standing(), Standing::Blank | Standing::New)
    }

    /// The guest has come from another QEMU, and isn't known to have all its pages.
    pub(super) fn is_awaiting_hand_over(&self) -> bool {
        self.is_undecided() && self.rings.iter().any(|ring| ring.has_been_used(&self.memory.borrow()))
    }

    /// Whether the guest is leaving, or the device may be about to start: the guest is awaited, or is rebooting.
    /// A guest that has left or arrived is seen through by its hand-over or its application.
    pub(super) fn is_moving(&self) -> bool {
        let is_logging = self.memory.borrow().logging;
        if self.rings.iter().any(Ring::is_started) {
            is_logging || self.history.is_starting
        } else {
            !is_logging && (self.history.is_new_qemu || self.history.has_started_rings)
        }
    }

    /// A QEMU that asks for the status does so before it starts the first ring, and again after the last.
    pub(super) fn note_question_of_status(&mut self) {
        self.history.is_starting = !self.rings.iter().any(Ring::is_started);
    }

    /// A guest may arrive with a request in an unused ring, while a used one has yet to start. If its QEMU doesn't
    /// say when all have started, [`Self::note_started`] has to take the judgement back.
    pub(super) fn apply_if_booting(&mut self) {
        if self.history.is_starting || self.is_kept_from_waking() {
            return;
        }
        let now = Instant::now();
        self.rings.iter_mut().for_each(|ring| ring.note_queue(&self.memory.borrow(), now));
        if self.rings.iter().filter_map(Ring::queued_since).next().is_none() {
            return;
        }
        self.history.is_taken_for_unused = true;
        if self.mark.standing() == Standing::New {
            self.mark.set_standing(Standing::Booted);
            self.apply(Origin::Boot);
        } else {
            self.mark.set_standing(Standing::Reset);
            self.apply(Origin::Reset);
        }
    }

    fn apply(&mut self, origin: Origin) {
        self.history.is_new_qemu = false;
        let earlier = if !is_reserved(&self.target.export) {
            Earlier::Unknown
        } else if self.unsaved.marked() == Writes::Saved {
            // Any loss is this guest's own only if the log still names its device.
            if origin == Origin::Resume { Earlier::Flushed } else { Earlier::Unknown }
        } else {
            self.unsaved.doubt();
            Earlier::Unknown
        };
        self.attachment.open(self.application(origin, earlier));
    }

    pub(super) fn application(&self, origin: Origin, earlier: Earlier) -> Application<E> {
        let (exports, target, mark) = (self.exports.clone(), self.target.clone(), self.mark.clone());
        let moving = matches!(origin, Origin::Arrival { .. }).then(Moving::begin).into();
        Application { exports, target, mark, origin, earlier, moving }
    }
}
