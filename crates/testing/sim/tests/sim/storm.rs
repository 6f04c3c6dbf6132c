//! A modest size of the storm. `examples/storm.rs` runs the large ones.

use kelpie_sim::storm::Storm;

pub fn modest() -> Storm {
    Storm {
        seed: 1,
        nodes: 100,
        racks: 20,
        link_kib_s: 2048,
        host_mib: 32,
        rack_mib: 96,
        iops: 4,
        fixed_kib_s: None,
    }
}

#[test]
fn a_hundred_nodes_on_slow_links_lose_a_host_and_a_rack_without_a_storm() {
    let report = modest().run();
    assert!(report.misses().is_empty(), "{report}");
    assert!(report.rack.epochs_in_all >= 5, "the further epochs never came: {report}");
}
