//! The long run: a busy guest with two disks moves to and fro, is saved and restored, and reboots. Each time, one
//! of its nodes ends at a random moment.
//!
//! A seed fixes the faults and their delays, but not where in the migration they fall. So CI doesn't run this.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::memory::Departed;
use super::migration::{end_saved, save_address};
use super::vm::Vm;
use super::{files, start};
use crate::harness::*;

const MIGRATIONS_PER_SEED: usize = 10;
const DISKS: [&str; 2] = ["vm", "second"];
const MIGRATE: [&str; 2] = ["migrate", "--to"];
const SAVES_PER_SEED: usize = 2;
/// About as long as a boot takes.
const REBOOT_FAULT_WITHIN_MS: u64 = 4000;
/// About as long as the copying takes, so that some faults come after the end.
const FAULT_WITHIN_MS: u64 = 500;
const RETURN_WITHIN_MS: u64 = 500;
/// Long enough for a node to be back in mid-migration.
const SLOW_FOR_MAX_MS: u64 = 4000;
/// The source's QEMU can't end a migration while it has requests that wait for its node.
const AWAIT_END_FOR: Duration = Duration::from_secs(4);

pub const MAKE_SAMPLES: &str = "for n in $(seq 48); do head -c 131072 /dev/urandom >/mnt/sample$n; done; \
    sync; md5sum /mnt/sample* >/tmp/samples";
/// One reader goes past the guest's cache. The other fills that slowly, so that the node writes pages which QEMU has
/// copied already, and which the guest doesn't write afterwards.
pub const START_READERS: &str = "rm -f /tmp/enough; echo 1 >/proc/sys/vm/drop_caches; readers=; \
    for flag in iflag=direct ''; do (while [ ! -e /tmp/enough ]; do while read -r sum file; do \
        [ \"$(dd if=$file bs=128k $flag status=none | md5sum)\" = \"$sum  -\" ] || touch /tmp/failed-read$flag; \
        [ -e /tmp/enough ] && break; \
    done </tmp/samples; done) & readers=\"$readers $!\"; done; sleep 0.5";
/// From the cache as it arrived, and then from the disk. A failure gives each bad file's sum: as listed, as cached, and on the disk.
pub const CHECK: &str = "touch /tmp/enough; wait $readers; \
    head -n $(wc -l </tmp/synced) /tmp/synced | tail -n 100 >/tmp/latest; \
    verify /mnt /tmp/samples /tmp/latest && echo 1 >/proc/sys/vm/drop_caches && verify /mnt /tmp/latest";

#[derive(Debug)]
struct Fault {
    node: usize,
    is_kill: bool,
    after: Duration,
    awaits_end: bool,
    away_for: Duration,
    /// The copying is slow for so long.
    slow_for: Duration,
}

impl Fault {
    fn choose(random: &mut Rng) -> Self {
        Self {
            node: random.usize(..2),
            is_kill: random.u8(..3) > 0,
            after: Duration::from_millis(random.u64(..FAULT_WITHIN_MS)),
            awaits_end: random.u8(..3) == 0,
            away_for: Duration::from_millis(random.u64(..RETURN_WITHIN_MS)),
            slow_for: Duration::from_millis(if random.bool() { random.u64(..SLOW_FOR_MAX_MS) } else { 0 }),
        }
    }

