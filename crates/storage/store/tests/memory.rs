//! What the store allocates for one operation. It is a program of its own, since it replaces the allocator.

use std::time::Duration;

use kelpie_sim_env::{CountingHeap, World};
use kelpie_store::{Options, Space, Store};
use kelpie_types::{Block, BlockMask, Change, Content, Coverage, DiskId, ObjectId, Pin, Position, Slot};

const MEMORY: u64 = 2 << 20;
const SNAPSHOTS: u64 = 256;

#[global_allocator]
static HEAP: CountingHeap = CountingHeap;

fn object(slot: u64) -> ObjectId {
    ObjectId { birth: Position(1), ..ObjectId::first_in(DiskId(256), Slot(slot as u32)) }
}

/// Of the whole object, after the `nth` snapshot.
fn trim(object: ObjectId, nth: u64) -> Change {
    let (position, floor) = (Position(nth + 1), Position(nth));
    let blocks = (0..1024).map(|index| Block { index, position, floor, content: Content::Discarded });
    Change { object, coverage: Coverage::up_to(position), blocks: blocks.collect() }
}

/// The most that a store allocates for some work on each of `objects`, over which the snapshots' trims are spread.
fn peak_of(objects: u64, work: impl AsyncFn(&Store, ObjectId, &[Pin])) -> i64 {
    let world = World::new(0);
    let process = world.machine("a:1").boot();
    let (env, options) = (process.env(), Options { base_memory: MEMORY, ..Options::default() });
    let store = world.run(process.spawn(Store::open(env.rt, env.folder, options))).unwrap().unwrap();
    let mut pins = Vec::new();
    for nth in 0..SNAPSHOTS {
        world.run(store.merge(vec![trim(object(nth % objects), nth)], Space::Normal)).unwrap();
        pins.push(Pin { version: Position(nth + 1), blocks: BlockMask::of_range(0..1024) });
    }
    world.run_for(Duration::from_secs(10));
    HEAP.reset();
    (0..objects).for_each(|slot| world.run(work(&store, object(slot), &pins)));
    world.run_for(Duration::from_secs(10));
    HEAP.peak()
}

fn peak_of_retaining(objects: u64) -> i64 {
    peak_of(objects, async |store, object, pins| {
        assert_eq!(store.retain(object, Position::ZERO, Position(SNAPSHOTS), pins).await, Ok(0));
    })
}

#[test]
fn an_object_with_many_snapshots_is_retained_within_the_memory_of_the_store() {
    let spread = peak_of_retaining(SNAPSHOTS);
    assert!(spread <= MEMORY as i64, "many objects took {spread} bytes");
    let together = peak_of_retaining(1);
    assert!(together <= MEMORY as i64, "one object's history took {together} bytes");
}

#[test]
fn an_object_with_many_snapshots_is_read_out_and_removed_within_the_memory_of_the_store() {
    let peak = peak_of(1, async |store, object, pins| {
        assert_eq!(store.missed(object, &pins[..1], false).await, Ok(vec![BlockMask::default()]));
        assert!(store.known_damage(object).await.unwrap().blocks.is_empty());
        let nearly_all = Coverage::up_to(Position(SNAPSHOTS - 1));
        let export = store.export(object, &nearly_all, (0, Position::ZERO), usize::MAX).await.unwrap();
        assert_eq!(export.blocks.len(), 1024);
        store.remove(object);
    });
    assert!(peak <= MEMORY as i64, "it took {peak} bytes");
}

/// The fake drive keeps both mirrors of the new leaves in memory too, which is as much again.
#[test]
fn an_object_with_many_snapshots_is_changed_and_flushed_without_loading_its_whole_map() {
    let peak = peak_of(1, async |store, object, _| {
        for nth in SNAPSHOTS..SNAPSHOTS + 5 {
            store.merge(vec![trim(object, nth)], Space::Normal).await.unwrap();
        }
    });
    assert!(peak <= 3 * MEMORY as i64, "it took {peak} bytes");
}
