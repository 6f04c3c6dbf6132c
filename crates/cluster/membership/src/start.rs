//! Opening the folder, then founding or joining a cluster.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::{Address, Env, FileError, NetError, Signal, race};
use kelpie_epoch::{Identity, State};
use kelpie_types::{ClusterId, EpochId, Life, NodeId};
use tokio::sync::watch;

use crate::agenda::Agenda;
use crate::anchor::{Anchor, Judgement};
use crate::attendance::Attendance;
use crate::attestation::Attestation;
use crate::draft::Draft;
use crate::folder::Record;
use crate::heartbeats::Heartbeats;
use crate::ledger::Ledger;
use crate::node::{CALL_LIMIT, Node, Phase};
use crate::refounding::open_folder;
use crate::rivals::Rivals;
use crate::wire::{Answer, Ask, Sender, Wish};
use crate::{Config, OldLogs, WrongRelease, origin, roles, signs};

pub const RETRY: Duration = Duration::from_millis(250);
/// How long a founder waits for join addresses that don't answer, in case they are starting too.
const FOUNDER_PATIENCE: Duration = Duration::from_secs(1);
/// How long a new node keeps trying while all that it gets is "wrong secret".
const SECRET_PATIENCE: Duration = Duration::from_secs(2);
pub const COMPLAIN_EVERY: Duration = Duration::from_secs(5);

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StartError {
    #[error("the data folder can't be used: {0}")]
    File(#[from] FileError),
    #[error(
        "both copies of the data folder's identity are damaged. Keep the folder, which may hold last copies: \
         start once with --rejoin, and it joins as a new node with its objects"
    )]
    Damaged,
    #[error(
        "the data folder has logs or objects, but its identity is gone; nothing was changed. If it is this \
         cluster's, start once with --rejoin, and it joins as a new node with its objects. Otherwise give --data \
         an empty folder"
    )]
    IdentityGone,
    #[error(
        "the data folder has an object store, but neither an identity nor a label says whose, and another \
         cluster's objects would replace this one's. Set the folder aside, and give --data an empty one"
    )]
    Unlabelled,
    #[error(
        "the data folder's identity is of cluster {identity}, but its logs and objects are labelled as those of \
         another cluster, {label}; nothing was changed. Set the folder aside, and give --data an empty one"
    )]
    MixedClusters { identity: ClusterId, label: ClusterId },
    #[error(
        "the data folder is of cluster {ours}, but its files `{files}` are of another cluster, {theirs}. Set the \
         folder aside, and give --data an empty one"
    )]
    ForeignFiles { files: &'static str, ours: ClusterId, theirs: ClusterId },
    #[error(
        "the data folder belongs to cluster {0}, and can rejoin only that; give --join the address of a member"
    )]
    NowhereToRejoin(ClusterId),
    #[error(
        "the data folder has format {found}, newer than this program's {known}; nothing was changed. No release can be \
         taken back after `kelpie cluster upgrade`, so upgrade kelpie here"
    )]
    NewerFormat { found: u32, known: u32 },
    #[error(
        "the data folder has format {found}, and this program reads only formats 9 to {known}; nothing was changed. \
         Export the disks with the kelpie that wrote it, and import them into a new cluster"
    )]
    OlderFormat { found: u32, known: u32 },
    #[error(
        "{address} runs this cluster on format {format}, which this release lacks; nothing was changed. Start kelpie \
         0.3.0 here again, and run `kelpie cluster upgrade` once every host runs that. Then come back to this release"
    )]
    ClusterNotUpgraded { format: u32, address: Address },
    #[error(
        "the data folder has format {found}, and no other host answers to show that the cluster has left that; nothing \
         was changed. If it has, start this node again once they run. If not, start kelpie 0.3.0 and run `kelpie cluster \
         upgrade`; or stop every host, and then start each once with --convert"
    )]
    NotConverted { found: u32 },
    #[error(
        "the data folder belongs to cluster {ours}, but {address} answers for another cluster, {theirs}; \
         check --join and --data"
    )]
    OtherCluster { ours: ClusterId, theirs: ClusterId, address: Address },
    #[error(
        "{address} has another secret; check --secret-file, and whether the secret was changed while this node was away"
    )]
    WrongSecret { address: Address },
    #[error(
        "{address} speaks another protocol version, so its release is too old or too new to share a cluster with this \
         one, kelpie {}; nothing was changed. Compare `kelpie --version` there, and see the changelog",
        env!("CARGO_PKG_VERSION")
    )]
    WrongProtocol { address: Address },
    #[error("{0}")]
    WrongRelease(WrongRelease),
    #[error("a node named {name} is already running at {address}; stop it, or choose another --name")]
    NameTaken { name: String, address: Address },
    #[error(
        "the data folder is node {owner}'s, and {name} is another member; nothing was changed. Give --data the \
         folder of {name}, or an empty one. Start this one with --name {owner} only if it is {owner}'s newest: \
         a backup would take the place of that"
    )]
    WrongFolder { owner: String, name: String },
    #[error(
        "this node was removed from the cluster. Keep its data folder, which may hold last copies: start once \
         with --rejoin, and it joins as a new node with its objects"
    )]
    Removed,
    #[error(
        "another data folder has replaced this one under its name. Keep it, since it may hold last copies: start \
         once with --rejoin and a name that is not in use, and it joins as a new node with its objects"
    )]
    Replaced,
    #[error(
        "the cluster was restored to a backup, and this node's files are from after that backup, or from a drill of one. \
         So say {}; nothing was changed. Erase nothing yet: check that those hosts are the real cluster, and not copies \
         that were being tried out. If they are copies, stop them and start this node again. If `kelpie check` finds all \
         the data, set this node's files aside and start it empty. If not, it may have last copies: name it in \
         `kelpie cluster accept-loss`, and start it once with --rejoin, which keeps all that has been saved since. If \
         it still says this, its files are a drill's or have been through a later power cut: put back its own backup",
        voters.join(", ")
    )]
    Undone { voters: Vec<String> },
    #[error(
        "the cluster was restored to a backup, and the data folder's files `{files}` are from after that backup ({epoch}). \
         Put back the whole folder from one backup, or set it aside and give --data an empty one"
    )]
    UndoneFiles { files: &'static str, epoch: EpochId },
    #[error(
        "the data folder's files `{files}` are of an era that this node hasn't heard of ({epoch}), such as a drill's. If \
         its identity was restored without them, start it again once the other hosts run. Otherwise put back the whole \
         folder from one backup, or set it aside and give --data an empty one"
    )]
    FilesOfOtherEra { files: &'static str, epoch: EpochId },
    #[error(
        "this node and the cluster at its join addresses have given each other up, and what it has salvaged since could \
         replace that cluster's disks; nothing was changed. To keep its disks too, export them while that cluster is out \
         of reach, after `kelpie cluster confirm-history`. Then set this node's files aside, and start it empty"
    )]
    GaveUpTheCluster,
    #[error(
        "the anchor in {place} can't be read: {cause}. Mend its drive. Failing that, delete that folder or give --anchor \
         another, and this node counts as one that has lost its logs"
    )]
    AnchorUnreadable { place: String, cause: String },
    #[error(
        "the data folder is of another history than the one that this host last had, which its anchor in {place} \
         remembers; nothing was changed. Put back the folder that it last ran on, or an empty one. If this one is \
         wanted, delete the anchor's folder, and this node counts as one that has lost its logs"
    )]
    AnchorDiverged { place: String },
    /// Only a release that let members change their names can have done that.
    #[error("the data folder is from before this node was renamed {name}; start it again")]
    Renamed { name: String },
    /// The process must be started again, and needs no other flags.
    #[error("this node has given up its identity, and joins as a new one when it is started again")]
    IdentityGivenUp,
    #[error(
        "the data folder is that of a {} node, and a folder keeps its role; nothing was changed. {} To change the role, \
         run `kelpie member drain` and `kelpie member remove` on the node, and then give --data an empty folder",
        roles::word_for(*is_gateway_only),
        roles::flag_for(*is_gateway_only)
    )]
    FolderOfOtherRole { is_gateway_only: bool },
    #[error(
        "{name} is a {} member, and keeps its role until it is removed. {} To change the role, run `kelpie member drain \
         {name}` and `kelpie member remove {name}`. Either way, empty the data folder that this start has made",
        roles::word_for(*is_gateway_only),
        roles::flag_for(*is_gateway_only)
    )]
    NameOfOtherRole { name: String, is_gateway_only: bool },
    #[error(
        "a gateway-only node can join only after `kelpie cluster upgrade`; run that, and start this node again"
    )]
    GatewayBeforeUpgrade,
    #[error(
        "the cluster was restored to a backup, and this gateway's epoch is from after that backup, or from a drill of one. \
         So say {}. Its data folder has no disk's data. If those hosts are the real cluster, stop the VMs that ran here, \
         empty the folder and start again",
        voters.join(", ")
    )]
    GatewayUndone { voters: Vec<String> },
    #[error("the data folder holds no cluster; give --join, or --bootstrap to found one")]
    NowhereToJoin,
}

