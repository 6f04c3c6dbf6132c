//! Changing the cluster's secret while it runs.

use crate::access::{issue, with_token};
use crate::harness::*;

/// Each node has a file of its own, as each host would.
fn start(size: usize) -> Cluster {
    let mut cluster = Cluster::plan(size, &[]);
    for node in cluster.all() {
        cluster.shell(&format!("cp secret secret-{node}"));
        cluster.set_flag(node, "secret-file", cluster.path(&format!("secret-{node}")).display());
    }
    cluster.launch()
}

fn give_new_secret(cluster: &Cluster, nodes: &[usize]) {
    nodes.iter().for_each(|node| _ = cluster.shell(&format!("cp secret.new secret-{node}.new")));
}

fn status_with(cluster: &Cluster, node: usize, variable: &str) -> Outcome {
    cluster.try_shell(&format!("{variable} $KELPIE --api {} status", cluster.flag(node, "api")))
}

/// Returns once every node that runs refuses the one in the file `old`.
fn change_secret(cluster: &Cluster) {
    let is_refused =
        |node| status_with(cluster, node, "KELPIE_SECRET_FILE=old").stderr.contains("no such token");
    until(
        "the change",
        || cluster.try_run("cluster change-secret --routine"),
        |it| it.code == Some(0) || is_refused(0),
    );
    until("all to refuse the old secret", || cluster.awake().into_iter().all(is_refused), |&all| all);
}

#[test]
fn the_secret_changes_under_load_with_one_host_down_and_one_restarting() {
    let mut cluster = start(6);
    let disks = [("a", 0), ("b", 3)].map(|(disk, node)| (disk, node, cluster.fill(disk, 8 * MIB)));
    let guests = disks.map(|(disk, node, image)| (disk, Load::start(cluster.connect(node, disk), image)));
    cluster.kill(&[5]);
    cluster.await_state(5, "down");
    cluster.shell("cp secret old; $KELPIE secret >secret.new");
    give_new_secret(&cluster, &[0, 1, 2]);
    let refusal = || cluster.try_run("cluster change-secret --routine").exits(1);
    until("a refusal that names the rest", refusal, |it| it.stderr.contains("missing on n"));
    // A command that has both, and a node that starts with both, reach those that have only the old.
    cluster.via(4, "disk list");
    cluster.stop(1);
    cluster.revive(&[1]);
    give_new_secret(&cluster, &[3, 4]);
    change_secret(&cluster);
    guests.iter().for_each(|(_, guest)| guest.await_progress());

    // The old one is still in this node's file.
    cluster.stop(2);
    cluster.revive(&[2]);
    status_with(&cluster, 2, "KELPIE_SECRET_FILE=old").exits(1);
    let first = cluster.flag(0, "listen").to_owned();
    cluster.set_flag(5, "join", first);
    assert!(cluster.refused_start(5).contains("changed while this node was away"));
    cluster.shell("cp secret.new secret-5; mv secret.new secret");
    cluster.revive(&[5]);
    let [a, b] = guests.map(|(disk, guest)| (disk, guest.finish()));
    cluster.assert_heals(&[(a.0, &a.1), (b.0, &b.1)]);
    cluster.assert_in_no_file("-f secret -f old n[0-5]*");
}

#[test]
fn tokens_and_saved_certificates_outlive_two_changes_and_the_old_files() {
    let mut cluster = start(3);
    let token = cluster.run("token create panel --role viewer")["token"].as_str().unwrap().to_owned();
    for change in 0..2 {
        cluster.shell(&format!("$KELPIE certificate --secret-file secret >ca-{change}.pem"));
        cluster.shell("cp secret old; $KELPIE secret >secret.new");
        give_new_secret(&cluster, &[0, 1, 2]);
        change_secret(&cluster);
        cluster.shell("for file in secret secret-?; do mv $file.new $file; done");
    }
    cluster.shell("$KELPIE certificate --secret-file secret >ca-2.pem");
    cluster.stop(1);
    cluster.revive(&[1]);
    status_with(&cluster, 1, &format!("KELPIE_TOKEN={token}")).exits(0);
    for change in 0..3 {
        let url = format!("https://{}/v1/node", cluster.flag(1, "api"));
        cluster.shell(&format!(
            "curl -sSf --noproxy '*' --cacert ca-{change}.pem --oauth2-bearer {token} {url}"
        ));
    }

    cluster.shell("cp old secret.new");
    give_new_secret(&cluster, &[1]);
    until("a warning", || cluster.log(1), |log| log.contains("has been retired"));
    status_with(&cluster, 1, "KELPIE_SECRET_FILE=old").exits(1);
}

