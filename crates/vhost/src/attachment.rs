//! When a QEMU counts as the disk's client.
//!
//! Not on connecting: a migration's destination connects while the source is still running. It attaches
//! when its guest runs, and stays attached through pauses and reboots, until it leaves or migrates away.
//! But each start of its rings must be let in by the disk's log before it is served.

use std::cell::Cell;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use kelpie_front::{DeviceChange, Error, Exports, Origin, Refusal, Volume, is_reserved, is_snapshot};
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

use crate::Target;
use crate::mark::{Mark, Standing};
use crate::moving::Moving;

/// Ample for a migration's source to let go. Any longer, and a VM started twice by mistake would lie
/// in wait to snatch the disk.
const IN_USE_WAIT_MAX: Duration = Duration::from_secs(3);
/// A hand-over that takes longer is reported as missing, though it is still waited for.
const HAND_OVER_WAIT: Duration = Duration::from_secs(3);
pub const RETRY: Duration = Duration::from_millis(50);
const STRANDED_RETRY: Duration = Duration::from_secs(1);

/// What is known of the writes that the guest made before this attachment.
#[derive(Clone, Copy)]
pub enum Earlier {
    Flushed,
    Unknown,
}

/// Gives nothing if the guest is refused.
pub type Opening<V> = LocalBoxFuture<'static, Option<Rc<V>>>;

pub struct Attachment<V> {
    volume: Option<Rc<V>>,
    state: State<V>,
}

enum State<V> {
    Stopped,
    /// Until the guest's first request.
    Deferred,
    Opening(Opening<V>),
    Open,
    /// Requests fail until the device is started again.
    Refused,
}

impl<V: 'static> Attachment<V> {
    pub fn new() -> Self {
        Self { volume: None, state: State::Stopped }
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self.state, State::Deferred)
    }

    pub fn is_refused(&self) -> bool {
        matches!(self.state, State::Refused)
    }

    pub fn defer(&mut self) {
        self.state = State::Deferred;
    }

    pub fn open<E: Exports<Volume = V>>(&mut self, application: Application<E>) {
        self.state = State::Opening(Box::pin(application.pursue(self.volume.clone())));
    }

    /// The rings have stopped. Returns the opening, if that has yet to end.
    pub fn stop(&mut self) -> Option<Opening<V>> {
        match std::mem::replace(&mut self.state, State::Stopped) {
            State::Opening(opening) => Some(opening),
            _ => None,
        }
    }

    pub fn let_go(&mut self) {
        self.volume = None;
    }

    /// Whether requests can be given an answer, good or bad.
    pub fn poll_settled(&mut self, cx: &mut Context<'_>) -> bool {
        if let State::Opening(opening) = &mut self.state
            && let Poll::Ready(volume) = opening.as_mut().poll(cx)
        {
            self.state = if volume.is_some() { State::Open } else { State::Refused };
            self.volume = volume;
        }
        matches!(self.state, State::Open | State::Refused)
    }

    /// What the session holds, whether or not its guest may use it now.
    pub fn volume(&self) -> Option<&Rc<V>> {
        self.volume.as_ref()
    }

    pub fn volume_for_requests(&self) -> Option<&Rc<V>> {
        self.volume().filter(|_| matches!(self.state, State::Open))
    }
}

/// A device's request to be served, for one start of its rings.
pub struct Application<E> {
    pub exports: Rc<E>,
    pub target: Target,
    pub mark: Mark,
    pub origin: Origin,
    pub earlier: Earlier,
    /// An arrival's, until it is served or reported as stranded.
    pub moving: Cell<Option<Moving>>,
}

