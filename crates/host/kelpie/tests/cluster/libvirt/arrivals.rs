//! A migration's destination gets what its source has, and nothing else does.

use super::*;

/// Bug 1801.
#[test]
fn a_copy_of_storage_never_writes_to_a_kelpie_disk() {
    let Some(hosts) = Hosts::start() else { return };
    let file = "<disk type='file'><driver type='raw'/><source file='/var/lib/scratch'/><target dev='vdd' bus='virtio'/></disk>";
    for host in [0, 1] {
        hosts.shell(host, "truncate -s 1M /var/lib/scratch");
    }
    hosts.define_as(0, "web1", 1, |xml| xml.replace("</devices>", &format!("{file}</devices>")));
    let mut guest = hosts.boot(0);
    guest.write("before");
    assert!(guest.try_write("vdd", "local"));
    let copy = |devices: &str| {
        let (migration, socket) = (hosts.migration_to(1), hosts.path(1, "incoming/disks"));
        let flags = format!(
            "--live --copy-storage-all --migrate-disks {devices} --disks-uri unix://{}",
            socket.display()
        );
        hosts.try_virsh(0, &format!("{migration} {flags}"))
    };
    copy("vdb,vdd").exits(1).says("export not available");
    guest.expect("before").write("after");
    copy("vdd").exits(0);
    assert_eq!(hosts.console(1).expect("after").try_run("strings /dev/vdd").unwrap(), "local\n");

    hosts.virsh(1, "destroy web1");
    hosts.define_as(0, "web1", 1, |xml| {
        xml.replace("<target dev='vdb'", "<alias name='ua-mine'/><target dev='vdb'")
    });
    let mut guest = hosts.boot(0);
    copy("vdb").exits(1).says("could copy vdb onto itself");
    guest.write("last");
    hosts.virsh(0, &hosts.migration_to(1));
    hosts.console(1).expect("last");
}

/// Bug 1802.
#[test]
fn a_replaced_vm_cannot_migrate_to_its_disk() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    let owner = hosts.virsh(0, "domuuid web1");
    for disk in DISKS {
        hosts.cluster.run(&format!("disk attach {disk} --node n2 --owner {owner} --force"));
    }
    hosts.try_virsh(0, &hosts.migration_to(1)).exits(1).says("no longer has its disk");
    hosts.assert_reserved_at(&[2]);
}

/// Bug 1803. The first run has no id.
#[test]
fn a_vm_keeps_its_disks_and_its_snapshot_whatever_becomes_of_their_names() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.skip_hook(0, "started");
    hosts.define(0, "web1", 1);
    let mut guest = hosts.boot(0);
    assert!(guest.try_write("vda", "root") && guest.try_write("vdb", "data"));
    for names in ["web1 spare", "data web1", "spare data", "image old"] {
        hosts.cluster.run(&format!("disk rename {names}"));
    }
    hosts.cluster.run("disk create image --size 1M");
    hosts.cluster.run("snapshot create image@v1");
    for (from, to) in [(0, 1), (1, 0)] {
        hosts.virsh(from, &hosts.migration_to(to));
        assert_eq!(hosts.console(to).read().unwrap(), "root\ndata\ntemplate\n");
        hosts.assert_reserved_at(&[to]);
    }
}

/// Bug 1804.
#[test]
fn a_start_from_the_xml_of_an_offline_migration_is_no_arrival() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    let mut guest = hosts.boot(0);
    hosts.virsh(0, &format!("{} --offline --persistent", hosts.migration_to(1)));
    hosts.shell(1, "virsh dumpxml web1 >/run/web1.xml; virsh undefine web1");
    hosts.try_virsh(1, "create /run/web1.xml").exits(1).says("it is reserved at n0");
    hosts.assert_reserved_at(&[0]);
    guest.write("still");
    hosts.virsh(0, "destroy web1");
    hosts.virsh(1, "create /run/web1.xml");
    hosts.assert_reserved_at(&[1]);
}

/// Bug 1990.
#[test]
fn a_hosts_token_gets_a_disk_only_if_its_source_or_a_manager_agrees() {
    let Some(hosts) = Hosts::start() else { return };
    let token = hosts.cluster.run("token create n1 --role vm-host")["token"].as_str().unwrap().to_owned();
    hosts.shell(
        1,
        &format!(
            "sed -i 's/^exec/KELPIE_TOKEN={token} exec/; s/--secret-file [^ ]*//' /usr/local/bin/kelpie"
        ),
    );
    let as_host = |line: &str| hosts.try_kelpie(1, line);
    hosts.define(0, "web1", 1);
    hosts.boot(0).write("private");
    hosts.cluster.run("snapshot create data@daily");
    let socket = hosts.folder.path().join("sockets/look");
    for line in
        ["migrate data --to n1", &format!("attach data@daily --node n1 --socket {}", socket.display())]
    {
        as_host(&format!("disk {line}")).exits(1).says("not allowed");
    }
    hosts.assert_reserved_at(&[0]);

    // As for a host that asks while the domain is being sent to another.
    hosts.shell(0, "virsh dumpxml --migratable web1 | grep -v kelpie:run >/run/web1.xml");
    hosts
        .try_virsh(0, &format!("{} --xml /run/web1.xml", hosts.migration_to(1)))
        .exits(1)
        .says("--xml must keep");
    hosts.virsh(0, &hosts.migration_to(1));
    hosts.console(1).expect("private").write("moved");

    for line in ["create other --size 1M", "attach other --node n0", "migrate other --to n1 --managed"] {
        hosts.cluster.run(&format!("disk {line}"));
    }
    as_host("disk migrate other --to n1 --managed").exits(0);
}

