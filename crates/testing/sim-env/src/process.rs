//! One run of a program on a machine.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{
    AnchorPlace, Bound, BoundCounts, Bounds, Datagrams, Env, Files, Instant, Local, Role, Rt, Runtime,
    Service, Signal, Thread, Threads,
};

use crate::cpu::Core;
use crate::executor::{Executor, Group};
use crate::machine::Host;
use crate::promise::Promise;
use crate::server::Server;

/// When every world begins: the start of 2030.
const UNIX_TIME_AT_START: u64 = 1_893_456_000;
/// A message to another thread takes up to this long, even on an idle machine.
const WAKE_UP_MAX: Duration = Duration::from_micros(40);

pub(crate) struct Running {
    pub host: Rc<Host>,
    pub group: Rc<Group>,
    pub service: RefCell<Option<Rc<dyn Service>>>,
    /// Those of its other threads.
    pub thread_services: RefCell<BTreeMap<Role, Rc<dyn Service>>>,
    pub server: Server,
    pub inbox: RefCell<VecDeque<Bytes>>,
    pub inbox_filled: Signal,
    halt_reason: RefCell<Option<String>>,
    busy_share: Cell<f32>,
}

impl Running {
    pub fn executor(&self) -> &Executor {
        &self.host.fabric.executor
    }

    fn kill(&self) {
        if self.group.is_alive() {
            self.host.process.take();
            self.host.clock.set_stopped(false);
            self.executor().kill(&self.group);
            self.host.drives_and_anchor().iter().for_each(crate::Drive::abandon_operations);
            self.inbox.take();
            // Dropped by the event loop, as the caller may be inside it.
            let service = (self.service.take(), self.thread_services.take());
            self.executor().after(Duration::ZERO, || drop(service));
        }
    }
}

impl Runtime for Running {
    fn now(&self) -> Instant {
        self.host.clock.now()
    }

    fn unix_time(&self) -> u64 {
        UNIX_TIME_AT_START + self.executor().now() / 1_000_000_000
    }

    fn random(&self) -> u64 {
        self.executor().random.u64()
    }

    fn spawn(&self, task: Local<'static, ()>) {
        self.executor().spawn(&self.group, task, true);
    }

    fn sleep_until(&self, deadline: Instant) -> Local<'static, ()> {
        Box::pin(self.host.clock.sleep_until(deadline))
    }

    fn thread_delay(&self) -> Option<Local<'static, ()>> {
        // Then the wait for the core is the delay. One on top would let only one message through for each such wait.
        if !self.group.core.is_free_of_charge() {
            return None;
        }
        let (random, (promise, delay)) = (&self.executor().random, Promise::new());
        let stall_max =
            if random.below(100) == 0 { self.host.fabric.thread_stall_max.get() } else { Duration::ZERO };
        let wait = Duration::from_nanos(random.below((WAKE_UP_MAX + stall_max).as_nanos() as u64));
        // In true time, since the machine's clock may have stopped.
        self.executor().after(wait, move || promise.keep(()));
        Some(delay)
    }

    fn busy_share(&self) -> f32 {
        self.busy_share.get()
    }

    fn checks_invariants(&self) -> bool {
        true
    }

    fn bounds(&self) -> Bounds {
        self.host.fabric.bounds.get()
    }

    fn reached(&self, bound: Bound) {
        *self.host.fabric.bounds_reached.borrow_mut().entry(bound).or_default() += 1;
    }

    /// Those of the whole world, since a process's own would end with it.
    fn bounds_reached(&self) -> BoundCounts {
        self.host.fabric.bounds_reached.borrow().clone()
    }

    fn halt(&self, reason: &str) {
        self.halt_reason.borrow_mut().get_or_insert_with(|| reason.to_owned());
        self.kill();
    }
}

/// A handle on a process. Dropping it leaves the process running.
///
/// Once the process is dead, its [`Env`] is inert: nothing is sent or stored, and nothing completes.
#[derive(Clone)]
pub struct Process(pub(crate) Rc<Running>);

/// A thread's tasks run among the process's others, and only its messages are delayed.
impl Threads for Process {
    fn spawn(&self, role: Role, main: Box<dyn FnOnce(Thread) -> Local<'static, ()> + Send>) {
        let (Env { rt, network, folder, run_dir, .. }, running) = (self.env(), self.0.clone());
        let serve = Box::new(move |service| drop(running.thread_services.borrow_mut().insert(role, service)));
        let files = Files { folder, mounts: Rc::new(self.clone()), run_dir };
        self.0.spawn(main(Thread { rt, network, open_files: Box::new(|| files), serve }));
    }
}

type EditReply = dyn Fn(&[u8], &mut Vec<u8>);

