//! A file in the data folder that only helps the next start. VMs must come and go while that folder's drive hangs.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::small_file;
use tokio::sync::{Mutex, oneshot};

use crate::wiring::context::Context;

const SAVE_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) struct NoteFile {
    name: &'static str,
    /// What it means if a save fails.
    warning: &'static str,
    /// Set while a task waits for its turn to save.
    unsaved: Cell<Option<Bytes>>,
    saving: Mutex<()>,
}

impl NoteFile {
    pub fn new(name: &'static str, warning: &'static str) -> Rc<Self> {
        Rc::new(Self { name, warning, unsaved: Cell::new(None), saving: Mutex::default() })
    }

    pub async fn load(&self, cx: &Context) -> Option<Bytes> {
        small_file::load(&*cx.folder, self.name).await.ok()?
    }

    /// The save goes on if it is late.
    pub async fn save(self: &Rc<Self>, cx: &Context, body: Bytes) {
        if self.unsaved.replace(Some(body)).is_none() {
            let (this, folder, (begin, has_begun)) =
                (self.clone(), cx.folder.clone(), oneshot::channel::<()>());
            cx.rt().spawn(async move {
                // The lock is fair, so whoever asks for it from here on waits for this save.
                drop(begin);
                let _turn = this.saving.lock().await;
                let body = this.unsaved.take().expect("only this task takes it");
                if let Err(cause) = small_file::save(&*folder, this.name, &body).await {
                    tracing::warn!(%cause, "{}", this.warning);
                }
            });
            let _ = has_begun.await;
        }
        drop(cx.rt().timeout(SAVE_TIMEOUT, self.saving.lock()).await);
    }
}
