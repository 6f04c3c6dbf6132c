//! One attachment's requests, each judged as it ends. They run on the gateway's own process, so they
//! pause and die with it.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_env::Instant;
use kelpie_node_api::{IoError, Volume};

use super::stage::Stage;
use super::stopwatch::Stopwatch;
use crate::Connection;
use crate::Server;
use crate::judge::{Era, History, Reader, SECTOR, Stamp, Tick, Write, ZEROS, fill, stamps};

/// The promised 25 and 30 seconds, by a clock that may be a few percent off.
const ERROR_AFTER: Duration = Duration::from_secs(24);
const STALL_MAX: Duration = Duration::from_secs(30);
/// A clock that races for a moment can be off by more than that, and yet not pass for wrong.
const ERROR_AFTER_BY_OWN_CLOCK: Duration = Duration::from_secs(25);
/// By this long after its last request, a disk has been checkpointed, and its gateway sends nothing about it.
const RESTS_AFTER: Duration = Duration::from_secs(5);
const DEEP_WRITES: u64 = 300;

#[derive(Clone, Debug)]
pub enum Request {
    Read(Range<u64>),
    Extents(Range<u64>),
    Write { sectors: Range<u64> },
    Zero { sectors: Range<u64> },
    Flush,
}

/// What is owed to a client of a reserved export, where that differs from a URL's.
#[derive(Clone)]
pub struct VmTerms {
    pub waits_out_outages: bool,
    /// A command to end its part has been issued. Nothing else may fence it, but its `ending`.
    pub doomed: Rc<Cell<bool>>,
    /// Whether a write through a migration's destination has ended its part.
    pub ending: Rc<Cell<Ending>>,
    /// That of the source, if this is the destination.
    pub sources_ending: Option<Rc<Cell<Ending>>>,
    /// It only reads, beside a guest at the other node that is in this era.
    pub watched_era: Option<Era>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Ending {
    #[default]
    NotYet,
    /// Such a write has been issued.
    Possible,
    /// One has been answered.
    Certain,
}

pub struct Client {
    stage: Rc<Stage>,
    name: String,
    pub server: Server,
    handle: Rc<Connection>,
    /// It has been told so.
    is_fenced: Cell<bool>,
    history: Rc<RefCell<History>>,
    /// The tick at which it began.
    pub era: Era,
    vm: Option<VmTerms>,
    /// The disk has since been attached elsewhere, rolled back or deleted.
    pub superseded: Cell<bool>,
    /// A request has failed.
    pub troubled: Cell<bool>,
    /// It is to begin no more requests for now.
    pub idle: Cell<bool>,
    /// When its latest request that succeeded was issued, or else when it began.
    served: Cell<Tick>,
    /// When a request last began or ended.
    active_at: Cell<Instant>,
}

/// The stamps that a volume holds in `sectors`.
pub async fn read_stamps(
    name: &str,
    volume: &impl Volume,
    sectors: Range<u64>,
) -> Result<Vec<Stamp>, IoError> {
    let length = ((sectors.end - sectors.start) * SECTOR) as usize;
    let bytes = volume.read(sectors.start * SECTOR, length).await?.concat();
    assert_eq!(bytes.len(), length, "wrong answer: {name} gave a read of another length");
    Ok(stamps(sectors.start, &bytes).unwrap_or_else(|why| panic!("wrong answer: {name}: {why}")))
}

impl Client {
    pub fn new(
        stage: &Rc<Stage>,
        name: &str,
        server: Server,
        handle: Rc<Connection>,
        history: Rc<RefCell<History>>,
        vm: Option<VmTerms>,
    ) -> Rc<Self> {
        let era = vm.as_ref().and_then(|vm| vm.watched_era).unwrap_or_else(|| stage.tick());
        let client = Rc::new(Self {
            stage: stage.clone(),
            name: name.into(),
            server,
            handle,
            is_fenced: Cell::new(false),
            history,
            era,
            vm,
            superseded: Cell::new(false),
            troubled: Cell::new(false),
            idle: Cell::new(false),
            served: Cell::new(era),
            active_at: Cell::new(stage.cluster.rt().now()),
        });
        stage.clients.borrow_mut().retain(|other| other.strong_count() > 0);
        stage.clients.borrow_mut().push(Rc::downgrade(&client));
        client
    }

    pub fn is_resting(&self) -> bool {
        let is_quiet = self.stage.cluster.rt().now() - self.active_at.get() >= RESTS_AFTER;
        self.server.process.is_alive() && !self.superseded.get() && is_quiet
    }

    pub fn is_running_vm(&self) -> bool {
        let is_guest = self.vm.as_ref().is_some_and(|vm| vm.watched_era.is_none() && !vm.doomed.get());
        is_guest && self.server.process.is_alive()
    }

    /// Whether it has had the disk, and nothing has gone wrong since.
    pub fn is_healthy(&self) -> bool {
        self.stage.is_calm_since(self.served.get())
    }

