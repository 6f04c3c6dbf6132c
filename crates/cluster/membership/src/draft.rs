//! Editing a copy of the epoch, under the rules that every change must keep.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_epoch::{Losses, Member, OLDEST_FORMAT, Release, Settings, Sickness, State, StopRefusal};
use kelpie_types::{COPIES, Incarnation, NodeId};

use crate::ledger::{Amendment, Delta, Ledger};
use crate::{Request, seats};

pub struct Draft<'a> {
    base: &'a Ledger,
    /// `None` takes a member off the list.
    edits: BTreeMap<NodeId, Option<Member>>,
    removed: Vec<NodeId>,
    settings: Settings,
    losses: Losses,
    receipt: Option<(u64, Request)>,
    amendments: Vec<Amendment>,
}

/// Why an operator's request can't be carried out.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Objection {
    #[error("node {0} isn't a member")]
    NoSuchMember(NodeId),
    #[error("without {name}, fewer than three hosts could hold data")]
    Needed { name: String },
    #[error("stopping {name} {why}")]
    WouldStopDisks { name: String, why: StopRefusal },
    #[error("that would leave no member")]
    NobodyLeft,
    #[error("there have been further losses meanwhile")]
    FurtherLosses,
    #[error("that secret has been retired, and can't be used again")]
    RetiredSecret,
    #[error("the release on {} lacks format {format}; install the new one there, and restart", names.join(", "))]
    OldReleases { format: u32, names: Vec<String> },
}

impl<'a> Draft<'a> {
    pub fn new(base: &'a Ledger) -> Self {
        // No difference records a conversion, so a member on the last release may have this epoch in an older format.
        let restated = (base.format == OLDEST_FORMAT).then_some(Amendment::Format(OLDEST_FORMAT));
        Self {
            base,
            edits: BTreeMap::new(),
            removed: Vec::new(),
            settings: base.settings.clone(),
            losses: base.losses.clone(),
            receipt: None,
            amendments: Vec::from_iter(restated),
        }
    }

    pub fn has_touched(&self, node: NodeId) -> bool {
        self.edits.contains_key(&node)
    }

    fn member(&self, node: NodeId) -> Option<&Member> {
        self.edits.get(&node).map_or_else(|| self.base.member(node), Option::as_ref)
    }

    /// The storage nodes.
    fn members(&self) -> impl Iterator<Item = &Member> {
        let untouched = self.base.members.iter().filter(|member| !self.has_touched(member.id));
        untouched.chain(self.edits.values().flatten().filter(|member| !member.is_gateway_only()))
    }

    /// It looks at the edits only for a match, since after a power cut it is asked about every member.
    pub fn named(&self, name: &str) -> Option<&Member> {
        let listed = self.base.everybody().find(|it| it.name == name && !self.has_touched(it.id));
        listed.or_else(|| self.edits.values().flatten().find(|it| it.name == name))
    }

    fn put(&mut self, member: Member) {
        if self.member(member.id) != Some(&member) {
            self.edits.insert(member.id, Some(member));
        }
    }

    fn edit(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) {
        if let Some(mut member) = self.member(node).cloned() {
            change(&mut member);
            self.put(member);
        }
    }

    pub fn set_state(&mut self, node: NodeId, state: State) {
        self.edit(node, |member| member.state = state);
    }

    pub fn set_voter_incarnation(&mut self, node: NodeId, incarnation: Incarnation) {
        self.edit(node, |member| member.voter_incarnation = incarnation);
    }

    pub fn set_release(&mut self, node: NodeId, release: &Release) {
        if self.base.releases.get(&node) != Some(release) {
            self.amendments.push(Amendment::Release(node, release.clone()));
        }
    }

    pub fn set_format(&mut self, format: u32) {
        self.amendments.push(Amendment::Format(format));
    }

    pub fn mark_sick(&mut self, node: NodeId, sickness: Sickness) {
        self.edit(node, |member| (member.state, member.sickness) = (State::Down, Some(sickness)));
    }

