//! Giving a guest its old memory only beside disks that can tell whether they still belong with it.
//!
//! libvirt never says which image it is loading, so nothing that the hook could record at a save would be about that
//! image. Only a stamp in the memory itself is, and only a PC's vhost-user disks leave one. For any other disk the
//! operator must vouch, in the image's XML.

use std::path::Path;

use kelpie_client::{Client, VersionError};
use kelpie_node_api::{Protocol, Refusal};

use super::domain::{Disk, Domain, RUN_NAMESPACE};
use super::run;
use crate::error::{Context, Error, Result};
use crate::node::noted;

/// Stands for the data that the domain has at the socket now, if it has any.
pub async fn contents_of(client: &Client, domain: &Domain<'_>, disk: &Disk) -> Result<Option<String>> {
    let path = Path::new(&disk.socket.path);
    let Some(export) = noted(path).on("look at", path)?.export else { return Ok(None) };
    let id = export.reserved.disk.0;
    if let Some(snapshot) = export.snapshot {
        return Ok(Some(format!("{id}@{snapshot}")));
    }
    let node = client.about().await?.name;
    match client.held_version(id, &node, &domain.uuid).await {
        Ok(version) => Ok(version.map(|version| format!("{id} {version}"))),
        Err(VersionError::Client(error)) => Err(error.into()),
        Err(error @ VersionError::Renamed { .. }) => Err(Error::failed(error)),
    }
}

/// The disks must have been reserved, so that nobody can write them after this.
///
/// `word` is the operator's. It stays in the image, so it is a digest of the disks' versions, and the guest's first
/// write spends it.
pub async fn check(
    client: &Client,
    domain: &Domain<'_>,
    disks: impl IntoIterator<Item = &Disk>,
    word: Option<String>,
) -> Result {
    let (mut first_doubt, mut doubted) = (None, String::new());
    for disk in disks {
        let Some(doubt) = doubt_about(domain, disk)? else { continue };
        first_doubt.get_or_insert(doubt);
        let contents = contents_of(client, domain, disk).await?;
        let contents =
            contents.ok_or_else(|| Error::failed(format!("{} was detached meanwhile", disk.name)))?;
        doubted += &format!("{} {contents}\n", disk.place);
    }
    let digest = format!("{:016x}", xxhash_rust::xxh3::xxh3_64(doubted.as_bytes()));
    let Some(doubt) = first_doubt.filter(|_| word.as_ref() != Some(&digest)) else { return Ok(()) };
    Err(Error::failed(format!(
        "{doubt}. Boot the domain instead, as `virsh start --force-boot` does. Or, if you are sure that none of its \
         disks has been written, rolled back or replaced since this memory was saved, run `virsh managedsave-edit`, \
         `save-image-edit` or `snapshot-edit`, and put <kelpie:run xmlns:kelpie='{RUN_NAMESPACE}' \
         unchanged='{digest}'/> in its <metadata>, in place of any such element"
    )))
}

/// Why no relay can be relied on to check the guest against this disk.
fn doubt_about(domain: &Domain, disk @ Disk { name, place, .. }: &Disk) -> Result<Option<String>> {
    if disk.socket.protocol != Protocol::Vhost || !domain.is_pc {
        return Ok(Some(format!(
            "nothing shows that {name} is as it was when this guest's memory was saved, since only a PC's vhost-user \
             disks leave a stamp there"
        )));
    }
    // A relay takes a suspended guest's disk at another path for one that has just been plugged in.
    let is_its_own = run::has_had(domain, disk)?;
    Ok((!is_its_own)
        .then(|| format!("{name} isn't the disk that this guest is known to have had at {place}")))
}

/// For a disk that a restore couldn't reserve. The image has its own XML, which `virsh edit` doesn't change.
pub fn advise(disk: &Disk, error: Error) -> Error {
    if !matches!(&error, Error::Client(cause) if matches!(cause.refusal(), Some(Refusal::NoSuchDisk))) {
        return error;
    }
    Error::failed(format!(
        "{error}. If {} has been renamed, give its socket the new name with `virsh managedsave-edit` or `virsh \
         save-image-edit`",
        disk.name
    ))
}

/// The disks beside which QEMU loads a guest's memory although the hook was told of no restore, as at a `snapshot-revert`.
pub fn unannounced<'a>(domain: &'a Domain, pid: &str) -> Result<Vec<&'a Disk>> {
    let path = Path::new("/proc").join(pid).join("cmdline");
    let line = std::fs::read(&path).on("read", &path)?;
    let has_flag = |flag: &str| line.split(|&byte| byte == 0).any(|word| word == flag.as_bytes());
    // An internal snapshot takes back every disk that the guest writes, together with its memory, and no other.
    let may_differ =
        |disk: &&Disk| has_flag("-incoming") || (has_flag("-loadvm") && !disk.is_written_directly());
    Ok(domain.disks.iter().filter(may_differ).collect())
}
