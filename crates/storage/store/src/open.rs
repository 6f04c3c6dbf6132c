//! Starting up: replaying the log. No map is read, and no block but those of its last commits.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::sabotage::StoreSync;
use kelpie_env::{FileError, Folder, Rt};
use kelpie_types::{ClusterId, ObjectId, Provenance};

use crate::backlog::Backlog;
use crate::breath::Breath;
use crate::cache::Leaves;
use crate::clean::Cleaning;
use crate::gauge::Gauge;
use crate::index::Index;
use crate::log::{Log, Replay};
use crate::pages::{MIB, Pages};
use crate::record::{Record, Totals};
use crate::shared::Shared;
use crate::space::Allocator;
use crate::spare::Spare;
use crate::{CopyInfo, OpenError, Options, Space, Store, overwrites, staging};

pub const DATA_PREFIX: &str = "store-data-";
/// 4 TiB, well within what ext4 allows a file.
pub const DATA_PAGES_PER_FILE: u64 = (4 << 20) * MIB;
/// Sorting this much holds the event loop for tens of milliseconds, but only while a large store opens.
const SORTED_BYTES_MAX: usize = 16 << 20;

/// A store whose head has been read, which is quick. Loading it takes time in proportion to what it holds.
pub struct Unloaded {
    rt: Rt,
    folder: Rc<dyn Folder>,
    log: Log,
}

impl Unloaded {
    /// Opens the files named `store*`, or makes them.
    pub async fn open(rt: Rt, folder: Rc<dyn Folder>) -> Result<Self, OpenError> {
        Ok(Self { log: Log::open(rt.clone(), folder.clone()).await?, rt, folder })
    }

    /// The head's. [`Store::cluster`] differs if the log was copied in from another cluster.
    pub fn cluster(&self) -> Option<ClusterId> {
        self.log.cluster()
    }

    /// What [`Store::epoch`] will be.
    pub fn epoch(&self) -> Option<Provenance> {
        self.log.epoch()
    }

    /// What is damaged beyond repair is forgotten.
    pub async fn load(self, options: Options) -> Result<Store, OpenError> {
        let (shared, allocator) = load(self, options).await?;
        Ok(Store::start(shared, allocator))
    }
}

async fn load(
    Unloaded { rt, folder, log }: Unloaded,
    options: Options,
) -> Result<(Rc<Shared>, Rc<Allocator>), OpenError> {
    let data = Pages::open(rt.clone(), folder.clone(), DATA_PREFIX, DATA_PAGES_PER_FILE).await?;
    // A process that was killed may have left blocks that read well, and that no fsync has covered.
    if StoreSync::PagesAtStart.is_made() {
        data.sync().await;
    }
    let Replayed { index, spare, totals, is_unverified, suspects, cluster } = replay(&log, &data).await?;
    // The objects are the log's, whatever head lies beside it. An empty store may have been labelled anew.
    if let Some(logged) = cluster
        && index.scan(ObjectId::default()).next().is_some()
        && log.cluster().is_none_or(|named| !named.matches(logged))
    {
        log.assume_cluster(logged);
    }

    // Whatever lies beyond belongs to a batch that was never committed.
    data.drop_from(totals.frontier).await.ok();

    let shared = Rc::new(Shared {
        last_commit: rt.now().into(),
        cleaning: Cleaning::new(rt.clone(), &options),
        rt,
        data,
        is_closed: Default::default(),
        log,
        background: Default::default(),
        appending: Default::default(),
        is_unverified: is_unverified.into(),
        gauge: Gauge::new(folder),
        index: RefCell::new(index),
        leaves: Leaves::new(options.budget(totals.used).cache),
        options: options.into(),
        unlogged: suspects.into(),
        is_overwriting: false.into(),
        overwritten: Default::default(),
        outgrown: Default::default(),
        watches: Default::default(),
        unchanged: Default::default(),
        jobs: Default::default(),
        claimed: Default::default(),
        staging: Default::default(),
        flawed: Default::default(),
        unreadable: Default::default(),
        forgotten: Default::default(),
        long_reads: tokio::sync::Semaphore::new(crate::read::READING_MAX),
        busy_since: Default::default(),
        last_read: Default::default(),
        work: Default::default(),
    });
    let allocator = Rc::new(Allocator::new(shared.clone(), spare, totals));
    // Takes the pages that are kept back now, before anything else can fill the drive.
    allocator.promise(0, Space::Normal).await;
    Ok((shared, allocator))
}

