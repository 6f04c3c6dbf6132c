//! Random faults. `MEMBERSHIP_SEEDS=0..1000` sets the seeds that each test runs.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kelpie_membership::Request;
use kelpie_sim_env::{Conditions, DriveImage};

use crate::cluster::{Cluster, needs_confirming, secs};
use crate::seats::check_seats;

fn seeds() -> Range<u64> {
    let Ok(range) = std::env::var("MEMBERSHIP_SEEDS") else { return 0..100 };
    let parsed = range.split_once("..").and_then(|(from, to)| Some(from.parse().ok()?..to.parse().ok()?));
    parsed.expect("MEMBERSHIP_SEEDS reads like 0..1000")
}

#[derive(Clone, Copy, PartialEq)]
enum Weather {
    /// Anybody may be silent, by any kind of partition. The victims are wiped, but not rolled back.
    Silence,
    /// The victims are rolled back too.
    Forgetting,
    /// Anybody may be silent or rolled back, which is more than agreement promises to withstand.
    BeyondBudget,
}

struct Storm {
    cluster: Cluster,
    weather: Weather,
    victims: Vec<usize>,
    copies: Vec<DriveImage>,
}

impl Storm {
    fn below(&self, bound: usize) -> usize {
        self.cluster.world.random().below(bound as u64) as usize
    }

    fn anybody(&self) -> usize {
        self.below(self.cluster.hosts.len())
    }

    fn victim(&self) -> usize {
        self.victims[self.below(self.victims.len())]
    }

    fn may_forget(&self) -> usize {
        if self.weather == Weather::BeyondBudget { self.anybody() } else { self.victim() }
    }

    /// Keeps epochs coming, so that faults land in the middle of rounds.
    fn give_an_order(&self) {
        let (index, rate) = (self.anybody(), self.below(1000) as u64);
        if let (Some(process), Some(Ok(()))) =
            (self.cluster.machine(index).process(), self.cluster.outcome(index))
        {
            let membership = self.cluster.membership(index);
            drop(process.spawn(async move { membership.request(Request::ScrubRate(Some(rate))).await }));
        }
    }

    fn partition(&self) {
        let (cluster, count) = (&self.cluster, self.cluster.hosts.len());
        // Nodes on side 2 are bridges, which reach both of the others.
        let (kinds, one_way) = (2 + self.below(2), self.below(3) == 0);
        let mut sides: Vec<_> = (0..count).map(|_| self.below(kinds)).collect();
        if self.weather == Weather::Forgetting && self.below(2) == 0 {
            let victims = self.below(2);
            sides =
                (0..count).map(|it| if self.victims.contains(&it) { victims } else { 1 - victims }).collect();
        }
        for (from, to) in (0..count).flat_map(|from| (0..count).map(move |to| (from, to))) {
            if (sides[from], sides[to]) == (0, 1) || (!one_way && (sides[from], sides[to]) == (1, 0)) {
                cluster.world.cut_one_way(cluster.machine(from), cluster.machine(to));
            }
        }
    }

    fn strike(&mut self) {
        let (anybody, victim, forgetful) = (self.anybody(), self.victim(), self.may_forget());
        match self.below(13) {
            0 => self.cluster.machine(anybody).power_cut(),
            1 => self.cluster.machine(anybody).process().iter().for_each(|process| process.pause()),
            2 => self.revive(),
            3 | 4 => self.cluster.start(anybody),
            5 => {
                self.cluster.hosts.iter().for_each(|host| host.machine.power_cut());
                self.cluster.start_all();
            }
            6 if self.weather != Weather::BeyondBudget => {
                self.cluster.machine(victim).kill();
                self.cluster.machine(victim).drive().wipe();
                self.cluster.start(victim);
            }
            6..=8 if self.weather != Weather::Silence => {
                // Without a reboot, the run directory gives the rollback away.
                let machine = self.cluster.machine(forgetful);
                if self.below(4) > 0 {
                    machine.reboot()
                } else {
                    machine.kill()
                }
                machine.drive().restore(&self.copies[forgetful]);
                self.cluster.start(forgetful);
            }
            9 => self.copies[forgetful] = self.cluster.machine(forgetful).drive().copy(),
            10 => self.partition(),
            11 => self.cluster.world.heal(),
            _ => self.cluster.machine(anybody).set_drift(self.below(100_000) as i64 - 50_000),
        }
    }

