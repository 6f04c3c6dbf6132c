//! The sockets that tokens ask for: a customer gets only a share, and a snapshot's unused socket ends with its token.
//!
//! A reservation's socket lasts as long as the reservation, which only a command ends.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_node_api::{Grantee, GuestSocket, Listeners, SocketExport, is_snapshot, prefix_reaches};
use kelpie_peers::{Call, Handling, Kind};
use kelpie_types::{DiskId, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::access::grants::Grants;
use crate::access::note_file::NoteFile;
use crate::access::sockets::{CheckSocket, SOCKETS_MAX, Sockets};
use crate::wiring::context::Context;

const FILE: &str = "socket-grants";
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A [`CheckSocket`] for a token with this prefix.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckCustomersSocket(pub CheckSocket, pub String);

impl Call for CheckCustomersSocket {
    const KIND: Kind = Kind::CheckCustomersSocket;
    const HANDLING: Handling = Handling::Long;
    type Reply = Result<(), String>;
}

/// Which token has asked for which socket.
pub(crate) struct SocketGrants {
    cx: Rc<Context>,
    grants: Rc<Grants>,
    sockets: Rc<Sockets>,
    /// By export. A snapshot's socket that the secret has asked for is left out.
    owners: RefCell<BTreeMap<String, Grantee>>,
    given: Signal,
    file: Rc<NoteFile>,
}

impl SocketGrants {
    pub fn new(cx: &Rc<Context>, grants: &Rc<Grants>, sockets: &Rc<Sockets>) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            grants: grants.clone(),
            sockets: sockets.clone(),
            owners: RefCell::default(),
            given: Signal::default(),
            file: NoteFile::new(
                FILE,
                "cannot note which tokens have sockets; after a restart only a detach closes those",
            ),
        });
        cx.peers.serve(&this, Self::check_customers_socket);
        this
    }

    async fn check_customers_socket(
        self: Rc<Self>,
        from: NodeId,
        CheckCustomersSocket(check, prefix): CheckCustomersSocket,
    ) -> Result<(), String> {
        self.check_share_of_sockets(&prefix, check.disk, &check.socket, false)?;
        self.sockets.clone().check_socket(from, check).await
    }

    /// A customer gets only paths that are named for it, since a free one may be meant for another's VM, and only a share.
    /// That goes by the disks' names, so that the count outlasts restarts and new tokens, as the sockets do.
    pub fn check_share_of_sockets(
        &self,
        prefix: &str,
        disk: DiskId,
        socket: &GuestSocket,
        for_snapshot: bool,
    ) -> Result<(), String> {
        let listeners = self.sockets.listeners()?;
        let mut all = listeners.listening();
        all.retain(|it| is_snapshot(&it.disk) == for_snapshot);
        // The disk that has the path can be given it again. Any other would get it once that one has been detached.
        let is_disks = |export| SocketExport::parse(export).is_some_and(|it| it.reserved.disk == disk);
        if all.iter().any(|it| it.socket == *socket && is_disks(&it.export)) {
            return Ok(());
        }
        if let Some(claimant) = listeners.claimant(socket).filter(|it| !prefix_reaches(prefix, it)) {
            return Err(format!(
                "{} is named for {claimant:?}, which doesn't begin with {prefix}",
                socket.path
            ));
        }
        let held = all.iter().filter(|it| prefix_reaches(prefix, &it.disk)).count();
        if held + all.len() < SOCKETS_MAX {
            return Ok(());
        }
        Err(format!(
            "the names that begin with {prefix} have their share of that node's sockets; detach some"
        ))
    }

    /// A socket passes to whoever asked for it last, except that no token takes one from the secret.
    pub async fn note_owner(&self, export: &str, is_new: bool, asker: Option<Grantee>) {
        let earlier = self.owners.borrow_mut().remove(export);
        let owner = asker.filter(|_| is_new || earlier.is_some());
        let has_changed = earlier.map(|it| it.digest) != owner.as_ref().map(|it| it.digest);
        self.owners.borrow_mut().extend(owner.clone().map(|owner| (export.into(), owner)));
        if has_changed {
            if let Ok(listeners) = self.sockets.listeners() {
                listeners.keep_owner(export, owner.as_ref());
            }
            self.given.notify();
            self.save_owners().await;
        }
    }

    async fn save_owners(&self) {
        let body = codec::encode(&*self.owners.borrow());
        self.file.save(&self.cx, body).await;
    }

    /// Before any socket can be asked for. A socket whose owner is unknown stays open.
    pub async fn start(self: &Rc<Self>, listeners: Rc<dyn Listeners>) {
        let body = self.file.load(&self.cx).await;
        let mut owners: BTreeMap<_, _> = body.and_then(|body| codec::decode(&body).ok()).unwrap_or_default();
        // The data directory may have been emptied or restored. It has the last word only on an earlier release's sockets.
        let kept = BTreeMap::from_iter(listeners.kept_owners());
        owners.retain(|export: &String, _| !kept.contains_key(export));
        owners.iter().for_each(|(export, owner)| listeners.keep_owner(export, Some(owner)));
        owners.extend(kept.into_iter().filter_map(|(export, owner)| Some((export, owner?))));
        self.owners.replace(owners);
        self.cx.rt().spawn(self.clone().withdraw_sockets(listeners));
    }

    /// A running VM keeps its socket until it ends.
    async fn withdraw_sockets(self: Rc<Self>, listeners: Rc<dyn Listeners>) {
        let Self { owners, given, .. } = &*self;
        loop {
            given.until(|| (!owners.borrow().is_empty()).then_some(())).await;
            self.cx.rt().sleep(LOOK_EVERY).await;
            let mut kept = BTreeMap::new();
            for open in listeners.listening() {
                let Some(owner) = owners.borrow().get(&open.export).cloned() else { continue };
                if open.has_client || self.grants.is_in_force(&owner) {
                    kept.insert(open.export, owner);
                } else {
                    listeners.close(&open.socket, &open.export);
                    listeners.release(&open.socket, &open.export);
                }
            }
            let count = kept.len();
            if owners.replace(kept).len() != count {
                self.save_owners().await;
            }
        }
    }
}
