//! A store on a fake machine, and blocks whose bytes follow from their address.

use std::time::Duration;

use kelpie_sim_env::{Drive, Machine, Process, World};
use kelpie_store::{Options, Space, Store, WriteError};
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, Change, Content, Coverage, DiskId, ObjectId, Position, Slot,
};

pub const MIB: u64 = 1 << 20;
pub const START: (u16, Position) = (0, Position::ZERO);

pub struct Rig {
    pub store: Store,
    pub options: Options,
    pub process: Process,
    pub machine: Machine,
    pub drive: Drive,
    pub world: World,
}

impl Rig {
    /// With an odd seed the store has so little memory that leaves come and go all the time.
    pub fn new(seed: u64) -> Self {
        let mut options = Options::default();
        if seed % 2 == 1 {
            options.base_memory = 32 << 10;
        }
        let world = World::new(seed);
        let machine = world.machine("a:1");
        let (process, store) = open(&world, &machine, options);
        Self { store, options, process, drive: machine.drive(), machine, world }
    }

    /// To be called after a kill or a power cut.
    pub fn boot(&mut self) {
        (self.process, self.store) = open(&self.world, &self.machine, self.options);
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

fn open(world: &World, machine: &Machine, options: Options) -> (Process, Store) {
    let process = machine.boot();
    let env = process.env();
    let store = world.run(process.spawn(Store::open(env.rt, env.folder, options))).unwrap().unwrap();
    (process, store)
}

pub fn object(slot: u32) -> ObjectId {
    ObjectId { birth: Position(1), ..ObjectId::first_in(DiskId(256), Slot(slot)) }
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

/// Makes each block end with its own CRC-32C, as ext4's do. They then all have the same one.
pub fn self_checked(mut change: Change) -> Change {
    for block in &mut change.blocks {
        let mut bytes = data(change.object, block.index, block.position.0).bytes[..BLOCK_SIZE - 4].to_vec();
        // Most of it is the same in all, so a write that is cut short often leaves a whole older block.
        bytes[..BLOCK_SIZE - 32].fill(0);
        bytes.extend(kelpie_types::crc32c(&bytes).to_le_bytes());
        block.content = Content::Data(BlockData::new(change.object, block.index, bytes.into()));
    }
    change
}