    /// With an operator, who confirms the voters when they rightly ask for it.
    fn try_to_settle(&mut self, limit: Duration) {
        let cluster = &mut self.cluster;
        let began = cluster.world.elapsed();
        for tick in 1.. {
            let is_settled = !cluster.restart_as_new() && cluster.is_settled();
            if is_settled || cluster.world.elapsed() - began >= limit {
                break;
            }
            let has_joined = |&index: &usize| cluster.outcome(index) == Some(Ok(()));
            let joined = Vec::from_iter(cluster.running().into_iter().filter(has_joined));
            // The status of a node that is contested says to ask at the other.
            let via = joined.into_iter().min_by_key(|&index| disputes_another(cluster, index));
            // Nor does the operator speak for a host that is about to be heard. The wait must end without that.
            let is_due = tick % 40 == 0 && !cluster.running().into_iter().any(|it| cluster.awaits_hosts(it));
            if let Some(via) = via.filter(|_| is_due) {
                let is_contested =
                    |index: usize| has_joined(&index) && cluster.membership(index).is_contested();
                let is_beyond_budget = self.weather == Weather::BeyondBudget;
                let is_split = is_beyond_budget && cluster.running().into_iter().any(is_contested);
                let (membership, process) = (cluster.membership(via), cluster.machine(via).process());
                let folders = cluster.folders();
                drop(process.expect("it runs").spawn(async move {
                    let awaited = membership.awaited_voters().await?;
                    // Within two losses, five voters must do without this word.
                    let may_be_needed = is_beyond_budget || membership.views().borrow().voters.len() < 5;
                    if may_be_needed && !awaited.behind.is_empty() {
                        return membership.confirm_history().await.ok();
                    }
                    let incarnations = awaited.unconfirmed?;
                    let is_needed = needs_confirming(&membership.views().borrow(), &incarnations, &folders);
                    assert!(is_needed || is_split, "a needless wait");
                    membership.request(Request::ConfirmVoters { incarnations }).await.ok()
                }));
            }
            cluster.run_for(Duration::from_millis(50));
        }
    }

    /// Keeps the era that most hosts have, and gives up the other hosts, which then join on empty folders.
    fn keep_one_era(&mut self, seed: u64) {
        let cluster = &mut self.cluster;
        let eras = Vec::from_iter((0..cluster.hosts.len()).map(|index| cluster.stored_era(index)));
        let has_joined = |&index: &usize| cluster.outcome(index) == Some(Ok(()));
        let support = |&index: &usize| eras.iter().filter(|&&era| era == eras[index]).count();
        let joined = cluster.running().into_iter().filter(has_joined);
        let via = joined.max_by_key(|it| (support(it), cluster.view(*it).number)).expect("some node runs");
        let is_stray = |index: &usize| eras[*index] != eras[via] || !has_joined(index);
        let strays = Vec::from_iter((0..cluster.hosts.len()).filter(is_stray));
        strays.iter().for_each(|&index| cluster.machine(index).kill());
        cluster.run_for(secs(10));

        let kept = Vec::from_iter(cluster.running().into_iter().map(|index| cluster.id(index)));
        let lost = cluster.view(via).members.iter().map(|it| it.id).filter(|it| !kept.contains(it)).collect();
        let outcome = cluster.request(via, Request::AcceptLoss { lost });
        assert_eq!(outcome, Ok(()), "seed {seed}: {:?}", cluster.problems());
        cluster.history.borrow_mut().epochs.clear();
        for index in strays {
            cluster.machine(index).drive().wipe();
            cluster.start(index);
        }
    }

    fn revive(&mut self) {
        for index in 0..self.cluster.hosts.len() {
            match self.cluster.machine(index).process() {
                Some(process) => process.resume(),
                None => self.cluster.start(index),
            }
        }
    }
}

