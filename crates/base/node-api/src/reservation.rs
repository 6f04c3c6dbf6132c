//! Reserving a disk for one VM: the commands, the export's name, and the sockets that serve it.

use std::fmt;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use kelpie_types::{DiskId, LogId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// No disk's name can begin with this, so a reserved export is known by sight.
const RESERVED_PREFIX: char = '_';
const AT_SOCKET: &str = "-at-socket";

/// What becomes of a request that can't be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum OutagePolicy {
    /// It fails after [`PATIENCE`](crate::PATIENCE).
    #[default]
    Fail,
    // Keeps a guest's filesystem from going read-only in a long outage; a test rides out five minutes, and
    // nothing else was measured. Off because it gives up the promise of an answer within 30 s. Turn it on for
    // a VM that had better freeze than see an error. `journal/request-time.md` has the rule that it lifts.
    /// It waits for as long as it takes.
    Wait,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Protocol {
    Nbd,
    Vhost,
}

/// What kind of machine a vhost-user guest is. Until that is declared, QEMU refuses to save or migrate it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Machine {
    /// QEMU's `pc` or `q35`. Its relay keeps a stamp between 0xB4000 and 0xB8000, which on another machine may be in use.
    Pc,
    /// It has no room for that stamp. So, as over NBD, nothing shows that it is stale if it was saved while suspended.
    Other,
}

/// A Unix socket that serves one reservation and nothing else.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GuestSocket {
    pub protocol: Protocol,
    pub path: String,
}

/// A socket named `NAME.kelpie` asks for that disk or snapshot. libvirt's hook leaves any other alone.
pub const SOCKET_SUFFIX: &str = ".kelpie";

/// The name that a socket's path asks for.
pub fn name_at(path: &str) -> Option<&str> {
    std::path::Path::new(path).file_name()?.to_str()?.strip_suffix(SOCKET_SUFFIX)
}

/// A change to the reservation of the disk that it is addressed to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ReservationCommand {
    /// Reserves the disk for a VM at `node`. Repeated with the same node and owner, it returns the same
    /// export, and changes only the settings that it gives.
    Attach {
        node: String,
        owner: Option<String>,
        socket: Option<GuestSocket>,
        /// Only with a vhost-user socket, which keeps it.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        machine: Option<Machine>,
        /// The disk keeps this until another is given.
        outage: Option<OutagePolicy>,
        /// Ends any earlier reservation or client.
        #[serde(default)]
        force: bool,
    },
    /// Gives a second node a part, with an export of its own. The first write there ends the other part.
    Migrate {
        to: String,
        socket: Option<GuestSocket>,
        /// Only with a vhost-user socket. By default it is the source's.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        machine: Option<Machine>,
        /// The caller's word that it ends the source before that can run again, and copies no storage. It is needed
        /// unless the guest is a PC with a vhost-user socket at both nodes, and is never stored.
        #[serde(default, skip_serializing_if = "std::ops::Not::not")]
        managed: bool,
    },
    /// Ends this node's part, and the reservation with the last part.
    Detach {
        node: String,
        /// Even if the node has a client on the disk, or doesn't answer.
        #[serde(default)]
        force: bool,
    },
    /// A forced `Detach`, which is refused while the node is up.
    DetachIfDown { node: String },
    /// Gives `node` a part for the owner's VM, wherever that has been: an `Attach`, or else what `elsewhere` says. The
    /// owner's ended parts are detached on the way. A repeat returns the same export, and no other owner is disturbed.
    Follow {
        node: String,
        owner: String,
        socket: Option<GuestSocket>,
        #[serde(default)]
        machine: Option<Machine>,
        /// A migration keeps the source's.
        outage: Option<OutagePolicy>,
        #[serde(default)]
        elsewhere: Elsewhere,
    },
}

/// What a caller knows, should its VM have a part at another node that hasn't ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Elsewhere {
    /// Nothing. The VM may be running there, so the call is refused.
    #[default]
    Refuse,
    /// The VM is migrating from there. This is the word that `Migrate` calls `managed`.
    Managed,
    /// The VM is to start afresh. That part is detached if it has no client, or if its node is marked down.
    TakeOver,
    /// The VM has been fenced there. That part is detached even if it has a client.
    Force,
}

impl ReservationCommand {
    pub fn node(&self) -> &str {
        let (Self::Attach { node, .. }
        | Self::Migrate { to: node, .. }
        | Self::Detach { node, .. }
        | Self::DetachIfDown { node }
        | Self::Follow { node, .. }) = self;
        node
    }
}

