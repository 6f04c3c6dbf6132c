//! `kelpie disk url`: the URLs that this process has given out. The gateway's `url.rs` has the rule that ends them.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::Feature;
use kelpie_gateway::{Settle, Url};
use kelpie_node_api::{
    DiskUrl, Error, Grantee, Refusal, Share, Shares, Token, UrlTemplate, VolumeInfo, check_export_name,
    parse_url_export,
};
use kelpie_peers::{AnyWay, Call, Handling, Kind, policy};
use kelpie_types::{DiskId, NodeId};
use serde::{Deserialize, Serialize};

use crate::Handle;
use crate::access::grants::Grants;
use crate::access::tokens::Tokens;
use crate::wiring::context::{COMMAND_TIMEOUT, Context, id_of};

/// Each takes about 500 bytes.
pub const URLS_MAX: usize = 1 << 16;
const IDLE_TIME_MIN: Duration = Duration::from_secs(3600);
const SWEEP_INTERVAL: Duration = Duration::from_secs(60);
/// A node that doesn't answer a ping in this long is reported as unavailable.
const SILENCE: Duration = Duration::from_secs(3);

/// The URLs that this node has given out, and their connections.
pub(crate) struct Urls {
    cx: Rc<Context>,
    tokens: Rc<Tokens>,
    grants: Rc<Grants>,
    /// Unset if the node has no NBD address.
    template: Option<UrlTemplate>,
    entries: RefCell<BTreeMap<u128, Entry>>,
    /// The last that has had each disk at this node. Any that had it before is dead, and needs no room.
    last_used: RefCell<BTreeMap<DiskId, u128>>,
    places: Shares,
    connections: RefCell<Shares>,
}

struct Entry {
    /// Each of its connections holds it too.
    url: Arc<Url>,
    /// It has had no connection since the first sweep after this.
    seen_in_use: Instant,
    /// Unset if it wasn't asked for through an API, as in the simulator.
    grantee: Option<Rc<Grantee>>,
    _place: Share,
}

