//! Bug 1040: a saved domain is restored only on the data that it was saved with.

use super::*;

impl Hosts {
    /// Both hosts can read it.
    fn image(&self, name: &str) -> String {
        self.path(0, &format!("incoming/{name}")).display().to_string()
    }

    pub(super) fn await_run_id(&self) {
        until("the run's id", || self.virsh(0, "dumpxml web1"), |xml| xml.contains("kelpie:run"));
    }

    fn save(&self, name: &str) {
        self.virsh(0, &format!("save web1 {}", self.image(name)));
    }

    fn restore(&self, host: usize, name: &str) -> Outcome {
        self.try_virsh(host, &format!("restore {}", self.image(name)))
    }
}

#[test]
fn a_restore_is_refused_once_a_disk_has_been_written_or_a_snapshot_remade() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    let assert_refused_after = |name: &str, change: &dyn Fn()| {
        hosts.await_run_id();
        hosts.virsh(0, "managedsave web1");
        change();
        hosts.try_virsh(0, "start web1").exits(1).says(&format!("{name} has been changed or replaced"));
        hosts.assert_reserved_at(&[]);
        hosts.virsh(0, "start web1 --force-boot --paused");
    };
    hosts.virsh(0, "start web1 --paused");
    assert_refused_after("data", &|| {
        let url = hosts.cluster.run("disk url data")["url"].as_str().unwrap().to_owned();
        hosts.cluster.shell(&format!("qemu-io -f raw '{url}' -c 'write 0 4k'"));
    });
    assert_refused_after("image@v1", &|| {
        hosts.cluster.run("snapshot delete image@v1");
        hosts.cluster.run("snapshot create image@v1");
    });
}

#[test]
fn only_the_last_save_is_restored_and_on_another_host_only_with_its_record() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    for name in ["first", "second"] {
        hosts.boot(0).write(name);
        hosts.save(name);
    }
    hosts.restore(0, "first").exits(1).says("nothing shows that data is as it was");
    hosts.restore(1, "second").exits(1).says("copy /var/lib/libvirt/kelpie-saves/");
    hosts.shell(
        1,
        &format!("cp -a {} /var/lib/libvirt", hosts.path(0, "var/lib/libvirt/kelpie-saves").display()),
    );
    hosts.restore(1, "second").exits(0);
    assert!(hosts.console(1).expect("second").try_write("vdb", "third"));
    hosts.virsh(1, "destroy web1");
    hosts.restore(1, "second").exits(1).says("data has been changed");
}

/// libvirt 9.0 reverts no memory beside a disk that it has no snapshot of. Later ones don't call the hook's `restore`.
#[test]
fn memory_that_is_loaded_unannounced_is_refused() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.save("memory");
    hosts.skip_hook(0, "restore");
    hosts.restore(0, "memory").exits(1).says("boot the domain instead");
    hosts.assert_reserved_at(&[]);
}

/// Bug 1995.
#[test]
fn a_run_with_no_id_is_not_restored_unless_a_restart_of_libvirtd_has_given_it_one() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.skip_hook(0, "started");
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.save("nameless");
    hosts.restore(0, "nameless").exits(1).says("nothing shows that data is as it was");

    hosts.virsh(0, "start web1 --paused");
    hosts.shell(0, "virsh dumpxml web1 | /etc/libvirt/hooks/qemu.d/kelpie web1 reconnect begin -");
    hosts.await_run_id();
    hosts.save("named");
    hosts.restore(0, "named").exits(0);
}

/// Bug 1996.
#[test]
fn a_stopped_domain_is_not_reverted_beside_a_snapshot_that_may_have_been_remade() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.shell(
        0,
        "virsh detach-disk web1 vda --config; virsh detach-disk web1 vdb --config
         qemu-img create -f qcow2 /var/lib/root 1M; virsh attach-disk web1 /var/lib/root vda --subdriver qcow2 --config
         virsh start web1 --paused; virsh snapshot-create-as web1 then; virsh destroy web1",
    );
    hosts.try_virsh(0, "snapshot-revert web1 then").exits(1).says("nothing shows that image@v1");
    hosts.virsh(0, "start web1 --paused");
}

