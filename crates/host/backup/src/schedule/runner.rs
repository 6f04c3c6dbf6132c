//! The service: following the cluster's schedules and disks, and starting each VM's job in its turn.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::rc::Rc;
use std::time::{Duration, UNIX_EPOCH};

use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_client::{Client, ClientError, Fault};
use kelpie_node_api::{GROUP_SIZE_MAX, Schedule};
use tokio::time::{Instant, sleep};

use super::Equipment;
use super::job::{Job, check_store};
use super::plan::{self, Known, Sighting, hash};
use super::vms::Vm;
use crate::error::{Error, Result};
use crate::format::Id;

const SCHEDULES_POLL: Duration = Duration::from_secs(1);
/// Between these, a schedule's disks are listed twice a period.
const LISTING_INTERVAL_MIN: Duration = Duration::from_secs(1);
const LISTING_INTERVAL_MAX: Duration = Duration::from_secs(300);
/// A failed job is tried again after this, then twice as long, and so on, and at the latest in the next period.
const RETRY_PAUSE_MIN: Duration = Duration::from_millis(250);
const RETRY_PAUSE_MAX: Duration = Duration::from_secs(3600);
/// Each looks at every VM, so long periods get long ticks.
const TICK_MIN: Duration = Duration::from_millis(50);
const TICK_MAX: Duration = Duration::from_secs(1);
/// How long a node may take to answer before the next is asked too.
const NODE_HEAD_START: Duration = Duration::from_millis(250);
/// A runner is late by a random share of this part of the period, so that it mostly finds another's runs done.
const LAG_PART: u64 = 8;

/// Which VMs are this runner's: those with a disk whose share's hash leaves `index` when divided by `count`.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    pub index: u64,
    pub count: u64,
}

/// How a schedule is doing, among this runner's share of its disks.
#[derive(Debug, PartialEq, Eq)]
pub struct Health {
    pub schedule: Schedule,
    pub disks: usize,
    /// Those whose last job failed.
    pub failing_disks: usize,
    /// The time of the newest run of the disk that has gone longest without one, or since when that has been owed one.
    pub oldest: Option<u64>,
}

pub struct Runner<'a> {
    equipment: &'a Equipment<'a>,
    share: Share,
    jobs_max: usize,
    lag: u64,
    next_node: Cell<usize>,
    /// By id. It is unset until the cluster has answered.
    tracked: RefCell<Option<BTreeMap<u64, Rc<Tracked>>>>,
}

/// What is known of one schedule.
struct Tracked {
    schedule: RefCell<Rc<Schedule>>,
    is_listing: Cell<bool>,
    listed_at: Cell<Option<Instant>>,
    known: RefCell<BTreeMap<u64, Known>>,
    /// It is unset until they have been listed, and if the schedule is another runner's.
    vms: RefCell<Option<BTreeMap<String, Rc<Turn>>>>,
    /// Since when each disk has been owed a run.
    owed_since: RefCell<BTreeMap<u64, u64>>,
    /// No job starts while the store is out of reach.
    is_store_down: Cell<bool>,
    complaints: Complaints,
}

/// One VM's progress through its periods.
struct Turn {
    vm: Vm,
    hash: u64,
    serial: Cell<Option<(u64, Instant)>>,
    is_running: Cell<bool>,
    /// The period that the rest is about.
    period: Cell<Option<u64>>,
    is_done: Cell<bool>,
    has_snapshots: Cell<bool>,
    failures: Cell<u32>,
    /// When its last job began, and when the next may.
    began: Cell<Option<Instant>>,
    retry_at: Cell<Option<Instant>>,
}

type Due = (Rc<Tracked>, Rc<Turn>);

/// So that a lasting trouble is logged once.
#[derive(Default)]
struct Complaints(RefCell<BTreeSet<String>>);

impl Complaints {
    fn replace(&self, present: impl IntoIterator<Item = String>, log: &dyn Fn(String)) {
        let earlier = self.0.replace(present.into_iter().collect());
        self.0.borrow().difference(&earlier).cloned().for_each(log);
    }
}

fn now() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

/// When the period began whose run is the latest to be due, and how long ago that became due.
fn due_period(every: u64, vm_hash: u64, lag: u64, now: Duration) -> (u64, Duration) {
    let (whole, lag_max) = (every * 1000, every * 1000 / LAG_PART);
    let shifted = (now.as_millis() as u64).saturating_sub(vm_hash % (whole - lag_max) + lag % lag_max);
    (shifted / whole * every, Duration::from_millis(shifted % whole))
}

