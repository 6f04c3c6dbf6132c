//! The event loop: tasks, timers and true time.
//!
//! Dropping a task can run any code, including code that spawns and wakes. So nothing that belongs to
//! a caller is ever dropped while one of the cells here is borrowed.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use kelpie_env::Local;
use rustc_hash::FxHashMap;

use crate::cpu::Core;
use crate::random::{Random, mix};

pub(crate) type TaskId = u64;
/// When it is due, and a serial number that breaks ties.
pub(crate) type TimerId = (u64, u64);

/// The future given to [`Executor::run`].
const MAIN_TASK: TaskId = 0;

/// The tasks of one process, which pause and die together.
#[derive(Default)]
pub(crate) struct Group {
    pub core: Core,
    dead: Cell<bool>,
    paused: Cell<bool>,
    tasks: RefCell<BTreeSet<TaskId>>,
    woken_while_paused: RefCell<Vec<TaskId>>,
}

impl Group {
    pub fn on(core: Core) -> Self {
        Self { core, ..Self::default() }
    }

    pub fn is_alive(&self) -> bool {
        !self.dead.get()
    }

    pub fn is_paused(&self) -> bool {
        self.paused.get()
    }

    pub fn pause(&self) {
        self.paused.set(true);
    }
}

/// Wakers must be `Send`, hence the lock, though only one thread ever takes it.
#[derive(Default)]
struct ReadyQueue(Mutex<VecDeque<TaskId>>);

impl ReadyQueue {
    fn queue(&self) -> MutexGuard<'_, VecDeque<TaskId>> {
        self.0.lock().expect("nothing panics under the lock")
    }

    fn push(&self, id: TaskId) {
        self.queue().push_back(id);
    }

    fn pop(&self) -> Option<TaskId> {
        self.queue().pop_front()
    }

    /// Runs a poll of `polled`, and queues the tasks that it wakes by age, itself last. The order of
    /// waking can't be kept: tokio's `watch` wakes its receivers in an order that no seed controls.
    fn sorting<T>(&self, polled: TaskId, poll: impl FnOnce() -> T) -> T {
        let before = self.queue().len();
        let outcome = poll();
        let mut queue = self.queue();
        if queue.len() > before + 1 {
            let mut woken: Vec<_> = queue.drain(before..).collect();
            woken.sort_unstable_by_key(|&id| (id == polled, id));
            queue.extend(woken);
        }
        outcome
    }
}

struct Bell {
    id: TaskId,
    queued: AtomicBool,
    ready: Arc<ReadyQueue>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        if !self.queued.swap(true, Ordering::Relaxed) {
            self.ready.push(self.id);
        }
    }
}

struct Task {
    future: Local<'static, ()>,
    group: Rc<Group>,
    /// Whether it needs the group's core.
    is_charged: bool,
    bell: Arc<Bell>,
    waker: Waker,
}

pub(crate) enum Event {
    /// Ends a sleep on the clock with this id.
    Wake {
        waker: Waker,
        clock: u64,
    },
    Run(Box<dyn FnOnce()>),
    /// Gives the group's core to the first task that waits for it.
    Dispatch(Rc<Group>),
}

pub(crate) struct Executor {
    pub random: Random,
    now: Cell<u64>,
    serial: Cell<u64>,
    trace: Cell<u64>,
    ready: Arc<ReadyQueue>,
    /// A task is taken out of here while it is polled.
    tasks: RefCell<FxHashMap<TaskId, Task>>,
    timers: RefCell<BTreeMap<TimerId, Event>>,
    polling: RefCell<Option<Rc<Group>>>,
    ended: Cell<bool>,
}

impl Executor {
    pub fn new(seed: u64) -> Self {
        Self {
            random: Random::new(seed),
            now: Cell::new(0),
            serial: Cell::new(MAIN_TASK),
            trace: Cell::new(0),
            ready: Arc::default(),
            tasks: RefCell::default(),
            timers: RefCell::default(),
            polling: RefCell::default(),
            ended: Cell::new(false),
        }
    }

    /// Nanoseconds since the world began.
    pub fn now(&self) -> u64 {
        self.now.get()
    }

    pub fn serial(&self) -> u64 {
        self.serial.set(self.serial.get() + 1);
        self.serial.get()
    }

    pub fn note(&self, value: u64) {
        self.trace.set(mix(self.trace.get() ^ value).wrapping_add(1));
    }

    pub fn trace(&self) -> u64 {
        self.trace.get()
    }

    pub fn at(&self, time: u64, event: Event) -> TimerId {
        let id = (time.max(self.now()), self.serial());
        if !self.ended.get() {
            self.timers.borrow_mut().insert(id, event);
        }
        id
    }

    pub fn after(&self, delay: Duration, action: impl FnOnce() + 'static) {
        self.at(self.now() + delay.as_nanos() as u64, Event::Run(Box::new(action)));
    }

