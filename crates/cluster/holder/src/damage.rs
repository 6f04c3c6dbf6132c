//! What several copies of an object have between them, when none need be whole or undamaged.

use std::collections::BTreeSet;

use kelpie_store::CopyDamage;
use kelpie_types::{Coverage, Position};

pub(crate) fn joint_coverage(copies: &[&CopyDamage]) -> Coverage {
    let mut coverage = Coverage::default();
    copies.iter().for_each(|copy| coverage.merge(&copy.info.coverage));
    coverage
}

/// The blocks that are damaged in every copy that has them. One that covers a block's position, and doesn't list
/// it, has that block or the write that replaced it.
pub(crate) fn joint_damage(copies: &[&CopyDamage]) -> BTreeSet<(u16, Position)> {
    let is_in = |block: &(u16, Position), copy: &CopyDamage| {
        copy.info.coverage.contains(block.1) && !copy.blocks.contains(block)
    };
    let damaged = copies.iter().flat_map(|copy| &copy.blocks);
    damaged.filter(|block| !copies.iter().any(|copy| is_in(block, copy))).copied().collect()
}
