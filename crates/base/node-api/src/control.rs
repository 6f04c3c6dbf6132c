//! Management commands, and the ways they fail.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{
    CheckReport, DiskDetails, DiskSummary, DriveCommand, Grant, Grantee, Location, NodeDrives, NodeMetrics,
    ReservationCommand, SnapshotInfo, Stakes, Status,
};

// Caps keep a busy disk from slowing its neighbours; by how much wasn't measured. Off because they also hold
// a guest back while there is capacity to spare. Set them for a disk that is sold at a rate, or that disturbs
// others. See `journal/smaller-choices.md`.
/// Caps on one disk's traffic. Unset means unlimited.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Limits {
    pub iops: Option<u64>,
    pub bytes_per_second: Option<u64>,
    /// How many seconds of unused allowance can be spent at once.
    pub burst_seconds: u32,
}

/// A change to the disk that it is addressed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum DiskCommand {
    Create {
        size: u64,
    },
    /// Creates the disk from a snapshot of another.
    Clone {
        parent: String,
        snapshot: String,
    },
    /// Only grows.
    Resize {
        size: u64,
    },
    SetLimits {
        limits: Limits,
    },
    Delete {
        with_snapshots: bool,
    },
    /// The same, even if the disk is stopped and unconfirmed, so that nobody can tell whether a VM has it.
    ForceDelete {
        with_snapshots: bool,
    },
    /// Copies in up to about a second's worth of what a clone still reads from its ancestors.
    /// Repeat it until the disk's `parent` is gone.
    Flatten,
    CreateSnapshot {
        snapshot: String,
    },
    DeleteSnapshot {
        snapshot: String,
    },
    Rollback {
        snapshot: String,
    },
    Mirror(crate::MirrorCommand),
    /// Its snapshots, clones, reservation and URLs stay as they are. Every earlier ticket for the disk is superseded.
    Rename {
        to: String,
    },
    /// Sets the labels that have a value, and removes those that are null. Others stay.
    Label {
        labels: std::collections::BTreeMap<String, Option<String>>,
    },
    /// Hangs up on the NBD clients that connected before the disk last grew, since they learn a size only as they
    /// connect. QEMU fails a request for that, unless it has a `reconnect-delay`.
    Reconnect,
    /// Creates the disk with all of this, or not at all.
    Provision {
        /// `NAME@SNAP`, or `NAME` for that disk as it is at one point during the call. Without it the disk is empty.
        #[serde(default)]
        from: Option<String>,
        /// At least its source's, which is the default.
        #[serde(default)]
        size: Option<u64>,
        #[serde(default)]
        labels: std::collections::BTreeMap<String, String>,
    },
    /// The snapshot has these labels for life.
    CreateLabelledSnapshot {
        snapshot: String,
        labels: std::collections::BTreeMap<String, String>,
    },
    /// Frees the name. Any snapshots stay, with the disk's id and labels, under a name that begins `NAME.deleted-`.
    DeleteKeepingSnapshots,
    /// While it is on, the disk and its snapshots can't be deleted or rolled back.
    Protect {
        on: bool,
    },
    /// For a program that took the snapshot for its own work, as a backup does. Protection doesn't stop it.
    DeleteOwnSnapshot {
        snapshot: String,
    },
    /// Frees the name, and keeps the disk for at least so long under one that begins `NAME.deleted-`.
    Trash {
        seconds: u32,
        #[serde(default)]
        snapshots: crate::TrashedSnapshots,
    },
    /// Takes the disk out of the trash, under the name that it has there. Rename it first.
    Undelete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClusterCommand {
    Drain {
        node: String,
        on: bool,
    },
    Maintenance {
        node: String,
        on: bool,
    },
    /// The operator's word that these nodes are gone for good. Each must be silent or drained.
    Remove {
        nodes: Vec<String>,
        /// Go ahead even if data may be lost.
        #[serde(default)]
        yes: bool,
    },
    /// Bytes a second on each node. Zero pauses; unset is the default pace.
    RecoveryRate {
        rate: Option<u64>,
    },
    ScrubRate {
        rate: Option<u64>,
    },
    /// Carries on from the survivors when a majority of the voters, or of some log's keepers, is
    /// gone for good. `lost` must name exactly the members that don't answer, and they are removed. Saved
    /// writes may be lost: `Status::stranded` says whose.
    AcceptLoss {
        lost: Vec<String>,
    },
    /// An `AcceptLoss` that removes nobody, for logs whose keepers have two histories. Each goes on from the newest
    /// that these nodes have, and gives up the writes of any other. `Status::problems` names the sides.
    KeepHistory {
        nodes: Vec<String>,
    },
    /// Stops holding against health that data is or may be lost. It brings nothing back.
    DismissLoss,
    /// The operator's word, to fewer than five voters, that their epoch lists the cluster's present members.
    ConfirmVoter,
    /// The same, and that the folder of the node which takes it is neither a drill's nor later than a restored backup.
    ConfirmHistory,
    /// The operator's word that no running host's files have been restored. Four of a log's five keepers, or of the
    /// voters, then go on without the rest. It removes nobody, and covers each host until that is next rebooted.
    Resume,
    /// Starts using the newest format that the nodes' releases have. No node can go back to an older release afterwards.
    Upgrade,
    /// Has every node refuse all secrets but its newest. It is refused unless all that are up have the same.
    /// It is for a routine change: tokens and URLs stay.
    ChangeSecret,
    /// A `Resume` after which any three of the running nodes go on. One that was restored after all may then undo saved
    /// writes. It covers each node until that is next started.
    ResumeWithoutMargin,
    /// An `AcceptLoss` that may leave any number of hosts. It is the operator's word that `lost` will never run on their
    /// folders again: they are so many that they could restart the cluster by themselves, with its old data.
    AcceptLossOfDestroyed {
        lost: Vec<String>,
    },
    /// A `ChangeSecret` after a leak. It also ends every token and URL, and nothing that trusts the old secret's
    /// certificate authority trusts the nodes afterwards.
    ChangeLeakedSecret,
}

