//! Keeping a mirror's snapshot for as long as somebody has it open.
//!
//! Every transfer deletes the copy before it, and any node reads a snapshot without the disk's writer. So a mirror's
//! readers keep telling the writer of themselves, and it refuses to delete what they have. Timers will do for that: a
//! reader that is forgotten gets errors, as of any deleted snapshot, and never wrong bytes.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::rc::Rc;

use kelpie_env::Instant;
use kelpie_inode::Action;
use kelpie_node_api::Refusal;
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, LogId, NodeId, Position};
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;

use crate::session::Session;
use crate::{Gateway, timeouts};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct NoteReader {
    pub disk: DiskId,
    snapshot: Position,
    reader: u64,
    is_open: bool,
}

impl Call for NoteReader {
    const KIND: Kind = Kind::NoteReader;
    /// It may take a log over.
    const HANDLING: Handling = Handling::Long;
    /// `None` sends the caller to look for the writer again.
    type Reply = Option<()>;
}

/// A reader's claim to a snapshot, which ends when this is dropped.
pub(crate) struct Lease {
    _held: oneshot::Sender<Infallible>,
}

/// The readers that a writer has heard of.
#[derive(Default)]
pub(crate) struct Readers(RefCell<BTreeMap<u64, Reader>>);

struct Reader {
    snapshot: Position,
    node: NodeId,
    expires: Instant,
}

impl Gateway {
    /// For a snapshot of a mirror. It returns once the writer has heard, or can't be reached.
    pub(crate) async fn lease(&self, disk: DiskId, snapshot: Position, deadline: Instant) -> Lease {
        let (rt, logs, (held, mut dropped)) = (self.rt().clone(), self.logs.clone(), oneshot::channel());
        let mut note = NoteReader { disk, snapshot, reader: rt.random(), is_open: true };
        let _ = logs.call_owner(disk.into(), &note, deadline).await;
        self.rt().spawn(async move {
            while note.is_open {
                note.is_open = rt.timeout(timeouts::LEASE_RENEWAL, &mut dropped).await.is_err();
                let _ = logs.call_owner(disk.into(), &note, rt.now() + timeouts::LEASE_DISCOVERY).await;
            }
        });
        Lease { _held: held }
    }

    pub(crate) async fn note_reader(self: Rc<Self>, node: NodeId, note: NoteReader) -> Option<()> {
        let session = self.disk(LogId::from(note.disk).disk()?).acquire().await.ok()?;
        // One that has been replaced must send the reader on.
        session.writer.confirm().await.ok()?;
        let (now, mut readers) = (self.rt().now(), session.readers.0.borrow_mut());
        session.last_use.set(now);
        readers.retain(|&id, it| id != note.reader && now < it.expires);
        if note.is_open {
            readers.insert(
                note.reader,
                Reader { snapshot: note.snapshot, node, expires: now + timeouts::LEASE },
            );
        }
        Some(())
    }
}

impl Session {
    /// Refuses to delete a mirror's snapshot that somebody has open.
    pub async fn object_for_readers(&self, gateway: &Gateway, action: &Action) -> Option<Refusal> {
        let Action::DeleteSnapshot { name } = action else { return None };
        self.head().mirror.as_ref()?;
        let began = self.state().began();
        self.rt.sleep(timeouts::LEASE_DISCOVERY.saturating_sub(self.rt.now() - began)).await;
        let (snapshot, readers) = (self.head().snapshot(name)?.position, self.readers.0.borrow());
        let reader = readers.values().find(|it| it.snapshot == snapshot && self.rt.now() < it.expires)?;
        Some(Refusal::InUse { node: gateway.peers.view().name_of(reader.node) })
    }
}
