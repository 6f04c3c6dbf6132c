//! A client of the API: one method for each call, and errors that say whether anything may have changed.

mod changes;
mod devices;
mod diff;
mod exchange;
mod groups;
mod insight;
mod reservations;
mod schedules;
mod session;
mod tokens;
mod trust;

use std::hash::{BuildHasher, RandomState};
use std::sync::Mutex;
use std::time::Duration;

use bytes::Bytes;
use hyper::Method;
use kelpie_node_api::{
    CheckOptions, CheckReport, ClusterCommand, DiskCommand, DiskDetails, DiskSummary, DiskUrl, DriveAction,
    DriveCommand, Limits, Location, NodeDrives, NodeMetrics, Refusal, SnapshotInfo, Stakes, Status, Ticket,
    check_export_name, check_name,
};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use changes::Changes;
pub use session::{Session, receive};

use self::exchange::{Call, Connection, Login, Patience, Purpose};
use crate::protocol::bodies::Execute;
use crate::{About, Credential, Fault, LossPreview};

/// How often [`Client::change`] starts again when other commands keep getting in first.
const ATTEMPTS_MAX: u32 = 64;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ClientError {
    #[error(transparent)]
    Fault(#[from] Fault),
    #[error("no answer from {address}: {why}; is a node running with that --api address?")]
    Unreachable { address: String, why: String },
    #[error(
        "{address} is no node of the cluster that this secret or token is for; check --secret-file or KELPIE_TOKEN. \
         A token also ends if the secret has leaked, if the cluster is restored to before a change of its secret, or \
         after 90 changes: `kelpie token revoke` it then, and create it again"
    )]
    Stranger { address: String },
    /// A change was sent, and no trustworthy reply came.
    #[error("the outcome is unknown: {why}; it is safe to repeat the command, through any node")]
    Lost { why: String },
    /// The node couldn't put a change to the cluster, so an earlier attempt at it may yet take effect.
    #[error("{0}. If the command was tried before, that attempt may yet take effect; it is safe to repeat")]
    Unsettled(Fault),
    #[error("the transfer failed: {why}")]
    Transfer { why: String },
}

impl ClientError {
    /// If not, nothing was changed.
    pub fn may_have_happened(&self) -> bool {
        matches!(self, Self::Lost { .. } | Self::Unsettled(_) | Self::Fault(Fault::Unknown))
    }

    /// What the error means as a step of a change, which for all that the client knows is a repeat.
    pub fn in_change(self) -> Self {
        match self {
            Self::Fault(
                fault @ (Fault::Unavailable | Fault::Joining | Fault::Busy | Fault::TokenUnchecked),
            ) => Self::Unsettled(fault),
            other => other,
        }
    }

    pub fn refusal(&self) -> Option<&Refusal> {
        match self {
            Self::Fault(Fault::Refused(refusal)) => Some(refusal),
            _ => None,
        }
    }
}

impl From<Refusal> for ClientError {
    fn from(refusal: Refusal) -> Self {
        Self::Fault(refusal.into())
    }
}

/// Talks to one node. Any number of calls may be under way. It needs a tokio runtime.
pub struct Client {
    address: String,
    /// In the order in which they are tried.
    logins: Vec<Login>,
    idle: Mutex<Vec<Connection>>,
    changes: Changes,
}

impl Client {
    /// `address` is `HOST:PORT`. It connects when first used.
    pub fn new(address: &str, credential: impl Into<Credential>) -> Self {
        let credential = credential.into();
        Self {
            address: address.to_owned(),
            logins: std::iter::successors(Some(&credential), |it| it.fallback.as_deref())
                .map(Login::new)
                .collect(),
            idle: Mutex::default(),
            changes: Changes::default(),
        }
    }

    /// Has it count its changes together with those of other clients.
    pub fn counting(self, changes: &Changes) -> Self {
        Self { changes: changes.clone(), ..self }
    }

    pub fn changes(&self) -> &Changes {
        &self.changes
    }

    pub async fn about(&self) -> Result<About, ClientError> {
        self.get("/v1/node".into()).await
    }

    /// A key for the dashboard of this node, which ends with its process.
    pub async fn dashboard_key(&self) -> Result<String, ClientError> {
        self.get("/v1/node/dashboard-key".into()).await
    }

    pub fn address(&self) -> &str {
        &self.address
    }

    pub async fn counters(&self) -> Result<NodeMetrics, ClientError> {
        self.get("/v1/node/counters".into()).await
    }

    pub async fn status(&self) -> Result<Status, ClientError> {
        self.get("/v1/status".into()).await
    }