/// What a disk's name stood for at one moment.
///
/// A command that carries a ticket takes effect at most once, and not at all if a command on the same
/// thing has taken effect since. That is what makes it safe to repeat one whose outcome is unknown.
/// A refusal uses the ticket up, unless it is that the ticket is for another name.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Ticket {
    /// Random, below 2^53 so that JSON carries it exactly.
    pub id: u64,
    pub disk: Option<u64>,
    pub catalog_seen: u64,
    pub disk_seen: u64,
    /// Of the name that it was taken for.
    #[serde(default)]
    pub name_checksum: u32,
}

impl Ticket {
    pub fn checksum_of(name: &str) -> u32 {
        kelpie_types::crc32c(name.as_bytes())
    }

    /// With an id that stands for this one command. So another that is sent with the same ticket is no repeat of it.
    pub fn bound_to(self, command: &impl Serialize) -> Self {
        Self { id: kelpie_types::Recent::id_of(&(self, command)), ..self }
    }

    /// A command goes to the ticket's disk, so with another name's ticket it would change a disk that it doesn't name.
    pub fn check_is_for(&self, name: &str) -> Result<(), Refusal> {
        if self.name_checksum == Self::checksum_of(name) { Ok(()) } else { Err(Refusal::WrongTicket) }
    }
}

