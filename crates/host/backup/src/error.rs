//! The ways in which a backup or a restore fails.

use kelpie_client::ClientError;
use kelpie_node_api::Refusal;

pub type Result<T = ()> = std::result::Result<T, Error>;

/// A `file` is a whole URL.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{url:?} is no place for backups: {why}; use file:///DIR or s3://BUCKET/PREFIX")]
    BadUrl { url: String, why: String },
    #[error("{0} is not valid: {1}")]
    BadVariable(&'static str, &'static str),
    #[error("S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY")]
    NoCredentials,
    #[error("can't use the directory {path}: {source}")]
    Directory { path: String, source: std::io::Error },
    #[error("can't {action} {file}: {}", with_root_cause(source))]
    Store { action: &'static str, file: String, source: Box<object_store::Error> },
    #[error("there is no backup {0}; `kelpie backup list` shows them all")]
    NoSuchBackup(String),
    #[error("there is a backup {0} already; choose another name")]
    NameTaken(String),
    #[error("{backup} is encrypted with the key {needed}, {}", advise_on_key(given.as_deref()))]
    NeedsKey { backup: String, needed: String, given: Option<String> },
    #[error(
        "{0} is not encrypted, so the key can't vouch for it. If you made it without a key, leave out --key-file"
    )]
    NotEncrypted(String),
    #[error(
        "this disk's backups there are encrypted with the key {needed}, {}. To {} from now on, add --full once",
        advise_on_key(given.as_deref()),
        if given.is_some() { "use this one" } else { "do without encryption" }
    )]
    ChainHasOtherKey { needed: String, given: Option<String> },
    #[error("the cluster can't yet say whether it has all that was restored: {0}")]
    Unchecked(String),
    #[error("{name} can't be restored: {file} is missing. `kelpie backup prune` with no names puts it back")]
    Mislaid { name: String, file: String },
    #[error("{file} is missing")]
    Missing { file: String },
    #[error("{file} is damaged: {why}")]
    Damaged { file: String, why: String },
    #[error("{file} has backup format {version}, which needs a later release of Kelpie")]
    UnknownFormat { file: String, version: u8 },
    #[error(
        "the listing of {folder} lacks files that are there; mend the store, or whatever is in front of it"
    )]
    BadListing { folder: String },
    #[error(
        "this disk has been backed up to {url}, but nothing is there now that knows it; mount it, or if it was emptied on purpose, run \
         `kelpie snapshot delete {snapshot}`"
    )]
    StoreLooksNew { url: String, snapshot: String },
    #[error(
        "{url} ignores `If-None-Match`, so backups could take each other's names and a prune could delete what one \
         needs. Use a store that honours it, or a directory. The backups that are there can still be restored"
    )]
    IgnoresConditions { url: String },
    #[error("another write of {file} is under way; repeat the command")]
    Contended { file: String },
    #[error("the store has not kept what was sent to it: {flaw}")]
    NotKept { flaw: String },
    #[error(
        "the other cluster has no good copy of part of the map of its {0}, and a new copy would need that too, so \
         nothing was sent. Bring back any node that is missing there. Failing that, run `kelpie disk rename {0} NEW` \
         there, and the next transfer sends everything to a new mirror"
    )]
    MirrorLostMap(String),
    #[error(
        "a schedule has used {url}, but nothing is there now; mount it, or if it was emptied on purpose, back any disk \
         up there with `kelpie backup create`, naming no snapshot"
    )]
    ScheduleLostStore { url: String },
    #[error(
        "{disk} has backups with the key {needed}, which this runner lacks. Give it that --key-file, or to change keys, \
         give it the new one and that as --old-key-file"
    )]
    RunnerHasOtherKey { disk: String, needed: String },
    #[error("the schedule has been changed or removed, so nothing was expired by its old rules")]
    ScheduleChanged,
    #[error("the VM's disks have changed, and will be listed again")]
    VmChanged,
    #[error("{0}")]
    DamagedBackups(String),
    #[error("a prune or another backup of this disk came in between")]
    Superseded,
    #[error("the node's reply does not fit the request; are both the same version?")]
    UnexpectedReply,
    #[error(transparent)]
    Cluster(#[from] ClientError),
}

fn advise_on_key(given: Option<&str>) -> String {
    given.map_or("so give its --key-file".into(), |id| {
        format!("and the key file has {id}; give the other file")
    })
}

/// The HTTP client has the same words for a closed port as for a certificate that isn't trusted.
fn with_root_cause(error: &object_store::Error) -> String {
    let causes = std::iter::successors(std::error::Error::source(error), |cause| cause.source());
    let text = error.to_string();
    match causes.last().map(ToString::to_string).filter(|root| !text.contains(root)) {
        Some(root) => format!("{text}: {root}"),
        None => text,
    }
}

impl Error {
    /// Whether stored files are at fault, so that trying again won't help.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Missing { .. } | Self::Damaged { .. } | Self::UnknownFormat { .. })
    }

    /// Whether the backup may well be whole, and it is the key that is wrong or missing.
    pub fn is_about_key(&self) -> bool {
        matches!(self, Self::NeedsKey { .. } | Self::NotEncrypted(_))
    }

    pub(crate) fn is_refusal(&self, refusal: &Refusal) -> bool {
        matches!(self, Self::Cluster(error) if error.refusal() == Some(refusal))
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        Self::Cluster(refusal.into())
    }
}