    /// Strikes while `work` goes on, and says where it fell.
    fn during(&self, cluster: &mut Cluster, vm: &mut Vm, work: impl FnOnce(&Vm) + Send) -> &'static str {
        scope(|threads| {
            let working = threads.spawn(move || work(vm));
            self.strike(cluster, || working.is_finished())
        })
    }

    fn finish_sending(&self, source: &Vm) {
        sleep(self.slow_for);
        source.hurry(Duration::from_millis(300));
        source.await_completion();
    }

    fn report(&self, front_end: FrontEnd, what: &str, moment: &str) {
        let front_end = if front_end == Vhost { "vhost" } else { "nbd" };
        println!(
            "outcome: {front_end} {what} {} {moment} finished",
            if self.is_kill { "killed" } else { "stopped" }
        );
    }

    fn strike(&self, cluster: &mut Cluster, has_ended: impl Fn() -> bool) -> &'static str {
        sleep(self.after);
        let is_late = has_ended();
        if self.is_kill {
            cluster.kill(&[self.node])
        } else {
            cluster.stop(self.node)
        }
        let left = Instant::now();
        while self.awaits_end && !has_ended() && left.elapsed() < AWAIT_END_FOR {
            sleep(Duration::from_millis(10));
        }
        sleep(self.away_for);
        let is_back_late = has_ended();
        cluster.revive(&[self.node]);
        match (is_late, is_back_late) {
            (true, _) => "left-after-the-end",
            (false, true) => "back-after-the-end",
            (false, false) => "back-before-the-end",
        }
    }
}

fn reserve_both(cluster: &Cluster, front_end: FrontEnd, node: usize, [verb, flag]: [&str; 2]) -> String {
    DISKS
        .map(|disk| front_end.reserve_as(disk, cluster, node, &format!("disk {verb} {disk} {flag} n{node}")))
        .join(" ")
}

fn check(vm: &Vm) {
    vm.run(CHECK);
    vm.run("head -n $(wc -l </tmp/second) /tmp/second | tail -n 30 >/tmp/latest; verify /second /tmp/latest");
    let count = || vm.run("wc -l </tmp/second");
    let before = count();
    until("the second disk to be written", count, |now| *now != before);
    files::await_progress(vm);
}

/// It must finish, with no help. Returns the destination's QEMU, and its node.
fn migrate(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (mut source, from): (Vm, usize),
    fault: &Fault,
) -> (Vm, usize) {
    let to = 1 - from;
    let mut destination = Vm::await_migration(&reserve_both(cluster, front_end, to, MIGRATE));
    destination.hold_on_arrival();
    source.send_most_memory(&destination);
    source.run(START_READERS);
    let held = &mut destination;
    let moment = fault.during(cluster, &mut source, move |source| {
        fault.finish_sending(source);
        Departed::from(source).judge(held);
        held.release();
    });
    destination.await_arrival();
    drop(source);
    files::await_progress(&destination);
    for disk in DISKS {
        cluster.run(&format!("disk detach {disk} --node n{from}"));
    }
    check(&destination);
    fault.report(front_end, if fault.node == from { "source" } else { "destination" }, moment);
    (destination, to)
}

fn save_and_restore(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (mut vm, node): (Vm, usize),
    random: &mut Rng,
) -> Vm {
    let [saving, restoring] = [(); 2].map(|()| Fault { node, ..Fault::choose(random) });
    vm.begin_sending(save_address(cluster));
    vm.run(START_READERS);
    let saved_at = saving.during(cluster, &mut vm, |vm| saving.finish_sending(vm));
    let departed = Departed::from(&vm);
    end_saved(cluster, vm);
    // To its own node, that command only repeats the exports.
    let mut vm = Vm::await_migration(&reserve_both(cluster, front_end, node, MIGRATE));
    let saved = cluster.path("saved");
    vm.hold_on_arrival();
    let restored_at = restoring.during(cluster, &mut vm, |vm| {
        vm.load(&saved);
        departed.judge(vm);
        vm.release();
        vm.await_arrival();
    });
    std::fs::remove_file(saved).unwrap();
    check(&vm);
    saving.report(front_end, "save", saved_at);
    restoring.report(front_end, "restore", restored_at);
    vm
}

