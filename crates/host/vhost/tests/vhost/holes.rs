//! A QEMU that punches a hole in its guest's memory. Whoever touches a page there waits until the whole hole is made.

use std::fs::File;
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

use crate::driver::*;
use crate::hostile::sealed_memory;
use crate::{MIB, SIZE, run};

const HOLE_SIZE: u64 = 256 * MIB;
const STARVED_FOR: Duration = Duration::from_secs(3);

/// Its thread has the least priority, on a CPU that others keep busy. That needs no privilege.
///
/// The punch needs 20 ms of the CPU. With eight others it would outlast them even on a machine that is four times as fast.
fn punch_slowly(file: File) -> JoinHandle<()> {
    fallocate(&file, FallocateFlags::empty(), 0, HOLE_SIZE).unwrap();
    std::thread::spawn(move || {
        let (mut cpu, began) = (CpuSet::new(), Instant::now());
        cpu.set(sched_getcpu());
        sched_setaffinity(None, &cpu).unwrap();
        for _ in 0..8 {
            std::thread::spawn(move || while began.elapsed() < STARVED_FOR {});
        }
        rustix::process::setpriority_process(Some(rustix::thread::gettid()), 19).unwrap();
        fallocate(&file, FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE, 0, HOLE_SIZE).unwrap();
    })
}

#[test]
fn a_hole_that_is_slow_to_be_punched_does_not_stop_the_node() {
    run(async |node, _| {
        node.disks.add("other", SIZE);
        let mut neighbour = Driver::boot(&node.socket("other")).await;
        let memory = sealed_memory();
        let mut hostile = Driver::boot_in(memory.try_clone().unwrap(), &node.socket("disk")).await;
        assert_eq!(hostile.ask(FLUSH, 0, 0).await, OK);
        for _ in 0..5 {
            let punching = punch_slowly(memory.try_clone().unwrap());
            while !punching.is_finished() {
                let began = Instant::now();
                hostile.kick();
                assert_eq!(neighbour.ask(IN, 0, 512).await, OK);
                assert!(
                    began.elapsed() < STARVED_FOR / 3,
                    "a hole in one guest's memory held up another guest"
                );
            }
            punching.join().unwrap();
        }
    });
}
