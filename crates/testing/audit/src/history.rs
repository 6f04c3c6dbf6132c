//! The record of a run: all that was sent and received, and the faults, on one clock.
//!
//! Every span is stamped before the thing is begun and after it is seen to end, so a slow recorder
//! only widens spans. That makes the checker more lenient, never wrong.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Instant;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result, at};
use crate::sector::Value;

const MAGIC: &[u8] = b"kelpie-audit history 8\n";

/// Microseconds since the recorder started.
pub type Micros = u64;
pub const SECOND: Micros = 1_000_000;
pub const NEVER: Micros = Micros::MAX;

/// Volumes, snapshots, sessions and requests draw their ids from one counter.
pub type Id = u32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Span {
    pub start: Micros,
    pub end: Micros,
}

impl Span {
    pub fn length(self) -> Micros {
        self.end.saturating_sub(self.start)
    }

    pub fn overlaps(self, other: Span) -> bool {
        self.start <= other.end && other.start <= self.end
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    /// Says that the history lists every fault, so the checker may hold calm times to a higher standard.
    FaultsAreKnown,
    /// The cluster has only this many hosts. Otherwise it has five or more.
    FewHosts(usize),
    Volume(Volume),
    /// The volume had been rolled back or deleted by then.
    VolumeEnd(Id, Micros),
    Snapshot(Snapshot),
    Part(Part),
    PartEnd(PartEnd),
    Attach(Attach),
    RingStop(RingStop),
    Shelving(Shelving),
    Detach(Detach),
    Request(Request),
    Command(Command),
    Fault(Fault),
    /// The node's process ended within this span.
    Death(String, Span),
    /// A process of the node had been started by then.
    Start(String, Micros),
    Incident(Incident),
    /// Every node said `health: ok`, long enough after the last fault for that to be true.
    Healthy(Micros),
    /// The target was still there at the end, and this session, if any, read it all.
    FinalRead(Target, Option<Id>),
    /// Something was seen to happen this many more times.
    Tally(String, u64),
    /// The run proves nothing unless this is tallied.
    Needed(String),
    /// `kelpie check` passed after everything else.
    Verified,
}

/// A stretch of one disk's life that starts from known contents. A rollback begins a new volume.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Volume {
    pub id: Id,
    pub name: String,
    /// At first. It may grow.
    pub sectors: u32,
    /// The snapshot that it starts as; otherwise it starts as zeros.
    pub base: Option<Id>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Snapshot {
    pub id: Id,
    pub name: String,
    pub volume: Id,
    pub sectors: u32,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Target {
    Volume(Id),
    Snapshot(Id),
}

/// One node's part in a reservation, which `disk attach` or `disk migrate` has granted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Part {
    pub id: Id,
    /// The part that it is to take over from, if `disk migrate` granted it.
    pub source: Option<Id>,
    pub volume: Id,
    pub node: String,
    /// `--outage wait`.
    pub waits: bool,
    /// Of the command.
    pub span: Span,
}

/// A `disk detach` or `disk attach --force` that wasn't refused.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PartEnd {
    pub part: Id,
    pub span: Span,
    /// Otherwise its outcome is unknown.
    pub done: bool,
}

/// An attempt to begin a session: one or more connections to one node, all opened before any request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Attach {
    pub session: Id,
    pub target: Target,
    pub node: String,
    pub front: Front,
    pub key: Key,
    pub span: Span,
    pub admission: Admission,
}

/// Whose export a client asked for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Key {
    /// A URL has the id of the attach that asked for it. So any other attach that has it uses it again.
    Url(Id),
    Part(Id),
}

