//! The options that shape the load.

/// More requests a second than any disk can take.
pub const UNLIMITED_RATE: u64 = 1_000_000_000;

#[derive(Clone, clap::Args, serde::Serialize, serde::Deserialize)]
pub struct Load {
    /// Disks under load at once.
    #[arg(long, default_value_t = 4)]
    pub disks: usize,
    /// Further disks, whose guests keep falling idle for 6 to 12 seconds.
    #[arg(long, default_value_t = 2)]
    pub drowsy_disks: usize,
    /// The size of each disk, in MiB.
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u32).range(8..=65536))]
    pub disk_mib: u32,
    /// The most requests in flight on a disk.
    #[arg(long, default_value_t = 64)]
    pub depth: usize,
    /// The most requests a second on a disk. They are sent in bursts of the full depth.
    #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u64).range(1..))]
    pub rate: u64,
    /// The percentage of requests that are of 32 to 256 KiB.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(0..=70))]
    pub large_share: u32,
    /// The most seconds for which a busy guest stays with a gateway. The least is a seventh of that.
    #[arg(long, default_value_t = 7, value_parser = clap::value_parser!(u64).range(1..))]
    pub stay: u64,
    /// The most snapshots of a disk. The more there may be, the faster they come and go.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u64).range(1..))]
    pub snapshots: u64,
    /// How many of the disks ignore --depth and --rate, and take all that they can get at depth 256.
    #[arg(long, default_value_t = 0)]
    pub hogs: usize,
    /// How many of the disks have NBD clients that send all they can, and often close without waiting.
    #[arg(long, default_value_t = 0)]
    pub deserters: usize,
    /// How many of the last of the disks are reserved for VMs, which reconnect, migrate and are replaced.
    #[arg(long, default_value_t = 0)]
    pub reserved: usize,
    /// Crowd the guests onto this many nodes.
    #[arg(long, value_parser = clap::value_parser!(u32).range(2..))]
    pub gateways: Option<u32>,
    // Checks the reads that clones share; how many more bugs that finds wasn't measured. Off so that a plain
    // trial starts from empty disks; the mode `clones` sets it. Turn it on after a change to clones or the
    // cache. See `journal/audit.md`.
    /// Start every disk as a clone of one of two images.
    #[arg(long)]
    pub from_images: bool,
    // Checks the rarer commands; how many more bugs that finds wasn't measured. Off so that a plain trial
    // spends its time on guests' requests; the mode `chores` sets it. Turn it on after a change to one of
    // those commands. See `journal/audit.md`.
    /// Also resize, flatten, import and export disks, and try to write to snapshots.
    #[arg(long)]
    pub chores: bool,
    /// The percentage of VMs that use vhost-user, if any node has a folder for its sockets.
    #[arg(long, default_value_t = 50, value_parser = clap::value_parser!(u32).range(0..=100))]
    pub vhost_share: u32,
    /// Seconds that the cluster gets to become healthy after a fault.
    #[arg(long, default_value_t = 120)]
    pub settle: u64,
}

/// How hard one guest presses.
#[derive(Clone, Copy)]
pub struct Appetite {
    pub depth: usize,
    pub rate: u64,
}

const HOG: Appetite = Appetite { depth: 256, rate: UNLIMITED_RATE };

impl Load {
    pub fn appetite(&self, lane: usize) -> Appetite {
        if lane < self.hogs { HOG } else { Appetite { depth: self.depth, rate: self.rate } }
    }

    /// Of any lane.
    pub fn greatest_depth(&self) -> usize {
        self.depth.max(self.appetite(0).depth)
    }
}
