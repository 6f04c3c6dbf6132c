//! The agreed state, which is the epoch and a little bookkeeping, and the differences that advance it.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::sync::Arc;

use kelpie_epoch::{Epoch, Losses, Member, Release, Settings, View};
use kelpie_types::{COPIES, ClusterId, EpochId, Era, EraId, FORCED_LEAP, NodeId, codec};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::seats::SEATS;
use crate::{OrderTicket, Request, RequestError};

const RECEIPTS_KEPT: usize = 16;
/// No count ever gets this far. A stored one that has is damage, and would overflow when added to.
pub const COUNT_MAX: u64 = 1 << 62;

/// Names an epoch. The hash covers its whole history. Number 0 means "none".
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stamp {
    pub number: u64,
    pub hash: u64,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Ledger {
    #[serde(serialize_with = "store_view", deserialize_with = "load_view")]
    view: Rc<View>,
    hash: u64,
    /// Whether the cluster has ever had three hosts. Until it has, it can hold no data.
    pub is_established: bool,
    /// The epoch in which each member last changed. What was said of it before then is void.
    changed: BTreeMap<NodeId, u64>,
    /// The removed nodes that aren't barred, by the names that they had.
    vacated: BTreeMap<String, NodeId>,
    /// The latest orders that were carried out, oldest first.
    receipts: Vec<Receipt>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Receipt {
    epoch: u64,
    order: u64,
    request: Request,
}

/// What turns one epoch into the next. This is the value that the voters agree on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    pub parent: Stamp,
    pub number: u64,
    /// New and changed members.
    pub members: Vec<Member>,
    /// Members that are no longer listed, because they were replaced or removed.
    pub gone: Vec<NodeId>,
    pub removed: Vec<NodeId>,
    pub voters: Vec<NodeId>,
    pub mass_failure: bool,
    pub settings: Settings,
    pub losses: Losses,
    /// The order that it carries out, and its id.
    pub receipt: Option<(u64, Request)>,
    /// The era that it begins.
    pub era: Option<EraId>,
    pub amendments: Vec<Amendment>,
}

/// A further change to the epoch.
///
/// Each node hashes a difference by encoding it again, so every release must encode it alike. A new kind of change is
/// therefore a variant at the end of this, and never a field of [`Delta`] or of [`Member`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Amendment {
    Release(NodeId, Release),
    Format(u32),
    /// Suspends every token, since a revocation may have been forgotten.
    SuspendTokens,
}

impl Delta {
    /// Of the epoch that it makes.
    pub fn stamp(&self) -> Stamp {
        Stamp { number: self.number, hash: self.hash() }
    }

    /// A proposal that was accepted in format 9 may have been applied in that format too, by another node. So it must
    /// hash as it did then, when the last two fields were missing.
    fn hash(&self) -> u64 {
        let bytes = codec::encode(self);
        let seed = self.era.filter(|era| era.was_drawn()).unwrap_or_default();
        let (rest, amendments) = bytes.split_at(bytes.len() - codec::size(&self.amendments));
        let hash = xxh3_64_with_seed(&rest[..rest.len() - codec::size(&self.era)], seed.0);
        if self.amendments.is_empty() { hash } else { xxh3_64_with_seed(amendments, hash) }
    }
}

fn store_view<S: Serializer>(view: &Rc<View>, serializer: S) -> Result<S::Ok, S::Error> {
    match view.gateways.is_empty() {
        true => Epoch::serialize(view, serializer),
        false => Epoch::clone(view).with_roles_merged().serialize(serializer),
    }
}

fn load_view<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Rc<View>, D::Error> {
    view_of(Epoch::deserialize(deserializer)?).ok_or_else(|| serde::de::Error::custom("an impossible epoch"))
}

fn view_of(epoch: Epoch) -> Option<Rc<View>> {
    let is_possible = epoch.number < COUNT_MAX
        && epoch.members.is_sorted_by(|one, next| one.id < next.id)
        && epoch.voters.iter().all(|&voter| epoch.member(voter).is_some_and(|it| !it.is_gateway_only()))
        && epoch.voters.len() <= SEATS
        && epoch.eras.are_possible(epoch.number)
        && (epoch.number == 0) == epoch.voters.is_empty();
    is_possible.then(|| View::new(epoch.with_roles_apart()))
}