fn disputes_another(cluster: &Cluster, index: usize) -> bool {
    cluster.membership(index).problems().iter().any(|problem| problem.contains("confirm-history` there"))
}

/// Three that are rolled back to before an era are no different from a cluster that meets the folders of its drill.
fn is_split_between_eras(cluster: &Cluster) -> bool {
    let eras: BTreeSet<_> = (0..cluster.hosts.len()).filter_map(|index| cluster.stored_era(index)).collect();
    eras.len() > 1
}

fn weather_out(seed: u64, weather: Weather) {
    let count = [3, 4, 5, 5, 6, 7, 12][seed as usize % 7];
    let mut cluster = Cluster::formed(seed, count);
    cluster.forks_allowed = weather == Weather::BeyondBudget;
    let addresses: Vec<_> = cluster.hosts.iter().map(|host| host.machine.address()).collect();
    for host in &mut cluster.hosts {
        (host.config.bootstrap, host.config.join) = (false, addresses.clone());
        host.config.repair_after = secs(10);
        host.machine
            .drive()
            .set_latency(Duration::ZERO..=Duration::from_millis([1, 20, 200][seed as usize % 3]));
    }
    let mut storm = Storm { cluster, weather, victims: Vec::new(), copies: Vec::new() };
    for _ in 0..3 {
        storm.cluster.record_repair();
        storm.copies = storm.cluster.hosts.iter().map(|host| host.machine.drive().copy()).collect();
        storm.victims = storm.cluster.voters()[..2].to_vec();
        storm.cluster.world.set_conditions(Conditions::faulty([0.0, 0.01, 0.05][storm.below(3)]));
        for _ in 0..40 {
            storm.give_an_order();
            let longest = [20, 20, 200, 200, 2000, 2000, 6000, 6000, 30_000][storm.below(9)];
            let spell = Duration::from_millis(storm.below(longest) as u64);
            storm.cluster.run_for(spell);
            storm.cluster.restart_as_new();
            storm.strike();
        }
        storm.cluster.world.heal();
        storm.revive();
        storm.try_to_settle(secs(45));
        if weather == Weather::BeyondBudget && is_split_between_eras(&storm.cluster) {
            storm.keep_one_era(seed);
            storm.try_to_settle(secs(45));
        }
        storm.cluster.settle(Duration::ZERO);
        storm.cluster.until(secs(5), |cluster| cluster.is_settled() && cluster.problems().is_empty());
        if weather == Weather::BeyondBudget {
            storm.cluster.forget_undone_epochs();
        }
        assert_eq!(storm.cluster.newest().members.len(), count, "seed {seed}");
        assert_eq!(check_seats(&storm.cluster), Ok(()), "seed {seed}");
    }
}

#[test]
fn no_amount_of_silence_gives_two_epochs_one_number() {
    seeds().for_each(|seed| weather_out(seed, Weather::Silence));
}

#[test]
fn two_voters_may_forget_anything() {
    seeds().for_each(|seed| weather_out(seed, Weather::Forgetting));
}

#[test]
fn the_cluster_converges_even_if_everybody_forgets() {
    seeds().for_each(|seed| weather_out(seed, Weather::BeyondBudget));
}

/// Each of these ended with half of the voters, or more, having lost or rolled back their folders.
#[test]
fn seeds_that_once_halted_agreement() {
    [359, 409, 555, 1837, 12056, 12427, 13002, 20574]
        .into_iter()
        .for_each(|seed| weather_out(seed, Weather::Silence));
    [584, 674].into_iter().for_each(|seed| weather_out(seed, Weather::Forgetting));
}

/// A node stayed down for four seconds, since the first three voters were all in rounds of a past epoch.
#[test]
fn a_seed_that_once_was_slow_to_mark_a_node_up() {
    weather_out(14660, Weather::Silence);
}

/// A voter that had missed a node's return put it out early, going by its fall before that.
#[test]
fn a_seed_that_once_put_a_node_out_early() {
    weather_out(453, Weather::BeyondBudget);
}
