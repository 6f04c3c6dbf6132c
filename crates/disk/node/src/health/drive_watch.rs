//! Noticing that this node's drive has all but stopped, and that it works again; or that its folder was emptied.
//!
//! Gateways route around a slow drive by themselves. One that has stalled is better marked down, so that
//! they stop trying it and, in time, its data is copied elsewhere. A node that is idle or down has no
//! write that could be overdue, so it makes one of its own.
//!
//! A write is overdue too on a node that is short of CPU, or was paused. Marking that node down would only make more
//! work for the others. So a stall counts only if the drive itself is seen to hold an operation. One that keeps
//! ending others, which took about as long, is only busy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, Folder, Instant};

use crate::wiring::context::Context;

pub(crate) const PROBE_FILE: &str = "drive-probe";
/// A write that takes this long has stalled. It is also the time between looks.
const STALL: Duration = Duration::from_secs(4);
/// More than one, so that health has warned of it first.
const STALLED_LOOKS: u32 = 2;
/// The drive holds an operation if that outlasts so many checks. They are counted and not timed, and each takes a
/// turn of all three threads, so however starved those are, they would have seen the operation end.
const HOLD_CHECKS: u32 = 8;
const HOLD_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const PROBES_TO_FAIL: u32 = 3;
/// Health may count the copies in an emptied folder for this long. No write is answered meanwhile.
const NAMES_INTERVAL: Duration = Duration::from_secs(1);

/// Judges whether this node's drive is fit.
pub(crate) struct DriveWatch {
    cx: Rc<Context>,
    probing_since: Rc<Cell<Option<Instant>>>,
    /// The last look, if it was the first to find a stall.
    doubted_at: Cell<Option<Instant>>,
    /// Has a permit if the keeper's files are to be reread and mended now.
    read_failed: tokio::sync::Notify,
}

struct Look {
    /// For how long the keeper's frame, or the probe, has been under way.
    data_folder_stall: Duration,
    /// The same for the stores' oldest batch.
    store_stall: Duration,
    has_usable_drive: bool,
    /// The last drive for objects hangs, or can't be read.
    is_ailing: bool,
}

impl Look {
    fn stall(&self) -> Duration {
        self.data_folder_stall.max(self.store_stall)
    }
}

async fn write_probe(folder: &dyn Folder) -> Result<(), FileError> {
    folder.open(PROBE_FILE).await?.write_synced(0, vec![Bytes::from_static(&[0; ALIGNMENT])]).await
}

