//! The inode is stored at every checkpoint, so none carries patches.

use kelpie_inode::Action;

use super::session::Session;

impl Session {
    pub(super) fn store_inode_if_due(&self, _is_quiet: bool) {
        let is_stored = self.head.borrow().root == self.base.borrow().meta.inode.root;
        if !is_stored {
            self.append_action(Action::StoreInode);
        }
    }
}
