//! What is left of that format's vhost-user devices, which the node served itself and the log kept track of.
//!
//! Most of these types are here only so that their bytes can be read past.

use serde::{Deserialize, Serialize};

/// A device's id, and the count of its starts.
type Run = (u64, u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct OldDevices {
    /// A guest has had the disk over vhost-user.
    has_served: bool,
    /// This run gave data to a guest that was being saved, and the saved state may lack that.
    doubted_save: Option<Run>,
}

/// That format began with an `Option<Served>`, whose tag the first two variants have.
#[derive(Serialize, Deserialize)]
enum Stored {
    V9Unserved(Rest),
    V9Served(Served, Rest),
    V10 { has_served: bool, doubted_save: Option<Run> },
}

#[derive(Serialize, Deserialize)]
struct Rest {
    source: Option<Served>,
    doubt: Option<Doubt>,
    may_be_restored: bool,
    stranded_at: Option<String>,
    silent_at: Option<String>,
}

#[derive(Serialize, Deserialize)]
struct Served {
    run: Run,
    node: String,
    handed_over: Option<Parting>,
    passed_on: Option<(Run, u64)>,
}

#[derive(Serialize, Deserialize)]
struct Doubt {
    run: Run,
    copy: u64,
    source: Option<String>,
    is_saved: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Parting {
    rings: u64,
    has_lost_writes: bool,
    is_copied: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DeviceRecordV9 {
    change: Change,
    node: String,
    seen: Option<Run>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Change {
    Start(Run, Origin),
    Copy(Run, u64),
    CancelCopy(Run, u64),
    Wake,
    Expect,
    HandOver(Run, Parting),
    Strand(Run),
    Silence(bool),
    PassOn(Run, u64),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Origin {
    Boot,
    Reset,
    Resume,
    Arrival { rings: u64 },
}

impl From<Stored> for OldDevices {
    fn from(stored: Stored) -> Self {
        let (has_served, rest) = match stored {
            Stored::V9Unserved(rest) => (false, rest),
            Stored::V9Served(_, rest) => (true, rest),
            Stored::V10 { has_served, doubted_save } => return Self { has_served, doubted_save },
        };
        Self { has_served, doubted_save: rest.doubt.filter(|doubt| doubt.is_saved).map(|doubt| doubt.run) }
    }
}

impl From<OldDevices> for Stored {
    fn from(OldDevices { has_served, doubted_save }: OldDevices) -> Self {
        Self::V10 { has_served, doubted_save }
    }
}

impl DeviceRecordV9 {
    pub(super) fn is_start(&self) -> bool {
        matches!(self.change, Change::Start(..))
    }
}

impl OldDevices {
    /// See [`kelpie_node_api::Volume::keeps_old_serial`].
    pub fn has_served(&self) -> bool {
        self.has_served
    }

    /// Whether there may be a saved state of the VM that lacks pages.
    pub(super) fn doubts_saved_guest(&self) -> bool {
        self.doubted_save.is_some()
    }

    pub(in crate::reservation) fn note_end_of_reservation(&mut self) {
        self.doubted_save = None;
    }

    pub(super) fn apply(&mut self, record: &DeviceRecordV9, is_migrating: bool) {
        self.has_served |= record.is_start();
        match record.change {
            Change::Copy(run, _) => self.doubted_save = (!is_migrating).then_some(run),
            Change::Start(_, Origin::Arrival { .. }) | Change::CancelCopy(..) => self.doubted_save = None,
            Change::HandOver(run, parting) => {
                self.doubted_save.take_if(|doubted| *doubted == run || parting.is_copied);
            }
            _ => {}
        }
    }
}
