//! A founder whose drive was emptied, and that is started with `--bootstrap` again.

use crate::harness::*;

fn foundings(cluster: &Cluster) -> usize {
    cluster.log(0).matches("founded a cluster").count()
}

fn assert_nobody_has_refused_its_folder(cluster: &Cluster) {
    cluster.all().into_iter().for_each(|node| assert!(!cluster.log(node).contains("belongs to cluster")));
}

#[test]
fn an_emptied_founder_that_starts_first_ends_up_in_the_real_cluster() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 8 * MIB);
    cluster.cut_power(&cluster.all());
    std::fs::remove_dir_all(cluster.data(0)).unwrap();
    let founder = cluster.flag(0, "listen").to_owned();
    cluster.all().into_iter().for_each(|node| cluster.set_flag(node, "join", &founder));

    cluster.found();
    until("a second cluster", || foundings(&cluster), |&count| count == 2);
    cluster.revive(&[1, 2, 3, 4, 5]);
    cluster.assert_heals(&[("vm", &image)]);
    assert_eq!(cluster.via(0, "member list").as_array().unwrap().len(), 6);
    cluster.assert_holds(0, "vm", &image);
    assert_nobody_has_refused_its_folder(&cluster);
}

#[test]
fn a_running_cluster_finds_an_emptied_founder_that_knows_no_address_but_its_own() {
    let mut cluster = Cluster::start(6);
    let image = cluster.fill("vm", 8 * MIB);
    cluster.destroy(&[0]);
    cluster.await_state(0, "down");
    cluster.set_flag(0, "join", cluster.flag(0, "listen").to_owned());
    cluster.found();
    cluster.assert_heals(&[("vm", &image)]);
    cluster.assert_holds(0, "vm", &image);
    assert_eq!(foundings(&cluster), 2, "the mistake was never made");
}
