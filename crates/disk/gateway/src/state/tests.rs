use std::cell::Cell;
use std::sync::Arc;

use kelpie_inode::Action;
use kelpie_sim_env::World;
use kelpie_types::{BLOCK_SIZE, DiskId, Life, NodeId};

use super::*;
use crate::budget::Budget;
use crate::inode_cache::InodeMemory;
use crate::ownership::attachment::Attachment;

const MEMORY: u64 = 1 << 20;

/// Commits each record at once, until it is cut off.
#[derive(Default)]
struct FakeLog {
    last: Cell<Position>,
    is_deposed: Cell<bool>,
    is_full: Cell<bool>,
    cut_off_at: Cell<Option<Position>>,
}

impl Log for FakeLog {
    fn append(&self, _: &Op, _: Bytes) -> Position {
        self.last.update(Position::next);
        self.last.get()
    }

    fn last(&self) -> Position {
        self.last.get()
    }

    fn committed(&self) -> Position {
        self.cut_off_at.get().unwrap_or(self.last.get())
    }

    fn is_trimmed(&self) -> bool {
        false
    }

    fn is_deposed(&self) -> bool {
        self.is_deposed.get()
    }

    fn lacks_room(&self) -> bool {
        self.is_full.get()
    }

    fn follow_this_node(&self) {}
}

/// An empty disk with a guest.
struct Rig {
    state: DiskState,
    log: Rc<FakeLog>,
    attachment: Attachment,
    _world: World,
}

#[derive(Debug, PartialEq)]
enum Outcome {
    Appended { records: u64 },
    Lacks(Lack),
    Deposed,
}

impl Rig {
    fn new() -> Self {
        Self::attached_by(None)
    }

    /// The next session, in a log that has lost every write. It commits none itself.
    fn resume(self) -> Option<Self> {
        let mut next = Self::attached_by(Some(self.attachment));
        next.log.cut_off_at.set(Some(next.log.last()));
        next.state.resume(&next.attachment, &self.state).then_some(next)
    }

    fn attached_by(attachment: Option<Attachment>) -> Self {
        let (world, log) = (World::new(1), Rc::new(FakeLog::default()));
        let (rt, share) = (world.rt(), Arc::new(Budget::new(MEMORY)).share());
        let inodes = InodeCache::start(&rt, &InodeMemory::new(0, 1), 0);
        let attachment = attachment.unwrap_or_else(|| Attachment::new(&rt, "disk"));
        let base = Base { meta: Meta::new(DiskId::FIRST, 1 << 30), through: Position::ZERO };
        let mut state = DiskState::new(Resources { log: log.clone(), rt, share, inodes }, base, &[], false);
        let (gateway, life) = (NodeId(1), Life::default());
        state.append_command(Op::Attach { id: attachment.id, gateway, life, epoch: 1, part: None });
        Self { state, log, attachment, _world: world }
    }

    fn try_change(&mut self, record: Record, standing: Standing) -> Outcome {
        let (is_trim, before) = (matches!(record, Record::Zeros(_)), self.log.last());
        let change = GuestChange { attachment: &self.attachment, logged: 0, is_trim, passing: None };
        let outcome = match self.state.admit(&change, standing) {
            Admit::Go(permit) => {
                Outcome::Appended { records: permit.append([record]).unwrap().last.0 - before.0 }
            }
            Admit::Wait(lack) => Outcome::Lacks(lack),
            Admit::Deposed => Outcome::Deposed,
        };
        self.state.check();
        outcome
    }

    fn write(&mut self, blocks: usize) -> Outcome {
        self.try_change(
            Record::Data { block: 0, bytes: vec![1; blocks * BLOCK_SIZE].into() },
            Standing::First,
        )
    }

    fn checkpoint(&mut self) {
        let through = self.state.begin_checkpoint().through;
        let base = Base { meta: self.state.head.clone(), through };
        self.state.move_base(base, self.state.tail.steps().len());
        self.state.check();
        self.state.clean_singles();
        assert_eq!(self.state.clean_runs(0, usize::MAX), None);
        self.state.end_checkpoint();
        self.state.check();
    }
}

const ONE_RECORD: Outcome = Outcome::Appended { records: 1 };

