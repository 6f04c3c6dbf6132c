//! What each action does. `None` means that it can't happen just now.

use std::cmp::Reverse;

use super::{
    Action, BLOCKS, Block, Branches, Checkpoint, Id, Log, Mapping, Mark, Record, Rule, State, Store, read,
};

fn merge(store: &mut Store, object: Id, index: usize, block: Option<Block>) {
    let old = &mut store.entry(object).or_default()[index];
    *old = block.max(*old);
}

fn written(position: u8, write: u8) -> Option<Block> {
    Some(Block { position, is_discarded: false, write: Reverse(write) })
}

impl Branches {
    pub(super) fn apply(&self, state: &mut State, action: Action) -> Option<()> {
        match action {
            Action::Write { index } => self.write(state, index, self.scenario.is_staged)?,
            Action::WriteBack => self.write_back(state)?,
            Action::Checkpoint => {
                std::mem::take(&mut state.is_stored).then_some(())?;
                let log = Log { checkpoint: self.fold(&state.log).0, tail: Vec::new() };
                state.previous = std::mem::replace(&mut state.log, log).checkpoint;
            }
            Action::PowerCut => {
                state.power_cuts += (state.power_cuts < self.scenario.power_cuts).then_some(1)?;
                self.branch(state);
            }
            Action::BackUp => {
                (state.backup.is_none() && self.scenario.restores > 0).then_some(())?;
                state.backup = Some((state.log.clone(), state.store.clone()));
            }
            Action::Restore { holder_too, uncommitted } => self.restore(state, holder_too, uncommitted)?,
            Action::TurnUp => {
                for (object, blocks) in state.undone.clone()?.1 {
                    (0..BLOCKS).for_each(|index| merge(&mut state.store, object, index, blocks[index]));
                }
            }
            Action::Audit { object, by } => self.audit(state, object, by)?,
        }
        Some(())
    }

    fn write(&self, state: &mut State, index: usize, is_staged: bool) -> Option<()> {
        let (write, birth) = (state.writes, state.log.last() + 1);
        state.writes += (write < self.scenario.writes).then_some(1)?;
        let branch = if self.keeps(Rule::StagedIdsCarryBranch) { state.log.branch() } else { 0 };
        let staged = is_staged.then_some(Id { is_staged, birth, branch });
        staged.inspect(|&id| merge(&mut state.store, id, index, written(birth, write)));
        state.log.tail.push(Record::Write { index, write, staged });
        state.is_stored = false;
        Some(())
    }

    fn branch(&self, state: &mut State) {
        let is_random = self.keeps(Rule::BranchesAreRandom);
        let branch = if is_random { state.power_cuts + state.restores } else { state.log.branch() + 1 };
        state.log.tail.push(Record::Branch(branch));
        state.is_stored = false;
    }

    fn restore(&self, state: &mut State, holder_too: bool, uncommitted: Option<usize>) -> Option<()> {
        state.restores += (state.restores < self.scenario.restores).then_some(1)?;
        let (log, store) = state.backup.clone()?;
        state.undone = Some((std::mem::replace(&mut state.log, log).checkpoint, state.store.clone()));
        state.previous = state.log.checkpoint.clone();
        if holder_too {
            state.store = store;
        }
        state.exposed = (1 << state.writes) - 1;
        for record in &state.log.tail {
            if let Record::Write { write, staged: None, .. } = record {
                state.exposed &= !(1 << write);
            }
        }
        uncommitted.map_or(Some(()), |index| self.write(state, index, false))?;
        self.branch(state);
        Some(())
    }

