//! An open export, as the thread that asked for it holds it.
//!
//! A disk is served by one of the gateway's threads. A guest's connection or a transfer moves there, and pays nothing
//! for that afterwards. A guest's also follows its disk to other threads. A diff stays where it is, and sends each of its requests across.

use std::cell::RefCell;
use std::ops::ControlFlow;
use std::rc::Rc;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Local, Remote, Rt};
use kelpie_node_api::{
    DiffPage, Error, Extent, IoError, OutagePolicy, Share, Volume, VolumeInfo, Withdrawal,
};
use tokio::sync::watch;

use crate::wiring::shards::Routes;

type Served = Rc<kelpie_gateway::Handle>;

pub struct Handle(Place, Terms);

/// What it keeps from thread to thread.
struct Terms {
    routes: Arc<Routes>,
    /// What a tool's connection counts against, and what ends it.
    share: Option<Share>,
    withdrawal: Option<watch::Receiver<()>>,
}

enum Place {
    Here(Served),
    Elsewhere(Proxy),
}

/// Dropping it drops the handle, soon after.
pub(crate) struct Proxy {
    /// Set until the proxy has moved there.
    served: Remote<RefCell<Option<Served>>>,
    info: VolumeInfo,
    snapshot_id: Option<u64>,
    keeps_old_serial: bool,
    outage: OutagePolicy,
    last_writer: u64,
    relay_writes: u64,
}

impl Proxy {
    /// To be called on the handle's thread.
    pub fn new(rt: &Rt, handle: kelpie_gateway::Handle) -> Self {
        Self {
            info: handle.info(),
            snapshot_id: handle.snapshot_id(),
            keeps_old_serial: handle.keeps_old_serial(),
            outage: handle.outage(),
            last_writer: handle.last_writer(),
            relay_writes: handle.relay_writes(),
            served: Remote::new(rt, Rc::new(RefCell::new(Some(Rc::new(handle))))),
        }
    }

    fn ask<F>(&self, request: impl FnOnce(Served) -> F + Send + 'static) -> Local<'_, F::Output>
    where
        F: Future<Output: Send> + 'static,
    {
        let job = |served: Rc<RefCell<Option<Served>>>| request(served.borrow().clone().expect(MOVED));
        Box::pin(async { self.served.ask(job).await })
    }
}

const MOVED: &str = "moving a proxy consumes it";

/// What the handle says, or said when it was opened.
macro_rules! fact {
    ($handle:expr, $name:ident) => {
        match &$handle.0 {
            Place::Here(served) => served.$name(),
            Place::Elsewhere(proxy) => proxy.$name,
        }
    };
}

/// It is no `async` block, which would hold a second copy of the arguments.
macro_rules! request {
    ($handle:expr, $name:ident($($argument:ident),*)) => {
        match &$handle.0 {
            Place::Here(served) => served.$name($($argument),*).left_future(),
            Place::Elsewhere(proxy) => {
                proxy.ask(async move |served: Served| served.$name($($argument),*).await).right_future()
            }
        }
    };
}

impl Handle {
    pub(super) fn on_this_thread(handle: kelpie_gateway::Handle, routes: Arc<Routes>) -> Self {
        Self(Place::Here(Rc::new(handle)), Terms { routes, share: None, withdrawal: None })
    }

    pub(super) fn elsewhere(proxy: Proxy, routes: Arc<Routes>) -> Self {
        Self(Place::Elsewhere(proxy), Terms { routes, share: None, withdrawal: None })
    }

    /// Runs `job` here until it ends, or the disk has moved.
    async fn stay<S, T, F>(mut self, mut state: S, job: fn(Self, S) -> F) -> ControlFlow<T, (Proxy, Terms, S)>
    where
        F: Future<Output = ControlFlow<T, (Self, S)>>,
    {
        loop {
            // Boxed, or the thread that opened the disk would keep the room for a job that runs on another.
            (self, state) = Box::pin(job(self, state)).await?;
            if let Some(disk) = self.here().and_then(|served| served.depart()) {
                let Self(departed, terms) = self;
                drop(departed);
                return ControlFlow::Continue((terms.routes.claim(disk).await, terms, state));
            }
        }
    }

    pub(crate) fn holding(mut self, share: Share) -> Self {
        self.1.share = Some(share);
        self
    }

