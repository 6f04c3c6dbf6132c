//! What each action does, and when it can be taken.

use super::{Action, Node, Nodes, Pointers, Rule, State, Stored, Version, each};

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Pointers {
    /// What the node has once it has stored this configuration, having had these `peers`.
    pub(super) fn as_keeper(&self, node: usize, version: Version, peers: u8) -> Stored {
        Stored {
            configuration: Some(version),
            seat: self.sets(version).find_map(|(set, _)| self.seat(node, set)),
            peers: self.sets(version).fold(peers, |peers, (set, _)| peers | 1 << set),
        }
    }

    /// What a rollback may leave. It needn't be anything that the node really had.
    pub(super) fn pasts(&self, state: &State, node: usize) -> impl Iterator<Item = Stored> {
        let past = move |version| match self.keepers(version) >> node & 1 == 1 {
            true => Some(self.as_keeper(node, version, 0)),
            false => (version % 2 == 0).then(|| Stored { configuration: Some(version), ..Stored::default() }),
        };
        (0..state.standing).filter_map(past).chain([Stored::default()])
    }

    fn is_stored(&self, state: &State) -> bool {
        let acknowledged = state.those(|_, node| node.has_acknowledged);
        self.sets(state.sent).all(|(_, set)| self.has_quorum(set, acknowledged))
    }

    fn reconfigure(&self, state: &mut State) -> Option<()> {
        require(usize::from(state.sent) < 2 * (self.scenario.route.len() - 1))?;
        require(state.sent == state.standing || self.is_stored(state))?;
        state.sent += 1;
        state.nodes.iter_mut().for_each(|node| node.has_acknowledged = false);
        Some(())
    }

    /// This also installs the log on a newcomer.
    fn store(&self, state: &mut State, index: usize) -> Option<()> {
        let node = &mut state.nodes[index];
        let stored = self.as_keeper(index, state.sent, node.stored.peers);
        require(stored.seat.is_some() && !node.has_forgotten)?;
        (node.stored, node.has_acknowledged) = (stored, true);
        if state.sent.is_multiple_of(2) && self.is_stored(state) {
            state.standing = state.sent;
        }
        if state.standing == state.sent {
            state.nodes.iter_mut().for_each(|node| node.has_acknowledged = false);
        }
        Some(())
    }

    fn peers(&self, node: &Node) -> impl Iterator<Item = Nodes> {
        each(node.stored.peers.into()).map(|set| self.scenario.route[set])
    }

    pub(super) fn sat_in_small_set(&self, node: &Node) -> bool {
        self.peers(node).any(|set| set.count_ones() <= 2 * u32::from(self.scenario.losses))
    }

    /// The node asks the others one by one. A loss after an answer does the same harm as one after the drop.
    fn drop_pointer(&self, state: &mut State, index: usize) -> Option<()> {
        let (node, homes) = (state.nodes[index], self.homes(state));
        let pointer = node.stored.configuration.filter(|_| node.stored.seat.is_none())?;
        let behind = state.those(|_, other| other.stored.seat.is_some()) & !state.knowing(pointer);
        require(homes >> index & 1 == 0 || !self.keeps(Rule::HomesKeepPointers))?;
        require(self.has_quorum(homes, state.knowing(pointer)) || !self.keeps(Rule::DropAfterHomesKnow))?;
        require(self.peers(&node).all(|set| set & behind == 0) || !self.keeps(Rule::DropAfterPeersRetired))?;
        require(!self.sat_in_small_set(&node) || !self.keeps(Rule::SmallSetsKeepPointers))?;
        state.nodes[index].stored = Stored::default();
        Some(())
    }

    fn redate(&self, state: &mut State, index: usize) -> Option<()> {
        let version = state.nodes[index].stored.configuration?;
        let obeying = state.those(|_, node| {
            node.stored.configuration == Some(version) && node.stored.seat.is_some() && !node.has_forgotten
        });
        let has_quorum = self.sets(version).all(|(_, set)| self.has_quorum(set, obeying));
        require(obeying >> index & 1 == 1 && (has_quorum || !self.keeps(Rule::DateNeedsQuorum)))?;
        // A date matters only to a configuration that names an absentee.
        require(self.keepers(version) & state.those(|_, node| node.was_out) != 0)?;
        state.nodes[index].is_redated = true;
        Some(())
    }

    fn is_healthy(&self, state: &State) -> bool {
        let has_pointers = self.homes(state) & !state.knowing(state.standing) == 0;
        state.sent == state.standing && (has_pointers || !self.keeps(Rule::HealthNeedsPointers))
    }

    fn is_healthy_without(&self, state: &State, node: usize) -> bool {
        self.is_healthy(state) && (self.homes(state) | self.keepers(state.standing)) >> node & 1 == 0
    }

    /// `None` if the action can't be taken.
    pub(super) fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Reconfigure => self.reconfigure(state)?,
            Action::Store { node } => self.store(state, node)?,
            Action::Point { node, to } => {
                let is_told = state.nodes[node].stored.seat.is_some() || self.homes(state) >> node & 1 == 1;
                require(is_told && (self.keepers(to) | state.knowing(to)) >> node & 1 == 0)?;
                let stored = &mut state.nodes[node].stored;
                (stored.configuration, stored.seat) = (Some(to), None);
            }
            Action::DropPointer { node } => self.drop_pointer(state, node)?,
            Action::Redate { node } => self.redate(state, node)?,
            Action::NextEpoch => {
                state.epoch += 1;
                require(usize::from(state.epoch) < self.scenario.homes.len())?;
            }
            Action::RollBack { node, to } => {
                state.losses += 1;
                (state.nodes[node].stored, state.nodes[node].has_forgotten) = (to, true);
            }
            Action::EmptyOverTheYears { node } => {
                require(self.scenario.years_pass && self.is_healthy_without(state, node))?;
                state.nodes[node] = Node::default();
            }
            Action::RollBackWhileOut { node, to } => {
                require(self.is_healthy_without(state, node))?;
                state.nodes.iter_mut().for_each(|node| node.is_redated = false);
                state.nodes[node] =
                    Node { stored: to, has_forgotten: true, was_out: true, ..Node::default() };
            }
        }
        Some(())
    }
}
