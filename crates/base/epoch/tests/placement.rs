//! What placement promises, at full size where size matters.

mod common;

use std::collections::BTreeSet;
use std::rc::Rc;

use common::{epoch, fullest, loads, movement};
use kelpie_epoch::{Epoch, Nodes, State, View};
use kelpie_types::{DiskId, DiskLayout, NodeId, Partition};

fn layout(epoch: Epoch) -> Vec<Nodes> {
    let view = View::new(epoch);
    (0..Partition::COUNT).map(|partition| view.homes(Partition(partition))).collect()
}

fn some_partitions() -> impl Iterator<Item = Partition> {
    (0..2000).map(Partition)
}

fn distinct(nodes: &Nodes, label: impl Fn(u64) -> u64) -> usize {
    nodes.iter().map(|node| label(node.0)).collect::<BTreeSet<_>>().len()
}

#[test]
fn six_hundred_hosts_fill_evenly_across_racks_and_move_little() {
    let before = layout(epoch(600, 30));
    assert!(fullest(&loads(&before, 600)) <= 1.1);
    assert!(before.iter().all(|homes| distinct(homes, |node| node % 30) == 3));
    assert!(movement(&before, &layout(epoch(601, 30)), NodeId(600)) <= 1.1);
    assert!(movement(&before, &layout(epoch(599, 30)), NodeId(599)) <= 1.1);
}

#[test]
fn a_lost_hosts_rack_mates_inherit_no_more_of_its_data_than_other_hosts() {
    for (hosts, racks) in [(12, 4), (24, 6), (120, 12)] {
        let before = layout(epoch(hosts, racks));
        let mut epoch = epoch(hosts, racks);
        epoch.members[0].state = State::Out;
        let after = layout(epoch.clone());
        assert_eq!(movement(&before, &after, NodeId(0)), 1.0);
        let (old, new) = (loads(&before, hosts), loads(&after, hosts));
        let inherited: Vec<_> = old.iter().zip(new).skip(1).map(|(old, new)| new - old).collect();
        let rack_mates: Vec<_> = inherited.iter().skip(racks as usize - 1).step_by(racks as usize).collect();
        let each = rack_mates.iter().copied().sum::<usize>() as f64 / rack_mates.len() as f64;
        let over_mean = each * inherited.len() as f64 / old[0] as f64;
        assert!((0.9..1.1).contains(&over_mean), "{over_mean} among {hosts}");

        // Stand-ins are the homes to be, and a second failure leaves the first one's heirs in place.
        epoch.members[1].state = State::Down;
        let second_down = View::new(epoch.clone());
        (epoch.members[0].state, epoch.members[1].state) = (State::Down, State::Up);
        let down = View::new(epoch);
        for (partition, homes) in some_partitions().zip(&after) {
            assert_eq!(&down.holders(partition), homes);
            assert!(homes.iter().all(|home| home.0 == 1 || second_down.holders(partition).contains(home)));
        }
    }
}

#[test]
fn the_keepers_near_gateways_include_them_span_racks_and_share_the_work() {
    let near =
        |view: Rc<View>| (0..600).map(|node| view.keepers_near(NodeId(node)).unwrap()).collect::<Vec<_>>();
    let (before, after) = (near(View::new(epoch(600, 30))), near(View::new(epoch(601, 30))));
    assert!(before.iter().zip(0..).all(|(keepers, gateway)| keepers[0] == NodeId(gateway)));
    assert!(before.iter().all(|keepers| distinct(keepers, |node| node % 30) == 5));
    // With four keepers drawn at random, one node in nine would serve more than 7 gateways.
    let crowded = loads(&before, 600).into_iter().filter(|&gateways| gateways > 7).count();
    assert!(crowded <= 6, "{crowded} nodes keep the logs of more than 7 gateways, where 5 is their share");
    for (nodes, racks) in [(600, 30), (100, 10), (60, 6), (60, 3)] {
        let view = View::new(epoch(nodes, racks));
        let sets: Vec<_> = view.members.iter().map(|member| view.keepers_near(member.id).unwrap()).collect();
        let busiest = loads(&sets, nodes).into_iter().max().unwrap();
        assert!(busiest < 10, "one of {nodes} nodes in {racks} racks keeps the logs of {busiest} gateways");
    }
    assert!(before.iter().zip(&after).filter(|(before, after)| before != after).count() <= 7);
}

#[test]
fn a_node_of_twice_the_weight_takes_about_twice_as_much() {
    let mut epoch = epoch(100, 1);
    epoch.members[..50].iter_mut().for_each(|member| member.weight = 2);
    let loads = loads(&layout(epoch), 100);
    let ratio = loads[..50].iter().sum::<usize>() as f64 / loads[50..].iter().sum::<usize>() as f64;
    assert!((1.9..2.1).contains(&ratio), "{ratio}");
}

#[test]
fn copies_never_share_a_host_and_use_every_rack_there_is() {
    let mut epoch = epoch(8, 2);
    epoch.members.iter_mut().for_each(|member| member.host = format!("h{}", member.id.0 % 4));
    let view = View::new(epoch);
    for partition in some_partitions() {
        let (homes, keepers) = (view.homes(partition), view.keepers(partition));
        assert_eq!((distinct(&homes, |node| node % 4), distinct(&homes, |node| node % 2)), (3, 2));
        assert_eq!((keepers.len(), distinct(&keepers, |node| node % 4)), (4, 4));
    }
}