    /// The parts of the area that are on the disk, as far as this client knows.
    pub fn windows(&self) -> Vec<Range<u64>> {
        let size = self.handle.info().size;
        self.stage.plan.area.0.iter().map(|window| window.start..window.end.min(size / SECTOR)).collect()
    }

    /// Sends bursts of requests for as long as it is polled.
    pub async fn keep_busy(self: Rc<Self>) {
        let (stage, rt) = (&self.stage, self.stage.cluster.rt());
        while self.server.process.is_alive() {
            if self.idle.get() {
                rt.sleep(Duration::from_millis(20)).await;
                continue;
            }
            let lane = async |_| {
                for _ in 0..=stage.random().below(3) {
                    match self.draw() {
                        Request::Write { sectors } if stage.plan.runs => self.send_run(sectors).await,
                        request => _ = self.send(request).await,
                    }
                }
            };
            // Seeds must stay cheap, so deep queues get rarer as the work mounts up.
            let is_deep = stage.random().below(1 + stage.work.borrow().writes) < DEEP_WRITES;
            let depth = if is_deep { stage.plan.depth } else { 2 };
            let burst = join_all((0..=stage.random().below(depth)).map(lane));
            // One request that is stuck must not keep all others away from a gateway in trouble.
            let latecomer = async {
                rt.sleep(rt.jitter(Duration::from_secs(3))).await;
                lane(0).await;
                std::future::pending().await
            };
            kelpie_env::race(burst, latecomer).await;
            let _ = rt.timeout(rt.jitter(stage.plan.burst_gap), stage.stir.notified()).await;
        }
    }

    fn draw(&self) -> Request {
        let (random, windows) = (self.stage.random(), self.windows());
        let window = random.pick(&windows);
        let length = 1 + random.below((window.end - window.start).min(*random.pick(&[8, 8, 24, 64, 1024])));
        let start = window.start + random.below(window.end - window.start - length + 1);
        let mut sectors = start..start + length;
        if random.chance(0.5) {
            sectors = start - start % 8..sectors.end.next_multiple_of(8).min(window.end);
        }
        let wide = sectors.start..sectors.end.max(random.pick(&windows).end);
        // Unused, but the seeds that tests and the journal name replay only with this draw.
        random.chance(self.stage.plan.flush_share);
        let only_reads = self.vm.as_ref().is_some_and(|vm| vm.watched_era.is_some());
        match random.below(100) {
            _ if only_reads => Request::Read(sectors),
            _ if random.chance(self.stage.plan.flush_share) => Request::Flush,
            0 => Request::Zero { sectors: wide },
            1..8 => Request::Zero { sectors },
            8..55 => Request::Write { sectors },
            55..60 => Request::Extents(wide),
            _ => Request::Read(sectors),
        }
    }

    /// Writes `first` and a few stretches after it, mostly at once, and reads some of them meanwhile.
    async fn send_run(self: &Rc<Self>, first: Range<u64>) {
        let (random, rt) = (self.stage.random(), self.stage.cluster.rt());
        let window = self.windows().into_iter().find(|window| window.contains(&first.start));
        let end = window.expect("it was drawn from one").end;
        let next = |last: &Range<u64>| Some(last.end..end.min(last.end + 1 + random.below(32)));
        let run = std::iter::successors(Some(first), next).take_while(|sectors| !sectors.is_empty());
        let send = async |sectors: Range<u64>| {
            if random.chance(0.2) {
                rt.sleep(rt.jitter(Duration::from_micros(*random.pick(&[100, 1000, 100_000])))).await;
            }
            let is_read = random.chance(0.15);
            let around = sectors.start - sectors.start % 8..sectors.end;
            self.send(if is_read { Request::Read(around) } else { Request::Write { sectors } }).await
        };
        join_all(run.take(2 + random.below(4) as usize).map(send)).await;
    }

    /// Says whether it succeeded.
    pub async fn send(self: &Rc<Self>, request: Request) -> bool {
        let this = self.clone();
        self.server.call(async move |_| this.perform(request).await).await == Some(true)
    }