impl std::ops::Deref for Ledger {
    type Target = Epoch;
    fn deref(&self) -> &Epoch {
        &self.view
    }
}

impl Ledger {
    /// Epoch 0, which has no members.
    pub fn blank(cluster: ClusterId) -> Self {
        Self {
            view: View::new(Epoch { cluster, ..Epoch::default() }),
            hash: cluster.0,
            is_established: false,
            changed: BTreeMap::new(),
            vacated: BTreeMap::new(),
            receipts: Vec::new(),
        }
    }

    /// From the parts of an older format, unless the epoch is impossible.
    pub fn assemble(
        epoch: Epoch,
        hash: u64,
        is_established: bool,
        changed: BTreeMap<NodeId, u64>,
        vacated: BTreeMap<String, NodeId>,
        receipts: Vec<Receipt>,
    ) -> Option<Self> {
        Some(Self { view: view_of(epoch)?, hash, is_established, changed, vacated, receipts })
    }

    /// The same epoch, under the same stamp.
    pub fn in_format(&self, format: u32) -> Self {
        Self { view: View::new(Epoch { format, ..Epoch::clone(self) }), ..self.clone() }
    }

    pub fn view(&self) -> Rc<View> {
        self.view.clone()
    }

    pub fn stamp(&self) -> Stamp {
        Stamp { number: self.number, hash: self.hash }
    }

    /// The epoch in which `node` last changed, or 0 if it isn't listed.
    pub fn changed(&self, node: NodeId) -> u64 {
        self.changed.get(&node).copied().unwrap_or(0)
    }

    /// The name that `node` is listed under, if `wanted` is another member's. Admitting it would end that member for
    /// good, and only mixed-up folders ask for that.
    pub fn name_if_usurping(&self, node: NodeId, wanted: &str) -> Option<&str> {
        let listed = self.member(node)?;
        (listed.name != wanted && self.named(wanted).is_some()).then_some(&listed.name)
    }

    /// The last epoch of each of its eras that isn't wholly in the other's history.
    pub fn epochs_left_out_of(&self, other: &Self) -> Vec<EpochId> {
        self.eras.last_epochs(self.number).filter(|&last| !other.lineage(last).is_same_history()).collect()
    }

    /// Whether this history has accepted the loss of one of the other's voters.
    pub fn bars_a_voter_of(&self, other: &Self) -> bool {
        other.voters.iter().any(|voter| self.barred.contains(voter))
    }

    pub fn has_receipt(&self, order: u64) -> bool {
        self.receipts.iter().any(|receipt| receipt.order == order)
    }

    /// Fails unless an order that has no receipt, and has the ticket `seen`, may still be carried out.
    pub fn check_order_is_fresh(&self, request: &Request, seen: OrderTicket) -> Result<(), RequestError> {
        let mut later = self.receipts.iter().filter(|receipt| receipt.epoch > seen.epoch);
        let supersedes = |receipt: &Receipt| match receipt.request {
            Request::RecordRefusal { command } => seen.command == Some(command),
            ref done => done.has_subject_of(request),
        };
        if later.clone().count() >= RECEIPTS_KEPT {
            // Its own receipt may have been dropped.
            Err(RequestError::Unknown)
        } else if later.any(supersedes) {
            Err(RequestError::Superseded)
        } else {
            Ok(())
        }
    }

    /// The last epoch that carried out an operator's order.
    pub fn last_order(&self) -> u64 {
        self.receipts.last().map_or(0, |receipt| receipt.epoch)
    }

    /// Whether `delta` follows this epoch, and makes a possible one. It may have come from a peer.
    pub fn can_apply(&self, delta: &Delta) -> bool {
        let is_listed = |node: &NodeId| {
            let stays = self.storage_member(*node).is_some() && !delta.gone.contains(node);
            stays || delta.members.iter().any(|member| member.id == *node && !member.is_gateway_only())
        };
        let keeps_role =
            |it: &Member| self.member(it.id).is_none_or(|old| old.is_gateway_only() == it.is_gateway_only());
        let voters = BTreeSet::from_iter(&delta.voters);
        let voters_are_possible = voters.len() == delta.voters.len()
            && (1..=SEATS).contains(&voters.len())
            && voters.into_iter().all(is_listed);
        delta.parent == self.stamp()
            && (self.number + 1..COUNT_MAX).contains(&delta.number)
            && voters_are_possible
            && delta.members.iter().all(keeps_role)
    }