    /// It is withdrawn when the sender is dropped.
    pub(crate) fn withdrawn_by(mut self, withdrawal: watch::Receiver<()>) -> Self {
        self.1.withdrawal = Some(withdrawal);
        self
    }

    fn here(&self) -> Option<&Served> {
        if let Place::Here(served) = &self.0 { Some(served) } else { None }
    }
}

impl Volume for Handle {
    fn info(&self) -> VolumeInfo {
        fact!(self, info)
    }

    fn snapshot_id(&self) -> Option<u64> {
        fact!(self, snapshot_id)
    }

    fn keeps_old_serial(&self) -> bool {
        fact!(self, keeps_old_serial)
    }

    fn outage(&self) -> OutagePolicy {
        fact!(self, outage)
    }

    fn last_writer(&self) -> u64 {
        fact!(self, last_writer)
    }

    fn relay_writes(&self) -> u64 {
        fact!(self, relay_writes)
    }

    fn lacks_space(&self) -> bool {
        self.here().is_some_and(|served| served.lacks_space())
    }

    fn is_throttled(&self) -> bool {
        self.here().is_some_and(|served| served.is_throttled())
    }

    fn doubt(&self) -> Option<u64> {
        self.here()?.doubt()
    }

    fn dispel_doubt(&self, doubt: u64) {
        self.here().expect("a front end that gives evidence moves to its disk's thread").dispel_doubt(doubt);
    }

    fn note_overdue(&self, cause: IoError) {
        self.here().inspect(|served| served.note_overdue(cause));
    }

    fn note_queued(&self, time: Duration) {
        self.here().inspect(|served| served.note_queued(time));
    }

    fn withdrawal(&self) -> Withdrawal {
        match self.1.withdrawal.clone() {
            Some(mut right) => Box::pin(async move { while right.changed().await.is_ok() {} }),
            None => Box::pin(std::future::pending()),
        }
    }

    async fn until_asked_to_reconnect(&self) {
        request!(self, until_asked_to_reconnect()).await;
    }

    async fn on_own_thread<F>(self, job: impl FnOnce(Self) -> F + Send + 'static) -> F::Output
    where
        F: Future<Output: Send> + 'static,
    {
        match self {
            Self(Place::Here(_), _) => job(self).await,
            Self(Place::Elsewhere(proxy), terms) => {
                proxy.served.ask(|served| job(Self(Place::Here(served.take().expect(MOVED)), terms))).await
            }
        }
    }

    fn is_asked_to_move(&self, waker: &Waker) -> bool {
        self.here().is_some_and(|served| served.is_asked_to_move(waker))
    }

    async fn follow<S: Send + 'static, T: Send + 'static, F>(
        mut self,
        mut state: S,
        job: fn(Self, S) -> F,
    ) -> T
    where
        F: Future<Output = ControlFlow<T, (Self, S)>> + 'static,
    {
        loop {
            match self.on_own_thread(move |here| here.stay(state, job)).await {
                ControlFlow::Break(outcome) => return outcome,
                ControlFlow::Continue((proxy, terms, paused)) => {
                    (self, state) = (Self(Place::Elsewhere(proxy), terms), paused)
                }
            }
        }
    }

    fn read(&self, offset: u64, length: usize) -> impl Future<Output = Result<Vec<Bytes>, IoError>> {
        request!(self, read(offset, length))
    }

    fn write(&self, offset: u64, data: Bytes) -> impl Future<Output = Result<(), IoError>> {
        request!(self, write(offset, data))
    }

    fn zero(&self, offset: u64, length: u64) -> impl Future<Output = Result<(), IoError>> {
        request!(self, zero(offset, length))
    }

    fn flush(&self) -> impl Future<Output = Result<(), IoError>> {
        request!(self, flush())
    }

    fn extents(&self, offset: u64, length: u64) -> impl Future<Output = Result<Vec<Extent>, IoError>> {
        request!(self, extents(offset, length))
    }

    async fn compare_with(&self, old: Option<&str>) -> Result<(), Error> {
        match &self.0 {
            Place::Here(served) => served.compare_with(old).await,
            Place::Elsewhere(proxy) => {
                let old = old.map(str::to_owned);
                proxy.ask(async move |served: Served| served.compare_with(old.as_deref()).await).await
            }
        }
    }

    fn changes(&self, offset: u64, length: u64) -> impl Future<Output = Result<DiffPage, IoError>> {
        request!(self, changes(offset, length))
    }
}