impl DriveWatch {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self {
            cx: cx.clone(),
            probing_since: Rc::default(),
            doubted_at: Cell::default(),
            read_failed: tokio::sync::Notify::default(),
        })
    }

    pub async fn watch_drive(self: Rc<Self>) {
        let rt = self.cx.rt();
        let probing_since = &self.probing_since;
        let (mut stalled_looks, mut check_time) = (0_u32, Duration::ZERO);
        loop {
            let has_stalled = stalled_looks >= STALLED_LOOKS;
            let begins_probe = probing_since.get().is_none();
            if begins_probe {
                self.probe_drive(probing_since.clone());
            }
            rt.sleep(if begins_probe { STALL } else { STALL.saturating_sub(check_time) }).await;
            let look = self.look_at_drive(has_stalled).await;
            // A drive is fit again only by a probe that has ended before the next look.
            let awaits_proof = has_stalled && !begins_probe;
            let is_probe_late = has_stalled && probing_since.get().is_some();
            let looked_at = rt.now();
            let is_stalled = awaits_proof
                || is_probe_late
                || look.is_ailing
                || (look.stall() >= STALL && self.is_drive_at_fault(&look).await);
            check_time = rt.now() - looked_at;
            stalled_looks = if is_stalled { stalled_looks + 1 } else { 0 };
            self.doubted_at.set((stalled_looks == 1).then(|| rt.now()));
            match (has_stalled, stalled_looks >= STALLED_LOOKS) {
                (false, true) => tracing::warn!("the drive has stalled; asking to be marked down"),
                (true, false) => {
                    tracing::info!("the drive answers again");
                    self.cx.holder.read(|there| there.forget_stall()).await;
                }
                _ => {}
            }
            // Guests can't be served in an era that isn't stored, unless nothing else is done in it.
            if has_stalled
                && is_stalled
                && (!look.is_ailing || look.data_folder_stall >= STALL)
                && self.cx.membership.is_view_withheld()
                && self.cx.shards.common().has_clients()
            {
                self.cx.membership.fuse().blow("it hangs, and a new era or format must be stored");
            }
            self.cx.membership.set_fit(stalled_looks < STALLED_LOOKS && look.has_usable_drive);
        }
    }

    /// One right probe keeps an ailing drive's node from going down. Once it `has_stalled`, that takes several.
    async fn look_at_drive(&self, has_stalled: bool) -> Look {
        let probing_since = self.probing_since.get();
        let probe_stall = probing_since.map_or(Duration::ZERO, |since| self.cx.rt().now() - since);
        // Both files, because gateways send no write-back to a node that has left an append unanswered.
        let (store_stall, has_usable_drive, is_ailing) = self
            .cx
            .holder
            .read(move |there| {
                let drives = there.holder.store();
                let is_ailing = if has_stalled { drives.is_ailing() } else { drives.is_still_ailing() };
                (drives.stall(), drives.has_usable_drive(), is_ailing)
            })
            .await;
        let (log_stall, is_cleaner_stuck) =
            self.cx.keeper.ask(async |there| (there.wal.stall(), there.wal.is_cleaner_stuck())).await;
        if is_cleaner_stuck {
            self.read_failed.notify_one();
        }
        Look { data_folder_stall: log_stall.max(probe_stall), store_stall, has_usable_drive, is_ailing }
    }

    /// It has two tries, since a slow drive may end an operation during the first.
    async fn is_drive_at_fault(&self, look: &Look) -> bool {
        self.is_operation_held(look).await || self.is_operation_held(look).await
    }

    async fn is_operation_held(&self, look: &Look) -> bool {
        let began = self.cx.rt().now();
        for _ in 0..HOLD_CHECKS {
            self.cx.rt().sleep(HOLD_CHECK_INTERVAL).await;
            let waited = self.cx.rt().now() - began;
            let of_logs = self.cx.keeper.ask(async |there| there.folder.oldest_operation()).await;
            // A long batch on one drive is no reason to blame another.
            let in_data_folder = match look.data_folder_stall >= STALL {
                true => of_logs.max(self.cx.folder.oldest_operation()),
                false => Duration::ZERO,
            };
            let held =
                self.cx.holder.read(move |there| there.holder.store().longest_held(began, in_data_folder));
            if held.await < waited {
                return false;
            }
        }
        true
    }

    /// Whether the next look will have this node marked down, unless a write that is under way ends first.
    pub async fn is_drive_stalling(&self) -> bool {
        let Some(doubted_at) = self.doubted_at.get() else { return false };
        let since_then = self.cx.rt().now() - doubted_at;
        self.look_at_drive(false).await.stall() >= since_then
    }

    /// Halts the node if its folder is emptied. The next start then finds what is really there.
    pub async fn watch_names(self: Rc<Self>) {
        loop {
            self.cx.rt().sleep(NAMES_INTERVAL).await;
            if let Err(error) = self.cx.folder.check_names().await {
                self.cx.rt().halt(&format!("the data folder can't be used: {error}")).await
            }
        }
    }

    fn probe_drive(&self, since: Rc<Cell<Option<Instant>>>) {
        since.set(Some(self.cx.rt().now()));
        let (folder, fuse) = (self.cx.folder.clone(), self.cx.membership.fuse());
        self.cx.rt().spawn(async move {
            // A refusal is no stall. But an idle node has no other way to find that its drive is dead.
            for tries in 1..=PROBES_TO_FAIL {
                let Err(error @ FileError::Failed(_)) = write_probe(&*folder).await else { break };
                if tries == PROBES_TO_FAIL {
                    fuse.blow(&format!("a test write to the data folder fails: {error}"));
                }
            }
            since.set(None);
        });
    }

    /// Returns when the keeper's files are to be reread and mended ahead of their time.
    pub async fn until_reread_due(&self) {
        self.read_failed.notified().await
    }
}
