//! The long run: a busy guest moves to and fro, and in each migration one of its nodes ends at a random moment.
//!
//! A seed fixes the faults and their delays, but not where in the migration they fall. So CI doesn't run this.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use fastrand::Rng;

use super::FrontEnd::{self, Nbd, NbdSocket, Vhost};
use super::vm::Vm;
use super::{files, start};
use crate::harness::*;

const MIGRATIONS_PER_SEED: usize = 10;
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
/// From the cache as it arrived, and then from the disk.
pub const CHECK: &str = "touch /tmp/enough; wait $readers; tail -n 100 /tmp/synced >/tmp/latest; \
    (cd /mnt && md5sum -sc /tmp/samples /tmp/latest && \
    echo 1 >/proc/sys/vm/drop_caches && md5sum -sc /tmp/latest)";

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

    /// Says where it fell.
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

/// It must finish, with no help. Returns the destination's QEMU, and its node.
fn migrate(
    cluster: &mut Cluster,
    front_end: FrontEnd,
    (mut source, from): (Vm, usize),
    fault: &Fault,
) -> (Vm, usize) {
    let to = 1 - from;
    let destination = Vm::await_migration(&front_end.migrate(cluster, to));
    source.begin_migration(&destination);
    source.send_most_memory();
    source.run(START_READERS);
    let moment = scope(|threads| {
        let source = &mut source;
        let sending = threads.spawn(move || {
            sleep(fault.slow_for);
            source.hurry(Duration::from_millis(300));
            source.await_completion();
        });
        fault.strike(cluster, || sending.is_finished())
    });
    destination.await_arrival();
    drop(source);
    files::await_progress(&destination);
    cluster.run(&format!("disk detach vm --node n{from}"));
    destination.run(CHECK);
    files::await_progress(&destination);
    println!(
        "outcome: {} {} {} {moment} finished",
        if front_end == Vhost { "vhost" } else { "nbd" },
        if fault.node == from { "source" } else { "destination" },
        if fault.is_kill { "killed" } else { "stopped" },
    );
    (destination, to)
}

/// `KELPIE_SEEDS=A..B` chooses the seeds. Each has a cluster and a guest of its own.
fn migrate_under_random_faults(front_ends: &[FrontEnd]) {
    let seeds = std::env::var("KELPIE_SEEDS").unwrap_or("0..10".into());
    let (first, end) = seeds.split_once("..").expect("KELPIE_SEEDS is A..B");
    for seed in first.parse::<usize>().unwrap()..end.parse().unwrap() {
        let front_end = front_ends[seed / 2 % front_ends.len()];
        let (mut cluster, _sockets) = start();
        let mut guest = (Vm::boot(&front_end.attach(&cluster, 0, "")), 0);
        files::start_load(&guest.0);
        guest.0.run(MAKE_SAMPLES);
        let mut random = Rng::with_seed(seed as u64);
        for _ in 0..MIGRATIONS_PER_SEED {
            let fault = Fault::choose(&mut random);
            println!("seed {seed}, from n{}: {fault:?}", guest.1);
            guest = migrate(&mut cluster, front_end, guest, &fault);
        }
        files::finish(&cluster, guest.0);
        println!("seed {seed} left a sound disk");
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