/// What the join addresses said, this node's own aside.
#[derive(Default)]
struct Survey {
    /// One that answers for this node's cluster, or for any if this node has none yet.
    member: Option<Address>,
    /// One that answers for another cluster, and can't be explained as a member whose folder was emptied.
    foreign: Option<(ClusterId, Address)>,
    rejecting: Vec<StartError>,
    silent: Vec<Address>,
    /// How many answer, but have no cluster.
    waiting: usize,
}

/// Fails if the folder is one member's, and the name another's or a former one.
pub fn check_name(ledger: &Ledger, node: NodeId, name: &str) -> Result<(), StartError> {
    match ledger.name_if_usurping(node, name) {
        Some(owner) => Err(StartError::WrongFolder { owner: owner.into(), name: name.into() }),
        None => match ledger.member(node).filter(|member| member.name != name) {
            Some(member) => Err(StartError::Renamed { name: member.name.clone() }),
            None => Ok(()),
        },
    }
}

/// Reservations and placement go by name, and a hostname may change without anybody's meaning to rename a node. Gives
/// the name that it replaced. Another member's is left for [`check_name`], since that shows a mix-up.
fn keep_members_name(ledger: &Ledger, node: NodeId, name: &mut String) -> Option<String> {
    let own = &ledger.member(node).filter(|_| ledger.named(name).is_none())?.name;
    tracing::warn!(
        "this node is the member {own}, and not {name}. To rename it, drain and remove it, and start it with --rejoin"
    );
    Some(std::mem::replace(name, own.clone()))
}

