//! Rereading the data directory's own files: the membership's and the keeper's.

use std::rc::Rc;
use std::time::Duration;

use crate::health::drive_watch::DriveWatch;
use crate::wiring::context::Context;

/// The logs' files are small, and rot in three nodes' would stop every disk, so they are read far more often than objects.
const REREAD_INTERVAL_MAX: Duration = Duration::from_secs(600);
/// Until they are found sound, the pauses double between these.
const MENDING_PAUSE_MIN: Duration = Duration::from_secs(1);
const MENDING_PAUSE_MAX: Duration = Duration::from_secs(30);

/// Decides when the files are reread.
pub(crate) struct FolderScrubber {
    cx: Rc<Context>,
    drive_watch: Rc<DriveWatch>,
    scrub_period: Duration,
}

impl FolderScrubber {
    pub fn new(cx: &Rc<Context>, drive_watch: &Rc<DriveWatch>, scrub_period: Duration) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), drive_watch: drive_watch.clone(), scrub_period })
    }

    /// The holder's scrubber sees only to objects. Nothing else reads the rest of a quiet node's folder before a start.
    pub async fn scrub_folder(self: Rc<Self>) {
        loop {
            let interval = (self.scrub_period / 2).min(REREAD_INTERVAL_MAX);
            let is_routine =
                self.cx.rt().timeout(interval, self.drive_watch.until_reread_due()).await.is_err();
            if is_routine && self.cx.peers.view().settings.scrub_rate == Some(0) {
                continue;
            }
            self.cx.membership.scrub().await;
            let mut pause = MENDING_PAUSE_MIN;
            while !self.cx.keeper.ask(async |there| there.keeper.scrub().await).await {
                self.cx.rt().sleep(pause).await;
                pause = (2 * pause).min(MENDING_PAUSE_MAX);
            }
        }
    }
}
