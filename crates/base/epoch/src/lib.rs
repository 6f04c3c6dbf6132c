//! The epoch, a numbered membership list, and placement over it. Pure data and arithmetic:
//! `kelpie-membership` agrees on epochs and spreads them.

mod adoption;
mod balance;
mod features;
mod placement;
mod racks;
mod release;
mod secrets;
mod stopping;
mod tokens;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::rc::Rc;
use std::sync::Arc;

pub use adoption::{
    Evidence, QUORUM_WITH_MARGIN, Rivalry, Verdict, begins_era, is_majority, may_restart_without,
    survivors_needed, witnesses_needed,
};
pub use balance::{Balancer, Plan, Usage, initial_weight};
pub use features::Feature;
use kelpie_env::Address;
use kelpie_types::{COPIES, ClusterId, EpochId, Eras, Incarnation, Life, Lineage, NodeId};
pub use placement::{LOOK_UP_COST, Nodes};
pub use racks::RackLoss;
pub use release::{NEWEST_FORMAT, OLDEST_FORMAT, Release};
pub use secrets::{OldSecret, RetiredSecrets, SecretId};
use serde::{Deserialize, Serialize};
pub use stopping::StopRefusal;
pub use tokens::{TokenRecord, TokenRole};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum State {
    Up,
    /// Silent, and expected back. It keeps its place; others stand in for new writes.
    Down,
    /// Gone for too long. Its data is re-copied.
    Out,
}

/// Why a node that answers heartbeats can't hold data. It displays as a clause about the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Sickness {
    /// Its connections are blocked, or its large packets are lost.
    Network,
    Drive,
}

impl fmt::Display for Sickness {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Network => "data doesn't get through, though its heartbeats do",
            Self::Drive => "its drive has stalled or failed",
        })
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    /// Its latest known start. A change tells the others that it may have forgotten things.
    pub life: Life,
    /// As a voter. Only this incarnation is known to remember every vote since the epoch was made.
    pub voter_incarnation: Incarnation,
    /// A change tells writers that its seats in their logs count no longer.
    pub keeper_incarnation: Incarnation,
    /// Unique, and what placement hashes: an empty folder under an old name takes the old place.
    pub name: String,
    pub address: Address,
    /// A hash of the addresses at which it serves NBD.
    pub nbd_hash: u64,
    /// The epoch since which its name has had all of those addresses. Before that, they may have been another member's.
    pub placed_in: u64,
    pub host: String,
    pub rack: String,
    /// The operator's factor on its share of the data. Placement goes by the product of this and the next.
    pub weight: u32,
    /// At first its capacity in MiB, and then whatever the [`Balancer`] finds will make it as full as the others.
    pub auto_weight: u32,
    pub state: State,
    /// It still serves what it has, but nothing is placed on it.
    pub draining: bool,
    // Spares the cluster re-copying a host that will be back; the saving wasn't measured. Off because the
    // host's data stays short of a copy for as long as it is away. Turn it on for planned work that may
    // outlast `--repair-after`, and off afterwards. It has no journal entry of its own:
    // `journal/failure-detection.md` says when a node goes out.
    /// A planned absence: it may go down, but never out.
    pub maintenance: bool,
    /// Why it isn't up, unless that is silence.
    pub sickness: Option<Sickness>,
    /// How often it has reported losing copies while it ran. A change says of its copies what a new life does.
    pub damage_reports: u32,
}

impl Member {
    /// Whether it only serves guests. It has no weight of either kind, since a member's layout has no room for a role.
    /// Any other has had an automatic weight ever since it joined.
    pub fn is_gateway_only(&self) -> bool {
        (self.weight, self.auto_weight) == (0, 0)
    }

    /// Whether it has a share of the data. One that is down keeps its share, since it may soon be back.
    pub fn takes_data(&self) -> bool {
        !self.is_gateway_only() && !self.is_leaving()
    }

    /// Whether it can be removed while it runs.
    pub fn is_leaving(&self) -> bool {
        self.state == State::Out || self.draining
    }
}

/// Stands for a stretch of time in which a node is not known to have lost any copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StoreVersion {
    life: Life,
    damage_reports: u32,
}

/// Cluster-wide choices of the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Settings {
    // A fixed rate bounds what repair takes from guests, or hurries it; the gain over the adaptive pace
    // wasn't measured. Unset because no one rate suits every link: 60 MiB/s on slow ones took a write's p99
    // from 15 to 398 ms. Set it only while the adaptive pace is seen to be wrong. See
    // `journal/recovery-pacing.md`.
    /// Bytes a second for each node's recovery; zero pauses it. Unset, it adapts to guest load.
    pub recovery_rate: Option<u64>,
    // A fixed rate bounds the scrubber's load on the drives; the gain wasn't measured. Unset because it
    // ignores `--scrub-period`, so rot may lie unseen for longer. Set it while scrubbing disturbs guests, or
    // to look for rot sooner. See `journal/checking.md`.
    /// Bytes a second for each node's scrubber; zero pauses it.
    pub scrub_rate: Option<u64>,
}