impl Node {
    pub async fn open(
        env: Env,
        mut config: Config,
        give_up_logs: impl AsyncFnOnce(OldLogs) -> Result<(), FileError>,
    ) -> Result<(Rc<Self>, Heartbeats), StartError> {
        roles::mark_folder(&*env.folder, &config).await?;
        let (saver, mut record) = open_folder(&env, &config, give_up_logs).await?;
        let judgement = Judgement::reach(&env, &saver, &mut record).await?;
        let stored = record.history();
        let Record { node, ledger, acceptor, abandoned_for, invitations, given_up_in } = record;
        let unused_name = keep_members_name(&ledger, node, &mut config.name);
        // Before anybody is called, or the others would take this address for the owner's.
        check_name(&ledger, node, &config.name)?;
        if let Some(address) = &abandoned_for {
            config.join.push(address.clone());
            config.bootstrap = false;
        }
        let started_on_copy = origin::is_copy(&*env.folder).await;
        if started_on_copy {
            tracing::warn!(
                "the data folder is a copy, so it counts as a loss until an epoch lists this start"
            );
        }
        // Before the first save, which leaves the marker with nothing to show.
        if saver.found_rollback() {
            signs::put(&*env.folder, signs::ROLLED_BACK).await?;
        }
        judgement.put_signs(&*env.folder).await?;
        let started_rolled_back = signs::is_put(&*env.folder, signs::ROLLED_BACK).await?;
        let rivals = RefCell::new(Rivals::open(&*env.folder).await?);
        let is_evidently_restored = started_on_copy || started_rolled_back || judgement.is_old();
        let attestation = Attestation::open(&env, node, saver.incarnation(), is_evidently_restored);
        let life = Life(env.rt.random());
        let identity = Identity { node, life };
        let (heartbeats, plan, inbox) = Heartbeats::new(&identity, config.address.clone());
        let mut agenda = Agenda::new(config.repair_after);
        agenda.follow(&ledger, env.rt.now());
        let node = Rc::new(Self {
            started_behind_anchor: Cell::new(judgement.is_old()),
            anchor: Anchor::new(&env, judgement),
            env,
            config,
            identity,
            unused_name,
            started_on_copy,
            started_rolled_back,
            rivals,
            attestation,
            attendance: RefCell::new(Attendance::new(&ledger, node)),
            phase: Cell::new(Phase::Joining),
            keeper_incarnation: Cell::default(),
            capacity: Default::default(),
            fit: Cell::new(true),
            secrets: RefCell::default(),
            token_checks: crate::freshness::Checks::default(),
            changed: Signal::default(),
            saver,
            fuse: Default::default(),
            is_folder_aside: Cell::new(false),
            ledger: RefCell::new(ledger),
            acceptor: RefCell::new(acceptor),
            abandoned_for: RefCell::new(abandoned_for),
            invitations: RefCell::new(invitations),
            given_up_in: RefCell::new(given_up_in),
            stored: RefCell::new(stored),
            files: RefCell::default(),
            label: RefCell::new(Box::new(|_| {})),
            foreign_caller: Cell::new(None),
            views: watch::Sender::new(Ledger::blank(ClusterId::default()).view()),
            bulletins: watch::Sender::default(),
            history: RefCell::default(),
            next_fetch: Cell::default(),
            encounters: RefCell::default(),
            moved: RefCell::default(),
            unanswered: RefCell::default(),
            congestion: Default::default(),
            has_worked: inbox.has_worked.clone(),
            fetches: Default::default(),
            relaying: RefCell::default(),
            refusals: RefCell::default(),
            plan,
            inbox: Cell::new(Some(inbox)),
            findings: RefCell::default(),
            probation: RefCell::default(),
            links: RefCell::default(),
            rival: Cell::new(None),
            agenda: RefCell::new(agenda),
            agenda_grew: Signal::default(),
        });
        node.saver.write(node.record()).await?;
        let saving = node.clone();
        node.env.rt.spawn(async move {
            let on_saved = async |history: &_| saving.note_saved(history).await;
            saving.saver.run(&saving.fuse.guard(&saving.env.rt), || saving.record(), on_saved).await
        });
        Ok((node, heartbeats))
    }

