//! What the server derives from the node's secrets, which may change while it runs.

use std::sync::{Arc, Mutex};

use kelpie_client::Key;
use kelpie_client::protocol::authority::PublicKey;
use kelpie_client::protocol::credentials::digest_of;
use kelpie_node_api::{Grantee, KnownToken, Role, TokenInfo};

use super::tls::Issuer;

/// A handle on a running server's keys.
#[derive(Clone)]
pub struct ServerKeys(Arc<Mutex<Arc<Derived>>>);

pub(super) struct Derived {
    /// For new tokens. It is the oldest secret's, since other nodes may lack the newer.
    pub authority: PublicKey,
    /// One for each secret, oldest first.
    pub built_in: Vec<KnownToken>,
    /// How many secrets the cluster had before those.
    pub retired: u64,
    pub issuer: Issuer,
}

impl ServerKeys {
    pub(super) fn new(key: &Key) -> Self {
        Self(Arc::new(Mutex::new(Derived::new(key, &[], 0, Vec::new()))))
    }

    /// Takes only these keys from now on. The `endorsements` lead from older authorities to that of the `newest`.
    pub fn replace(&self, newest: &Key, older: &[Key], retired: u64, endorsements: Vec<Vec<u8>>) {
        *self.0.lock().expect("nothing panics under this lock") =
            Derived::new(newest, older, retired, endorsements);
    }

    pub(super) fn current(&self) -> Arc<Derived> {
        self.0.lock().expect("nothing panics under this lock").clone()
    }
}

impl Derived {
    fn new(newest: &Key, older: &[Key], retired: u64, endorsements: Vec<Vec<u8>>) -> Arc<Self> {
        let token = |key: &Key| KnownToken {
            digest: digest_of(key.bearer().as_bytes()),
            info: TokenInfo {
                name: Grantee::SECRET_NAME.into(),
                role: Role::Administrator,
                node: None,
                prefix: None,
                expires: None,
                suspended: false,
            },
        };
        Arc::new(Self {
            authority: older.first().unwrap_or(newest).authority().public_key,
            built_in: older.iter().chain([newest]).map(token).collect(),
            retired,
            issuer: Issuer::new(newest.authority(), endorsements.into_iter().rev().map(Into::into).collect()),
        })
    }
}
