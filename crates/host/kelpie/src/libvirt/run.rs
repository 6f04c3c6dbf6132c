//! A *run* is the life of one QEMU. This tells `start` which earlier run the guest's memory is coming from, if any.
//!
//! libvirt calls `start` alike for a boot, an arrival and a restore, except that `migrate` or `restore` comes first. It
//! may then give up and say nothing, so a mere note of that call could mislead a later start. Each run therefore has a
//! random id in its XML, which those two calls put both there and in their note. The pair is good once.

use std::path::Path;

use serde::{Deserialize, Serialize};

use super::domain::{Disk, Domain, run_attributes};
use super::notes::Note;
use super::virsh;
use crate::error::{Context, Result};
use crate::node::noted;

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
    virsh::name_run_soon(domain, &run_attributes(&new_id()?, marks))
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
    Ok(Some(expected).filter(|it| domain.run().as_ref() == Some(&it.id) && !was_offline))
}
