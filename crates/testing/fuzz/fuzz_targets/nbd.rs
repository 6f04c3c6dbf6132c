//! Any bytes from an NBD client. The server must end, let go of the disk, and leave snapshots alone.

#![no_main]

use std::rc::Rc;
use std::time::Duration;

use kelpie_fuzz as _;
use kelpie_nbd::{Options, Server};
use kelpie_ramdisk::RamDisks;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

/// The client hangs up after this much, which keeps long reads quick.
const REPLIES_MAX: u64 = 256 << 10;

// The first byte sets the size of the pipe, and so how the stream is cut.
libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&pipe, stream)) = input.split_first() else { return };
    let disks = Rc::new(RamDisks::default());
    let (disk, snapshot) = (disks.add("a", 40 << 20), disks.add("a@s", 4096));
    snapshot.store(0, &[7; 4096]);
    let server = Server::new(disks, Options { memory: 1 << 20, ..Options::default() });
    let (ours, theirs) = tokio::io::duplex(1 + usize::from(pipe).pow(2));
    let client = async {
        let (reader, mut writer) = tokio::io::split(ours);
        let send = async {
            let _ = writer.write_all(stream).await;
            // The clock is paused, so this waits for the server to have done all that it can.
            tokio::time::sleep(Duration::from_millis(1)).await;
        };
        let (mut replies, mut sink) = (reader.take(REPLIES_MAX.min(64 << pipe.min(16))), tokio::io::sink());
        tokio::select! {
            biased;
            _ = tokio::io::copy(&mut replies, &mut sink) => {}
            () = send => {}
        }
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    let both = async { tokio::join!(server.serve_stream(theirs), client) };
    let limited = async { tokio::time::timeout(Duration::from_secs(600), both).await };
    tokio::task::LocalSet::new().block_on(&runtime.unwrap(), limited).expect("the server hangs");
    assert_eq!((disk.clients(), snapshot.clients()), (0, 0));
    assert!(snapshot.contents(0, 4096) == [7; 4096]);
});
