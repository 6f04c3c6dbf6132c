//! `kelpie bench host` sets a cluster up by itself, and finds nothing wrong with it.

use crate::harness::*;

#[test]
fn the_recorded_host_makes_clones_and_snapshots_its_disks_and_reads_what_it_wrote() {
    let cluster = Cluster::start(3);
    let api = cluster.flag(0, "api");
    let manage = format!("$KELPIE --api {api} --secret-file secret");
    let report = cluster.run(&format!(
        "bench host --manage '{manage}' --span 1M --speed 0.2 --duration 4s --at 2s --run true"
    ));
    assert!(report["void"].is_null());
    assert_eq!(number(&report["disks"]), 67);
    assert_eq!(report["before"]["seconds"], 2.0, "snapshots don't divide the report");
    assert_eq!(report["after"]["seconds"], 2.0);
    assert!(number(&report["after"]["worst_disk"]["durable_writes"]) > 0);

    let url = cluster.url(0, "bench-00");
    let later = cluster.run(&format!("bench {url} --after-host --mix mixed --requests 200"));
    assert_eq!(number(&later["totals"]["ios"]), 200);

    assert_eq!(cluster.names("disk list").len(), 67 + 3);
    for disk in ["bench-00", "bench-01", "bench-66"] {
        assert_eq!(cluster.names(&format!("snapshot list {disk}")), ["during"]);
    }
    let tree = cluster.run("disk tree");
    let clones = |disk: &serde_json::Value| disk["snapshots"][0]["clones"].as_array().unwrap().len();
    assert_eq!(tree.as_array().unwrap().iter().map(clones).sum::<usize>(), 33, "{tree}");
}
