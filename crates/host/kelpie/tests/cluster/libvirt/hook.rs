//! What the hook finds in a domain and on its host.

use kelpie_client::{Client, Credential};
use kelpie_node_api::{GuestSocket, Protocol, ReservationCommand};

use super::*;

/// Bug 1806.
#[test]
fn metadata_that_is_not_well_formed_fails_no_call() {
    let cluster = Cluster::plan(1, &[]);
    let xml = "<domain><name>a</name><uuid>1</uuid><metadata><a xsi:b='c'/></metadata></domain>";
    for operation in ["prepare", "start", "started", "reconnect", "migrate", "restore", "stopped", "release"]
    {
        let line = format!("echo \"{xml}\" | {} libvirt hook {operation}", env!("CARGO_BIN_EXE_kelpie"));
        assert_eq!(cluster.shell(&line).stdout, "");
    }
}

/// Bugs 1810 and 1816.
#[test]
fn a_domain_starts_again_with_another_user_and_a_remade_snapshot() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, |xml| xml.replace("vm-web1", "libvirt-qemu"));
    hosts.virsh(0, "start web1 --paused");
    hosts.define(0, "other", 2);
    hosts.try_virsh(0, "start other").exits(1).says("give it a folder of its own");
    hosts.virsh(0, "destroy web1");

    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.virsh(0, "destroy web1");
    hosts.cluster.run("snapshot delete image@v1");
    hosts.cluster.run("snapshot create image@v1");
    assert_eq!(hosts.boot(0).read().unwrap(), "template\n");
}

/// Bug 4335.
#[test]
fn no_later_user_of_a_stopped_domains_group_reaches_the_sockets_that_it_left() {
    let Some(hosts) = Hosts::start() else { return };
    let folder = format!("{}/sockets/web1", hosts.folder.path().display());
    let can_enter = || {
        let look = format!(
            "setpriv --reuid vm-web1 --regid vm-web1 --clear-groups test -S {folder}/image@v1.kelpie"
        );
        hosts.shell(0, &format!("{look} && echo yes || echo no")) == "yes\n"
    };
    let without_snapshot = |xml: String| xml.replace("web1/image@v1.kelpie", "web1/spare.kelpie");
    hosts.cluster.run("disk create spare --size 1M");
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    assert!(can_enter());
    hosts.virsh(0, "destroy web1");
    assert!(!can_enter(), "a stopped domain's group still reaches its snapshot");

    // Another domain gets nothing by taking the folder, and the first still starts beside what it has left.
    hosts.define_as(0, "heir", 2, without_snapshot);
    hosts.try_virsh(0, "start heir --paused").exits(1).says("give it a folder of its own");
    assert!(!can_enter());
    hosts.define_as(0, "web1", 1, without_snapshot);
    hosts.virsh(0, "start web1 --paused");
    assert!(can_enter());

    // Nor by trying twice, at a folder that an earlier release has left with its group and no mark.
    hosts.virsh(0, "destroy web1");
    hosts.shell(0, &format!("rm {folder}/.domain; chgrp vm-web1 {folder}"));
    hosts.define_as(0, "heir", 2, |xml| without_snapshot(xml).replace("vm-web1", "libvirt-qemu"));
    for _ in 0..2 {
        hosts.try_virsh(0, "start heir --paused").exits(1).says("give it a folder of its own");
    }
    hosts.virsh(0, "start web1 --paused");

    // As after the host's crash. The next domain with that group is the first that could do harm.
    hosts.skip_hook(0, "release");
    hosts.virsh(0, "destroy web1");
    hosts.shell(0, "rm /run/kelpie-libvirt/running/*");
    for disk in ["web1", "data", "spare"] {
        until(
            "the detach",
            || hosts.cluster.try_run(&format!("disk detach {disk} --node n0")),
            |it| it.code == Some(0),
        );
    }
    hosts.define_as(0, "heir", 2, |xml| xml.replace("sockets/web1/", "sockets/heir/"));
    hosts.virsh(0, "start heir --paused");
    assert!(!can_enter(), "a crashed domain's group still reaches its snapshot");
    hosts.virsh(0, "destroy heir");

    hosts.shell(0, "rm /run/kelpie-libvirt/running/*");
    for disk in ["web1", "data", "image@v1"] {
        until(
            "the detach",
            || hosts.cluster.try_run(&format!("disk detach {disk} --node n0 --force")),
            |it| it.code == Some(0),
        );
    }
    hosts.define_as(0, "heir", 2, without_snapshot);
    hosts.virsh(0, "start heir --paused");
}

