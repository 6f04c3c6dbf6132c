//! When a QEMU counts as the disk's client.
//!
//! Not on connecting: a migration's destination connects while the source is still running. It attaches
//! when it starts a ring, and stays attached through pauses and reboots, until it leaves or migrates away.

use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use kelpie_front::{Error, Exports, Refusal};
use tokio::time::{Instant, sleep};
use tracing::warn;

use crate::Target;

/// Ample for a migration's source to let go. Any longer, and a VM started twice by mistake would lie
/// in wait to snatch the disk.
const IN_USE_WAIT_MAX: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(50);

/// What is known of the writes that the guest made before this attachment.
#[derive(Clone, Copy)]
pub enum Earlier {
    Flushed,
    Unknown,
}

pub enum Attachment<V> {
    Detached,
    /// Until the guest's first request.
    Deferred,
    Opening(LocalBoxFuture<'static, Option<V>>),
    Open(Rc<V>),
    /// Requests fail until the device is started again.
    Refused,
}

impl<V: 'static> Attachment<V> {
    pub fn may_open(&self) -> bool {
        matches!(self, Self::Detached | Self::Deferred | Self::Refused)
    }

    pub fn is_deferred(&self) -> bool {
        matches!(self, Self::Deferred)
    }

    pub fn open<E: Exports<Volume = V>>(&mut self, exports: &Rc<E>, target: &Target, earlier: Earlier) {
        if self.may_open() {
            *self = Self::Opening(Box::pin(open(exports.clone(), target.clone(), earlier)));
        }
    }

    /// Whether requests can be given an answer, good or bad.
    pub fn poll_settled(&mut self, cx: &mut Context<'_>) -> bool {
        if let Self::Opening(opening) = self
            && let Poll::Ready(volume) = opening.as_mut().poll(cx)
        {
            *self = volume.map_or(Self::Refused, |volume| Self::Open(Rc::new(volume)));
        }
        matches!(self, Self::Open(_) | Self::Refused)
    }

    pub fn volume(&self) -> Option<&Rc<V>> {
        if let Self::Open(volume) = self { Some(volume) } else { None }
    }
}

async fn open<E: Exports>(exports: Rc<E>, target: Target, earlier: Earlier) -> Option<E::Volume> {
    let mut first_in_use = None;
    loop {
        let opened = match earlier {
            Earlier::Flushed => exports.open_flushed(&target.export).await,
            Earlier::Unknown => exports.open(&target.export).await,
        };
        match opened {
            Ok(volume) => return Some(volume),
            Err(Error::Refused(Refusal::InUse { .. }))
                if first_in_use.get_or_insert_with(Instant::now).elapsed() < IN_USE_WAIT_MAX => {}
            Err(Error::Refused(refusal)) => {
                warn!(disk = &*target.name, %refusal, "cannot attach a guest's disk, so its requests will fail");
                return None;
            }
            // Its requests time out one by one, but later ones should work once the outage is over.
            Err(Error::Unavailable | Error::Unknown) => {}
        }
        sleep(RETRY).await;
    }
}
