//! Folders that come back from long ago: those of nodes that were removed or replaced, and old backups.

use std::collections::BTreeMap;

use kelpie_sim_env::Drive;

use super::orders::Order;
use super::{Images, Nemesis};

/// Each is on a machine of its own, and so draws some faults away from the members.
const RETURNS_MAX: usize = 2;

#[derive(Default)]
pub struct OldFolders {
    /// Of each member, as it was the first time that health was ok.
    backups: BTreeMap<usize, Images>,
    /// Folders that will have been removed or replaced by the time that health is ok.
    set_aside: Vec<(usize, Images)>,
    /// Those that have been, and the machine that each has run on since.
    formers: Vec<(usize, Images, Option<usize>)>,
}

impl OldFolders {
    pub fn forget_backup(&mut self, index: usize) {
        self.backups.remove(&index);
    }
}

impl Nemesis {
    /// Health is ok.
    pub(super) fn renew_old_folders(&mut self) {
        for (index, images) in std::mem::take(&mut self.old_folders.set_aside) {
            // A successor that was destroyed for good may never have taken the name.
            if self.orders.is_leaver(index) || !self.budget.is_gone(index) {
                self.old_folders.formers.push((index, images, None));
            }
        }
        for index in self.cluster.nodes() {
            let is_due = self.orders.is_free(index) && !self.budget.is_rotten(index);
            if is_due && !self.old_folders.backups.contains_key(&index) {
                self.old_folders.backups.insert(index, self.copy_drives(index));
            }
        }
    }

    /// Keeps a copy of the folder of a node that is to leave or be replaced. Its backups go with it.
    pub(super) fn set_aside(&mut self, index: usize) {
        if !self.budget.is_harmed(index) {
            self.old_folders.set_aside.push((index, self.copy_drives(index)));
        }
        self.backups.remove(&index);
        self.old_folders.forget_backup(index);
    }

    pub(super) fn evict(&mut self, index: usize) {
        let may_go = self.takes_orders(index) && self.budget.can_do_without(index);
        if !may_go || !self.budget.may_harm(index) {
            return;
        }
        tracing::info!("n{index} is switched off, to be removed");
        self.cluster.machine(index).power_cut();
        self.give(Order::Evict, index);
        self.orders.note_evicted(index);
        self.budget.note_emptied(index);
        self.budget.note_gone(index);
    }

    pub(super) fn replace(&mut self, index: usize) {
        if self.orders.is_free(index) && !self.budget.is_gone(index) && self.budget.may_harm(index) {
            tracing::info!("n{index} gets an empty folder");
            self.cluster.machine(index).kill();
            self.set_aside(index);
            self.empty_folder(index);
            self.start(index);
        }
    }

    /// It is no loss, since the cluster has been healthy without it. It must exit before health can be ok again.
    pub(super) fn bring_back_former(&mut self) {
        let (cluster, count) = (self.cluster.clone(), self.old_folders.formers.len().min(RETURNS_MAX));
        if count == 0 {
            return;
        }
        let which = cluster.random().below(count as u64) as usize;
        let (original, _, machine) = &mut self.old_folders.formers[which];
        let original = cluster.member(*original);
        let index = *machine.get_or_insert_with(|| cluster.add_named(original.name.clone(), original.host));
        tracing::info!("a former {} returns, on machine n{index}", original.name);
        self.budget.note_gone(index);
        self.orders.note_former(index);
        self.stage.work.borrow_mut().returns += 1;
        cluster.machine(index).reboot();
        self.restore_drives(index, &self.old_folders.formers[which].1, Drive::restore);
        cluster.start(index);
    }

    pub(super) fn restore_old_backup(&mut self, index: usize) {
        let Some(backup) = self.old_folders.backups.get(&index) else { return };
        if self.budget.is_gone(index) || !self.budget.try_harm(index) {
            return;
        }
        tracing::info!("n{index} goes back to an old backup");
        self.stage.work.borrow_mut().unaware_rollbacks += 1;
        self.cluster.machine(index).reboot();
        self.restore_drives(index, backup, Drive::restore);
        self.start(index);
    }
}