    /// The same, but a node that hasn't joined gives an error, and not a cluster with no members.
    pub async fn status_if_joined(&self) -> Result<Status, ClientError> {
        Some(self.status().await?).filter(|status| status.epoch > 0).ok_or(Fault::Joining.into())
    }

    /// All of them, unmeasured.
    pub async fn disks(&self) -> Result<Vec<DiskSummary>, ClientError> {
        self.get("/v1/disks?usage=skip".into()).await
    }

    pub async fn disk(&self, disk: &str) -> Result<DiskDetails, ClientError> {
        self.get(path(disk, "")?).await
    }

    pub async fn snapshots(&self, disk: &str) -> Result<Vec<SnapshotInfo>, ClientError> {
        self.get(path(disk, "/snapshots")?).await
    }

    pub async fn locate(&self, disk: &str, offset: u64) -> Result<Location, ClientError> {
        self.get(path(disk, &format!("/location?offset={offset}"))?).await
    }

    /// `name` is `NAME` or `NAME@SNAP`.
    pub async fn url(&self, name: &str, node: Option<&str>) -> Result<DiskUrl, ClientError> {
        check_export_name(name)?;
        node.map_or(Ok(()), check_name).map_err(|_| Refusal::NoSuchNode)?;
        let query = node.map(|node| format!("?node={node}")).unwrap_or_default();
        self.query(Call::new(Method::POST, format!("/v1/disks/{name}/url{query}"))).await
    }

    pub async fn check_disk(&self, disk: &str, options: CheckOptions) -> Result<CheckReport, ClientError> {
        let CheckOptions { repair, quick, run } = options;
        let run = run.map(|run| format!("&run={run}")).unwrap_or_default();
        let target = path(disk, &format!("/check?repair={repair}&quick={quick}{run}"))?;
        self.query(Call { patience: Patience::WhileAlive, ..Call::new(Method::POST, target) }).await
    }

    pub async fn check_leaks(&self, repair: bool) -> Result<CheckReport, ClientError> {
        let target = format!("/v1/cluster/check?repair={repair}");
        self.query(Call { patience: Patience::WhileAlive, ..Call::new(Method::POST, target) }).await
    }

    pub async fn stakes(&self, nodes: &[String]) -> Result<Stakes, ClientError> {
        let body = Bytes::from(serde_json::to_vec(nodes).expect("names are strings"));
        let call = Call::new(Method::POST, "/v1/cluster/stakes".into());
        self.query(Call { body, patience: Patience::WhileAlive, ..call }).await
    }

    pub async fn loss_preview(&self) -> Result<Option<LossPreview>, ClientError> {
        self.get("/v1/cluster/loss-preview".into()).await
    }

    pub async fn note_loss_preview(&self, preview: &LossPreview) -> Result<(), ClientError> {
        let body = Bytes::from(serde_json::to_vec(preview).expect("names are strings"));
        self.query(Call { body, ..Call::new(Method::POST, "/v1/cluster/loss-preview".into()) }).await
    }

    pub async fn ticket(&self, disk: &str) -> Result<Ticket, ClientError> {
        self.query(Call::new(Method::POST, path(disk, "/ticket")?)).await.map_err(ClientError::in_change)
    }

    pub async fn execute(&self, disk: &str, command: DiskCommand, ticket: Ticket) -> Result<(), ClientError> {
        self.command(path(disk, "/commands")?, &Execute { command, ticket }, Patience::Limited)
            .await
            .map(drop)
    }

    /// Takes a ticket and executes `command`.
    pub async fn change(&self, disk: &str, command: DiskCommand) -> Result<(), ClientError> {
        self.with_ticket(disk, |ticket| self.execute(disk, command.clone(), ticket)).await
    }

    /// The same, but a disk that has the name and another id than `id` counts as none. So a repeat can't strike the next
    /// disk of that name.
    pub async fn change_if(
        &self,
        disk: &str,
        id: Option<u64>,
        command: DiskCommand,
    ) -> Result<(), ClientError> {
        let command = &command;
        let send = |ticket: Ticket| async move {
            if ticket.disk.zip(id).is_some_and(|(found, meant)| found != meant) {
                return Err(Refusal::NoSuchDisk.into());
            }
            self.execute(disk, command.clone(), ticket).await
        };
        self.with_ticket(disk, send).await
    }

    /// Sets the limits that `change` makes of the disk's present ones, and gives them. Those are read after the ticket
    /// is taken, so whoever changes them in between supersedes this attempt.
    pub async fn change_limits(
        &self,
        disk: &str,
        change: impl Fn(Limits) -> Limits,
    ) -> Result<Limits, ClientError> {
        let change = &change;
        let send = |ticket| async move {
            let limits = change(self.disk(disk).await.map_err(ClientError::in_change)?.limits);
            self.execute(disk, DiskCommand::SetLimits { limits }, ticket).await.map(|()| limits)
        };
        self.with_ticket(disk, send).await
    }

