//! An inherited tail that doesn't fit in this node's memory for dirty data.
//!
//! A takeover can't be refused for that, since on full drives disks must be opened and deleted to make room. So the
//! tail is **shed**: its bytes stay with the keepers, or with the holders if they were staged. A read fetches what it
//! needs, and each try at write-back fetches all of it, a few disks at a time.

use bytes::Bytes;
use kelpie_inode::{Folded, Op, Step};
use kelpie_types::BLOCK_SIZE;

use crate::loans::{Loan, Turns};
use crate::ownership::inherit::absent_blocks;
use crate::session::Session;
use crate::state::data_bytes;
use crate::state::dirty::{DirtyMap, Run};
use crate::{Gateway, timeouts};

/// After finding no room, it waits for this many times [`timeouts::WRITE_BACK_RETRY`], unless there is a new record, which may free some.
const RESTS: u32 = 16;

pub(crate) fn shed(step: &mut Step) {
    if let Op::Write { serial, block } = step.op {
        step.op =
            Op::Shed { serial, block, count: (std::mem::take(&mut step.body).len() / BLOCK_SIZE) as u64 };
    }
}

impl Session {
    /// Puts back the bodies of those `steps` that were shed. `None` if some can't be had just now.
    async fn recall(&self, mut steps: Vec<Step>) -> Option<Vec<Step>> {
        let is_shed = |step: &Step| matches!(step.op, Op::Shed { .. });
        let positions = Vec::from_iter(steps.iter().filter(|it| is_shed(it)).map(|step| step.position));
        let mut bodies = self.writer.recall(&positions).await?.into_iter();
        for step in &mut steps {
            if let Op::Shed { serial, block, .. } = step.op {
                (step.op, step.body) = (Op::Write { serial, block }, bodies.next()?);
            }
        }
        Some(steps)
    }

    /// The `runs` of the tail, with the bytes of those that were absent. `None` if some can't be had just now.
    pub(crate) async fn fetch_absent(&self, gateway: &Gateway, runs: Vec<Run>) -> Option<Vec<Run>> {
        let mut positions = Vec::from_iter(runs.iter().filter(|run| run.absent).map(|run| run.position));
        positions.sort_unstable();
        positions.dedup();
        let steps = positions
            .into_iter()
            .map(|at| self.state().tail().step_at(at).cloned())
            .collect::<Option<Vec<_>>>()?;
        let (disk, mut dirty) = (self.head().disk, DirtyMap::default());
        runs.into_iter().for_each(|run| dirty.insert(run));
        // A block each may be wanted of many long records, so only a batch of those is in memory at a time.
        for batch in gateway.peers.batches(&steps, |step| data_bytes(step) as usize) {
            for step in self.recall(batch.to_vec()).await? {
                for (block, bytes) in step.blocks()?.zip(step.body.chunks(BLOCK_SIZE)) {
                    dirty.supply(block, step.position, &Bytes::copy_from_slice(bytes));
                }
                if let Some(staged) = step.inherited_staging(disk) {
                    let mut absent = absent_blocks(&dirty, &step, staged.slot);
                    gateway.objects.load_unplaced(staged, &mut absent, &self.were_promoted).await;
                    dirty.supply_blocks(staged.slot, &absent);
                }
            }
        }
        dirty.within(0..u64::MAX).map(|run| (!run.absent).then_some(run)).collect()
    }

    /// Waits for the memory to write a shed tail back.
    pub(crate) async fn borrow_memory<'a>(&self, gateway: &'a Gateway) -> Loan<'a> {
        let last = self.state().tail().last();
        for _ in
            (0..RESTS).take_while(|_| self.state().is_out_of_space() && self.state().tail().last() == last)
        {
            self.rt.sleep(timeouts::WRITE_BACK_RETRY).await;
        }
        let bytes = self.state().share().shed();
        gateway.budget.for_tails.lend(bytes).await
    }

    /// Gives `store` the `steps` with their bodies. It may wait for holders without end, and others need the memory.
    pub(crate) async fn store_in_turn(
        &self,
        gateway: &Gateway,
        turns: &Turns,
        steps: &[Step],
        store: impl AsyncFnOnce(&[Step]) -> Option<Folded>,
    ) -> Option<Folded> {
        let work = async {
            let Some(steps) = self.recall(steps.to_vec()).await else {
                // A later writer may have trimmed them. Then this ends the session.
                drop(self.writer.confirm());
                self.rt.sleep(timeouts::WRITE_BACK_RETRY).await;
                return None;
            };
            let folded = store(&steps).await;
            gateway.budget.note_loan_outcome(folded.is_none());
            folded
        };
        turns.take(&self.rt, &gateway.budget.for_tails, work).await.flatten()
    }
}