impl Attach {
    pub fn part(&self) -> Option<Id> {
        match self.key {
            Key::Part(part) => Some(part),
            Key::Url(_) => None,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Front {
    Nbd,
    Vhost,
    /// `disk import` or `disk export`.
    Transfer,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Admission {
    Granted,
    Refused(String),
    /// The export was asked for and no answer came, so the disk may have moved.
    Unknown,
    /// `disk url` failed, which moves nothing.
    NoUrl(String),
    /// The export was never asked for.
    Unreachable,
}

/// From when a guest asked for one of its queues to stop, until the node replied or the guest gave up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RingStop {
    pub session: Id,
    pub span: Span,
}

/// A request that the node hadn't taken when the guest had its queue stopped. The protocol forbids taking it
/// afterwards, so from `at` on it isn't waiting for that node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Shelving {
    pub request: Id,
    pub at: Micros,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Detach {
    pub session: Id,
    pub at: Micros,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Ending {
    ByClient,
    ByServer,
    /// A live migration: every ring has been stopped.
    Migrated,
    /// The client's socket had been closed, with no goodbye, by the time given.
    Deserted,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Kind {
    Read,
    Write,
    Trim,
    WriteZeroes,
    Flush,
}

/// What a request asks for, in 512-byte sectors.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Op {
    pub kind: Kind,
    pub fua: bool,
    pub first: u32,
    pub count: u32,
}

impl Op {
    pub const FLUSH: Op = Op { kind: Kind::Flush, fua: false, first: 0, count: 0 };

    pub fn read(first: u32, count: u32) -> Op {
        Op { kind: Kind::Read, fua: false, first, count }
    }

    pub fn changes_data(self) -> bool {
        matches!(self.kind, Kind::Write | Kind::Trim | Kind::WriteZeroes)
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Request {
    pub id: Id,
    pub session: Id,
    pub op: Op,
    pub span: Span,
    pub reply: Reply,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// For a read, what it returned, as runs of (sectors, value).
    Done(Vec<(u32, Value)>),
    Error(u32),
    Unanswered,
}

impl Request {
    pub fn succeeded(&self) -> bool {
        matches!(self.reply, Reply::Done(_))
    }
}

/// A management command, with its repeats.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Command {
    pub line: String,
    pub span: Span,
    /// One per attempt; `None` if it had to be killed.
    pub exits: Vec<Option<i32>>,
    /// Whether a listing afterwards showed the change, where a listing can.
    pub took_effect: Option<bool>,
    /// The session or [`Part`] that was on the disk at the first attempt, which should have had the command refused.
    pub despite: Option<Id>,
    pub said: String,
}

impl Command {
    pub fn refused(&self) -> bool {
        self.exits.iter().all(|exit| *exit == Some(1))
    }

    pub fn done(&self) -> bool {
        self.exits.last() == Some(&Some(0))
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub kind: FaultKind,
    pub nodes: Vec<String>,
    pub span: Span,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum FaultKind {
    Kill,
    /// SIGTERM, which must lose nothing.
    Stop,
    Pause,
    Empty,
    Older,
    /// Cut off from every other node, both ways.
    Isolate,
    OneWay,
    Bridge,
    Flap,
    Rot,
    Full,
    Join,
    Drain,
    /// The packets of one client's connection to this node are held up.
    Withhold,
    /// One of its drives stalls, fills, opens late, or has syncs that are slow or fail.
    SickDrive,
    /// Every vhost-user relay is killed, and no node.
    KillRelays,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Incident {
    pub kind: IncidentKind,
    pub at: Micros,
    pub detail: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum IncidentKind {
    /// A node exited unasked, or wouldn't stop cleanly.
    Crash,
    /// A node exited on a damaged, full or failing drive, which no promise forbids.
    GaveUp,
    NeverHealthy,
    /// A disk or the catalog stayed out of service, with no more nodes away than Kelpie must bear.
    NeverServed,
    CheckFailed,
    BadProtocol,
    /// A node served a disk's name as if it were an export.
    BareName,
    SecretLogged,
    /// A node that was removed or replaced didn't stop.
    Lingered,
}

/// Writes a history, and owns its clock and its ids.
pub struct Journal {
    path: PathBuf,
    file: Mutex<BufWriter<File>>,
    began: Instant,
    next_id: AtomicU32,
}

impl Journal {
    pub fn create(path: &Path) -> Result<Journal> {
        let mut file = BufWriter::new(File::create(path).map_err(at(path))?);
        file.write_all(MAGIC).map_err(at(path))?;
        Ok(Journal { path: path.to_owned(), file: file.into(), began: Instant::now(), next_id: 1.into() })
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn now(&self) -> Micros {
        self.began.elapsed().as_micros() as Micros
    }

    pub fn since(&self, start: Micros) -> Span {
        Span { start, end: self.now() }
    }

    pub fn new_id(&self) -> Id {
        self.next_id.fetch_add(1, Ordering::Relaxed)
    }

    pub fn log(&self, event: Event) {
        // A history with a gap would accuse the product of the recorder's fault.
        postcard::to_io(&event, &mut *self.file.lock().unwrap()).expect("the history can't be written");
    }

    pub fn incident(&self, kind: IncidentKind, detail: String) {
        self.log(Event::Incident(Incident { kind, at: self.now(), detail }));
    }

    pub fn flush(&self) -> Result<()> {
        self.file.lock().unwrap().flush().map_err(at(&self.path))
    }
}

pub fn load(path: &Path) -> Result<Vec<Event>> {
    let bytes = std::fs::read(path).map_err(at(path))?;
    let invalid = || Error::NotAHistory { path: path.to_owned() };
    let mut rest = bytes.strip_prefix(MAGIC).ok_or_else(invalid)?;
    let mut events = Vec::new();
    while !rest.is_empty() {
        let (event, after) = postcard::take_from_bytes(rest).map_err(|_| invalid())?;
        events.push(event);
        rest = after;
    }
    Ok(events)
}