/// A definite no: nothing was changed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Refusal {
    #[error(
        "{name:?} is not a valid name: use up to 128 letters, digits and . _ -, starting with a letter or digit"
    )]
    BadName { name: String },
    #[error("{size} bytes is not a valid disk size: use a multiple of 512, up to 64T")]
    BadSize { size: u64 },
    #[error("there is no such disk; `kelpie disk list` shows them all")]
    NoSuchDisk,
    #[error("there is no such snapshot; `kelpie snapshot list NAME` shows them all")]
    NoSuchSnapshot,
    #[error("there is no such node; `kelpie member list` shows them all")]
    NoSuchNode,
    #[error("that node has no such drive; `kelpie drive list` shows them all")]
    NoSuchDrive,
    #[error("nothing was done to that drive: {why}")]
    Drive { why: String },
    #[error("that name is taken; choose another")]
    NameTaken,
    #[error("the disk has a client on node {node}; disconnect it first")]
    InUse { node: String },
    #[error("the disk is reserved for a VM on node {node}; `kelpie disk detach` ends that")]
    Reserved { node: String },
    #[error("the disk is not reserved; `kelpie disk attach` reserves it")]
    NotReserved,
    #[error(
        "the disk's last VM may have lost cached writes or been saved without data that it had read, and wouldn't \
         know if it were restored; discard any saved state of it, and add --force"
    )]
    UnconfirmedLoss,
    #[error("the disk is already migrating from node {from} to node {to}; detach one of them first")]
    Migrating { from: String, to: String },
    #[error(
        "that export has been ended, or is another node's; `kelpie disk attach` and `kelpie disk migrate` give each node its own"
    )]
    ExportEnded,
    #[error("node {node} does not answer, and its VM may still be running; if it is not, add --force")]
    NodeSilent { node: String },
    #[error(
        "node {node} does not answer, and may still have a client on the disk; wait for it, or end that client with \
         `kelpie disk attach --force` at another node, and then `kelpie disk detach` there"
    )]
    MayBeInUse { node: String },
    #[error("the drives are too full to store that snapshot, and until then it can only be read; make room")]
    NoRoomForSnapshot,
    #[error("the socket can't be served: {why}")]
    BadSocket { why: String },
    #[error("an owner is 1 to 256 bytes long, with no control characters")]
    BadOwner,
    #[error("the disk has {count} snapshots; delete them first, or add --with-snapshots")]
    HasSnapshots { count: u64 },
    #[error(
        "the disk has {limit} snapshots, counting deleted ones that clones need, which is the limit; delete some"
    )]
    TooManySnapshots { limit: u64 },
    #[error("the parent has {limit} clones, which is the limit; delete or flatten some")]
    TooManyClones { limit: u64 },
    #[error(
        "this name's part of the catalog has its limit of {limit} disks, or this token's share of those; delete some, or choose another name"
    )]
    TooManyDisks { limit: u64 },
    #[error("the disk is stopped, because {cause}; {}", crate::Advice::for_stopped_log(cause, true))]
    Stopped { cause: String },
    #[error("the disk is {size} bytes, and can only grow")]
    WouldShrink { size: u64 },
    #[error("the offset is past the end of the disk, which is {size} bytes")]
    PastTheEnd { size: u64 },
    #[error(
        "another command changed the same thing meanwhile; look again, and repeat this one if still wanted"
    )]
    Superseded,
    #[error("that would put data at risk: {why}")]
    Unsafe { why: String },
    #[error(
        "that would lose data or stop a VM, so nothing was done; `kelpie member remove` lists the disks, and takes --yes"
    )]
    Unconfirmed,
    #[error("the ticket was not taken for that name; take one that is")]
    WrongTicket,
    #[error(
        "that URL has ended, or is another node's: somebody else has had the disk, it was rolled back or deleted, the \
         node has restarted, the token or secret that asked for it has lost the disk, or it was idle for an hour; `kelpie disk url` gives a new one"
    )]
    UrlEnded,
    #[error(
        "disks are not served by name; a tool gets a URL from `kelpie disk url NAME[@SNAP]`, and a VM an export from \
         `kelpie disk attach`"
    )]
    BareName,
    #[error("node {node} was started without --nbd, so it has no URL to give; choose another with --node")]
    NoNbdAddress { node: String },
    #[error(
        "node {node} has {limit} URLs, which is the limit; use them again, choose another node, or wait for idle ones to lapse"
    )]
    TooManyUrls { node: String, limit: u64 },
    #[error(
        "the disk is a mirror, which only `kelpie mirror` changes; `kelpie disk promote` makes it an ordinary disk"
    )]
    IsMirror,
    #[error(
        "the disk is not a mirror; if it is to take another cluster's copies, run `kelpie disk demote` on it"
    )]
    NotMirror,
    #[error("the disk is a mirror whose first transfer has not ended, so it has nothing to read")]
    EmptyMirror,
    #[error(
        "the disk has changed since its newest snapshot; stop whatever writes it, and repeat the command"
    )]
    ChangedSinceSnapshot,
    #[error(
        "node {node} is up, or is down only for its drive, so its VM may be running; stop the VM there, or wait for the node to be silent and marked down"
    )]
    NodeIsUp { node: String },
    #[error("there is no such token; `kelpie token list` shows them all")]
    NoSuchToken,
    #[error("no such token can be made: {why}")]
    BadToken { why: String },
    #[error("the cluster has {limit} tokens, counting expired ones, which is the limit; revoke some")]
    TooManyTokens { limit: u64 },
    #[error(
        "{label:?} is not a valid label: use KEY=VALUE, each of up to 128 letters, digits and . _ - / : @, and no key that begins kelpie/deleted"
    )]
    BadLabel { label: String },
    #[error(
        "a disk or snapshot can have {} labels, of {} bytes in all; remove some",
        crate::LABELS_MAX,
        crate::LABEL_BYTES_MAX
    )]
    TooManyLabels,
    #[error(
        "this part of the catalog has no room for more labels or new names, or none in this token's share; remove some labels, or delete disks"
    )]
    CatalogFull,
    #[error("{} MiB is to be copied, and the drives have room for {} MiB; make room", .bytes.div_ceil(1 << 20), .room >> 20)]
    NoRoom { bytes: u64, room: u64 },
    #[error("the cluster isn't ready for that: {why}")]
    NotReady { why: String },
    #[error(
        "node {node} has as many connections by URLs as it allows, in all or to this token; close some, or choose another node"
    )]
    TooManyConnections { node: String },
    #[error(
        "the disk has been deleted, and only its snapshots are left; `kelpie disk clone` makes a disk of one"
    )]
    OnlySnapshotsLeft,
    #[error("the labels of one disk's snapshots can take {limit} bytes in all; delete some that have labels")]
    TooManySnapshotLabels { limit: u64 },
    #[error("no such search can be made: {why}")]
    BadSearch { why: String },
    #[error("nothing was done to the device at node {node}: {why}")]
    Device { node: String, why: String },
    #[error("a group of snapshots has 1 to {} disks, and each only once", crate::GROUP_SIZE_MAX)]
    BadGroup,
    #[error(
        "no snapshot was taken, since a disk's node was too slow or failed while the others' guests waited; repeat the command"
    )]
    Interrupted,
    #[error("the disk is protected, and so are its snapshots; `kelpie disk protect NAME off` ends that")]
    Protected,
    #[error("the disk is in the trash; `kelpie disk undelete` brings it back")]
    InTrash,
    #[error("no such disk is in the trash; `kelpie disk list --trash` shows them all")]
    NotInTrash,
    #[error("there is no such schedule; `kelpie schedule list` shows them all")]
    NoSuchSchedule,
    #[error("no such schedule can be made: {why}")]
    BadSchedule { why: String },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Error {
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// Nothing was changed.
    #[error("too few nodes answer, or have room for this; `kelpie status` shows which")]
    Unavailable,
    #[error(
        "the outcome is unknown, because too few nodes answer or have room, or other commands came in between; it is safe to repeat the command"
    )]
    Unknown,
}

