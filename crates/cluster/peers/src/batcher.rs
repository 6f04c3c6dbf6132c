//! Gathering what all of a thread's disks have for one node into one message.
//!
//! A queue follows Nagle's rule: a message goes at once while few are unanswered, and otherwise waits for an answer,
//! until it is full, or for a fixed time. Each kind of item has its own [`Batching`].

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use kelpie_env::{Instant, Rt, Signal};

/// When a queue's message is sent.
#[derive(Clone, Copy)]
pub struct Batching {
    /// No message weighs more, unless one item alone does.
    weight_max: usize,
    /// With this many messages unanswered, a queue waits to fill the next.
    in_flight_max: usize,
    /// It waits no longer than this, since the node may be far away, or the messages lost.
    delay_max: Duration,
}

impl Batching {
    /// Only the items of one turn of the event loop share a message, so none is ever delayed.
    pub fn by_turn(weight_max: usize) -> Self {
        Self { weight_max, in_flight_max: usize::MAX, delay_max: Duration::ZERO }
    }

    /// An item is delayed only while so many messages are unanswered, so batches grow with the load.
    pub fn by_load(weight_max: usize, in_flight_max: usize) -> Self {
        Self { weight_max, in_flight_max, delay_max: Duration::from_millis(1) }
    }

    /// A message that isn't full waits for `delay` after its first item.
    pub fn by_time(weight_max: usize, delay: Duration) -> Self {
        Self { weight_max, in_flight_max: 0, delay_max: delay }
    }
}

/// One disk's part of a message.
pub trait Batched: Sized + 'static {
    /// What the items of a message have in common: their node, at least.
    type Key: Copy + Ord;
    /// What sending needs.
    type Sender;

    /// It must neither submit items nor end the `flight` before it returns.
    fn send(sender: &Self::Sender, key: Self::Key, batch: Vec<Self>, flight: InFlight<Self>);
}

/// A message that is unanswered.
#[must_use = "its queue waits for its end"]
pub struct InFlight<T: Batched> {
    batcher: Rc<Batcher<T>>,
    key: T::Key,
}

impl<T: Batched> InFlight<T> {
    pub fn end(self) {
        let mut queues = self.batcher.queues.borrow_mut();
        let queue = queues.get_mut(&self.key).expect("a queue stays while it has a message in flight");
        queue.in_flight -= 1;
        if !queue.waiting.is_empty() {
            self.batcher.changed.notify();
        } else if queue.in_flight == 0 {
            queues.remove(&self.key);
        }
    }

    /// Runs `call` in a task, and ends with it.
    pub fn end_after(self, call: impl Future<Output = ()> + 'static) {
        self.batcher.rt.clone().spawn(call.map(|()| self.end()));
    }
}

/// It exists while it has something waiting or unanswered.
struct Queue<T> {
    waiting: Vec<T>,
    weight: usize,
    send_by: Instant,
    in_flight: usize,
}

pub struct Batcher<T: Batched> {
    rt: Rt,
    sender: T::Sender,
    rule: Batching,
    queues: RefCell<BTreeMap<T::Key, Queue<T>>>,
    /// Some queue may have a message to send.
    changed: Signal,
}

impl<T: Batched> Batcher<T> {
    pub fn start(rt: &Rt, sender: T::Sender, rule: Batching) -> Rc<Self> {
        let (queues, changed) = Default::default();
        let batcher = Rc::new(Self { rt: rt.clone(), sender, rule, queues, changed });
        rt.spawn(batcher.clone().run());
        batcher
    }

    /// The item's owner is told the outcome later, and never from within this call.
    pub fn submit(self: &Rc<Self>, key: T::Key, item: T, weight: usize) {
        let mut queues = self.queues.borrow_mut();
        let empty = || Queue { waiting: Vec::new(), weight: 0, send_by: Instant::default(), in_flight: 0 };
        let queue = queues.entry(key).or_insert_with(empty);
        if !queue.waiting.is_empty() && queue.weight + weight > self.rule.weight_max {
            self.send(key, queue);
        }
        if queue.waiting.is_empty() {
            queue.send_by = self.rt.now() + self.rule.delay_max;
        }
        queue.waiting.push(item);
        queue.weight += weight;
        if queue.weight >= self.rule.weight_max {
            self.send(key, queue);
        } else {
            self.changed.notify();
        }
    }

