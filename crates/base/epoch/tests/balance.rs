//! The balancer, on made-up clusters whose data is where their epoch says.

#[expect(dead_code, reason = "the other tests use the rest")]
mod common;

use common::{epoch, loads};
use kelpie_epoch::{Balancer, Epoch, Nodes, State, Usage, View, initial_weight};
use kelpie_types::{NodeId, Partition};

const GIB: u64 = 1 << 30;

struct Fleet {
    epoch: Epoch,
    capacities: Vec<u64>,
    /// The first this many partitions have `bytes_each`, and the others nothing.
    partitions: u32,
    bytes_each: u64,
    /// One of them, and how much more it has.
    heavy: (usize, u64),
    balancer: Balancer,
    /// How often the last plan was polled. It yields after each fixed amount of work.
    polls: u32,
}

impl Fleet {
    /// Hosts of these sizes in GiB, `percent` full in all.
    fn new(sizes: &[u64], racks: u64, percent: u64) -> Self {
        let capacities: Vec<_> = sizes.iter().map(|size| size * GIB).collect();
        let mut epoch = epoch(sizes.len() as u64, racks);
        epoch
            .members
            .iter_mut()
            .zip(&capacities)
            .for_each(|(it, &size)| it.auto_weight = initial_weight(size));
        let data = capacities.iter().sum::<u64>() / 100 * percent / 3;
        let partitions = (data >> 22).clamp(1, Partition::COUNT.into()) as u32;
        Self {
            epoch,
            capacities,
            partitions,
            bytes_each: data / u64::from(partitions),
            heavy: (0, 0),
            balancer: Balancer::default(),
            polls: 0,
        }
    }

    fn layout(&self) -> Vec<Nodes> {
        let view = View::new(self.epoch.clone());
        (0..self.partitions).map(|partition| view.homes(Partition(partition))).collect()
    }

    fn usages(&self) -> Vec<Usage> {
        let layout = self.layout();
        let loads = loads(&layout, self.capacities.len() as u64);
        let usage = |(&load, &capacity)| Usage { used: load as u64 * self.bytes_each, capacity };
        let mut usages: Vec<_> = loads.iter().zip(&self.capacities).map(usage).collect();
        layout[self.heavy.0].iter().for_each(|home| usages[home.0 as usize].used += self.heavy.1);
        usages
    }

    /// The points of fullness between the fullest and the emptiest of the chosen hosts.
    fn spread(&self, is_chosen: impl Fn(usize) -> bool) -> f64 {
        let usages = self.usages().into_iter().enumerate().filter(|&(host, _)| is_chosen(host));
        let points: Vec<_> = usages.map(|(_, usage)| 100.0 * usage.fullness()).collect();
        points.iter().copied().fold(0.0, f64::max) - points.iter().copied().fold(f64::MAX, f64::min)
    }

    /// Says whether any weight changed.
    fn reweigh(&mut self, is_settled: bool) -> bool {
        let usages = (0..).map(NodeId).zip(self.usages());
        let usages = usages.filter(|&(node, _)| self.epoch.is_up(node)).collect();
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let view = View::new(self.epoch.clone());
        let mut planning = std::pin::pin!(self.balancer.plan(&view, &usages, is_settled));
        self.polls = 0;
        let plan = runtime.block_on(std::future::poll_fn(|context| {
            self.polls += 1;
            planning.as_mut().poll(context)
        }));
        plan.iter().for_each(|&(node, weight)| self.epoch.members[node.0 as usize].auto_weight = weight);
        !plan.is_empty()
    }

    /// Reweighs until nothing changes. Gives how often, and the copies made over the least that could have this effect.
    fn balance(&mut self) -> (usize, f64) {
        let (first, spread) = (self.layout(), self.spread(|_| true));
        let (mut last, mut rounds, mut made) = (first.clone(), 0, 0);
        while self.reweigh(true) {
            let before = std::mem::replace(&mut last, self.layout());
            let pairs = before.iter().zip(&last);
            made += pairs.map(|(old, new)| new.iter().filter(|it| !old.contains(it)).count()).sum::<usize>();
            rounds += 1;
            assert!(rounds < 10, "the weights flap");
        }
        let hosts = self.capacities.len() as u64;
        let gains = loads(&last, hosts).into_iter().zip(loads(&first, hosts));
        let least: usize = gains.map(|(new, old)| new.saturating_sub(old)).sum();
        let (moved, overhead) =
            (made as f64 / (0.03 * first.len() as f64), made as f64 / least.max(1) as f64);
        let after = self.spread(|_| true);
        println!(
            "{hosts} hosts: {spread:.1} to {after:.1} points, {rounds} rounds, {moved:.1}% moved, {overhead:.2}"
        );
        (rounds, overhead)
    }
}