#[test]
fn a_node_that_has_only_a_retired_secret_does_not_start() {
    let mut cluster = start(3);
    let image = cluster.fill("a", MIB);
    cluster.shell("cp secret old; $KELPIE secret >secret.new");
    give_new_secret(&cluster, &[0, 1, 2]);
    change_secret(&cluster);
    cluster.all().into_iter().for_each(|node| cluster.stop(node));
    cluster.shell("rm secret-?.new; mv secret.new secret");
    assert!(cluster.refused_start(0).contains("has been retired"));

    cluster.shell("for file in secret-?; do cp secret $file; done");
    cluster.revive(&[0, 1, 2]);
    cluster.assert_heals(&[("a", &image)]);
}

#[test]
fn a_new_secret_ends_with_its_files_and_the_cluster_does_not_go_over_to_it() {
    let cluster = start(3);
    cluster.shell("$KELPIE secret >offered; for file in secret-?; do cp offered $file.new; done");
    let codes = || [0, 1, 2].map(|node| status_with(&cluster, node, "KELPIE_SECRET_FILE=offered").code);
    until("all to take it", codes, |codes| *codes == [Some(0); 3]);
    cluster.shell("rm secret-?.new");
    cluster.try_run("cluster change-secret --routine").exits(1);
    until("all to refuse it", codes, |codes| *codes == [Some(1); 3]);
    cluster.try_run("cluster change-secret --routine").exits(1).says("no node has a new secret");
    cluster.await_ok();
}