    /// A newer epoch may show that the name which it was started under is another member's after all.
    pub fn check_names(&self, ledger: &Ledger) -> Result<(), StartError> {
        let taken = self
            .unused_name
            .as_ref()
            .filter(|name| ledger.name_if_usurping(self.identity.node, name).is_some());
        check_name(ledger, self.identity.node, taken.unwrap_or(&self.config.name))
    }

    pub async fn join(self: &Rc<Self>, found: impl AsyncFnOnce()) -> Result<(), StartError> {
        self.anchor.start(self).await?;
        let is_new = self.ledger().number == 0;
        if !is_new {
            self.return_to_cluster().await?;
        } else if !self.find_cluster().await? {
            found().await;
            self.found().await;
        }
        if is_new {
            // Nothing may be stored here before the folder says which cluster it is for.
            self.saver.settled().await;
        }
        // The founder of a mistaken cluster may give it up before admitting this node, which then has to follow.
        let abandoned = self.until_abandoned(async || self.ledger().member(self.identity.node).is_none());
        race(self.be_admitted(), abandoned.map(Ok)).await?;
        if self.abandoned_for.borrow().is_some() {
            self.saver.settled().await;
            return Err(StartError::IdentityGivenUp);
        }
        // The first view needs its era and format stored, and another may have come during the last save.
        while self.stored.borrow().eras != self.ledger().eras
            || self.saver.stored_format() < self.ledger().format
        {
            self.saver.settled().await;
        }
        self.label_files()?;
        self.phase.set(Phase::Running);
        self.publish();
        let inbox = self.inbox.take().expect("a node joins only once");
        self.env.rt.spawn(self.clone().follow_hints(inbox.hints));
        self.env.rt.spawn(self.clone().report_findings(inbox.findings));
        self.env.rt.spawn(self.clone().probe_neighbours());
        self.env.rt.spawn(self.clone().petition());
        self.env.rt.spawn(self.clone().announce_address());
        self.env.rt.spawn(self.clone().greet_absent_members());
        self.env.rt.spawn(self.clone().chair());
        self.env.rt.spawn(self.clone().seek_hosts());
        self.env.rt.spawn(self.clone().note_origin());
        Ok(())
    }

