//! One mapped disk, and the two threads that look after it. Growing can wait for a reconnection, so each has its own.

use std::mem::take;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, Condvar, Mutex};
use std::thread;
use std::time::Duration;

use kelpie_nbd_wire::client::{OpenError, describe, open_with_abilities};
use kelpie_nbd_wire::handshake::Reply;
use tracing::{debug, info, warn};

use crate::kernel::KernelDevice;
use crate::queue::Barrier;
use crate::record::{self, Record, Records};
use crate::{Error, Result, lock};

/// Longer than a node takes to refuse.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(40);
const RETRY_INTERVAL: Duration = Duration::from_millis(100);
/// The driver's notice of a dead connection can be lost. An attempt beside a live one is refused, and does no harm.
const PROBE_INTERVAL: Duration = Duration::from_secs(20);
const SIZE_INTERVAL: Duration = Duration::from_secs(3);

/// Runs a handshake with the record's node.
fn ask<T>(
    record: &Record,
    handshake: impl FnOnce(&mut UnixStream, &str) -> std::result::Result<T, OpenError>,
) -> Result<(UnixStream, T)> {
    let mut stream =
        UnixStream::connect(&record.socket).map_err(|cause| Error::NodeAway(cause.to_string()))?;
    stream.set_read_timeout(Some(HANDSHAKE_TIMEOUT))?;
    let answer = handshake(&mut stream, &record.export).map_err(|error| match error {
        // A node says this only of an export that it will refuse for ever.
        OpenError::Refused { reply, .. } if reply == Reply::UnknownExport as u32 => Error::Ended,
        OpenError::Refused { why, .. } => Error::Unopened(why),
        other => Error::NodeAway(other.to_string()),
    })?;
    // The driver would take an idle connection for a dead one.
    stream.set_read_timeout(None)?;
    Ok((stream, answer))
}

/// A connection that is ready for the driver, with the disk's size and flags.
pub fn open(record: &Record) -> Result<(UnixStream, (u64, u16))> {
    ask(record, open_with_abilities)
}

struct State {
    record: Record,
    /// The driver has said that the connection is dead.
    is_cut_off: bool,
    /// It has said so since new requests were last held back.
    has_news: bool,
    is_forgotten: bool,
    /// See [`KernelDevice::fail`].
    silent_peer: Option<UnixStream>,
}

pub struct Device {
    pub kernel: KernelDevice,
    records: Records,
    state: Mutex<State>,
    changed: Condvar,
    /// Held while the driver's timers are being changed.
    tuning: Mutex<()>,
}

impl Device {
    pub fn start(kernel: KernelDevice, record: Record, records: Records, is_new: bool) -> Result<Arc<Self>> {
        record::link(&record.name, &kernel.path())?;
        let state = Mutex::new(State {
            record,
            is_cut_off: false,
            has_news: false,
            is_forgotten: false,
            silent_peer: None,
        });
        let device =
            Arc::new(Self { kernel, records, state, changed: Condvar::new(), tuning: Mutex::new(()) });
        let (link, size) = (device.clone(), device.clone());
        let first_wait = if is_new { PROBE_INTERVAL } else { Duration::ZERO };
        let started =
            (thread::Builder::new().name("link".into()).spawn(move || link.keep_connected(first_wait)))
                .and_then(|_| thread::Builder::new().name("size".into()).spawn(move || size.keep_size()));
        started.inspect_err(|_| device.end_threads())?;
        Ok(device)
    }

    pub fn record(&self) -> Record {
        lock(&self.state).record.clone()
    }

    /// For a disk that has been renamed, or a node whose socket has moved.
    pub fn update(&self, wanted: &Record) -> Result {
        let mut state = lock(&self.state);
        if state.record.name != wanted.name {
            record::unlink(&state.record.name)?;
        }
        let record = Record { is_ended: state.record.is_ended, ..wanted.clone() };
        self.records.store(&record)?;
        state.record = record;
        Ok(record::link(&wanted.name, &self.kernel.path())?)
    }

    /// For a device that the kernel no longer has.
    pub fn forget(&self) -> Result {
        self.end_threads();
        let record = self.record();
        record::unlink(&record.name)?;
        Ok(self.records.remove(&record)?)
    }

    fn end_threads(&self) {
        lock(&self.state).is_forgotten = true;
        self.changed.notify_all();
    }

    pub fn note_cut_off(&self) {
        let mut state = lock(&self.state);
        (state.is_cut_off, state.has_news) = (true, true);
        self.changed.notify_all();
    }

    /// Asks the node, unless it has said so already.
    pub fn has_ended(&self) -> Result<bool> {
        match self.size_at_node() {
            Err(Error::Ended) => Ok(true),
            outcome => outcome.map(|_| false),
        }
    }

