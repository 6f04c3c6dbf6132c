//! Ending the URLs and transfers that a token was given, when it ends or the disk leaves its prefix, and
//! the URLs of a secret that has leaked.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kelpie_env::{Instant, Signal};
use kelpie_node_api::{Error, Grantee, Refusal};
use kelpie_types::DiskId;
use tokio::sync::watch;

use crate::Node;

/// A timer will do. While a connection is open nobody else can have its disk without ending it, so it learns nothing new.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// The connections that rest on a token or a secret.
#[derive(Default)]
pub(crate) struct Grants {
    open: RefCell<Vec<Connection>>,
    /// Notified when a token is given anything.
    pub given: Signal,
}

struct Connection {
    grantee: Rc<Grantee>,
    disk: DiskId,
    /// Dropping it has the front end hang up.
    right: watch::Sender<()>,
}

impl Grants {
    /// The sender is dropped when the connection is to end.
    pub fn watch(&self, grantee: Rc<Grantee>, disk: DiskId) -> watch::Receiver<()> {
        let (right, withdrawal) = watch::channel(());
        let mut open = self.open.borrow_mut();
        if open.len() == open.capacity() {
            open.retain(|it| !it.right.is_closed());
        }
        open.push(Connection { grantee, disk, right });
        self.given.notify();
        withdrawal
    }
}

impl Node {
    pub(crate) fn is_in_force(&self, grantee: &Grantee) -> bool {
        let view = self.peers.view();
        if let Some(number) = grantee.secret_number() {
            return view.retired_secrets.honours(number);
        }
        let record = view.tokens.get(&grantee.name);
        let is_listed = record.is_some_and(|it| it.digest == grantee.digest && !it.role.is_suspended());
        (is_listed || view.number < grantee.epoch)
            && grantee.expires.is_none_or(|at| self.rt().unix_time() < at)
    }

    pub(crate) async fn check_grant(
        &self,
        grantee: Option<&Grantee>,
        disk: DiskId,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Some(grantee) = grantee else { return Ok(()) };
        let reaches = async |prefix: &str| {
            let name = self.catalog.names(vec![disk], deadline).await.remove(&disk);
            match name {
                Some(name) => Ok(name.starts_with(prefix)),
                None if self.catalog.fate(disk, deadline).await == Ok(kelpie_catalog::Fate::Dead) => {
                    Ok(false)
                }
                None => Err(Error::Unavailable),
            }
        };
        let holds = match grantee.prefix.as_deref() {
            _ if !self.is_in_force(grantee) => false,
            Some(prefix) => Box::pin(reaches(prefix)).await?,
            None => true,
        };
        if holds { Ok(()) } else { Err(Refusal::UrlEnded.into()) }
    }

    pub(crate) async fn withdraw_grants(&self) {
        self.grants.given.notified().await;
        // Apart, since a revocation must not wait for the catalog.
        futures::join!(self.follow_tokens(), self.follow_renames());
    }

    async fn follow_tokens(&self) {
        let (mut views, mut tokens) = (self.peers.views(), Arc::default());
        loop {
            let view = self.peers.view();
            if !Arc::ptr_eq(&tokens, &view.tokens) {
                tokens = view.tokens.clone();
                self.urls.retain_for(|it| self.is_in_force(it));
            }
            self.grants.open.borrow_mut().retain(|it| !it.right.is_closed() && self.is_in_force(&it.grantee));
            let _ = self.rt().timeout(LOOK_EVERY, views.changed()).await;
        }
    }

    async fn follow_renames(&self) {
        loop {
            self.rt().sleep(LOOK_EVERY).await;
            let confined =
                |it: &Connection| it.grantee.prefix.as_deref().map(|_| (it.disk, it.grantee.tenant));
            // The answer may be too old for a token that connects meanwhile.
            let asked: BTreeSet<_> = self.grants.open.borrow().iter().filter_map(confined).collect();
            let names = self.catalog.names(asked.iter().map(|it| it.0).collect(), self.deadline()).await;
            self.grants.open.borrow_mut().retain(|it| {
                let name = names.get(&it.disk).filter(|_| asked.contains(&(it.disk, it.grantee.tenant)));
                name.zip(it.grantee.prefix.as_deref()).is_none_or(|(name, prefix)| name.starts_with(prefix))
            });
        }
    }
}
