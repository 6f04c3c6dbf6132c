//! A writer's clock stops or crawls while it is replaced. It must not answer as if it were still the writer.

use futures::join;
use kelpie_node_api::{Control, DiskCommand, IoError};
use kelpie_sim::{Cluster, Layout};

use crate::rig::*;

const SEEDS: u64 = 8;

/// Node 0 is inside a VM that is paused just after a read, and resumed after a takeover.
pub fn read_after_a_stopped_clock(seed: u64) {
    Cluster::simulate(seed, Layout::of(7), async |cluster| {
        let old = create(&cluster, "disk", 0).await;
        write_slots(&old, 1, 1).await;
        old.flush().await.unwrap();
        expect_slots(&old, 1, 1).await;
        let gateway = cluster.server(0).process;
        gateway.suspend();

        let new = cluster.server(1).open("disk").await.unwrap();
        write_slots(&new, 1, 2).await;
        new.flush().await.unwrap();
        gateway.resume();
        // The read has told the gateway that it is replaced, so the flush must fail too.
        let (read, flush) = (old.read(0, BLOCK).await, old.flush().await);
        assert_eq!([read.map(drop), flush], [Err(IoError::Fenced); 2], "wrong answer");
        expect_slots(&new, 1, 2).await;
    });
}

#[test]
fn a_gateway_whose_clock_stopped_serves_no_stale_read() {
    (0..SEEDS).for_each(read_after_a_stopped_clock);
}

#[test]
fn a_gateway_whose_clock_stopped_answers_no_write_once_it_is_replaced() {
    for seed in 0..SEEDS {
        Cluster::simulate(seed, Layout::of(7), async |cluster| {
            let old = create_reserved(&cluster, "disk", 0).await;
            write_slots(&old, 4, 1).await;
            let gateway = cluster.server(0).process;
            gateway.suspend();

            let new = open_reserved(&cluster, "disk", 1).await;
            new.write(0, block(2)).await.unwrap();
            gateway.resume();
            assert_eq!(old.write(0, block(3)).await, Err(IoError::Fenced), "wrong answer");
            expect_slots(&new, 1, 2).await;
        });
    }
}

#[test]
fn a_gateway_whose_clock_crawls_serves_no_stale_read() {
    Cluster::simulate(1, Layout::of(7), async |cluster| {
        let old = create(&cluster, "disk", 0).await;
        write_slots(&old, 1, 1).await;
        expect_slots(&old, 1, 1).await;
        cluster.machine(0).set_drift(-990_000);
        cluster.machine(0).set_isolated(true);

        write_slots(&cluster.server(1).open("disk").await.unwrap(), 1, 2).await;
        let mend = async {
            cluster.sleep(secs(1)).await;
            cluster.machine(0).set_drift(0);
            cluster.world.heal();
        };
        let (read, ()) = join!(old.read(0, BLOCK), mend);
        assert_eq!(read.map(drop), Err(IoError::Fenced), "wrong answer");
    });
}

/// Each node in turn, so that the writer of the name's shard and that of the disk are among them.
#[test]
fn a_node_whose_clock_stopped_describes_no_disk_as_it_was() {
    for paused in 0..5 {
        Cluster::simulate(1, Layout::of(5), async |cluster| {
            let (server, other) = (cluster.server(paused), cluster.server((paused + 1) % 5));
            let guest = create(&cluster, "disk", paused).await;
            let look = async || {
                let both =
                    async |node: std::rc::Rc<kelpie_node::Node>| join!(node.disks(), node.disk("disk"));
                let (listed, shown) = server.call(both).await.unwrap();
                (listed.unwrap()[0].size, shown.unwrap().size)
            };
            assert_eq!(look().await, (SIZE, SIZE));
            server.process.suspend();
            other.execute("disk", DiskCommand::Resize { size: 2 * SIZE }).await.unwrap();
            server.process.resume();
            assert_eq!(look().await, (2 * SIZE, 2 * SIZE), "wrong answer through n{paused}");
            guest.flush().await.unwrap();
        });
    }
}

/// A clock crawls through most of a status's wait for a silent node, recovers, and then races.
#[test]
fn status_keeps_its_two_seconds_by_a_clock_that_changes_its_rate() {
    Cluster::simulate(1, Layout::of(5), async |cluster| {
        let (machine, server) = (cluster.machine(0), cluster.server(0));
        let own_clock = server.process.rt();
        cluster.machine(4).set_isolated(true);
        machine.set_drift(-999_000);
        let began = own_clock.now();
        let changes = async {
            cluster.sleep(secs(3)).await;
            machine.set_drift(0);
            cluster.sleep(secs(1)).await;
            machine.set_drift(19_000_000);
        };
        join!(server.status(), changes);
        let took = own_clock.now() - began;
        assert!(took < secs(2), "status took {took:?}");
    });
}
