//! Bugs 1040 and 1995: a guest's saved memory runs only on the data that it was saved with, or on an operator's word.

use super::*;

const UNPROVEN: &str = "nothing shows that data is as it was";

impl Hosts {
    /// Both hosts can read it.
    fn image(&self, name: &str) -> String {
        self.path(0, &format!("incoming/{name}")).display().to_string()
    }

    pub(super) fn await_run_id(&self) {
        until("the run's id", || self.virsh(0, "dumpxml web1"), |xml| xml.contains("disks="));
    }

    fn save(&self, name: &str) {
        self.virsh(0, &format!("save web1 {}", self.image(name)));
    }

    fn restore(&self, host: usize, name: &str) -> Outcome {
        self.try_virsh(host, &format!("restore {}", self.image(name)))
    }

    /// Does as the refusal says, with this command of `virsh`.
    fn vouch(&self, host: usize, refusal: &Outcome, edit: &str) {
        let start = refusal.stderr.find("<kelpie:run").expect("it names the element");
        let element = refusal.stderr[start..].split_inclusive("/>").next().unwrap();
        let script = format!(
            r#"echo "/<kelpie:run/d; s|</metadata>|{element}&|" >/run/edit.sed
            EDITOR='sed -i -f /run/edit.sed' virsh {edit}"#
        );
        self.shell(host, &script);
    }

    fn write_behind_its_back(&self, disk: &str) {
        let url = self.cluster.run(&format!("disk url {disk}"))["url"].as_str().unwrap().to_owned();
        self.cluster.shell(&format!("qemu-io -f raw '{url}' -c 'write -z 0 4k'"));
    }

    /// Its guest can write neither disk, and each still has `word`.
    #[track_caller]
    fn assert_stale(&self, host: usize, word: &str) {
        let mut guest = self.console(host);
        assert!(
            !guest.try_write("vda", "stale") && !guest.try_write("vdb", "stale"),
            "an older image was served"
        );
        self.virsh(host, "destroy web1");
        for disk in DISKS {
            self.cluster.run(&format!("disk export {disk} copy"));
            assert_eq!(self.cluster.shell("tr -d '\\0' <copy; rm copy").stdout, word);
        }
    }
}

#[test]
fn an_nbd_domain_is_restored_only_on_a_word_that_is_good_for_one_state_of_its_disks() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.boot(0).write("first");
    hosts.virsh(0, "managedsave web1");
    let refusal = hosts.try_virsh(0, "start web1").exits(1).says(UNPROVEN).says("--force-boot");
    // Bug 2572: it isn't called safe to repeat.
    let refusal = refusal.says("exit status 1");
    hosts.assert_reserved_at(&[]);
    hosts.vouch(0, &refusal, "managedsave-edit web1");
    hosts.virsh(0, "start web1");
    hosts.console(0).expect("first");

    // The disks are as they were, and a later image still doesn't inherit the word.
    hosts.await_run_id();
    hosts.save("memory");
    let refusal = hosts.restore(1, "memory").exits(1).says(UNPROVEN);
    hosts.vouch(1, &refusal, &format!("save-image-edit {}", hosts.image("memory")));
    hosts.restore(1, "memory").exits(0);
    assert!(hosts.console(1).expect("first").try_write("vdb", "second"));
    hosts.virsh(1, "destroy web1");
    hosts.restore(1, "memory").exits(1).says(UNPROVEN);
    hosts.virsh(0, "start web1 --force-boot --paused");
}

#[test]
fn a_restore_gets_nothing_of_a_disk_that_has_been_written_or_a_snapshot_that_has_been_remade() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, over_vhost);
    hosts.boot(0).write("before");
    hosts.virsh(0, "managedsave web1");
    hosts.write_behind_its_back("data");
    hosts.virsh(0, "start web1");
    let mut guest = hosts.console(0);
    assert!(!guest.try_write("vdb", "stale") && guest.try_write("vda", "unchanged"));

    hosts.virsh(0, "managedsave web1");
    hosts.cluster.run("snapshot delete image@v1");
    hosts.cluster.run("snapshot create image@v1");
    hosts
        .try_virsh(0, "start web1")
        .exits(1)
        .says("image@v1 isn't the disk that this guest is known to have had");
    hosts.assert_reserved_at(&[]);
    hosts.virsh(0, "start web1 --force-boot --paused");
}

/// Bug 2863 too.
#[test]
fn only_the_last_save_is_served_on_any_host_and_whatever_its_xml() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, over_vhost);
    hosts.boot(0).write("first");
    hosts.save("first");
    hosts.restore(0, "first").exits(0);
    hosts.console(0).expect("first").write("second");
    hosts.save("second");
    let xml = hosts.image("xml");
    std::fs::write(&xml, hosts.virsh(0, &format!("save-image-dumpxml {}", hosts.image("second")))).unwrap();
    hosts.restore(0, &format!("first --xml {xml}")).exits(0);
    hosts.assert_stale(0, "second");

    hosts.restore(1, "second").exits(0);
    hosts.console(1).expect("second").write("third");
    hosts.virsh(1, "destroy web1");
    hosts.restore(1, "second").exits(0);
    hosts.assert_stale(1, "third");
}