impl Error {
    /// Whether an export that was refused for this reason always will be. Any other may be tried again.
    pub fn is_ended(&self) -> bool {
        matches!(
            self,
            Self::Refused(
                Refusal::ExportEnded | Refusal::UrlEnded | Refusal::NoSuchDisk | Refusal::NoSuchSnapshot
            )
        )
    }
}

/// How a disk is checked. By default every copy is read, and nothing is changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, utoipa::IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default)]
pub struct CheckOptions {
    /// Whether to mend what is found.
    pub repair: bool,
    /// Whether to go by what holders know of their copies, and read no data.
    pub quick: bool,
    /// A random number for all the disks of one check. A copy that they share is then read only once.
    pub run: Option<u64>,
}

impl CheckOptions {
    pub const PLAIN: Self = Self { repair: false, quick: false, run: None };
    pub const REPAIR: Self = Self { repair: true, ..Self::PLAIN };
}

/// The management interface of any node. Every call but `check`, `stakes`, `Remove`, `AcceptLoss` and `KeepHistory`
/// ends within about 25 s.
pub trait Control: 'static {
    type Transfer: crate::Volume;

    /// A new URL for `NAME` or `NAME@SNAP`, at the named node or else at this one. Asking for it moves nothing.
    async fn url(&self, name: &str, node: Option<&str>) -> Result<crate::DiskUrl, Error>;
    /// Opens `NAME` or `NAME@SNAP` as a new URL would, for a client that never reconnects.
    async fn open_by_name(&self, name: &str) -> Result<Self::Transfer, Error>;
    /// Like [`url`](Self::url), for a token or a secret, with which it ends.
    async fn url_for(&self, name: &str, node: Option<&str>, to: Grantee) -> Result<crate::DiskUrl, Error>;
    /// Like [`open_by_name`](Self::open_by_name), for a token.
    async fn open_for(&self, name: &str, to: Grantee) -> Result<Self::Transfer, Error>;
    /// Whether some guest has only just written to a log that this node keeps. Transfers then give way.
    fn has_writing_guests(&self) -> bool;

    async fn ticket(&self, disk: &str) -> Result<Ticket, Error>;
    async fn execute(&self, disk: &str, command: DiskCommand, ticket: Ticket) -> Result<(), Error> {
        self.execute_for(disk, command, ticket, None).await
    }
    /// Like [`execute`](Self::execute), for a token with this prefix, which gets only a share of the catalog.
    async fn execute_for(
        &self,
        disk: &str,
        command: DiskCommand,
        ticket: Ticket,
        prefix: Option<&str>,
    ) -> Result<(), Error>;
    /// Takes all of the snapshots, at one instant, or none.
    async fn create_snapshots(&self, group: crate::SnapshotGroup) -> Result<(), Error>;
    /// Grants an export, unless the command is a detach.
    async fn reserve(
        &self,
        disk: &str,
        command: ReservationCommand,
        ticket: Ticket,
    ) -> Result<Option<Grant>, Error> {
        self.reserve_for(disk, command, ticket, None).await
    }
    /// Like [`reserve`](Self::reserve), for a token if one is given.
    async fn reserve_for(
        &self,
        disk: &str,
        command: ReservationCommand,
        ticket: Ticket,
        asker: Option<Grantee>,
    ) -> Result<Option<Grant>, Error>;
    /// Gives the device, unless the command unmaps it.
    async fn change_device(
        &self,
        disk: &str,
        command: crate::DeviceCommand,
        ticket: Ticket,
    ) -> Result<Option<crate::MappedDevice>, Error>;
    /// Whether this host's libvirt is receiving that domain now.
    fn is_receiving(&self, arrival: &crate::Arrival) -> bool;
    /// Gives this node what a migrating domain has at its source, if that agrees. It must all be within the asker's prefix.
    async fn receive(&self, arrival: crate::Arrival, asker: Option<Grantee>) -> Result<(), Error>;
    /// `epoch_seen` is its ticket: it is superseded if a later epoch has carried out a command on the same thing.
    async fn administer(&self, command: ClusterCommand, epoch_seen: u64) -> Result<(), Error>;
    /// What it would cost to give these nodes up. It needs no majority of anything, changes nothing, and may
    /// take a minute or so.
    async fn stakes(&self, nodes: &[String]) -> Result<Stakes, Error>;
    /// Both of these go straight to the named node, even if it is down or out.
    async fn drives(&self, node: &str) -> Result<NodeDrives, Error>;
    async fn change_drive(&self, node: &str, command: DriveCommand) -> Result<(), Error>;

    async fn create_token(&self, token: crate::KnownToken, epoch_seen: u64) -> Result<(), Error>;
    async fn revoke_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error>;
    /// Ends a token's suspension.
    async fn confirm_token(&self, name: &str, epoch_seen: u64) -> Result<(), Error>;
    /// Gives an epoch of this node's that has every revocation from before the call. It fails without the voters.
    async fn refresh_tokens(&self) -> Result<u64, Error>;
    /// The tokens that this node knows, as soon as its epoch isn't the one given.
    async fn tokens_after(&self, epoch: Option<u64>) -> crate::TokenList;

    async fn schedules(&self) -> Result<crate::Schedules, Error>;
    async fn change_schedule(&self, order: crate::ScheduleOrder) -> Result<(), Error>;

    /// Sorted by name.
    async fn disks(&self) -> Result<Vec<DiskSummary>, Error>;
    /// Some of them, with their usage.
    async fn find_disks(&self, filter: &crate::DiskFilter) -> Result<Vec<DiskSummary>, Error>;
    async fn disk(&self, disk: &str) -> Result<DiskDetails, Error>;
    /// Oldest first.
    async fn snapshots(&self, disk: &str) -> Result<Vec<SnapshotInfo>, Error>;
    /// One page of the snapshots of any disks, by `NAME@SNAP`. It fails rather than leave one out.
    async fn find_snapshots(
        &self,
        filter: &crate::SnapshotFilter,
    ) -> Result<Vec<crate::FoundSnapshot>, Error>;
    async fn locate(&self, disk: &str, offset: u64) -> Result<Location, Error>;

    /// Asks every node, and answers within 2 s whatever they do.
    async fn status(&self) -> Status;
    /// Whether everything that the disk and its snapshots map has three good copies.
    async fn check_disk(&self, disk: &str, options: CheckOptions) -> Result<CheckReport, Error>;
    /// Has every node look for copies that no inode names.
    async fn check_leaks(&self, repair: bool) -> Result<CheckReport, Error>;
    /// The rates and waits of the disks that are open, or of one. It answers within 2 s, unless that must be looked up.
    async fn loads(&self, disk: Option<&str>, filter: &crate::LoadFilter) -> Result<crate::Loads, Error>;
    async fn events(&self) -> crate::Events;
    /// The last hour at one node, which must answer, or at all that do, oldest first.
    async fn traffic_history(&self, node: Option<&str>) -> Result<Vec<crate::TrafficSample>, Error>;
    /// This node's own counters.
    async fn metrics(&self) -> NodeMetrics;
}
