//! Host names, and the address that a node advertises. Each test has a network and a hosts file of its own.

use std::fs;

use crate::harness::network::in_namespaces;
use crate::harness::*;

/// From here on, names come only from the file `hosts` in the cluster's folder.
fn use_own_resolver(cluster: &Cluster) {
    cluster.shell(
        "ip link set lo up && echo 'hosts: files' > nsswitch && touch hosts && \
         mount --bind nsswitch /etc/nsswitch.conf && mount --bind hosts /etc/hosts",
    );
}

/// Its four nodes advertise names.
fn start_with_names() -> Cluster {
    let mut cluster = Cluster::plan(4, &[]);
    use_own_resolver(&cluster);
    let (mut hosts, mut names) = (String::new(), Vec::new());
    for node in cluster.all() {
        let (ip, port) = cluster.flag(node, "listen").split_once(':').unwrap();
        hosts += &format!("{ip} store{node}\n");
        names.push(format!("store{node}:{port}"));
    }
    for node in cluster.all() {
        cluster.set_flag(node, "advertise", &names[node]);
        cluster.set_flag(node, "join", &names[0]);
    }
    fs::write(cluster.path("hosts"), hosts).unwrap();
    cluster.launch()
}

#[test]
fn a_cluster_restarts_and_serves_while_no_name_resolves() {
    in_namespaces(|| {
        let mut cluster = start_with_names();
        let mut image = cluster.fill("vm", MIB);
        for node in cluster.all() {
            let saved = || fs::read_to_string(cluster.data(node).join("resolved-names")).unwrap_or_default();
            until("every name to be saved", saved, |text| text.lines().count() == cluster.all().len());
        }

        fs::write(cluster.path("hosts"), "").unwrap();
        cluster.kill(&cluster.all());
        cluster.revive(&cluster.all());
        image.scribble(&mut eventually("the disk to open", || cluster.try_connect(3, "vm")), 0, BLOCK);
        cluster.assert_heals(&[("vm", &image)]);
        until("a warning", || cluster.log(3), |log| log.contains("check DNS"));
    });
}

#[test]
fn a_node_advertises_no_address_that_it_guessed_or_does_not_listen_on() {
    in_namespaces(|| {
        let cluster = Cluster::plan(1, &[]);
        use_own_resolver(&cluster);
        cluster.shell(
            "ip addr add 10.1.0.1/24 dev lo && ip addr add 10.2.0.1/24 dev lo && \
             ip route add default dev lo src 10.1.0.1 && echo '10.2.0.1 store1' > hosts",
        );
        for (flags, code, complaint) in [
            ("--listen 0.0.0.0:7400 --join store2:7400", 1, "store2:7400 can't be resolved"),
            ("--listen 0.0.0.0:7400 --join [fd00::2]:7400", 1, "set `listen` to [::]:7400"),
            ("--listen 0.0.0.0:7400 --bootstrap", 1, "at 10.1.0.1 or at 10.2.0.1"),
            ("--listen 0.0.0.0:7400 --join 10.1.0.1:7400,10.2.0.1:7400", 1, "at 10.1.0.1 or at 10.2.0.1"),
            ("--listen 0.0.0.0:7400 --advertise 0.0.0.0:7400", 2, "check --advertise"),
            ("--listen 10.1.0.1:7400 --advertise 10.2.0.1:7400", 2, "check --advertise"),
            ("--listen 127.0.0.1:7400 --advertise store1:7400", 2, "check --advertise"),
        ] {
            let node =
                "timeout 60 $KELPIE node --data data --run-dir run --secret-file secret --api 127.0.0.1:7401";
            cluster.try_shell(&format!("{node} {flags}")).exits(code).says(complaint);
        }
    });
}

/// Bug 3620. The first of the two is the address that the others join by.
#[test]
fn a_host_whose_address_changes_comes_back_by_itself() {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(5, &[]);
        cluster.bridge();
        for node in cluster.all() {
            cluster.set_flag(node, "join", "10.91.0.1:7000,10.91.0.2:7000");
            // The test reaches the node by an address that stays, and that leads to no member.
            let (lasting, old) = (format!("10.92.0.{}", node + 1), format!("10.91.0.{}", node + 1));
            cluster.in_node(node, &format!("ip addr add {lasting}/24 dev eth0"));
            cluster.set_flag(node, "api", format!("{lasting}:7001"));
            cluster.set_flag(node, "nbd", format!("{lasting}:7002"));
            cluster.set_flag(node, "listen", format!("{}:7000", if node == 3 { &old } else { "0.0.0.0" }));
        }
        cluster.shell("ip addr add 10.92.0.254/24 dev hub");
        let cluster = cluster.launch();
        let mut image = cluster.fill("vm", MIB);
        let renumber = |node: usize| {
            let (old, new) = (format!("10.91.0.{}", node + 1), format!("10.91.0.{}", node + 101));
            cluster.in_node(node, &format!("ip addr del {old}/24 dev eth0 && ip addr add {new}/24 dev eth0"));
            new
        };
        for node in [0, 4] {
            let new = format!("{}:7000", renumber(node));
            cluster.await_status("the node to be up at its new address", |status| {
                status["nodes"]
                    .as_array()
                    .unwrap()
                    .iter()
                    .any(|it| it["address"] == *new && it["state"] == "up")
            });
            image.scribble(&mut eventually("the disk to open", || cluster.try_connect(node, "vm")), 0, BLOCK);
            cluster.assert_heals(&[("vm", &image)]);
        }
        renumber(3);
        until("a warning", || cluster.log(3), |log| log.contains("no longer has 10.91.0.4"));
    });
}

