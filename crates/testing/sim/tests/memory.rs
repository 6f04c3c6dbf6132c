//! What a node holds in memory. It is a program of its own, since it replaces the allocator.

use std::time::Duration;

use kelpie_node_api::DiskCommand;
use kelpie_sim::{Cluster, Layout};
use kelpie_sim_env::CountingHeap;

#[global_allocator]
static HEAP: CountingHeap = CountingHeap;

/// The keeper's part of a node's bound, in `journal/inner-bounds.md`.
const ALLOWANCE: i64 = 32 << 20;
const REST: Duration = Duration::from_secs(20);

/// What one more process of a node takes, which keeps the logs of so many idle disks.
fn held_by_a_keeper_of(disks: i64) -> i64 {
    Cluster::simulate(0, Layout::of(3), async |cluster| {
        for nth in 0..disks {
            let create = DiskCommand::Create { size: 1 << 30 };
            cluster.server(0).execute(&format!("disk{nth}"), create).await.unwrap();
        }
        // A start would free what is left of these.
        let mut earlier = Vec::new();
        // The fake drives are in memory too, and the first starts free much of them.
        for _ in 0..6 {
            cluster.sleep(REST).await;
            earlier.push(cluster.server(2));
            cluster.machine(2).kill();
            cluster.sleep(REST).await;
            HEAP.reset();
            cluster.start(2);
            cluster.sleep(REST).await;
            cluster.until_healthy(6 * REST).await;
        }
        HEAP.held()
    })
}

// Known issue: bug 1886.
#[test]
#[should_panic(expected = "the logs outgrow the keeper's allowance")]
fn the_logs_of_a_hundred_thousand_idle_disks_fit_in_the_memory_of_one_of_three_nodes() {
    let each = (held_by_a_keeper_of(2100) - held_by_a_keeper_of(100)) / 2000;
    assert!(each * 100_000 <= ALLOWANCE, "the logs outgrow the keeper's allowance, at {each} bytes each");
}