/// What may have cost copies since everything was last known to have three.
///
/// Recovery starts from the copies that exist, so by itself it can't notice an object that has none.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Losses {
    /// Counts changes to the rest, so that a late all-clear can't cover a newer loss.
    pub serial: u64,
    /// The folders that went out, or were replaced or removed, each with its host.
    pub folders: BTreeMap<NodeId, String>,
    /// Up to three hosts that kept their folders but may have lost copies: a node there restarted, perhaps on
    /// older files, or found some of its files ruined. Also one entry for each host that a node has left for another.
    pub suspects: BTreeSet<String>,
    /// The nodes that are back after health had been ok without them, each with the epoch of its return. No
    /// all-clear has covered their folders, which may have been rolled back meanwhile.
    pub returned: BTreeMap<NodeId, u64>,
    /// A check found an object with no good copy.
    pub found: bool,
    /// An operator has said that nothing which is missing will come back.
    pub accepted: bool,
    /// An operator has chosen to live with a loss, and no survey has found everything sound since.
    pub dismissed: bool,
    /// The operator did so after the last change. The hosts stay listed until repair has ended, so that a
    /// further loss is added to theirs.
    pub is_dismissal_current: bool,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.hosts().is_empty() && self.returned.is_empty() && !self.is_grave()
    }

    pub fn hosts(&self) -> BTreeSet<&String> {
        self.folders.values().chain(&self.suspects).collect()
    }

    /// Whether something may have no copy left, and no operator has chosen to live with that.
    pub fn is_grave(&self) -> bool {
        self.found || self.accepted || (self.hosts().len() >= COPIES && !self.is_dismissal_current)
    }

    /// Makes a grave list an ordinary one, until the next loss. It forgets no host.
    pub fn dismiss(&mut self) {
        if self.is_grave() {
            self.note_change();
            (self.found, self.accepted) = (false, false);
            (self.dismissed, self.is_dismissal_current) = (true, true);
        }
    }

    pub fn suspect(&mut self, host: &str) {
        // Three make the list grave, and every epoch's difference carries it whole.
        if self.suspects.len() < COPIES {
            self.suspects.insert(host.into());
        }
        self.note_change();
    }

    /// The node's copies were placed by the host that it had, so they may share a host with others of the same blocks.
    /// The entry has a name that no host has, by which [`Epoch::is_third_replacement`] knows of the move.
    pub fn note_move_from(&mut self, host: &str) {
        self.suspects.insert(format!("the former {host}"));
        self.note_change();
    }

    /// A return costs no copy, so a dismissal stands. But only a later all-clear may cover it.
    pub fn note_return(&mut self, node: NodeId, epoch: u64) {
        self.returned.insert(node, epoch);
        self.serial = self.serial.wrapping_add(1);
    }

    /// Serials are only ever tested for equality, so one that a peer made absurdly high may wrap.
    pub fn note_change(&mut self) {
        self.serial = self.serial.wrapping_add(1);
        self.is_dismissal_current = false;
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Epoch {
    pub cluster: ClusterId,
    pub number: u64,
    /// The storage nodes, sorted by id. Every sum of hosts or losses, and every search for data, is over these.
    pub members: Vec<Member>,
    /// The gateway-only nodes, sorted by id. They are stored [among the members](Self::with_roles_merged).
    #[serde(skip)]
    pub gateways: Vec<Member>,
    pub voters: Vec<NodeId>,
    /// So many nodes are down that re-copying is suspended.
    pub mass_failure: bool,
    pub settings: Settings,
    pub losses: Losses,
    /// The data directories that an operator has given up for good. None is ever a member again.
    pub removed: BTreeSet<NodeId>,
    /// The data directories whose name another has taken. None is ever a member again either.
    pub replaced: BTreeSet<NodeId>,
    /// How many times an operator has accepted a loss.
    pub losses_accepted: u64,
    /// The names of the nodes that were removed by that, so that a command which names them can be repeated.
    pub given_up: BTreeSet<String>,
    /// The nodes that had been removed when a loss was last accepted. Logs have been salvaged without them, so
    /// their calls are refused. So are those of a removed node whose name another has since taken. Any other that is
    /// removed may still save its guests' writes as it stops.
    pub barred: BTreeSet<NodeId>,
    /// Which history this is. Two that part at a backup hand out the same numbers, but in different eras.
    pub eras: Eras,
    /// By name.
    pub tokens: Arc<BTreeMap<String, TokenRecord>>,
    /// The format that nodes write. Only an operator raises it. It is zero before the first epoch.
    pub format: u32,
    /// What each member ran at its latest known start.
    pub releases: Arc<BTreeMap<NodeId, Release>>,
    pub retired_secrets: Arc<RetiredSecrets>,
}

impl Epoch {
    pub fn id(&self) -> EpochId {
        EpochId { number: self.number, era: self.eras.current() }
    }

    pub fn lineage(&self, other: EpochId) -> Lineage {
        self.eras.lineage(self.number, other)
    }

    pub fn voting_members(&self) -> impl Iterator<Item = &Member> {
        self.voters.iter().filter_map(|&voter| self.member(voter))
    }

    /// The nodes of both roles, for whatever concerns guests or binds every process. Storage nodes come first.
    pub fn everybody(&self) -> impl Iterator<Item = &Member> + Clone {
        self.members.iter().chain(&self.gateways)
    }

    pub fn node_count(&self) -> usize {
        self.members.len() + self.gateways.len()
    }

    /// Of either role.
    pub fn member(&self, id: NodeId) -> Option<&Member> {
        self.storage_member(id).or_else(|| find(&self.gateways, id))
    }

    pub fn storage_member(&self, id: NodeId) -> Option<&Member> {
        find(&self.members, id)
    }

    pub fn is_gateway_only(&self, id: NodeId) -> bool {
        find(&self.gateways, id).is_some()
    }

    /// As it is stored and sent, with the nodes of both roles in `members`.
    pub fn with_roles_merged(mut self) -> Self {
        self.members.append(&mut self.gateways);
        self.members.sort_by_key(|member| member.id);
        self
    }

    /// Undoes that.
    pub fn with_roles_apart(mut self) -> Self {
        self.gateways.extend(self.members.extract_if(.., |member| member.is_gateway_only()));
        self
    }

    /// It changes when the node's host reboots, or its files are found to have changed.
    pub fn keeper_incarnation(&self, id: NodeId) -> Option<Incarnation> {
        self.member(id).map(|member| member.keeper_incarnation)
    }

    /// Of either role.
    pub fn named(&self, name: &str) -> Option<&Member> {
        self.everybody().find(|member| member.name == name)
    }

    pub fn is_up(&self, id: NodeId) -> bool {
        self.member(id).is_some_and(|member| member.state == State::Up)
    }

    /// `None` if the node's copies aren't counted on. Any loss of them is followed by an epoch in which this differs,
    /// and health isn't ok until every node has that epoch.
    pub fn store_version(&self, id: NodeId) -> Option<StoreVersion> {
        let member = self.member(id).filter(|member| member.state != State::Out)?;
        Some(StoreVersion { life: member.life, damage_reports: member.damage_reports })
    }

    /// Whether what the node said it had stored, in the `earlier` epoch or since, still counts in this one.
    pub fn has_kept_copies_since(&self, earlier: &Epoch, id: NodeId) -> bool {
        self.store_version(id).is_some_and(|version| earlier.store_version(id) == Some(version))
    }

    /// The hosts that have a member which isn't out.
    pub fn counted_hosts(&self) -> BTreeSet<&String> {
        self.members.iter().filter(|it| it.state != State::Out).map(|it| &it.host).collect()
    }

    /// The first voter that is up. It does the chores that one node must do for all, and no request waits for it.
    pub fn surveyor(&self) -> Option<NodeId> {
        self.voters.iter().copied().find(|&voter| self.is_up(voter))
    }

    /// Whether an operator has said that the node is gone. It holds in every later epoch.
    ///
    /// Absence from `members` doesn't show this: the node may have joined after this epoch.
    pub fn is_removed(&self, id: NodeId) -> bool {
        self.removed.contains(&id)
    }

    /// Whether another data directory, usually an emptied one, has taken the node's name.
    pub fn is_replaced(&self, id: NodeId) -> bool {
        self.replaced.contains(&id)
    }

    /// Whether replacing `member`, beside `others`, would make three hosts whose folders were replaced before a repair.
    ///
    /// A replaced folder's logs are lost until it is back, and any three hosts may be the only ones with a saved write. An
    /// empty folder doesn't show that the old one is gone: its file system may just not be mounted. After a node has
    /// changed hosts, one host may have two copies of something, so each folder counts as a host.
    pub fn is_third_replacement(&self, member: &Member, others: &[&Member]) -> bool {
        let is_counted_on = |it: &Member| {
            !it.is_gateway_only() && (it.state != State::Out || self.losses.folders.contains_key(&it.id))
        };
        let earlier = self.losses.folders.iter().filter(|&(&node, _)| self.is_replaced(node));
        let mut folders: Vec<_> = earlier.map(|(_, host)| host).collect();
        folders.extend(others.iter().filter(|it| is_counted_on(it)).map(|it| &it.host));
        let mut hosts = BTreeSet::from_iter(folders.iter().copied());
        let is_third_host = hosts.insert(&member.host) && hosts.len() >= COPIES;
        is_counted_on(member)
            && (is_third_host || (folders.len() + 1 >= COPIES && self.has_unrepaired_move()))
    }

    /// Whether a node has changed hosts since the last all-clear.
    fn has_unrepaired_move(&self) -> bool {
        let hosts = || self.members.iter().map(|it| &it.host).chain(self.losses.folders.values());
        self.losses.suspects.iter().any(|suspect| hosts().all(|host| host != suspect))
    }

    /// The members that went out, and may still have the last copies of something. They aren't lost until they are removed.
    pub fn out_before_repair(&self) -> impl Iterator<Item = &Member> {
        // The all-clear after a dismissal forgets their folders, though nothing was found again.
        let is_unrepaired = |it: &&Member| self.losses.dismissed || self.losses.folders.contains_key(&it.id);
        self.members.iter().filter(|it| it.state == State::Out).filter(is_unrepaired)
    }

    /// Whether the node was removed or replaced. The cluster has gone on without its promises, so it never counts again.
    pub fn is_former(&self, id: NodeId) -> bool {
        self.is_removed(id) || self.is_replaced(id)
    }

    /// Whether going on to this epoch from the `earlier` could cost a write that was saved in that: it has removed a
    /// node, accepted a loss, or replaced as many folders as a write has copies.
    pub fn gives_up_more_than(&self, earlier: &Epoch) -> bool {
        self.removed.iter().filter(|&&node| !earlier.is_gateway_only(node)).count() > earlier.removed.len()
            || self.losses_accepted > earlier.losses_accepted
            || self.replaced.iter().filter(|&&node| earlier.storage_member(node).is_some()).count() >= COPIES
    }

    /// Whether health has been ok, since that epoch, while the node was out, removed or replaced. Every log had left
    /// it by then. Only its last such absence is known, and only until the all-clear that follows its return.
    pub fn has_done_without(&self, id: NodeId, since: u64) -> bool {
        let is_away = self.is_former(id) || self.member(id).is_some_and(|member| member.state == State::Out);
        let has_returned = self.losses.returned.get(&id).is_some_and(|&epoch| epoch > since);
        has_returned || (is_away && !self.losses.folders.contains_key(&id))
    }

    pub fn sickness(&self, id: NodeId) -> Option<Sickness> {
        self.member(id)?.sickness
    }

    /// The member's name, or its id if it is no longer listed.
    pub fn name_of(&self, id: NodeId) -> String {
        self.member(id).map_or_else(|| id.to_string(), |member| member.name.clone())
    }
}

fn find(sorted: &[Member], id: NodeId) -> Option<&Member> {
    sorted.binary_search_by_key(&id, |member| member.id).ok().map(|index| &sorted[index])
}

/// Whether an epoch may have been followed by another, unknown to all its `voters` who answer, if so many of
/// them are `unproven`: rebooted, rolled back or emptied.
///
/// Two voters at most are left out of a decision that gives them up. With fewer than five, the rest are so few that
/// they may all be lost later: one of three, or two of four. Those that were given up may have run on unaware, and
/// take the old epoch for the newest. The same goes for a log's keepers and its roster.
pub fn may_be_superseded(voters: usize, unproven: usize) -> bool {
    match voters {
        ..4 => unproven > 0,
        4 => unproven >= 2,
        5.. => false,
    }
}

/// An epoch made ready for placement look-ups. Dereferences to the [`Epoch`].
pub struct View {
    epoch: Epoch,
    table: placement::Table,
}

impl View {
    pub fn new(epoch: Epoch) -> Rc<Self> {
        Rc::new(Self { table: placement::Table::new(&epoch), epoch })
    }
}

impl std::ops::Deref for View {
    type Target = Epoch;
    fn deref(&self) -> &Epoch {
        &self.epoch
    }
}

/// Who this process is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    pub node: NodeId,
    pub life: Life,
}

/// The newest epoch that this node knows, and a way to wait for the next.
pub type Views = tokio::sync::watch::Receiver<Rc<View>>;
