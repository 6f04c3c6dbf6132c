//! Which QEMU gets a `tether`, and for how long the node's next process must be told of it.

use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::task::Context;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use kelpie_front::{DeviceChange, Exports, Origin};
use tokio::time::{Instant, sleep};

use super::Session;
use crate::attachment::Earlier;
use crate::moving::Moving;
use crate::ring::Ring;
use crate::{Hangup, tether};

/// The answer that lets the guest run is sent by another thread, and QEMU drops its tether only after that.
const NOTE_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);

pub(super) struct Tether {
    state: State,
    /// Ends once the log has said that a guest with unused rings may run.
    waking: Option<Fuse<LocalBoxFuture<'static, ()>>>,
    /// A node that stopped between letting the guest in and saying so would leave it blocked.
    _moving: Moving,
}

enum State {
    /// This ends once the operator has finished the migration, by detaching its source.
    Tied(LocalBoxFuture<'static, ()>),
    Cut(Instant),
}

impl<E: Exports> Session<E> {
    /// QEMU asks for the config space. Says whether the answer is to carry a tether.
    pub(super) async fn tie_if_awaiting_guest(&mut self, asks_for_status: bool) -> Result<bool, Hangup> {
        let Some(note) = self.target.note_tether.clone().filter(|_| !self.history.has_started_rings) else {
            return Ok(false);
        };
        let (exports, export) = (self.exports.clone(), self.target.export.clone());
        let awaits_guest = {
            let mut asking = pin!(exports.awaits_guest(&export));
            self.serve_until(|_, cx| asking.as_mut().poll(cx)).await??
        };
        if !awaits_guest {
            return Ok(false);
        }
        if !asks_for_status {
            return Err(Hangup::CannotBeHeld);
        }
        note(true)?;
        let finished = async move {
            loop {
                sleep(LOOK_EVERY).await;
                if exports.awaits_guest(&export).await == Ok(false) {
                    return;
                }
            }
        };
        let state = State::Tied(finished.boxed_local());
        self.tether = Some(Tether { state, waking: None, _moving: Moving::begin() });
        Ok(true)
    }

    pub(super) fn is_tethered(&self) -> bool {
        matches!(self.tether, Some(Tether { state: State::Tied(_), .. }))
    }

    /// A guest that was suspended, or had unloaded its driver, starts its device before it uses what it has cached.
    /// Its first request would be too late to keep it from that.
    pub(super) fn may_wake(&mut self) -> bool {
        let is_due = self.is_tethered() && self.is_undecided() && self.rings.iter().any(Ring::is_started);
        if !is_due {
            return true;
        }
        let application = self.application(Origin::Boot, Earlier::Unknown);
        let waking = async move {
            // A destination that has been detached learns nothing of its guest.
            if application.until_accepted(DeviceChange::Wake).await.is_err() {
                std::future::pending().await
            }
        };
        let tether = self.tether.as_mut().expect("it is tethered");
        tether.waking.get_or_insert_with(|| waking.boxed_local().fuse()).is_terminated()
    }

    pub(super) fn is_kept_from_waking(&self) -> bool {
        matches!(&self.tether, Some(Tether { waking: Some(waking), .. }) if !waking.is_terminated())
    }

    /// A device that stopped during the migration mustn't stay tethered for ever, and only a hang-up can free it.
    pub(super) fn check_tether(&mut self, cx: &mut Context<'_>) -> Result<(), Hangup> {
        let Some(Tether { state: State::Tied(finished), waking, .. }) = &mut self.tether else {
            return Ok(());
        };
        let _ = waking.as_mut().map(|waking| waking.poll_unpin(cx));
        let is_needless = !self.history.has_started_rings && finished.poll_unpin(cx).is_ready();
        if is_needless { Err(Hangup::ArrivedStopped) } else { Ok(()) }
    }

    pub(super) fn extend_tether(&self, stream: &UnixStream) -> Result<(), Hangup> {
        let notices = self.size.notices().ok_or(Hangup::Protocol("it takes no notices"))?;
        Ok(tether::extend(notices, stream).map_err(std::io::Error::from)?)
    }

    /// The node is stopping, so the migration can't finish. If this fails, QEMU only blocks later.
    pub(super) fn stall_migration(&self) {
        let _ = self.size.notices().map(tether::stall);
    }

    /// QEMU is about to be told that its guest may run.
    pub(super) fn cut_tether(&mut self) {
        let is_due = self.is_tethered() && self.rings.iter().any(Ring::is_started);
        if let Some(tether) = self.tether.as_mut().filter(|_| is_due) {
            tether.state = State::Cut(Instant::now());
        }
    }

    pub(super) fn forget_old_tether(&mut self) {
        if matches!(self.tether, Some(Tether { state: State::Cut(at), .. }) if at.elapsed() >= NOTE_FOR) {
            self.forget_tether();
        }
    }

    pub(super) fn forget_tether(&mut self) {
        if self.tether.is_some() && self.target.note_tether.as_ref().is_some_and(|note| note(false).is_ok()) {
            self.tether = None;
        }
    }
}