/// All that may be shown of a reservation, which leaves out its exports.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservationInfo {
    pub owner: Option<String>,
    pub outage: OutagePolicy,
    /// One node, or during a migration the source and then the destination.
    pub nodes: Vec<ReservedNode>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReservedNode {
    pub node: String,
    pub socket: Option<GuestSocket>,
    /// Its export is refused for ever, as a source's is once its destination has written.
    pub is_ended: bool,
    pub relay_fault: Option<RelayFault>,
}

/// Why a vhost-user guest has no disk. Either way, its VM must be destroyed and booted again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum RelayFault {
    /// The relay has died, so the VM hangs.
    Died,
    /// The guest was restored over newer data, so it gets only errors.
    Stale,
}

/// The answer to `Attach` and `Migrate`. It has no `Debug`, so that it can't end up in a log.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Grant {
    /// The secret name under which the VM opens the disk. That of a part with a socket opens only there.
    pub export: String,
    #[serde(flatten)]
    pub reservation: ReservationInfo,
}

impl Grant {
    /// As a caller may have it. A part has a socket or a name, since a tool with the name could write behind the VM's back.
    #[must_use]
    pub fn withholding_name(mut self, node: &str) -> Self {
        let has_socket = self.reservation.nodes.iter().any(|part| part.node == node && part.socket.is_some());
        if let Some(export) = ReservedExport::parse(&self.export).filter(|_| has_socket) {
            self.export = export.name_at_socket();
        }
        self
    }
}

/// The secret that tells a VM's QEMU at one node from every other client.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token(pub u128);

impl fmt::Debug for Token {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str("Token(..)")
    }
}

/// A reserved export. It names its disk by id, so opening it needs no catalog, and can never reach
/// another disk that has come to have the same name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReservedExport {
    pub disk: DiskId,
    pub token: Token,
}

impl ReservedExport {
    /// The name that clients give. It is a secret.
    pub fn name(&self) -> String {
        format!("{RESERVED_PREFIX}{:x}-{:032x}", self.disk.0, self.token.0)
    }

    /// The name that only its own socket takes. It has half of the token, which tells it from the path's other exports.
    pub fn name_at_socket(&self) -> String {
        format!("{RESERVED_PREFIX}{:x}-{:016x}{AT_SOCKET}", self.disk.0, self.token.0 >> u64::BITS)
    }

    pub fn parse(name: &str) -> Option<Self> {
        let (disk, token) = name.strip_prefix(RESERVED_PREFIX)?.split_once('-')?;
        let disk = LogId(u64::from_str_radix(disk, 16).ok()?).disk()?;
        let export = Self { disk, token: Token(u128::from_str_radix(token, 16).ok()?) };
        (export.name() == name).then_some(export)
    }
}

/// What a VM's socket serves: a reserved export, or that, `@` and a snapshot's id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SocketExport {
    pub reserved: ReservedExport,
    pub snapshot: Option<u64>,
}

impl SocketExport {
    pub fn parse(name: &str) -> Option<Self> {
        let (reserved, snapshot) = match name.split_once('@') {
            Some((reserved, id)) => (reserved, Some(id.parse().ok()?)),
            None => (name, None),
        };
        Some(Self { reserved: ReservedExport::parse(reserved)?, snapshot })
    }
}

/// Whether an export's name is meant as a reserved export's, rightly spelt or not.
pub fn is_reserved(export: &str) -> bool {
    export.starts_with(RESERVED_PREFIX)
}

/// Whether it is the name of a part's or a snapshot's socket, which opens nowhere else.
pub fn is_for_socket(export: &str) -> bool {
    is_reserved(export) && (export.ends_with(AT_SOCKET) || crate::is_snapshot(export))
}

/// As much of an export's name as may be logged.
pub fn loggable(export: &str) -> &str {
    if is_reserved(export) || crate::is_url(export) { "(a secret export)" } else { export }
}

/// A socket that is open. It has no `Debug`, since the export is a secret.
pub struct Listening {
    pub socket: GuestSocket,
    /// `NAME` or `NAME@SNAP`.
    pub disk: String,
    pub export: String,
    pub outage: OutagePolicy,
    /// One that is connected, or that the node has cut off and that is still running.
    pub has_client: bool,
    /// It is set when the socket stops serving this export.
    pub is_closed: Arc<AtomicBool>,
}

pub type Leaving<'a> = Pin<Box<dyn Future<Output = Result<Vec<crate::LeavingDisk>, String>> + 'a>>;

