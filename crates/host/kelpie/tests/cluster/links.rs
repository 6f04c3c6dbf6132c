//! Links between healthy nodes that stay broken, or stay unreliable.

use crate::harness::network::in_namespaces;
use crate::harness::{Cluster, MIB, OBJECT, number, until};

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
        cluster.spawn(2);
        cluster.confirm_voters();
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

/// The emptied host's link lets so little data in that it can't fetch one whole object before the test gives up.
#[test]
fn an_emptied_hosts_data_survives_its_other_two_holders_before_that_host_has_filled() {
    const SLOTS: usize = 8;
    in_namespaces(|| {
        let mut cluster = Cluster::plan(7, &[]);
        cluster.bridge();
        let mut cluster = cluster.launch();
        let image = cluster.fill("vm", SLOTS * OBJECT);
        let holders = cluster.holders("vm", 0);
        let (emptied, doomed) = (holders[0], &holders[1..]);
        cluster.await_three_copies_and_no_more();
        let copies = cluster.total("objects");

        cluster.destroy(&[emptied]);
        cluster.drop_packets(emptied, "input", "meta length > 1400 limit rate over 20 kbytes/second");
        cluster.revive(&[emptied]);
        cluster.await_status("stand-ins to have what it lacks", |status| {
            let (nodes, problems) =
                (status["nodes"].as_array().unwrap(), status["problems"].as_array().unwrap());
            // Bytes, since a copy that is still on its way may count as an object.
            let slots: usize = nodes.iter().map(|node| number(&node["used_bytes"]) / OBJECT).sum();
            let objects: usize = nodes.iter().map(|node| number(&node["objects"])).sum();
            // It must have its vote and its logs back, or two more losses would be too many for those.
            let only_objects_are_left =
                problems.iter().all(|problem| problem.as_str().unwrap().starts_with("recovery has"));
            slots == 3 * SLOTS && objects >= copies && only_objects_are_left
        });
        assert_eq!(cluster.holders("vm", 0), holders, "the stand-ins must not have become homes");
        assert!(cluster.metric(emptied, "recovery_copied_bytes_total") < OBJECT);

        cluster.destroy(doomed);
        cluster.assert_holds(cluster.other_than(&holders), "vm", &image);

        cluster.drop_no_packets(emptied);
        // Health was never ok between the three losses, so the last empty folder waits for the operator's word.
        cluster.revive(&doomed[..1]);
        cluster.spawn(doomed[1]);
        let advice = format!("in the old folders of: n{}.", doomed[1]);
        // The one that waits may be the first node, and can speak only for itself.
        let member = cluster.other_than(&holders);
        let status = || cluster.try_via(member, "status").stdout;
        until("the third to wait", status, |status| status.contains(&advice));
        cluster.via(member, &format!("member remove n{} --yes", doomed[1]));
        until("it to join", || cluster.metric(doomed[1], "joined"), |&joined| joined == 1);
        cluster.assert_heals(&[("vm", &image)]);
        cluster.await_three_copies_and_no_more();
    });
}