    /// Lists `entry`, in place of any member with its id or name, whose place and operator's marks it inherits.
    pub fn admit(&mut self, mut entry: Member) {
        let is_unmoved = |old: &&Member| old.address == entry.address && old.nbd_hash == entry.nbd_hash;
        let unmoved = self.named(&entry.name).filter(is_unmoved);
        entry.placed_in = unmoved.map_or(self.base.number + 1, |old| old.placed_in);
        if let Some(old) = self.named(&entry.name).or(self.member(entry.id)) {
            (entry.draining, entry.maintenance) = (old.draining, old.maintenance);
            entry.auto_weight = old.auto_weight;
            entry.damage_reports = old.damage_reports;
            if old.id != entry.id {
                self.edits.insert(old.id, None);
            }
        }
        self.put(entry);
    }

    /// Whether `entry` would take the place of a member that only an operator may give up.
    pub fn must_keep_waiting(&self, entry: &Member) -> bool {
        let is_replaced = |it: &&Member| self.member(it.id).is_none() && !self.removed.contains(&it.id);
        let displaced = self.base.named(&entry.name).filter(|old| old.id != entry.id);
        displaced.is_some_and(|old| {
            let others: Vec<_> = self.base.members.iter().filter(is_replaced).collect();
            self.base.is_third_replacement(old, &others)
        })
    }

    fn three_hosts_without(&self, node: NodeId, counts: impl Fn(&Member) -> bool) -> bool {
        let mut hosts = BTreeSet::new();
        self.members().filter(|member| member.id != node && counts(member)).any(|member| {
            hosts.insert(&member.host);
            hosts.len() >= COPIES
        })
    }

    /// Whether writes could still be saved with `node` down.
    pub fn can_spare(&self, node: NodeId) -> bool {
        self.three_hosts_without(node, |member| member.state == State::Up && member.takes_data())
    }

    /// Whether there would be somewhere to keep three copies with `node` out.
    pub fn can_replace(&self, node: NodeId) -> bool {
        self.three_hosts_without(node, Member::takes_data)
    }

    /// One that is down has stopped already.
    fn check_stop(&self, member: &Member) -> Result<(), Objection> {
        let is_needed = member.state == State::Up && !member.is_gateway_only();
        let refusal = self.base.check_stop(&member.host).err().filter(|_| is_needed);
        refusal.map_or(Ok(()), |why| Err(Objection::WouldStopDisks { name: member.name.clone(), why }))
    }

    /// Three or more hosts are down unplanned, and they are over a third of all. That is more likely
    /// a power or network fault than lost drives, and re-copying would swamp or fill the rest.
    fn is_mass_failure(&self) -> bool {
        let hosts = |counts: fn(&Member) -> bool| {
            self.members().filter(|it| counts(it)).map(|it| &it.host).collect::<BTreeSet<_>>().len()
        };
        let down = hosts(|member| member.state == State::Down && !member.maintenance);
        down >= 3 && 3 * down > hosts(|member| member.state != State::Out)
    }

