//! What file operations cost with each engine. The deep cases show the drive's ceilings.
//!
//! `cargo run --release -p kelpie-os --example files -- [FOLDER]`
//!
//! CPU counts this process, with io_uring's workers. It misses interrupts and the kernel's own threads.

mod common;

use std::cell::Cell;
use std::path::Path;
use std::rc::Rc;

use bytes::Bytes;
use common::{measure, print_heading};
use futures::future::try_join_all;
use kelpie_env::{File, Folder, Rt};
use kelpie_event_loop::Polling;
use kelpie_os::{DataFolder, Engine, run};
use rustix::fs::{Advice, fadvise};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;
const FILE_SIZE: usize = 2048 * MIB;
const HOT_SIZE: usize = 4 * MIB;

fn main() {
    let parent = std::env::args().nth(1).map_or_else(std::env::temp_dir, Into::into);
    let scratch = tempfile::tempdir_in(parent).unwrap();
    print_heading();
    for engine in [Engine::Uring, Engine::Threads] {
        run(async |rt| {
            let folder = DataFolder::open_with(rt.clone(), scratch.path(), engine, Polling::On).unwrap();
            let file = folder.open("data").await.unwrap();
            let filler = noise(&rt, MIB);
            for offset in (file.size()..FILE_SIZE as u64).step_by(MIB) {
                file.write(offset, vec![filler.clone()]).await.unwrap();
            }
            file.sync().await.unwrap();
            let bench = Bench { rt, file, engine: folder.engine() };
            bench.writes().await;
            bench.first_writes(folder.open("fresh").await.unwrap()).await;
            bench.reads(&scratch.path().join("data")).await;
        });
    }
}

fn noise(rt: &Rt, size: usize) -> Bytes {
    (0..size / 8).flat_map(|_| rt.random().to_le_bytes()).collect()
}

struct Bench {
    rt: Rt,
    file: Rc<dyn File>,
    engine: Engine,
}

/// Offsets of `size`-byte pieces of `span`, `stride` pieces apart. An odd stride visits each before any twice.
fn offsets(size: usize, span: usize, stride: usize) -> impl Fn() -> u64 {
    let piece = Cell::new(0);
    move || (piece.replace((piece.get() + stride) % (span / size)) * size) as u64
}

const SCATTERED: usize = 200_003;

impl Bench {
    async fn case(&self, name: &str, size: usize, depth: usize, operation: impl AsyncFn() + 'static) {
        measure(&format!("{:?}: {name}", self.engine), size, depth, operation).await;
    }

    async fn writes(&self) {
        for (size, depth) in [(4 * KIB, 1), (8 * KIB, 1), (4 * KIB, 16), (MIB, 1), (MIB, 8)] {
            let (file, data, next) = (self.file.clone(), noise(&self.rt, size), offsets(size, FILE_SIZE, 1));
            let write = async move || file.write_synced(next(), vec![data.clone()]).await.unwrap();
            self.case("write_synced", size, depth, write).await;
        }
        for count in [1, 64] {
            let (file, data) = (self.file.clone(), noise(&self.rt, 4 * KIB));
            let next = offsets(4 * KIB, FILE_SIZE, SCATTERED);
            let batch = async move || {
                try_join_all((0..count).map(|_| file.write(next(), vec![data.clone()]))).await.unwrap();
                file.sync().await.unwrap();
            };
            self.case(&format!("{count} scattered writes, then sync"), count * 4 * KIB, 1, batch).await;
        }
    }

    /// Space that is reserved but was never written needs the file system's journal at every sync.
    async fn first_writes(&self, file: Rc<dyn File>) {
        file.truncate(0).await.unwrap();
        file.reserve(0, 256 * MIB as u64).await.unwrap();
        let (data, next) = (noise(&self.rt, 4 * KIB), offsets(4 * KIB, 256 * MIB, 1));
        let write = async move || file.write_synced(next(), vec![data.clone()]).await.unwrap();
        self.case("write_synced, space only reserved", 4 * KIB, 1, write).await;
    }

    async fn reads(&self, path: &Path) {
        for (name, span, size, depth) in [
            ("cold read", FILE_SIZE, 4 * KIB, 1),
            ("cold read", FILE_SIZE, 8 * KIB, 1),
            ("cold read", FILE_SIZE, 4 * KIB, 64),
            ("cold read", FILE_SIZE, MIB, 8),
            ("hot read", HOT_SIZE, 4 * KIB, 1),
        ] {
            let (file, next) = (self.file.clone(), offsets(size, span, SCATTERED));
            let cached = std::fs::File::open(path).unwrap();
            let read = async move || {
                let offset = next();
                if offset == 0 && span == FILE_SIZE {
                    fadvise(&cached, 0, None, Advice::DontNeed).unwrap();
                }
                assert_eq!(file.read(offset, size).await.unwrap().len(), size);
            };
            self.case(name, size, depth, read).await;
        }
    }
}
