//! What a caller shows: a token, or a word that is derived from the cluster's secret.

use std::fmt;

use aws_lc_rs::rand::{SecureRandom, SystemRandom};
use aws_lc_rs::{digest, hmac};

use crate::protocol::authority::{Authority, PublicKey, trust_anchor};

const TOKEN_PREFIX: &str = "kelpie1_";

/// It is derived from the cluster's secret, and is good for nothing but the API.
#[derive(Clone)]
pub struct Key(hmac::Key);

impl Key {
    /// `secret` is the text of the secret file.
    pub fn new(secret: &[u8]) -> Self {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, secret.trim_ascii()), b"kelpie api v1");
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    /// An administrator's. It needs no epoch, so it works at a node that hasn't joined, and can't be revoked.
    pub fn bearer(&self) -> String {
        hex::encode(hmac::sign(&self.0, b"administrator"))
    }

    pub fn authority(&self) -> Authority {
        Authority::new(hmac::sign(&self.0, b"authority").as_ref())
    }

    /// A certificate by which those who trust this key's authority come to trust the `successor`'s, in DER.
    pub fn endorse(&self, successor: &Self) -> Vec<u8> {
        self.authority().endorse(&successor.authority())
    }

    /// The certificate authority of the cluster's nodes, in PEM.
    pub fn certificate(&self) -> String {
        let pem = self.authority().certificate.to_pem().expect("a certificate can be encoded");
        String::from_utf8(pem).expect("PEM is text")
    }
}

/// What a client shows a node, and how it first knows that node to be of the right cluster.
#[derive(Clone)]
pub struct Credential {
    pub(crate) bearer: String,
    pub(crate) authority: PublicKey,
    pub(crate) fallback: Option<Box<Self>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("that is not a whole token, as `kelpie token create` prints one")]
pub struct MalformedToken;

impl Credential {
    /// The same for all the tokens that were made under one secret, and that secret. It gives no access.
    pub fn cluster(&self) -> String {
        hex::encode(self.authority)
    }

    /// Uses `older` instead at a node that doesn't have this one's secret yet.
    pub fn or(self, older: Self) -> Self {
        Self { fallback: Some(older.into()), ..self }
    }

    pub fn is_token(text: &str) -> bool {
        text.trim().starts_with(TOKEN_PREFIX)
    }

    pub fn from_token(text: &str) -> Result<Self, MalformedToken> {
        let token = Token::parse(text.trim()).filter(|token| trust_anchor(&token.authority).is_some());
        Ok(Self {
            bearer: text.trim().into(),
            authority: token.ok_or(MalformedToken)?.authority,
            fallback: None,
        })
    }
}

impl From<Key> for Credential {
    fn from(key: Key) -> Self {
        Self { bearer: key.bearer(), authority: key.authority().public_key, fallback: None }
    }
}

/// It has no `Debug`, so that it can't end up in a log.
pub struct Token {
    /// So that a command needs nothing else in order to trust a node.
    pub authority: PublicKey,
    /// An epoch that has it. A node that is behind waits a moment for that one.
    pub epoch: u64,
    pub secret: [u8; 32],
}

impl Token {
    pub fn generate(authority: PublicKey) -> Self {
        let mut secret = [0; 32];
        SystemRandom::new().fill(&mut secret).expect("the kernel supplies random bytes");
        Self { authority, epoch: 0, secret }
    }

    pub fn parse(text: &str) -> Option<Self> {
        let (authority, rest) = text.strip_prefix(TOKEN_PREFIX)?.split_once('_')?;
        let (epoch, secret) = rest.split_once('_')?;
        Some(Self {
            authority: hex::decode(authority).ok()?.try_into().ok()?,
            epoch: epoch.parse().ok()?,
            secret: hex::decode(secret).ok()?.try_into().ok()?,
        })
    }
}

impl fmt::Display for Token {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{TOKEN_PREFIX}{}_{}_{}", hex::encode(self.authority), self.epoch, hex::encode(self.secret))
    }
}

/// Secrets are compared by this, so the time that a comparison takes says nothing of them.
pub fn digest_of(secret: &[u8]) -> [u8; 32] {
    digest::digest(&digest::SHA256, secret).as_ref().try_into().expect("SHA-256 has 32 bytes")
}