/// Bug 3800.
#[test]
fn a_new_address_restarts_no_node_while_its_data_folder_fails() {
    in_namespaces(|| {
        let mut cluster = Cluster::plan(3, &[]);
        cluster.bridge();
        cluster.set_flag(2, "listen", "0.0.0.0:7000");
        cluster.in_node(2, "ip addr add 10.92.0.3/24 dev eth0");
        cluster.set_flag(2, "api", "10.92.0.3:7001");
        cluster.set_flag(2, "nbd", "10.92.0.3:7002");
        cluster.set_flag(2, "join", "10.91.0.1:7000");
        cluster.shell("ip addr add 10.92.0.254/24 dev hub");
        let cluster = cluster.launch();
        // A device that fails takes root. This has the node's test write fail all the same.
        let obstacle = cluster.data(2).join("log-device-probe");
        fs::create_dir(&obstacle).unwrap();
        cluster.in_node(2, "ip addr del 10.91.0.3/24 dev eth0 && ip addr add 10.91.0.103/24 dev eth0");
        let has_restarted = |log: &String| log.contains("so the node starts again");
        let log = until(
            "a decision",
            || cluster.log(2),
            |log| has_restarted(log) || log.contains("keeps running at"),
        );
        assert!(!has_restarted(&log), "{log}");

        fs::remove_dir(obstacle).unwrap();
        cluster.await_status("the new address", |status| {
            status["nodes"].to_string().contains("10.91.0.103:7000")
        });
    });
}

#[test]
fn members_that_boot_under_one_hostname_keep_their_hosts() {
    let mut cluster = Cluster::start(3);
    let mut image = cluster.fill("vm", MIB);
    for node in cluster.all() {
        cluster.stop(node);
        cluster.unset_flag(node, "host");
        cluster.revive(&[node]);
        // Bug 2575: they may as well have moved to one machine, as they have here.
        let status = match node {
            0 => cluster.await_ok(),
            _ => cluster.await_status("the only problem to be the hostname", |it| {
                let problems = it["problems"].as_array().unwrap();
                problems.len() == 1 && problems[0].to_string().contains("both have the hostname")
            }),
        };
        assert_eq!(status["nodes"].as_array().unwrap().len(), 3);
        assert_eq!(cluster.status_of(node)["host"], format!("n{node}"), "it has moved to another host");
    }
    image.scribble(&mut cluster.connect(0, "vm"), 0, BLOCK);
    for node in 1..3 {
        cluster.stop(node);
        cluster.set_flag(node, "host", format!("n{node}"));
        cluster.revive(&[node]);
    }
    cluster.assert_heals(&[("vm", &image)]);
}

/// Bug 2573.
#[test]
fn members_whose_names_follow_them_to_one_machine_count_as_one_host() {
    in_namespaces(|| {
        let mut cluster = start_with_names();
        let image = cluster.fill("vm", MIB);
        for node in [2, 3] {
            cluster.stop(node);
            cluster.unset_flag(node, "host");
            let port = cluster.flag(node, "listen").split_once(':').unwrap().1.to_owned();
            cluster.set_flag(node, "listen", format!("127.0.0.{node}:{port}"));
            cluster.shell(&format!(
                "sed '/store{node}/c 127.0.0.{node} store{node}' hosts >moved; cat moved >hosts"
            ));
            cluster.revive(&[node]);
            cluster.await_ok();
        }
        assert_eq!(cluster.status_of(2)["host"], cluster.status_of(3)["host"]);
        cluster.assert_heals(&[("vm", &image)]);
    });
}

// Known issue: bug 2081.
#[test]
#[should_panic(expected = "it has moved to another host")]
fn a_member_that_advertises_a_name_keeps_its_host_under_another_hostname() {
    let mut cluster = Cluster::plan(3, &[]);
    let port = cluster.flag(2, "listen").split_once(':').unwrap().1.to_owned();
    cluster.set_flag(2, "listen", format!("127.0.0.1:{port}"));
    cluster.set_flag(2, "advertise", format!("localhost:{port}"));
    let mut cluster = cluster.launch();
    cluster.stop(2);
    cluster.unset_flag(2, "host");
    cluster.revive(&[2]);
    cluster.await_ok();
    assert_eq!(cluster.status_of(2)["host"], "n2", "it has moved to another host");
}

/// Here n3 and n4 share the machine, and its hostname was `before`.
#[test]
fn a_renamed_machine_never_counts_as_two_hosts_behind_ok() {
    let mut cluster = Cluster::plan(5, &[]);
    (3..5).for_each(|node| cluster.set_flag(node, "host", "before"));
    let mut cluster = cluster.launch();
    let image = cluster.fill("vm", MIB);
    for node in 3..5 {
        cluster.stop(node);
        cluster.unset_flag(node, "host");
    }
    std::fs::remove_dir_all(cluster.data(4)).unwrap();
    cluster.revive(&[3, 4]);
    assert!(cluster.await_ok()["warnings"].to_string().contains("n3 still counts as the host before"));
    assert_eq!(cluster.status_of(4)["host"], "before", "an emptied node has left its machine's other");

    // As a node that is added there would have it.
    let hostname = rustix::system::uname().nodename().to_string_lossy().into_owned();
    let mut restart_under_hostname = |node| {
        cluster.stop(node);
        cluster.set_flag(node, "host", &hostname);
        cluster.revive(&[node]);
        let advice = format!("Start n3 with --host {hostname} if they share a machine");
        cluster.await_status("the advice to come or go", |it| {
            it["problems"].to_string().contains(&advice) == (node == 4)
        });
    };
    restart_under_hostname(4);
    restart_under_hostname(3);
    cluster.assert_heals(&[("vm", &image)]);
}