impl<'a> Runner<'a> {
    pub fn new(equipment: &'a Equipment<'a>, share: Share, jobs_max: usize) -> Self {
        assert!(share.index < share.count && jobs_max > 0 && !equipment.nodes.is_empty());
        let lag = hash(&Id::random().to_string());
        Self { equipment, share, jobs_max, lag, next_node: Cell::new(0), tracked: RefCell::new(None) }
    }

    /// It bears every failure, and may be dropped at any moment.
    pub async fn run(&self) -> Infallible {
        futures::join!(self.follow_schedules(), self.dispatch()).0
    }

    /// `None` until it knows of every schedule's disks. A short list could hide a stale backup.
    pub fn health(&self) -> Option<Vec<Health>> {
        let mut all = Vec::new();
        for tracked in self.tracked.borrow().as_ref()?.values() {
            tracked.listed_at.get()?;
            let (vms, known, owed_since) =
                (tracked.vms.borrow(), tracked.known.borrow(), tracked.owed_since.borrow());
            let Some(turns) = vms.as_ref().map(BTreeMap::values) else { continue };
            let disks = || turns.clone().flat_map(|turn| turn.vm.disks.iter().map(move |it| (turn, it.id)));
            let time = |id| known.get(&id).and_then(|it| it.saved).unwrap_or(owed_since[&id]);
            all.push(Health {
                schedule: Schedule::clone(&tracked.schedule.borrow()),
                disks: disks().count(),
                failing_disks: disks()
                    .filter(|(turn, _)| turn.failures.get() > 0 || tracked.is_store_down.get())
                    .count(),
                oldest: disks().map(|(_, id)| time(id)).min(),
            });
        }
        Some(all)
    }

