//! Making uncommitted records again, with the bytes of the writes that are still awaited and no others.
//!
//! A snapshot may have shown that a write which has failed never happened, so none of its bytes may land. They aren't only
//! in its own records: a later write's [edge](crate::io::edges) may have been filled out from it, and the write before may
//! have logged its first block. Such a block is filled out anew, which may take a read. The model is `failed_writes`.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Range, RangeInclusive};
use std::rc::Weak;

use ::slab::Slab;
use bytes::Bytes;
use kelpie_inode::{Op, Step};
use kelpie_types::BLOCK_SIZE;

use super::dirty::Run;
use crate::io::image::BLOCK;
use crate::io::order::Sequel;
use crate::io::write::Data;

/// Blocks as the log has them, without the withheld records. Nothing changes them while those are withheld.
pub(crate) type EdgeBlocks = BTreeMap<u64, Bytes>;

/// A write that is waiting for its records to commit.
pub(crate) struct AwaitedWrite {
    pub serials: RangeInclusive<u64>,
    pub bytes: Range<u64>,
    pub data: Data,
    /// The serials of the write before, if that has logged its first block.
    pub head_logged_in: Option<RangeInclusive<u64>>,
    /// Set if its last block has bytes of the next write too.
    pub sequel: Option<Weak<Sequel>>,
}

impl AwaitedWrite {
    /// The blocks that it covers only in part.
    fn edges(&self) -> BTreeSet<u64> {
        let ends = [self.bytes.start, self.bytes.end];
        ends.into_iter().filter(|at| !at.is_multiple_of(BLOCK)).map(|at| at / BLOCK).collect()
    }

    /// Its first block, if another write's record has that for it, and `step` is the record.
    fn head_within(&self, step: &Step) -> Option<u64> {
        let head = self.bytes.start / BLOCK;
        (self.head_logged_in.as_ref()?.contains(&step.op.serial()) && changes(step, head)).then_some(head)
    }
}

fn changes(step: &Step, block: u64) -> bool {
    step.blocks().is_some_and(|blocks| blocks.contains(&block))
}

struct Remaking<'a> {
    found: &'a EdgeBlocks,
    steps: Vec<Step>,
    /// The blocks that may no longer be what later edges were filled out from.
    outdated: Vec<Range<u64>>,
    lacks_a_block: bool,
}

/// Every block that [`remake`] may come to need, whichever of the writes fail from now on.
pub(super) fn edges_within(lost: &[Step], awaited: &Slab<AwaitedWrite>) -> BTreeSet<u64> {
    let edges = awaited.iter().flat_map(|(_, write)| write.edges());
    edges.filter(|&block| lost.iter().any(|step| changes(step, block))).collect()
}

/// Gives the records to append in place of `lost`, with the same serials, unless `found` lacks a block for that.
pub(super) fn remake(lost: &[Step], awaited: &Slab<AwaitedWrite>, found: &EdgeBlocks) -> Option<Vec<Step>> {
    let mut remaking = Remaking { found, steps: Vec::new(), outdated: Vec::new(), lacks_a_block: false };
    let writes = || awaited.iter().map(|(_, write)| write);
    for step in lost {
        if let Some(write) = writes().find(|write| write.serials.contains(&step.op.serial())) {
            remaking.keep(step, write);
            continue;
        }
        remaking.outdated.extend(step.blocks());
        if let Some((write, block)) = writes().find_map(|write| Some((write, write.head_within(step)?))) {
            let (op, body) = (Op::Write { serial: step.op.serial(), block }, remaking.refill(write, block));
            remaking.steps.push(Step { position: step.position, op, body });
        }
    }
    (!remaking.lacks_a_block).then_some(remaking.steps)
}

impl Remaking<'_> {
    fn keep(&mut self, step: &Step, write: &AwaitedWrite) {
        let mut kept = step.clone();
        for block in write.edges().into_iter().filter(|&block| changes(step, block)) {
            let is_stale = match write.sequel.as_ref().filter(|_| block == write.bytes.end / BLOCK) {
                Some(sequel) => sequel.strong_count() == 0,
                None => self.outdated.iter().any(|blocks| blocks.contains(&block)),
            };
            if is_stale {
                let Op::Write { block: first, .. } = kept.op else {
                    unreachable!("an edge is logged as bytes")
                };
                let mut body = kept.body.to_vec();
                body[(block - first) as usize * BLOCK_SIZE..][..BLOCK_SIZE]
                    .copy_from_slice(&self.refill(write, block));
                kept.body = body.into();
                self.outdated.push(block..block + 1);
            }
        }
        self.steps.push(kept);
    }

    /// The block as the records so far leave it, with the write's own bytes over that.
    fn refill(&mut self, write: &AwaitedWrite, block: u64) -> Bytes {
        let newest = self.steps.iter().rfind(|step| changes(step, block)).and_then(Run::of);
        let before =
            newest.map(|run| run.part(block..block + 1).bytes).or_else(|| self.found.get(&block).cloned());
        self.lacks_a_block |= before.is_none();
        // A trim has no bytes.
        let mut bytes = before.unwrap_or_default().to_vec();
        bytes.resize(BLOCK_SIZE, 0);
        write.data.lay_over(&write.bytes, block, &mut bytes);
        bytes.into()
    }
}
