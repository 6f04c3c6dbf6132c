//! Harm to a holder's files. They must open, and give each block rightly or not at all.

#![no_main]

use kelpie_env::Env;
use kelpie_fuzz::files::{Input, Sample};
use kelpie_store::{Options, Space, Store};
use kelpie_types::{
    BLOCK_SIZE, Block, BlockData, BlockMask, Change, Content, Coverage, DiskId, ObjectId, Position, Slot,
};

/// Slot, position and how many blocks. The last makes a map too large for the log.
const WRITES: [(u32, u64, u16); 5] = [(0, 1, 3), (1, 2, 1), (0, 3, 2), (2, 4, 1), (3, 5, 700)];

/// With so little memory, the large map is written to leaves.
fn options() -> Options {
    Options { base_memory: 16 << 10, ..Options::default() }
}

fn object(slot: u32) -> ObjectId {
    ObjectId { birth: Position(1), ..ObjectId::first_in(DiskId(300), Slot(slot)) }
}

fn data(slot: u32, position: u64, index: u16) -> BlockData {
    BlockData::new(object(slot), index, vec![position as u8; BLOCK_SIZE].into())
}

fn change((slot, position, count): (u32, u64, u16)) -> Change {
    let block = |index| Block {
        index,
        position: Position(position),
        floor: Position::ZERO,
        content: if index < 4 { Content::Data(data(slot, position, index)) } else { Content::Discarded },
    };
    let (coverage, blocks) = (Coverage::up_to(Position(position)), (0..count).map(block).collect());
    Change { object: object(slot), coverage, blocks }
}

async fn fill(env: Env) {
    let store = Store::open(env.rt, env.folder, options()).await.unwrap();
    for write in WRITES {
        store.merge(vec![change(write)], Space::Normal).await.unwrap();
        store.remove(object(2));
    }
    // The log ends with what a start must verify: an overwrite of a snapshot's block, and a staged write.
    let mut overwrite = change((3, 6, 2));
    overwrite.blocks.iter_mut().for_each(|block| block.floor = Position(5));
    store.merge(vec![overwrite], Space::Normal).await.unwrap();
    let staged = ObjectId { birth: Position::FIRST_STAGED, ..object(4) };
    let content = Content::Data(BlockData::new(staged, 0, vec![7; BLOCK_SIZE].into()));
    let blocks = vec![Block { index: 0, position: staged.birth, floor: Position::ZERO, content }];
    let change = Change { object: staged, coverage: Coverage::up_to(staged.birth), blocks };
    store.merge(vec![change], Space::Normal).await.unwrap();
}

async fn examine(env: Env, forged: bool) {
    let Ok(store) = Store::open(env.rt, env.folder, options()).await else { return };
    for (slot, position, _) in WRITES {
        let read = store.read(object(slot), Position(position), &BlockMask::of_range(0..1)).await;
        assert!(forged || read.is_err() || read == Ok(vec![data(slot, position, 0)]));
    }
    for copy in store.scan(ObjectId::default(), 10) {
        let _ = store.export(copy.object, &Coverage::default(), (0, Position::ZERO), 1 << 16).await;
        let _ = store.verify(copy.object).await;
    }
    store.usage();
    // Forged records can disagree about who owns a page. That is a broken invariant, which rightly
    // stops the writer when it meets it.
    if !forged {
        store.merge(vec![change((0, 9, 3))], Space::Normal).await.unwrap();
        let read = store.read(object(0), Position(9), &BlockMask::of_range(0..1)).await;
        assert!(read == Ok(vec![data(0, 9, 0)]));
    }
}

thread_local!(static SAMPLE: Sample = Sample::new(fill));

libfuzzer_sys::fuzz_target!(|input: Input| {
    let forged = input.forged;
    SAMPLE.with(|sample| sample.harm(&input, async move |env| examine(env, forged).await));
});