/// Bug 2645.
#[test]
fn a_domain_is_not_reverted_beside_a_read_only_disk_that_may_have_been_written() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, |xml| xml.replace("<target dev='vdb'", "<readonly/><target dev='vdb'"));
    hosts.shell(
        0,
        "virsh detach-disk web1 vda --config; virsh detach-disk web1 vdc --config
         qemu-img create -f qcow2 /var/lib/root 1M; virsh attach-disk web1 /var/lib/root vda --subdriver qcow2 --config
         virsh start web1 --paused; virsh snapshot-create-as web1 then; virsh destroy web1",
    );
    // It is stopped at first, and then running.
    for _ in 0..2 {
        hosts.try_virsh(0, "snapshot-revert web1 then").exits(1).says("nothing shows that data");
        hosts.virsh(0, "start web1 --paused");
        hosts.await_run_id();
    }
}

/// Makes the image `older`, and then has the guest write.
fn run_on_after_a_snapshot(hosts: &Hosts, flags: &str) {
    hosts.define(0, "web1", 1);
    let mut guest = hosts.boot(0);
    let without_disks = "--diskspec vda,snapshot=no --diskspec vdb,snapshot=no";
    hosts.virsh(
        0,
        &format!("snapshot-create-as web1 {flags} --memspec {} {without_disks}", hosts.image("older")),
    );
    guest.write("newer");
}

/// Bug 1995.
#[test]
fn a_snapshots_image_is_refused_after_a_later_save_even_if_it_has_been_moved() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "");
    hosts.save("later");
    std::fs::rename(hosts.image("older"), hosts.image("moved")).unwrap();
    hosts.restore(0, "moved").exits(1).says("the guest ran on after this image was made");
    // libvirt then reports only that its helper was cut off.
    hosts.restore(0, "moved --bypass-cache").exits(1);
    hosts.restore(0, "later --bypass-cache").exits(0);
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

/// Bug 1995.
#[test]
fn after_a_managed_save_any_other_image_is_refused() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "--no-metadata");
    hosts.virsh(0, "managedsave web1");
    hosts.restore(0, "older").exits(1).says("the guest ran on after this image was made");
    hosts.virsh(0, "start web1");
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

/// Bugs 2570 and 2572.
#[test]
fn a_snapshots_image_that_was_unreadable_at_a_save_is_refused_but_the_save_is_not() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "");
    let (older, away) = (hosts.image("older"), hosts.image("away"));
    let make_unreadable = || hosts.shell(0, &format!("mv {older} {away}; ln -s older {older}"));
    make_unreadable();
    hosts.save("later");
    std::fs::rename(&away, &older).unwrap();
    hosts.restore(0, "older").exits(1).says("as a snapshot's memory").says("exit status 1");
    hosts.assert_reserved_at(&[]);
    make_unreadable();
    hosts.restore(0, "later").exits(0);
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

/// Bug 2570.
#[test]
fn a_small_managed_save_is_restored_after_it_has_been_edited() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.await_run_id();
    hosts.shell(
        0,
        "virsh managedsave web1; virsh managedsave-dumpxml web1 >/run/saved.xml
         virsh managedsave-define web1 /run/saved.xml --running; virsh start web1",
    );
    assert_eq!(hosts.virsh(0, "domstate web1 --reason"), "running (restored)");
}

/// Bug 2571.
#[test]
fn a_save_over_a_snapshots_image_is_restored_as_its_refusal_advises() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "");
    hosts.save("older");
    hosts.restore(0, "older").exits(1).says("delete the field `images` from /var/lib/libvirt/kelpie-saves/");
    hosts.shell(0, r#"sed -i 's/,"images":.*}$/}/' /var/lib/libvirt/kelpie-saves/*.json"#);
    hosts.restore(0, "older").exits(0);
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

// Known issue: bug 2571.
#[test]
#[should_panic(expected = "as a snapshot's memory")]
fn a_save_over_a_snapshots_image_is_restored_at_once() {
    need_root_to_show("as a snapshot's memory");
    let hosts = Hosts::start().unwrap();
    run_on_after_a_snapshot(&hosts, "");
    hosts.save("older");
    hosts.restore(0, "older").exits(0);
}

/// Bug 1995.
#[test]
fn an_earlier_image_of_the_same_run_is_refused() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "--no-metadata");
    hosts.save("later");
    hosts.restore(0, "older").exits(1).says("older than the domain's last save");
    hosts.assert_reserved_at(&[]);

    let later = hosts.image("later");
    hosts.shell(0, &format!("touch -d '1 hour ago' {later}"));
    hosts.restore(0, "later").exits(1).says("`touch` it");
    hosts.shell(0, &format!("touch {later}"));
    hosts.restore(0, "later").exits(0);
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

