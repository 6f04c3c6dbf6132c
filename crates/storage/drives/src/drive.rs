//! One drive as the operator knows it, and the store that is open on it.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::{Folder, Instant, Runtime, Signal, Task, race};
use kelpie_node_api::{DriveState, DriveStatus};
use kelpie_store::Store;
use kelpie_types::ClusterId;

use crate::need::Need;
use crate::placement::{Fullness, Share};
use crate::progress::Tracked;
use crate::registry::{Entry, Mode};
use crate::scope::Scope;
use crate::seen_damage::SeenDamage;

pub struct Drive {
    entry: RefCell<Entry>,
    state: Cell<DriveState>,
    cause: RefCell<Option<String>>,
    /// What is wrong with a drive that serves all the same, since the node has no other.
    pub ailment: RefCell<Option<String>>,
    /// How many probes in a row were right, however slow, since it last hung for seconds.
    pub right_probes: Cell<u32>,
    pub is_given_up: Cell<bool>,
    /// It can't be opened before the node has joined, so the start mustn't wait for it.
    pub awaits_cluster: Cell<bool>,
    volume: RefCell<Option<Rc<Volume>>>,
    /// Opens it, and then watches it.
    pub task: RefCell<Option<Task>>,
}

/// A drive's store, from when it is opened until it fails or is removed.
pub struct Volume {
    pub store: Store,
    pub seen_damage: SeenDamage,
    /// It isn't known to be whole, until its copies have been [read](crate::unread).
    pub is_unread: Cell<bool>,
    /// How often it has been given up. A reading that began before the last time shows nothing.
    pub failures: Cell<u64>,
    /// Held while its files' times are saved.
    pub noting: tokio::sync::Mutex<()>,
    pub folder: Rc<Tracked<dyn Folder>>,
    pub scope: Rc<Scope>,
    pub share: Cell<Share>,
    pub is_draining: Cell<bool>,
    pub fullness: Cell<Fullness>,
    /// When it last refused a write for want of room.
    pub refused_at: Cell<Option<Instant>>,
    pub write_time: Cell<Duration>,
    pub moved_bytes: Cell<u64>,
    /// Whether it has been asked for anything since its last probe began.
    pub is_in_use: Cell<bool>,
    pub used: Signal,
    pub need: Need,
    /// Whether it has ever served, and so is known to be this cluster's.
    pub is_adopted: Cell<bool>,
    is_serving: Cell<bool>,
    is_leaving: Cell<bool>,
    withdrawn: Signal,
}

pub struct Leaving(Rc<Volume>);

impl Drop for Leaving {
    fn drop(&mut self) {
        self.0.is_leaving.set(false);
    }
}

impl Drive {
    pub fn new(entry: Entry) -> Rc<Self> {
        let state = if entry.mode == Mode::Removed { DriveState::Removed } else { DriveState::Opening };
        let (cause, ailment, is_given_up, awaits_cluster, volume, task) = Default::default();
        Rc::new(Self {
            entry: entry.into(),
            state: state.into(),
            cause,
            ailment,
            right_probes: Cell::default(),
            is_given_up,
            awaits_cluster,
            volume,
            task,
        })
    }

    pub fn entry(&self) -> Entry {
        self.entry.borrow().clone()
    }

    pub fn set_entry(&self, entry: Entry) {
        self.volume().inspect(|volume| volume.is_draining.set(entry.mode == Mode::Draining));
        self.entry.replace(entry);
    }

    pub fn state(&self) -> DriveState {
        self.state.get()
    }

    pub fn cause(&self) -> Option<String> {
        self.cause.borrow().clone()
    }

    pub fn set_state(&self, state: DriveState, cause: Option<String>) {
        if state == DriveState::Ok {
            assert!(self.volume().is_some(), "a drive without a store can't serve");
            self.is_given_up.set(false);
        }
        self.state.set(state);
        self.cause.replace(cause);
        self.ailment.take();
    }

    pub fn volume(&self) -> Option<Rc<Volume>> {
        self.volume.borrow().clone()
    }

    pub fn load(&self, volume: Rc<Volume>) {
        volume.is_draining.set(self.entry.borrow().mode == Mode::Draining);
        assert!(self.volume.replace(Some(volume)).is_none(), "two stores would be open on one drive");
    }

    pub fn unload(&self) {
        self.volume.take().inspect(|volume| volume.scope.halt("it was closed"));
    }

    pub fn status(&self, path: String) -> DriveStatus {
        let volume = self.volume();
        let usage = volume.as_ref().map(|volume| volume.store.usage()).unwrap_or_default();
        let figure = |get: fn(&Volume) -> u64| volume.as_deref().map_or(0, get);
        let ailment = self.ailment.borrow().clone();
        DriveStatus {
            path,
            state: if ailment.is_some() { DriveState::Stalled } else { self.state() },
            cause: ailment.or(self.cause()),
            given_up: self.is_given_up.get(),
            draining: self.entry.borrow().mode == Mode::Draining,
            objects: usage.objects,
            used_bytes: usage.used_bytes,
            free_bytes: usage.free_bytes,
            damaged_objects: figure(|volume| volume.store.damaged().len() as u64),
            write_micros: figure(|volume| volume.write_time.get().as_micros() as u64),
            moved_bytes: figure(|volume| volume.moved_bytes.get()),
        }
    }
}

impl Volume {
    pub fn new(
        store: Store,
        seen_damage: SeenDamage,
        is_untouched: bool,
        folder: Rc<Tracked<dyn Folder>>,
        scope: Rc<Scope>,
    ) -> Rc<Self> {
        Rc::new(Self {
            share: Cell::new(Share::of(0, store.usage())),
            is_unread: Cell::new(!is_untouched && store.usage().objects > 0),
            failures: Cell::default(),
            noting: tokio::sync::Mutex::default(),
            store,
            seen_damage,
            folder,
            scope,
            is_draining: Cell::default(),
            fullness: Cell::default(),
            refused_at: Cell::default(),
            write_time: Cell::default(),
            moved_bytes: Cell::default(),
            is_in_use: Cell::default(),
            used: Signal::default(),
            need: Need::default(),
            is_adopted: Cell::default(),
            is_serving: Cell::default(),
            is_leaving: Cell::default(),
            withdrawn: Signal::default(),
        })
    }

    /// The cluster that its store names, unless that is none or `ours`.
    pub fn other_cluster(&self, ours: ClusterId) -> Option<ClusterId> {
        self.store.cluster().filter(|&cluster| cluster != ours && cluster != ours.as_founded())
    }

    pub fn is_serving(&self) -> bool {
        self.is_serving.get() && !self.is_leaving.get() && !self.scope.is_halted()
    }

    /// Has it take nothing, and answer for nothing that is under way, until the guard is dropped.
    pub fn begin_leaving(self: Rc<Self>) -> Leaving {
        self.is_leaving.set(true);
        self.withdrawn.notify();
        Leaving(self)
    }

    pub fn set_serving(&self, is_serving: bool) {
        self.is_adopted.set(true);
        self.is_serving.set(is_serving);
        self.withdrawn.notify();
    }

    /// Does some work on the store, unless the drive is taken out of service first. Nobody waits for such a drive,
    /// and nothing that it says afterwards is believed.
    pub fn attempt<F: Future>(&self, work: F) -> impl Future<Output = Option<F::Output>> {
        if !self.is_in_use.replace(true) {
            self.used.notify();
        }
        let withdrawn = self.withdrawn.until(|| (!self.is_serving()).then_some(None));
        race(withdrawn, futures::FutureExt::map(work, Some))
    }
}