/// Bug 4100. A copy of a mounted file system's image has what a power cut would leave.
#[test]
fn a_new_secret_is_on_the_drive_before_the_old_one_is_retired() {
    let mut cluster = Cluster::plan(3, &[]);
    let [image, keys, data] =
        [cluster.path("image"), cluster.path("keys"), cluster.data(2)].map(|it| it.display().to_string());
    let mount = format!("mount -o loop {image} {keys}");
    cluster.shell("mkdir keys && cp secret keys && cp secret old");
    if cluster.try_shell(&format!("mkfs.ext4 -q -d keys image 16M && unshare --mount {mount}")).code
        != Some(0)
    {
        return eprintln!("SKIPPED: only root can mount a file system");
    }
    // It is in the node's own mount namespace, and vanishes with it.
    let script = format!(r#"{{ [ "$DATA" != {data} ] || {mount}; }} && exec "$@""#);
    cluster.wrapper = ["unshare", "--mount", "sh", "-c", &script, "sh"].map(String::from).into();
    cluster.set_flag(2, "secret-file", format!("{keys}/secret"));
    let cluster = cluster.launch();
    cluster
        .shell(&format!("$KELPIE secret >secret.new && cp secret.new /proc/{}/root{keys}", cluster.pid(2)));
    change_secret(&cluster);
    cluster.shell("cp image cut; e2fsck -fy cut; debugfs -R 'cat secret.new' cut | cmp - secret.new");
}

/// Bug 2021.
#[test]
fn a_change_after_a_leak_ends_every_token_and_url_and_no_vm() {
    let cluster = start(3);
    let image = cluster.fill("vm", MIB);
    let vm = Load::start(cluster.connect_reserved(1, "vm"), image);
    ["a", "b", "c"].iter().for_each(|disk| _ = cluster.run(&format!("disk create {disk} --size 1M")));
    let token = issue(&cluster, "planted --role administrator");
    let at_n2 = cluster.via(0, "disk url c --node n2")["export"].as_str().unwrap().to_owned();
    let exports = [(0, cluster.export(0, "a")), (0, cluster.export(0, "b")), (2, at_n2)];
    let mut held = cluster.try_connect(0, &exports[1].1).unwrap();
    let prepare = || {
        cluster.shell(
            "$KELPIE certificate --secret-file secret >ca.pem; cp secret old; $KELPIE secret >secret.new",
        );
        give_new_secret(&cluster, &[0, 1, 2]);
    };
    let tidy = || cluster.shell("for file in secret secret-?; do mv $file.new $file; done");

    // Only the operator knows which kind it is, and a routine one ends nothing.
    prepare();
    cluster.try_run("cluster change-secret").exits(2).says("--leaked");
    change_secret(&cluster);
    tidy();
    with_token(&cluster, 0, &token, "status").exits(0);
    held.read(0, 512).unwrap();

    prepare();
    cluster.run("cluster change-secret --leaked");
    tidy();
    let fresh = cluster.export(1, "a");
    until("the connection to end", || held.read(0, 512).is_err(), |&has_ended| has_ended);
    for (node, export) in &exports {
        let refusal = || cluster.try_connect(*node, export).err().unwrap_or_default();
        until("a URL to end with the secret that asked for it", refusal, |why| why.contains("has ended"));
    }
    let url = format!("https://{}/v1/disks", cluster.flag(0, "api"));
    let curl =
        |trust| cluster.try_shell(&format!("curl -sSf --noproxy '*' {trust} --oauth2-bearer {token} {url}"));
    curl("--insecure").says("401");
    curl("--cacert ca.pem").exits(60);
    assert!(cluster.names("token list").is_empty());

    cluster.try_connect(1, &fresh).unwrap();
    with_token(&cluster, 1, &issue(&cluster, "planted --role viewer"), "status").exits(0);
    vm.await_progress();
    vm.finish();
}

/// Bug 4332.
#[test]
fn no_url_of_a_new_secret_outlasts_a_change_after_a_leak() {
    let cluster = start(3);
    cluster.run("disk create a --size 1M");
    cluster.run("snapshot create a@s");
    // The first leaks as it is handed out, and is replaced by the second.
    let exports = [0, 1].map(|_| {
        cluster.shell("$KELPIE secret >secret.new; cp secret.new newer");
        give_new_secret(&cluster, &cluster.all());
        for node in cluster.all() {
            until(
                "the new secret",
                || status_with(&cluster, node, "KELPIE_SECRET_FILE=newer"),
                |it| !it.stdout.is_empty(),
            );
        }
        let api = cluster.flag(0, "api");
        let url =
            cluster.shell(&format!("$KELPIE --secret-file newer --api {api} --json disk url a@s")).json();
        let export = url["export"].as_str().unwrap().to_owned();
        cluster.try_connect(0, &export).unwrap();
        export
    });
    cluster.run("cluster change-secret --leaked");
    let fresh = cluster.export(0, "a@s");
    for export in &exports {
        let refusal = || cluster.try_connect(0, export).err().unwrap_or_default();
        until("a URL from before the change to end", refusal, |why| why.contains("has ended"));
    }
    cluster.try_connect(0, &fresh).unwrap();
}

/// Bug 4333.
#[test]
fn tokens_are_suspended_when_a_lost_secret_is_replaced_but_not_for_one_hosts_wrong_file_nor_again_later() {
    let mut cluster = start(3);
    let (old, all) = (issue(&cluster, "old --role viewer"), cluster.all());
    let call = |cluster: &Cluster, node, token: &str| {
        let url = format!("https://{}/v1/node", cluster.flag(node, "api"));
        cluster.try_shell(&format!("curl -sS --noproxy '*' --insecure --oauth2-bearer {token} {url}")).stdout
    };
    let await_service = |cluster: &Cluster, token: &str| {
        for node in cluster.all() {
            until("the token to be taken", || call(cluster, node, token), |it| it.contains("viewer"));
        }
    };
    for &node in &all {
        until(
            "the secret to be noted",
            || cluster.files(node, "secret-id"),
            |files| files.iter().any(|it| it.ends_with("secret-id")),
        );
    }
    cluster.stop(2);
    cluster.shell("$KELPIE secret >secret-2");
    cluster.spawn(2);
    until(
        "it to run",
        || status_with(&cluster, 2, "KELPIE_SECRET_FILE=secret-2"),
        |it| !it.stdout.is_empty(),
    );
    cluster.kill(&[2]);
    cluster.shell("cp secret secret-2");
    cluster.revive(&[2]);
    await_service(&cluster, &old);

    all.iter().for_each(|&node| cluster.stop(node));
    cluster.shell("$KELPIE secret >secret; for node in 0 1 2; do cp secret secret-$node; done");
    cluster.revive(&all);
    for &node in &all {
        let reply = call(&cluster, node, &old);
        assert!(!reply.contains("viewer"), "a token outlasted its secret: {reply}");
        until("the token to be suspended", || call(&cluster, node, &old), |it| it.contains("suspended"));
    }
    cluster.await_ok();
    let new = issue(&cluster, "new --role viewer");
    cluster.stop(1);
    cluster.revive(&[1]);
    await_service(&cluster, &new);
    until("its confirmation", || cluster.try_via(0, "token confirm old"), |it| it.code == Some(0));
    await_service(&cluster, &old);
}

/// Bug 4333.
#[test]
fn a_host_that_starts_with_only_the_new_secret_during_a_change_suspends_no_token() {
    let mut cluster = start(3);
    let token = issue(&cluster, "panel --role viewer");
    until("the secret to be noted", || cluster.data(2).join("secret-id").exists(), |&is_noted| is_noted);
    cluster.shell("cp secret old; $KELPIE secret >secret.new");
    give_new_secret(&cluster, &[0, 1]);
    for node in [0, 1] {
        let status = || status_with(&cluster, node, "KELPIE_SECRET_FILE=secret.new");
        until("the new secret", status, |it| !it.stdout.is_empty());
    }
    cluster.stop(2);
    cluster.shell("cp secret.new secret-2");
    cluster.revive(&[2]);
    cluster.await_ok();
    // Nothing shows that it has decided against a suspension, which would have taken well under this.
    std::thread::sleep(std::time::Duration::from_secs(4));
    assert_eq!(cluster.via(0, "token list")[0]["suspended"], false);
    change_secret(&cluster);
    until("the token to be taken", || with_token(&cluster, 2, &token, "disk list"), |it| it.code == Some(0));
}

/// Gives a cluster whose folders have gone back to before a change of its secret, and a token from before both.
fn restore_to_before_a_change() -> (Cluster, String) {
    let mut cluster = start(3);
    let (token, all) = (issue(&cluster, "panel --role viewer"), cluster.all());
    all.iter().for_each(|&node| cluster.stop(node));
    let folders = Vec::from_iter(all.iter().map(|&node| cluster.data(node).display().to_string())).join(" ");
    cluster.shell(&format!("for folder in {folders}; do cp -a $folder $folder.backup; done"));
    all.iter().for_each(|&node| cluster.back_up_anchor(node));
    cluster.revive(&all);
    cluster.await_ok();
    cluster.shell("cp secret old; $KELPIE secret >secret.new");
    give_new_secret(&cluster, &all);
    change_secret(&cluster);
    cluster.shell("for file in secret secret-0 secret-1 secret-2; do mv $file.new $file; done");
    with_token(&cluster, 0, &token, "disk list").exits(0);
    cluster.cut_power(&all);
    cluster.shell(&format!("for folder in {folders}; do rm -r $folder; mv $folder.backup $folder; done"));
    all.iter().for_each(|&node| cluster.restore_anchor(node));
    cluster.revive(&all);
    let node = cluster.await_unconfirmed();
    until("the confirmation", || cluster.try_via(node, "cluster confirm-voter"), |it| it.code == Some(0));
    cluster.await_ok();
    (cluster, token)
}

// Known issue: bug 2881.
#[test]
#[should_panic(expected = "the restore ended a token")]
fn a_token_outlives_a_restore_to_before_a_change_of_the_secret() {
    let (cluster, token) = restore_to_before_a_change();
    let outcome = with_token(&cluster, 0, &token, "disk list");
    assert!(!outcome.stderr.contains("is no node of the cluster"), "the restore ended a token");
    outcome.exits(0);
}

#[test]
fn a_token_that_a_restore_has_ended_is_made_again_as_its_error_says() {
    let (cluster, token) = restore_to_before_a_change();
    with_token(&cluster, 0, &token, "disk list").exits(1).says("is restored").says("kelpie token revoke");
    cluster.via(0, "token revoke panel");
    with_token(&cluster, 0, &issue(&cluster, "panel --role viewer"), "disk list").exits(0);
}
