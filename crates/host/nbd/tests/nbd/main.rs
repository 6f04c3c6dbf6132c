//! The server against disks in memory: through a hand-made client, and through the real ones.

mod client;
mod deadlines;
mod doubts;
mod drains;
mod handshake;
mod limits;
mod link;
mod outages;
mod oversized;
mod requests;
mod schedules;
mod tools;
mod vanishing;

use std::rc::Rc;

use kelpie_nbd::{Listener, Options, Server};
use kelpie_ramdisk::{RamDisk, RamDisks};
use tokio::task::{LocalSet, spawn_local};

use crate::client::Client;

const MIB: u64 = 1 << 20;
const SIZE: u64 = 128 * MIB;

struct Rig {
    server: Rc<Server<RamDisks>>,
    disks: Rc<RamDisks>,
    /// Exported as `disk`, beside `disk@snap`.
    disk: Rc<RamDisk>,
}

impl Rig {
    fn new(options: Options) -> Self {
        let disks = Rc::new(RamDisks::default());
        let disk = disks.add("disk", SIZE);
        disks.add("disk@snap", SIZE);
        Self { server: Server::new(disks.clone(), options), disks, disk }
    }

    /// Over a pipe in memory, so that a paused clock moves only when both ends are stuck.
    async fn greeted(&self) -> Client {
        let (ours, theirs) = tokio::io::duplex(100_000);
        let server = self.server.clone();
        spawn_local(async move { server.serve_stream(theirs).await });
        Client::greet(ours).await
    }

    async fn open(&self, export: &str, structured: bool) -> Client {
        let mut client = self.greeted().await;
        client.open(export, structured).await;
        client
    }

    fn listen(&self, endpoint: &str) -> String {
        let listener = Listener::bind(&endpoint.parse().unwrap()).unwrap();
        let bound = listener.endpoint().to_string();
        spawn_local(self.server.serve(listener));
        bound
    }
}

/// Runs on a paused clock: a sleep lasts until nothing else can happen.
fn run(options: Options, test: impl AsyncFnOnce(Rig)) {
    let runtime =
        tokio::runtime::Builder::new_current_thread().enable_all().start_paused(true).build().unwrap();
    let limited =
        async { tokio::time::timeout(std::time::Duration::from_secs(3600), test(Rig::new(options))).await };
    LocalSet::new().block_on(&runtime, limited).expect("the test is stuck");
}

async fn settle() {
    tokio::time::sleep(std::time::Duration::from_millis(1)).await;
}

fn pattern(length: u64) -> Vec<u8> {
    (0..length).map(|index| (index.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 56) as u8).collect()
}
