//! Making sure that QEMU is still there, where a write of its could otherwise land on its successor's.
//!
//! The guest's memory and rings outlive QEMU, since the node has them mapped. The control thread reports a
//! hang-up, but only some time later, and not at all while it awaits an answer. So here the kernel is asked.

use std::future::poll_fn;
use std::io;
use std::task::Poll;

use kelpie_front::{Exports, Volume};
use rustix::event::{PollFd, PollFlags, Timespec, poll};

use super::Session;
use crate::Hangup;

impl<E: Exports> Session<E> {
    /// Comes after the requests have been polled, which is when a write begins to wait.
    pub(super) fn dispel_doubt(&self) -> Result<(), Hangup> {
        if let Some(volume) = self.attachment.volume()
            && let Some(doubt) = volume.doubt()
        {
            self.check_presence()?;
            volume.dispel_doubt(doubt);
        }
        Ok(())
    }

    /// For a stop of the ring. QEMU asks for one on SIGTERM, and is killed if that takes long.
    pub(super) async fn serve_until_idle(&mut self, ring: usize) -> Result<(), Hangup> {
        let serving = poll_fn(|cx| {
            self.check_presence()?;
            self.turn(cx)?;
            if self.rings[ring].is_idle() { Poll::Ready(Ok(())) } else { Poll::Pending }
        });
        // As in `serve_until`.
        tokio::task::unconstrained(serving).await
    }

    fn check_presence(&self) -> Result<(), Hangup> {
        // A hang-up is reported whatever is asked for.
        let look =
            || poll(&mut [PollFd::new(&**self.stream, PollFlags::empty())], Some(&Timespec::default()));
        let has_hung_up = rustix::io::retry_on_intr(look).map_err(io::Error::from)? > 0;
        if has_hung_up { Err(Hangup::Left) } else { Ok(()) }
    }
}
