//! Whether a cluster had the right to be down to three voters, judged by what was really done to it.
//!
//! Losing two of three voters halts agreement, and `docs/promises.md` allows that. It would be an easy
//! excuse for a cluster that gave up seats for no reason, or was slow to fill them again.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kelpie_epoch::{State, View};
use kelpie_types::{Life, NodeId};

use crate::cluster::{Cluster, Seen, secs};

/// How many voters `docs/epochs.md` has at most, and at least once there is more than one.
const SEATS: usize = 5;
const SEATS_LEAST: usize = 3;
/// What `docs/epochs.md` gives a node that answers to get itself marked up.
const FAIR_CHANCE: Duration = secs(5);
/// What it has a weak election wait for silent voters.
const WEAK_WAIT: Duration = secs(8);
/// How long after a fault ends its victim may still be marked down for it: missed pings, a roll call, a round.
const VERDICT_LAG: Duration = secs(5);
/// The fastest clock in a storm gains one part in this many.
const DRIFT_PARTS: u32 = 20;

/// Links that lose everything, each as the hosts that it leads from and to.
pub type Cuts = BTreeSet<(usize, usize)>;

/// The time between one fault and the next.
struct Spell {
    from: Duration,
    to: Duration,
    /// Who ran on each host, if anybody did.
    running: Vec<Option<(NodeId, Life)>>,
    cuts: Cuts,
    /// The newest epoch at its end.
    view: Rc<View>,
}

/// What a host had for getting a seat. It starts afresh when the host or one of the voters restarts.
struct Chance {
    host: (NodeId, Life),
    voters: BTreeSet<(NodeId, Life)>,
    needs: Duration,
}

impl Spell {
    fn are_linked(&self, one: usize, other: usize) -> bool {
        !self.cuts.contains(&(one, other)) && !self.cuts.contains(&(other, one))
    }

    fn is_troubled(&self, host: usize) -> bool {
        self.running[host].is_none() || self.cuts.iter().any(|&(from, to)| from == host || to == host)
    }

    /// A host has a chance while it runs, and is linked to a majority of the voters that are linked to each other.
    fn chance(&self, host: usize) -> Option<Chance> {
        let mut reached: Vec<usize> = Vec::new();
        for (index, node) in self.running.iter().enumerate() {
            let votes = node.is_some_and(|(id, _)| self.view.voters.contains(&id));
            if votes && reached.iter().chain([&host]).all(|&other| self.are_linked(index, other)) {
                reached.push(index);
            }
        }
        let voters: BTreeSet<_> = reached.iter().filter_map(|&index| self.running[index]).collect();
        let is_seated =
            |(id, life): &&(NodeId, Life)| self.view.member(*id).is_some_and(|it| it.life == *life);
        let seats = self.view.voters.len();
        let is_prompt = voters.len() == seats || voters.iter().filter(is_seated).count() > seats / 2;
        let needs = if is_prompt { FAIR_CHANCE } else { FAIR_CHANCE + WEAK_WAIT };
        let host = self.running[host]?;
        (voters.len() > seats / 2).then_some(Chance { host, voters, needs })
    }
}

#[derive(Default)]
pub struct Witness {
    spells: Vec<Spell>,
}

impl Witness {
    /// Lets time pass with these cuts in place, and notes who ran.
    pub fn watch(&mut self, cluster: &Cluster, cuts: &Cuts, duration: Duration) {
        let from = cluster.world.elapsed();
        cluster.run_for(duration);
        let mut running = vec![None; cluster.hosts.len()];
        cluster.running().into_iter().for_each(|index| running[index] = cluster.incarnation(index));
        let to = cluster.world.elapsed();
        self.spells.push(Spell { from, to, running, cuts: cuts.clone(), view: cluster.newest() });
    }

    /// Says what is wrong, unless each host without a seat in `last` could not have had one.
    pub fn excuse_empty_seats(&self, cluster: &Cluster, last: &View) -> Result<(), String> {
        let history = cluster.history.borrow();
        let epochs: Vec<_> = history.epochs.values().filter(|seen| seen.view.number <= last.number).collect();
        for (index, host) in cluster.hosts.iter().enumerate() {
            let name = &host.config.name;
            if last.voters.iter().any(|&voter| last.name_of(voter) == *name) {
                continue;
            }
            let fell = fall(&epochs, name, host.config.repair_after)?;
            self.excuse_absence(index, fell).map_err(|why| format!("{name} {why}"))?;
        }
        Ok(())
    }

