//! Who is in the cluster: agreement on epochs, their spread, and failure detection.
//!
//! `docs/internals/epochs.md` gives the rules. Every node runs `heartbeats` and `probes`, tells the voters what it sees
//! (`petition`) and fetches new epochs (`spread`). A voter also keeps an `agenda`, turns it into a
//! `draft` of the next epoch, and has that agreed in a `round` of Paxos.

mod acceptor;
mod agenda;
mod anchor;
mod attendance;
mod attestation;
mod bulletin;
mod chair;
mod contents;
mod conversion;
mod downtime;
mod draft;
mod eras;
mod folder;
mod format_9;
mod freshness;
mod health;
mod heartbeats;
mod host;
mod incarnation;
mod ledger;
mod node;
mod operator;
mod origin;
mod petition;
mod probation;
mod probes;
pub mod quorum;
mod refounding;
mod rejoin;
mod relay;
mod releases;
mod rivals;
mod roles;
mod round;
mod seats;
mod secrets;
mod signs;
mod spread;
mod start;
mod verdict;
mod vouching;
mod whereabouts;
mod wire;

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

pub use anchor::{NO_EVIDENCE, accuse, describe_missing_evidence};
pub use attendance::tells_of_awaited_hosts;
pub use attestation::Margin;
pub use bulletin::Bulletin;
use bytes::Bytes;
pub use contents::{Contents, FileLabel};
pub use health::{describe_sickness, tells_of_unfit_drive};
pub use heartbeats::Heartbeats;
pub use host::changed_hostname;
use kelpie_env::{Address, Env, FileError, Fuse, Local};
use kelpie_epoch::{Identity, RetiredSecrets, Views};
pub use kelpie_epoch::{OldSecret, Release, SecretId};
use kelpie_types::{EpochId, History, Life, NodeId, codec};
use node::Node;
pub use operator::{OrderTicket, Request, RequestError};
pub use rejoin::OldLogs;
pub use rejoin::renew_identity;
pub use releases::WrongRelease;
pub use round::Awaited;
pub use secrets::{HeldSecrets, SecretChange};
pub use start::StartError;
pub use whereabouts::Whereabouts;
use xxhash_rust::xxh3::xxh3_64;

/// The first byte of every request that this crate sends.
pub const SERVICE: u8 = 0;

#[derive(Clone, Debug)]
pub struct Config {
    pub name: String,
    /// Where the others reach this node.
    pub address: Address,
    /// Where QEMUs reach it. One that another node has cut off may be trying any of these.
    pub nbd_addresses: BTreeSet<String>,
    pub host: String,
    /// Nobody chose `host`: it is the machine's hostname, which may change by accident.
    pub host_is_default: bool,
    pub rack: String,
    pub weight: u32,
    /// It serves guests, and never votes, vouches, keeps or holds.
    pub gateway_only: bool,
    /// Any members. It may include this node, and dead ones.
    pub join: Vec<Address>,
    /// Found a cluster, unless the folder holds one or a `join` address answers for one.
    pub bootstrap: bool,
    /// The operator says that every host has stopped, so a folder of an old format may be converted with no peer's word.
    pub convert: bool,
    /// How long a node may be down before it is out.
    pub repair_after: Duration,
    /// This host's files are never restored, so each of its incarnations is [attested](Membership::is_attested).
    pub trust_drives: bool,
    pub release: Release,
}

impl Config {
    fn nbd_hash(&self) -> u64 {
        xxh3_64(&codec::encode(&self.nbd_addresses))
    }
}

/// A handle on this node's part in the membership.
#[derive(Clone)]
pub struct Membership(Rc<Node>);

impl Membership {
    /// Loads or creates the folder's identity, and begins a new life. Sends nothing.
    ///
    /// `give_up_logs` runs only if the folder has no epoch, or the last process [gave up its
    /// cluster](Self::until_abandoned) or [its identity](StartError::IdentityGivenUp).
    pub async fn open(
        env: Env,
        config: Config,
        give_up_logs: impl AsyncFnOnce(OldLogs) -> Result<(), FileError>,
    ) -> Result<(Self, Heartbeats), StartError> {
        let (node, heartbeats) = Node::open(env, config, give_up_logs).await?;
        Ok((Self(node), heartbeats))
    }

