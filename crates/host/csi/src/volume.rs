//! How volumes are named, found and used.

use std::collections::BTreeMap;
use std::fmt;
use std::str::FromStr;

use kelpie_client::{Client, ClientError};
use kelpie_node_api::{DiskDetails, DiskFilter, OutagePolicy, Refusal, Ticket, UsageMode, check_name};
use tonic::Status;

use crate::Result;
use crate::spec::{self, VolumeCapability};
use crate::status::{from_client, missing, required};

/// Marks the driver's own disks and snapshots. Its value is the name that each was made under.
pub const NAME_LABEL: &str = "csi/name";
/// The id of what a volume was made from, or that a snapshot was taken of.
pub const SOURCE_LABEL: &str = "csi/source";
/// These two leave room for a disk's id within the 128 bytes that a volume's may have.
const PREFIX_LENGTH_MAX: usize = 32;
const PLAIN_LENGTH_MAX: usize = 64;
const HASHED: &str = "hash-";
/// What Kubernetes' sidecars add to a class's parameters.
const SIDECARS_KEYS: &str = "csi.storage.k8s.io/";
const OUTAGE_KEY: &str = "outage";

/// What the names of the driver's disks begin with.
#[derive(Clone)]
pub struct Prefix(pub(crate) String);

impl FromStr for Prefix {
    type Err = String;

    fn from_str(text: &str) -> std::result::Result<Self, String> {
        check_name(text).map_err(|refusal| refusal.to_string())?;
        let is_short = text.len() <= PREFIX_LENGTH_MAX;
        is_short.then(|| Self(text.into())).ok_or(format!("a prefix has at most {PREFIX_LENGTH_MAX} bytes"))
    }
}

/// A platform's name may be any text. No two give the same result, and an ordinary one stays readable.
pub fn safe_name(name: &str) -> String {
    if name.len() <= PLAIN_LENGTH_MAX && check_name(name).is_ok() && !name.starts_with(HASHED) {
        return name.into();
    }
    format!("{HASHED}{}", &blake3::hash(name.as_bytes()).to_hex()[..40])
}

/// `NAME:ID`. The name only says where to look, since it may have gone to another disk.
#[derive(Clone)]
pub struct VolumeId {
    pub name: String,
    pub disk: u64,
}

impl fmt::Display for VolumeId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}:{}", self.name, self.disk)
    }
}

impl VolumeId {
    /// `None` if no volume can have it.
    pub fn parse(text: &str) -> Result<Option<Self>> {
        let parts = required("the volume's id", text)?.split_once(':').filter(|it| check_name(it.0).is_ok());
        let id = parts.and_then(|(name, disk)| Some(Self { name: name.into(), disk: disk.parse().ok()? }));
        Ok(id.filter(|id| id.to_string() == text))
    }

    pub fn existing(text: &str) -> Result<Self> {
        Self::parse(text)?.ok_or_else(no_such_volume)
    }

    /// Of its device.
    pub fn owner(&self) -> String {
        format!("csi:{}", self.disk)
    }

    /// `None` only if the cluster says that it has gone.
    pub async fn find(&self, client: &Client) -> Result<Option<DiskDetails>> {
        if let Some(disk) = disk_named(client, &self.name).await?.filter(|disk| disk.id == self.disk) {
            return Ok(Some(disk).filter(|disk| !disk.deleted));
        }
        // Not by its label, which a disk that an operator made doesn't have.
        let filter = DiskFilter { usage: UsageMode::Skip, ..DiskFilter::default() };
        let listed = client.find_disks(&filter).await.map_err(from_client)?;
        let Some(renamed) = listed.iter().find(|disk| disk.id == self.disk && !disk.is_deleted()) else {
            return Ok(None);
        };
        let found = disk_named(client, &renamed.name).await?;
        found.filter(|disk| disk.id == self.disk).map(Some).ok_or_else(changed_meanwhile)
    }

    pub async fn get(&self, client: &Client) -> Result<DiskDetails> {
        self.find(client).await?.ok_or_else(no_such_volume)
    }
}