    /// Carries out an operator's request, or says why not and changes nothing.
    pub fn order(&mut self, id: u64, request: &Request) -> Result<(), Objection> {
        let listed = |node| self.member(node).ok_or(Objection::NoSuchMember(node));
        match *request {
            Request::Drain { node, on } => {
                let member = listed(node)?;
                // Hosts that are down will do as homes for its copies, but not for the writes that it takes now.
                let is_needed =
                    !self.can_replace(node) || (member.state == State::Up && !self.can_spare(node));
                if on && member.takes_data() && is_needed {
                    return Err(Objection::Needed { name: member.name.clone() });
                }
                // Its logs move off it first, so only the number of hosts matters.
                let stays_up = |it: &Member| it.state == State::Up && it.takes_data() && !it.maintenance;
                if on && member.takes_data() && !self.three_hosts_without(node, stays_up) {
                    self.check_stop(member)?;
                }
                self.edit(node, |member| member.draining = on);
            }
            Request::Maintenance { node, on } => {
                let member = listed(node)?;
                if on && !member.maintenance {
                    self.check_stop(member)?;
                }
                self.edit(node, |member| member.maintenance = on);
            }
            Request::Remove { ref nodes } => self.remove(nodes)?,
            // Every epoch seats the incarnations in which its voters were met.
            Request::ConfirmVoters { .. } => {}
            Request::Reweigh(ref weights) => {
                for &(node, weight) in weights.iter().filter(|(node, _)| !self.base.is_gateway_only(*node)) {
                    self.edit(node, |member| member.auto_weight = weight);
                }
            }
            Request::RecoveryRate(rate) => self.settings.recovery_rate = rate,
            Request::ScrubRate(rate) => self.settings.scrub_rate = rate,
            Request::ChangeSecret { new, .. } | Request::ChangeLeakedSecret { new, .. }
                if self.base.retired_secrets.ids.contains(&new) =>
            {
                return Err(Objection::RetiredSecret);
            }
            // The ledger takes these from the receipt.
            Request::SetToken { .. }
            | Request::ChangeSecret { .. }
            | Request::ChangeLeakedSecret { .. }
            | Request::RecordRefusal { .. } => {}
            Request::Upgrade { format } => {
                let names: Vec<_> =
                    self.base.members_without_format(format).map(|it| it.name.clone()).collect();
                if !names.is_empty() {
                    return Err(Objection::OldReleases { format, names });
                }
                self.set_format(format);
            }
            Request::AcceptLoss { ref lost } => {
                self.remove(lost)?;
                self.losses.accepted = true;
                self.losses.note_change();
            }
            Request::ReportLoss => {
                self.losses.found = true;
                self.losses.note_change();
            }
            Request::ReportDamage { node } if self.base.is_gateway_only(node) => {}
            Request::ReportDamage { node } => {
                let host = listed(node)?.host.clone();
                self.losses.suspect(&host);
                self.edit(node, |member| member.damage_reports = member.damage_reports.wrapping_add(1));
            }
            Request::ClearLosses { serial } | Request::DismissLosses { serial }
                if serial != self.losses.serial =>
            {
                return Err(Objection::FurtherLosses);
            }
            Request::ClearLosses { serial } => {
                // Only a grave list is cleared by a survey.
                let dismissed = self.losses.dismissed && !self.losses.is_grave();
                self.losses = Losses { serial: serial.wrapping_add(1), dismissed, ..Losses::default() }
            }
            Request::DismissLosses { .. } => self.losses.dismiss(),
        }
        self.receipt = Some((id, request.clone()));
        Ok(())
    }

    fn remove(&mut self, nodes: &[NodeId]) -> Result<(), Objection> {
        let nodes: Vec<_> = nodes.iter().copied().filter(|&node| !self.base.is_removed(node)).collect();
        if let Some(&stranger) = nodes.iter().find(|&&node| self.member(node).is_none()) {
            return Err(Objection::NoSuchMember(stranger));
        }
        if self.members().all(|member| nodes.contains(&member.id)) {
            return Err(Objection::NobodyLeft);
        }
        self.edits.extend(nodes.iter().map(|&node| (node, None)));
        self.removed.extend(nodes);
        Ok(())
    }

    /// The losses so far, with the folders that this draft gives up or sees restart, and without those that are back.
    fn losses(&self) -> Losses {
        let mut losses = self.losses.clone();
        let is_being_accepted = losses.accepted && losses.serial != self.base.losses.serial;
        let counts = |member: &&Member| member.state != State::Out && !member.is_gateway_only();
        for (&node, edit) in &self.edits {
            match (self.base.member(node).filter(counts), edit.as_ref().filter(counts)) {
                (Some(gone), None) => {
                    losses.folders.insert(node, gone.host.clone());
                    // The operator didn't speak for this one, which may yet come back.
                    losses.found |= losses.accepted;
                    losses.accepted = is_being_accepted;
                    losses.note_change();
                }
                (before, Some(now)) => {
                    let was_counted_on = before.is_some() || losses.folders.remove(&node).is_some();
                    let old = self.base.member(node);
                    if was_counted_on && old.is_none_or(|old| old.life != now.life) {
                        match old.filter(|old| old.host != now.host) {
                            Some(old) => losses.note_move_from(&old.host),
                            None => losses.suspect(&now.host),
                        }
                    }
                    if !was_counted_on && old.is_some() {
                        losses.note_return(node, self.base.number + 1);
                    }
                }
                (None, None) => {}
            }
        }
        losses
    }