    /// Answers a request that begins with [`SERVICE`].
    pub fn handle(&self, request: Bytes) -> Local<'static, Bytes> {
        Box::pin(self.0.clone().handle(request))
    }

    /// To be called before [`join`](Self::join), which puts it in the epoch.
    pub fn set_keeper_incarnation(&self, incarnation: kelpie_types::Incarnation) {
        self.0.keeper_incarnation.set(incarnation);
        self.0.post_bulletin();
    }

    /// To be called before [`join`](Self::join). It gives a new member its first weight.
    pub fn set_capacity(&self, bytes: u64) {
        self.0.capacity.set(bytes);
    }

    /// Founds or joins a cluster. A member with a stored epoch goes on even if nobody answers; a
    /// new node keeps trying until it is admitted.
    ///
    /// `found` runs only if this node founds the cluster, before that is durable or visible. After
    /// a crash it may run again.
    pub async fn join(&self, found: impl AsyncFnOnce()) -> Result<(), StartError> {
        self.0.join(found).await
    }

    /// Returns if this node's cluster turns out to have been founded by mistake. The process must then be
    /// started again, and will join the real cluster as a new node.
    pub async fn until_abandoned(&self, holds_nothing: impl AsyncFn() -> bool) {
        self.0.until_abandoned(holds_nothing).await
    }

    /// Returns if this node has been removed or replaced, with what a start would now say. The process must then end.
    pub async fn until_former(&self) -> StartError {
        self.0.until_former().await
    }

    pub fn is_gateway_only(&self) -> bool {
        self.0.config.gateway_only
    }

    /// A member keeps its name, whatever it is started under.
    pub fn name(&self) -> &str {
        &self.0.config.name
    }

    /// The name that it was started under, if that is another.
    pub fn unused_name(&self) -> Option<&str> {
        self.0.unused_name.as_deref()
    }

    /// A sentence, if the node counts as another host than its hostname says.
    pub fn host_warning(&self) -> Option<String> {
        self.0.host_warning()
    }

    pub fn identity(&self) -> &Identity {
        &self.0.identity
    }

    /// Whether the node evidently started on a copy of its folder, which may be an old one, and no epoch has listed
    /// it since.
    pub fn is_on_copy(&self) -> bool {
        self.0.is_on_copy()
    }

    /// Whether it has rebooted, its anchor may have gone back with its folder, and no operator has said otherwise.
    pub fn lacks_evidence(&self) -> bool {
        self.0.lacks_evidence()
    }

    /// Whether that would be so after a reboot.
    pub fn is_anchor_no_evidence(&self) -> bool {
        self.0.is_anchor_no_evidence()
    }

    /// How many frames the anchor knows the keeper to have synced.
    pub fn floor(&self) -> u64 {
        self.0.anchor.floor()
    }

    /// Stamps the folder and saves the anchor, which [`join`](Self::join) otherwise does. A node with a keeper calls this
    /// once that has judged its files, and before it answers anybody. `was_accused` is whether it called [`accuse`].
    pub async fn start_anchor(&self, was_accused: bool) -> Result<(), StartError> {
        if was_accused {
            self.0.started_behind_anchor.set(true);
            self.0.attestation.refute(self.0.saver.incarnation());
        }
        Ok(self.0.anchor.start(&self.0).await?)
    }

    /// Whether the folder was found to be behind its anchor, so that its keeper must count its logs as lost.
    pub fn started_behind_anchor(&self) -> bool {
        self.0.started_behind_anchor.get()
    }

    /// Has the anchor note that the keeper has synced so many frames, without waiting for that.
    pub fn raise_floor(&self, frames: u64) {
        // Until then the folder may yet erase its logs, which hold no data.
        if self.0.saver.is_established() {
            self.0.anchor.set_floor(frames);
        }
    }

    /// For a clean stop. It waits a second at most.
    pub async fn stamp_folder(&self) {
        self.0.anchor.stop(&self.0).await
    }

    /// Whether the epoch doesn't list the node's present incarnation as a voter, as after a reboot.
    pub fn is_unproven_voter(&self) -> bool {
        !self.0.is_proven()
    }

    /// The epoch in which the node's entry last changed, or 0 if it isn't listed.
    pub fn last_change_of(&self, node: NodeId) -> u64 {
        self.0.ledger().changed(node)
    }

    /// Whether it has met an epoch that may have replaced its own. It must serve nothing.
    pub fn is_contested(&self) -> bool {
        self.0.is_contested()
    }

    /// Whether it is a voter that has heard too few hosts since its reboot, or lacks evidence. It must answer no takeover.
    pub fn holds_up_takeovers(&self) -> bool {
        self.0.withholds_takeovers()
    }

    /// Whether this node has met that epoch, and can't take it on.
    pub fn disputes(&self, epoch: EpochId) -> bool {
        self.0.disputes(epoch)
    }

    /// An operator's word that this node's folder is neither a drill's, nor from after a backup that was restored.
    pub async fn confirm_history(&self) -> Result<(), RequestError> {
        self.0.confirm_history().await
    }

    /// Whether an operator has said that this incarnation's files were not restored, and nothing shows otherwise.
    pub fn is_attested(&self) -> bool {
        self.0.is_attested()
    }

    /// Whether the node would take that word.
    pub fn may_be_attested(&self) -> bool {
        self.0.may_be_attested()
    }

    /// Gives that word for every member that answers.
    pub async fn resume(&self, margin: Margin) -> Result<(), RequestError> {
        self.0.resume(margin).await
    }

    /// That node's process which an operator has let go on without a margin, if any.
    pub fn waived_life(&self, node: NodeId) -> Option<Life> {
        self.0.attestation.waivers.borrow().get(&node).copied()
    }

    /// What a power cut would leave this node with.
    pub fn history(&self) -> History {
        self.0.stored.borrow().clone()
    }

    /// Comes before those files are opened. If one is of an unknown era, it asks the join addresses for a newer epoch.
    pub async fn check_files(&self, files: &[FileLabel]) -> Result<(), StartError> {
        let check = || files.iter().try_for_each(|label| label.check(&self.0.record().history()));
        if check().is_err() {
            self.0.return_to_cluster().await?;
        }
        check()
    }

    /// To be called before [`join`](Self::join), which fails if any of the folder's `files` is of another history.
    ///
    /// From then on `label` is told of each epoch once that is stored, and of each era before any view has it.
    pub fn guard_files(&self, files: Vec<FileLabel>, label: impl Fn(&History) + 'static) {
        self.0.files.replace(files);
        *self.0.label.borrow_mut() = Box::new(label);
    }

    /// An empty epoch 0 until [`join`](Self::join) has ended. The numbers only grow.
    pub fn views(&self) -> Views {
        self.0.views.subscribe()
    }

    /// Returns once the epoch lists this node at this process's addresses. Until then, another process may be
    /// paused on a copy of the folder, and would be the one to go on if it woke.
    pub async fn until_listed_here(&self) {
        let (me, config) = (self.0.identity.node, &self.0.config);
        let is_here =
            |it: &kelpie_epoch::Member| it.address == config.address && it.nbd_hash == config.nbd_hash();
        let _ = self.views().wait_for(|view| view.member(me).is_none_or(is_here)).await;
    }

    /// Says that the peer at `from` has this epoch, which is fetched if it is news. Cheap to repeat.
    pub fn heard_of(&self, epoch: EpochId, from: &Address) {
        self.0.heard_of(epoch, from);
    }

    /// Has the folder's identity and epoch written again if either copy doesn't read well.
    pub async fn scrub(&self) {
        self.0.saver.scrub().await
    }

    /// For everything that writes to the data folder, or goes by the epoch that is stored there.
    pub fn fuse(&self) -> Fuse {
        self.0.fuse.clone()
    }

    /// Makes the node only a gateway for the rest of this process: it votes no more, asks to be down, and takes epochs on
    /// without storing them. Its keeper and its drives must have been stopped, or they would name eras that the folder lacks.
    pub fn set_folder_aside(&self) {
        self.0.is_folder_aside.set(true);
        self.0.fit.set(false);
        self.0.publish();
    }

    pub fn is_folder_aside(&self) -> bool {
        self.0.is_folder_aside.get()
    }

    /// Whether the node has an era or a format that no view may show until it is stored.
    pub fn is_view_withheld(&self) -> bool {
        self.0.ledger().number > self.0.views.borrow().number
    }

    /// While unfit, the node asks to be down. That is granted as long as three hosts stay up.
    pub fn set_fit(&self, fit: bool) {
        if self.0.fit.replace(fit) != fit {
            self.0.changed.notify();
        }
    }

    /// Returns once this node has the resulting epoch, or after 15 s at most.
    pub async fn request(&self, change: Request) -> Result<(), RequestError> {
        self.request_as_of(change, self.0.ledger().number.into()).await
    }

    /// The same, unless a request on the same subject has been carried out since the ticket `seen`. So an
    /// attempt that is held up can't take effect after its repeat has.
    pub async fn request_as_of(&self, change: Request, seen: OrderTicket) -> Result<(), RequestError> {
        self.0.request(change, seen).await
    }

    /// Asks the voters whether they could decide an epoch now, and gives those that they lack if not.
    pub async fn awaited_voters(&self) -> Option<Awaited> {
        self.0.awaited_voters(None).await
    }

    /// Why no word on the voters can end that wait.
    pub async fn obstacle(&self, awaited: &Awaited) -> RequestError {
        match self.0.running_contender().await {
            Some(complaint) => RequestError::Refused(complaint),
            None if awaited.behind.is_empty() => RequestError::Unavailable,
            None => operator::disputed(&self.0.ledger(), &awaited.behind),
        }
    }

    /// By who answers under the member's name within `limit`.
    pub async fn whereabouts(&self, node: NodeId, limit: Duration) -> Whereabouts {
        self.0.whereabouts(node, limit).await
    }

    /// Where the node was last met, if that isn't its address in the epoch. It may have left again.
    pub fn moved_to(&self, node: NodeId) -> Option<Address> {
        self.0.moved.borrow().get(&node).cloned()
    }

    /// All the nodes that [`moved_to`](Self::moved_to) knows of.
    pub fn moved(&self) -> BTreeMap<NodeId, Address> {
        self.0.moved.borrow().clone()
    }

    /// The neighbours that are up, but don't answer this node's heartbeats.
    pub fn suspects(&self) -> Vec<NodeId> {
        self.0.suspects()
    }

    /// For the node's other calls to add to and go by. The membership's own are too few to tell much.
    pub fn congestion(&self) -> std::sync::Arc<kelpie_peers::Congestion<NodeId>> {
        self.0.congestion.clone()
    }

    /// Says that this thread has handled a message, and so isn't stuck.
    pub fn note_work(&self) {
        self.0.note_work();
    }

    /// The nodes whose heartbeats this one has heard in about the last second. Those have a thread of their own, and
    /// go on however busy a node is.
    pub fn heard(&self) -> Vec<NodeId> {
        self.0.findings.borrow().running.clone()
    }

    /// For [`change_secret`](Self::change_secret), at whichever node takes that. `None` has it ask again.
    pub fn answer_for_secrets(&self, look: impl Fn() -> Local<'static, Option<HeldSecrets>> + 'static) {
        self.0.secrets.replace(Some(Box::new(look)));
    }

    /// Unlike a view, this has the stored epoch's before the node has joined.
    pub fn retired_secrets(&self) -> Arc<RetiredSecrets> {
        self.0.ledger().retired_secrets.clone()
    }

    /// Whether the voters are known to be without this secret.
    pub async fn is_secret_gone(&self, id: kelpie_epoch::SecretId) -> bool {
        self.0.is_secret_gone(id).await
    }

    /// Like the retired secrets, the digests of its tokens.
    pub fn token_digests(&self) -> Vec<[u8; 32]> {
        self.0.ledger().tokens.values().map(|token| token.digest).collect()
    }

    /// Retires every secret but the newest, which each member that answers or is up must have.
    pub async fn change_secret(&self, why: SecretChange, seen: OrderTicket) -> Result<(), RequestError> {
        self.0.request(self.0.draft_change_of_secret(why).await?, seen).await
    }

    /// Returns once this node's epoch is known to have every revocation that was decided before the call.
    pub async fn check_tokens(&self) -> Result<(), RequestError> {
        self.0.check_tokens().await
    }

    /// A node that this one has lately refused for its release.
    pub fn recent_refusal(&self) -> Option<WrongRelease> {
        self.0.recent_refusal()
    }

    /// What else this node knows to be wrong with the membership, in plain words.
    pub fn problems(&self) -> Vec<String> {
        self.0.problems()
    }
}
