//! The closed loop that the benchmarks share.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

const RUN_TIME: Duration = Duration::from_millis(400);
const RUNS: usize = 3;

/// CPU time of all this process's threads, in seconds.
fn cpu_time() -> f64 {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap().as_secs_f64()
}

pub fn print_heading() {
    println!("| case | bytes | depth | per second | MiB/s | median µs | p99 µs | CPU µs each |");
    println!("|---|---|---|---|---|---|---|---|");
}

/// Keeps `depth` operations going, and prints the run with the median rate as a table row.
pub async fn measure(case: &str, size: usize, depth: usize, operation: impl AsyncFn() + 'static) {
    let operation = Rc::new(operation);
    operation().await;
    let mut runs = Vec::new();
    for _ in 0..RUNS {
        let waits = Rc::new(RefCell::new(Vec::new()));
        let (start, cpu_at_start) = (Instant::now(), cpu_time());
        let tasks =
            (0..depth).map(|_| (operation.clone(), waits.clone())).map(|(operation, waits)| async move {
                let mut sent = Instant::now();
                while sent < start + RUN_TIME {
                    operation().await;
                    let answered = Instant::now();
                    waits.borrow_mut().push(answered - std::mem::replace(&mut sent, answered));
                }
            });
        futures::future::try_join_all(tasks.map(tokio::task::spawn_local)).await.unwrap();
        let count = waits.borrow().len() as f64;
        runs.push((
            count / start.elapsed().as_secs_f64(),
            (cpu_time() - cpu_at_start) / count * 1e6,
            waits.take(),
        ));
    }
    runs.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (rate, cpu, mut waits) = runs.swap_remove(RUNS / 2);
    waits.sort();
    let [median, p99] = [50, 99].map(|percent| waits[waits.len() * percent / 100].as_secs_f64() * 1e6);
    let mibs = rate * size as f64 / f64::from(1 << 20);
    println!("| {case} | {size} | {depth} | {rate:.0} | {mibs:.0} | {median:.0} | {p99:.0} | {cpu:.1} |");
}