    /// The next checkpoint, and the object for each position of the tail that has a write.
    fn fold(&self, log: &Log) -> (Checkpoint, Vec<(u8, Id)>) {
        let (mut next, mut targets) =
            (Checkpoint { through: log.last(), ..log.checkpoint.clone() }, Vec::new());
        let enter =
            |next: &mut Checkpoint, branch| next.past |= 1 << std::mem::replace(&mut next.branch, branch);
        let begins_at_checkpoint = self.keeps(Rule::BranchBeginsAtCheckpoint);
        log.branches().filter(|_| begins_at_checkpoint).for_each(|branch| enter(&mut next, branch));
        for (position, record) in log.records() {
            match record {
                Record::Branch(_) if begins_at_checkpoint => {}
                Record::Branch(branch) => enter(&mut next, branch),
                Record::Write { index, write, .. } => {
                    let is_writable =
                        |id: &Id| id.branch == next.branch || !self.keeps(Rule::OldObjectsFreeze);
                    let object = next.inode.iter().flatten().map(|it| it.object).find(is_writable);
                    let object =
                        object.unwrap_or(Id { is_staged: false, birth: position, branch: next.branch });
                    next.inode[index] = Some(Mapping { object, version: position, write });
                    let layer = next.inode.iter_mut().flatten().filter(|it| it.object == object);
                    layer.for_each(|it| it.version = position);
                    targets.push((position, object));
                }
            }
        }
        (next, targets)
    }

    /// The write that a successor finds for the record at `position`.
    pub(super) fn load(&self, state: &State, position: u8) -> Option<u8> {
        let (_, Record::Write { index, write, staged }) = state.log.records().find(|it| it.0 == position)?
        else {
            return None;
        };
        let Some(staged) = staged else { return Some(write) };
        let targets = self.fold(&state.log).1;
        let is_searched =
            |id: &&Id| self.keeps(Rule::SuccessorSearchesSlot) || targets.contains(&(position, **id));
        // Only these are compared with the pointer's fingerprint.
        let mut promoted =
            state.store.keys().filter(is_searched).filter_map(|&id| read(&state.store, id, position, index));
        read(&state.store, staged, staged.birth, index).or(promoted.find(|&found| found == write))
    }

    fn write_back(&self, state: &mut State) -> Option<()> {
        (!state.log.tail.is_empty()).then_some(())?;
        let targets = self.fold(&state.log).1;
        for index in 0..BLOCKS {
            let Some((position, Record::Write { write, staged, .. })) = state.log.newest(index) else {
                continue;
            };
            let found = self.load(state, position);
            let block =
                Block { position, is_discarded: found.is_none(), write: Reverse(found.unwrap_or(write)) };
            merge(&mut state.store, targets.iter().find(|it| it.0 == position)?.1, index, Some(block));
            staged.map(|id| state.store.remove(&id));
        }
        state.is_stored = true;
        Some(())
    }

    fn audit(&self, state: &mut State, object: Id, by: Mark) -> Option<()> {
        let mark = match by {
            Mark::Last => state.log.checkpoint.clone(),
            Mark::Previous => state.previous.clone(),
            Mark::Undone => state.undone.as_ref()?.0.clone(),
        };
        let pins = mark.inode.map(|it| it.filter(|it| it.object == object).map(|it| it.version));
        let is_named = pins != [None; BLOCKS];
        if object.branch != mark.branch && mark.past >> object.branch & 1 == 0 && !is_named {
            let is_confirmed = state.log.branch() == mark.branch || !self.keeps(Rule::AuditAsksWriter);
            (is_confirmed && self.keeps(Rule::UnknownBranchesAreFreed)).then_some(())?;
        }
        let is_ended = object.branch != mark.branch && self.keeps(Rule::EndedBranchesAreFreedWhole);
        let until = if is_ended { u8::MAX } else { mark.through };
        if !is_named && object.birth <= until {
            state.store.remove(&object);
        }
        for (block, pin) in state.store.get_mut(&object).into_iter().flatten().zip(pins) {
            let is_garbage =
                |it: &&mut Block| it.position <= until && pin.is_none_or(|pin| it.position > pin);
            block.iter_mut().filter(is_garbage).for_each(|it| it.is_discarded = true);
        }
        Some(())
    }
}
