//! A *run* is the life of one QEMU. This tells `start` which earlier run the guest's memory is coming from, if any.
//!
//! libvirt calls `start` alike for a boot, an arrival and a restore, except that `migrate` or `restore` comes first. It
//! may then give up and say nothing, so a mere note of that call could mislead a later start. Each run therefore has a
//! random id in its XML, which those two calls put both there and in their note. The pair is good once.
//!
//! XML is copied from run to run, by a restore or a `dumpxml`. So an id stands for a run only if it was drawn for that run.

use std::fs::{self, DirBuilder, File};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::domain::{Disk, Domain, run_attributes};
use super::notes::Note;
use super::virsh;
use crate::error::{Context, Error, Result};
use crate::node::noted;

/// A folder for each running domain, with an empty file for each id, since two commands may name a run at once.
const OWN_IDS: &str = "/run/kelpie-libvirt/ids";
/// The command may be run by another hook, for which libvirt is waiting.
const NAMING_TIMEOUT: Duration = Duration::from_secs(15);

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Origin {
    Boot,
    Migration,
    Save,
}

/// From `migrate` or `restore` until `start`.
#[derive(Serialize, Deserialize)]
pub struct Expected {
    id: String,
    pub origin: Origin,
    /// Unset for a run that began under 0.2.0.
    pub earlier_run: Option<String>,
}

impl Note for Expected {
    const FOLDER: &str = "/run/kelpie-libvirt/expected";
}

/// From `start` until `release`.
#[derive(Serialize, Deserialize)]
pub struct Running {
    pub origin: Origin,
    /// Those that it started with, which may since have been unplugged.
    pub sockets: Vec<String>,
}

impl Note for Running {
    const FOLDER: &str = "/run/kelpie-libvirt/running";
}

/// No other host can guess it.
fn new_id() -> Result<String> {
    let mut bytes = [0; 16];
    rustix::rand::getrandom(&mut bytes, rustix::rand::GetRandomFlags::empty())
        .doing("draw a random number")?;
    Ok(format!("{:032x}", u128::from_ne_bytes(bytes)))
}

fn own_ids(domain: &Domain) -> PathBuf {
    Path::new(OWN_IDS).join(&domain.uuid)
}

fn claim(domain: &Domain, id: String) -> Result<String> {
    let folder = own_ids(domain);
    let made = DirBuilder::new().recursive(true).mode(0o700).create(&folder);
    made.and_then(|()| File::create(folder.join(&id))).on("write in", &folder)?;
    Ok(id)
}

/// The id in a running domain's XML, unless that came from another run.
pub fn own_id(domain: &Domain) -> Result<Option<String>> {
    let is_well_formed = |id: &String| u128::from_str_radix(id, 16).is_ok();
    let Some(id) = domain.run().filter(is_well_formed) else { return Ok(None) };
    let path = own_ids(domain).join(&id);
    Ok(path.try_exists().on("look for", &path)?.then_some(id))
}

pub fn forget_ids(domain: &Domain) -> Result {
    let folder = own_ids(domain);
    match fs::remove_dir_all(&folder) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        outcome => outcome.on("remove", &folder),
    }
}

/// Stands for the disk or snapshot that is now served at that place, whatever it is called.
pub fn mark_of(disk: &Disk) -> Result<Option<u64>> {
    let path = Path::new(&disk.socket.path);
    Ok(noted(path).on("look at", path)?.export.map(|export| {
        let text =
            format!("{} {} {}", disk.place, export.reserved.disk.0, export.snapshot.unwrap_or_default());
        xxhash_rust::xxh3::xxh3_64(text.as_bytes())
    }))
}

/// For a run whose XML the hook couldn't change. Later runs of the same guest keep its disks' marks.
pub fn name_soon(domain: &Domain) -> Result {
    let marks = domain.disks.iter().map(mark_of).collect::<Result<_>>()?;
    virsh::name_run_soon(domain, &run_attributes(&claim(domain, new_id()?)?, marks))
}

/// For a disk that is about to be plugged in, of which libvirt tells no hook. The run may have begun with none of Kelpie's.
pub async fn name_if_running_here(uuid: &str) -> Result {
    let Some(xml) = virsh::live_xml(uuid)? else { return Ok(()) };
    let domain = Domain::parse(&xml)?;
    if own_id(&domain)?.is_some() {
        return Ok(());
    }
    let attributes = run_attributes(&claim(&domain, new_id()?)?, domain.marks());
    let naming = tokio::time::timeout(NAMING_TIMEOUT, virsh::name_run(&domain, &attributes));
    naming.await.map_err(|_| Error::failed("libvirtd doesn't answer"))?
}

/// Gives the XML that libvirt is to go on with.
pub fn announce(domain: &Domain, origin: Origin) -> Result<String> {
    let expected = Expected { id: new_id()?, origin, earlier_run: domain.run() };
    expected.store(domain)?;
    // A source asks for each disk that it is to copy by its own alias, so no Kelpie disk is then copied onto itself.
    Ok(domain.for_run(&expected.id, origin == Origin::Migration))
}

/// What was announced of this start, unless it is a boot.
pub fn take_announcement(domain: &Domain) -> Result<Option<Expected>> {
    let Some(expected) = Expected::take(domain)? else { return Ok(None) };
    // `virsh migrate --offline` starts nothing, and keeps that XML as the definition.
    let was_offline = expected.origin == Origin::Migration
        && virsh::definition_of(domain)?.is_some_and(|definition| definition.contains(&expected.id));
    if was_offline || domain.run().as_ref() != Some(&expected.id) {
        return Ok(None);
    }
    claim(domain, expected.id.clone())?;
    Ok(Some(expected))
}
