//! Restoring a saved domain only on the data that it was saved with.
//!
//! A saved image has its run's id. When a run ends in a save, the hook records that id and each disk's version, while
//! the disks are still reserved. A restore reserves them, and then compares.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::SystemTime;

use kelpie_http_api::Client;
use kelpie_node_api::{Protocol, Refusal};
use serde::{Deserialize, Serialize};

use super::domain::{Disk, Domain};
use super::image::{Doubt, Images};
use super::notes::Note;
use super::{insist, parts_owned_by, release, run};
use crate::error::{Context, Error, Result};
use crate::node::noted;

const WAY_OUT: &str = "discard the saved state and boot the domain, as `virsh start --force-boot` does";

/// A domain's last save on this host.
#[derive(Serialize, Deserialize)]
struct Saved {
    run: Option<String>,
    /// By place. One that the domain had lost is left out.
    disks: BTreeMap<String, Contents>,
    #[serde(default)]
    images: Images,
}

impl Note for Saved {
    const FOLDER: &str = "/var/lib/libvirt/kelpie-saves";
}

#[derive(PartialEq, Eq, Serialize, Deserialize)]
pub enum Contents {
    Disk { id: u64, version: String },
    Snapshot { disk: u64, id: u64 },
}

/// What the domain has at the socket now, if anything.
pub async fn contents_of(client: &Client, domain: &Domain<'_>, disk: &Disk) -> Result<Option<Contents>> {
    let path = Path::new(&disk.socket.path);
    let Some(export) = noted(path).on("look at", path)?.export else { return Ok(None) };
    let id = export.reserved.disk.0;
    if let Some(snapshot) = export.snapshot {
        return Ok(Some(Contents::Snapshot { disk: id, id: snapshot }));
    }
    let node = client.about().await?.name;
    let Some(name) = release::present_name(client, &node, id).await? else { return Ok(None) };
    let details = client.disk(&name).await?;
    if details.id != id {
        return Err(Error::failed(format!("{name} was renamed meanwhile")));
    }
    let is_held = parts_owned_by(domain, &details).any(|part| part.node == node && !part.is_ended);
    Ok(details.version.filter(|_| is_held).map(|version| Contents::Disk { id, version }))
}

pub async fn record(client: &Client, domain: &Domain<'_>, began_at: SystemTime) -> Result {
    let look = async || {
        let mut disks = BTreeMap::new();
        for disk in &domain.disks {
            let (contents, path) = (contents_of(client, domain, disk).await?, Path::new(&disk.socket.path));
            // A disk that was taken from this QEMU may since have been given back to its socket.
            if !noted(path).on("look at", path)?.has_outcast {
                disks.extend(contents.map(|it| (disk.place.clone(), it)));
            }
        }
        Ok(disks)
    };
    let run = run::own_id(domain)?;
    let images = run.as_ref().map(|run| Images::of(domain, run, began_at)).transpose()?.unwrap_or_default();
    Saved { run, disks: insist(look).await?, images }.store(domain)
}

/// What the disks had at the save that is being restored. It is empty unless that was the last.
fn record_of(domain: &Domain, run: Option<&str>) -> Result<(Option<Doubt>, BTreeMap<String, Contents>)> {
    Ok(match (Saved::load(domain)?.filter(|saved| saved.run.as_deref() == run), run) {
        (Some(saved), Some(run)) => match saved.images.doubt(domain, run) {
            None => (None, saved.disks),
            doubt => (doubt, BTreeMap::new()),
        },
        _ => (None, BTreeMap::new()),
    })
}

/// The disks must have been reserved, so that nobody can write them after this.
pub async fn check(client: &Client, domain: &Domain<'_>, run: Option<&str>) -> Result {
    let (doubt, saved) = record_of(domain, run)?;
    for disk @ Disk { name, place, .. } in &domain.disks {
        match saved.get(place) {
            Some(then) if contents_of(client, domain, disk).await?.as_ref() != Some(then) => {
                return Err(Error::failed(format!(
                    "{name} has been changed or replaced since the domain was saved, and its guest would corrupt it; {WAY_OUT}"
                )));
            }
            None if !is_stamped(domain, disk) => return Err(unproven(domain, name, doubt)),
            None if !was_its_own(domain, disk)? => {
                return Err(Error::failed(format!(
                    "{name} isn't the disk that this guest booted with at {place}. If it was plugged in later, copy {} \
                     from the host that made the save, or remove `disks` from <kelpie:run> with `virsh \
                     save-image-edit`. Otherwise {WAY_OUT}",
                    Saved::path(domain).display()
                )));
            }
            _ => {}
        }
    }
    Ok(())
}

