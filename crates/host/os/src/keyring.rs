//! The secrets that a node takes from its peers: one, or more while the cluster's is being changed.
//!
//! Two nodes can talk if they have any in common, so it doesn't matter in what order they gain the new or drop the old.

use std::sync::{Arc, Mutex, MutexGuard};

use rustls::{ClientConfig, ServerConfig};
use tokio::sync::oneshot;

use crate::tls::{self, TlsKeys};
use crate::{DatagramKey, Secret};

/// Each adds a MAC to every heartbeat.
pub(crate) const SECRETS_MAX: usize = 4;

/// Its clones share their secrets, between threads too. It is never empty.
#[derive(Clone)]
pub struct Keyring(Arc<Mutex<Vec<Entry>>>);

struct Entry {
    secret: Secret,
    tls: TlsKeys,
    datagrams: DatagramKey,
    /// One for each connection whose peer proved itself by this secret. Dropping it ends that.
    connections: Vec<oneshot::Sender<()>>,
}

impl Entry {
    fn new(secret: &Secret) -> Self {
        let (tls, datagrams) = (TlsKeys::new(secret), DatagramKey::new(secret));
        Self { secret: secret.clone(), tls, datagrams, connections: Vec::new() }
    }
}

/// Comes when the secret that a connection's peer showed is retired.
pub(crate) struct Retirement(oneshot::Receiver<()>);

impl Retirement {
    pub async fn wait(self) -> std::io::Error {
        let _ = self.0.await;
        std::io::Error::other("its secret was retired")
    }
}

impl Keyring {
    pub fn new(secret: &Secret) -> Self {
        Self(Arc::new(Mutex::new(vec![Entry::new(secret)])))
    }

    /// Of a secret that nobody else has.
    pub fn generate() -> Self {
        Self::new(&Secret::generate())
    }

    fn entries(&self) -> MutexGuard<'_, Vec<Entry>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    /// Oldest first.
    pub fn secrets(&self) -> Vec<Secret> {
        self.entries().iter().map(|entry| entry.secret.clone()).collect()
    }

    /// Has just these from now on, in this order. Connections that rest on any other end.
    pub fn replace(&self, secrets: &[Secret]) {
        assert!((1..=SECRETS_MAX).contains(&secrets.len()), "a keyring has one secret, or a few");
        let mut entries = self.entries();
        let keep = |secret: &Secret| match entries.iter().position(|entry| entry.tls.id == secret.id()) {
            Some(index) => entries.swap_remove(index),
            None => Entry::new(secret),
        };
        *entries = secrets.iter().map(keep).collect();
    }

    /// For one handshake. It admits only clients that have one of the present secrets.
    pub fn tls_server(&self) -> ServerConfig {
        tls::server(&self.tls_keys())
    }

    /// For one handshake. It trusts only servers that have one of them, whatever server name is asked for.
    pub fn tls_client(&self) -> ClientConfig {
        tls::client(&self.tls_keys())
    }

    fn tls_keys(&self) -> Vec<TlsKeys> {
        self.entries().iter().map(|entry| entry.tls.clone()).collect()
    }

    pub(crate) fn datagram_keys(&self) -> Vec<DatagramKey> {
        self.entries().iter().map(|entry| entry.datagrams).collect()
    }

    /// It has come already if the secret was retired during the handshake.
    pub(crate) fn retirement_of(&self, peer_key: &[u8]) -> Retirement {
        let (sender, receiver) = oneshot::channel();
        if let Some(entry) = self.entries().iter_mut().find(|entry| entry.tls.has(peer_key)) {
            if entry.connections.len() == entry.connections.capacity() {
                entry.connections.retain(|connection| !connection.is_closed());
            }
            entry.connections.push(sender);
        }
        Retirement(receiver)
    }
}
