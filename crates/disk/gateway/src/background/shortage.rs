//! Noticing that a disk's keepers are full, and that they no longer are. `state/shortage.rs` has the rules.

use kelpie_log::Claim;
use kelpie_types::OBJECT_SIZE;

use crate::disk::Disk;
use crate::session::Session;
use crate::state::{AMPLE_SPACE, DiskState};
use crate::timeouts;

impl Disk {
    /// Asks the keepers for their free space, for as long as the session is short of it.
    pub(crate) async fn await_log_space(&self, session: &Session) {
        while session.state().is_short_of_log_space() {
            let free = session.writer.room().await;
            let bars_trims = free == 0 && !session.writer.has_room(Claim::Trim, 0).await;
            session.change(|state| state.note_log_space(free, bars_trims, self.attachment().is_some()));
            session.rt.sleep(timeouts::LOG_SPACE_POLL).await;
        }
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
