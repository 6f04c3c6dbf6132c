//! Operators' questions and commands about drives. Any node takes them, and passes them to the one that has the drive.

use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::CommandError;
use kelpie_node_api::{DriveCommand, Error, NodeDrives, Refusal};
use kelpie_peers::{Call, Handling, Kind, Once, Repeated, policy};
use kelpie_types::NodeId;
use serde::{Deserialize, Serialize};

use crate::wiring::context::{Context, id_of};

const LIST_TIMEOUT: Duration = Duration::from_secs(3);
const CHANGE_TIMEOUT: Duration = Duration::from_secs(20);

#[derive(Clone, Serialize, Deserialize)]
struct ListDrives;

impl Call for ListDrives {
    const KIND: Kind = Kind::ListDrives;
    type Reply = NodeDrives;
}

policy!(ListDrives => Repeated(LIST_TIMEOUT));

#[derive(Serialize, Deserialize)]
struct ChangeDrive(DriveCommand);

impl Call for ChangeDrive {
    const KIND: Kind = Kind::ChangeDrive;
    const HANDLING: Handling = Handling::Long;
    type Reply = Result<(), Error>;
}

policy!(ChangeDrive => Once(CHANGE_TIMEOUT));

/// Both ends of a command on a drive.
pub(crate) struct DriveAdmin {
    cx: Rc<Context>,
}

impl DriveAdmin {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let this = Rc::new(Self { cx: cx.clone() });
        cx.peers.serve(&this, Self::list_own_drives);
        cx.peers.serve(&this, Self::change_own_drive);
        this
    }

    pub async fn list(&self, node: &str) -> Result<NodeDrives, Error> {
        let node = id_of(&self.cx.peers.view(), node)?;
        self.cx.peers.call(node, ListDrives).await.map_err(|_| Error::Unavailable)
    }

    pub async fn change(&self, node: &str, command: DriveCommand) -> Result<(), Error> {
        let node = id_of(&self.cx.peers.view(), node)?;
        self.cx.peers.call(node, ChangeDrive(command)).await.map_err(|_| Error::Unknown)?
    }

    async fn list_own_drives(self: Rc<Self>, _: NodeId, _: ListDrives) -> NodeDrives {
        let mut found = self.cx.holder.read(|there| there.holder.store().describe()).await;
        found.drives.retain(|_| !self.cx.membership.is_gateway_only());
        found
    }

    async fn change_own_drive(self: Rc<Self>, _: NodeId, request: ChangeDrive) -> Result<(), Error> {
        if self.cx.membership.is_gateway_only() {
            return Err(Refusal::Drive { why: "a gateway-only node has no drives".into() }.into());
        }
        let outcome =
            self.cx.holder.ask(async move |there| there.holder.store().execute(request.0).await).await;
        outcome.map_err(|error| match error {
            CommandError::Superseded => Refusal::Superseded.into(),
            CommandError::NoSuchDrive => Refusal::NoSuchDrive.into(),
            // One of the list's two files may have been written.
            CommandError::NotSaved(error) => {
                tracing::warn!(%error, "can't save the list of drives");
                Error::Unknown
            }
            error => Refusal::Drive { why: error.to_string() }.into(),
        })
    }
}
