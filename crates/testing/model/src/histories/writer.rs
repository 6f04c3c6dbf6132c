//! Writes and moves, and what keepers do with a writer's messages.

use std::sync::Arc;

use super::{
    Action, Cluster, HOMES, Histories, Nodes, QUORUM, Roster, Rule, Set, State, Writer, each, those,
};

/// How far a move gets. Its writer dies unless it is done.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum MoveEnd {
    Installed,
    /// Only the newcomers have stored the joint roster.
    NewcomersBriefed,
    /// Only this node has stored the final roster.
    FinalOn(Nodes),
    /// `is_announced` says whether the leavers and the homes have been told.
    Done {
        is_announced: bool,
    },
}

impl Cluster {
    /// The seats that would take the writer's messages.
    pub(super) fn obeying(&self, roster: &Roster) -> Nodes {
        those(|node| {
            let is_seated = roster.sets().any(|set| set[node].is_some_and(|seat| self.is_seated(node, seat)));
            is_seated && self.folders[node].promised <= roster.stamp.0
        })
    }

    pub(super) fn is_quorum(&self, roster: &Roster, nodes: Nodes) -> bool {
        let nodes = nodes & self.obeying(roster);
        roster.count(|node, seat| nodes >> node & 1 == 1 && self.is_seated(node, seat)).0 >= QUORUM
    }
}

impl Writer {
    pub(super) fn restamped(&self, change: impl FnOnce(&mut Roster)) -> Self {
        let mut roster = Roster::clone(&self.roster);
        roster.stamp.1 += 1;
        change(&mut roster);
        Self { roster: Arc::new(roster), ..self.clone() }
    }
}

impl Histories {
    pub(super) fn brief(&self, cluster: &mut Cluster, writer: &Writer, nodes: Nodes) {
        let generation = writer.roster.stamp.0;
        for node in each(nodes & cluster.obeying(&writer.roster)) {
            let folder = &mut cluster.folders[node];
            folder.promised = generation;
            let is_retracted = folder.joining.is_none()
                && folder
                    .roster
                    .as_ref()
                    .is_some_and(|it| writer.roster.ancestry.is_on(it.ancestry.branch()));
            let is_late =
                writer.roster.provisional && !folder.is_on(writer.roster.ancestry.branch()) && !is_retracted;
            if is_late && self.keeps(Rule::LateKeepersDiscard) {
                (folder.mark, folder.records) = (None, None);
            }
            let is_kept = |(term, mark): &(u8, Vec<u8>)| {
                mark.len() > writer.mark.len() && (*term == generation.0 || !self.keeps(Rule::Floor))
            };
            if !folder.mark.as_ref().is_some_and(is_kept) {
                folder.mark = Some((generation.0, writer.mark.clone()));
            }
            if folder.roster.as_ref().is_none_or(|mine| mine.stamp < writer.roster.stamp) {
                (folder.roster, folder.joining) = (Some(writer.roster.clone()), None);
            }
        }
    }

    pub(super) fn append(&self, cluster: &mut Cluster, writer: &Writer, nodes: Nodes) {
        for node in each(nodes & cluster.obeying(&writer.roster)) {
            let folder = &mut cluster.folders[node];
            folder.records = Some((writer.roster.stamp.0, writer.log.clone()));
            folder.stranding.take_if(|note| note.is_of_copy());
            if let Some(roster) = folder.roster.as_mut().filter(|_| self.keeps(Rule::RecordsBeginBranch))
                && let Some(branch) = roster.ancestry.proposal()
            {
                Arc::make_mut(roster).ancestry.begin(branch);
            }
        }
    }

    /// The smallest quorums of one set, and for two sets every seat that obeys.
    pub(super) fn quorums(&self, cluster: &Cluster, roster: &Roster) -> Vec<Nodes> {
        let obeying = cluster.obeying(roster);
        let mut quorums = if roster.next.is_some() { vec![obeying] } else { self.subsets(obeying, QUORUM) };
        quorums.retain(|&nodes| cluster.is_quorum(roster, nodes));
        quorums
    }

