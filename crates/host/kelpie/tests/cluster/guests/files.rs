//! A guest's load of synced files on ext4, and judging the disk that it leaves.

use super::vm::Vm;
use crate::harness::{Cluster, until};

/// Three writers. A file's checksum goes on a list in the guest's memory once the file and its name are
/// synced. Other files are deleted at once, so that blocks are discarded and used again.
const START: &str = "mount -t ext4 -o errors=remount-ro,discard /dev/vda /mnt && touch /tmp/synced && \
    for job in a b c; do (n=0; while [ ! -e /tmp/stop ]; do n=$((n + 1)); \
        head -c $((n % 13 * 3000 + 1)) /dev/urandom >/tmp/$job && sum=$(md5sum </tmp/$job) && \
        dd if=/tmp/$job of=/mnt/$job.scrap bs=64k conv=fsync status=none && \
        dd if=/tmp/$job of=/mnt/$job.new bs=64k conv=fsync status=none && \
        rm /mnt/$job.scrap && mv /mnt/$job.new /mnt/$job$n && sync /mnt && \
        echo \"${sum%-}$job$n\" >>/tmp/synced || { touch /tmp/failed; break; }; \
    done) & done";
/// `verify FOLDER LIST...` checks files against their sums. It reads each bad one again past the guest's cache, and so
/// says which was wrong.
const VERIFY: &str = "verify() ( cd $1; shift; md5sum -c $@ >/tmp/verdicts && exit; \
    for file in $(sed -n 's/: FAILED//p' /tmp/verdicts); do \
        listed=$(grep -h \" $file$\" $@); stored=$(dd if=$file bs=128k iflag=direct status=none | md5sum); \
        [ \"${listed%% *}\" = \"${stored%% *}\" ] && wrong='memory, and not the disk' || wrong='disk, or the list'; \
        echo \"wrong: the $wrong; listed $listed; cached $(md5sum <$file); stored $stored\"; \
    done; false )";
const COMPLAINTS: &str = "ls /tmp | grep failed; dmesg | grep -i -E 'I/O error|EXT4-fs error|aborted journal'; \
    grep ' ext4 ro' /proc/mounts; true";
const FILES_PER_STEP: usize = 15;

pub fn create_disk(cluster: &Cluster) {
    cluster.shell("mke2fs -q -t ext4 -b 4096 blank 512M");
    cluster.run("disk import blank vm");
}

pub fn start_load(vm: &Vm) {
    vm.run(VERIFY);
    vm.run(START);
    await_progress(vm);
}

/// One more such writer, on the disk `second`. Its list is `/tmp/second`.
pub fn start_second_load(vm: &Vm) {
    let changes = [("vda", "vdb"), ("/mnt", "/second"), ("synced", "second"), ("a b c", "d")];
    vm.run("mkdir /second");
    vm.run(&changes.iter().fold(START.to_owned(), |load, (old, new)| load.replace(old, new)));
}

/// Waits until more files have been synced, with nothing amiss in the guest.
#[track_caller]
pub fn await_progress(vm: &Vm) {
    let count = || {
        assert_eq!(vm.run(COMPLAINTS), "");
        vm.run("wc -l </tmp/synced").parse::<usize>().unwrap()
    };
    let wanted = count() + FILES_PER_STEP;
    until("the guest to sync more files", count, |&now| now >= wanted);
}

/// In the format of `md5sum`.
pub fn synced(vm: &Vm) -> String {
    whole_lines(vm, "/tmp/synced")
}

/// A line that crosses a page can be seen in part while it is being appended.
pub fn whole_lines(vm: &Vm, list: &str) -> String {
    vm.run(&format!("head -n $(wc -l <{list}) {list}")) + "\n"
}

/// Has the guest read every file back from the disk, and pulls its plug with the filesystem mounted.
#[track_caller]
pub fn finish(cluster: &Cluster, vm: Vm) {
    await_progress(&vm);
    vm.run("touch /tmp/stop; wait; echo 3 >/proc/sys/vm/drop_caches; verify /mnt /tmp/synced");
    assert_eq!(vm.run(COMPLAINTS), "");
    let synced = synced(&vm);
    drop(vm);
    let disk =
        until("the guest to have left", || cluster.run("disk show vm"), |disk| disk["attached_to"].is_null());
    for part in disk["reservation"]["nodes"].as_array().into_iter().flatten() {
        cluster.run(&format!("disk detach vm --node {}", part["node"]));
    }
    assert_sound(cluster, "vm", &synced);
}

/// After its journal is replayed, the filesystem needs no repair and has all these files.
#[track_caller]
pub fn assert_sound(cluster: &Cluster, export: &str, synced: &str) {
    std::fs::write(cluster.path("synced"), synced).unwrap();
    cluster.run(&format!("disk export {export} copy"));
    cluster.shell("e2fsck -p -E journal_only copy && e2fsck -fn copy");
    cluster.shell(
        "mkdir files && debugfs -R 'rdump / files' copy && cd files && md5sum --quiet --strict -c ../synced",
    );
    cluster.shell("rm -r files copy");
}
