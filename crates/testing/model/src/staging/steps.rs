//! What each action does, and when it can be taken.

use super::{Action, COPIES, Fold, Gateway, Rule, Staging, State, WRITES, bits_of};

fn require(condition: bool) -> Option<()> {
    condition.then_some(())
}

impl Staging {
    fn horizon(&self, state: &State, through: u8) -> u8 {
        let later = state.log[through.into()..].iter().copied();
        let later = later.filter(|_| self.keeps(Rule::HorizonCoversLaterRecords));
        let open = (0..WRITES as u8).filter(|&write| state.gateway.open[usize::from(write)].is_some());
        let open = open.filter(|_| self.keeps(Rule::HorizonCoversOpenWrites));
        later.chain(open).map(|write| state.birth(write)).fold(state.gateway.next_birth, u8::min)
    }

    /// Any block of a source that the fold doesn't need is dropped with it.
    fn promote(&self, state: &mut State, holder: usize, fold: Fold, is_torn: bool) -> Option<()> {
        for (write, blocks) in self.survivors(state, fold) {
            if state.has_staged(holder, write) {
                let birth = usize::from(state.birth(write));
                state.holders[holder].staged[birth] = None;
                state.holders[holder].object |= if is_torn { 0 } else { bits_of(write, blocks) };
            } else if self.keeps(Rule::MissingSourceRefused) {
                return None;
            }
        }
        Some(())
    }

    fn begin_fold(&self, state: &mut State) -> Option<()> {
        let fold = Fold { from: state.through, to: state.log.len() as u8 };
        require(state.gateway.fold.is_none() && fold.from < fold.to)?;
        state.gateway.fold = Some((fold, 0));
        if let Err(at) = state.sent.binary_search(&fold) {
            state.sent.insert(at, fold);
        }
        if !self.keeps(Rule::FreeAfterCheckpoint) {
            state.horizon = self.horizon(state, fold.to);
        }
        Some(())
    }

    fn crash_gateway(&self, state: &mut State) -> Option<()> {
        require(state.crashes < self.scenario.gateway_crashes)?;
        state.crashes += 1;
        let logged = state.log.iter().map(|&write| state.birth(write) + 1).max().unwrap_or(0);
        let next_birth = if self.keeps(Rule::BirthsAreUnique) { state.gateway.next_birth } else { logged };
        state.gateway = Gateway { next_birth, ..Gateway::default() };
        Some(())
    }

    /// `None` if the action can't be taken.
    pub(super) fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Begin => {
                require(state.births.len() < self.scenario.writes.len())?;
                state.gateway.open[state.births.len()] = Some(0);
                state.births.push(state.gateway.next_birth);
                state.gateway.next_birth += 1;
            }
            Action::Stage { holder, write } => {
                // Of two blocks with the same index and position, a merge keeps the one that it has.
                state.holders[holder].staged[usize::from(state.births[write])].get_or_insert(write as u8);
                state.gateway.open[write].iter_mut().for_each(|stored_on| *stored_on |= 1 << holder);
            }
            Action::Point { write } => {
                let needed = if self.keeps(Rule::StageOnThree) { COPIES } else { COPIES - 1 };
                require(state.gateway.open[write].take()?.count_ones() >= needed)?;
                state.log.push(write as u8);
            }
            Action::Fold => self.begin_fold(state)?,
            Action::SendBytes { holder, fold } => {
                for (write, blocks) in self.survivors(state, fold) {
                    state.holders[holder].object |= bits_of(write, blocks);
                }
                state.acknowledge(holder, fold);
            }
            Action::Promote { holder, fold } => {
                self.promote(state, holder, fold, false)?;
                state.acknowledge(holder, fold);
            }
            Action::TornPromote { holder, fold } => {
                require(!self.keeps(Rule::PromotionIsAtomic))?;
                self.promote(state, holder, fold, true)?;
            }
            Action::Checkpoint => {
                let (fold, stored_on) = state.gateway.fold.take()?;
                require(stored_on.count_ones() >= COPIES)?;
                (state.through, state.horizon) = (fold.to, self.horizon(state, fold.to));
            }
            Action::Free { holder, birth } => {
                require(birth < state.horizon.into())?;
                state.holders[holder].staged[birth] = None;
            }
            Action::GatewayCrash => self.crash_gateway(state)?,
            Action::Move => state.has_moved = self.scenario.moves,
            Action::FetchStaged { from, to, birth } => {
                let write = state.holders[from].staged[birth]?;
                state.holders[to].staged[birth].get_or_insert(write);
            }
            Action::FetchObject { from, to } => state.holders[to].object |= state.holders[from].object,
            Action::DropStaged { birth } => {
                let confirmed = state.homes().filter(|&home| state.holders[home].staged[birth].is_some());
                let needed = if self.keeps(Rule::DropNeedsAllHomes) { COPIES } else { COPIES - 1 };
                require(confirmed.count() as u32 >= needed)?;
                state.holders[state.outsider()].staged[birth] = None;
            }
            Action::DropObject => {
                let surplus = std::mem::take(&mut state.holders[state.outsider()].object);
                require(state.homes().all(|home| surplus & !state.holders[home].object == 0))?;
            }
        }
        Some(())
    }
}
