//! Calls that take no task or future at either end: for the few kinds that a busy host makes thousands of each second.

use std::rc::Rc;

use bytes::Bytes;
use futures::FutureExt;

use crate::{Local, Message, NetError, Rt, Task};

/// Takes the outcomes of [posted](crate::Network::post) calls.
pub trait Inbox {
    /// Nothing of the network is borrowed meanwhile, so this may make further calls.
    fn deliver(self: Rc<Self>, ticket: u64, outcome: Result<Bytes, NetError>);
}

/// Where one posted call's outcome goes.
pub struct ReturnAddress {
    pub inbox: Rc<dyn Inbox>,
    pub ticket: u64,
}

impl ReturnAddress {
    pub fn deliver(self, outcome: Result<Bytes, NetError>) {
        self.inbox.deliver(self.ticket, outcome);
    }
}

/// The calls that wait on one connection.
pub trait CallQueue {
    /// Nobody waits for this one any more. It may have been answered.
    fn withdraw(&self, call: u64);
}

/// A posted call. Dropping it is like dropping the future of [`Network::call`](crate::Network::call), except that an
/// outcome which has just arrived may still be delivered.
#[must_use = "dropping a posted call gives it up"]
pub enum Posted {
    Queued(Rc<dyn CallQueue>, u64),
    Awaited(Task),
}

impl Posted {
    /// For a call that has no shorter way than a task's waiting for it.
    pub fn awaiting(rt: &Rt, call: Local<'static, Result<Bytes, NetError>>, back: ReturnAddress) -> Self {
        Self::Awaited(rt.task(call.map(|outcome| back.deliver(outcome))))
    }
}

impl Drop for Posted {
    fn drop(&mut self) {
        if let Self::Queued(queue, call) = self {
            queue.withdraw(*call);
        }
    }
}

/// The way back to the callers on one lane of one connection.
pub trait Outlet {
    /// `request_size` is what the request has been charged to its lane for.
    fn reply(&self, call: u64, request_size: usize, reply: Message);
}

/// Where the reply to one request goes. The request keeps its place in its lane until that is sent.
#[must_use = "a request must be answered"]
pub struct ReplyTo {
    pub outlet: Rc<dyn Outlet>,
    pub call: u64,
    pub request_size: usize,
}

impl ReplyTo {
    pub fn send(self, reply: Message) {
        self.outlet.reply(self.call, self.request_size, reply);
    }
}