/// The part of a node's process that listens on reservations' sockets. The node decides which, and
/// remembers them across restarts. Errors are sentences for the operator.
pub trait Listeners: 'static {
    /// Whether this node may serve at that path, and could. It changes nothing.
    fn check(&self, socket: &GuestSocket) -> Result<(), String>;
    /// Serves `export` there from the moment that it returns. `disk` is the disk's name. A repeat changes `outage`.
    fn open(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String>;
    /// Listens there for an export that the node only remembers, unless it has other word of the path or the export.
    /// Until [`open`](Self::open) says what the path serves, it lets in only the processes that have had that.
    fn expect(
        &self,
        socket: &GuestSocket,
        disk: &str,
        export: &str,
        outage: OutagePolicy,
    ) -> Result<(), String>;
    /// Every socket that is open. A snapshot's is opened again after a restart with no word from the node.
    fn listening(&self) -> Vec<Listening> {
        Vec::new()
    }
    /// Where it listens, and for which export, although that hasn't been opened.
    fn expected(&self) -> Vec<(GuestSocket, String)>;
    /// The one of those that is at this path, however it is spelt.
    fn expected_at(&self, socket: &GuestSocket) -> Option<(GuestSocket, String)>;
    /// Whether these are one path, however each is spelt.
    fn is_same_path(&self, one: &GuestSocket, other: &GuestSocket) -> bool;
    /// Makes a socket that has been opened again, if its file has been removed.
    fn renew(&self, socket: &GuestSocket) -> Result<(), String>;
    /// Keeps `machine`, if one is given, for the later QEMUs of the socket that serves `export`. Returns what it has.
    fn declare(&self, _export: &str, machine: Option<Machine>) -> Result<Option<Machine>, String> {
        machine.map_or(Ok(None), |_| Err("it serves no vhost-user sockets".into()))
    }
    /// Keeps which token the socket that serves `export` ends with, or that none is, for as long as the socket itself.
    fn keep_owner(&self, _export: &str, _owner: Option<&crate::Grantee>) {}
    /// What that has kept for the sockets that are open, by export.
    fn kept_owners(&self) -> Vec<(String, Option<crate::Grantee>)> {
        Vec::new()
    }
    /// Whether a QEMU has the export's socket, although it may not have the disk open: over vhost-user because its guest
    /// is paused, or over NBD because it connects again only for its next request.
    fn has_qemu(&self, export: &str) -> bool;
    /// The name that says whose a free path is: `NAME` for `NAME.kelpie`, or else that of its folder within the socket
    /// directory, or else its own. `None` if it can't be served at all.
    fn claimant(&self, _socket: &GuestSocket) -> Option<String> {
        None
    }
    /// Whether libvirt's hook on this host is now receiving the domain, which is to have this socket.
    fn is_arriving(&self, _domain: &str, _socket: &GuestSocket) -> bool {
        false
    }
    /// What a domain has, if this host's libvirt is now migrating it away, and its run has no other id than `run`.
    fn leaving(&self, _domain: String, _run: Option<String>) -> Leaving<'_> {
        Box::pin(std::future::ready(Err("it has no libvirt".into())))
    }
    /// Passes an order on to the host's device service.
    fn order_device(&self, _order: crate::DeviceOrder) -> crate::DeviceAnswer<'_> {
        Box::pin(std::future::ready(Err(crate::DeviceFailure::Refused("it has no device service".into()))))
    }
    /// Stops accepting there, if that is for `export`. Connections that are open stay so, and their volumes give
    /// only errors.
    fn close(&self, socket: &GuestSocket, export: &str);
    /// `export` has been detached from there without force. The processes that had given it up may be
    /// served whatever is there next. No other process that has had it ever is.
    fn release(&self, socket: &GuestSocket, export: &str);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_export_has_one_spelling_which_no_disk_can_have_and_no_log_shows() {
        let export = ReservedExport { disk: DiskId(0x1a3), token: Token(0xfeed) };
        let name = export.name();
        assert_eq!(ReservedExport::parse(&name), Some(export));
        assert!(is_reserved(&name) && crate::check_export_name(&name).is_err());
        assert!(!loggable(&name).contains("feed") && !format!("{export:?}").contains(&0xfeed.to_string()));
        assert!(!export.name_at_socket().contains("feed") && is_for_socket(&export.name_at_socket()));
        for other in [
            &export.name_at_socket(),
            "_1a3-feed",
            "_",
            "vm",
            &name.to_uppercase(),
            &name.replace("_1a3", "_3"),
        ] {
            assert_eq!(ReservedExport::parse(other), None, "{other}");
        }
    }
}