    /// Takes them in turn, and passes over those that are slow to answer.
    async fn any_node(&self) -> std::result::Result<&'a Client, ClientError> {
        let (nodes, first) = (self.equipment.nodes, self.next_node.replace(self.next_node.get() + 1));
        if let [only] = nodes {
            return Ok(only);
        }
        let attempt = async |nth: usize| {
            sleep(NODE_HEAD_START * nth as u32).await;
            let node = &nodes[(first + nth) % nodes.len()];
            if node.about().await?.joined { Ok(node) } else { Err(Fault::Joining.into()) }
        };
        futures::future::select_ok((0..nodes.len()).map(|nth| attempt(nth).boxed_local()))
            .await
            .map(|(node, _)| node)
    }

    async fn follow_schedules(&self) -> Infallible {
        let (listings, complaints) = (&mut FuturesUnordered::new(), Complaints::default());
        loop {
            let asked = beside(listings, async { self.any_node().await?.schedules().await }).await;
            let complaint = asked.as_ref().err().map(|error| format!("can't list the schedules: {error}"));
            complaints.replace(complaint, self.equipment.log);
            if let Ok(found) = asked {
                let mut earlier = self.tracked.take().unwrap_or_default();
                let track = |it: Schedule| (it.id, Tracked::update(earlier.remove(&it.id), it));
                self.tracked.replace(Some(found.schedules.into_iter().map(track).collect()));
            }
            for tracked in self.tracked.borrow().iter().flat_map(BTreeMap::values) {
                let half = Duration::from_secs(tracked.schedule.borrow().every) / 2;
                let interval = half.clamp(LISTING_INTERVAL_MIN, LISTING_INTERVAL_MAX);
                if tracked.listed_at.get().is_none_or(|it| it.elapsed() >= interval)
                    && !tracked.is_listing.replace(true)
                {
                    listings.push(self.follow_disks(tracked.clone()));
                }
            }
            beside(listings, sleep(SCHEDULES_POLL)).await;
        }
    }

    async fn follow_disks(&self, tracked: Rc<Tracked>) {
        let (schedule, began) = (tracked.schedule.borrow().clone(), Instant::now());
        let complaints = match Box::pin(self.list_disks(&tracked, &schedule)).await {
            Ok(complaints) => {
                tracked.listed_at.set(Some(began));
                complaints
            }
            Err(error) => vec![format!("can't list its disks: {error}")],
        };
        tracked
            .complaints
            .replace(complaints.iter().map(|it| format!("{}: {it}", schedule.name)), self.equipment.log);
        tracked.is_listing.set(false);
    }

    /// Gives what the operator should know.
    async fn list_disks(&self, tracked: &Tracked, schedule: &Schedule) -> Result<Vec<String>> {
        let (client, mut complaints) = (self.any_node().await?, Vec::new());
        let repository = match schedule.to.as_deref().map(self.equipment.open_store) {
            None => Ok(None),
            Some(Ok(None)) => {
                return Ok(vec!["its store is not among this runner's, so it is left to another".into()]);
            }
            Some(Ok(Some(it))) => check_store(&it, client).await.map(|_| Some(it)),
            Some(Err(error)) => Err(error),
        };
        tracked.is_store_down.set(repository.is_err());
        let disks = plan::list(client, schedule).await?;
        match &repository {
            Err(error) => complaints.push(error.to_string()),
            Ok(repository) => {
                let outdated = disks.iter().filter_map(|disk| {
                    let sighting = Sighting::of(disk, schedule, now().as_secs());
                    Some((disk, Known::if_outdated(tracked.known.borrow().get(&disk.id), sighting)?))
                });
                let outdated = outdated.collect();
                for (id, mut found) in
                    Box::pin(plan::look(client, repository.as_ref(), schedule, outdated)).await
                {
                    let mut known = tracked.known.borrow_mut();
                    // A node's clock may be ahead.
                    found.saved = known
                        .get(&id)
                        .and_then(|it| it.saved)
                        .or(found.saved.map(|it| it.min(now().as_secs())));
                    known.insert(id, found);
                }
            }
        }

        let earlier = tracked.owed_since.take();
        let since = |id, created: u64| {
            earlier.get(&id).copied().unwrap_or(created.max(schedule.created).min(now().as_secs()))
        };
        tracked.owed_since.replace(disks.iter().map(|it| (it.id, since(it.id, it.created))).collect());
        tracked.known.borrow_mut().retain(|id, _| tracked.owed_since.borrow().contains_key(id));
        let is_own = |key: &str| hash(&format!("share {key}")) % self.share.count == self.share.index;
        let (vms, too_large) = plan::group(&disks, &tracked.known.borrow(), is_own);
        complaints.extend(
            too_large
                .iter()
                .map(|key| format!("over {GROUP_SIZE_MAX} disks have {key}, so each is taken alone")),
        );
        let mut earlier = tracked.vms.take().unwrap_or_default();
        let turn = |(key, vm): (String, Vm)| {
            let turn = earlier.remove(&key).filter(|it| it.vm == vm);
            let turn = turn.unwrap_or_else(|| Turn::new(vm, hash(&format!("{} {key}", schedule.id))).into());
            (key, turn)
        };
        tracked.vms.replace(Some(vms.into_iter().map(turn).collect()));
        Ok(complaints)
    }

    async fn dispatch(&self) -> Infallible {
        let (mut jobs, mut queue) = (FuturesUnordered::new(), Vec::new());
        let mut next_tick = Instant::now();
        loop {
            if Instant::now() >= next_tick {
                let tick;
                (queue, tick) = self.due();
                next_tick = Instant::now() + tick;
            }
            while jobs.len() < self.jobs_max
                && let Some((tracked, turn)) = queue.pop()
            {
                turn.is_running.set(true);
                jobs.push(Box::pin(self.work(tracked, turn)));
            }
            tokio::select! {
                Some(()) = jobs.next() => {}
                () = tokio::time::sleep_until(next_tick) => {}
            }
        }
    }

    /// The VMs whose jobs may start, with the one that has waited longest for a job last. It also gives when to look again.
    fn due(&self) -> (Vec<Due>, Duration) {
        let (mut due, mut tick, now, instant) = (Vec::new(), TICK_MAX, now(), Instant::now());
        for tracked in self.tracked.borrow().iter().flat_map(BTreeMap::values) {
            let schedule = tracked.schedule.borrow();
            let every = Duration::from_secs(schedule.every);
            tick = tick.min(every / 32).max(TICK_MIN);
            let vms = tracked.vms.borrow();
            let turns = vms.iter().flat_map(BTreeMap::values).filter(|_| !tracked.is_store_down.get());
            for turn in turns.filter(|it| !it.is_running.get()) {
                let (period, overdue) = due_period(schedule.every, turn.hash, self.lag, now);
                if turn.period.replace(Some(period)) != Some(period) {
                    // A new schedule owes nothing from before it, or all its VMs would be due at once.
                    turn.is_done.set(
                        now.checked_sub(Duration::from_secs(schedule.created))
                            .is_some_and(|age| age < overdue),
                    );
                    turn.has_snapshots.set(false);
                    turn.retry_at.set(None);
                }
                if !turn.is_done.get() && turn.retry_at.get().is_none_or(|it| it <= instant) {
                    due.push((tracked.clone(), turn.clone()));
                }
            }
        }
        due.sort_by_key(|(_, turn)| std::cmp::Reverse(turn.began.get()));
        (due, tick)
    }

    async fn work(&self, tracked: Rc<Tracked>, turn: Rc<Turn>) {
        let (schedule, period) = (tracked.schedule.borrow().clone(), turn.period.get().expect("it is due"));
        turn.began.set(Some(Instant::now()));
        let attempt = async {
            let (equipment, client, vm) = (self.equipment, self.any_node().await?, &turn.vm);
            let (has_snapshots, serial, saved) = (&turn.has_snapshots, &turn.serial, Cell::new(None));
            let job =
                Job { equipment, client, schedule: &schedule, vm, period, has_snapshots, serial, saved };
            let outcome = Box::pin(job.run()).await;
            for disk in &turn.vm.disks {
                let mut known = tracked.known.borrow_mut();
                let known = known.entry(disk.id).or_default();
                known.saved = job.saved.get().map(|it| it.min(now().as_secs())).or(known.saved);
                known.as_of.take_if(|_| matches!(outcome, Err(Error::VmChanged)));
            }
            outcome
        };
        match attempt.await {
            Ok(()) => {
                turn.is_done.set(true);
                turn.failures.set(0);
            }
            Err(error) => {
                (self.equipment.log)(format!("{}: {}: {error}", schedule.name, turn.vm));
                // Reading the same damage again would only cost.
                turn.is_done.set(matches!(error, Error::DamagedBackups(_)));
                let failures = turn.failures.replace(turn.failures.get().saturating_add(1));
                let pause =
                    RETRY_PAUSE_MIN.saturating_mul(2u32.saturating_pow(failures)).min(RETRY_PAUSE_MAX);
                turn.retry_at.set(Some(Instant::now() + pause));
            }
        }
        turn.is_running.set(false);
    }
}