/// Bug 2863.
#[test]
fn an_earlier_runs_image_is_refused_with_the_xml_of_the_last_save() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.boot(0).write("older");
    hosts.await_run_id();
    hosts.save("older");
    hosts.restore(0, "older").exits(0);
    hosts.console(0).expect("older").write("newer");
    hosts.save("later");
    let xml = hosts.image("xml");
    std::fs::write(&xml, hosts.virsh(0, &format!("save-image-dumpxml {}", hosts.image("later")))).unwrap();
    let restore = |image| hosts.try_virsh(0, &format!("restore {} --xml {xml}", hosts.image(image)));
    restore("older").exits(1).says("the XML of another save");
    hosts.assert_reserved_at(&[]);

    restore("later").exits(0);
    hosts.console(0).expect("newer").write("newest");
}

/// Bug 2863. The edit would hide its age.
#[test]
fn nobody_is_advised_to_edit_an_earlier_image_after_a_rename() {
    let Some(hosts) = Hosts::start() else { return };
    run_on_after_a_snapshot(&hosts, "--no-metadata");
    hosts.save("later");
    hosts.cluster.run("disk rename data new-data");
    hosts.restore(0, "older").exits(1).says("older than the domain's last save");
    hosts.restore(0, "later").exits(1).says("save-image-edit");
}

#[test]
fn a_save_is_restored_with_its_time_rounded_down() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.await_run_id();
    hosts.save("last");
    hosts.shell(0, &format!("f={}; touch -d @$(($(stat -c %Y $f) / 2 * 2)) $f", hosts.image("last")));
    hosts.restore(0, "last").exits(0);
}

// Known issue: bug 1995.
#[test]
#[should_panic(expected = "an older image was restored")]
fn a_fresh_copy_of_an_earlier_image_of_the_same_run_is_refused() {
    let hosts = Hosts::start().expect("it takes root to see that an older image was restored");
    run_on_after_a_snapshot(&hosts, "--no-metadata");
    hosts.save("later");
    hosts.shell(0, &format!("cp {} {}", hosts.image("older"), hosts.image("copy")));
    hosts.restore(0, "copy");
    assert_eq!(hosts.virsh(0, "domstate web1"), "shut off", "an older image was restored");
}

/// Bug 1040. The other host has no record, so a running guest would be left to its relay.
#[test]
fn a_suspended_guest_is_not_restored_on_another_disk_of_the_same_name() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.shell(0, "virsh detach-disk web1 vdb --config; virsh detach-disk web1 vdc --config");
    assert!(hosts.boot(0).try_write("vda", "first"));
    hosts.virsh(0, &hosts.migration_to(1));
    let guest = hosts.console(1);
    writeln!(guest.0.get_ref(), "echo mem >/sys/power/state").unwrap();
    until("the guest to suspend", || hosts.virsh(1, "domstate web1"), |state| state == "pmsuspended");
    hosts.virsh(1, &format!("save web1 {}", hosts.image("asleep")));
    let exchange = || {
        for names in ["web1 spare", "data web1", "spare data"] {
            hosts.cluster.run(&format!("disk rename {names}"));
        }
    };
    exchange();
    hosts.restore(0, "asleep").exits(1).says("web1 isn't the disk that this guest booted with");
    hosts.assert_reserved_at(&[]);
    exchange();
    hosts.restore(0, "asleep").exits(0);
}

/// Bug 1040.
#[test]
fn a_disk_that_was_plugged_in_is_restored_on_another_host_as_its_refusal_advises() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.shell(0, "virsh detach-disk web1 vdb --config; virsh detach-disk web1 vdc --config");
    let mut guest = hosts.boot(0);
    hosts.plug_in("data", "vdb", "$(virsh domuuid web1)");
    assert!(guest.try_write("vda", "before"));
    hosts.save("plugged");
    hosts.restore(1, "plugged").exits(1).says("If it was plugged in later").says("remove `disks`");
    let edit = format!(
        "virsh save-image-dumpxml {0} | sed 's/ disks=\"[^\"]*\"//' >/run/saved.xml
         virsh save-image-define {0} /run/saved.xml",
        hosts.image("plugged")
    );
    hosts.shell(1, &edit);
    hosts.restore(1, "plugged").exits(0);
    let read = "dd if=/dev/vda bs=4k count=1 iflag=direct status=none | strings";
    assert_eq!(hosts.console(1).try_run(read).unwrap(), "before\n");
}