struct Editor(Rc<dyn Service>, Rc<EditReply>);

impl Service for Editor {
    fn handle(&self, request: Bytes) -> Local<'static, kelpie_env::Message> {
        let (reply, edit) = (self.0.handle(request.clone()), self.1.clone());
        Box::pin(async move {
            let mut bytes = reply.await.joined().to_vec();
            edit(&request, &mut bytes);
            bytes.into()
        })
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        self.0.is_cancellable(request)
    }
}

/// Tells the joiner when a task is dropped unfinished.
struct Joined<T: 'static>(Rc<Promise<Option<T>>>);

impl<T> Drop for Joined<T> {
    fn drop(&mut self) {
        self.0.keep(None);
    }
}

impl Process {
    pub(crate) fn new(host: Rc<Host>) -> Self {
        Self(Rc::new(Running {
            group: Rc::new(Group::on(Core::new(host.cpu_costs.clone()))),
            host,
            service: RefCell::default(),
            thread_services: RefCell::default(),
            server: Server::default(),
            inbox: RefCell::default(),
            inbox_filled: Signal::default(),
            halt_reason: RefCell::default(),
            busy_share: Cell::new(0.0),
        }))
    }

    pub fn env(&self) -> Env {
        let folder = self.0.host.drive.folder(self.0.group.clone());
        Env {
            rt: self.rt(),
            network: self.0.clone(),
            folder,
            anchor: self.0.host.is_anchor_usable.get().then(|| AnchorPlace {
                folder: self.0.host.anchor.folder(self.0.group.clone()),
                is_separate: self.0.host.is_anchor_separate.get(),
            }),
            run_dir: Rc::new(self.clone()),
            threads: Rc::new(self.clone()),
        }
    }

    pub fn rt(&self) -> Rt {
        Rt(self.0.clone())
    }

    /// What each of its threads finds when it asks how busy it is. Work takes no time here.
    pub fn set_busy_share(&self, share: f32) {
        self.0.busy_share.set(share);
    }

    pub fn datagrams(&self) -> Rc<dyn Datagrams> {
        self.0.clone()
    }

    /// Starts answering calls. Until then they fail as unreachable.
    pub fn serve(&self, service: Rc<dyn Service>) {
        if self.is_alive() {
            self.0.service.replace(Some(service));
        }
    }

    /// Has `edit` change the replies of every thread that is answering calls. It is given each one's request too.
    pub fn edit_replies(&self, edit: Rc<EditReply>) {
        let (mut first, mut others) = (self.0.service.borrow_mut(), self.0.thread_services.borrow_mut());
        for service in first.iter_mut().chain(others.values_mut()) {
            *service = Rc::new(Editor(service.clone(), edit.clone()));
        }
    }

    /// Starts a task. The returned future, which may be dropped, gives `None` if the process dies first.
    pub fn spawn<T: 'static>(&self, future: impl Future<Output = T> + 'static) -> Join<T> {
        let (promise, outcome) = Promise::new();
        let joined = Joined(promise);
        self.0.spawn(Box::pin(async move {
            let joined = joined;
            joined.0.keep(Some(future.await));
        }));
        Join(outcome)
    }

    /// Starts a task that doesn't queue for the process's core, like a thread that mostly sleeps.
    pub fn spawn_thread(&self, future: impl Future<Output = ()> + 'static) {
        self.0.executor().spawn(&self.0.group, Box::pin(future), false);
    }

    /// Drops its tasks and breaks its connections. What it wrote stays in the page cache, unsynced,
    /// and each file operation under way happens wholly, partly or not at all.
    pub fn kill(&self) {
        self.0.kill();
    }

    /// Stops its tasks. Its clock goes on, and messages wait for it.
    pub fn pause(&self) {
        self.0.group.pause();
    }

    /// Stops its tasks and its clock, as pausing a VM does to what runs inside.
    pub fn suspend(&self) {
        if self.is_alive() {
            self.pause();
            self.0.host.clock.set_stopped(true);
        }
    }

    pub fn resume(&self) {
        if self.is_alive() {
            self.0.host.clock.set_stopped(false);
        }
        self.0.executor().resume(&self.0.group);
    }

    pub fn is_alive(&self) -> bool {
        self.0.group.is_alive()
    }

    pub fn is_paused(&self) -> bool {
        self.0.group.is_paused()
    }

    /// Why it ended itself, if it did.
    pub fn halt_reason(&self) -> Option<String> {
        self.0.halt_reason.borrow().clone()
    }
}

/// The outcome of [`Process::spawn`].
pub struct Join<T>(Local<'static, Option<T>>);

impl<T> Future for Join<T> {
    type Output = Option<T>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<T>> {
        self.0.as_mut().poll(context)
    }
}
