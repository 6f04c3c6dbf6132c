//! Logs that no takeover can have: what their keepers note, and what a salvage that is told nothing would serve.

use kelpie_log::ancestry::{BranchId, Stranding};

use super::takeover::choose;
use super::{Cluster, Folder, Histories, Nodes, Rule, State, each, those};

impl Folder {
    fn writes(&self) -> impl Iterator<Item = &Vec<u8>> {
        self.mark.iter().map(|it| &it.1).chain(self.records.iter().map(|it| &it.1))
    }

    fn end(&self) -> usize {
        self.writes().map(Vec::len).max().unwrap_or(0)
    }

    fn branch(&self) -> BranchId {
        self.joining.or(self.roster.as_ref().map(|roster| roster.ancestry.branch())).unwrap_or_default()
    }
}

impl Cluster {
    pub(super) fn has_latecomers(&self, heard: Nodes, branch: BranchId) -> bool {
        let folders = || each(heard).map(|node| &self.folders[node]);
        let notes_on_branch = folders().filter(|it| it.is_on(branch)).filter_map(|it| it.stranding);
        let is_seated = |&node: &usize| {
            let mut seats =
                self.folders[node].roster.iter().flat_map(|it| it.sets()).filter_map(|set| set[node]);
            self.folders[node].is_on(branch) && seats.any(|seat| self.is_seated(node, seat))
        };
        let proven = each(heard).filter(is_seated).map(|node| self.folders[node].end());
        let end = Stranding::end_of(branch, folders().filter_map(|folder| folder.stranding))
            .map(|noted| proven.fold(noted, usize::max))
            .or_else(|| Stranding::end_of_copies(notes_on_branch));
        end.is_some_and(|end| folders().any(|folder| folder.is_on(branch) && folder.end() > end))
    }
}

impl Histories {
    /// The branch that the log is stranded in, if it is.
    fn stranded_in(&self, cluster: &Cluster) -> Option<BranchId> {
        self.plan(cluster, Nodes::MAX).is_none().then(|| Some(choose(cluster, Nodes::MAX)?.0))?
    }

    /// A restore's first recovery finds too little of the log. What no folder has by then is undone.
    pub(super) fn find_stranded(&self, state: &mut State) -> Option<()> {
        let (branch, folders) = (self.stranded_in(&state.now)?, &mut state.now.folders);
        state.stranded_with = Some(folders.iter().flat_map(Folder::writes).flatten().copied().collect());
        let end = folders.iter().filter(|it| it.is_on(branch)).map(Folder::end).max()?;
        for folder in folders.iter_mut().filter(|it| it.tenure.is_some() && it.is_on(branch)) {
            folder.stranding = self.keeps(Rule::NoteStranding).then_some(Stranding { branch, end });
        }
        Some(())
    }

    /// These nodes can tell that they were restored. What only the others have is undone.
    pub(super) fn start_on_copies(&self, state: &mut State, nodes: Nodes) {
        let folders = &mut state.now.folders;
        state.stranded_with =
            Some(each(nodes).flat_map(|it| folders[it].writes()).flatten().copied().collect());
        for node in each(nodes & those(|it| folders[it].mark.is_some() && self.keeps(Rule::NoteCopies))) {
            folders[node].stranding = Some(Stranding::of_copy(folders[node].end()));
        }
    }

    /// Whether `accept-loss` would now lose a saved write or serve an undone one, though at most two folders are lost.
    pub(super) fn is_salvage_wrong(&self, state: &State) -> bool {
        let cluster = &state.now;
        let Some(branch) = (state.lost != 0).then(|| self.stranded_in(cluster)).flatten() else {
            return false;
        };
        let is_rival = |it: &Folder| it.mark.is_some() && !it.is_on(branch) && it.branch().may_rival(branch);
        let is_forked = cluster.folders.iter().any(is_rival) || cluster.has_latecomers(Nodes::MAX, branch);
        if is_forked && self.keeps(Rule::SalvageNeverChooses) && !self.scenario.has_one_history() {
            return false;
        }
        // With no other history to give up, the operator keeps the newest.
        let newest =
            choose(cluster, Nodes::MAX).filter(|_| is_forked && self.keeps(Rule::KeepingIncludesTheParent));
        let kept = newest.and_then(|(_, roster)| cluster.without_unserved_branches(&roster));
        let cluster = kept.as_ref().unwrap_or(cluster);
        let branch = choose(cluster, Nodes::MAX).map_or(branch, |(branch, _)| branch);
        let mut after = state.clone();
        if let Some((_, log)) = Self::merged(cluster, those(|node| cluster.folders[node].is_on(branch)), 0) {
            after.serve(&log);
        }
        after.is_wrong
    }
}