    fn size_at_node(&self) -> Result<u64> {
        let record = self.record();
        if record.is_ended { Err(Error::Ended) } else { Ok(ask(&record, describe)?.1) }
    }

    /// Gives the size, which is the disk's as of the call or later.
    pub fn follow_growth(&self) -> Result<u64> {
        let size = self.size_at_node()?;
        if size > self.kernel.size()? {
            self.tune(|kernel| if size > kernel.size()? { kernel.grow(size) } else { Ok(()) })?;
            info!(disk = self.record().name, size, "a device has grown");
        }
        Ok(size)
    }

    /// The change may undo [`Self::fail`], which can't wait for it.
    fn tune(&self, change: impl FnOnce(&KernelDevice) -> Result) -> Result {
        let _turn = lock(&self.tuning);
        let changed = change(&self.kernel);
        if self.record().is_ended { self.fail().and(changed) } else { changed }
    }

    fn fail(&self) -> Result {
        let mut state = lock(&self.state);
        if !state.is_forgotten {
            state.record.is_ended = true;
            self.records.store(&state.record)?;
            drop(state);
            let silent_peer = self.kernel.fail()?;
            lock(&self.state).silent_peer = Some(silent_peer);
        }
        Ok(())
    }

    /// Waits for the time to pass or the condition to hold. Says whether the device is still wanted.
    fn rest(&self, time: Duration, is_due: impl Fn(&State) -> bool) -> bool {
        let waiting =
            self.changed.wait_timeout_while(lock(&self.state), time, |it| !it.is_forgotten && !is_due(it));
        !waiting.expect("a panic aborts").0.is_forgotten
    }

    fn keep_connected(&self, mut wait: Duration) {
        let (mut barrier, mut was_away) = (Barrier::new(self.kernel.queue()), false);
        while self.rest(wait, |state| state.is_cut_off) {
            barrier.reap();
            // At once, since requests that are let in while the node is away would be the first to reach it.
            let has_news = take(&mut lock(&self.state).has_news);
            if has_news {
                self.raise(&mut barrier);
            }
            let outcome = self.reconnect(&mut barrier);
            let is_away = matches!(outcome, Err(Error::NodeAway(_)));
            // The driver's notice may have been lost, or have gone to an earlier service.
            if is_away && !was_away && !has_news {
                self.raise(&mut barrier);
            }
            was_away = is_away;
            wait = match outcome {
                Ok(()) => PROBE_INTERVAL,
                Err(Error::Ended) => match self.fail() {
                    Ok(()) => {
                        return warn!(disk = self.record().name, "a device's part has ended, so it fails");
                    }
                    Err(cause) => self.report(&cause, PROBE_INTERVAL),
                },
                Err(cause @ Error::NodeAway(_)) => self.report(&cause, Duration::ZERO),
                Err(cause) => self.report(&cause, PROBE_INTERVAL),
            };
            self.rest(RETRY_INTERVAL, |_| false);
        }
    }

    /// A failure doesn't stop the reconnection, since a host that is too short of memory for it may need just that.
    fn raise(&self, barrier: &mut Barrier) {
        if let Err(cause) = barrier.raise() {
            warn!(disk = self.record().name, %cause, "cannot keep a device's new requests behind its open ones");
        }
    }

    fn report(&self, cause: &Error, wait: Duration) -> Duration {
        debug!(disk = self.record().name, %cause, "a device got no new connection");
        wait
    }

    /// The node opens an export only once it has closed the last connection and ended its requests. So nothing that was
    /// sent on that can land on top of what is sent on this, until the driver sends it again.
    fn reconnect(&self, barrier: &mut Barrier) -> Result {
        let record = self.record();
        if record.is_ended {
            return Err(Error::Ended);
        }
        let (connection, _) = open(&record)?;
        self.raise(barrier);
        // If the driver has yet to find the old one dead, it drops this one, and its notice comes after this.
        lock(&self.state).is_cut_off = false;
        let given = self.kernel.reconnect(&connection);
        given.inspect_err(|cause| warn!(disk = record.name, %cause, "cannot reconnect a device"))?;
        info!(disk = record.name, "reconnected a device");
        Ok(())
    }

    fn keep_size(&self) {
        if let Err(cause) = self.tune(KernelDevice::hasten_resending) {
            warn!(disk = self.record().name, %cause, "a device may pause for 30 s when its node restarts");
        }
        while self.rest(SIZE_INTERVAL, |_| false) {
            match self.follow_growth() {
                Ok(_) => {}
                Err(Error::Ended) => return self.note_cut_off(),
                Err(Error::NodeAway(_) | Error::Unopened(_)) => {}
                Err(cause) => warn!(disk = self.record().name, %cause, "cannot follow a disk's size"),
            }
        }
    }
}
