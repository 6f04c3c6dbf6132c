//! Deleting in any order never harms a relative, and leaves nothing behind.

use kelpie_node_api::{ClusterCommand, Control, DiskCommand};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const DELETE: DiskCommand = DiskCommand::Delete { with_snapshots: true };

async fn clone(cluster: &Cluster, name: &str, parent: &str) {
    execute(cluster, name, DiskCommand::Clone { parent: parent.into(), snapshot: "s".into() }).await;
}

fn take_any(cluster: &Cluster, left: &mut Vec<u64>) -> u64 {
    left.swap_remove(cluster.random().below(left.len() as u64) as usize)
}

#[test]
fn a_thousand_clones_of_one_snapshot() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        write_slots(&create(&cluster, "base", 0).await, 2, 5000).await;
        snapshot(&cluster, "base", "s").await;
        let mut left: Vec<u64> = (1..=1000).collect();
        for &number in &left {
            clone(&cluster, &format!("c{number}"), "base").await;
            write_slots(&open(&cluster, &format!("c{number}")).await, 1, number).await;
        }
        while !left.is_empty() {
            if left.len() == 700 {
                execute(&cluster, "base", DELETE).await;
            }
            if left.len().is_multiple_of(250) {
                cluster.sleep(QUIET).await;
                cluster.start(0);
                cluster.until_healthy(RECOVERY).await;
            }
            let number = take_any(&cluster, &mut left);
            let guest = open(&cluster, &format!("c{number}")).await;
            assert_eq!((read_number(&guest, 0).await, read_number(&guest, SLOT).await), (number, 5000));
            drop(guest);
            execute(&cluster, &format!("c{number}"), DELETE).await;
        }
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn a_thousand_snapshots_of_one_disk() {
    // Write `n` goes to place `n % PLACES`, so neighbours share all blocks but one.
    const PLACES: u64 = 5;
    let offset = |place: u64| place / 2 * SLOT + place % 2 * BLOCK as u64;
    Cluster::simulate(2, Layout::of(5), async |cluster| {
        let guest = create_reserved(&cluster, "disk", 0).await;
        let mut left: Vec<u64> = (1..=1000).collect();
        for &number in &left {
            guest.write(offset(number % PLACES), block(number)).await.unwrap();
            snapshot(&cluster, "disk", &format!("s{number}")).await;
        }
        let check = async |guest, newest: u64| {
            for number in (1..=newest).rev().take(PLACES as usize) {
                assert_eq!(read_number(&guest, offset(number % PLACES)).await, number);
            }
        };
        while !left.is_empty() {
            let number = take_any(&cluster, &mut left);
            check(open(&cluster, &format!("disk@s{number}")).await, number).await;
            execute(&cluster, "disk", DiskCommand::DeleteSnapshot { snapshot: format!("s{number}") }).await;
        }
        drop(guest);
        release(&cluster, "disk", 0).await;
        check(cluster.server(1).open("disk").await.unwrap(), 1000).await;
        execute(&cluster, "disk", DELETE).await;
        cluster.until_empty(RECOVERY).await;
    });
}

/// Each generation writes a block of its own, and overwrites the first.
pub fn clones_fifty_deep() {
    let offset = |depth: u64| depth % 3 * SLOT + depth * BLOCK as u64;
    Cluster::simulate(3, Layout::of(5), async |cluster| {
        drop(create(&cluster, "d0", 0).await);
        for depth in 1..=50 {
            let (name, parent) = (format!("d{depth}"), format!("d{}", depth - 1));
            snapshot(&cluster, &parent, "s").await;
            clone(&cluster, &name, &parent).await;
            let guest = open(&cluster, &name).await;
            guest.write(0, block(depth)).await.unwrap();
            guest.write(offset(depth), block(depth)).await.unwrap();
        }
        let mut left: Vec<u64> = (0..=50).collect();
        while let Some(&deepest) = left.iter().max() {
            // Through a node that has just started, so that nothing comes from a cache.
            cluster.start(0);
            cluster.until_healthy(RECOVERY).await;
            let guest = cluster.server(0).open(&format!("d{deepest}")).await.unwrap();
            assert_eq!(read_number(&guest, 0).await, deepest, "wrong answer");
            for depth in 1..=50 {
                let expected = if depth <= deepest { depth } else { 0 };
                assert_eq!(read_number(&guest, offset(depth)).await, expected, "wrong answer");
            }
            drop(guest);
            for _ in 0..left.len().min(4) {
                execute(&cluster, &format!("d{}", take_any(&cluster, &mut left)), DELETE).await;
            }
            cluster.sleep(QUIET).await;
        }
        cluster.until_empty(RECOVERY).await;
    });
}

