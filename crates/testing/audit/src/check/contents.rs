//! The rules about what reads return: P1, P2, P3, the settling of doubts, and atomicity.

use std::collections::HashMap;

use super::block::{Block, Sectors, Source, Touch};
use super::horizon::{Horizon, Witness};
use super::index::Index;
use super::report::{Report, Rule, seconds};
use crate::history::{Id, Kind, Micros, NEVER, Reply, Request, Snapshot, Target, Volume};
use crate::sector::{BLOCK, Value};

/// What a snapshot was first read to hold, by sector.
type Image = Vec<Option<Value>>;

pub fn check(index: &Index, report: &mut Report) {
    // In order of creation, keeping only the images that a later volume starts from.
    let mut bases: HashMap<Id, Image> = HashMap::new();
    for volume in index.volumes.values() {
        let own = index.snapshots.values().filter(|snapshot| snapshot.volume == volume.id);
        let mut points: Vec<_> = own.map(|snapshot| Point::new(index, snapshot, report)).collect();
        let base = volume.base.map(|id| bases.get(&id));
        if base.is_some_and(|image| image.is_none_or(|image| image.contains(&None))) {
            let name = &volume.name;
            report.breach(Rule::TooLittleWork, || format!("{name} starts from a snapshot that wasn't read"));
            continue;
        }
        for (number, requests) in (0..).zip(requests_by_block(index, volume)) {
            let first = number * BLOCK;
            let touch = |&request| Touch { request, sectors: sectors_of(request, first) };
            let touches: Vec<_> = requests.iter().map(touch).collect();
            let base = base.flatten().map_or([Some(Value::Zero); BLOCK as usize], |image| cut(image, first));
            let block = Block::new(index, &touches, base);
            Judge { index, volume, block: &block, first, report }.judge(&touches, &mut points);
        }
        for point in points {
            point.conclude(report);
            if index.volumes.values().any(|volume| volume.base == Some(point.snapshot.id)) {
                bases.insert(point.snapshot.id, point.image);
            }
        }
    }
}

/// For each block, its requests in order of start.
fn requests_by_block<'a>(index: &'a Index, volume: &Volume) -> Vec<Vec<&'a Request>> {
    let all = index.sessions_on(Target::Volume(volume.id)).flat_map(|session| &session.requests);
    let mut requests: Vec<_> = all.filter(|r| r.op.changes_data() || r.succeeded()).collect();
    requests.sort_by_key(|request| request.span.start);
    // The disk may have grown.
    let snapshots = index.snapshots.values().filter(|snapshot| snapshot.volume == volume.id);
    let ends = requests.iter().map(|r| r.op.first + r.op.count).chain(snapshots.map(|s| s.sectors));
    let mut blocks = vec![Vec::new(); ends.fold(volume.sectors, u32::max).div_ceil(BLOCK) as usize];
    for &request in requests {
        let op = request.op;
        for number in op.first / BLOCK..(op.first + op.count).div_ceil(BLOCK) {
            blocks[number as usize].push(request);
        }
    }
    blocks
}

/// What a request wrote or read in the block that starts at sector `first`.
fn sectors_of(request: &Request, first: u32) -> Sectors {
    let written = if request.op.kind == Kind::Write { Value::Data(request.id) } else { Value::Zero };
    let runs = match &request.reply {
        Reply::Done(runs) if request.op.kind == Kind::Read => runs.as_slice(),
        _ => &[(request.op.count, written)],
    };
    let mut sectors = Sectors::default();
    let mut start = request.op.first;
    for &(count, value) in runs {
        for sector in start.max(first)..(start + count).min(first + BLOCK) {
            sectors[(sector - first) as usize] = Some(value);
        }
        start += count;
    }
    sectors
}

/// What a disk gains by growing is zeros.
fn cut(image: &Image, first: u32) -> Sectors {
    std::array::from_fn(|sector| image.get(first as usize + sector).copied().unwrap_or(Some(Value::Zero)))
}

/// The search for the moment that a snapshot shows. Each sector narrows it from both ends.
struct Point<'a> {
    snapshot: &'a Snapshot,
    image: Image,
    earliest: (Micros, String),
    latest: (Micros, String),
}