    /// The next epoch. `delta` must have been made from this one.
    pub fn apply(&self, delta: &Delta) -> Self {
        assert_eq!(delta.parent, self.stamp(), "a difference was applied to the wrong epoch");
        let mut next = self.clone();
        let [mut members, mut gateways] = [&self.members, &self.gateways]
            .map(|listed| Vec::from_iter(listed.iter().filter(|it| !delta.gone.contains(&it.id)).cloned()));
        next.changed.retain(|id, _| !delta.gone.contains(id));
        for member in &delta.members {
            let list = if member.is_gateway_only() { &mut gateways } else { &mut members };
            match list.binary_search_by_key(&member.id, |listed| listed.id) {
                Ok(index) => list[index] = member.clone(),
                Err(index) => list.insert(index, member.clone()),
            }
            next.changed.insert(member.id, delta.number);
        }
        next.is_established = self.is_established
            || members.iter().map(|member| &member.host).collect::<BTreeSet<_>>().len() >= COPIES;
        let mut removed = self.removed.clone();
        removed.extend(&delta.removed);
        let mut replaced = self.replaced.clone();
        replaced.extend(&delta.gone);
        replaced.retain(|id| !removed.contains(id));
        let (mut losses_accepted, mut given_up) = (self.losses_accepted, self.given_up.clone());
        let mut barred = self.barred.clone();
        if let Some((_, Request::AcceptLoss { .. })) = delta.receipt {
            barred.clone_from(&removed);
            losses_accepted = losses_accepted.saturating_add(1);
            given_up.extend(delta.removed.iter().map(|&node| self.name_of(node)));
        }
        // Reservations go by name, so one whose name is taken again is no different from one that was replaced.
        next.vacated.extend(delta.removed.iter().map(|&node| (self.name_of(node), node)));
        barred.extend(delta.members.iter().filter_map(|member| next.vacated.get(&member.name)));
        next.vacated.retain(|_, node| !barred.contains(node));
        given_up.retain(|name| members.iter().chain(&gateways).all(|member| member.name != *name));
        let mut tokens = self.tokens.clone();
        if let Some((_, Request::SetToken { name, record })) = &delta.receipt {
            let tokens = Arc::make_mut(&mut tokens);
            tokens.remove(name);
            tokens.extend(record.clone().map(|record| (name.clone(), *record)));
        }
        let mut retired_secrets = self.retired_secrets.clone();
        if let Some((_, Request::ChangeSecret { old, .. })) = &delta.receipt {
            old.iter().for_each(|secret| Arc::make_mut(&mut retired_secrets).add(secret));
        }
        if let Some((_, Request::ChangeLeakedSecret { old, .. })) = &delta.receipt {
            Arc::make_mut(&mut retired_secrets).add_leaked(old);
            tokens = Arc::default();
        }
        let (mut format, mut releases) = (self.format, self.releases.clone());
        for node in &delta.gone {
            Arc::make_mut(&mut releases).remove(node);
        }
        for amendment in &delta.amendments {
            match amendment {
                Amendment::Release(node, release) => {
                    Arc::make_mut(&mut releases).insert(*node, release.clone());
                }
                Amendment::Format(raised) => format = format.max(*raised),
                Amendment::SuspendTokens => {
                    for token in Arc::make_mut(&mut tokens).values_mut() {
                        token.role = token.role.with_suspension(true);
                    }
                }
            }
        }
        let receipt = |(order, request)| Receipt { epoch: delta.number, order, request };
        next.receipts.extend(delta.receipt.clone().map(receipt));
        next.receipts.drain(..next.receipts.len().saturating_sub(RECEIPTS_KEPT));
        next.hash = delta.hash();
        let mut eras = self.eras.clone();
        let is_forced = delta.number == self.number + 1 + FORCED_LEAP;
        let survivors = is_forced.then(|| members.iter().map(|member| member.id).collect());
        delta.era.inspect(|&id| eras.begin(Era { id, follows: self.number, survivors }));
        let is_establishing = next.is_established && !self.is_established;
        next.view = View::new(Epoch {
            cluster: if is_establishing { self.cluster.established_by(next.hash) } else { self.cluster },
            number: delta.number,
            members,
            gateways,
            voters: delta.voters.clone(),
            mass_failure: delta.mass_failure,
            settings: delta.settings.clone(),
            losses: delta.losses.clone(),
            removed,
            replaced,
            losses_accepted,
            given_up,
            barred,
            tokens,
            format,
            releases,
            retired_secrets,
            eras,
        });
        next
    }
}

