//! What a status says of anchors.

use super::*;

pub fn setting_the_anchor() {
    harmlessly(Layout::of(5), async |cluster| {
        let restart_with = async |is_separate| {
            for node in cluster.nodes() {
                cluster.machine(node).set_anchor_separate(is_separate);
                // The setting names another place.
                cluster.machine(node).kill();
                cluster.machine(node).anchor().wipe();
                start(cluster, &[node]).await;
            }
        };
        restart_with(false).await;
        told(cluster, 0, Advice::SetAnchor).await;
        assert!(said(cluster, 0).await.contains("snapshots: n0, n1, n2, n3, n4."));
        restart_with(true).await;
        expect_no_warning(cluster).await;
        cut_power(cluster);
        start(cluster, &[0, 1, 2, 3, 4]).await;
    });
}

pub fn mending_an_anchor() {
    harmlessly(Layout::of(5), async |cluster| {
        cluster.machine(1).kill();
        cluster.machine(1).anchor().wipe();
        cluster.machine(1).anchor().set_capacity(0);
        start(cluster, &[1]).await;
        told(cluster, 0, Advice::MendAnchor).await;
        assert!(said(cluster, 0).await.contains("the drive is full"));
        cluster.machine(1).anchor().mend();
        cluster.until_healthy(RECOVERY).await;

        cluster.machine(2).anchor().freeze();
        save(cluster, 2, 1).await;
        told(cluster, 0, Advice::MendAnchor).await;
        cluster.machine(2).kill();
        cluster.machine(2).anchor().mend();
        cluster.machine(2).anchor().wipe();
        start(cluster, &[2]).await;
    });
}
