//! Linux guests.

use std::time::Duration;

use kelpie_ramdisk::{Call, RamDisk};
use tokio::time::timeout;

use crate::vm::Vm;
use crate::{MIB, Node, SIZE, idle, run, until};

/// Four writers that each read back what they wrote, past the page cache, until told to stop.
const START_LOAD: &str = "for job in 1 2 3 4; do (while [ ! -e /tmp/stop ]; do \
    head -c 262144 /dev/urandom >/tmp/$job && \
    dd if=/tmp/$job of=/dev/vda bs=64k seek=$((job * 16)) oflag=direct conv=fsync status=none && \
    dd if=/dev/vda bs=64k skip=$((job * 16)) count=4 iflag=direct status=none | cmp - /tmp/$job || touch /tmp/bad; \
    done) & done";
const STOP_LOAD: &str =
    "touch /tmp/stop; wait; [ ! -e /tmp/bad ] && ! dmesg | grep -i -E 'I/O error|not a head'";

async fn more_traffic(disk: &RamDisk, requests: usize) {
    let so_far = disk.calls().len();
    disk.until_calls(|calls| calls.len() >= so_far + requests).await;
}

#[test]
fn a_guest_keeps_files_and_sees_its_disk_grow() {
    run(async |node, disk| {
        let mut vm = Vm::boot(&[&node.socket("disk"), &node.socket("disk@snap")]).await;
        let facts = "cd /sys/block; echo $(cat vda/serial) $(cat vda/size vda/ro vdb/ro vda/queue/physical_block_size) \
                     $(ls vda/mq) $(cat vda/queue/write_cache)";
        assert_eq!(vm.run(facts).await, format!("disk {} 0 1 4096 0 1 write back", SIZE / 512));

        vm.run("mke2fs /dev/vda && mount -t ext4 /dev/vda /mnt && head -c 9000000 /dev/urandom >/tmp/file")
            .await;
        vm.run("taskset 1 cp /tmp/file /mnt/0 && taskset 2 cp /tmp/file /mnt/1 && umount /mnt").await;
        vm.run("echo 3 >/proc/sys/vm/drop_caches && mount -t ext4 /dev/vda /mnt").await;
        vm.run("taskset 2 cmp /tmp/file /mnt/0 && taskset 1 cmp /tmp/file /mnt/1 && umount /mnt").await;
        vm.run("blkdiscard /dev/vda").await;
        assert!(disk.contents(0, SIZE as usize).iter().all(|&byte| byte == 0));

        disk.resize(2 * SIZE);
        vm.run(&format!("until [ $(cat vda/size) = {} ]; do sleep 0.1; done", 2 * SIZE / 512)).await;
        vm.run("printf end | dd of=/dev/vda bs=1M seek=127 conv=fsync").await;
        assert_eq!(disk.contents(127 * MIB, 3), b"end");
        drop(vm);
        disk.until_clients(0).await;
    });
}

#[test]
fn a_guest_sees_only_a_pause_when_its_node_restarts() {
    run(async |mut node, disk| {
        let socket = node.socket("disk");
        let mut vm = Vm::boot(&[&socket]).await;
        vm.run(START_LOAD).await;
        for round in 10..13 {
            // One write is overtaken by many others, and is still unanswered when the node dies.
            let offset = round * MIB;
            disk.hold(offset..offset + 1);
            vm.run(&format!(
                "echo held | dd of=/dev/vda bs=4k seek={} conv=sync oflag=direct status=none & held=$!",
                offset / 4096
            ))
            .await;
            disk.until_calls(|calls| calls.contains(&Call::Write { offset, length: 4096 })).await;
            more_traffic(&disk, 100).await;
            node.kill().await;
            disk.until_clients(0).await;
            disk.hold(0..0);
            assert_eq!(disk.contents(offset, 4), [0; 4]);

            node.restart();
            vm.run("wait $held").await;
            assert_eq!(disk.contents(offset, 4), b"held");
        }
        more_traffic(&disk, 100).await;
        vm.run(STOP_LOAD).await;
    });
}

#[test]
fn a_busy_guest_migrates_with_a_read_that_ends_late() {
    run(async |node, disk| {
        let mut source = Vm::boot(&[&node.socket("disk")]).await;
        source.run(START_LOAD).await;
        let other = Node::start(&node.disks);
        let mut destination = Vm::launch(&[&other.socket("disk")], &["-incoming", "defer"]).await;
        let channel = format!("unix:{}/migration", other.folder.path().display());
        destination.monitor(&format!("migrate_incoming {channel}")).await;
        more_traffic(&disk, 100).await;

        // This read ends only once the source has stopped, long after its buffer was first copied. So its
        // data gets across through the dirty log or not at all.
        let late = 32 * MIB;
        disk.store(late, &[b'x'; 4096]);
        disk.hold(late..late + 1);
        source.run("dd if=/dev/vda of=/tmp/late bs=4k skip=8192 count=1 iflag=direct status=none &").await;
        disk.until_calls(|calls| calls.contains(&Call::Read { offset: late, length: 4096 })).await;
        let release = async {
            while timeout(Duration::from_secs(1), more_traffic(&disk, 1)).await.is_ok() {}
            disk.hold(0..0);
        };
        let migrate = format!("migrate {channel}");
        tokio::join!(source.monitor(&migrate), release);
        let outcome = source.monitor("info migrate").await;
        assert!(outcome.contains("Migration status: completed"), "{outcome}");
        more_traffic(&disk, 100).await;
        destination.run(STOP_LOAD).await;
        assert_eq!(destination.run("tr -cd x </tmp/late | wc -c").await, "4096");
        assert_eq!(disk.clients(), 1, "the source has kept the disk");
    });
}