/// Makes the image `older`, which libvirt doesn't list, has the guest write, and saves it as `later`. Then `older` is copied.
fn save_twice_in_one_run(hosts: &Hosts) {
    let mut guest = hosts.boot(0);
    let memory = format!("--no-metadata --memspec {}", hosts.image("older"));
    let without_disks = ["vda", "vdb", "vdc"].map(|disk| format!("--diskspec {disk},snapshot=no")).join(" ");
    hosts.virsh(0, &format!("snapshot-create-as web1 {memory} {without_disks}"));
    guest.write("newer");
    hosts.save("later");
    hosts.shell(0, &format!("cp {} {}", hosts.image("older"), hosts.image("copy")));
}

#[test]
fn a_fresh_copy_of_an_earlier_image_of_the_same_run_is_refused() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    save_twice_in_one_run(&hosts);
    hosts.restore(0, "copy");
    assert_eq!(hosts.virsh(0, "domstate web1"), "shut off", "an older image was restored");
}

#[test]
fn over_vhost_user_it_gets_only_errors_and_the_later_one_is_served() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, over_vhost);
    save_twice_in_one_run(&hosts);
    hosts.restore(0, "copy").exits(0);
    hosts.assert_stale(0, "newer");
    hosts.restore(0, "later --bypass-cache").exits(0);
    hosts.console(0).expect("newer").write("newest");
}

/// Bug 2642.
#[test]
fn a_save_that_comes_before_the_runs_id_is_restored() {
    let Some(hosts) = Hosts::start() else { return };
    // As if the save had won its race with the naming.
    hosts.skip_hook(0, "started");
    hosts.define_as(0, "web1", 1, over_vhost);
    hosts.boot(0).write("quick");
    hosts.save("quick");
    hosts.restore(0, "quick").exits(0);
    hosts.console(0).expect("quick").write("after");

    hosts.shell(0, "virsh dumpxml web1 | /etc/libvirt/hooks/qemu.d/kelpie web1 reconnect begin -");
    hosts.await_run_id();
}

/// libvirt 9.0 reverts no memory beside a disk that it has no snapshot of. Later ones don't call the hook's `restore`.
#[test]
fn memory_that_is_loaded_unannounced_is_refused() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.virsh(0, "start web1 --paused");
    hosts.save("memory");
    hosts.skip_hook(0, "restore");
    hosts.restore(0, "memory").exits(1).says("Boot the domain instead");
    hosts.assert_reserved_at(&[]);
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
         virsh start web1 --paused",
    );
    hosts.await_run_id();
    hosts.shell(0, "virsh snapshot-create-as web1 then; virsh destroy web1");
    let refusal =
        hosts.try_virsh(0, "snapshot-revert web1 then").exits(1).says("nothing shows that image@v1");
    hosts.virsh(0, "start web1 --paused");
    hosts.virsh(0, "destroy web1");
    hosts.vouch(0, &refusal, "snapshot-edit web1 then");
    hosts.virsh(0, "snapshot-revert web1 then");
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
    hosts.restore(0, "asleep").exits(1).says("web1 isn't the disk that this guest is known to have had");
    hosts.assert_reserved_at(&[]);
    exchange();
    hosts.restore(0, "asleep").exits(0);
}

#[test]
fn a_disk_that_was_plugged_in_is_restored_and_needs_a_word_only_if_it_was_attached_from_elsewhere() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define(0, "web1", 1);
    hosts.shell(0, "virsh detach-disk web1 vdb --config; virsh detach-disk web1 vdc --config");
    let mut guest = hosts.boot(0);
    let unmarked = hosts.virsh(0, "metadata web1 urn:kelpie:run");
    hosts.plug_in("data", "vdb", "$(virsh domuuid web1)");
    until("the guest to see its disk", || guest.try_run("ls /dev/vdb"), Option::is_some);
    guest.write("before");
    hosts.save("plugged");
    hosts.restore(0, "plugged").exits(0);
    hosts.console(0).write("after");

    hosts.virsh(0, &format!("metadata web1 urn:kelpie:run --live --key kelpie --set '{unmarked}'"));
    hosts.save("unmarked");
    let refusal = hosts.restore(1, "unmarked").exits(1).says("data isn't the disk");
    hosts.vouch(1, &refusal, &format!("save-image-edit {}", hosts.image("unmarked")));
    hosts.restore(1, "unmarked").exits(0);
    hosts.console(1).write("last");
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
    hosts.write_behind_its_back("data");
    let (owner, socket) =
        (hosts.virsh(0, "domuuid web1"), hosts.folder.path().join("sockets/web1/data.kelpie"));
    hosts.cluster.run(&format!("disk attach data --node n0 --owner {owner} --socket {}", socket.display()));
    hosts.virsh(0, "managedsave web1");
    hosts.try_virsh(0, "start web1").exits(1).says(UNPROVEN);
    hosts.virsh(0, "start web1 --force-boot --paused");
}

/// Bug 2842.
#[test]
fn a_domain_whose_disks_were_renamed_is_restored_as_its_refusal_advises() {
    let Some(hosts) = Hosts::start() else { return };
    hosts.define_as(0, "web1", 1, over_vhost);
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
