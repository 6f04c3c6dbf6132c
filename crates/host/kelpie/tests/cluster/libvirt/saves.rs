//! Bug 1040: a saved domain is restored only on the data that it was saved with.

use super::*;

impl Hosts {
    /// Both hosts can read it.
    fn image(&self, name: &str) -> String {
        self.path(0, &format!("incoming/{name}")).display().to_string()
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