#[cfg(test)]
impl Ledger {
    /// Epoch 1 of `count` nodes that are up, numbered from 0, each on its own host.
    pub fn sample(count: u64, racks: u64) -> Self {
        let blank = Self::blank(ClusterId(1));
        let mut draft = crate::draft::Draft::new(&blank);
        for index in 0..count {
            draft.admit(Member {
                id: NodeId(index),
                life: kelpie_types::Life(index + 1),
                voter_incarnation: kelpie_types::Incarnation(index),
                keeper_incarnation: Default::default(),
                name: format!("n{index}"),
                address: format!("n{index}:1").as_str().into(),
                host: format!("h{index}"),
                rack: format!("r{}", index % racks),
                weight: 1,
                auto_weight: 1,
                state: kelpie_epoch::State::Up,
                draining: false,
                maintenance: false,
                sickness: None,
                damage_reports: 0,
                nbd_hash: 0,
                placed_in: 0,
            });
        }
        blank.apply(&draft.finish(|_| false))
    }

    /// The next epoch, in which `nodes` have this state.
    pub fn with(&self, state: kelpie_epoch::State, nodes: impl IntoIterator<Item = u64>) -> Self {
        let mut draft = crate::draft::Draft::new(self);
        nodes.into_iter().for_each(|node| draft.set_state(NodeId(node), state));
        self.apply(&draft.finish(|_| false))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_epoch_records_who_was_replaced_for_ever() {
        let admit = |ledger: &Ledger, id| {
            let mut draft = crate::draft::Draft::new(ledger);
            draft.admit(Member { id: NodeId(id), ..ledger.named("n0").expect("it is listed").clone() });
            ledger.apply(&draft.finish(|_| false))
        };
        let emptied = admit(&Ledger::sample(4, 1), 9);
        assert!(emptied.is_replaced(NodeId(0)) && !emptied.is_removed(NodeId(0)));
        assert!(!emptied.is_replaced(NodeId(9)) && !emptied.is_replaced(NodeId(77)));
        let again = admit(&emptied, 10);
        assert!(again.is_replaced(NodeId(9)) && again.is_replaced(NodeId(0)));
    }

    #[test]
    fn a_difference_that_would_break_those_rules_is_not_applied() {
        let ledger = Ledger::sample(7, 1);
        let applies = |spoil: fn(&mut Delta)| {
            let mut delta = crate::draft::Draft::new(&ledger).finish(|_| false);
            spoil(&mut delta);
            ledger.can_apply(&delta)
        };
        assert!(applies(|_| {}));
        assert!(!applies(|it| it.parent.hash ^= 1) && !applies(|it| it.number = 1));
        assert!(!applies(|it| it.number = u64::MAX) && !applies(|it| it.gone.push(it.voters[0])));
        assert!(!applies(|it| it.voters.clear()) && !applies(|it| it.voters.push(NodeId(6))));
        assert!(!applies(|it| it.voters[0] = NodeId(9)) && !applies(|it| it.voters[0] = it.voters[1]));
    }

    #[test]
    fn an_epoch_that_breaks_its_own_rules_does_not_decode() {
        let decodes = |spoil: fn(&mut Epoch)| {
            let ledger = Ledger::sample(3, 1);
            let mut epoch = Epoch::clone(&ledger);
            spoil(&mut epoch);
            codec::decode::<Ledger>(&codec::encode(&Ledger { view: View::new(epoch), ..ledger })).is_ok()
        };
        assert!(decodes(|_| {}));
        assert!(!decodes(|epoch| epoch.voters.push(NodeId(9))) && !decodes(|epoch| epoch.voters.clear()));
        assert!(!decodes(|epoch| epoch.members.reverse()) && !decodes(|epoch| epoch.number = u64::MAX));
    }
}