pub async fn disk_named(client: &Client, name: &str) -> Result<Option<DiskDetails>> {
    match client.disk(name).await {
        Err(error) if error.refusal() == Some(&Refusal::NoSuchDisk) => Ok(None),
        outcome => outcome.map(Some).map_err(from_client),
    }
}

/// For a command that must reach this disk, or none.
pub async fn ticket(client: &Client, name: &str, disk: u64) -> Result<Ticket> {
    let ticket = client.ticket(name).await.map_err(from_client)?;
    if ticket.disk == Some(disk) { Ok(ticket) } else { Err(changed_meanwhile()) }
}

pub fn is_refused_as<T>(outcome: &std::result::Result<T, ClientError>, refusal: &Refusal) -> bool {
    outcome.as_ref().is_err_and(|error| error.refusal() == Some(refusal))
}

pub fn changed_meanwhile() -> Status {
    Status::aborted("the disk was renamed or deleted meanwhile; repeat the call")
}

fn no_such_volume() -> Status {
    Status::not_found("there is no such volume")
}

pub enum Access<'a> {
    Block,
    Files { mount_flags: &'a [String] },
}

pub fn access(capability: Option<&VolumeCapability>) -> Result<Access<'_>> {
    let capability = capability.ok_or_else(|| missing("the volume's capability"))?;
    if capability.access_mode.as_ref().is_none_or(|it| it.mode != spec::SINGLE_NODE_WRITER) {
        return Err(Status::invalid_argument("a volume is for one host at a time; ask for ReadWriteOnce"));
    }
    match (&capability.block, &capability.mount) {
        (Some(_), None) => Ok(Access::Block),
        (None, Some(mount)) if ["", "ext4"].contains(&&*mount.fs_type) => {
            Ok(Access::Files { mount_flags: &mount.mount_flags })
        }
        (None, Some(_)) => Err(Status::invalid_argument("the only file system is ext4")),
        _ => Err(missing("one type of access")),
    }
}

/// Those of a class's parameters that aren't the sidecars'.
pub fn own_keys(parameters: &BTreeMap<String, String>) -> impl Iterator<Item = &str> {
    parameters.keys().map(String::as_str).filter(|key| !key.starts_with(SIDECARS_KEYS))
}

/// Checks a class's parameters, and gives those that the volume's hosts need.
pub fn context(parameters: &BTreeMap<String, String>) -> Result<BTreeMap<String, String>> {
    if let Some(key) = own_keys(parameters).find(|&key| key != OUTAGE_KEY) {
        return Err(Status::invalid_argument(format!(
            "there is no parameter {key:?}; the only one is outage"
        )));
    }
    outage(parameters)?;
    Ok(parameters
        .get_key_value(OUTAGE_KEY)
        .map(|(key, value)| (key.clone(), value.clone()))
        .into_iter()
        .collect())
}

pub fn outage(context: &BTreeMap<String, String>) -> Result<Option<OutagePolicy>> {
    match context.get(OUTAGE_KEY).map(String::as_str) {
        None => Ok(None),
        Some("wait") => Ok(Some(OutagePolicy::Wait)),
        Some("fail") => Ok(Some(OutagePolicy::Fail)),
        Some(_) => Err(Status::invalid_argument("outage is wait or fail")),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_text_has_a_name_of_its_own_that_fits_in_a_volumes_id() {
        let awkward = "../a@b,c=d $(x)\n";
        let names = ["pvc-1", awkward, &safe_name(awkward), "-a", "é", &"a".repeat(64), &"a".repeat(128)]
            .map(safe_name);
        assert_eq!(names[0], "pvc-1");
        assert_eq!(std::collections::BTreeSet::from_iter(&names).len(), names.len());
        for name in names {
            let id = VolumeId { name: "p".repeat(PREFIX_LENGTH_MAX) + &name, disk: u64::MAX }.to_string();
            assert!(id.len() <= 128 && VolumeId::parse(&id).unwrap().is_some(), "{id}");
        }
        for malformed in ["a", "a:", "a:+1", "a:01", "../a:1", "a:1:2"] {
            assert!(VolumeId::parse(malformed).unwrap().is_none(), "{malformed}");
        }
    }
}
