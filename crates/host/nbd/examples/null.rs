//! Serves a disk that forgets writes and reads as zeros, to measure the front end's own cost.
//!
//! `cargo run --release -p kelpie-nbd --example null -- 127.0.0.1:10809 [PSK_FILE]`

use std::rc::Rc;

use bytes::Bytes;
use kelpie_nbd::{Listener, Options, Server, Tls};
use kelpie_node_api::{Error, Exports, Extent, IoError, REQUEST_SIZE_MAX, Volume, VolumeInfo};

#[derive(Clone)]
struct Null {
    zeros: Bytes,
}

impl Exports for Null {
    type Volume = Self;

    async fn describe(&self, _: &str) -> Result<VolumeInfo, Error> {
        Ok(self.info())
    }

    async fn open(&self, _: &str) -> Result<Self, Error> {
        Ok(self.clone())
    }
}

impl Volume for Null {
    fn info(&self) -> VolumeInfo {
        VolumeInfo { size: 1 << 40, read_only: false }
    }

    async fn read(&self, _: u64, length: usize) -> Result<Vec<Bytes>, IoError> {
        Ok(vec![self.zeros.slice(..length)])
    }

    async fn write(&self, _: u64, _: Bytes) -> Result<(), IoError> {
        Ok(())
    }

    async fn zero(&self, _: u64, _: u64) -> Result<(), IoError> {
        Ok(())
    }

    async fn flush(&self) -> Result<(), IoError> {
        Ok(())
    }

    async fn extents(&self, _: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        Ok(vec![Extent { length, hole: true }])
    }
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let mut arguments = std::env::args().skip(1);
    let listener = Listener::bind(&arguments.next().ok_or("give IP:PORT or unix:PATH")?.parse()?)?;
    let keys = arguments.next().map(std::fs::read_to_string).transpose()?;
    let tls = keys.as_deref().map(Tls::from_psk_keys).transpose()?;
    let null = Rc::new(Null { zeros: vec![0; REQUEST_SIZE_MAX].into() });
    let server = Server::new(null, Options { tls, ..Options::default() });
    Ok(tokio::task::LocalSet::new().run_until(server.serve(listener)).await?)
}