/// The sum of the log's records.
#[derive(Default)]
struct Replayed {
    index: Index,
    spare: Spare,
    totals: Totals,
    is_unverified: bool,
    /// Records that mark the overwrites which were cut short.
    suspects: Vec<u8>,
    cluster: Option<ClusterId>,
}

struct Replaying<'a> {
    log: &'a Log,
    data: &'a Pages,
    sum: Replayed,
    backlog: Backlog,
    /// The writer's last commit, if it has overwrites.
    overwriting: Vec<u8>,
    /// The newest commit that it has taken is a staged write's, and was taken unread since another followed it.
    is_on_trust: bool,
    breath: Breath,
}

impl Replay for Replaying<'_> {
    async fn apply(&mut self, commit: &[u8], is_last: bool) -> Result<bool, FileError> {
        // All of a commit is parsed first, so that a malformed one changes nothing.
        let mut records = Vec::with_capacity(commit.len() / 32);
        for parsed in Record::parse(commit) {
            let Some(parsed) = parsed else { return Ok(false) };
            records.push(parsed);
            self.breath.spend(200).await;
        }
        let is_unverified = matches!(records.first(), Some((Record::Unverified, _)));
        if is_last && is_unverified {
            for (record, _) in &records {
                if !staging::has_landed(self.data, &self.log.witness, record).await? {
                    return Ok(false);
                }
            }
        }
        if !is_unverified {
            self.overwriting.clear();
        }
        self.sum.is_unverified = is_unverified;
        self.is_on_trust = is_unverified && !is_last;
        let (Replayed { index, spare, totals, cluster, .. }, backlog) = (&mut self.sum, &mut self.backlog);
        for (record, bytes) in records {
            match record {
                Record::Spare(runs) => runs.into_iter().for_each(|run| spare.insert(run)),
                Record::Taken(runs) => runs.into_iter().for_each(|run| spare.remove(run)),
                Record::Totals(newer) => *totals = newer,
                Record::SpareBits { region, bits } => spare.insert_bits(region, bits),
                Record::Delta { info, edits } => backlog.push(info.object, bytes, edits),
                Record::State { info: CopyInfo { object, .. }, .. } | Record::Removed(object) => {
                    backlog.supersede(object);
                    index.apply(record);
                }
                Record::Overwrites(_) => commit.clone_into(&mut self.overwriting),
                Record::Cluster(named) => *cluster = Some(named),
                Record::Unverified => {}
            }
            self.breath.spend(100 + bytes.len() / 8).await;
        }
        if backlog.is_full(index) {
            backlog.apply(index).await;
        }
        Ok(true)
    }
}

async fn replay(log: &Log, data: &Pages) -> Result<Replayed, OpenError> {
    let (sum, backlog, overwriting, breath) = Default::default();
    let mut replaying = Replaying { log, data, sum, backlog, overwriting, is_on_trust: false, breath };
    replaying.sum.index.replaying = true;
    log.replay(&mut replaying).await?;
    let Replaying { mut sum, mut backlog, overwriting, is_on_trust, .. } = replaying;
    if is_on_trust {
        seal(log).await;
    }
    backlog.apply(&mut sum.index).await;
    // Its memory is needed for sorting again.
    drop(backlog);
    sum.is_unverified |= !overwriting.is_empty();
    sum.suspects = overwrites::find_suspects(data, &overwriting).await;
    Record::all_of(&sum.suspects).for_each(|record| sum.index.apply(record));
    sum.index.replaying = false;
    list_all(&mut sum.index).await;
    Ok(sum)
}

/// Follows the log's last commit with an empty one, in place of one that was cut off. Otherwise the next start would
/// verify it, and take damage to its blocks for a write that never landed.
async fn seal(log: &Log) {
    let mut commit = Vec::new();
    Record::Unverified.append_to(&mut commit);
    if log.make_room(commit.len()).await.is_ok() {
        log.append(&commit, true).await;
    }
}

/// Tells the partitions of their copies, many at a time and in order, for the same reason.
async fn list_all(index: &mut Index) {
    let step = SORTED_BYTES_MAX / 2 / size_of::<CopyInfo>();
    let (mut next, mut copies, mut breath) = (Some(ObjectId::default()), Vec::new(), Breath::default());
    while let Some(from) = next {
        let mut rest = index.scan(from);
        copies.extend(rest.by_ref().take(step));
        next = rest.next().map(|info| info.object);
        drop(rest);
        copies.sort_by_cached_key(|info| info.object.partition());
        for info in copies.drain(..) {
            index.relist(None, Some(&info));
            breath.spend(300).await;
        }
    }
}