#[test]
fn a_disk_that_has_its_share_of_memory_waits_for_its_checkpoint() {
    let mut rig = Rig::new();
    assert_eq!(rig.write(192), Outcome::Appended { records: 3 });
    assert_eq!(rig.write(1), Outcome::Lacks(Lack::Memory));
    rig.checkpoint();
    assert_eq!(rig.state.share().held(), 0);
    assert_eq!(rig.try_change(Record::Zeros(0..1), Standing::BehindOthers), Outcome::Lacks(Lack::Memory));
    assert_eq!(rig.write(1), ONE_RECORD);
}

#[test]
fn only_a_trim_that_has_waited_overdraws_memory_and_only_on_full_drives() {
    let mut rig = Rig::new();
    rig.write(192);
    let trim = |rig: &mut Rig, standing| rig.try_change(Record::Zeros(0..1), standing);
    assert_eq!(trim(&mut rig, Standing::FirstAfterWaiting), Outcome::Lacks(Lack::Memory));
    rig.state.note_out_of_space();
    assert_eq!(trim(&mut rig, Standing::First), Outcome::Lacks(Lack::Memory));
    let write = Record::Data { block: 0, bytes: vec![1; BLOCK_SIZE].into() };
    assert_eq!(rig.try_change(write, Standing::FirstAfterWaiting), Outcome::Lacks(Lack::Memory));
    assert_eq!(trim(&mut rig, Standing::FirstAfterWaiting), ONE_RECORD);
}

#[test]
fn no_permit_is_given_for_full_keepers_a_lost_log_or_an_ended_attachment() {
    let mut rig = Rig::new();
    rig.log.is_full.set(true);
    assert_eq!(rig.write(1), Outcome::Lacks(Lack::LogSpace));
    rig.log.is_full.set(false);
    rig.log.is_deposed.set(true);
    assert_eq!(rig.write(1), Outcome::Deposed);
    rig.log.is_deposed.set(false);
    assert_eq!(rig.write(1), ONE_RECORD);
    rig.attachment.fenced.set(true);
    assert_eq!(rig.write(1), Outcome::Deposed);
}

#[test]
fn a_committed_write_that_is_lost_twice_is_never_taken_for_a_failed_one() {
    let mut rig = Rig::new();
    rig.write(1);
    rig.log.cut_off_at.set(Some(rig.log.last()));
    rig.write(2);
    for _ in 0..2 {
        rig = rig.resume().unwrap();
        let written: Vec<_> =
            rig.state.tail.steps().iter().filter_map(Step::blocks).map(|it| it.end).collect();
        assert_eq!(written, [1]);
    }
}

/// Bug 4281.
#[test]
fn an_attachment_ends_if_the_keepers_have_no_room_to_save_a_committed_write_again() {
    let mut rig = Rig::new();
    rig.write(1);
    rig = rig.resume().unwrap();
    rig.state.note_abandonment();
    assert!(rig.resume().is_none(), "it has gone on without a write that was answered");
}

/// Bug 4280.
#[test]
fn an_attachment_ends_if_the_log_has_lost_a_write_that_a_checkpoint_had_taken_up() {
    let mut rig = Rig::new();
    rig.write(1);
    rig.checkpoint();
    rig.write(2);
    assert!(rig.resume().is_none(), "it has gone on without a write that was answered");
}

#[test]
#[should_panic = "data needs a permit"]
fn a_trim_cannot_pass_for_a_command() {
    Rig::new().state.append_command(Op::Zero { serial: 0, block: 0, count: 1 });
}

#[test]
#[should_panic = "a disk holds the memory of its records"]
fn a_simulated_node_soon_notices_memory_that_has_leaked() {
    let state = &mut Rig::new().state;
    state.change(|_| ());
    state.change(|state| state.memory.share.take(1));
    (0..20).for_each(|_| state.change(|_| ()));
}

#[test]
#[should_panic = "the head is what a successor would replay"]
fn a_change_to_the_head_that_has_no_record_is_noticed() {
    let state = &mut Rig::new().state;
    state.head.apply(Position(2), &Op::act(0, Action::Resize { size: 2 << 30 }));
    state.check();
}

#[test]
#[should_panic = "reads see the newest change"]
fn a_dirty_map_that_shows_a_write_after_its_rollback_is_noticed() {
    let mut rig = Rig::new();
    rig.state.append_action(Action::Snapshot { name: "before".into(), created: 0 });
    rig.write(1);
    // A replay leaves the map to be made anew at its end.
    let op = Op::act(0, Action::Rollback { name: "before".into() });
    rig.state.replay(Step { position: rig.log.last().next(), op, body: Bytes::new() });
    rig.state.check();
}