    pub(super) fn writer_actions(&self, state: &State, actions: &mut Vec<Action>) {
        let Some(writer) = &state.now.writer else { return };
        for on in self.quorums(&state.now, &writer.roster).into_iter().filter(|_| state.left.writes > 0) {
            actions.extend([false, true].map(|is_checkpointed| Action::Write { on, is_checkpointed }));
        }
        for &to in self.scenario.destinations.iter().filter(|_| state.left.moves > 0) {
            let done = [false, true].map(|is_announced| MoveEnd::Done { is_announced });
            let ends = [MoveEnd::Installed, MoveEnd::NewcomersBriefed].into_iter().chain(done);
            let ends = ends.chain(self.subsets(to, 1).into_iter().map(MoveEnd::FinalOn));
            actions.extend(ends.map(|end| Action::Move { to, end }));
        }
    }

    pub(super) fn write(&self, state: &mut State, on: Nodes, is_checkpointed: bool) -> Option<()> {
        state.left.writes -= 1;
        let mut writer = state.now.writer.take()?;
        writer.log.push(state.fresh());
        if is_checkpointed {
            writer.mark = writer.log.clone();
        }
        self.brief(&mut state.now, &writer, on);
        self.append(&mut state.now, &writer, on);
        state.serve(&writer.log);
        state.now.writer = Some(writer);
        Some(())
    }

    /// A refusal for a higher generation ends the writer, which a takeover would do as well.
    fn install(&self, state: &mut State, writer: &Writer, to: Nodes) -> Option<Set> {
        let (generation, branch) = (writer.roster.stamp.0, writer.roster.ancestry.branch());
        let (sitting, new_tenure) = (state.now.obeying(&writer.roster), state.fresh());
        for node in each(to & !sitting) {
            let folder = &mut state.now.folders[node];
            let is_outranked = folder.roster.as_ref().is_some_and(|it| it.stamp.0 > generation);
            if folder.promised > generation || (is_outranked && !folder.is_on(branch)) {
                return None;
            }
            if !folder.is_on(branch) && self.keeps(Rule::InstallDiscards) {
                (folder.tenure, folder.mark, folder.records) = (None, None, None);
            }
            if !folder.is_on(branch) || folder.roster.is_none() {
                folder.joining = Some(branch);
            }
            folder.promised = generation;
            folder.tenure.get_or_insert(new_tenure);
        }
        Some(std::array::from_fn(|node| (to >> node & 1 == 1).then(|| state.now.seat(node))))
    }

    pub(super) fn move_log(&self, state: &mut State, to: Nodes, end: MoveEnd) -> Option<()> {
        state.left.moves -= 1;
        let before = state.now.writer.take()?;
        let seats = self.install(state, &before, to).filter(|&seats| seats != before.roster.seats)?;
        let (cluster, joint) = (&mut state.now, before.restamped(|roster| roster.next = Some(seats)));
        match end {
            MoveEnd::Installed => return Some(()),
            MoveEnd::NewcomersBriefed => {
                self.brief(cluster, &joint, !before.roster.nodes());
                return Some(());
            }
            _ => cluster.is_quorum(&joint.roster, Nodes::MAX).then_some(())?,
        }
        self.brief(cluster, &joint, Nodes::MAX);
        self.append(cluster, &joint, *self.subsets(to, QUORUM).last()?);
        cluster.registry.set = to;
        let last = joint.restamped(|roster| (roster.seats, roster.next) = (seats, None));
        self.brief(cluster, &last, if let MoveEnd::FinalOn(node) = end { node } else { to });
        let MoveEnd::Done { is_announced } = end else { return Some(()) };
        for node in each((HOMES | joint.roster.nodes()) & !to).filter(|_| is_announced) {
            let folder = &mut cluster.folders[node];
            if folder.roster.as_ref().is_none_or(|mine| mine.stamp <= last.roster.stamp) {
                let (promised, roster) = (folder.promised, Some(last.roster.clone()));
                *folder = super::Folder { promised, roster, ..Default::default() };
            }
        }
        cluster.writer = Some(last);
        Some(())
    }
}
