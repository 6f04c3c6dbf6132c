//! A real data folder, and harm done to a copy of it.

use std::time::Duration;

use arbitrary::Arbitrary;
use bytes::Bytes;
use kelpie_env::{ALIGNMENT, Env};
use kelpie_sim_env::{DriveImage, World};

use crate::Splice;

#[derive(Arbitrary, Debug)]
pub struct Input {
    /// Checksums pass whatever the bytes are. Wrong answers are then no failure; panics still are.
    pub forged: bool,
    harms: Vec<(u8, Harm)>,
}

/// Each is aimed at one of the pages that aren't blank.
#[derive(Arbitrary, Debug)]
enum Harm {
    /// With `twins`, every page with the same contents gets it too, so that no mirror can mend it.
    Edit {
        twins: bool,
        splices: Vec<Splice>,
    },
    ReplaceWith(u8),
    TruncateFile,
    RemoveFile,
}

struct Page {
    file: String,
    offset: u64,
    bytes: Bytes,
}

struct Original {
    image: DriveImage,
    pages: Vec<Page>,
}

/// The same folder twice: with checksums, and with the ones that always pass.
pub struct Sample([Original; 2]);

impl Sample {
    pub fn new(fill: impl AsyncFn(Env)) -> Self {
        Self([false, true].map(|forged| {
            crc_fast::set_blind(forged);
            let world = World::new(1);
            let machine = world.machine("n0:1");
            world.run(fill(machine.boot().env()));
            machine.kill();
            let (drive, mut pages) = (machine.drive(), Vec::new());
            for file in drive.files() {
                let contents = drive.read_file(&file).expect("it was listed");
                for (index, bytes) in contents.chunks(ALIGNMENT).enumerate() {
                    // Blank pages, and the samples' data, are one byte repeated.
                    if bytes.iter().any(|&byte| byte != bytes[0]) {
                        let (offset, bytes) = ((index * ALIGNMENT) as u64, Bytes::copy_from_slice(bytes));
                        pages.push(Page { file: file.clone(), offset, bytes });
                    }
                }
            }
            Original { image: drive.copy(), pages }
        }))
    }

    /// Runs `examine` on a harmed copy. It must not hang, and only a forgery may make it halt.
    pub fn harm(&self, input: &Input, examine: impl AsyncFnOnce(Env) + 'static) {
        crc_fast::set_blind(input.forged);
        let (original, world) = (&self.0[usize::from(input.forged)], World::new(2));
        let machine = world.machine("n0:1");
        machine.drive().restore(&original.image);
        let process = machine.boot();
        for (page, harm) in input.harms.iter().take(8) {
            world.run(original.suffer(&process.env(), original.page(*page), harm));
        }
        let examined = process.spawn(examine(process.env()));
        let ended = world.run(world.rt().timeout(Duration::from_secs(600), examined)).expect("it hangs");
        assert!(ended.is_some() || input.forged, "it halted: {:?}", process.halt_reason());
    }
}

impl Original {
    fn page(&self, index: u8) -> &Page {
        &self.pages[usize::from(index) % self.pages.len()]
    }

    async fn suffer(&self, env: &Env, page: &Page, harm: &Harm) {
        const HEALTHY: &str = "the drive is healthy";
        let open = async |page: &Page| env.folder.open(&page.file).await.expect(HEALTHY);
        let write = async |page: &Page, bytes: Bytes| {
            open(page).await.write(page.offset, vec![bytes]).await.expect(HEALTHY);
        };
        match harm {
            Harm::Edit { twins, splices } => {
                // Padding is left out, so that most edits land on something.
                let used = page.bytes.iter().rposition(|&byte| byte != 0).map_or(0, |last| last + 1);
                let mut bytes = page.bytes[..used].to_vec();
                splices.iter().for_each(|splice| splice.apply(&mut bytes));
                bytes.resize(ALIGNMENT, 0);
                let is_hit =
                    |other: &&Page| std::ptr::eq(*other, page) || *twins && other.bytes == page.bytes;
                for other in self.pages.iter().filter(is_hit) {
                    write(other, bytes.clone().into()).await;
                }
            }
            Harm::ReplaceWith(other) => write(page, self.page(*other).bytes.clone()).await,
            Harm::TruncateFile => open(page).await.truncate(page.offset).await.expect(HEALTHY),
            // An earlier harm may have removed it already.
            Harm::RemoveFile => drop(env.folder.remove(&page.file).await),
        }
    }
}