impl<E: Exports> Application<E> {
    async fn pursue(self, held: Option<Rc<E::Volume>>) -> Option<Rc<E::Volume>> {
        let is_unguarded = held.is_none() && !is_reserved(&self.target.export);
        let volume = async { if let Some(held) = held { Ok(held) } else { self.open().await.map(Rc::new) } };
        let served = async {
            let volume = if matches!(self.origin, Origin::Boot | Origin::Reset) {
                // A guest that finds the disk in use must not have displaced the one that is using it.
                let volume = volume.await?;
                self.start().await?;
                volume
            } else {
                // Nor may an old QEMU hold the disk, even for a moment, or vouch for its successor's writes.
                self.start().await?;
                let volume = volume.await?;
                // Until it was open, nothing kept the disk from being rolled back or replaced.
                if is_unguarded && self.origin == Origin::Resume {
                    self.start().await?;
                }
                volume
            };
            // Its name may have been given to a later snapshot while the node was away.
            let is_its_own = volume.snapshot_id().is_none_or(|id| self.mark.bind_to_snapshot(id));
            if is_its_own { Ok(volume) } else { Err(Refusal::NoSuchSnapshot) }
        };
        let disk = &*self.target.name;
        let warn =
            |refusal: &Refusal| warn!(disk, %refusal, "cannot attach a guest's disk, so it isn't served");
        served.await.inspect_err(warn).ok()
    }

    async fn open(&self) -> Result<E::Volume, Refusal> {
        let mut first_in_use = None;
        // After a hand-over the disk is this guest's, however long the source keeps it.
        let is_heir = matches!(self.origin, Origin::Arrival { .. });
        loop {
            let is_flushed = matches!(self.earlier, Earlier::Flushed);
            match self.exports.open_for_device(&self.target.export, is_flushed).await {
                Ok(volume) => {
                    // From now on, a write that another node may have overtaken waits for the session's evidence.
                    volume.dispel_doubt(0);
                    return Ok(volume);
                }
                Err(Error::Refused(Refusal::InUse { .. }))
                    if is_heir
                        || first_in_use.get_or_insert_with(Instant::now).elapsed() < IN_USE_WAIT_MAX => {}
                Err(Error::Refused(refusal)) => return Err(refusal),
                // Its requests time out one by one, but later ones should work once the outage is over.
                Err(Error::Unavailable | Error::Unknown) => {}
            }
            sleep(RETRY).await;
        }
    }

    /// A snapshot's guest displaces nobody. It has no log in which to be handed over, so it isn't offered migration.
    async fn start_snapshot(&self) -> Result<(), Refusal> {
        if let Origin::Arrival { .. } = self.origin {
            error!(
                disk = &*self.target.name,
                "keeping a guest that has arrived with a snapshot from running"
            );
            self.moving.take();
            return std::future::pending().await;
        }
        self.mark.set_standing(Standing::Admitted);
        Ok(())
    }

    /// Has the log let this run in.
    async fn start(&self) -> Result<(), Refusal> {
        if is_snapshot(&self.target.export) {
            return self.start_snapshot().await;
        }
        self.until_accepted(DeviceChange::Start(self.mark.run(), self.origin)).await?;
        self.mark.set_standing(Standing::Admitted);
        Ok(())
    }

    /// Waits for a hand-over for as long as the log wants one.
    pub async fn until_accepted(&self, change: DeviceChange) -> Result<(), Refusal> {
        let (run, export, began) = (self.mark.run(), &*self.target.export, Instant::now());
        let (mut is_logged, mut is_recorded) = (false, false);
        loop {
            match self.exports.change_device(export, change).await {
                Ok(()) => return Ok(()),
                Err(Error::Refused(cause @ Refusal::NotHandedOver)) if began.elapsed() >= HAND_OVER_WAIT => {
                    if !std::mem::replace(&mut is_logged, true) {
                        error!(disk = &*self.target.name, %cause, "keeping a guest that has arrived from running");
                    }
                    is_recorded = is_recorded
                        || self.exports.change_device(export, DeviceChange::Strand(run)).await.is_ok();
                    if is_recorded {
                        self.moving.take();
                    }
                    sleep(STRANDED_RETRY).await;
                }
                Err(Error::Refused(refusal @ Refusal::ArrivedWithLoss)) => {
                    // Its rings are whole, so it can be given errors. The log will refuse it from now on.
                    self.mark.set_standing(Standing::Admitted);
                    return Err(refusal);
                }
                // The guest is stopped meanwhile, so at first it is looked for often.
                Err(Error::Refused(Refusal::NotHandedOver)) => sleep(RETRY.min(began.elapsed())).await,
                Err(Error::Refused(Refusal::Superseded) | Error::Unavailable | Error::Unknown) => {
                    sleep(RETRY).await
                }
                Err(Error::Refused(refusal)) => return Err(refusal),
            }
        }
    }
}
