//! Ending the URLs and transfers that a token was given, when it ends or the disk leaves its prefix, and
//! the URLs of a secret that has leaked.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kelpie_env::{Instant, Signal};
use kelpie_node_api::{Error, Grantee, Refusal, prefix_reaches};
use kelpie_types::DiskId;
use tokio::sync::watch;

use crate::wiring::context::Context;

/// A timer will do. While a connection is open nobody else can have its disk without ending it, so it learns nothing new.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// A node that is cut off hears of no revocation, so it asks the voters for as long as a token has a connection.
const ASK_VOTERS_EVERY: Duration = Duration::from_secs(5);
/// By then any request that needs the cluster has failed too, so a shorter outage costs a tool nothing.
const VOTERS_SILENCE_MAX: Duration = kelpie_node_api::PATIENCE;

/// The connections that rest on a token or a secret.
pub(crate) struct Grants {
    cx: Rc<Context>,
    open: RefCell<Vec<Connection>>,
    /// Notified when a token is given anything.
    given: Signal,
}

struct Connection {
    grantee: Rc<Grantee>,
    disk: DiskId,
    /// Dropping it has the front end hang up.
    right: watch::Sender<()>,
}

impl Grants {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), open: RefCell::default(), given: Signal::default() })
    }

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

    pub fn is_in_force(&self, grantee: &Grantee) -> bool {
        let view = self.cx.peers.view();
        if let Some(number) = grantee.secret_number() {
            return view.retired_secrets.honours(number);
        }
        let record = view.tokens.get(&grantee.name);
        let is_listed = record.is_some_and(|it| it.digest == grantee.digest && !it.role.is_suspended());
        (is_listed || view.number < grantee.epoch)
            && grantee.expires.is_none_or(|at| self.cx.rt().unix_time() < at)
    }

    pub async fn check(
        &self,
        grantee: Option<&Grantee>,
        disk: DiskId,
        deadline: Instant,
    ) -> Result<(), Error> {
        let Some(grantee) = grantee else { return Ok(()) };
        let reaches = async |prefix: &str| {
            let name = self.cx.catalog.names(vec![disk], deadline).await.remove(&disk);
            match name {
                Some(name) => Ok(prefix_reaches(prefix, &name)),
                None if self.cx.catalog.fate(disk, deadline).await == Ok(kelpie_catalog::Fate::Dead) => {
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

    /// A token has been given something, so tokens are to be followed from now on.
    pub fn note_given(&self) {
        self.given.notify();
    }

    /// `on_new_tokens` is called whenever the list of tokens changes, to end whatever else rests on one.
    pub async fn withdraw(&self, on_new_tokens: impl Fn()) {
        self.given.notified().await;
        // Apart, since a revocation must not wait for the catalog.
        futures::join!(self.follow_tokens(on_new_tokens), self.follow_renames(), self.follow_voters());
    }

    async fn follow_tokens(&self, on_new_tokens: impl Fn()) {
        let (mut views, mut tokens) = (self.cx.peers.views(), Arc::default());
        loop {
            let view = self.cx.peers.view();
            if !Arc::ptr_eq(&tokens, &view.tokens) {
                tokens = view.tokens.clone();
                on_new_tokens();
            }
            self.open.borrow_mut().retain(|it| !it.right.is_closed() && self.is_in_force(&it.grantee));
            let _ = self.cx.rt().timeout(LOOK_EVERY, views.changed()).await;
        }
    }

    /// No VM's connection is among these, and the secret's need no voters.
    async fn follow_voters(&self) {
        let is_tokens = |it: &Connection| it.grantee.secret_number().is_none();
        let mut silent_since = None;
        loop {
            self.cx.rt().sleep(ASK_VOTERS_EVERY).await;
            let asked = self.cx.rt().now();
            let has_any = self.open.borrow().iter().any(is_tokens);
            if !has_any || Box::pin(self.cx.membership.check_tokens()).await.is_ok() {
                silent_since = None;
            } else if self.cx.rt().now() - *silent_since.get_or_insert(asked) >= VOTERS_SILENCE_MAX {
                tracing::warn!("closing the tokens' connections, since no majority of the voters answers");
                self.open.borrow_mut().retain(|it| !is_tokens(it));
            }
        }
    }

    async fn follow_renames(&self) {
        loop {
            self.cx.rt().sleep(LOOK_EVERY).await;
            let confined =
                |it: &Connection| it.grantee.prefix.as_deref().map(|_| (it.disk, it.grantee.tenant));
            // The answer may be too old for a token that connects meanwhile.
            let asked: BTreeSet<_> = self.open.borrow().iter().filter_map(confined).collect();
            let names =
                self.cx.catalog.names(asked.iter().map(|it| it.0).collect(), self.cx.deadline()).await;
            self.open.borrow_mut().retain(|it| {
                let name = names.get(&it.disk).filter(|_| asked.contains(&(it.disk, it.grantee.tenant)));
                name.zip(it.grantee.prefix.as_deref())
                    .is_none_or(|(name, prefix)| prefix_reaches(prefix, name))
            });
        }
    }
}
