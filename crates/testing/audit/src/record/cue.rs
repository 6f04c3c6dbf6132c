//! Notice of what guests and operators are about to do, so that a fault can be timed to meet it.

use std::sync::Mutex;
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

#[derive(Clone, Copy, PartialEq)]
pub enum Moment {
    /// An attach while the guest's last session is stuck or broken.
    Takeover,
    /// A management command that changes or copies something.
    Command,
    /// A step in attaching, migrating or detaching a reserved disk. It concerns a node with a part.
    Reservation,
    /// The end of a nap.
    Waking,
}

/// Has room for one listener.
#[derive(Default)]
pub struct Cues(Mutex<Option<(Moment, Sender<String>)>>);

impl Cues {
    /// `node` is the one that will be asked. Returns whether anyone was waiting for this.
    pub(super) fn give(&self, moment: Moment, node: &str) -> bool {
        let listener = self.0.lock().unwrap().take_if(|(wanted, _)| *wanted == moment);
        listener.is_some_and(|(_, sender)| sender.send(node.into()).is_ok())
    }

    /// The name of the node that the next such moment concerns.
    pub fn wait_for(&self, moment: Moment, timeout: Duration) -> Option<String> {
        let (sender, receiver) = channel();
        *self.0.lock().unwrap() = Some((moment, sender));
        receiver.recv_timeout(timeout).ok()
    }
}
