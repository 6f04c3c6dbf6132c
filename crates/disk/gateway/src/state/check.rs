//! What holds between any two changes of a disk's state. The simulator has it checked as it runs.

use kelpie_inode::{Meta, Op};

use super::DiskState;
use super::memory::weight;

/// A check takes time for each record and snapshot, so it is made once in this many changes for each. That keeps the
/// cost of a change constant. What is wrong stays so at least until the next checkpoint.
const CHANGES_PER_ITEM: usize = 2;
/// What a check costs however little there is, in items.
const FIXED_ITEMS: usize = 4;

impl DiskState {
    /// Makes a change, and then a check if one is due.
    pub fn change<T>(&mut self, change: impl FnOnce(&mut Self) -> T) -> T {
        // Taken, so that after a panic the futures that are dropped don't meet another.
        let countdown = self.changes_until_check.take();
        let outcome = change(self);
        self.changes_until_check = countdown.map(|count| {
            count.checked_sub(1).unwrap_or_else(|| {
                self.check();
                CHANGES_PER_ITEM * (FIXED_ITEMS + self.tail.steps().len() + self.head.snapshots.len())
            })
        });
        outcome
    }

    /// # Panics
    /// If an invariant is broken.
    pub fn check(&self) {
        self.tail.check(self.base.through);
        self.staged.check();
        self.check_head();
        self.check_pointers();
        self.check_withheld_writes();
        let records = self.tail.steps().iter().chain(self.shortage.withheld());
        let needed = records.map(weight).sum::<u64>() + self.memory.extras();
        assert_eq!(self.share().held(), needed, "a disk holds the memory of its records, and no more");
    }

    /// Roots and patches are left out, since only a fold works those out.
    fn check_head(&self) {
        let mut replayed = self.base.meta.clone();
        self.tail.steps().iter().for_each(|step| _ = replayed.apply(step.position, &step.op));
        let essence = |meta: &Meta| {
            let snapshots = Vec::from_iter(meta.snapshots.iter().map(|it| (it.position, it.is_hidden())));
            (
                meta.size,
                meta.is_deleted(),
                meta.rolled_back,
                meta.attached,
                meta.reservation.clone(),
                snapshots,
            )
        };
        assert_eq!(essence(&self.head), essence(&replayed), "the head is what a successor would replay");
    }

    fn check_pointers(&self) {
        let mut pointers = 0;
        for step in self.tail.steps() {
            if let Op::Staged { origin, .. } = step.op {
                let staged = self.stagings().get(&step.position).map(|staging| staging.object.origin());
                assert_eq!(staged, Some(origin), "write-back knows the object behind each pointer");
                pointers += 1;
            }
        }
        let known = self.stagings().keys().filter(|&&position| position > self.base.through).count();
        assert_eq!(known, pointers, "each staged object that write-back knows of has its pointer");
    }

    fn check_withheld_writes(&self) {
        let serials = self.shortage.withheld().iter().map(|step| step.op.serial());
        assert!(serials.is_sorted_by(|one, next| one < next), "withheld writes are in their guest's order");
    }
}