/// For a disk that a restore couldn't reserve. The image has its own XML, which `virsh edit` doesn't change.
pub fn advise(domain: &Domain, run: Option<&str>, disk: &Disk, error: Error) -> Error {
    if !matches!(&error, Error::Client(cause) if matches!(cause.refusal(), Some(Refusal::NoSuchDisk))) {
        return error;
    }
    match (record_of(domain, run), domain.disks.iter().find(|disk| !is_stamped(domain, disk))) {
        (Err(error), _) => error,
        // An edit would give the file a new time, which may be all that shows it to be an older one.
        (Ok((doubt @ Some(_), _)), Some(unstamped)) => unproven(domain, &unstamped.name, doubt),
        _ => Error::failed(format!(
            "{error}. If {} has been renamed, give its socket the new name with `virsh managedsave-edit` or `virsh \
             save-image-edit`",
            disk.name
        )),
    }
}

fn unproven(domain: &Domain, name: &str, doubt: Option<Doubt>) -> Error {
    let record = Saved::path(domain).display().to_string();
    let ran_on = format!(
        "the guest ran on after this image was made, and may have written {name}. Restore its later save, or {WAY_OUT}"
    );
    Error::Failed(match doubt {
        Some(Doubt::NotTheManagedSave) => ran_on,
        Some(Doubt::OfAnotherRun) => format!(
            "this image was given the XML of another save, so nothing shows that {name} is as it was. Restore the last \
             save, or {WAY_OUT}"
        ),
        Some(Doubt::ListedForSnapshot) => format!(
            "libvirt listed this file as a snapshot's memory. If so, {ran_on}. But if the last `virsh save` \
             overwrote that snapshot's file, delete the field `images` from {record}, and try again"
        ),
        Some(Doubt::OlderThanTheSave) => format!(
            "by its time, this file is older than the domain's last save. If so, {ran_on}. But if it is that save, and its file \
             system's clock is behind this host's, `touch` it, and try again"
        ),
        None => format!(
            "nothing shows that {name} is as it was at this save. If another host made the save, copy {record} from \
             there. Otherwise {WAY_OUT}"
        ),
    })
}

/// For a QEMU that loads a guest's memory although the hook was told of no restore, as at a `snapshot-revert`.
pub fn check_unannounced(domain: &Domain, pid: &str) -> Result {
    let path = Path::new("/proc").join(pid).join("cmdline");
    let line = std::fs::read(&path).on("read", &path)?;
    let has_flag = |flag: &str| line.split(|&byte| byte == 0).any(|word| word == flag.as_bytes());
    // An internal snapshot takes back every disk that the guest writes, and no other.
    let may_differ =
        |disk: &Disk| has_flag("-incoming") || (has_flag("-loadvm") && !disk.is_written_directly());
    match domain.disks.iter().find(|disk| may_differ(disk) && !is_stamped(domain, disk)) {
        Some(Disk { name, .. }) => Err(Error::failed(format!(
            "nothing shows that {name} is as it was when this guest's memory was saved; boot the domain instead"
        ))),
        _ => Ok(()),
    }
}

/// A relay takes a suspended guest's other disk for one that has just been plugged in.
fn was_its_own(domain: &Domain, disk: &Disk) -> Result<bool> {
    let Some(marks) = domain.marks() else { return Ok(true) };
    Ok(run::mark_of(disk)?.is_some_and(|mark| marks.contains(&mark)))
}

/// Whether its relay will check the guest against it anyway.
fn is_stamped(domain: &Domain, disk: &Disk) -> bool {
    disk.socket.protocol == Protocol::Vhost && domain.is_pc
}
