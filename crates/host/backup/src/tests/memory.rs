//! What a backup holds in memory while it sends its packs.

use std::cell::Cell;
use std::sync::Arc;
use std::task::Poll;

use futures::future::poll_fn;
use kelpie_sim_env::CountingHeap;
use object_store::memory::InMemory;

use super::disk::{Image, MemoryDisk, Truth};
use crate::location::Location;
use crate::{Creation, Repository};

#[global_allocator]
static HEAP: CountingHeap = CountingHeap;

const BLOCKS: usize = 1 << 19;

async fn held_at_first_pack(image: Image) -> i64 {
    let (truth, store, held) = (Truth::default(), Arc::new(InMemory::new()), Cell::new(None));
    let repository = Repository::at(Location {
        store,
        url: "memory:".into(),
        endpoint: None,
        directory: None,
        bucket: None,
    });
    let disk = MemoryDisk::new(&truth);
    disk.state.borrow_mut().image = image;
    HEAP.reset();
    let note = |_, _| held.set(held.get().or(Some(HEAP.held())));
    let creation = Creation::new(&repository, "vm", &note);
    let mut backup = Box::pin(creation.back_up(&disk, "first", false));
    poll_fn(|context| {
        assert!(backup.as_mut().poll(context).is_pending(), "the backup ended early");
        held.get().map_or(Poll::Pending, Poll::Ready)
    })
    .await
}

// Known issue: bug 1965.
#[tokio::test]
#[should_panic(expected = "memory grows with the changed ranges")]
async fn a_fragmented_disk_takes_no_more_memory_than_another_with_as_much_data() {
    let whole = held_at_first_pack([vec![1; BLOCKS], vec![0; BLOCKS]].concat()).await;
    let more = held_at_first_pack([1, 0].repeat(BLOCKS)).await - whole;
    assert!(more < 4 << 20, "memory grows with the changed ranges, by {} bytes each", more / BLOCKS as i64);
}
