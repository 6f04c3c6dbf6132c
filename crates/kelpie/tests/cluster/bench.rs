//! `kelpie bench host` sets a cluster up by itself, and finds nothing wrong with it.

use crate::harness::*;

#[test]
fn the_recorded_host_makes_clones_and_snapshots_its_disks_and_reads_what_it_wrote() {
    let cluster = Cluster::start(3);
    let (api, nbd) = (cluster.flag(0, "api"), cluster.flag(0, "nbd"));
    let manage = format!("$KELPIE --api {api} --secret-file secret");
    let report = cluster.run(&format!(
        "bench host 'nbd://{nbd}/{{}}' --manage '{manage}' --span 1M --speed 0.2 --duration 4s --at 2s --run true"
    ));
    assert!(report["void"].is_null());
    for phase in ["before", "after"] {
        assert!(number(&report["disks"]) == 67 && report[phase]["seconds"] == 2.0);
    }
    assert!(number(&report["after"]["worst_disk"]["durable_writes"]) > 0);

    assert_eq!(cluster.names("disk list").len(), 67 + 3);
    for disk in ["bench-00", "bench-01", "bench-66"] {
        assert_eq!(cluster.names(&format!("snapshot list {disk}")), ["during"]);
    }
    let tree = cluster.run("disk tree").to_string();
    assert!(tree.contains("bench-image-0") && tree.contains("bench-01"), "{tree}");
}
