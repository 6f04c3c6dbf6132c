//! Which QEMU gets a `tether`, and for how long the node's next process must be told of it.

use std::os::unix::net::UnixStream;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{Fuse, FusedFuture, LocalBoxFuture};
use kelpie_front::{DeviceChange, Error, Exports, Origin, Refusal};
use tokio::time::{Instant, sleep};
use tracing::error;

use super::Session;
use crate::attachment::Earlier;
use crate::moving::Moving;
use crate::ring::Ring;
use crate::{Hangup, tether};

/// The answer that lets the guest run is sent by another thread, and QEMU drops its tether only after that.
const NOTE_FOR: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A hand-over may have been on its way when the source was detached, and a QEMU that is blocked stays so.
const REFUSALS_BEFORE_BLOCKING: u32 = 3;

pub(super) struct Tether {
    state: State,
    /// Ends once the log has said that a guest with unused rings may run.
    waking: Option<Fuse<LocalBoxFuture<'static, ()>>>,
    /// A node that stopped between letting the guest in and saying so would leave it blocked.
    _moving: Moving,
}

enum State {
    /// This ends once the operator has finished the migration, by detaching its source.
    Tied(LocalBoxFuture<'static, Ending>),
    Cut(Instant),
}

enum Ending {
    Whole,
    PagesInDoubt,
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
            let mut refusals = 0;
            while refusals < REFUSALS_BEFORE_BLOCKING {
                sleep(LOOK_EVERY).await;
                if exports.awaits_guest(&export).await == Ok(false) {
                    return Ending::Whole;
                }
                let answer = exports.change_device(&export, DeviceChange::Expect).await;
                refusals = if answer == Err(Refusal::NotHandedOver.into()) { refusals + 1 } else { 0 };
            }
            Ending::PagesInDoubt
        };
        let state = State::Tied(finished.boxed_local());
        self.tether = Some(Tether { state, waking: None, _moving: Moving::begin() });
        Ok(true)
    }

    pub(super) fn is_tethered(&self) -> bool {
        matches!(self.tether, Some(Tether { state: State::Tied(_), .. }))
    }

    /// A guest that was suspended starts its device before it uses what it has cached.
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
        if self.history.has_started_rings {
            return Ok(());
        }
        match finished.poll_unpin(cx) {
            Poll::Pending => Ok(()),
            Poll::Ready(Ending::Whole) => Err(Hangup::ArrivedStopped),
            Poll::Ready(Ending::PagesInDoubt) => {
                self.block_guest();
                self.check_tether(cx)
            }
        }
    }

    /// A guest that has unbound its driver runs without its QEMU asking anything, so there is no answer to hold back.
    fn block_guest(&mut self) {
        error!(disk = &*self.target.name, cause = %Refusal::NotHandedOver, "blocking a QEMU whose guest may lack pages");
        self.stall_migration();
        let (exports, export) = (self.exports.clone(), self.target.export.clone());
        let strand = DeviceChange::Strand(self.mark.run());
        let report = async move {
            while let Err(Error::Unavailable | Error::Unknown) = exports.change_device(&export, strand).await
            {
                sleep(LOOK_EVERY).await;
            }
            std::future::pending().await
        };
        self.tether.as_mut().expect("it is tethered").state = State::Tied(report.boxed_local());
    }

    pub(super) fn extend_tether(&self, stream: &UnixStream) -> Result<(), Hangup> {
        let notices = self.size.notices().ok_or(Hangup::Protocol("it takes no notices"))?;
        Ok(tether::extend(notices, stream).map_err(std::io::Error::from)?)
    }

    /// For a migration that can't finish, as when the node is stopping. If this fails, QEMU only blocks later.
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
