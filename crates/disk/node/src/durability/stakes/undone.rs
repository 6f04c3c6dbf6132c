//! The stored note of which logs this node has set aside, as what is left of disks that a restore undid.
//!
//! Setting one aside takes the catalog and every member. A removal after a power cut has neither, and would take those
//! logs for disks that have lost their keepers. A later loss puts their ids in doubt, and its salvage would
//! list them. Nothing is freed by the note.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Folder, small_file};
use kelpie_log::KeptLog;
use kelpie_types::{LogId, codec};

use crate::wiring::context::Context;

const FILE: &str = "undone-logs";
const LOAD_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) struct Note {
    /// Each with its [`state_of`] at the time.
    logs: RefCell<BTreeMap<LogId, Bytes>>,
    is_outdated: Cell<bool>,
    saving: tokio::sync::Mutex<()>,
}

/// A log that has had a writer since differs in this.
fn state_of(kept: &KeptLog) -> Bytes {
    codec::encode(&(&kept.roster, kept.checkpoint))
}

impl Note {
    async fn load(folder: &dyn Folder) -> Self {
        let stored = small_file::load(folder, FILE).await.ok().flatten();
        let logs = stored.and_then(|bytes| codec::decode(&bytes).ok()).unwrap_or_default();
        Self { logs: RefCell::new(logs), is_outdated: Cell::new(false), saving: Default::default() }
    }

    pub fn has(&self, kept: &KeptLog) -> bool {
        self.logs.borrow().get(&kept.log).is_some_and(|state| *state == state_of(kept))
    }
}

/// Keeps the note, which is read from its file when it is first needed.
pub(crate) struct UndoneLogs {
    cx: Rc<Context>,
    note: tokio::sync::OnceCell<Note>,
}

impl UndoneLogs {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), note: tokio::sync::OnceCell::default() })
    }

    /// `None` while the drive keeps the note waiting, which mustn't make the node seem silent.
    pub(super) async fn note(&self) -> Option<&Note> {
        let load = self.note.get_or_init(|| Note::load(&*self.cx.folder));
        self.cx.rt().timeout(LOAD_TIMEOUT, load).await.ok()
    }

    /// The logs in the note that have had no writer since.
    pub async fn logs(&self) -> BTreeSet<LogId> {
        let Some(note) = self.note().await.filter(|note| !note.logs.borrow().is_empty()) else {
            return BTreeSet::new();
        };
        let kept = self.cx.keeper.read(|keeper| keeper.kept_logs()).await;
        kept.iter().filter(|kept| note.has(kept)).map(|kept| kept.log).collect()
    }

    /// For a log that has no name in a catalog that has been salvaged. The search for such logs ends only once it has
    /// listed every one that any member keeps. So one that turns up afterwards is from a folder of another time.
    pub async fn has_turned_up_late(&self, log: LogId) -> bool {
        let cx = &self.cx;
        let Some(disk) = log.disk() else { return false };
        if self.logs().await.contains(&log) {
            return true;
        }
        let view = cx.peers.view();
        let has_search_ended = !view.losses.is_grave() && !view.losses.dismissed;
        if !has_search_ended || !cx.keeper.read(move |keeper| keeper.is_lost_to_a_rollback(log)).await {
            return false;
        }
        let in_doubt = cx.catalog.ids_in_doubt(cx.deadline()).await.unwrap_or_default();
        in_doubt.iter().any(|ids| kelpie_catalog::is_among(disk, ids))
            && cx.peers.view().losses_accepted == view.losses_accepted
    }

    /// The calls that come during one save share the next.
    pub async fn store(&self) {
        let Some(undone) = self.note().await else { return };
        undone.is_outdated.set(true);
        let _turn = undone.saving.lock().await;
        if !undone.is_outdated.take() {
            return;
        }
        let look = |keeper: &kelpie_log::Keeper| {
            Vec::from_iter(keeper.kept_logs().into_iter().map(|kept| (keeper.is_set_aside(kept.log), kept)))
        };
        let mut logs = self.cx.keeper.read(look).await;
        logs.retain(|(is_set_aside, kept)| *is_set_aside || undone.has(kept));
        undone.logs.replace(logs.iter().map(|(_, kept)| (kept.log, state_of(kept))).collect());
        let bytes = codec::encode(&*undone.logs.borrow());
        if let Err(error) = small_file::save(&*self.cx.folder, FILE, &bytes).await {
            tracing::debug!(%error, "can't store which logs are set aside");
        }
    }
}
