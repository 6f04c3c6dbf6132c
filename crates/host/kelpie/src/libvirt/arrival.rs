//! Telling a migration's arrival from a second start of a domain that runs elsewhere.
//!
//! libvirt calls the hook alike for both, except that `migrate` comes first for an arrival. It may then give up and say
//! nothing, so a mere note of that call could let a later start take a running VM's disks. Each `migrate` therefore
//! puts a new id both in a note and in the XML that is about to be started, and the pair is good once.

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use super::domain::Domain;
use crate::error::{Context, Result};

const NOTES: &str = "/run/kelpie-libvirt";
/// Where libvirt keeps the definitions of persistent domains.
const DEFINITIONS: &str = "/etc/libvirt/qemu";

fn note_of(domain: &Domain) -> PathBuf {
    Path::new(NOTES).join(&domain.uuid)
}

fn read_if_there(path: &Path) -> Result<Option<String>> {
    match std::fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).on("read", path),
    }
}

/// Gives the XML that libvirt is to go on with.
pub fn announce(domain: &Domain) -> Result<String> {
    let (id, note) = (format!("{:016x}", fastrand::u64(..)), note_of(domain));
    std::fs::create_dir_all(NOTES).and_then(|()| std::fs::write(&note, &id)).on("write", &note)?;
    Ok(domain.with_arrival(&id))
}

/// Whether this start is the arrival that was announced.
pub fn take(domain: &Domain) -> Result<bool> {
    let note = note_of(domain);
    let Some(id) = read_if_there(&note)? else { return Ok(false) };
    std::fs::remove_file(&note).on("remove", &note)?;
    // `virsh migrate --offline` starts nothing, and keeps that XML as the definition.
    let definition = read_if_there(&Path::new(DEFINITIONS).join(format!("{}.xml", domain.name)))?;
    let was_offline = definition.is_some_and(|definition| definition.contains(&id));
    Ok(domain.arrival() == Some(&id) && !was_offline)
}