    /// Ends early at the first answer from a member.
    async fn survey(self: &Rc<Self>) -> Survey {
        let others = self.config.join.iter().filter(|&address| *address != self.config.address);
        let mut calls: FuturesUnordered<_> =
            others.map(async |address| (address.clone(), self.greet(address).await)).collect();
        let mut survey = Survey::default();
        while survey.member.is_none()
            && let Some((address, answer)) = calls.next().await
        {
            match answer {
                Ok(peer) if peer.life == self.identity.life => {}
                Ok(peer) => match peer.cluster {
                    None => survey.waiting += 1,
                    // It may still be in the cluster that this node has given up.
                    Some(_) if self.abandoned_for.borrow().is_some() && !peer.is_established => {
                        survey.waiting += 1
                    }
                    Some(_) if self.ledger().number == 0 || self.is_ours(&peer) => {
                        survey.member = Some(address)
                    }
                    Some(cluster) if self.is_stranger(&peer) => survey.foreign = Some((cluster, address)),
                    Some(cluster) => {
                        tracing::warn!(%address, %cluster, "a join address answers for another cluster");
                        survey.silent.push(address)
                    }
                },
                Err(NetError::Rejected) => survey.rejecting.push(StartError::WrongSecret { address }),
                Err(NetError::WrongProtocol) => survey.rejecting.push(StartError::WrongProtocol { address }),
                Err(_) => survey.silent.push(address),
            }
        }
        survey
    }

    /// Whether a node of another cluster shows that this node's flags are wrong. It doesn't if it may be
    /// an emptied member that founded its own, nor if this node may be one.
    fn is_stranger(&self, peer: &Sender) -> bool {
        let ledger = self.ledger();
        let is_at_members_address = ledger.members.iter().any(|member| member.address == peer.address);
        ledger.is_established && peer.is_established && !is_at_members_address
    }

    /// Catches up if a member answers, and refuses to start only if all the evidence is against it.
    pub async fn return_to_cluster(self: &Rc<Self>) -> Result<(), StartError> {
        match self.survey().await {
            Survey { member: Some(address), .. } => self.fetch(&address).await,
            Survey { foreign: Some((theirs, address)), silent, .. } if silent.is_empty() => {
                return Err(StartError::OtherCluster { ours: self.ledger().cluster, theirs, address });
            }
            Survey { mut rejecting, silent, .. } if silent.is_empty() && !rejecting.is_empty() => {
                return Err(rejecting.remove(0));
            }
            _ => self.check_release()?,
        }
        Ok(())
    }

    /// The address of a node that has called this one, if its cluster has a member with this node's name.
    async fn caller_that_lists_me(self: &Rc<Self>) -> Option<Address> {
        let caller = self.foreign_caller.take()?;
        let reply = self.ask(&caller, Ask::Hello, CALL_LIMIT).await.ok()?;
        matches!(reply.body, Answer::OtherCluster { lists_caller: true }).then_some(caller)
    }

