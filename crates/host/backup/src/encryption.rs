//! The key of encrypted backups.
//!
//! Packs are encrypted. The files that say which pack has which block stay readable, so that a listing and a prune need
//! no key, and are signed instead: a manifest names an increment, and each record covers its index and names its parent.

use std::sync::Arc;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk, Salt};
use aws_lc_rs::{constant_time, hmac};

use crate::Repository;
use crate::chain::Links;
use crate::error::{Error, Result};
use crate::format::{Backup, File, Id, Increment, Index, Signature};

const KEY_BYTES: usize = 32;
const KEY_ID_BYTES: usize = 8;
const SALT: &[u8] = b"kelpie backup format 2";

/// It has no `Debug`, so that it can't end up in a log.
#[derive(Clone)]
pub struct Key {
    root: Arc<Prk>,
    id: String,
}

#[derive(Debug, thiserror::Error)]
#[error("a key is 64 hex digits and nothing else; `kelpie secret > FILE` makes one")]
pub struct MalformedKey;

impl Key {
    /// It takes no password: whoever can read the store could guess at one for as long as they liked.
    pub fn parse(text: &str) -> std::result::Result<Self, MalformedKey> {
        let mut bytes = [0; KEY_BYTES];
        hex::decode_to_slice(text.trim(), &mut bytes).map_err(|_| MalformedKey)?;
        let mut key = Self { root: Salt::new(HKDF_SHA256, SALT).extract(&bytes).into(), id: String::new() };
        key.id = hex::encode(&key.derive("id")[..KEY_ID_BYTES]);
        Ok(key)
    }

    /// Tells keys apart, and says nothing of this one.
    pub fn id(&self) -> &str {
        &self.id
    }

    fn derive(&self, purpose: &str) -> [u8; KEY_BYTES] {
        let (mut derived, info) = ([0; KEY_BYTES], [purpose.as_bytes()]);
        let expanded = self.root.expand(&info, &AES_256_GCM).and_then(|it| it.fill(&mut derived));
        expanded.map(|()| derived).expect("HKDF can give 32 bytes")
    }

    /// Each pack has a key of its own. So none passes for another, and no key is used often enough for nonces to repeat.
    fn cipher(&self, pack: &File) -> RandomizedNonceKey {
        RandomizedNonceKey::new(&AES_256_GCM, &self.derive(&pack.to_string())).expect("it has 32 bytes")
    }

    /// Gives the ciphertext, its tag and its nonce.
    pub(crate) fn encrypt(&self, pack: &File, mut bytes: Vec<u8>) -> Vec<u8> {
        let nonce = self.cipher(pack).seal_in_place_append_tag(Aad::empty(), &mut bytes);
        bytes.extend(nonce.expect("a pack is far below GCM's limit").as_ref());
        bytes
    }

    pub(crate) fn decrypt(&self, pack: &File, bytes: &[u8]) -> Option<Vec<u8>> {
        let (sealed, nonce) = bytes.split_last_chunk::<NONCE_LEN>()?;
        let mut bytes = sealed.to_vec();
        let length =
            self.cipher(pack).open_in_place(Nonce::from(nonce), Aad::empty(), &mut bytes).ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }

    pub(crate) fn sign(&self, message: &[u8]) -> Signature {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.derive("signatures")), message);
        Signature { key_id: self.id.clone(), tag: hex::encode(tag) }
    }

    fn has_signed(&self, message: &[u8], signature: &Signature) -> bool {
        constant_time::verify_slices_are_equal(self.sign(message).tag.as_bytes(), signature.tag.as_bytes())
            .is_ok()
    }
}

impl Repository {
    pub(crate) fn key_id(&self) -> Option<&str> {
        self.key.as_ref().map(Key::id)
    }

    /// Makes sure that the manifest was written with this command's key, or that neither has one.
    pub fn authenticate(&self, backup: &Backup) -> Result {
        let name = backup.name().to_owned();
        match (&self.key, &backup.signature) {
            (None, None) => Ok(()),
            (Some(_), None) => Err(Error::NotEncrypted(name)),
            (Some(key), Some(signature)) if key.id == signature.key_id => {
                let is_signed = backup.has_own_name() && key.has_signed(&backup.signed_part(), signature);
                is_signed.then_some(()).ok_or_else(|| self.forged(File::Manifest(name)))
            }
            (given, Some(signature)) => Err(Error::NeedsKey {
                backup: name,
                needed: signature.key_id.clone(),
                given: given.as_ref().map(|it| it.id.clone()),
            }),
        }
    }

    /// The same for the records and indexes of a chain, which a plan has put in `links`.
    pub(crate) fn authenticate_chain(&self, newest: Id, links: &Links) -> Result {
        let mut next = Some(newest);
        while let Some(id) = next {
            let (record, index) = &links[&id];
            if !self.is_authentic(id, record, index) {
                return Err(self.forged(File::Increment(id)));
            }
            next = record.parent;
        }
        Ok(())
    }

    fn is_authentic(&self, id: Id, record: &Increment, index: &Index) -> bool {
        match (&self.key, &record.signature) {
            (Some(key), Some(signature)) => key.has_signed(&record.signed_part(id, index), signature),
            (key, signature) => key.is_none() && signature.is_none(),
        }
    }

    fn forged(&self, file: File) -> Error {
        let subject = if matches!(file, File::Increment(_)) { "it or its index" } else { "it" };
        Error::Damaged {
            file: self.url_of(&file),
            why: format!("{subject} is not as the backup's key signed it"),
        }
    }
}
