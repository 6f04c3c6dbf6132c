//! A store on a fake machine, and blocks whose bytes follow from their address.

use std::time::Duration;

use kelpie_fake::{Drive, Machine, Process, World};
use kelpie_store::{Space, Store, WriteError};
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, Change, Content, Coverage, DiskId, ObjectId, Position, Slot,
};

pub const MIB: u64 = 1 << 20;
pub const START: (u16, Position) = (0, Position::ZERO);

pub struct Rig {
    pub store: Store,
    pub process: Process,
    pub machine: Machine,
    pub drive: Drive,
    pub world: World,
}

impl Rig {
    pub fn new(seed: u64) -> Self {
        let world = World::new(seed);
        let machine = world.machine("a:1");
        let (process, store) = open(&world, &machine);
        Self { store, process, drive: machine.drive(), machine, world }
    }

    /// To be called after a kill or a power cut.
    pub fn boot(&mut self) {
        (self.process, self.store) = open(&self.world, &self.machine);
    }

    pub fn power_cycle(&mut self) {
        self.machine.power_cut();
        self.boot();
    }

    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        self.world.run(future)
    }

    /// Long enough for all background work to end.
    pub fn rest(&self) {
        self.world.run_for(Duration::from_secs(10));
    }

    pub fn merge(&self, change: Change) -> Result<(), WriteError> {
        self.run(self.store.merge(vec![change], Space::Normal))
    }

    pub fn blocks(&self, object: ObjectId) -> Vec<Block> {
        self.run(self.store.export(object, &Coverage::default(), START, usize::MAX)).unwrap().blocks
    }

    /// Removes every copy, and checks that all the space comes back.
    pub fn assert_empties(&mut self) {
        self.store
            .scan(ObjectId::default(), usize::MAX)
            .iter()
            .for_each(|info| self.store.remove(info.object));
        self.rest();
        for _ in 0..2 {
            let usage = self.store.usage();
            assert_eq!((usage.objects, usage.used_bytes, self.store.partitions()), (0, 0, vec![]));
            let total = self.drive.used_space();
            assert!(total <= 5 * MIB, "{total} bytes are left");
            self.power_cycle();
            self.rest();
        }
        // Not one page may leak: with the log out of the way, only those kept back are left.
        self.machine.kill();
        let others = self.drive.files().into_iter().filter(|name| !name.starts_with("store-data"));
        others.for_each(|name| self.drive.remove_file(&name));
        assert!(self.drive.used_space() <= 2 * MIB, "{} bytes of data are left", self.drive.used_space());
    }
}

fn open(world: &World, machine: &Machine) -> (Process, Store) {
    let process = machine.boot();
    let env = process.env();
    let store = world.run(process.spawn(Store::open(env.rt, env.folder))).unwrap().unwrap();
    (process, store)
}

pub fn object(slot: u32) -> ObjectId {
    ObjectId { disk: DiskId(256), slot: Slot(slot), birth: Position(1) }
}

pub fn data(object: ObjectId, index: u16, position: u64) -> BlockData {
    let word = [u64::from(object.slot.0) << 16 | u64::from(index), position].map(u64::to_le_bytes);
    BlockData::new(object, index, word.as_flattened().repeat(BLOCK_SIZE / 16).into())
}

pub fn block(object: ObjectId, index: u16, position: u64, floor: u64) -> Block {
    let content = Content::Data(data(object, index, position));
    Block { index, position: Position(position), floor: Position(floor), content }
}

/// One write of `indices` at `position`, which completes the coverage up to there.
pub fn write(object: ObjectId, indices: impl IntoIterator<Item = u16>, position: u64, floor: u64) -> Change {
    let blocks = indices.into_iter().map(|index| block(object, index, position, floor)).collect();
    Change { object, coverage: Coverage::up_to(Position(position)), blocks }
}