const DRIVER: &str = "/sys/bus/virtio/drivers/virtio_blk";
const USE_DISK: &str = "echo kept | dd of=/dev/vda bs=4k conv=sync,fsync oflag=direct status=none";

/// What has happened to the device, as in a reboot, by the time that its node is back.
#[derive(PartialEq)]
enum Reboot {
    EndedBefore,
    Begun,
    EndedMeanwhile,
}

/// The guest's driver lets go of the device and takes it again.
async fn outlives_a_restart(reboot: Reboot, mut node: Node, disk: &RamDisk) {
    let socket = node.socket("disk");
    let mut vm = Vm::boot(&[&socket]).await;
    vm.run(&format!("echo virtio0 >{DRIVER}/unbind")).await;
    let take_again = format!("echo virtio0 >{DRIVER}/bind");
    if reboot == Reboot::EndedBefore {
        vm.run(&take_again).await;
    }
    node.kill().await;
    if reboot == Reboot::EndedMeanwhile {
        vm.run(&format!("{take_again} &")).await;
        vm.run("until [ $(($(cat /sys/bus/virtio/devices/virtio0/status) & 4)) = 4 ]; do sleep 0.1; done")
            .await;
    }
    vm.run("sleep 1").await;
    node.restart();
    if reboot == Reboot::Begun {
        vm.run(&format!("{take_again} &")).await;
    }
    vm.run(&format!("wait; {USE_DISK}")).await;
    assert_eq!(disk.contents(0, 4), b"kept");
}

#[test]
fn a_guest_that_has_rebooted_outlives_its_nodes_restart() {
    run(async |node, disk| outlives_a_restart(Reboot::EndedBefore, node, &disk).await);
}

#[test]
fn a_guest_that_is_rebooting_outlives_its_nodes_restart() {
    run(async |node, disk| outlives_a_restart(Reboot::Begun, node, &disk).await);
}

#[test]
fn a_guest_that_reboots_while_its_node_is_away_gets_its_disk_back() {
    run(async |node, disk| outlives_a_restart(Reboot::EndedMeanwhile, node, &disk).await);
}

/// The steps of `virsh save` and `virsh restore`, around a restart of the node in which the guest makes a request.
async fn is_saved_and_restored(is_paused_meanwhile: bool, mut node: Node, disk: &RamDisk) {
    let socket = node.socket("disk");
    let mut vm = Vm::boot(&[&socket]).await;
    node.kill().await;
    vm.run("echo kept | dd of=/dev/vda bs=4k conv=sync oflag=direct status=none &").await;
    vm.run("until [ $(awk '{print $2}' /sys/block/vda/inflight) = 1 ]; do sleep 0.1; done; sleep 1").await;
    // A pause waits for the request, and so for the node.
    let pause = async {
        if is_paused_meanwhile {
            vm.monitor("stop").await;
        }
    };
    let comeback = async {
        idle().await;
        node.restart();
    };
    tokio::join!(pause, comeback);
    until(|| disk.contents(0, 4) == b"kept").await;
    vm.monitor("stop").await;
    let saved = node.folder.path().join("saved");
    vm.monitor(&format!("migrate \"exec:cat >{0}.part && mv {0}.part {0}\"", saved.display())).await;
    assert!(vm.monitor("info migrate").await.contains("Migration status: completed"));
    until(|| saved.exists()).await;
    drop(vm);
    disk.until_clients(0).await;

    let mut vm = Vm::launch(&[&socket], &["-incoming", &format!("exec:cat {}", saved.display())]).await;
    assert!(vm.is_loaded().await, "QEMU can't load the VM that it saved");
    vm.monitor("cont").await;
    assert_eq!(vm.run("wait; dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -1").await, "kept");
}

#[test]
fn a_vm_that_is_saved_after_its_nodes_restart_is_restored() {
    run(async |node, disk| is_saved_and_restored(false, node, &disk).await);
}

#[test]
fn a_vm_that_is_saved_during_its_nodes_restart_is_restored() {
    run(async |node, disk| is_saved_and_restored(true, node, &disk).await);
}
