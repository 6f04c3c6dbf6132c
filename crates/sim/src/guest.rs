//! A plain client for scripted tests, which do their own checking.

use std::rc::Rc;

use kelpie_front::{Error, Exports, Extent, IoError, Relay, Volume};
use kelpie_node::Handle;

use crate::Server;

/// A connection to a disk or snapshot. Its requests run on its node, and panic if that dies meanwhile.
#[derive(Clone)]
pub struct Guest {
    server: Server,
    handle: Rc<Handle>,
}

impl Server {
    /// # Panics
    /// If the node dies meanwhile.
    pub async fn open(&self, export: &str) -> Result<Guest, Error> {
        let export = export.to_owned();
        let opened = self.call(async move |node| node.open(&export).await).await;
        Ok(Guest { server: self.clone(), handle: Rc::new(opened.expect("the node outlives the opening")?) })
    }

    /// # Panics
    /// If the node dies meanwhile.
    pub async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<Guest, Error> {
        let export = export.to_owned();
        let opened = self.call(async move |node| node.open_for_relay(&export, relay).await).await;
        Ok(Guest { server: self.clone(), handle: Rc::new(opened.expect("the node outlives the opening")?) })
    }
}

impl Guest {
    async fn request<F: Future + 'static>(&self, work: impl FnOnce(Rc<Handle>) -> F) -> F::Output {
        self.server.call(|_| work(self.handle.clone())).await.expect("the node outlives the request")
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, IoError> {
        Ok(self.request(async move |handle| handle.read(offset, length).await).await?.concat())
    }

    pub async fn write(&self, offset: u64, data: Vec<u8>) -> Result<(), IoError> {
        self.request(async move |handle| handle.write(offset, data.into(), false).await).await
    }

    /// The flag adds nothing, since every write is saved before it is answered.
    pub async fn write_fua(&self, offset: u64, data: Vec<u8>) -> Result<(), IoError> {
        self.request(async move |handle| handle.write(offset, data.into(), true).await).await
    }

    pub async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.request(async move |handle| handle.zero(offset, length, false).await).await
    }

    pub async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.request(async move |handle| handle.extents(offset, length).await).await
    }

    pub async fn last_writer(&self) -> u64 {
        self.request(async |handle| handle.last_writer()).await
    }

    pub async fn is_throttled(&self) -> bool {
        self.request(async |handle| handle.is_throttled()).await
    }

    pub async fn flush(&self) -> Result<(), IoError> {
        self.request(async |handle| handle.flush().await).await
    }
}
