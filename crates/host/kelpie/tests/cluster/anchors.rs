//! A host remembers outside its data folder how far that has got.

use std::time::Duration;

use crate::harness::*;
use crate::power_cuts::roll_back_volume;

const ACCUSATION: &str = "older than its anchor";

fn accused(cluster: &Cluster) -> Vec<usize> {
    cluster.all().into_iter().filter(|&node| cluster.log(node).contains(ACCUSATION)).collect()
}

fn confirm(cluster: &Cluster) {
    let node = cluster.await_unconfirmed();
    until("the confirmation", || cluster.try_via(node, "cluster confirm-voter"), |it| it.code == Some(0));
}

#[test]
fn volumes_that_go_back_are_served_only_on_an_operators_word() {
    let mut cluster = Cluster::start(5);
    let (all, image) = (cluster.all(), cluster.fill("vm", MIB));
    cluster.await_checkpoints();
    cluster.freeze(&all);
    all.iter().for_each(|node| _ = cluster.shell(&format!("cp -a n{node} n{node}.old")));
    cluster.thaw(&all);
    image.clone().scribble(&mut cluster.connect(0, "vm"), 0, BLOCK);
    // The floors follow within a second.
    std::thread::sleep(Duration::from_secs(3));
    cluster.cut_power(&all);
    all.iter().for_each(|&node| roll_back_volume(&cluster, node));
    cluster.revive(&all);
    assert_eq!(accused(&cluster), all);
    confirm(&cluster);
    cluster.await_status("advice", |status| status["problems"].to_string().contains("accept-loss"));
    until("the salvage", || cluster.try_run("cluster accept-loss --yes"), |it| it.code == Some(0));
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn an_anchor_beside_the_data_takes_a_word_after_a_power_cut_until_it_is_set() {
    let mut cluster = Cluster::plan(5, &[]);
    let all = cluster.all();
    all.iter().for_each(|&node| cluster.unset_flag(node, "anchor"));
    let mut cluster = cluster.launch();
    let image = cluster.fill("vm", MIB);
    let warnings = cluster.await_ok()["warnings"].to_string();
    assert!(warnings.contains("n0, n1, n2, n3, n4. To end that, set `anchor`"), "{warnings}");
    cluster.cut_power(&all);
    cluster.revive(&all);
    confirm(&cluster);
    cluster.assert_heals(&[("vm", &image)]);

    // The power fails again after the setting has been made, and before any node has read it.
    cluster.cut_power(&all);
    all.iter().for_each(|&node| cluster.set_flag(node, "anchor", cluster.path("elsewhere").display()));
    cluster.revive(&all);
    confirm(&cluster);
    assert!(!cluster.await_ok()["warnings"].to_string().contains("anchor"));
    cluster.cut_power(&all);
    cluster.revive(&all);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(accused(&cluster), [0; 0]);
}

#[test]
fn a_place_that_goes_with_the_data_or_with_a_reboot_is_refused() {
    let mut cluster = Cluster::plan(1, &[]);
    cluster.shell("ln -s n0 link");
    let in_memory = format!("{}.anchor", cluster.flag(0, "run-dir")).into();
    for (place, why) in [(cluster.path("link/anchor"), "is inside --data"), (in_memory, "is in memory")] {
        cluster.set_flag(0, "anchor", place.display());
        cluster.found();
        assert_eq!(cluster.await_exit(0).code(), Some(2));
        assert!(cluster.log(0).contains(why), "{}", cluster.log(0));
    }
}
