//! Made-up clusters, and figures on where their copies go.

use kelpie_epoch::{Epoch, Member, Nodes, State};
use kelpie_types::{Life, NodeId};

/// Node `i` has id `i`, a host to itself, and rack `i % racks`.
pub fn epoch(hosts: u64, racks: u64) -> Epoch {
    let member = |index| Member {
        id: NodeId(index),
        life: Life(1),
        keeper_incarnation: Default::default(),
        name: format!("n{index}"),
        address: "unused:1".into(),
        host: format!("h{index}"),
        rack: format!("r{}", index % racks),
        weight: 1,
        auto_weight: 1,
        voter_incarnation: Default::default(),
        state: State::Up,
        draining: false,
        maintenance: false,
        sickness: None,
        damage_reports: 0,
        nbd_hash: 0,
        placed_in: 0,
    };
    Epoch { members: (0..hosts).map(member).collect(), ..Epoch::default() }
}

/// How many copies each node has.
pub fn loads(layout: &[Nodes], nodes: u64) -> Vec<usize> {
    let mut loads = vec![0; nodes as usize];
    layout.iter().flatten().for_each(|node| loads[node.0 as usize] += 1);
    loads
}

/// The highest load, over the mean.
pub fn fullest(loads: &[usize]) -> f64 {
    (loads.iter().max().expect("there are nodes") * loads.len()) as f64 / loads.iter().sum::<usize>() as f64
}

/// The copies that must be made to get from one layout to the other, over those that `node` gains or loses.
pub fn movement(before: &[Nodes], after: &[Nodes], node: NodeId) -> f64 {
    let pairs = before.iter().zip(after);
    let made: usize = pairs.map(|(old, new)| new.iter().filter(|node| !old.contains(node)).count()).sum();
    made as f64 / before.iter().chain(after).filter(|homes| homes.contains(&node)).count() as f64
}
