//! Driving all of a thread's writers: one task sends what they have, and one timer finds what is late.
//!
//! A writer is a state machine. Appending to it, or asking it to confirm, puts it in the queue here. The task runs after
//! those that were ready before it, so all that one turn of the event loop brings goes out together. Answers reach the
//! writer straight from the socket.

use std::cell::RefCell;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};

use kelpie_env::{Instant, Local, Rt};

use crate::writer::Shared;

pub(crate) struct Dispatcher {
    rt: Rt,
    /// The writers that may have something to send. Each is here once at most.
    queue: RefCell<Vec<Weak<Shared>>>,
    /// Those that are waiting for answers, likewise.
    watched: RefCell<Vec<Weak<Shared>>>,
    /// No later than the first of those could be late. Nearly all are answered in time, and setting a timer can cost two
    /// system calls, so one stays set for as long as any writer waits. After that it would wake the thread for nothing.
    alarm: RefCell<Option<(Instant, Local<'static, ()>)>>,
    task: RefCell<Waker>,
}

impl Dispatcher {
    pub fn start(rt: &Rt) -> Rc<Self> {
        let (queue, watched, alarm) = Default::default();
        let this =
            Rc::new(Self { rt: rt.clone(), queue, watched, alarm, task: Waker::noop().clone().into() });
        let (dispatcher, mut spare) = (this.clone(), Vec::new());
        rt.spawn(poll_fn(move |context| dispatcher.poll(context, &mut spare)));
        this
    }

    pub fn enqueue(&self, writer: Weak<Shared>) {
        let mut queue = self.queue.borrow_mut();
        if queue.is_empty() {
            self.task.borrow().wake_by_ref();
        }
        queue.push(writer);
    }

    /// For a writer that has had all its answers, or has ended.
    pub fn unwatch(&self, writer: &Shared) {
        if writer.is_watched.replace(false) {
            let mut watched = self.watched.borrow_mut();
            watched.retain(|other| !std::ptr::eq(other.as_ptr(), writer));
            if watched.is_empty() {
                self.alarm.take();
            }
        }
    }

    fn watch(&self, writer: &Rc<Shared>) {
        let Some(due) = writer.next_look() else { return };
        if !writer.is_watched.replace(true) {
            self.watched.borrow_mut().push(Rc::downgrade(writer));
        }
        let alarm = &mut *self.alarm.borrow_mut();
        if alarm.as_ref().is_none_or(|&(at, _)| due < at) {
            *alarm = Some((due, self.rt.sleep_until(due)));
        }
    }

    /// The lists are swapped with the empty `spare`, since writers change them meanwhile.
    fn poll(&self, context: &mut Context<'_>, spare: &mut Vec<Weak<Shared>>) -> Poll<()> {
        self.task.borrow_mut().clone_from(context.waker());
        std::mem::swap(spare, &mut self.queue.borrow_mut());
        for writer in spare.drain(..).filter_map(|writer| writer.upgrade()) {
            writer.send_what_is_due();
            self.watch(&writer);
        }
        while let Some(due) = self.take_rung_alarm(context) {
            let now = due.max(self.rt.now());
            std::mem::swap(spare, &mut self.watched.borrow_mut());
            for writer in spare.drain(..).filter_map(|writer| writer.upgrade()) {
                writer.is_watched.set(false);
                writer.hedge_what_is_late(now);
                self.watch(&writer);
            }
        }
        Poll::Pending
    }

    fn take_rung_alarm(&self, context: &mut Context<'_>) -> Option<Instant> {
        let rung = self.alarm.borrow_mut().take_if(|(_, sleep)| sleep.as_mut().poll(context).is_ready());
        rung.map(|(due, _)| due)
    }
}