/// Bug 2625.
#[test]
fn a_host_that_knows_a_runs_id_gets_nothing_while_the_domain_is_sent_to_another() {
    let Some(hosts) = Hosts::start() else { return };
    let token = crate::access::issue(&hosts.cluster, "n2 --role vm-host");
    hosts.define(0, "web1", 1);
    hosts.boot(0);
    // As it would have been told in a migration that was called off.
    let xml = hosts.virsh(0, "dumpxml web1");
    let run = &xml.split_once("<kelpie:run").unwrap().1.split_once(" id=").unwrap().1[1..33];
    let socket = serde_json::json!({"protocol": "nbd", "path": hosts.cluster.path("data.kelpie")});
    let data = serde_json::json!({"place": "vdb", "name": "data", "socket": socket});
    let arrivals = [vec![], vec![data]].map(
        |disks| serde_json::json!({"domain": hosts.virsh(0, "domuuid web1"), "run": run, "disks": disks}),
    );
    let secret = std::fs::read(hosts.cluster.path("secret")).unwrap();
    let caller = kelpie_stub_node::Caller::new(hosts.cluster.flag(2, "api"), &secret).with_token(&token);
    let is_agreed =
        || arrivals.iter().any(|it| caller.call("POST", "/v1/node/arrivals", &it.to_string()).0 != 403);
    assert!(!is_agreed());

    hosts.virsh(0, "migrate-setspeed web1 1");
    hosts.shell(0, &format!("virsh {} --live >/dev/null 2>&1 &", hosts.migration_to(1)));
    until("the migration", || hosts.virsh(0, "domjobinfo web1 --rawstats"), |it| it.contains("operation: 5"));
    assert!(!is_agreed(), "the source agreed with a host that it isn't sending to");
}

/// Bug 1997.
#[test]
fn a_vm_leaves_a_host_whose_node_is_dead_on_a_managers_word() {
    let Some(mut hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.shell(0, "virsh detach-disk web1 vdb --config; virsh detach-disk web1 vdc --config");
    assert!(hosts.boot(0).try_write("vda", "before"));
    hosts.cluster.kill(&[0]);
    // It would only wait for that node.
    hosts.skip_hook(0, "release");
    let refusal =
        hosts.try_virsh(0, &hosts.migration_to(1)).exits(1).says("n0 may be this migration's source");
    let advice = refusal.stderr.split('`').find(|part| part.starts_with("kelpie disk migrate")).unwrap();
    hosts.shell(1, advice);
    hosts.virsh(0, &hosts.migration_to(1));
    let mut guest = hosts.console(1);
    assert_eq!(
        guest.try_run("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | strings").unwrap(),
        "before\n"
    );
    assert!(guest.try_write("vda", "after"));
}

/// Bug 2641.
#[test]
fn an_arrival_tells_a_token_nothing_of_a_disk_outside_its_prefix() {
    let cluster = Cluster::start(3);
    cluster.run("disk create theirs --size 1M");
    cluster.run("disk attach theirs --node n2");
    let token = crate::access::issue(&cluster, "shop --role disk-manager --prefix shop-");
    cluster.shell("$KELPIE certificate --secret-file secret >ca.pem");
    let [reserved, missing] = ["theirs", "missing"].map(|name| {
        let socket = serde_json::json!({"protocol": "nbd", "path": "/run/disk"});
        let body =
            serde_json::json!({"domain": "1", "disks": [{"place": "vda", "name": name, "socket": socket}]});
        let url = format!("https://{}/v1/node/arrivals", cluster.flag(0, "api"));
        cluster
            .shell(&format!(
                "curl -sS --noproxy '*' --cacert ca.pem --oauth2-bearer {token} -d '{body}' {url}"
            ))
            .stdout
    });
    assert!(missing.contains("no host's node says"), "{missing}");
    assert_eq!(reserved, missing);
}

/// Bug 2644.
#[test]
fn a_vm_whose_disk_has_another_owner_is_told_so_and_migrates_once_that_is_mended() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.cluster.run("disk create extra --size 1M");
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1");
    hosts.plug_in("extra", "vdd", "web1 --machine pc");
    hosts.try_virsh(0, &hosts.migration_to(1)).exits(1).says("with another owner than the domain's UUID");
    let is_unplugged = || {
        hosts.try_virsh(0, "detach-disk web1 vdd");
        !hosts.virsh(0, "domblklist web1").contains("vdd")
    };
    until("the guest to give the disk up", is_unplugged, |&it| it);
    hosts.cluster.run("disk detach extra --node n0");
    hosts.plug_in("extra", "vdd", "$(virsh domuuid web1)");
    hosts.virsh(0, &hosts.migration_to(1));
}

// Known issue: bug 1998.
#[test]
#[should_panic(expected = "it failed for want of a spare worker")]
fn as_many_peer_to_peer_migrations_as_libvirtd_has_workers_succeed() {
    need_root_to_show("it failed for want of a spare worker");
    let hosts = Hosts::start().unwrap();
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.await_run_id();
    let migrate_with = |workers: usize| {
        let admin = |line: &str| {
            hosts.shell(0, &format!("virt-admin -c libvirtd:///system server-threadpool-{line}"))
        };
        admin(&format!("set libvirtd --min-workers {workers} --max-workers {workers}"));
        let count = format!("\nnWorkers:{workers}\n");
        until("the workers", || admin("info libvirtd").replace(' ', ""), |pool| pool.contains(&count));
        hosts.try_virsh(0, &format!("{} --p2p", hosts.migration_to(1)))
    };
    let outcome = migrate_with(1);
    if outcome.code != Some(0) {
        outcome.says("fewer migrations at once");
        migrate_with(5).exits(0);
        panic!("it failed for want of a spare worker");
    }
}
