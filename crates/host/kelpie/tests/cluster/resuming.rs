//! `cluster resume` and `--trust-drives`: going on after a power cut without the hosts that stay away.

use crate::harness::*;

/// Reads the disk through n2, and saves one more write.
fn assert_serves(cluster: &Cluster, image: &mut Image) {
    let mut client = eventually("the disk to open", || cluster.try_connect(2, "vm"));
    assert_same(&client.read_all(), image, "vm");
    image.scribble(&mut client, 0, BLOCK);
}

#[test]
fn three_hosts_go_on_without_the_missing_ones_only_if_told_and_remove_nobody() {
    let mut cluster = Cluster::start(5);
    let mut image = cluster.fill("vm", MIB);
    cluster.await_five_keepers("vm");
    cluster.await_ok();
    cluster.cut_power(&cluster.all());
    cluster.revive(&[2, 3]);
    cluster.try_via(2, "cluster resume").exits(1).says("it takes 3 running nodes");

    cluster.revive(&[4]);
    cluster.await_status("advice", |status| {
        let problems = status["problems"].to_string();
        problems.contains("missing: n0, n1.") && problems.contains("`kelpie cluster resume`")
    });
    cluster.await_status("the next step", |status| {
        status["next_step"]["command"] == "kelpie cluster resume --yes"
    });
    let in_words = format!("KELPIE_API={} KELPIE_SECRET_FILE=secret $KELPIE status", cluster.flag(2, "api"));
    eventually("the same in words", || {
        let said = cluster.try_shell(&in_words).stdout;
        said.contains("\nNext      kelpie cluster resume --yes\nRisk      ").then_some(()).ok_or(said)
    });
    let said = cluster.try_via(2, "cluster resume").exits(0).stdout;
    // Which it says depends on whether the voters have a margin.
    let names_what_waits =
        said.contains("Still stopped: catalog shard 0") || said.contains("missing: n0, n1.");
    assert!(names_what_waits && said.contains("resume --yes"), "{said}");
    assert!(cluster.try_connect(2, "vm").is_err(), "the disk was served without a margin");
    cluster.run("cluster resume --yes");
    assert_serves(&cluster, &mut image);
    cluster.revive(&[0, 1]);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn hosts_that_trust_their_drives_need_no_command_if_a_tenth_stay_away() {
    let mut cluster = Cluster::plan(10, &[]);
    let config = cluster.path("trusting.toml");
    std::fs::write(&config, "trust-drives = true").unwrap();
    cluster.all().into_iter().for_each(|node| cluster.set_flag(node, "config", config.display()));
    let mut cluster = cluster.launch();
    let mut image = cluster.fill("vm", MIB);
    cluster.await_five_keepers("vm");
    cluster.await_ok();
    cluster.cut_power(&cluster.all());
    cluster.revive(&cluster.all()[1..]);
    assert_serves(&cluster, &mut image);
    cluster.revive(&[0]);
    cluster.assert_heals(&[("vm", &image)]);
}

#[test]
fn a_loss_that_leaves_only_a_tenth_of_the_hosts_takes_a_further_word() {
    let mut cluster = Cluster::start(10);
    cluster.destroy(&cluster.all()[1..]);
    let command =
        format!("cluster accept-loss {} --yes", Vec::from_iter((1..10).map(|it| format!("n{it}"))).join(" "));
    cluster.try_via(0, &command).exits(1).says("only 1 of 10 hosts").says("--destroyed");
    for _ in 0..2 {
        let newcomer = cluster.plan_node();
        cluster.spawn(newcomer);
    }
    cluster.via(0, &format!("{command} --destroyed"));
    cluster.await_ok();
    let image = cluster.fill("vm", MIB);
    cluster.assert_heals(&[("vm", &image)]);
}