    async fn perform(&self, request: Request) -> bool {
        let (stage, name, rt) = (&self.stage, &self.name, self.stage.cluster.rt());
        let (handle, fenced) = (&self.handle, &self.is_fenced);
        let (stopwatch, issued) = (Stopwatch::start(stage, &self.server), stage.tick());
        self.active_at.set(rt.now());
        // A flush asks nobody, so it need only fail once its gateway knows.
        let is_flush = matches!(request, Request::Flush);
        let has_ended = self.vm.as_ref().is_some_and(|vm| vm.ending.get() == Ending::Certain);
        let must_fail = fenced.get() || ((self.superseded.get() || has_ended) && !is_flush);
        let outcome = match request.clone() {
            Request::Read(sectors) => self.read(handle, sectors).await,
            Request::Extents(sectors) => self.extents(handle, sectors).await,
            Request::Write { sectors } => self.change(handle, sectors, false).await,
            Request::Zero { sectors } => self.change(handle, sectors, true).await,
            Request::Flush => handle.flush().await,
        };
        let took = stopwatch.elapsed();
        self.active_at.set(rt.now());
        tracing::trace!("{name}, era {}: {request:?} took {took:?}: {outcome:?}", self.era);
        let may_wait = self.vm.as_ref().is_some_and(|vm| vm.waits_out_outages);
        assert!(may_wait || !stopwatch.has_exceeded(STALL_MAX), "{name}: {request:?} stalled for {took:?}");
        stage.work.borrow_mut().fenced_probes += u64::from(must_fail);
        let Err(error) = outcome else {
            assert!(!must_fail, "wrong answer: {name}: {request:?} worked on a fenced handle");
            if !is_flush {
                self.served.update(|served| served.max(issued));
            }
            return true;
        };
        let is_doomed =
            self.vm.as_ref().is_some_and(|vm| vm.doomed.get() || vm.ending.get() != Ending::NotYet);
        let is_excused = match error {
            IoError::Fenced if self.vm.is_some() => is_doomed,
            IoError::TimedOut | IoError::NoSpace if may_wait => false,
            IoError::Fenced | IoError::ShuttingDown => true,
            IoError::TimedOut | IoError::NoSpace => {
                took >= ERROR_AFTER || stopwatch.by_own_clock() >= ERROR_AFTER_BY_OWN_CLOCK
            }
            IoError::OutOfRange | IoError::ReadOnly => false,
        };
        let has_cause = self.superseded.get() || !self.is_healthy() || is_doomed;
        assert!(is_excused && has_cause, "needless error: {name}: {request:?} gave {error:?} after {took:?}");
        fenced.update(|fenced| fenced || error == IoError::Fenced);
        self.troubled.set(true);
        false
    }

    fn judge(&self, issued: u64, sectors: Range<u64>, stamp_of: impl Fn(u64) -> Stamp) {
        let reader = Reader { era: self.era, issued, answered: self.stage.tick() };
        for (index, sector) in self.stage.plan.area.within(sectors) {
            let verdict = self.history.borrow_mut().read(index, stamp_of(sector), reader);
            verdict.unwrap_or_else(|why| panic!("wrong answer: {}, sector {sector}: {why}", self.name));
        }
    }

    async fn read(&self, handle: &Connection, sectors: Range<u64>) -> Result<(), IoError> {
        let issued = self.stage.tick();
        let stamps = read_stamps(&self.name, handle, sectors.clone()).await?;
        self.judge(issued, sectors.clone(), |sector| stamps[(sector - sectors.start) as usize]);
        self.stage.work.borrow_mut().reads += 1;
        Ok(())
    }

    /// A hole is a read of zeros.
    async fn extents(&self, handle: &Connection, sectors: Range<u64>) -> Result<(), IoError> {
        let (issued, mut at) = (self.stage.tick(), sectors.start);
        for extent in handle.extents(at * SECTOR, (sectors.end - at) * SECTOR).await? {
            let end = at + extent.length / SECTOR;
            if extent.hole {
                self.judge(issued, at..end, |_| ZEROS);
            }
            at = end;
        }
        assert!(sectors.start < at && at <= sectors.end, "wrong answer: extents of {sectors:?} end at {at}");
        Ok(())
    }

    async fn change(&self, handle: &Connection, sectors: Range<u64>, zeros: bool) -> Result<(), IoError> {
        let (stage, issued) = (&self.stage, self.stage.tick());
        let write = Write::new(if zeros { ZEROS } else { issued }, self.era, issued);
        let write = Rc::new(write);
        if !self.superseded.get() {
            let mut history = self.history.borrow_mut();
            stage.plan.area.within(sectors.clone()).for_each(|(index, _)| history.write(index, &write));
        }
        self.end_source(Ending::Possible);
        let offset = sectors.start * SECTOR;
        let outcome = match zeros {
            true => handle.zero(offset, sectors.end * SECTOR - offset).await,
            false => handle.write(offset, fill(issued, sectors).into()).await,
        };
        outcome.inspect_err(|_| write.failed.set(stage.tick()))?;
        write.answered.set(stage.tick());
        self.end_source(Ending::Certain);
        stage.work.borrow_mut().writes += 1;
        self.announce_save();
        Ok(())
    }

    fn end_source(&self, ending: Ending) {
        if let Some(source) = self.vm.as_ref().and_then(|vm| vm.sources_ending.as_ref()) {
            source.update(|so_far| so_far.max(ending));
        }
    }

    fn announce_save(&self) {
        self.stage.last_node.set(self.server.index);
        self.stage.saved.notify();
    }
}