impl<'a> Point<'a> {
    fn new(index: &Index, snapshot: &'a Snapshot, report: &mut Report) -> Point<'a> {
        let mut image: Image = vec![None; snapshot.sectors as usize];
        for read in index.sessions_on(Target::Snapshot(snapshot.id)).flat_map(|session| &session.requests) {
            let Reply::Done(runs) = &read.reply else { continue };
            if read.op.changes_data() {
                report.breach(Rule::SnapshotChanged, || {
                    format!("{} took {}", snapshot.name, index.describe(read))
                });
            }
            let values = runs.iter().flat_map(|&(count, value)| std::iter::repeat_n(value, count as usize));
            for (sector, value) in (read.op.first as usize..).zip(values) {
                let before = *image[sector].get_or_insert(value);
                if before != value {
                    report.breach(Rule::SnapshotChanged, || {
                        let (name, read) = (&snapshot.name, index.describe(read));
                        format!("{name} sector {sector} was {before:?}, then {value:?} in {read}")
                    });
                }
            }
        }
        let span = snapshot.span;
        Point {
            snapshot,
            image,
            earliest: (span.start, "it was issued then".into()),
            latest: (span.end, "it was acknowledged then".into()),
        }
    }

    fn conclude(&self, report: &mut Report) {
        let ((earliest, why_after), (latest, why_before)) = (&self.earliest, &self.latest);
        if earliest > latest {
            report.breach(Rule::SnapshotPoint, || {
                let (name, earliest, latest) = (&self.snapshot.name, seconds(*earliest), seconds(*latest));
                format!("{name} is from after {earliest} ({why_after}) and before {latest} ({why_before})")
            });
        }
    }
}

struct Judge<'a, 'r> {
    index: &'a Index<'a>,
    volume: &'a Volume,
    block: &'a Block<'a>,
    /// The block's first sector.
    first: u32,
    report: &'r mut Report,
}

impl Judge<'_, '_> {
    fn judge(&mut self, touches: &[Touch], points: &mut [Point]) {
        let reads = || touches.iter().filter(|touch| touch.request.op.kind == Kind::Read);
        let index = self.index;
        let mut horizon = self.block.horizon(0);
        for sector in 0..BLOCK as usize {
            let repeats = self.block.repeats(sector);
            if !repeats {
                if sector > 0 {
                    horizon = self.block.horizon(sector);
                }
                reads().for_each(|read| self.judge_read(&horizon, sector, read));
            }
            for point in points.iter_mut() {
                let seen = cut(&point.image, self.first);
                if !repeats || seen[sector] != seen[sector - 1] {
                    self.narrow(&horizon, sector, point);
                }
            }
        }
        for read in reads() {
            self.judge_whole(&read.sectors, read.request.span.end, || index.describe(read.request));
        }
        for Point { image, snapshot, .. } in points {
            self.judge_whole(&cut(image, self.first), snapshot.span.end, || snapshot.name.clone());
        }
    }

    fn judge_read(&mut self, horizon: &Horizon, sector: usize, read: &Touch) {
        let (request, Some(value)) = (read.request, read.sectors[sector]) else { return };
        let mut stale: Option<(Source, Witness)> = None;
        for source in self.block.sources(sector, value, request.span.end) {
            match horizon.against(value, source.known) {
                Some(witness) if witness.binds < request.span.start => {
                    _ = stale.get_or_insert((source, witness))
                }
                _ => return,
            }
        }
        let (index, place) = (self.index, self.place(sector));
        let Some((source, witness)) = stale else {
            return self.report.breach(Rule::Foreign, || {
                format!("{place}: {} returned {value:?}, which wasn't written there", index.describe(request))
            });
        };
        let failed = source.write.is_some_and(|write| matches!(write.request.reply, Reply::Error(_)));
        let deserted = |write: &Touch| index.sessions[&write.request.session].deserted;
        let rule = if failed && value != Value::Zero {
            Rule::FailedWrite
        } else if source.write.is_some_and(|write| deserted(write) < witness.request.span.start) {
            Rule::Deserted
        } else if witness.request.op.kind == Kind::Read {
            Rule::Settled
        } else {
            Rule::Saved
        };
        self.report.breach(rule, || {
            format!(
                "{place}: {} returned {value:?} from {}, though {} had put or seen {:?} there, binding from {}",
                index.describe(request),
                describe_source(index, &source),
                index.describe(witness.request),
                witness.value,
                seconds(witness.binds),
            )
        });
    }

    fn narrow(&mut self, horizon: &Horizon, sector: usize, point: &mut Point) {
        let number = self.first as usize + sector;
        let Some(&Some(value)) = point.image.get(number) else { return };
        let (index, snapshot) = (self.index, point.snapshot);
        let expiry = |witness: Option<Witness>| witness.map_or(NEVER, |witness| witness.binds);
        let sources = self.block.sources(sector, value, NEVER);
        let mut lives: Vec<_> = sources.map(|s| (s, horizon.against(value, s.known))).collect();
        let fits = |(source, witness): &(Source, Option<Witness>)| {
            source.start <= snapshot.span.end && expiry(*witness) >= snapshot.span.start
        };
        if lives.iter().any(fits) {
            lives.retain(fits);
        } else if let Some(&nearest) = lives.iter().find(|(source, _)| source.start <= snapshot.span.end) {
            lives = vec![nearest];
        }
        let Some((oldest, _)) = lives.iter().min_by_key(|(source, _)| source.start) else {
            return self.report.breach(Rule::Foreign, || {
                format!("{} sector {number} holds {value:?}, which wasn't written there", snapshot.name)
            });
        };
        if oldest.start > point.earliest.0 {
            point.earliest =
                (oldest.start, format!("sector {number} has {}", describe_source(index, oldest)));
        }
        if let Some(Some(witness)) = lives.iter().map(|life| life.1).max_by_key(|witness| expiry(*witness))
            && witness.binds < point.latest.0
        {
            let newer = index.describe(witness.request);
            point.latest = (witness.binds, format!("sector {number} has {value:?}, older than {newer}"));
        }
    }

    fn judge_whole(&mut self, seen: &Sectors, time: Micros, reader: impl FnOnce() -> String) {
        if let Some(sector) = self.block.torn(seen, time) {
            let place = self.place(sector);
            self.report
                .breach(Rule::Atomic, || format!("{place}: {} shows a torn block: {seen:?}", reader()));
        }
    }

    fn place(&self, sector: usize) -> String {
        format!("{} sector {}", self.index.name(Target::Volume(self.volume.id)), self.first as usize + sector)
    }
}

fn describe_source(index: &Index, source: &Source) -> String {
    source.write.map_or("the volume's first contents".into(), |write| index.describe(write.request))
}
