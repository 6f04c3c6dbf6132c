//! The share of the partitions that each node ought to have: in proportion to its size, as far as hosts and racks allow.
//!
//! A host can have one copy of a partition, and so can a rack if there are three. This is water-filling: all
//! rise to one level, but for those that reach such a limit first.

use std::collections::BTreeMap;

use kelpie_types::COPIES;

use crate::Member;

/// The shares add up to three. Every size must be above zero.
pub(super) fn targets(members: &[&Member], sizes: &[f64]) -> Vec<f64> {
    let mut racks: BTreeMap<&str, BTreeMap<&str, f64>> = BTreeMap::new();
    for (member, size) in members.iter().zip(sizes) {
        *racks.entry(&member.rack).or_default().entry(&member.host).or_default() += size;
    }
    let rack_limit = COPIES.div_ceil(racks.len().max(1)) as f64;
    let held = |hosts: &BTreeMap<&str, f64>, level: f64| {
        hosts.values().map(|size| (size * level).min(1.0)).sum::<f64>()
    };
    let common_level = level_for(COPIES as f64, |level| {
        racks.values().map(|hosts| held(hosts, level).min(rack_limit)).sum()
    });
    let rack_level = |hosts| common_level.min(level_for(rack_limit, |level| held(hosts, level)));
    let levels: BTreeMap<_, _> = racks.iter().map(|(&rack, hosts)| (rack, rack_level(hosts))).collect();
    let target = |(member, size): (&&Member, &f64)| {
        let host_size = racks[&*member.rack][&*member.host];
        (host_size * levels[&*member.rack]).min(1.0) * size / host_size
    };
    members.iter().zip(sizes).map(target).collect()
}

/// The least level at which `held`, which never falls, reaches `total`; or a very high one. Found by bisection.
fn level_for(total: f64, held: impl Fn(f64) -> f64) -> f64 {
    let (mut low, mut high) = (1e-40_f64, 1e10_f64);
    for _ in 0..32 {
        let middle = (low * high).sqrt();
        if held(middle) < total { low = middle } else { high = middle }
    }
    high
}