#[test]
fn unequal_hosts_end_equally_full_after_one_change_of_weights() {
    let mixed = |hosts: usize| {
        (0..hosts).map(|host| [8_000, 12_000, 20_000, 20_000, 30_000, 8_000, 16_000][host % 7])
    };
    let fleets = [
        (vec![100, 100, 100, 200, 200], 1),
        (vec![100, 100, 200, 200, 300, 400], 1),
        (vec![100, 200, 150, 300, 200, 250], 3),
        (mixed(24).collect(), 5),
        (mixed(600).collect(), 30),
        (vec![20_000; 600], 30),
    ];
    for (sizes, racks) in fleets {
        let mut fleet = Fleet::new(&sizes, racks, 75);
        let (rounds, overhead) = fleet.balance();
        assert!(fleet.spread(|_| true) <= 5.0 && rounds <= 1 && overhead <= 1.5, "{sizes:?}");
    }
}

#[test]
fn hosts_of_a_few_hundred_objects_end_equally_full_too() {
    for hosts in 4..12 {
        let mut fleet = Fleet::new(&(0..hosts).map(|host| 2 + host % 2).collect::<Vec<_>>(), 1, 70);
        fleet.balance();
        assert!(fleet.spread(|_| true) <= 5.0, "{hosts} hosts");
    }
}

#[test]
fn a_host_or_rack_too_large_to_fill_leaves_the_rest_even_and_the_weights_at_rest() {
    let mut fleet = Fleet::new(&[2000, 100, 100, 200, 300], 1, 25);
    fleet.balance();
    assert!(fleet.spread(|host| host > 0) <= 5.0);

    let mut fleet = Fleet::new(&[400, 100, 100, 800, 200, 100, 100, 100, 200, 300], 4, 45);
    fleet.capacities[4] *= 10;
    fleet.balance();
    assert!(
        fleet.spread(|host| host % 4 == 0) <= 5.0
            && fleet.spread(|host| host % 4 == 1 || host % 4 == 2) <= 5.0
    );
}

#[test]
fn nothing_moves_for_a_small_difference_or_during_repair_unless_a_host_is_nearly_full() {
    assert!(!Fleet::new(&[100, 100, 100, 200, 200], 1, 5).reweigh(true));
    let mut fleet = Fleet::new(&[100; 6], 1, 60);
    fleet.epoch.members[5].state = State::Down;
    fleet.capacities[0] = 80 * GIB;
    assert!(!fleet.reweigh(false));
    fleet.capacities[0] = 65 * GIB;
    assert!(fleet.reweigh(false) && !fleet.reweigh(false));
    assert!(fleet.spread(|host| host < 5) <= 5.0);
    assert_eq!(fleet.epoch.members[5].auto_weight, initial_weight(100 * GIB));
}

/// Bug 962.
#[test]
fn weights_are_seldom_fitted_to_targets_that_none_can_meet_until_the_epoch_changes() {
    let mut fleet = Fleet::new(&[1000, 1000, 1, 1, 1], 2, 50);
    fleet.balance();
    let polls_of_a_fit = fleet.polls;
    let mut fits_in = |epoch, looks| {
        fleet.epoch.number += epoch;
        let mut is_fitted = || {
            assert!(!fleet.reweigh(true));
            fleet.polls > polls_of_a_fit / 2
        };
        (0..looks).filter(|_| is_fitted()).count()
    };
    assert_eq!(fits_in(0, 15), 15);
    assert_eq!(fits_in(0, 20), 1);
    assert_eq!(fits_in(1, 1), 1);
}

#[test]
fn the_weights_rest_although_one_slot_has_many_versions() {
    for partition in 0..12 {
        let mut fleet = Fleet { heavy: (partition, 128 << 20), ..Fleet::new(&[1; 5], 1, 20) };
        assert!((0..12).any(|_| !fleet.reweigh(true)), "partition {partition} is moved to and fro");
    }
}