    /// It wakes after the tasks that were ready before it, so all that they submit shares messages.
    async fn run(self: Rc<Self>) {
        loop {
            let changed = self.changed.notified();
            match self.send_what_is_due() {
                Some(next) => _ = self.rt.deadline(next, changed).await,
                None => changed.await,
            }
        }
    }

    /// Gives the time by which the first of the others must go.
    fn send_what_is_due(self: &Rc<Self>) -> Option<Instant> {
        let (now, mut queues) = (self.rt.now(), self.queues.borrow_mut());
        for (&key, queue) in queues.iter_mut().filter(|(_, queue)| !queue.waiting.is_empty()) {
            if queue.in_flight < self.rule.in_flight_max || queue.send_by <= now {
                self.send(key, queue);
            }
        }
        queues.values().filter(|queue| !queue.waiting.is_empty()).map(|queue| queue.send_by).min()
    }

    fn send(self: &Rc<Self>, key: T::Key, queue: &mut Queue<T>) {
        (queue.weight, queue.in_flight) = (0, queue.in_flight + 1);
        T::send(
            &self.sender,
            key,
            std::mem::take(&mut queue.waiting),
            InFlight { batcher: self.clone(), key },
        );
    }
}

#[cfg(test)]
mod tests {
    use kelpie_sim_env::World;

    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);
    const ROUND_TRIP: Duration = Duration::from_millis(50);

    struct Item(u8);

    /// Each message, and the millisecond in which it was sent.
    type Sent = Rc<RefCell<Vec<(u128, Vec<u8>)>>>;

    impl Batched for Item {
        type Key = ();
        type Sender = (Rt, Instant, Sent);

        fn send((rt, began, sent): &Self::Sender, (): (), batch: Vec<Self>, flight: InFlight<Self>) {
            sent.borrow_mut().push(((rt.now() - *began).as_millis(), batch.iter().map(|it| it.0).collect()));
            flight.end_after(rt.sleep(ROUND_TRIP));
        }
    }

    /// Submits one turn's items every 10 ms. Each weighs 1.
    fn messages(rule: Batching, turns: &[&[u8]]) -> Vec<(u128, Vec<u8>)> {
        let (world, sent) = (World::new(0), Sent::default());
        let batcher = Batcher::start(&world.rt(), (world.rt(), world.rt().now(), sent.clone()), rule);
        for turn in turns {
            turn.iter().for_each(|&item| batcher.submit((), Item(item), 1));
            world.run_for(10 * MILLISECOND);
        }
        world.run_for(4 * ROUND_TRIP);
        assert!(batcher.queues.borrow().is_empty());
        sent.take()
    }

    #[test]
    fn each_rule_holds_a_message_back_only_as_it_says() {
        let turns: [&[u8]; 3] = [&[1, 2], &[3], &[4]];
        assert_eq!(messages(Batching::by_turn(9), &turns), [(0, vec![1, 2]), (10, vec![3]), (20, vec![4])]);
        assert_eq!(
            messages(Batching::by_load(9, 2), &turns),
            [(0, vec![1, 2]), (10, vec![3]), (21, vec![4])]
        );
        assert_eq!(messages(Batching::by_time(9, 25 * MILLISECOND), &turns), [(25, vec![1, 2, 3, 4])]);
    }

    #[test]
    fn a_full_message_goes_at_once() {
        let sent = messages(Batching::by_time(2, 25 * MILLISECOND), &[&[1], &[2, 3]]);
        assert_eq!(sent, [(10, vec![1, 2]), (35, vec![3])]);
    }
}