    async fn with_ticket<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        disk: &str,
        send: impl Fn(Ticket) -> F,
    ) -> Result<T, ClientError> {
        let first = std::sync::OnceLock::new();
        let attempt = || async {
            let ticket = self.ticket(disk).await?;
            // The name has changed hands, and the command was never meant for its new disk.
            if ticket.disk.is_some_and(|id| *first.get_or_init(|| id) != id) {
                return Err(Refusal::NoSuchDisk.into());
            }
            send(ticket).await
        };
        until_not_superseded(attempt).await
    }

    pub async fn drives(&self, node: &str) -> Result<NodeDrives, ClientError> {
        self.get(drives_path(node)?).await
    }

    pub async fn change_drive(&self, node: &str, path: &str, action: DriveAction) -> Result<(), ClientError> {
        let attempt = || async {
            let revision = self.drives(node).await.map_err(ClientError::in_change)?.revision;
            let command = DriveCommand { path: path.into(), action, revision };
            self.command(drives_path(node)?, &command, Patience::Limited).await.map(drop)
        };
        until_not_superseded(attempt).await
    }

    pub async fn administer(&self, command: ClusterCommand) -> Result<(), ClientError> {
        let slow = matches!(
            command,
            ClusterCommand::AcceptLoss { .. }
                | ClusterCommand::AcceptLossOfDestroyed { .. }
                | ClusterCommand::KeepHistory { .. }
                | ClusterCommand::Remove { .. }
        );
        let patience = if slow { Patience::WhileAlive } else { Patience::Limited };
        self.order("/v1/cluster/commands", &command, patience).await.map(drop)
    }

    /// Refused as superseded if another command on the same subject has been carried out since that epoch.
    pub async fn administer_as_of(&self, command: ClusterCommand, epoch: u64) -> Result<(), ClientError> {
        self.command(format!("/v1/cluster/commands?epoch={epoch}"), &command, Patience::Limited)
            .await
            .map(drop)
    }

    /// A change to the epoch, whose ticket is the epoch's number.
    async fn order(
        &self,
        path: &str,
        body: &impl Serialize,
        patience: Patience,
    ) -> Result<Bytes, ClientError> {
        let attempt = || async {
            let epoch = self.counters().await.map_err(ClientError::in_change)?.epoch;
            self.command(format!("{path}?epoch={epoch}"), body, patience).await
        };
        until_not_superseded(attempt).await
    }

    async fn get<T: DeserializeOwned>(&self, target: String) -> Result<T, ClientError> {
        self.query(Call::new(Method::GET, target)).await
    }

    async fn query<T: DeserializeOwned>(&self, call: Call) -> Result<T, ClientError> {
        parse(&self.exchange(call).await?.body)
    }

    async fn command(
        &self,
        target: String,
        body: &impl Serialize,
        patience: Patience,
    ) -> Result<Bytes, ClientError> {
        let body = Bytes::from(serde_json::to_vec(body).expect("commands have only string keys"));
        let call = Call { body, patience, purpose: Purpose::Change, ..Call::new(Method::POST, target) };
        self.changes
            .count(Box::pin(self.exchange(call)))
            .await
            .map(|reply| reply.body)
            .map_err(ClientError::in_change)
    }
}

/// Being superseded is a definite no, so starting again is the same as having been a little slower.
async fn until_not_superseded<T, F: Future<Output = Result<T, ClientError>>>(
    attempt: impl Fn() -> F,
) -> Result<T, ClientError> {
    for count in 1..=ATTEMPTS_MAX {
        match attempt().await {
            Err(error) if error.refusal() == Some(&Refusal::Superseded) => {
                let jitter = Duration::from_micros(RandomState::new().hash_one(count) % 5000);
                tokio::time::sleep(jitter * count).await;
            }
            outcome => return outcome,
        }
    }
    Err(Refusal::Superseded.into())
}

fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T, ClientError> {
    serde_json::from_slice(body).map_err(|error| Fault::Malformed { why: error.to_string() }.into())
}

fn drives_path(node: &str) -> Result<String, Refusal> {
    check_name(node).map(|()| format!("/v1/nodes/{node}/drives"))
}

/// A valid name needs no escaping.
fn path(disk: &str, rest: &str) -> Result<String, Refusal> {
    check_name(disk).map(|()| format!("/v1/disks/{disk}{rest}"))
}