/// Bug 2640. The guest has made no request since it arrived, so the save's flush has nothing to fail on.
#[test]
fn a_replaced_vm_does_not_get_its_disk_back_by_a_save() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.define(1, "web1", 1);
    hosts.boot(1);
    hosts.virsh(1, &hosts.migration_to(0));
    hosts.cluster.run("disk detach data --node n0 --force");
    let url = hosts.cluster.run("disk url data")["url"].as_str().unwrap().to_owned();
    hosts.cluster.shell(&format!("qemu-io -f raw '{url}' -c 'write 0 4k'"));
    let (owner, socket) =
        (hosts.virsh(0, "domuuid web1"), hosts.folder.path().join("sockets/web1/data.kelpie"));
    hosts.cluster.run(&format!("disk attach data --node n0 --owner {owner} --socket {}", socket.display()));
    hosts.virsh(0, "managedsave web1");
    hosts.try_virsh(0, "start web1").exits(1).says("nothing shows that data is as it was");

    hosts.virsh(0, "start web1 --force-boot --paused");
    hosts.await_run_id();
    hosts.shell(0, "virsh managedsave web1; virsh start web1");
}

/// It has no disk, and its socket's folder is as the guide's steps for a running VM leave it.
fn define_without_disks(hosts: &Hosts) {
    hosts.define(0, "web1", 1);
    hosts.shell(
        0,
        &format!(
            "for device in vda vdb vdc; do virsh detach-disk web1 $device --config; done
             install -d -g vm-web1 -m 2750 {}/sockets/web1",
            hosts.folder.path().display()
        ),
    );
}

fn attach_data(hosts: &Hosts) -> String {
    let (owner, top) = (hosts.virsh(0, "domuuid web1"), hosts.folder.path().display());
    format!("disk attach data --node n0 --owner {owner} --socket {top}/sockets/web1/data.kelpie")
}

fn plug_in_data_over_nbd(hosts: &Hosts) {
    let script = format!(
        r#"echo "<disk type='network'><driver type='raw'/><source protocol='nbd'>
              <host transport='unix' socket='{}/sockets/web1/data.kelpie'/></source>
              <target dev='vdb' bus='virtio'/></disk>" >/run/disk.xml
        virsh attach-device web1 /run/disk.xml"#,
        hosts.folder.path().display()
    );
    hosts.shell(0, &script);
}

/// Bug 2642.
#[test]
fn a_domain_whose_only_disk_was_plugged_in_is_restored_from_its_last_save_and_on_its_data() {
    let Some(hosts) = Hosts::start() else { return };
    define_without_disks(&hosts);
    for name in ["first", "second"] {
        hosts.virsh(0, "start web1 --paused");
        assert!(!hosts.virsh(0, "dumpxml web1").contains("kelpie:run"), "it has no Kelpie disk");
        hosts.try_kelpie(0, &attach_data(&hosts)).exits(0);
        plug_in_data_over_nbd(&hosts);
        hosts.save(name);
    }
    hosts.restore(0, "first").exits(1).says("nothing shows that data is as it was");
    hosts.restore(0, "second").exits(0);
    hosts.virsh(0, "destroy web1");
    let url = hosts.cluster.run("disk url data")["url"].as_str().unwrap().to_owned();
    hosts.cluster.shell(&format!("qemu-io -f raw '{url}' -c 'write 0 4k'"));
    hosts.restore(0, "second").exits(1).says("data has been changed");
}

