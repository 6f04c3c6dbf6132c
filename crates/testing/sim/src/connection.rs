//! Stands for a front end, which serves its client on the disk's thread, and follows the disk to others.

use std::cell::{Cell, RefCell};
use std::future::{poll_fn, ready};
use std::ops::ControlFlow;
use std::rc::Rc;
use std::task::Poll;

use bytes::Bytes;
use kelpie_env::{Rt, Signal, Task, race};
use kelpie_node::Handle;
use kelpie_node_api::{DiffPage, Error, Extent, IoError, OutagePolicy, Volume, VolumeInfo};
use send_wrapper::SendWrapper;
use tokio::sync::Mutex;

/// Simulated threads share a real one, so the handle itself can be brought back from its disk's.
pub async fn follow_to_its_thread(opened: Result<Handle, Error>) -> Result<Handle, Error> {
    Ok(opened?.on_own_thread(async |handle| SendWrapper::new(handle)).await.take())
}

pub struct Connection {
    shared: Rc<Shared>,
    _follower: Task,
}

struct Shared {
    /// Absent while the disk moves. Each request has a copy.
    handle: RefCell<Option<Rc<Handle>>>,
    /// Stands in for it meanwhile.
    facts: Cell<Facts>,
    /// Requests pass it in order. A move holds it.
    turnstile: Mutex<()>,
    request_ended: Signal,
}

#[derive(Clone, Copy)]
struct Facts {
    info: VolumeInfo,
    snapshot_id: Option<u64>,
    keeps_old_serial: bool,
    outage: OutagePolicy,
    last_writer: u64,
    relay_writes: u64,
}

impl Facts {
    fn of(handle: &Handle) -> Self {
        Self {
            info: handle.info(),
            snapshot_id: handle.snapshot_id(),
            keeps_old_serial: handle.keeps_old_serial(),
            outage: handle.outage(),
            last_writer: handle.last_writer(),
            relay_writes: handle.relay_writes(),
        }
    }
}

struct Request<'a>(Rc<Handle>, &'a Signal);

impl Drop for Request<'_> {
    fn drop(&mut self) {
        self.1.notify();
    }
}

impl Connection {
    /// To be called on the node, whose runtime `rt` is.
    pub async fn new(rt: &Rt, opened: Result<Handle, Error>) -> Result<Self, Error> {
        let handle = follow_to_its_thread(opened).await?;
        let shared = Rc::new(Shared {
            facts: Cell::new(Facts::of(&handle)),
            handle: RefCell::new(Some(Rc::new(handle))),
            turnstile: Mutex::new(()),
            request_ended: Signal::default(),
        });
        Ok(Self { _follower: rt.task(shared.clone().follow()), shared })
    }

    fn look<T>(&self, look: impl FnOnce(&Handle) -> T) -> Option<T> {
        self.shared.handle.borrow().as_deref().map(look)
    }

    fn facts(&self) -> Facts {
        self.look(Facts::of).unwrap_or(self.shared.facts.get())
    }

    async fn begin(&self) -> Request<'_> {
        let _turn = self.shared.turnstile.lock().await;
        Request(
            self.shared.handle.borrow().clone().expect("no move is under way"),
            &self.shared.request_ended,
        )
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.shared.handle.take();
    }
}

impl Shared {
    async fn follow(self: Rc<Self>) {
        loop {
            self.until_asked_is(true).await;
            let _turn = self.turnstile.lock().await;
            let take = || self.handle.borrow_mut().take_if(|handle| Rc::strong_count(handle) == 1);
            let given_up = async {
                self.until_asked_is(false).await;
                None
            };
            let Some(handle) = race(given_up, self.request_ended.until(|| take().map(Rc::into_inner))).await
            else {
                continue;
            };
            self.facts.set(Facts::of(&handle));
            let pause_once = |handle, has_paused| {
                ready(match has_paused {
                    false => ControlFlow::Continue((handle, true)),
                    true => ControlFlow::Break(SendWrapper::new(handle)),
                })
            };
            let handle = handle.follow(false, pause_once).await.take();
            self.handle.replace(Some(Rc::new(handle)));
        }
    }

    fn until_asked_is(&self, wanted: bool) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            let is_asked = self.handle.borrow().as_ref().map(|it| it.is_asked_to_move(context.waker()));
            if is_asked == Some(wanted) { Poll::Ready(()) } else { Poll::Pending }
        })
    }
}

impl Volume for Connection {
    fn info(&self) -> VolumeInfo {
        self.facts().info
    }

    fn snapshot_id(&self) -> Option<u64> {
        self.facts().snapshot_id
    }

    fn keeps_old_serial(&self) -> bool {
        self.facts().keeps_old_serial
    }

    fn outage(&self) -> OutagePolicy {
        self.facts().outage
    }

    fn last_writer(&self) -> u64 {
        self.facts().last_writer
    }

    fn relay_writes(&self) -> u64 {
        self.facts().relay_writes
    }

    fn lacks_space(&self) -> bool {
        self.look(Handle::lacks_space) == Some(true)
    }

    fn is_throttled(&self) -> bool {
        self.look(Handle::is_throttled) == Some(true)
    }

    fn doubt(&self) -> Option<u64> {
        self.look(Handle::doubt)?
    }

    fn dispel_doubt(&self, doubt: u64) {
        self.look(|handle| handle.dispel_doubt(doubt)).expect("a script gives evidence only between moves");
    }

    async fn until_asked_to_reconnect(&self) {
        self.begin().await.0.until_asked_to_reconnect().await;
    }

    async fn read(&self, offset: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        self.begin().await.0.read(offset, length).await
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), IoError> {
        self.begin().await.0.write(offset, data).await
    }

    async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.begin().await.0.zero(offset, length).await
    }

    async fn flush(&self) -> Result<(), IoError> {
        self.begin().await.0.flush().await
    }

    async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.begin().await.0.extents(offset, length).await
    }

    async fn compare_with(&self, old: Option<&str>) -> Result<(), Error> {
        self.begin().await.0.compare_with(old).await
    }

    async fn changes(&self, offset: u64, length: u64) -> Result<DiffPage, IoError> {
        self.begin().await.0.changes(offset, length).await
    }
}
