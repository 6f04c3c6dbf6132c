//! The node's side: starting a relay (`launch`), and giving it one link after another for as long as it lives.

mod launch;
mod serial;

use std::cell::OnceCell;
use std::io;
use std::os::fd::OwnedFd;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use kelpie_event_loop::{Closer, Guarded, GuardedStream};
use kelpie_nbd::Departure;
use kelpie_node_api::{Exports, OutagePolicy, Relay, RelayFault, ReservedExport, Volume};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::{Instant, sleep};
use tracing::{error, warn};

pub use self::launch::{Launcher, RelaySocket};
pub use self::serial::serial_number;
use crate::socket::has_hung_up;
use crate::wire::{Disk, Hello, REFUSAL_TIMEOUT, Serial, State, Verdict, Version, greeting};

const RETRY_INTERVAL: Duration = Duration::from_millis(100);
const OVERDUE_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);
/// For a relay to say how its QEMU left.
const FAREWELL_TIMEOUT: Duration = Duration::from_millis(1500);
/// A boot or a migration takes a few links in quick succession. More than that are paced, since each costs a record.
const QUICK_LINKS_MAX: u32 = 4;
const QUICK_LINK_INTERVAL: Duration = Duration::from_millis(20);
const KILLED: &str = "it was killed";

/// What a relay is given, and by whom.
pub struct Served<'a, E: Exports> {
    pub exports: &'a E,
    pub nbd: &'a kelpie_nbd::Server<E>,
    /// For the log.
    pub disk: &'a str,
    pub export: &'a str,
    /// It is also given the disk's or the snapshot's id.
    pub serial: &'a dyn Fn(&E::Volume, u64) -> Serial,
    /// Asked once the disk is open. It is the same at every node, and differs for every other disk or snapshot.
    pub identity: &'a dyn Fn() -> u64,
    /// It counts while the disk can't be opened, and so can't say for itself.
    pub outage: &'a dyn Fn() -> OutagePolicy,
    /// For when nothing is left of a relay that an earlier process of this node had.
    pub is_qemu_running: &'a dyn Fn() -> bool,
}

/// Serves a relay until its QEMU has left. `qemu` is the node's end of that connection, unless the node has been restarted since.
///
/// Dropping this is harmless at any moment: the relay waits for the node's next process.
pub async fn attend<E: Exports>(
    served: Served<'_, E>,
    relay: &RelaySocket,
    qemu: Option<Guarded<OwnedFd>>,
    note_departure: impl FnOnce(Departure),
) {
    let closer = qemu.as_ref().map_or_else(Closer::default, |qemu| qemu.closer().clone());
    let attendant = Attendant {
        served,
        relay,
        closer,
        qemu: qemu.map(Arc::new).map_or_else(OnceCell::new, OnceCell::from),
    };
    let unannounced = async {
        attendant.until_qemu_has_left().await;
        sleep(FAREWELL_TIMEOUT).await;
    };
    let departure = tokio::select! {
        departure = attendant.keep_linked() => departure,
        () = unannounced => Some(Departure::Abrupt),
    };
    note_departure(departure.unwrap_or(Departure::Abrupt));
    relay.remove();
    // Its QEMU may only have left, and the word been lost with the node. So this mustn't keep the next one waiting.
    if departure.is_none() && (attendant.served.is_qemu_running)() {
        attendant.report(RelayFault::Died, KILLED, attendant.served.is_qemu_running).await;
    }
}

struct Attendant<'a, E: Exports> {
    served: Served<'a, E>,
    relay: &'a RelaySocket,
    closer: Closer,
    /// Holding it keeps QEMU from seeing a hang-up. It is also the evidence that a write's client is still there.
    qemu: OnceCell<Arc<Guarded<OwnedFd>>>,
}

