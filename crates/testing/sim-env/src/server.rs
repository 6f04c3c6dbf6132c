//! The answering end of calls, with the limits of the real one.
//!
//! A request stays unread while its caller or its lane has too much running, and until then it counts
//! against the caller's queue. A cancellation travels on the same connection, so it waits behind those.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{
    Bound, Lane, MESSAGE_OVERHEAD, Message, NetError, Outlet, REQUEST_OVERHEAD, ReplyTo, Role, Runtime,
    Service, Signal, race,
};
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, SemaphorePermit};

use crate::link::Connection;
use crate::process::Running;
use crate::promise::Promise;

/// One process's incoming calls.
#[derive(Default)]
pub(crate) struct Server {
    /// A permit for each byte of requests that the lane may have running.
    lanes: RefCell<FxHashMap<Lane, Rc<Semaphore>>>,
    callers: RefCell<FxHashMap<Connection, Rc<Caller>>>,
}

/// One peer on one lane.
struct Caller {
    /// A permit for each request that it may have running.
    places: Semaphore,
    unread_bytes: Cell<usize>,
    was_read: Signal,
}

/// A request that has reached the server's machine.
pub(crate) struct Arrival {
    request: Bytes,
    caller: Rc<Caller>,
    lane: Rc<Semaphore>,
    role: Role,
    work: u32,
}

/// The way back for one request.
struct Promised(Rc<Promise<Message>>);

impl Outlet for Promised {
    fn reply(&self, _: u64, _: usize, reply: Message) {
        self.0.keep(reply);
    }
}

impl Server {
    pub fn unread_bytes(&self, from: Connection) -> usize {
        self.callers.borrow().get(&from).map_or(0, |caller| caller.unread_bytes.get())
    }
}

impl Running {
    pub(crate) fn receive_call(&self, from: Connection, request: Bytes) -> Arrival {
        let (bounds, (_, lane)) = (self.bounds(), from);
        let new_caller = || Caller {
            places: Semaphore::new(bounds.requests_per_peer(lane)),
            unread_bytes: Cell::new(0),
            was_read: Signal::default(),
        };
        let caller =
            self.server.callers.borrow_mut().entry(from).or_insert_with(|| new_caller().into()).clone();
        caller.unread_bytes.update(|bytes| bytes + request.len() + MESSAGE_OVERHEAD);
        let (limit, role) = (bounds.work_bytes(lane), lane.role());
        let lane = self
            .server
            .lanes
            .borrow_mut()
            .entry(lane)
            .or_insert_with(|| Semaphore::new(limit).into())
            .clone();
        Arrival { work: (request.len() + REQUEST_OVERHEAD).min(limit) as u32, request, caller, lane, role }
    }

    /// Gives nothing if the call was cancelled. `abandoned` ends when word arrives that nobody waits.
    pub(crate) async fn answer_call(
        &self,
        arrival: Arrival,
        abandoned: impl Future<Output = ()>,
    ) -> Option<Result<Bytes, NetError>> {
        let Arrival { request, caller, lane, work, role } = arrival;
        if let Some((service, delay)) = self.host.fabric.delayed_service.get()
            && request.first() == Some(&service)
        {
            self.sleep_until(self.now() + delay).await;
        }
        let _place = self.take(&caller.places, 1, Bound::RequestsPerPeer).await;
        let _work = self.take(&lane, work, Bound::LaneWork).await;
        caller.unread_bytes.update(|bytes| bytes - request.len() - MESSAGE_OVERHEAD);
        caller.was_read.notify();

        let service: Option<Rc<dyn Service>> = self.service.borrow().clone();
        let Some(service) = service else { return Some(Err(NetError::Unreachable)) };
        let service = self.thread_services.borrow().get(&role).cloned().unwrap_or(service);
        if self.host.fabric.lost_service.get().is_some_and(|lost| request.first() == Some(&lost)) {
            return std::future::pending().await;
        }
        let reply = if service.is_cancellable(&request) {
            let cancelled = async {
                abandoned.await;
                caller.was_read.until(|| (caller.unread_bytes.get() == 0).then_some(())).await;
                self.reached(Bound::CancelledCalls);
                None
            };
            race(async { Some(service.handle(request).await) }, cancelled).await?
        } else {
            let (promise, reply) = Promise::new();
            let outlet = Rc::new(Promised(promise));
            match service.take(&request, ReplyTo { outlet, call: 0, request_size: request.len() }) {
                Ok(()) => reply.await,
                Err(_) => service.handle(request).await,
            }
        };
        let reply = reply.joined();
        if reply.len() > self.bounds().message_bytes {
            self.reached(Bound::MessageBytes);
            return Some(Err(NetError::TooLarge));
        }
        Some(Ok(reply))
    }

    async fn take<'a>(&self, permits: &'a Semaphore, count: u32, bound: Bound) -> SemaphorePermit<'a> {
        if permits.available_permits() < count as usize {
            self.reached(bound);
        }
        permits.acquire_many(count).await.expect("it is never closed")
    }
}
