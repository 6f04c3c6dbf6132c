//! Makes, fills and clones the host's disks, and plans a snapshot of each.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use super::{disks, draw, filled_as};
use crate::attach::{Attached, attach, disconnect, fill, in_parallel, write};
use crate::disk::Demand;
use crate::mix::{Requests, mixed_requests_for};
use crate::shell::output_of;
use crate::{Action, Contents, Error, Mix, Plan, Uri};

const FILL_THREADS: usize = 4;
/// While disks are aged, a snapshot lasts until half of its disk's size has been written.
const SNAPSHOTS_PER_OVERWRITE: u32 = 2;

/// Where the host's disks are to be.
#[derive(Clone, Debug)]
pub struct Site {
    /// With `{}` for a disk's name. It isn't needed if `manage` prints each new disk's URI and nothing else,
    /// or takes `disk url NAME`.
    pub uri: Option<String>,
    /// Begins every name.
    pub name: String,
    /// A shell command that takes Kelpie's words for creating, snapshotting and cloning a disk.
    pub manage: Option<String>,
    /// How many times its size is written over each disk, at random, before the load.
    pub age: u32,
}

/// A disk or an image that is to be filled.
struct Blank {
    uri: Uri,
    bytes: u64,
    /// For its stamps.
    number: u32,
}

/// Gets the disks ready, and adds them, their contents and their snapshots to `plan`.
pub fn set_up(site: &Site, plan: &mut Plan) -> Result<(), Error> {
    plan.check_settings()?;
    let wanted = site.names_and_sizes(plan.span);
    let clones = site.manage.is_some();
    let image_of = |index: usize| disks()[index].image.filter(|_| clones);

    let mut blanks = BTreeMap::new();
    for (index, (name, bytes)) in wanted.iter().enumerate() {
        let name = image_of(index).map_or(name.clone(), |image| site.image_name(image));
        if let Entry::Vacant(entry) = blanks.entry(name) {
            let uri = site.create(entry.key(), *bytes)?;
            entry.insert(Blank { uri, bytes: *bytes, number: filled_as(index, clones) });
        }
    }
    if plan.contents != Contents::Discarded {
        let run = rand::random();
        fill_all(plan, &blanks.values().collect::<Vec<_>>(), run)?;
        plan.contents = Contents::Host { run, clones };
    }

    let images: BTreeSet<_> = (0..wanted.len()).filter_map(image_of).collect();
    for image in images {
        site.tell(&format!("snapshot create {}@base", site.image_name(image)))?;
    }
    let uri_of = |(index, (name, _)): (usize, &(String, u64))| match image_of(index) {
        Some(image) => site.make(name, &format!("disk clone {}@base {name}", site.image_name(image))),
        None => Ok(blanks[name].uri.clone()),
    };
    plan.uris = wanted.iter().enumerate().map(uri_of).collect::<Result<_, _>>()?;
    if let Contents::Host { run, .. } = plan.contents {
        (0..site.age * SNAPSHOTS_PER_OVERWRITE).try_for_each(|_| age(site, plan, run))?;
    }

    if let Some(manage) = site.manage.as_ref().filter(|_| !plan.duration.is_zero()) {
        for (place, index) in snapshot_order(plan.seed).into_iter().enumerate() {
            let at = plan.duration.mul_f64((place as f64 + 0.5) / wanted.len() as f64);
            let command = format!("{manage} snapshot create {}@during >/dev/null", wanted[index].0);
            plan.background.push(Action { at, command });
        }
    }
    Ok(())
}

fn fill_all(plan: &Plan, blanks: &[&Blank], run: u64) -> Result<(), Error> {
    let uris = blanks.iter().map(|blank| blank.uri.clone()).collect();
    let plan = Plan { uris, threads: FILL_THREADS, ..plan.clone() };
    plan.check()?;
    let mut shares = attach(&plan, |index| Some(blanks[index].bytes))?;
    fill(&plan, &mut shares, run, |index| blanks[index].number)?;
    disconnect(shares);
    Ok(())
}

/// Takes a snapshot of each disk, overwrites part of it with the fill's own stamps, and deletes the snapshot.
fn age(site: &Site, plan: &Plan, run: u64) -> Result<(), Error> {
    let mut wanted = site.names_and_sizes(plan.span);
    let sizes: Vec<_> = wanted.iter().map(|(_, bytes)| *bytes).collect();
    let mut tell_all = |verb: &str| {
        let told = in_parallel(&mut wanted, |(name, _)| site.tell(&format!("snapshot {verb} {name}@ageing")));
        told.into_iter().try_for_each(|output| output.map(drop))
    };
    let at_random = |disk: &Attached| {
        let blocks = disk.blocks();
        let count = mixed_requests_for(blocks / u64::from(SNAPSHOTS_PER_OVERWRITE));
        Demand::Count(Requests::new(Mix::MixedWrite, blocks, 0.0, rand::random()), count)
    };
    tell_all("create")?;
    let plan = Plan { threads: FILL_THREADS, ..plan.clone() };
    let mut shares = attach(&plan, |index| Some(sizes[index]))?;
    write(&plan, &mut shares, run, |index| filled_as(index, site.manage.is_some()), at_random)?;
    disconnect(shares);
    tell_all("delete")
}

pub(super) fn snapshot_order(seed: u64) -> Vec<usize> {
    let mut order: Vec<usize> = (0..disks().len()).collect();
    order.sort_by_key(|index| draw(!seed, *index));
    order
}

impl Site {
    /// No disk is larger than `span`.
    pub fn names_and_sizes(&self, span: Option<u64>) -> Vec<(String, u64)> {
        let sizes = disks().iter().map(|disk| disk.bytes.min(span.unwrap_or(u64::MAX)));
        sizes.enumerate().map(|(index, bytes)| (format!("{}-{index:02}", self.name), bytes)).collect()
    }

    fn image_name(&self, image: usize) -> String {
        format!("{}-image-{image}", self.name)
    }

    fn create(&self, name: &str, bytes: u64) -> Result<Uri, Error> {
        self.make(name, &format!("disk create {name} --size {bytes}"))
    }

    /// Has the disk made, if there is anybody to tell, and returns where it is served.
    fn make(&self, name: &str, words: &str) -> Result<Uri, Error> {
        let Some(pattern) = &self.uri else {
            let unknown = |_| Error::Plan("give the disks' URI, or a command that prints each new disk's");
            if let Ok(uri) = self.tell(words)?.trim().parse() {
                return Ok(uri);
            }
            // One URL serves for the fill and the load, since nobody else has the disk between them.
            let uri: Uri = self.tell(&format!("disk url {name}"))?.trim().parse().map_err(unknown)?;
            return Ok(Uri { label: Some(name.into()), ..uri });
        };
        let uri = pattern.replace("{}", name).parse().ok().filter(|_| pattern.contains("{}"));
        let uri =
            uri.ok_or(Error::Plan("expected a URI with {} for a disk's name, such as nbd://HOST:PORT/{}"))?;
        self.tell(words).map(|_| uri)
    }

    fn tell(&self, words: &str) -> Result<String, Error> {
        self.manage.as_ref().map_or(Ok(String::new()), |manage| output_of(&format!("{manage} {words}")))
    }
}