impl<E: Exports> Attendant<'_, E> {
    fn has_qemu_left(&self) -> bool {
        self.qemu.get().is_some_and(|qemu| has_hung_up(&***qemu))
    }

    async fn until_qemu_has_left(&self) {
        while !self.has_qemu_left() {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns how QEMU left. `None` if nothing is left to tell whether it has.
    async fn keep_linked(&self) -> Option<Departure> {
        let mut quick_links = 0;
        loop {
            let began = Instant::now();
            match self.relay.connect(&self.closer).await {
                Ok(Some(link)) => {
                    // A link that breaks is only made again.
                    if let Ok(Some(departure)) = self.converse(link).await {
                        return Some(departure);
                    }
                }
                Ok(None) => return self.mourn().await,
                Err(cause) => {
                    warn!(disk = self.served.disk, %cause, "cannot reach a VM's relay");
                    sleep(OVERDUE_INTERVAL).await;
                }
            }
            quick_links = if began.elapsed() < OVERDUE_INTERVAL { quick_links + 1 } else { 0 };
            if quick_links > QUICK_LINKS_MAX {
                sleep(QUICK_LINK_INTERVAL).await;
            }
        }
    }

    /// Both of the relay's processes have gone, without a word.
    async fn mourn(&self) -> Option<Departure> {
        self.qemu.get()?;
        if !self.has_qemu_left() {
            self.report(RelayFault::Died, KILLED, || !self.has_qemu_left()).await;
        }
        self.until_qemu_has_left().await;
        Some(Departure::Abrupt)
    }

    /// One link. Returns how QEMU left, if it has.
    async fn converse(&self, mut link: GuardedStream) -> io::Result<Option<Departure>> {
        let hello = self.hear(&mut link).await?;
        let disk = self.served.disk;
        let fault = match hello.state {
            State::Serving => {
                if !hello.cause.is_empty() {
                    error!(disk, cause = hello.cause, "a VM's relay can't answer it");
                }
                return self.serve(link, &hello).await.map(|()| None);
            }
            State::Finished => return Ok(Some(Departure::Orderly)),
            State::Left => return Ok(Some(Departure::Abrupt)),
            State::Refused => {
                warn!(disk, reason = hello.cause, "closed a vhost-user connection");
                return Ok(Some(Departure::Abrupt));
            }
            State::Ended | State::Idle => None,
            State::Stale => Some(RelayFault::Stale),
            State::Died => Some(RelayFault::Died),
        };
        if let Some(fault) = fault {
            self.report(fault, &hello.cause, || !has_hung_up(&link)).await;
        }
        // It closes this when it has more to say.
        link.read_u8().await.map(|_| None)
    }

    async fn hear(&self, link: &mut GuardedStream) -> io::Result<Hello> {
        let garbled = || io::Error::from(io::ErrorKind::InvalidData);
        if self.qemu.get().is_none() {
            let qemu = link.peek_socket().await?.ok_or_else(garbled)?;
            self.qemu.get_or_init(|| Arc::new(qemu));
        }
        let mut header = [0; Hello::HEADER_SIZE];
        link.read_exact(&mut header).await?;
        let mut body = vec![0; Hello::body_size(&header).ok_or_else(garbled)?];
        link.read_exact(&mut body).await?;
        Hello::decode(&body).ok_or_else(garbled)
    }

    async fn report(&self, fault: RelayFault, cause: &str, is_current: impl Fn() -> bool) {
        let Served { exports, disk, export, .. } = self.served;
        match fault {
            RelayFault::Died => {
                error!(disk, cause, "a VM's relay has died, so it hangs; destroy it, and boot it")
            }
            RelayFault::Stale => {
                error!(
                    disk,
                    "a VM was restored over newer data, so it gets only errors; destroy it, and boot it"
                )
            }
        }
        let is_unheard = async || {
            exports.report_relay(export, self.relay.id(), fault).await.is_err_and(|it| !it.is_ended())
        };
        while is_unheard().await && is_current() {
            sleep(OVERDUE_INTERVAL).await;
        }
    }

    async fn serve(&self, mut link: GuardedStream, hello: &Hello) -> io::Result<()> {
        let Served { nbd, export, serial, identity, .. } = self.served;
        link.write_all(&greeting()).await?;
        let Some(volume) = self.open(&mut link, hello).await? else {
            return link.write_all(&Verdict::Ended.encode()).await;
        };
        // A snapshot is never written, but a guest that was saved with one mustn't be restored with another.
        let writer = volume.snapshot_id().unwrap_or_else(|| volume.last_writer());
        let version = Version { writer, writes: volume.relay_writes() };
        let id =
            volume.snapshot_id().or_else(|| Some(ReservedExport::parse(export)?.disk.0)).unwrap_or_default();
        let (size, serial) = (volume.info().size, serial(&volume, id));
        let disk = Disk { size, version, id, serial, identity: Some(identity()) };
        link.write_all(&Verdict::Opened(disk).encode()).await?;
        let evidence = self.qemu.get().expect("it came with the hello").clone();
        nbd.serve_opened(link, evidence, export.into(), volume, size).await;
        Ok(())
    }

    /// Tries for as long as the relay keeps the link. `None` if it will never have the disk again.
    async fn open(&self, link: &mut GuardedStream, hello: &Hello) -> io::Result<Option<E::Volume>> {
        let Served { exports, export, outage, .. } = self.served;
        let relay = Relay { id: self.relay.id(), is_new: hello.is_new, writer: hello.writer };
        let mut opening = pin!(async {
            loop {
                match exports.open_for_relay(export, relay).await {
                    Ok(volume) => return Some(volume),
                    Err(refusal) if refusal.is_ended() => return None,
                    Err(_) => sleep(RETRY_INTERVAL).await,
                }
            }
        });
        // Ticks are counted, so that time for which this process was frozen isn't.
        let mut refused_for = Duration::ZERO;
        loop {
            tokio::select! {
                biased;
                // It sends nothing before the verdict.
                _ = link.read_u8() => return Err(io::ErrorKind::ConnectionAborted.into()),
                volume = &mut opening => return Ok(volume),
                () = sleep(OVERDUE_INTERVAL) => refused_for += OVERDUE_INTERVAL,
            }
            if refused_for >= REFUSAL_TIMEOUT && outage() == OutagePolicy::Fail {
                link.write_all(&Verdict::Overdue.encode()).await?;
            }
        }
    }
}