/// Bugs 1818 and 1819.
#[test]
fn the_hook_goes_by_the_packages_settings_and_not_by_a_trial_cluster() {
    let Some(hosts) = Hosts::start() else { return };
    let (api, secret) =
        (hosts.cluster.flag(0, "api").replace("127.0.0.1", "0.0.0.0"), hosts.cluster.path("secret"));
    hosts.shell(
        0,
        &format!(
            r#"mkdir -p /etc/kelpie /run/trial/kelpie
            printf '%s\n' 'api = "{api}"' 'secret-file = "{}"' >/etc/kelpie/kelpie.toml
            echo '{{"secret_file": "/gone", "nodes": []}}' >/run/trial/kelpie/cluster.json
            sed -i 's|^exec|XDG_STATE_HOME=/run/trial exec|; s/--api.* "/"/' /usr/local/bin/kelpie"#,
            secret.display()
        ),
    );
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.assert_reserved_at(&[0]);
    hosts.virsh(0, "destroy web1");
    hosts.assert_reserved_at(&[]);
}

/// Bugs 1820 and 1821.
#[test]
fn a_disk_is_released_although_it_has_left_the_domain_or_is_under_an_overlay() {
    let Some(hosts) = Hosts::start() else { return };
    let run_with = |change: &str| {
        hosts.virsh(0, "start web1 --paused");
        hosts.assert_reserved_at(&[0]);
        hosts.virsh(0, change);
        hosts.virsh(0, "destroy web1");
        hosts.assert_reserved_at(&[]);
    };
    for change in [
        "blockcopy web1 vdb /var/lib/copy --format raw --transient-job --wait --pivot",
        "snapshot-create-as web1 --disk-only --no-metadata --diskspec vda,snapshot=no --diskspec vdb,file=/var/lib/top",
    ] {
        hosts.define(0, "web1", 1);
        run_with(change);
    }
    run_with("domblkinfo web1 /var/lib/top");
}

// Known issue: bug 2841.
#[test]
#[should_panic(expected = "a stopped domain's socket kept another out")]
fn a_stopped_domains_snapshot_takes_none_of_its_nodes_sockets() {
    const FAILURE: &str = "a stopped domain's socket kept another out";
    need_root_to_show(FAILURE);
    let hosts = Hosts::start().unwrap();
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");

    // These stand for the host's other VMs.
    let token = crate::access::issue(&hosts.cluster, "others --role disk-manager");
    let client = Client::new(hosts.cluster.flag(0, "api"), Credential::from_token(&token).unwrap());
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let refusal_of = |number| {
        let path = format!("{}/sockets/{number}", hosts.folder.path().display());
        let (node, socket) = ("n0".into(), Some(GuestSocket { protocol: Protocol::Nbd, path }));
        let attach = ReservationCommand::Attach {
            node,
            owner: None,
            socket,
            outage: None,
            force: false,
            machine: None,
        };
        runtime.block_on(client.reserve("image@v1", attach)).err().filter(|it| it.refusal().is_some())
    };
    let refusal = (0..2048).find_map(refusal_of).unwrap().to_string();
    assert!(refusal.contains(" sockets "), "{refusal}");

    hosts.virsh(0, "destroy web1");
    hosts.define_as(0, "web1", 1, |xml| xml.replace("sockets/web1/", "sockets/web2/"));
    let outcome = hosts.try_virsh(0, "start web1 --paused");
    if outcome.code != Some(0) {
        outcome.says(" sockets ");
        hosts.cluster.run("disk detach image@v1 --node n0");
        hosts.virsh(0, "start web1 --paused");
        panic!("{FAILURE}");
    }
}