#[test]
fn an_empty_folder_under_an_old_name_takes_the_old_place() {
    let mut replaced = epoch(10, 3);
    replaced.members[9].id = NodeId(99);
    let (before, after) = (View::new(epoch(10, 3)), View::new(replaced));
    let names =
        |view: &View, partition| view.homes(partition).iter().map(|&id| view.name_of(id)).collect::<Vec<_>>();
    assert!(some_partitions().all(|partition| names(&before, partition) == names(&after, partition)));
}

#[test]
fn a_node_that_is_down_keeps_its_place_and_one_that_is_out_or_draining_loses_it() {
    let healthy = View::new(epoch(9, 1));
    let mut epoch = epoch(9, 1);
    epoch.members[0].state = State::Down;
    let down = View::new(epoch.clone());
    epoch.members[0].state = State::Out;
    epoch.members[1].draining = true;
    let gone = View::new(epoch);
    for partition in some_partitions() {
        let (homes, holders) = (healthy.homes(partition), down.holders(partition));
        assert_eq!((&down.homes(partition), down.keepers(partition)), (&homes, healthy.keepers(partition)));
        assert!(holders.len() == 3 && !holders.contains(&NodeId(0)));
        assert!(homes.iter().all(|node| node.0 == 0 || holders.contains(node)));
        assert!(gone.keepers(partition).iter().all(|node| node.0 > 1));
    }
}

#[test]
fn two_keepers_that_are_down_give_up_their_seats_as_far_as_others_can_take_them() {
    for (hosts, up) in [(5, 3), (6, 4), (7, 5)] {
        let mut epoch = epoch(hosts, 1);
        let usual = View::new(epoch.clone()).keepers(Partition(0));
        usual[..2].iter().for_each(|node| epoch.members[node.0 as usize].state = State::Down);
        let view = View::new(epoch);
        let keepers = view.keepers(Partition(0));
        assert_eq!((keepers.len(), keepers.iter().filter(|&&node| view.is_up(node)).count()), (5, up));
    }
}

#[test]
fn a_rack_is_called_critical_exactly_when_some_log_has_under_three_keepers_outside_it() {
    for sizes in (0..4usize.pow(4)).map(|code| [0, 2, 4, 6].map(|shift| code >> shift & 3)) {
        let racks: Vec<_> = (0..4).flat_map(|rack| vec![format!("r{rack}"); sizes[rack]]).collect();
        let mut epoch = epoch(racks.len() as u64, 1);
        epoch.members.iter_mut().zip(&racks).for_each(|(member, rack)| member.rack = rack.clone());
        let outside =
            |keepers: Nodes, rack: &String| keepers.iter().filter(|it| racks[it.0 as usize] != *rack).count();
        epoch.voters = View::new(epoch.clone()).keepers(Partition(0)).into_vec();
        let view = View::new(epoch);
        let is_critical =
            |rack: &&String| (0..200).any(|log| outside(view.keepers(Partition(log)), rack) < 3);
        let critical: BTreeSet<_> = racks.iter().filter(is_critical).map(String::as_str).collect();
        assert!(view.critical_racks().iter().map(|(rack, _)| rack).eq(&critical), "{sizes:?}");
    }
}

fn stripes(view: &View, disk: u64) -> Vec<Nodes> {
    let disk = DiskId((disk << 8) | DiskLayout::Striped.id_bits());
    disk.partitions(100 << 30).unwrap().map(|partition| view.homes(partition)).collect()
}

/// Stored data is found by these.
#[test]
fn the_homes_of_stripes_never_change() {
    let homes = stripes(&View::new(epoch(600, 30)), 1);
    assert_eq!(
        [0, 1, 31].map(|stripe| Vec::from_iter(homes[stripe].iter().map(|it| it.0))),
        [[415, 239, 525], [76, 251, 387], [352, 419, 408]]
    );
}

#[test]
fn a_span_is_on_different_hosts_among_many_and_more_even_than_by_chance_among_few() {
    let [many, few] = [epoch(600, 30), epoch(6, 1)].map(View::new);
    assert!((1..50).all(|disk| loads(&stripes(&many, disk), 600).into_iter().max() == Some(1)));
    // With a hash for each stripe, it is 1.21.
    let mean = (1..=200).map(|disk| fullest(&loads(&stripes(&few, disk), 6))).sum::<f64>() / 200.0;
    assert!(mean < 1.16, "{mean}");
    let together = Vec::from_iter((1..=2000).flat_map(|disk| stripes(&few, disk)));
    assert!(fullest(&loads(&together, 6)) < 1.01);
}

/// Write-back asks for more nodes only if the first few won't do.
#[test]
fn a_longer_list_of_nodes_begins_with_the_shorter_and_goes_round_the_racks() {
    let mut epoch = epoch(600, 30);
    epoch.members.iter_mut().step_by(7).for_each(|member| member.state = State::Down);
    let view = View::new(epoch);
    for partition in (0..40).map(Partition) {
        let all = view.first_up(partition, 600);
        assert_eq!((all.len(), distinct(&all[..30].into(), |node| node % 30)), (514, 30));
        assert!([3, 8, 32].into_iter().all(|count| all.starts_with(&view.first_up(partition, count))));
    }
}