    /// Fetches a first epoch. Gives false if this node is to found the cluster instead.
    async fn find_cluster(self: &Rc<Self>) -> Result<bool, StartError> {
        let start = self.now();
        let mut complained = start;
        while self.ledger().number == 0 {
            let Survey { member, rejecting, silent, waiting, .. } = self.survey().await;
            // The join addresses may be out of date, behind a broken link, or emptied like this node.
            let member = match member {
                None if !silent.is_empty() || waiting > 0 => self.caller_that_lists_me().await,
                member => member,
            };
            let waited = self.now() - start;
            if let Some(address) = member {
                self.fetch(&address).await;
                if self.ledger().number > 0 {
                    break;
                }
            } else if let Err(error) = self.check_release() {
                return Err(error);
            } else if let Some(error) = rejecting.first().filter(|_| waiting == 0) {
                if waited >= SECRET_PATIENCE {
                    return Err(error.clone());
                }
            } else if self.config.bootstrap
                && !self.config.gateway_only
                && (silent.is_empty() || waited >= FOUNDER_PATIENCE)
            {
                return Ok(false);
            } else if silent.is_empty() && waiting == 0 {
                return Err(StartError::NowhereToJoin);
            }
            if self.now() - complained >= COMPLAIN_EVERY {
                complained = self.now();
                tracing::warn!(
                    "no join address answers for a cluster: {} can't be reached, {} have another secret or protocol, \
                     {waiting} are waiting to join too",
                    silent.len(),
                    rejecting.len(),
                );
            }
            self.env.rt.sleep(self.env.rt.jitter(RETRY)).await;
        }
        Ok(true)
    }

    async fn found(&self) {
        let blank = Ledger::blank(ClusterId(self.env.rt.random()).as_founded());
        let mut draft = Draft::new(&blank);
        draft.admit(self.entry(State::Up));
        draft.set_release(self.identity.node, &self.config.release);
        draft.set_format(self.config.release.newest_format);
        self.phase.set(Phase::Founding);
        self.adopt(Rc::new(blank.apply(&draft.finish(|_| false))));
        self.saver.settled().await;
        tracing::info!(cluster = %blank.cluster, "founded a cluster");
    }

    /// Waits until the epoch lists this folder, in any life.
    async fn be_admitted(self: &Rc<Self>) -> Result<(), StartError> {
        let mut complained = self.now();
        let mut turn = 0;
        loop {
            let ledger = self.ledger();
            if ledger.is_former(self.identity.node) {
                // Rejoining goes by the stored epoch.
                self.saver.settled().await;
                return Err(self.until_former().await);
            }
            if let Err(error) = self.check_names(&ledger) {
                // The next start takes its name from the stored epoch.
                self.saver.settled().await;
                return Err(error);
            }
            self.check_release_with_voters()?;
            roles::check_role(&ledger, &self.entry(State::Up))?;
            if let Some(address) = self.namesake(&ledger).await {
                return Err(StartError::NameTaken { name: self.config.name.clone(), address });
            }
            if self.ledger().number > ledger.number {
                continue;
            }
            if ledger.member(self.identity.node).is_some() {
                break;
            }
            if self.now() - complained >= COMPLAIN_EVERY {
                complained = self.now();
                tracing::warn!(
                    "waiting to be admitted; `kelpie status` on a member says what the voters wait for"
                );
            }
            // Voters that wait may need to know of two newcomers at once, and they soon forget a wish.
            // They may wait for the very member whose name this one wants, and only its wish tells them that that is gone.
            let single_turns =
                if ledger.named(&self.config.name).is_some() { 1 } else { ledger.voters.len() };
            let count = if turn < single_turns { 1 } else { ledger.voters.len() };
            let announce = |turn| self.wish(Wish::Announce(self.entry(State::Up)), turn);
            let refusals = join_all((turn..turn + count).map(announce)).await;
            // A voter refuses an announcement only if the name's holder answers it.
            if let Some(holder) =
                ledger.named(&self.config.name).filter(|_| refusals.iter().any(Option::is_some))
            {
                return Err(StartError::NameTaken {
                    name: holder.name.clone(),
                    address: self.address_of(holder),
                });
            }
            turn = self.next_turn(&ledger, turn);
        }
        self.saver.settled().await;
        Ok(())
    }

    /// Where another process is running under this node's name, or on a copy of its folder.
    pub async fn namesake(self: &Rc<Self>, ledger: &Ledger) -> Option<Address> {
        let listed = ledger.named(&self.config.name).or(ledger.member(self.identity.node))?;
        if listed.life == self.identity.life || listed.address == self.config.address {
            return None;
        }
        let peer = self.greet(&listed.address).await.ok()?;
        (peer.node == listed.id && peer.life != self.identity.life).then_some(peer.address)
    }
}