    /// Seats the voters, avoiding `doubted` nodes, and gives the difference.
    pub fn finish(self, doubted: impl Fn(NodeId) -> bool) -> Delta {
        let members: Vec<_> = self.members().collect();
        let mut voters = seats::choose(&members, &self.base.voters, doubted);
        if voters.is_empty() {
            voters.extend(members.first().map(|member| member.id));
        }
        Delta {
            parent: self.base.stamp(),
            number: self.base.number + 1,
            voters,
            mass_failure: self.is_mass_failure(),
            losses: self.losses(),
            gone: self.edits.iter().filter(|(_, edit)| edit.is_none()).map(|(&id, _)| id).collect(),
            members: self.edits.into_values().flatten().collect(),
            removed: self.removed,
            settings: self.settings,
            receipt: self.receipt,
            era: None,
            amendments: self.amendments,
        }
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::Life;

    use super::*;

    #[test]
    fn ordinary_losses_are_no_mass_failure() {
        let mass = |count, down| Ledger::sample(count, 1).with(State::Down, 0..down).mass_failure;
        assert!(!mass(5, 2) && !mass(6, 2) && !mass(7, 2) && !mass(600, 20) && !mass(12, 4));
        assert!(mass(7, 3) && mass(600, 201));
    }

    #[test]
    fn losses_are_grave_from_the_third_host_and_a_late_all_clear_is_refused() {
        let two = Ledger::sample(7, 1).with(State::Out, 0..2);
        let three = two.with(State::Out, [2]);
        assert!(!two.losses.is_grave() && three.losses.is_grave());
        assert!(!three.with(State::Up, [0]).losses.is_grave());
        let mut draft = Draft::new(&three);
        let late = Request::ClearLosses { serial: two.losses.serial };
        assert_eq!(draft.order(1, &late), Err(Objection::FurtherLosses));
        assert!(draft.order(1, &Request::ClearLosses { serial: three.losses.serial }).is_ok());
        assert!(draft.finish(|_| false).losses.is_empty());
    }

    #[test]
    fn a_third_hosts_folder_is_not_replaced_before_a_repair() {
        let emptied = |ledger: &Ledger, name| Member {
            id: NodeId(100 + ledger.number),
            ..ledger.named(name).expect("it is listed").clone()
        };
        let waits = |ledger: &Ledger, name| Draft::new(ledger).must_keep_waiting(&emptied(ledger, name));
        let edit = |ledger: &Ledger, change: &dyn Fn(&mut Draft)| {
            let mut draft = Draft::new(ledger);
            change(&mut draft);
            ledger.apply(&draft.finish(|_| false))
        };
        // Hosts that are away may return, and one that is removed may have been drained.
        let start = Ledger::sample(9, 1).with(State::Out, [6, 7]);
        let start = edit(&start, &|it| it.order(1, &Request::Remove { nodes: vec![NodeId(8)] }).unwrap());
        let one = edit(&start, &|it| it.admit(emptied(&start, "n0")));
        assert!(!waits(&start, "n0") && !waits(&one, "n1"));
        let two = edit(&one, &|it| {
            it.admit(emptied(&one, "n1"));
            assert!(it.must_keep_waiting(&emptied(&start, "n2")), "two share an epoch");
        });
        assert!(waits(&two, "n2") && waits(&two, "n6") && !waits(&two, "n0"));
        assert!(!Draft::new(&two).must_keep_waiting(two.named("n2").unwrap()), "it has only restarted");
        let all_clear = Request::ClearLosses { serial: two.losses.serial };
        assert!(!waits(&edit(&two, &|it| it.order(2, &all_clear).unwrap()), "n2"));
    }

    #[test]
    fn folders_count_apart_from_a_change_of_hosts_until_the_all_clear() {
        let admit = |ledger: &Ledger, name: &str, change: &dyn Fn(&mut Member)| {
            let (mut draft, mut entry) = (Draft::new(ledger), ledger.named(name).unwrap().clone());
            change(&mut entry);
            (!draft.must_keep_waiting(&entry)).then(|| {
                draft.admit(entry);
                ledger.apply(&draft.finish(|_| false))
            })
        };
        let restart = |ledger: Ledger, (name, host): (&str, &str)| {
            let life = Life(100 + ledger.number);
            admit(&ledger, name, &|it| (it.life, it.host) = (life, host.into())).unwrap()
        };
        let admits_three = |ledger: &Ledger| {
            let empty =
                |ledger: Ledger, name| admit(&ledger, name, &|it| it.id = NodeId(100 + ledger.number));
            ["n0", "n1", "n2"].into_iter().try_fold(ledger.clone(), empty).is_some()
        };
        let restart_three =
            |ledger| [("n4", "h4"), ("n5", "h5"), ("n6", "h6")].into_iter().fold(ledger, restart);
        // The list of suspects is full, and the host that is left keeps a node.
        let moved =
            [("n3", "h1"), ("n1", "h0")].into_iter().fold(restart_three(Ledger::sample(9, 1)), restart);
        assert!(!admits_three(&moved));
        let mut draft = Draft::new(&moved);
        draft.order(1, &Request::ClearLosses { serial: moved.losses.serial }).unwrap();
        assert!(admits_three(&restart_three(moved.apply(&draft.finish(|_| false)))));
    }

    #[test]
    fn no_serial_that_a_peer_puts_in_an_epoch_overflows() {
        let sample = Ledger::sample(7, 1);
        let (mut delta, serial) = (Draft::new(&sample).finish(|_| false), u64::MAX);
        (delta.losses.serial, delta.losses.found) = (serial, true);
        let ledger = sample.apply(&delta);
        for request in [
            Request::ReportLoss,
            Request::ReportDamage { node: NodeId(1) },
            Request::AcceptLoss { lost: Vec::new() },
            Request::Remove { nodes: vec![NodeId(1)] },
            Request::ClearLosses { serial },
            Request::DismissLosses { serial },
        ] {
            let mut draft = Draft::new(&ledger);
            assert_eq!(draft.order(1, &request), Ok(()));
            assert_ne!(draft.finish(|_| false).losses.serial, serial, "{request:?}");
        }
    }

    #[test]
    fn a_drain_leaves_three_hosts_up_to_take_writes() {
        let drain = |hosts, node| {
            let ledger = Ledger::sample(hosts, 1).with(State::Down, [0]);
            Draft::new(&ledger).order(1, &Request::Drain { node: NodeId(node), on: true })
        };
        assert_eq!(drain(4, 1), Err(Objection::Needed { name: "n1".into() }));
        assert_eq!((drain(4, 0), drain(5, 1)), (Ok(()), Ok(())));
    }

    #[test]
    fn orders_keep_three_hosts_for_data() {
        let ledger = Ledger::sample(4, 1);
        let mut draft = Draft::new(&ledger);
        let everybody = Request::Remove { nodes: (0..4).map(NodeId).collect() };
        assert_eq!(draft.order(1, &everybody), Err(Objection::NobodyLeft));
        let drain = |node| Request::Drain { node: NodeId(node), on: true };
        assert_eq!(draft.order(1, &drain(9)), Err(Objection::NoSuchMember(NodeId(9))));
        assert!(draft.edits.is_empty() && draft.receipt.is_none());
        assert!(draft.order(1, &drain(0)).is_ok());
        assert_eq!(draft.order(1, &drain(1)), Err(Objection::Needed { name: "n1".into() }));
        assert!(draft.order(1, &Request::Remove { nodes: vec![NodeId(0)] }).is_ok());
        let next = ledger.apply(&draft.finish(|_| false));
        assert!(next.members.len() == 3 && next.is_removed(NodeId(0)) && !next.is_replaced(NodeId(0)));
    }
}
