//! Noticing that a disk's keepers are full, and that they no longer are. `state/shortage.rs` has the rules.

use futures::{StreamExt, stream};
use kelpie_env::race;
use kelpie_log::{Claim, Deposed};
use kelpie_types::OBJECT_SIZE;

use crate::disk::Disk;
use crate::ownership::attachment::Attachment;
use crate::session::Session;
use crate::state::{AMPLE_SPACE, DiskState, EdgeBlocks};
use crate::timeouts;

const EDGES_READ_AT_ONCE: usize = 64;

impl Disk {
    /// Asks the keepers for their free space while the session is short of it, and ends the wait of its withheld writes.
    pub(crate) async fn await_log_space(&self, session: &Session) {
        let mut found = EdgeBlocks::new();
        while session.state().is_short_of_log_space() || session.state().withholds_writes() {
            if Box::pin(self.read_edges(session, &mut found)).await.is_err() {
                return;
            }
            if session.state().is_short_of_log_space() {
                let free = session.writer.room().await;
                let bars_trims = free == 0 && !session.writer.has_room(Claim::Trim, 0).await;
                let attachment = self.attachment();
                session.change(|state| state.note_log_space(free, bars_trims, attachment.as_deref(), &found));
            } else if let Some(attachment) = self.attachment() {
                session.change(|state| state.release_withheld_writes(&attachment, &found));
            }
            session.rt.sleep(timeouts::LOG_SPACE_POLL).await;
        }
    }

    /// Adds to `found` the blocks that withheld writes must be filled out from anew.
    async fn read_edges(&self, session: &Session, found: &mut EdgeBlocks) -> Result<(), Deposed> {
        let lacks_one = |found: &EdgeBlocks, it: &Attachment| session.state().lacks_an_edge(it, found);
        let Some(attachment) = self.attachment().filter(|it| lacks_one(found, it)) else { return Ok(()) };
        // All of them, since each write of a run that fails during a read makes the next one's edge needed.
        let mut unread = session.state().withheld_edges(&attachment);
        unread.retain(|block| !found.contains_key(block));
        let read = async |block: u64| {
            let (parts, _) = session.read_past(&self.gateway, block..block + 1, |_| true).await?;
            Ok::<_, Deposed>((block, parts.concat().into()))
        };
        let mut reads = stream::iter(unread).map(read).buffer_unordered(EDGES_READ_AT_ONCE);
        while lacks_one(found, &attachment) {
            // A read may never end, and must hold up no other write once its own has failed.
            let look_again = async {
                session.rt.sleep(timeouts::LOG_SPACE_POLL).await;
                Some(Ok(None))
            };
            let next = async { reads.next().await.map(|outcome| outcome.map(Some)) };
            let Some(outcome) = race(next, look_again).await else { break };
            found.extend(outcome?);
        }
        Ok(())
    }

    /// Ends the session when its keepers have refused records, so that the next can do without those.
    pub(crate) async fn abandon_refused_records(&self, session: &Session) {
        while session.writer.stalled_for_room().await.is_ok() {
            // One keeper may be full, and the others merely slow. A staged write that is made again is one record.
            let is_short = session.writer.room().await < AMPLE_SPACE + OBJECT_SIZE as u64;
            if is_short && session.writer.lacks_room() && !session.writer.is_deposed() {
                self.writes.note_abandonment(session.rt.now());
                session.change(DiskState::note_abandonment);
                session.writer.abandon();
            }
        }
    }
}
