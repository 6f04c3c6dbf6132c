//! Runs many seeds from one queue. Each gets a process of its own, because a node that panics aborts.

use std::ops::Range;
use std::path::Path;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use kelpie_sim::Kind;

use crate::expected_failures::EXPECTED_FAILURES;

/// Says whether every seed ended as expected.
pub fn run(batches: Vec<(Kind, Range<u64>)>, jobs: usize, prints_traces: bool) -> bool {
    let program = std::env::current_exe().expect("this program has a path");
    let count: u64 = batches.iter().map(|(_, seeds)| seeds.end - seeds.start).sum();
    let queue = batches.into_iter().flat_map(|(kind, seeds)| seeds.map(move |seed| (kind, seed)));
    let (queue, failed, began) = (Mutex::new(queue), AtomicU64::new(0), Instant::now());
    let next = || queue.lock().expect("nothing panics under the lock").next();
    let work = || {
        while let Some((kind, seed)) = next() {
            failed.fetch_add(u64::from(!run_one(&program, kind, seed, prints_traces)), Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| (0..jobs).for_each(|_| _ = scope.spawn(work)));
    let failed = failed.into_inner();
    println!("{failed} of {count} seeds failed unexpectedly, in {:.0?}", began.elapsed());
    failed == 0
}

fn run_one(program: &Path, kind: Kind, seed: u64, prints_traces: bool) -> bool {
    let mut child = Command::new(program);
    child.args(["--log", "error", "--seed", &seed.to_string()]).args(kind.flag()).env("RUST_BACKTRACE", "0");
    // Memory that is given back has to be cleared again by the kernel, and the process ends in seconds anyway.
    child.env("MIMALLOC_PURGE_DELAY", "-1");
    let output = child.output().expect("this program can be run again");
    let name = kind.flag().map_or(format!("seed {seed}"), |flag| format!("seed {seed} {flag}"));
    let complaint = String::from_utf8_lossy(&output.stderr);
    let expected = EXPECTED_FAILURES.iter().find(|it| (it.kind, it.seed) == (kind, seed));
    if output.status.success() {
        if expected.is_some() {
            println!("{name}: passed, but expected_failures.rs lists it");
        } else if prints_traces {
            println!(
                "{name}: {}",
                String::from_utf8_lossy(&output.stdout).lines().last().unwrap_or_default()
            );
        }
        return expected.is_none();
    }
    if let Some(expected) = expected.filter(|it| complaint.contains(it.complaint)) {
        println!("{name}: failed as expected, with a known bug: {}", expected.complaint);
        return true;
    }
    let lines = complaint.lines().filter(|line| !line.is_empty() && !line.starts_with("note:"));
    let lines: Vec<_> = lines.map(|line| line.split("panicked at ").last().unwrap_or(line)).collect();
    println!(
        "{name}: {} ({})\n    To replay it: {} --{name}",
        lines.join(" "),
        output.status,
        program.display()
    );
    false
}