/// Lets `others` go on while it waits for `work`.
async fn beside<T>(
    others: &mut FuturesUnordered<impl Future<Output = ()>>,
    work: impl Future<Output = T>,
) -> T {
    let mut work = Box::pin(work);
    loop {
        tokio::select! {
            done = &mut work => return done,
            Some(()) = others.next() => {}
        }
    }
}

impl Tracked {
    fn update(earlier: Option<Rc<Self>>, schedule: Schedule) -> Rc<Self> {
        let Some(tracked) = earlier else {
            return Rc::new(Self {
                schedule: RefCell::new(schedule.into()),
                is_listing: Cell::default(),
                listed_at: Cell::default(),
                known: RefCell::default(),
                vms: RefCell::default(),
                owed_since: RefCell::default(),
                is_store_down: Cell::default(),
                complaints: Complaints::default(),
            });
        };
        if **tracked.schedule.borrow() != schedule {
            tracked.schedule.replace(schedule.into());
            tracked.listed_at.set(None);
        }
        tracked
    }
}

impl Turn {
    fn new(vm: Vm, hash: u64) -> Self {
        Self {
            vm,
            hash,
            serial: Cell::default(),
            is_running: Cell::default(),
            period: Cell::default(),
            is_done: Cell::default(),
            has_snapshots: Cell::default(),
            failures: Cell::default(),
            began: Cell::default(),
            retry_at: Cell::default(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn forty_thousand_vms_are_spread_over_the_day_and_each_is_due_within_its_own() {
        const DAY: u64 = 86_400;
        let mut by_hour = [0; 24];
        for vm in 0..40_000 {
            let (period, overdue) =
                due_period(DAY, hash(&vm.to_string()), hash("runner"), Duration::from_secs(101 * DAY));
            assert_eq!(period, 100 * DAY);
            by_hour[23 - overdue.as_secs() as usize / 3600] += 1;
        }
        assert!(by_hour.iter().all(|&count| count < 40_000 / 19), "{by_hour:?}");
    }
}
