//! A guest's use of a disk through this node, which outlives its sessions.

use std::cell::{Cell, RefCell};

use ::slab::Slab;
use kelpie_env::{Instant, Rt};
use kelpie_types::DiskId;

use crate::Gateway;
use crate::io::meter::{Meter, PackedLedger};
use crate::state::AwaitedWrite;

/// The log has changes in the order of their serials. The gaps are for trims that pass withheld writes.
const SERIAL_STEP: u64 = 1 << 16;

pub(crate) struct Attachment {
    pub id: u64,
    pub name: String,
    pub fenced: Cell<bool>,
    /// When another node last told it, to its surprise, that it had lost the log.
    pub surprised_at: Cell<Option<Instant>>,
    pub clients: Cell<usize>,
    /// The writes that are waiting for their records to commit.
    pub awaited_writes: RefCell<Slab<AwaitedWrite>>,
    /// Changes up to this serial had been saved when it was last resumed, and so may have been answered or shown.
    pub saved_serial: Cell<u64>,
    /// The serial of the last change that the log kept, once a later attachment of the same VM has found that out.
    pub last_survivor: Cell<Option<u64>>,
    serial: Cell<u64>,
    pub meter: Meter,
}

/// One that has no request under way, on its way to another thread.
pub(crate) struct PackedAttachment {
    id: u64,
    name: String,
    surprised_at: Option<Instant>,
    saved_serial: u64,
    serial: u64,
    ledger: PackedLedger,
}

impl PackedAttachment {
    pub fn unpack(self, gateway: &Gateway, disk: DiskId) -> Attachment {
        Attachment {
            id: self.id,
            name: self.name,
            fenced: Cell::new(false),
            surprised_at: Cell::new(self.surprised_at),
            clients: Cell::new(0),
            awaited_writes: RefCell::default(),
            saved_serial: Cell::new(self.saved_serial),
            last_survivor: Cell::new(None),
            serial: Cell::new(self.serial),
            meter: self.ledger.unpack(gateway.rt(), &gateway.ledgers, disk),
        }
    }
}

impl Attachment {
    pub fn new(rt: &Rt, name: &str) -> Self {
        Self {
            id: rt.random(),
            name: name.into(),
            fenced: Cell::new(false),
            surprised_at: Cell::new(None),
            clients: Cell::new(0),
            awaited_writes: RefCell::default(),
            saved_serial: Cell::new(0),
            last_survivor: Cell::new(None),
            serial: Cell::new(0),
            meter: Meter::new(rt),
        }
    }

    pub fn pack(&self) -> PackedAttachment {
        assert!(!self.awaits_writes(), "no write is under way");
        PackedAttachment {
            id: self.id,
            name: self.name.clone(),
            surprised_at: self.surprised_at.get(),
            saved_serial: self.saved_serial.get(),
            serial: self.serial.get(),
            ledger: self.meter.pack(),
        }
    }

    pub fn has_client(&self) -> bool {
        self.clients.get() > 0
    }

    pub fn awaits_writes(&self) -> bool {
        !self.awaited_writes.borrow().is_empty()
    }

    /// For a record that is appended at once, and passes no withheld write.
    pub fn next_serial(&self) -> u64 {
        self.serial.update(|serial| serial + SERIAL_STEP);
        self.serial.get()
    }
}
