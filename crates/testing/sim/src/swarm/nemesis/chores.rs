//! What operators do to a cluster while the faults strike it, and the troubles that take longest to show.

use super::orders::Order;
use super::{Fault, Nemesis};
use crate::swarm::timing::{ambush, victim};

/// In bytes a second. Zero pauses.
const RECOVERY_RATES: [Option<u64>; 5] = [Some(0), Some(0), Some(128 << 10), Some(1 << 20), None];

/// Seeds draw from these in this order, so a change to it changes every seed that has any.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Chore {
    Add,
    /// Drains a node, and calls that off.
    Undrain,
    /// Drains a node, and removes it once it is empty.
    Retire,
    /// Removes a node that has fallen silent, whose folder is intact.
    Evict,
    /// Puts an empty folder in the place of one that is kept.
    Replace,
    /// A folder that was removed or replaced is started again.
    Return,
    /// Up to two nodes go back to copies from the first time that they were part of a healthy cluster.
    OldBackups,
    RecoveryRate,
    /// Syncs take seconds, and still do after the episode's other faults are undone.
    SlowSyncs,
    FailingSyncs,
    TroubleDrive,
}

impl Nemesis {
    pub(super) async fn do_chore(&mut self, chore: Chore) {
        let (stage, cluster) = (self.stage.clone(), self.cluster.clone());
        ambush(&stage).await;
        let index = victim(&stage);
        tracing::info!("{chore:?}, n{index}");
        stage.work.borrow_mut().chores += 1;
        match chore {
            Chore::Add => {
                self.disturbed.note(&cluster, Fault::Join, index);
                self.inflict(Fault::Join, index).await;
            }
            Chore::Undrain | Chore::Retire => {
                let index = self.budget.drained().unwrap_or(index);
                if self.takes_orders(index)
                    && (self.budget.drained().is_some() || self.budget.try_drain(index))
                {
                    let order = if chore == Chore::Retire { Order::Retire } else { Order::Undrain };
                    self.give(order, index);
                }
            }
            Chore::Evict => self.evict(index),
            Chore::Replace => self.replace(index),
            Chore::Return => self.bring_back_former(),
            Chore::OldBackups => {
                [index, self.any_node()].into_iter().for_each(|it| self.restore_old_backup(it))
            }
            Chore::RecoveryRate => {
                let rate = *stage.random().pick(&RECOVERY_RATES);
                self.orders.set_recovery_rate(rate);
            }
            Chore::SlowSyncs => self.slow_syncs(index),
            Chore::FailingSyncs => {
                self.disturbed.note(&cluster, Fault::FailingDrive, index);
                self.note_ailing(index);
                self.any_drive(index).fail_syncs(1.0);
            }
            Chore::TroubleDrive => self.trouble_drive(index).await,
        }
    }
}