/// Resets the guest with both filesystems mounted, and then judges them from outside.
fn reboot_and_finish(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (mut vm, node): (Vm, usize),
    random: &mut Rng,
) {
    // The writers would leave it too little of the guest's CPU.
    vm.run("kill -STOP -1; echo 3 >/proc/sys/vm/drop_caches; verify /mnt /tmp/synced && kill -CONT -1");
    files::await_progress(&vm);
    let synced = [files::synced(&vm), files::whole_lines(&vm, "/tmp/second")];
    let after = Duration::from_millis(random.u64(..REBOOT_FAULT_WITHIN_MS));
    let fault = Fault { node, after, ..Fault::choose(random) };
    let moment = fault.during(cluster, &mut vm, Vm::reboot);
    for device in ["vda", "vdb"] {
        vm.run(&format!("mount -t ext4 /dev/{device} /mnt && touch /mnt/rebooted && umount /mnt"));
    }
    drop(vm);
    for (disk, synced) in DISKS.into_iter().zip(synced) {
        cluster.run(&format!("disk detach {disk} --node n{node}"));
        files::assert_sound(cluster, disk, &synced);
    }
    fault.report(front_end, "reboot", moment);
}

/// `KELPIE_SEEDS=A..B` chooses them. Each has a cluster and a guest of its own.
fn seeds() -> std::ops::Range<usize> {
    let seeds = std::env::var("KELPIE_SEEDS").unwrap_or("0..10".into());
    let (first, end) = seeds.split_once("..").expect("KELPIE_SEEDS is A..B");
    first.parse().unwrap()..end.parse().unwrap()
}

fn migrate_under_random_faults(front_ends: &[FrontEnd]) {
    for seed in seeds() {
        let front_end = front_ends[seed / 2 % front_ends.len()];
        let (mut cluster, _sockets) = start();
        cluster.run("disk import blank second");
        let mut guest = (Vm::boot(&reserve_both(&cluster, front_end, 0, ["attach", "--node"])), 0);
        files::start_second_load(&guest.0);
        files::start_load(&guest.0);
        guest.0.run(MAKE_SAMPLES);
        let mut random = Rng::with_seed(seed as u64);
        for _ in 0..MIGRATIONS_PER_SEED {
            let fault = Fault::choose(&mut random);
            println!("seed {seed}, from n{}: {fault:?}", guest.1);
            guest = migrate(&mut cluster, front_end, guest, &fault);
        }
        for _ in 0..SAVES_PER_SEED {
            guest.0 = save_and_restore(&mut cluster, front_end, (guest.0, guest.1), &mut random);
        }
        reboot_and_finish(&mut cluster, front_end, guest, &mut random);
        println!("seed {seed} left sound disks");
    }
}

#[test]
#[ignore = "long, and not repeatable: run `scripts/migrations`"]
fn migrations_over_nbd_keep_every_byte() {
    migrate_under_random_faults(&[Nbd, NbdSocket]);
}

#[test]
#[ignore = "long, and not repeatable: run `scripts/migrations`"]
fn migrations_over_vhost_keep_every_byte() {
    migrate_under_random_faults(&[Vhost]);
}

/// The control: the same guest and load, on plain files.
#[test]
#[ignore = "long, and not repeatable: run `scripts/migrations`"]
fn migrations_with_no_kelpie_keep_every_byte() {
    for seed in seeds() {
        let folder = Cluster::plan(0, &[]);
        let disks = DISKS.map(|disk| {
            folder.shell(&format!("mke2fs -q -t ext4 -b 4096 {disk} 512M"));
            let path = folder.path(disk).display().to_string();
            format!(
                "-blockdev driver=file,node-name={disk},filename={path},discard=unmap -device virtio-blk-pci,drive={disk}"
            )
        });
        let mut source = Vm::boot(&disks.join(" "));
        files::start_second_load(&source);
        files::start_load(&source);
        source.run(MAKE_SAMPLES);
        let mut random = Rng::with_seed(seed as u64);
        for _ in 0..MIGRATIONS_PER_SEED {
            let destination = Vm::await_migration(&disks.join(" "));
            destination.hold_on_arrival();
            source.send_most_memory(&destination);
            source.run(START_READERS);
            Fault::choose(&mut random).finish_sending(&source);
            Departed::from(&source).judge(&destination);
            destination.release();
            destination.await_arrival();
            source = destination;
            check(&source);
            println!("outcome: control finished");
        }
    }
}