struct Found {
    token: u128,
    url: Arc<Url>,
    grantee: Option<Rc<Grantee>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct MakeUrl(String);

impl Call for MakeUrl {
    const KIND: Kind = Kind::MakeUrl;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Result<DiskUrl, Error>;
}

policy!(MakeUrl => AnyWay { timeout: COMMAND_TIMEOUT, silence: SILENCE });

#[derive(Clone, Serialize, Deserialize)]
struct MakeUrlForToken(String, Grantee);

impl Call for MakeUrlForToken {
    const KIND: Kind = Kind::MakeUrlForToken;
    const HANDLING: Handling = Handling::Cancellable;
    type Reply = Result<DiskUrl, Error>;
}

policy!(MakeUrlForToken => AnyWay { timeout: COMMAND_TIMEOUT, silence: SILENCE });

impl Urls {
    pub fn new(
        cx: &Rc<Context>,
        tokens: &Rc<Tokens>,
        grants: &Rc<Grants>,
        template: Option<UrlTemplate>,
    ) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            tokens: tokens.clone(),
            grants: grants.clone(),
            template,
            entries: RefCell::default(),
            last_used: RefCell::default(),
            places: Shares::new(URLS_MAX),
            connections: Shares::new(usize::MAX).into(),
        });
        cx.peers.serve(&this, Self::issue_url_for_peer);
        cx.peers.serve(&this, Self::issue_url_for_peers_token);
        this
    }

    fn forget_withdrawn(&self) {
        self.entries
            .borrow_mut()
            .retain(|_, entry| entry.grantee.as_deref().is_none_or(|it| self.grants.is_in_force(it)));
    }

    fn find(&self, export: &str, now: Instant) -> Result<Found, Refusal> {
        let Token(token) = parse_url_export(export).ok_or(Refusal::UrlEnded)?;
        let mut entries = self.entries.borrow_mut();
        let entry = entries.get_mut(&token).ok_or(Refusal::UrlEnded)?;
        entry.seen_in_use = now;
        Ok(Found { token, url: entry.url.clone(), grantee: entry.grantee.clone() })
    }

    /// So that a dead client that keeps reconnecting costs the cluster nothing.
    fn forget_if_ended(&self, token: u128, error: &Error) {
        if *error == Refusal::UrlEnded.into() {
            self.entries.borrow_mut().remove(&token);
        }
    }

    fn note_use(&self, token: u128, url: &Url) {
        if !url.is_for_snapshot()
            && let Some(earlier) = self.last_used.borrow_mut().insert(url.disk, token)
            && earlier != token
        {
            self.entries.borrow_mut().remove(&earlier);
        }
    }

    fn sweep(&self, now: Instant) {
        let mut entries = self.entries.borrow_mut();
        entries.retain(|_, entry| {
            if Arc::strong_count(&entry.url) > 1 {
                entry.seen_in_use = now;
            }
            now - entry.seen_in_use <= IDLE_TIME_MIN + SWEEP_INTERVAL
        });
        self.last_used.borrow_mut().retain(|_, token| entries.contains_key(token));
    }

    /// To be called before any URL is opened.
    pub fn limit_connections(&self, limit: usize) {
        self.connections.replace(Shares::new(limit));
    }

    pub async fn ask_for(
        &self,
        name: &str,
        node: Option<&str>,
        grantee: Option<Grantee>,
    ) -> Result<DiskUrl, Error> {
        check_export_name(name)?;
        let view = self.cx.peers.view();
        let node = node.map(|node| id_of(&view, node)).transpose()?;
        let Some(node) = node.filter(|&node| node != self.cx.peers.me()) else {
            return self.issue_url(name, grantee).await;
        };
        // An older release would take a secret for a token that has been revoked.
        let is_understood =
            |it: &Grantee| it.secret_number().is_none() || view.node_supports(node, Feature::LeakedSecrets);
        let reply = match grantee.filter(is_understood) {
            Some(grantee) => self.cx.peers.call(node, MakeUrlForToken(name.into(), grantee)).await,
            None => self.cx.peers.call(node, MakeUrl(name.into())).await,
        };
        reply.map_err(|_| Error::Unavailable)?
    }

    async fn issue_url_for_peer(self: Rc<Self>, _: NodeId, request: MakeUrl) -> Result<DiskUrl, Error> {
        // An older release doesn't say which secret asked, so it counts as the oldest that is still in use.
        let secret = Grantee::secret(self.cx.peers.view().retired_secrets.ids.len() as u64);
        self.issue_url(&request.0, Some(secret)).await
    }

    async fn issue_url_for_peers_token(
        self: Rc<Self>,
        _: NodeId,
        MakeUrlForToken(name, grantee): MakeUrlForToken,
    ) -> Result<DiskUrl, Error> {
        self.issue_url(&name, Some(grantee)).await
    }

    async fn issue_url(&self, name: &str, grantee: Option<Grantee>) -> Result<DiskUrl, Error> {
        let node = || self.cx.peers.view().name_of(self.cx.peers.me());
        let template = self.template.as_ref().ok_or_else(|| Refusal::NoNbdAddress { node: node() })?;
        let url = self.resolve(name, self.cx.deadline()).await?;
        let (places, tenant) = (&self.places, grantee.as_ref().and_then(|it| it.tenant));
        let Some(place) = places.take(tenant) else {
            let limit = tenant.map_or(URLS_MAX, |tenant| places.held_by(tenant)) as u64;
            return Err(Refusal::TooManyUrls { node: node(), limit }.into());
        };
        let token = u128::from(self.cx.rt().random()) << u64::BITS | u128::from(self.cx.rt().random());
        let entry =
            Entry { url, seen_in_use: self.cx.rt().now(), grantee: grantee.map(Rc::new), _place: place };
        entry.grantee.iter().for_each(|_| self.grants.note_given());
        self.entries.borrow_mut().insert(token, entry);
        Ok(template.fill(Token(token)))
    }

    /// The one moment at which `NAME` or `NAME@SNAP` is looked up.
    pub async fn resolve(&self, name: &str, deadline: Instant) -> Result<Arc<Url>, Error> {
        let url = self.resolve_for_transfer(name, deadline).await?;
        if url.is_for_incoming_snapshot() { Err(Refusal::NoSuchSnapshot.into()) } else { Ok(url) }
    }

    /// It also finds the snapshot that a mirror is receiving, which no NBD client or VM may have.
    async fn resolve_for_transfer(&self, name: &str, deadline: Instant) -> Result<Arc<Url>, Error> {
        let (disk, snapshot) = name.split_once('@').map_or((name, None), |(disk, rest)| (disk, Some(rest)));
        let disk = DiskId(self.cx.find_disk(disk, deadline).await?.id);
        let (name, snapshot) = (name.to_owned(), snapshot.map(str::to_owned));
        self.cx
            .shards
            .on(disk, async move |shard| shard.make_url(disk, &name, snapshot.as_deref(), deadline).await)
            .await
    }

    pub async fn open_resolved(&self, url: Arc<Url>, deadline: Instant) -> Result<Handle, Error> {
        self.cx.shards.open(url.disk, async move |shard| shard.open_url(url, deadline).await).await
    }

    /// The grant is checked first, so that one which has ended moves nothing, and again afterwards, since the disk may
    /// have been given to another customer in between.
    async fn open_granted(
        &self,
        url: Arc<Url>,
        grantee: Option<Rc<Grantee>>,
        deadline: Instant,
    ) -> Result<Handle, Error> {
        let disk = url.disk;
        self.grants.check(grantee.as_deref(), disk, deadline).await?;
        let handle = self.open_resolved(url, deadline).await?;
        let Some(grantee) = grantee else { return Ok(handle) };
        let handle = handle.withdrawn_by(self.grants.watch(grantee.clone(), disk));
        self.grants.check(Some(&grantee), disk, deadline).await.map(|()| handle)
    }

    /// By a URL that nobody is told, so that it is used once.
    pub async fn open_once(&self, name: &str, grantee: Option<Rc<Grantee>>) -> Result<Handle, Error> {
        let deadline = self.cx.deadline();
        loop {
            let url = self.resolve_for_transfer(name, deadline).await?;
            match self.open_granted(url, grantee.clone(), deadline).await {
                // It was rolled back, renamed or deleted in between, so this comes after that command.
                Err(Error::Refused(Refusal::UrlEnded))
                    if grantee.iter().all(|it| self.grants.is_in_force(it)) => {}
                outcome => return outcome,
            }
        }
    }

    pub async fn describe(&self, export: &str) -> Result<VolumeInfo, Error> {
        let Found { token, url, grantee } = self.find(export, self.cx.rt().now())?;
        let deadline = self.cx.deadline();
        let described = async {
            self.grants.check(grantee.as_deref(), url.disk, deadline).await?;
            self.cx.shards.on(url.disk, async move |shard| shard.describe_url(&url, deadline).await).await
        };
        described.await.inspect_err(|error| self.forget_if_ended(token, error))
    }

    /// If the URL is a snapshot's, the names of all the snapshots of that disk.
    pub async fn snapshots_beside(&self, export: &str) -> Result<Vec<String>, Error> {
        let Found { url, grantee, .. } = self.find(export, self.cx.rt().now())?;
        if !url.is_for_snapshot() {
            return Ok(Vec::new());
        }
        let meta = self.cx.gateway.describe(url.disk, Settle::No, self.cx.deadline()).await?.meta;
        self.grants.check(grantee.as_deref(), url.disk, self.cx.deadline()).await?;
        if !meta.visible_snapshots().any(|it| Some(it.id()) == url.snapshot_id()) {
            return Err(Refusal::UrlEnded.into());
        }
        Ok(meta.visible_snapshots().map(|it| it.name.to_string()).collect())
    }

    pub async fn open(&self, export: &str) -> Result<Handle, Error> {
        let Found { token, url, grantee } = self.find(export, self.cx.rt().now())?;
        // The operator's URLs go to other people's tools too, so each is a tenant by itself.
        let by_itself = std::array::from_fn(|index| token.rotate_right(u8::BITS * index as u32) as u8);
        let tenant = grantee.as_ref().and_then(|it| it.tenant).unwrap_or(by_itself);
        let share = self.connections.borrow().take(Some(tenant));
        let share = share.ok_or_else(|| Refusal::TooManyConnections {
            node: self.cx.peers.view().name_of(self.cx.peers.me()),
        })?;
        // This node may be cut off, and not know of a revocation. No VM's export comes this way.
        if grantee.as_ref().is_some_and(|it| it.secret_number().is_none()) {
            self.tokens.check_tokens().await?;
        }
        let opened = self.open_granted(url.clone(), grantee, self.cx.deadline()).await;
        let handle = opened.inspect_err(|error| self.forget_if_ended(token, error))?;
        self.note_use(token, &url);
        Ok(handle.holding(share))
    }

    pub async fn end_urls(self: Rc<Self>) {
        futures::join!(self.forget_idle_urls(), self.grants.withdraw(|| self.forget_withdrawn()));
    }

    /// A timer will do, since forgetting a URL can only refuse a client.
    async fn forget_idle_urls(&self) {
        loop {
            self.cx.rt().sleep(SWEEP_INTERVAL).await;
            self.sweep(self.cx.rt().now());
        }
    }
}
