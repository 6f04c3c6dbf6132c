//! A *run* is the life of one QEMU. This tells `start` which earlier run the guest's memory is coming from, if any.
//!
//! libvirt calls `start` alike for a boot, an arrival and a restore, except that `migrate` or `restore` comes first. It
//! may then give up and say nothing, so a mere note of that call could mislead a later start. Each run therefore has a
//! random id in its XML, which those two calls put both there and in their note. The pair is good once.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::domain::{Disk, Domain, run_attributes};
use super::notes::Note;
use super::virsh;
use crate::error::{Context, Error, Result};
use crate::node::noted;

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
    /// Unset for a run that was never named.
    pub earlier_run: Option<String>,
    /// See [`Domain::word`]. The new run's XML doesn't have it.
    pub word: Option<String>,
}

impl Note for Expected {
    const FOLDER: &str = "/run/kelpie-libvirt/expected";
}

/// From `start` until `release`.
#[derive(Serialize, Deserialize)]
pub struct Running {
    pub origin: Origin,
    /// Those that it started with or was given since, which may have been unplugged.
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

/// Stands for the disk or snapshot that is now served at the socket, whatever it is called, and for where the guest has it.
fn mark(place: &str, socket: &str) -> Result<Option<u64>> {
    let path = Path::new(socket);
    Ok(noted(path).on("look at", path)?.export.map(|export| {
        let text = format!("{place} {} {}", export.reserved.disk.0, export.snapshot.unwrap_or_default());
        xxhash_rust::xxh3::xxh3_64(text.as_bytes())
    }))
}

fn present_marks(domain: &Domain) -> Result<Option<Vec<u64>>> {
    domain.disks.iter().map(|disk| mark(&disk.place, &disk.socket.path)).collect()
}

/// Whether the guest booted with this disk at its place, or was given it at its path. With no marks, it may have.
pub fn has_had(domain: &Domain, Disk { place, socket, .. }: &Disk) -> Result<bool> {
    let Some(marks) = domain.marks() else { return Ok(true) };
    let either = [mark(place, &socket.path)?, mark(&socket.path, &socket.path)?];
    Ok(either.iter().flatten().any(|mark| marks.contains(mark)))
}

/// For a run whose XML the hook couldn't change. Later runs of the same guest keep its disks' marks.
pub fn name_soon(domain: &Domain) -> Result {
    virsh::name_run_soon(domain, &run_attributes(&new_id()?, present_marks(domain)?))
}

/// For a disk that is about to be plugged in. It has no place yet, so it goes by its path.
pub async fn add_mark(domain: &Domain<'_>, socket: &str) -> Result {
    let mut marks =
        domain.marks().map_or_else(|| present_marks(domain), |it| Ok(Some(it)))?.unwrap_or_default();
    let Some(new) = mark(socket, socket)?.filter(|new| !marks.contains(new)) else { return Ok(()) };
    marks.push(new);
    let attributes = run_attributes(&new_id()?, Some(marks));
    let naming = tokio::time::timeout(NAMING_TIMEOUT, virsh::name_run(domain, &attributes));
    naming.await.map_err(|_| Error::failed("libvirtd doesn't answer"))?
}

/// Gives the XML that libvirt is to go on with.
pub fn announce(domain: &Domain, origin: Origin) -> Result<String> {
    let expected = Expected { id: new_id()?, origin, earlier_run: domain.run(), word: domain.word() };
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
    Ok(Some(expected))
}
