//! Stopping a node's clock while it is frozen, as happens to a node inside a paused VM.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::time::{Duration, Instant};

use super::Cluster;

const SHIM: &str = include_str!("stopped_clock.c");

impl Cluster {
    /// Gives every node that starts from now on a clock that can be stopped.
    pub fn use_stoppable_clocks(&mut self) {
        fs::write(self.path("stopped_clock.c"), SHIM).unwrap();
        self.shell("cc -O2 -shared -fPIC -o stopped_clock.so stopped_clock.c -ldl");
        for node in self.all() {
            fs::write(self.data(node).with_extension("clock"), 0_i64.to_ne_bytes()).unwrap();
        }
        let shim = self.path("stopped_clock.so");
        let script = format!("STOPPED_CLOCK=$DATA.clock LD_PRELOAD='{}' exec \"$@\"", shim.display());
        self.wrapper = ["sh", "-c", &script, "sh"].map(String::from).into();
    }

    /// Freezes a node during `meanwhile`. By its own clock, next to no time passes.
    pub fn with_clock_stopped<T>(&mut self, node: usize, meanwhile: impl FnOnce(&Self) -> T) -> T {
        self.freeze(&[node]);
        let stopped_at = Instant::now();
        let outcome = meanwhile(self);
        self.set_clock_back(node, stopped_at.elapsed());
        self.thaw(&[node]);
        outcome
    }

    fn set_clock_back(&self, node: usize, by: Duration) {
        let file = File::options().read(true).write(true).open(self.data(node).with_extension("clock"));
        let (file, mut so_far) = (file.unwrap(), [0; 8]);
        file.read_exact_at(&mut so_far, 0).unwrap();
        let in_all = i64::from_ne_bytes(so_far) + by.as_nanos() as i64;
        file.write_all_at(&in_all.to_ne_bytes(), 0).unwrap();
    }
}