    /// Has a sleep's timer wake this instead.
    pub fn redirect(&self, id: TimerId, to: &Waker) {
        // Dropping a waker may drop other sleeps, so that waits until the timers are free.
        let _replaced = match self.timers.borrow_mut().get_mut(&id) {
            Some(Event::Wake { waker, .. }) if !waker.will_wake(to) => {
                Some(std::mem::replace(waker, to.clone()))
            }
            _ => None,
        };
    }

    pub fn cancel(&self, id: TimerId) {
        let _event = self.timers.borrow_mut().remove(&id);
    }

    /// Their timers stay, for each sleep to keep or replace.
    pub fn wake_sleepers(&self, clock: u64) {
        for event in self.timers.borrow().values() {
            match event {
                Event::Wake { waker, clock: its } if *its == clock => waker.wake_by_ref(),
                _ => {}
            }
        }
    }

    pub fn spawn(&self, group: &Rc<Group>, future: Local<'static, ()>, is_charged: bool) {
        if group.is_alive() && !self.ended.get() {
            let id = self.serial();
            let bell = self.rung_bell(id);
            group.tasks.borrow_mut().insert(id);
            let task = Task { future, group: group.clone(), is_charged, waker: bell.clone().into(), bell };
            self.tasks.borrow_mut().insert(id, task);
        }
    }

    pub fn resume(&self, group: &Group) {
        group.paused.set(false);
        // Which of its overdue timers and messages a process notices first is anybody's guess.
        let mut woken = group.woken_while_paused.take();
        while !woken.is_empty() {
            self.ready.push(woken.swap_remove(self.random.below(woken.len() as u64) as usize));
        }
    }

    pub fn kill(&self, group: &Rc<Group>) {
        group.dead.set(true);
        // A task that ends its own process may hold borrows which the others' destructors need.
        if !self.is_polling(group) {
            self.bury(group);
        }
    }

    pub fn is_polling(&self, group: &Rc<Group>) -> bool {
        self.polling.borrow().as_ref().is_some_and(|polling| Rc::ptr_eq(polling, group))
    }

    /// Drops every task and timer, and refuses new ones.
    pub fn end(&self) {
        self.ended.set(true);
        drop(self.tasks.take());
        drop(self.timers.take());
    }

    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        let mut future = pin!(future);
        let bell = self.rung_bell(MAIN_TASK);
        let waker = Waker::from(bell.clone());
        loop {
            match self.ready.pop() {
                Some(MAIN_TASK) => {
                    bell.queued.store(false, Ordering::Relaxed);
                    if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(&waker)) {
                        return value;
                    }
                }
                Some(id) => self.poll(id, false),
                None => self.advance(),
            }
        }
    }

    fn rung_bell(&self, id: TaskId) -> Arc<Bell> {
        self.ready.push(id);
        Arc::new(Bell { id, queued: AtomicBool::new(true), ready: self.ready.clone() })
    }

    fn dispatch(&self, group: Rc<Group>) {
        let core = &group.core;
        let id = core.run_queue.borrow_mut().pop_front().expect("a dispatch is for a waiting task");
        self.poll(id, true);
        if !core.run_queue.borrow().is_empty() {
            self.at(core.busy_until(), Event::Dispatch(group.clone()));
        }
    }

    fn poll(&self, id: TaskId, has_core: bool) {
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return };
        let group = task.group.clone();
        let mut finished = false;
        if group.is_paused() {
            group.woken_while_paused.borrow_mut().push(id);
        } else if task.is_charged && !has_core && !group.core.is_free_of_charge() {
            let mut run_queue = group.core.run_queue.borrow_mut();
            if run_queue.is_empty() {
                self.at(group.core.busy_until(), Event::Dispatch(group.clone()));
            }
            run_queue.push_back(id);
        } else {
            if has_core {
                group.core.charge_poll(self.now());
            }
            self.note(id);
            task.bell.queued.store(false, Ordering::Relaxed);
            self.polling.replace(Some(group.clone()));
            let poll = || task.future.as_mut().poll(&mut Context::from_waker(&task.waker));
            finished = self.ready.sorting(id, poll).is_ready();
            self.polling.take();
        }
        if finished {
            group.tasks.borrow_mut().remove(&id);
        } else {
            self.tasks.borrow_mut().insert(id, task);
        }
        if !group.is_alive() {
            self.bury(&group);
        }
    }

    fn bury(&self, group: &Group) {
        for id in group.tasks.take() {
            let _task = self.tasks.borrow_mut().remove(&id);
        }
    }

    fn advance(&self) {
        let next = self.timers.borrow_mut().pop_first();
        let Some(((time, _), event)) = next else {
            panic!("deadlock at {:?}: no task is ready and nothing is due", Duration::from_nanos(self.now()));
        };
        self.now.set(time);
        self.note(time);
        match event {
            Event::Wake { waker, .. } => waker.wake(),
            Event::Run(action) => action(),
            Event::Dispatch(group) => self.dispatch(group),
        }
    }
}
