//! Links between healthy nodes that stay broken, or stay unreliable.

use crate::harness::network::in_namespaces;
use crate::harness::{Cluster, MIB, number};

/// The only way between the two that are left is through the emptied one, which they have yet to admit.
#[test]
fn three_hosts_bear_a_broken_link_and_an_emptied_drive_together() {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(3, &[]);
        cluster.bridge();
        let mut cluster = cluster.launch();
        let image = cluster.fill("vm", 16 * MIB);
        cluster.drop_packets(0, "input", "ip saddr 10.91.0.2");
        cluster.destroy(&[2]);
        cluster.revive(&[2]);
        cluster.assert_heals(&[("vm", &image)]);
    });
}

/// TCP makes up for a packet that is lost, so what a node sees of a bad link is connections that break.
#[test]
fn repair_finishes_and_checks_pass_while_connections_keep_breaking() {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(5, &[("repair-after", "3s")]);
        cluster.bridge();
        let mut cluster = cluster.launch();
        let image = cluster.fill("vm", 128 * MIB);
        for node in cluster.all() {
            cluster.reset_connections(node, "tcp flags & psh != 0 numgen random mod 100 == 0");
        }
        cluster.destroy(&[4]);
        cluster.await_ok();
        for _ in 0..10 {
            assert!(number(&cluster.run("check")["objects"]) >= 32);
        }
        cluster.assert_holds(0, "vm", &image);
    });
}