    /// The host must have been in trouble when it was marked down, and have had no fair chance since.
    fn excuse_absence(&self, host: usize, fell: Duration) -> Result<(), String> {
        let mut before =
            self.spells.iter().filter(|spell| spell.to + VERDICT_LAG > fell && spell.from < fell);
        if !before.any(|spell| spell.is_troubled(host)) {
            return Err(format!("was marked down at {fell:?} with nothing wrong"));
        }
        let mut open: Option<(Chance, Duration)> = None;
        for spell in self.spells.iter().filter(|spell| spell.to > fell) {
            open = spell.chance(host).map(|now| match open.take() {
                Some((earlier, since))
                    if earlier.host == now.host && earlier.voters.is_subset(&now.voters) =>
                {
                    (now, since)
                }
                _ => (now, spell.from.max(fell)),
            });
            if let Some((chance, since)) = &open
                && spell.to - *since >= chance.needs
            {
                return Err(format!("could have had a seat from {since:?} to {:?}", spell.to));
            }
        }
        Ok(())
    }
}

/// Holds every epoch so far to the rules for seats, whether or not breaking one has led to a halt.
pub fn check_seats(cluster: &Cluster) -> Result<(), String> {
    let history = cluster.history.borrow();
    let epochs: Vec<_> = history.epochs.values().collect();
    for Seen { view, .. } in &epochs {
        let up = view.members.iter().filter(|member| member.state == State::Up).count();
        if up >= SEATS_LEAST && view.voters.len() < up.min(SEATS) {
            return Err(format!("epoch {} has {up} up and {} voters", view.number, view.voters.len()));
        }
    }
    // After a fork, an epoch need not follow from the one that was noted before it.
    if !history.forks.is_empty() {
        return Ok(());
    }
    for (index, pair) in epochs.windows(2).enumerate() {
        let (before, after) = (&pair[0].view, &pair[1].view);
        // An operator's `accept-loss` skips numbers, and waits for nobody.
        if after.number != before.number + 1 {
            continue;
        }
        let is_out = |view: &View, node| view.member(node).is_some_and(|it| it.state == State::Out);
        let vacated = before.voters.iter().filter(|&&voter| is_out(after, voter)).count();
        if after.voters.len() + vacated < before.voters.len() {
            return Err(format!("epoch {} gave up the seat of a voter that isn't out", after.number));
        }
        for gone in after.members.iter().filter(|it| is_out(after, it.id) && !is_out(before, it.id)) {
            let host =
                cluster.hosts.iter().find(|host| host.config.name == gone.name).expect("it has a host");
            fall(&epochs[..index + 2], &gone.name, host.config.repair_after)?;
        }
    }
    Ok(())
}

/// When a node that has no seat in the last of `epochs` was last marked down. It must not have been up since,
/// and if its seat was left empty, it must have been out, after the whole wait.
fn fall(epochs: &[&Seen], name: &str, repair_after: Duration) -> Result<Duration, String> {
    let member = |seen: &Seen| seen.view.members.iter().find(|member| member.name == name).cloned();
    let state = |seen: &Seen| member(seen).map(|member| member.state);
    let sits = |seen: &Seen| member(seen).is_some_and(|member| seen.view.voters.contains(&member.id));
    let last_up = epochs.iter().rposition(|seen| state(seen) == Some(State::Up));
    let since = &epochs[last_up.ok_or(format!("{name} was never up"))?..];
    let fell = since.get(1).ok_or(format!("{name} is up and has no seat"))?.first;
    for pair in since.windows(2) {
        let (before, after) = (pair[0], pair[1]);
        let is_out = state(after) == Some(State::Out);
        if is_out && after.first - fell < repair_after - repair_after / DRIFT_PARTS {
            return Err(format!("{name} was out after only {:?}", after.first - fell));
        }
        let has_shrunk = after.view.voters.len() < before.view.voters.len();
        if has_shrunk && sits(before) && !sits(after) && !is_out {
            return Err(format!("{name} lost its seat in epoch {} without being out", after.view.number));
        }
    }
    Ok(fell)
}

/// Two of five hosts are cut off until they are out, and the witness is told of the cuts for `admitted` of that time.
fn verdict_on_isolation(admitted: Duration) -> Result<(), String> {
    let (cluster, mut witness) = (Cluster::formed(1, 5), Witness::default());
    [3, 4].into_iter().for_each(|index| cluster.machine(index).set_isolated(true));
    let cuts = (0..5).flat_map(|other| [(3, other), (4, other)]).collect();
    if !admitted.is_zero() {
        witness.watch(&cluster, &cuts, admitted);
    }
    witness.watch(&cluster, &Cuts::new(), secs(70) - admitted);
    assert_eq!(cluster.voters().len(), 3);
    witness.excuse_empty_seats(&cluster, &cluster.newest())
}

#[test]
fn empty_seats_are_excused_only_while_their_hosts_are_not_to_be_had() {
    assert_eq!(verdict_on_isolation(secs(70)), Ok(()));
    assert_eq!(verdict_on_isolation(secs(66)), Ok(()));
    assert!(verdict_on_isolation(secs(64)).is_err_and(|why| why.contains("could have had a seat")));
    assert!(verdict_on_isolation(Duration::ZERO).is_err_and(|why| why.contains("with nothing wrong")));
}
