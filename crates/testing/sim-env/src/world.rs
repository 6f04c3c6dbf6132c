//! The test's handle on everything.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Address, Bounds, Rt};

use crate::executor::Executor;
use crate::network::Fabric;
use crate::{Conditions, Machine, Process, Random};

/// Machines, the network between them, and time.
///
/// Dropping the value that [`World::new`] returned ends every process and frees all that they held.
/// Its clones are mere handles, so a task may keep one.
pub struct World {
    fabric: Rc<Fabric>,
    machines: Rc<RefCell<Vec<Machine>>>,
    /// Runs the test's own tasks.
    observer: Process,
    is_original: bool,
}

impl World {
    pub fn new(seed: u64) -> Self {
        let fabric = Rc::new(Fabric::new(Rc::new(Executor::new(seed))));
        let observer = Machine::new(&fabric, "observer".into(), 0).boot();
        Self { fabric, machines: Rc::default(), observer, is_original: true }
    }

    /// Runs the world until `future` ends. It can be called again to go on from there.
    ///
    /// # Panics
    /// If nothing can ever happen again.
    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        self.fabric.executor.run(future)
    }

    pub fn run_for(&self, duration: Duration) {
        self.run(self.rt().sleep(duration));
    }

    /// A runtime that tells true time, and that no fault touches.
    pub fn rt(&self) -> Rt {
        self.observer.rt()
    }

    pub fn random(&self) -> &Random {
        &self.fabric.executor.random
    }

    pub fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.fabric.executor.now())
    }

    /// A hash of every poll, event and message so far. Runs that differ in any way will differ here.
    pub fn trace(&self) -> u64 {
        self.fabric.executor.trace()
    }

    /// Adds a machine with an empty drive. Nothing runs on it until it is booted.
    pub fn machine(&self, address: impl Into<Address>) -> Machine {
        // Clocks start far apart, so that comparing two nodes' readings can't work by luck.
        let machine = Machine::new(&self.fabric, address.into(), (1 << 40) + self.random().below(1 << 48));
        self.machines.borrow_mut().push(machine.clone());
        machine
    }

    /// The machine whose task is running at this moment, for labelling logs.
    pub fn current_machine(&self) -> Option<Machine> {
        let runs = |machine: &&Machine| {
            machine.process().is_some_and(|process| self.fabric.executor.is_polling(&process.0.group))
        };
        self.machines.borrow().iter().find(runs).cloned()
    }

    /// Call it before any process starts.
    pub fn set_bounds(&self, bounds: Bounds) {
        self.fabric.bounds.set(bounds);
    }

    /// Has one message in a hundred between a process's threads wait up to this long, as for a core.
    pub fn set_thread_stalls(&self, longest: Duration) {
        self.fabric.thread_stall_max.set(longest);
    }

    /// Loses every request that begins with this byte, whichever thread it is for.
    pub fn lose_calls_to(&self, service: Option<u8>) {
        self.fabric.lost_service.set(service);
    }

    /// Holds up the requests that begin with this byte and arrive from now on. They outlast their callers.
    pub fn delay_calls_to(&self, service_and_delay: Option<(u8, Duration)>) {
        self.fabric.delayed_service.set(service_and_delay);
    }

    pub fn set_conditions(&self, conditions: Conditions) {
        self.fabric.conditions.replace(conditions);
    }

    /// Silently loses all that passes between the two, including what is on its way.
    pub fn cut(&self, one: &Machine, other: &Machine) {
        self.cut_one_way(one, other);
        self.cut_one_way(other, one);
    }

    pub fn cut_one_way(&self, from: &Machine, to: &Machine) {
        self.fabric.cuts.borrow_mut().insert((from.0.id, to.0.id));
    }

    /// Loses only the requests and replies that are too large for one packet.
    pub fn cut_large_messages(&self, from: &Machine, to: &Machine) {
        self.fabric.large_cuts.borrow_mut().insert((from.0.id, to.0.id));
    }

    /// The same, as TCP has it: nothing that follows a large message in its lane arrives either, until [`heal`](Self::heal).
    pub fn jam_on_large_messages(&self, from: &Machine, to: &Machine) {
        self.fabric.jams.borrow_mut().entry((from.0.id, to.0.id)).or_default();
    }

    /// Ends the cuts between the two.
    pub fn mend(&self, one: &Machine, other: &Machine) {
        for cuts in [&self.fabric.cuts, &self.fabric.large_cuts] {
            cuts.borrow_mut().remove(&(one.0.id, other.0.id));
            cuts.borrow_mut().remove(&(other.0.id, one.0.id));
        }
    }

    /// Ends every cut, isolation and filter.
    pub fn heal(&self) {
        self.fabric.cuts.take();
        self.fabric.large_cuts.take();
        self.fabric.jams.take();
        for machine in self.machines.borrow().iter() {
            machine.set_isolated(false);
            machine.set_filter(None);
        }
    }
}

impl Clone for World {
    fn clone(&self) -> Self {
        Self {
            fabric: self.fabric.clone(),
            machines: self.machines.clone(),
            observer: self.observer.clone(),
            is_original: false,
        }
    }
}

impl Drop for World {
    fn drop(&mut self) {
        if self.is_original {
            self.fabric.executor.end();
            self.observer.0.host.scrap();
            self.machines.take().iter().for_each(|machine| machine.0.scrap());
            self.fabric.addresses.take();
        }
    }
}
