//! The node as its front ends see it, from before it has joined its cluster.
//!
//! A node that starts on an empty folder in an outage can't join until that is over. Its guests must
//! still be greeted, so that their requests are timed like any others.

use std::cell::RefCell;
use std::rc::{Rc, Weak};

use kelpie_node::{Handle, Node};
use kelpie_node_api::{Error, Exports, PATIENCE, Refusal, Relay, RelayFault, VolumeInfo};
use tokio::sync::SetOnce;

use super::sockets::{Sockets, in_turn};

#[derive(Default)]
pub struct Joining {
    node: SetOnce<Rc<Node>>,
    sockets: RefCell<Weak<Sockets>>,
}

impl Joining {
    pub fn heed(&self, sockets: &Rc<Sockets>) {
        self.sockets.replace(Rc::downgrade(sockets));
    }

    pub fn finish(&self, node: Rc<Node>) {
        assert!(self.node.set(node).is_ok(), "a node joins once");
    }

    /// Unless it has yet to join.
    pub fn node(&self) -> Option<&Rc<Node>> {
        self.node.get()
    }

    async fn unless_kept(&self, export: &str) -> Result<&Rc<Node>, Error> {
        let node = self.joined().await?;
        match self.sockets.borrow().upgrade().filter(|sockets| sockets.is_kept_for_another(export)) {
            Some(sockets) => Err(Refusal::InUse { node: sockets.node_name.clone() }.into()),
            None => Ok(node),
        }
    }

    async fn joined(&self) -> Result<&Rc<Node>, Error> {
        tokio::time::timeout(PATIENCE, self.node.wait()).await.map_err(|_| Error::Unavailable)
    }
}

impl Exports for Joining {
    type Volume = Handle;

    async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        self.joined().await?.describe(export).await
    }

    async fn comparable_snapshots(&self, export: &str) -> Result<Vec<String>, Error> {
        self.joined().await?.comparable_snapshots(export).await
    }

    async fn open(&self, export: &str) -> Result<Handle, Error> {
        in_turn(export, self.unless_kept(export).await?.open(export)).await
    }

    async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<Handle, Error> {
        self.unless_kept(export).await?.open_for_relay(export, relay).await
    }

    async fn report_relay(&self, export: &str, relay: u64, fault: RelayFault) -> Result<(), Error> {
        self.joined().await?.report_relay(export, relay, fault).await
    }
}