/// Bug 2840. Each run begins with no Kelpie disk, and with the XML of the first, which has that one's id.
#[test]
fn an_id_that_was_copied_from_an_earlier_run_lets_no_save_of_that_run_through() {
    let Some(hosts) = Hosts::start() else { return };
    define_without_disks(&hosts);
    let (attach, xml) = (attach_data(&hosts), hosts.image("xml"));
    hosts.virsh(0, "start web1 --paused");
    hosts.try_kelpie(0, &attach).exits(0);
    hosts.await_run_id();
    std::fs::write(&xml, hosts.virsh(0, "dumpxml web1 --migratable")).unwrap();
    plug_in_data_over_nbd(&hosts);
    hosts.virsh(0, "managedsave web1");
    let url = hosts.cluster.run("disk url data")["url"].as_str().unwrap().to_owned();
    hosts.cluster.shell(&format!("qemu-io -f raw '{url}' -c 'write 0 4k'"));

    hosts.virsh(0, &format!("create {xml} --paused"));
    // As from another machine, where it can't name the run.
    hosts.cluster.run(&attach);
    plug_in_data_over_nbd(&hosts);
    hosts.save("later");
    hosts.try_virsh(0, "start web1").exits(1).says("nothing shows that data is as it was");

    hosts.virsh(0, &format!("create {xml} --paused"));
    hosts.cluster.run(&attach);
    plug_in_data_over_nbd(&hosts);
    hosts.try_kelpie(0, &attach).exits(0);
    hosts.save("named");
    hosts.restore(0, "named").exits(0);
}

/// Bug 2842.
#[test]
fn a_domain_whose_disks_were_renamed_is_restored_as_its_refusal_advises() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.boot(0).write("before");
    hosts.await_run_id();
    for name in ["web1", "data", "image"] {
        hosts.cluster.run(&format!("disk rename {name} new-{name}"));
    }
    hosts.virsh(0, "managedsave web1");
    for name in ["web1", "data", "image@v1"] {
        hosts
            .try_virsh(0, "start web1")
            .exits(1)
            .says(&format!("{name} has been renamed"))
            .says("managedsave-edit");
        hosts.shell(
            0,
            &format!("EDITOR='sed -i s,/{name}.kelpie,/new-{name}.kelpie,' virsh managedsave-edit web1"),
        );
    }
    hosts.virsh(0, "start web1");
    hosts.console(0).expect("before").write("after");
}

/// Bug 2642.
// Known issue: bug 2642.
#[test]
#[should_panic(expected = "a good managed save is refused")]
fn a_run_with_no_id_is_restored_from_its_managed_save_but_from_no_other_image() {
    need_root_to_show("a good managed save is refused");
    let hosts = Hosts::start().unwrap();
    hosts.skip_hook(0, "started");
    run_on_after_a_snapshot(&hosts, "--no-metadata");
    hosts.virsh(0, "managedsave web1");
    hosts.restore(0, "older").exits(1).says("nothing shows that data is as it was");
    let refusal = hosts.try_virsh(0, "start web1").stderr;
    assert!(!refusal.contains("nothing shows that data is as it was"), "a good managed save is refused");
    assert!(hosts.console(0).expect("newer").try_write("vdb", "newest"));
}

#[test]
fn an_earlier_runs_managed_save_is_refused_after_a_run_with_no_id_was_saved_elsewhere() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.skip_hook(0, "started");
    hosts.define(0, "web1", 1);
    std::fs::write(hosts.image("xml"), hosts.virsh(0, "dumpxml web1")).unwrap();
    hosts.virsh(0, "start web1 --paused");
    hosts.virsh(0, "managedsave web1");
    hosts.virsh(0, &format!("create {}", hosts.image("xml")));
    hosts.save("later");
    hosts.try_virsh(0, "start web1").exits(1).says("nothing shows that data is as it was");
    hosts.virsh(0, "start web1 --force-boot");
}

// Known issue: bug 2642.
#[test]
#[should_panic(expected = "nothing shows that data is as it was")]
fn a_plain_save_that_comes_before_the_runs_id_is_restored() {
    need_root_to_show("nothing shows that data is as it was");
    let hosts = Hosts::start().unwrap();
    // As if the save had won its race with the naming.
    hosts.skip_hook(0, "started");
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.save("quick");
    hosts.restore(0, "quick").exits(0);
}

// Known issue: bug 1999.
#[test]
#[should_panic(expected = "nothing shows that data is as it was")]
fn a_domain_that_was_saved_before_the_upgrade_is_restored() {
    need_root_to_show("nothing shows that data is as it was");
    let hosts = Hosts::start().unwrap();
    // The hook of 0.2.0 neither named a run nor recorded a save.
    hosts.skip_hook(0, "started");
    hosts.skip_hook(0, "stopped");
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.virsh(0, "managedsave web1");
    hosts.shell(0, &format!("install {ROOT}/packaging/libvirt-hook /etc/libvirt/hooks/qemu.d/kelpie"));
    hosts.virsh(0, "start web1");
}
