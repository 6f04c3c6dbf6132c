//! Measures durable puts on a real drive, beside bare writes of the same size.
//!
//! `cargo run --release -p kelpie-wal --example commits -- EMPTY_FOLDER [--format-11]`

use std::collections::VecDeque;
use std::error::Error;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kelpie_env::RunDir;
use kelpie_env::{File, FileError, Folder};
use kelpie_os::{DataFolder, RunDirectory, default_run_dir};
use kelpie_types::{LogId, Position};
use kelpie_wal::{Key, Wal};

const RUN_TIME: Duration = Duration::from_secs(4);
/// A 4 KiB put makes a frame of this size.
const FRAME_SIZE: usize = 8192;

fn report(name: &str, size: usize, mut waits: Vec<Duration>, took: Duration) {
    waits.sort_unstable();
    let [p50, p99, p999] = [500, 990, 999].map(|rank| waits[waits.len() * rank / 1000].as_micros());
    let rate = waits.len() as f64 / took.as_secs_f64();
    let megabytes = rate * size as f64 / 1e6;
    println!("{name:<34}{rate:>8.0}/s {megabytes:>5.0} MB/s   p50 {p50} µs, p99 {p99}, p99.9 {p999}");
}

async fn bare(name: &str, file: &dyn File) -> Result<(), FileError> {
    let (frame, start, mut waits) = (Bytes::from(vec![7; FRAME_SIZE]), Instant::now(), Vec::new());
    for index in 0..3000 {
        let began = Instant::now();
        file.write_synced(index * FRAME_SIZE as u64, vec![frame.clone()]).await?;
        waits.push(began.elapsed());
    }
    report(name, FRAME_SIZE, waits, start.elapsed());
    Ok(())
}

/// Keeps `depth` puts waiting, and trims all but the last `tail`.
async fn puts(name: &str, wal: &Wal, size: usize, depth: usize, tail: u64) {
    let (head, body) = (Bytes::from(vec![1; 40]), Bytes::from(vec![7; size]));
    let (log, start) = (LogId(1), Instant::now());
    let (mut waiting, mut waits, mut position) = (VecDeque::new(), Vec::new(), 0);
    while start.elapsed() < RUN_TIME {
        position += 1;
        wal.put(Key { log, position: Position(position) }, head.clone(), body.clone());
        if position % (tail / 4) == 0 {
            wal.remove(log, Position::ZERO..=Position(position.saturating_sub(tail)));
        }
        waiting.push_back((Instant::now(), wal.sync()));
        if waiting.len() == depth
            && let Some((began, sync)) = waiting.pop_front()
        {
            sync.await;
            waits.push(began.elapsed());
        }
    }
    report(name, size, waits, start.elapsed());
    wal.remove(log, Position::ZERO..=Position(position));
    wal.sync().await;
}

fn main() -> Result<(), Box<dyn Error>> {
    let path = std::env::args().nth(1).ok_or("name an empty folder")?;
    kelpie_os::run(|rt| async move {
        let folder = DataFolder::open(rt.clone(), &path)?;
        let marker =
            RunDirectory::open(&default_run_dir(), path.as_ref()).marker(&format!("{}", rt.random()));
        let (grown, reserved) = (folder.open("grown").await?, folder.open("reserved").await?);
        reserved.reserve(0, 32 << 20).await?;
        bare("bare, growing the file", &*grown).await?;
        bare("bare, into reserved space", &*reserved).await?;
        bare("bare, into written space", &*reserved).await?;

        let (wal, _) = Wal::open(rt, folder, marker).await?;
        if std::env::args().nth(2).as_deref() != Some("--format-11") {
            wal.begin_stamping();
        }
        puts("4 KiB, depth 1, from empty", &wal, 4096, 1, 1000).await;
        puts("4 KiB, depth 1", &wal, 4096, 1, 1000).await;
        puts("4 KiB, depth 256", &wal, 4096, 256, 8000).await;
        puts("256 KiB, depth 64, growing", &wal, 256 << 10, 64, 400).await;
        puts("256 KiB, depth 64", &wal, 256 << 10, 64, 400).await;
        for position in 0..2000 {
            wal.put(
                Key { log: LogId(2), position: Position(position) },
                Bytes::new(),
                vec![3; 16 << 10].into(),
            );
        }
        puts("the same, with 32 MB pinned", &wal, 256 << 10, 64, 400).await;
        Ok(())
    })
}
