//! A plain client for scripted tests, which do their own checking.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use kelpie_node_api::{
    Control, Error, Exports, Extent, IoError, Refusal, Relay, Volume, is_reserved, is_url,
};

use crate::{Connection, Server};

/// A connection to a disk or snapshot. Its requests run on its node, and panic if that dies meanwhile.
#[derive(Clone)]
pub struct Guest {
    server: Server,
    handle: Rc<Connection>,
}

/// The last URL that scripts have opened at one node for each name, and its connection.
#[derive(Default)]
pub(crate) struct OpenUrls(RefCell<BTreeMap<String, (String, Weak<Connection>)>>);

impl Server {
    /// The export of a new URL at this node.
    ///
    /// # Panics
    /// If the node dies meanwhile.
    pub async fn url(&self, name: &str) -> Result<String, Error> {
        let name = name.to_owned();
        let given = self.call(async move |node| node.url(&name, None).await).await;
        Ok(given.expect("the node outlives the question")?.export)
    }

    /// Opens an export, or else `NAME` or `NAME@SNAP` as a tool does: by the URL that it has open here, or by a new one.
    /// A disk's URL takes one connection, so scripts that open a disk twice at one node share that.
    ///
    /// # Panics
    /// If the node dies meanwhile.
    pub async fn open(&self, name: &str) -> Result<Guest, Error> {
        if is_reserved(name) || is_url(name) {
            return self.open_export(name).await;
        }
        let mut last = self.urls.0.borrow().get(name).cloned();
        last.take_if(|(_, connection)| connection.strong_count() == 0);
        loop {
            let (export, connection) = match last.take() {
                Some(last) => last,
                None => (self.url(name).await?, Weak::new()),
            };
            match self.open_export(&export).await {
                Err(Error::Refused(Refusal::UrlEnded)) => {}
                Err(Error::Refused(Refusal::InUse { node }))
                    if node == format!("n{}", self.index)
                        && let Some(handle) = connection.upgrade() =>
                {
                    return Ok(Guest { server: self.clone(), handle });
                }
                opened => {
                    let connection = Rc::downgrade(&opened.as_ref().map_err(Error::clone)?.handle);
                    self.urls.0.borrow_mut().insert(name.into(), (export, connection));
                    return opened;
                }
            }
        }
    }

    async fn open_export(&self, export: &str) -> Result<Guest, Error> {
        let (export, rt) = (export.to_owned(), self.process.rt());
        let opened = self.call(async move |node| Connection::new(&rt, node.open(&export).await).await).await;
        Ok(Guest { server: self.clone(), handle: Rc::new(opened.expect("the node outlives the opening")?) })
    }

    /// Opens it as the API's own reads and writes do. Only they reach the snapshot that a mirror is receiving.
    ///
    /// # Panics
    /// If the node dies meanwhile.
    pub async fn open_by_name(&self, name: &str) -> Result<Guest, Error> {
        let (name, rt) = (name.to_owned(), self.process.rt());
        let opened =
            self.call(async move |node| Connection::new(&rt, node.open_by_name(&name).await).await).await;
        Ok(Guest { server: self.clone(), handle: Rc::new(opened.expect("the node outlives the opening")?) })
    }

    /// # Panics
    /// If the node dies meanwhile.
    pub async fn open_for_relay(&self, export: &str, relay: Relay) -> Result<Guest, Error> {
        let (export, rt) = (export.to_owned(), self.process.rt());
        let opened = self
            .call(async move |node| Connection::new(&rt, node.open_for_relay(&export, relay).await).await)
            .await;
        Ok(Guest { server: self.clone(), handle: Rc::new(opened.expect("the node outlives the opening")?) })
    }
}

impl Guest {
    pub async fn request<F: Future + 'static>(&self, work: impl FnOnce(Rc<Connection>) -> F) -> F::Output {
        self.server.call(|_| work(self.handle.clone())).await.expect("the node outlives the request")
    }

    pub async fn read(&self, offset: u64, length: usize) -> Result<Vec<u8>, IoError> {
        Ok(self.request(async move |handle| handle.read(offset, length).await).await?.concat())
    }

    pub async fn write(&self, offset: u64, data: Vec<u8>) -> Result<(), IoError> {
        self.request(async move |handle| handle.write(offset, data.into()).await).await
    }

    pub async fn zero(&self, offset: u64, length: u64) -> Result<(), IoError> {
        self.request(async move |handle| handle.zero(offset, length).await).await
    }

    pub async fn extents(&self, offset: u64, length: u64) -> Result<Vec<Extent>, IoError> {
        self.request(async move |handle| handle.extents(offset, length).await).await
    }

    pub async fn relay_writes(&self) -> u64 {
        self.request(async |handle| handle.relay_writes()).await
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