#[test]
fn clones_fifty_deep_outlive_their_ancestors() {
    clones_fifty_deep();
}

#[test]
fn a_flattened_clones_commands_do_not_wait_for_its_former_parent() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        const WRITER: usize = 6;
        let image = create(&cluster, "image", WRITER).await;
        write_slots(&image, 1, 1).await;
        snapshot(&cluster, "image", "s").await;
        clone(&cluster, "vm", "image").await;
        // One step copies the slot, and the next finds nothing left.
        for _ in 0..3 {
            execute(&cluster, "vm", DiskCommand::Flatten).await;
        }
        cluster.sleep(QUIET).await;
        // Only the parent's writer is slow.
        drop(open_reserved(&cluster, "vm", 0).await);
        cluster.machine(WRITER).set_extra_latency(secs(1) / 5);

        let began = cluster.rt().now();
        for size in 2..12 {
            let resize = DiskCommand::Resize { size: size * SIZE };
            assert_eq!(cluster.server(0).execute("vm", resize).await, Ok(()));
        }
        let took = cluster.rt().now() - began;
        assert!(took < secs(2), "ten commands took {took:?}");
    });
}

/// Commands keep interrupting the request to a slow parent, and then the clone's node may die.
#[test]
fn a_flattened_clone_lets_go_of_its_parent_however_often_that_is_interrupted() {
    for (seed, dies) in (0..6).zip([false, true].into_iter().cycle()) {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            const WRITER: usize = 6;
            let image = create(&cluster, "image", WRITER).await;
            write_slots(&image, 2, 1).await;
            snapshot(&cluster, "image", "s").await;
            clone(&cluster, "vm", "image").await;
            let guest = cluster.server(0).open("vm").await.unwrap();
            cluster.machine(WRITER).set_extra_latency(secs(1) / 5);
            let flattens = std::iter::repeat_n(DiskCommand::Flatten, 4);
            for command in flattens.chain((2..4 + seed).map(|size| DiskCommand::Resize { size: size * SIZE }))
            {
                assert_eq!(cluster.server(0).execute("vm", command).await, Ok(()));
            }
            drop((guest, image));
            if dies {
                cluster.start(0);
            }
            cluster.machine(WRITER).set_extra_latency(secs(0));
            cluster.until_healthy(RECOVERY).await;
            cluster.sleep(RECOVERY).await;

            let snapshots = cluster.server(1).call(async |node| node.snapshots("image").await).await;
            assert_eq!(snapshots.unwrap().unwrap()[0].clones, 0, "the hold was forgotten");
            execute(&cluster, "image", DELETE).await;
            cluster.sleep(RECOVERY).await;
            expect_slots(&open(&cluster, "vm").await, 2, 1).await;
        });
    }
}

/// Of so many images, some lose a page of their inode.
#[test]
fn a_flatten_that_cannot_go_on_does_not_say_that_its_step_was_done() {
    Cluster::simulate(1, Layout::of(6), async |cluster| {
        let clones: Vec<_> = (0..32).map(|number| format!("vm{number}")).collect();
        for name in &clones {
            let image = format!("image-of-{name}");
            write_slots(&create(&cluster, &image, 0).await, 1, 1).await;
            snapshot(&cluster, &image, "s").await;
            clone(&cluster, name, &image).await;
        }
        cluster.sleep(2 * QUIET).await;
        // A restart empties the gateways' caches of pages.
        for node in 0..3 {
            cluster.start(node);
            cluster.sleep(secs(5)).await;
            cluster.until_healthy(RECOVERY).await;
        }
        (3..6).for_each(|node| cluster.destroy(node));
        cluster.sleep(secs(10)).await;
        let lost = ["n3", "n4", "n5"].map(String::from).into();
        administer(&cluster, ClusterCommand::AcceptLoss { lost }).await;

        let mut failures = 0;
        for name in clones {
            let flatten = async move |node: std::rc::Rc<kelpie_node::Node>| {
                for _ in 0..5 {
                    node.execute(&name, DiskCommand::Flatten, node.ticket(&name).await?).await?;
                }
                node.disk(&name).await
            };
            match cluster.server(0).call(flatten).await.unwrap() {
                Ok(disk) => assert!(disk.parent.is_none(), "{} is flattened for ever", disk.name),
                Err(_) => failures += 1,
            }
        }
        assert!(failures > 0, "nothing was lost");
    });
}
