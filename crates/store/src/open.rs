//! Starting up: replaying the log, without reading a single map or block.

use std::cell::RefCell;
use std::rc::Rc;

use kelpie_env::{Folder, Rt, yield_now};
use kelpie_types::ObjectId;

use crate::breath::Breath;
use crate::index::Index;
use crate::log::Log;
use crate::pages::{MIB, Pages};
use crate::record::{Record, Totals};
use crate::shared::Shared;
use crate::space::{Allocator, Gauge};
use crate::spare::Spare;
use crate::writer::Writer;
use crate::{OpenError, Space};

/// 4 TiB, well within what ext4 allows a file.
const DATA_PAGES_PER_FILE: u64 = (4 << 20) * MIB;

pub async fn open(rt: Rt, folder: Rc<dyn Folder>) -> Result<(Rc<Shared>, Writer), OpenError> {
    let log = Log::open(rt.clone(), folder.clone()).await?;
    let data = Pages::open(rt.clone(), folder.clone(), "store-data-", DATA_PAGES_PER_FILE).await?;
    let (mut index, mut spare, mut totals) = (Index::default(), Spare::default(), Totals::default());
    let mut breath = Breath::default();
    index.replaying = true;
    log.replay(async |address, commit| {
        let mut records = Vec::new();
        for parsed in Record::parse(address, commit) {
            let Some(parsed) = parsed else { return false };
            records.push(parsed);
            breath.spend(200).await;
        }
        for (record, location) in records {
            match record {
                Record::Spare(runs) => runs.into_iter().for_each(|run| spare.insert(run)),
                Record::Taken(runs) => runs.into_iter().for_each(|run| spare.remove(run)),
                Record::Totals(newer) => totals = newer,
                record => index.apply(record, location),
            }
            breath.spend(500 + 10 * location.length as usize).await;
        }
        true
    })
    .await?;
    index.replaying = false;
    list_all(&mut index).await;
    // Whatever lies beyond belongs to a batch that was never committed.
    data.drop_from(totals.frontier).await.ok();

    let shared = Rc::new(Shared {
        rt,
        data,
        log,
        gauge: Gauge::new(folder),
        index: RefCell::new(index),
        maps: Default::default(),
        watches: Default::default(),
        jobs: Default::default(),
        unlogged: Default::default(),
        flawed: Default::default(),
        forgotten: Default::default(),
        work: Default::default(),
    });
    let mut allocator = Allocator::new(shared.clone(), spare, totals);
    // Takes the pages that are kept back now, before anything else can fill the drive.
    allocator.promise(0, Space::Normal).await;
    Ok((shared.clone(), Writer::new(shared, allocator)))
}

async fn list_all(index: &mut Index) {
    const STEP: usize = 1024;
    let mut next = Some(ObjectId::default());
    while let Some(from) = next {
        let copies: Vec<_> = index.scan(from).take(STEP + 1).collect();
        next = copies.get(STEP).map(|info| info.object);
        copies.iter().take(STEP).for_each(|info| index.relist(None, Some(info)));
        yield_now().await;
    }
}
