//! How requests and replies are signed. `dashboard/api.js` does the same in the browser.
//!
//! A request's signature covers a nonce from the server, so it can't be replayed, and a salt from the
//! client. The reply's covers the request's, so thanks to the salt an old reply is no use either.

use std::fmt;

use ring::rand::{SecureRandom, SystemRandom};
use ring::{digest, hmac};

/// The header that carries a reply's signature.
pub(crate) const REPLY_HEADER: &str = "kelpie-signature";

/// The signing key. It is derived from the cluster's secret, and is good for nothing but the API.
#[derive(Clone)]
pub struct Key(hmac::Key);

/// The contents of an `Authorization` header, all in hex.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Credential {
    pub nonce: String,
    pub salt: String,
    /// Stated here so that the signature can be checked before any of the body is read.
    pub body_digest: String,
    pub signature: String,
}

impl Key {
    /// `secret` is the text of the secret file.
    pub fn new(secret: &[u8]) -> Self {
        Self::derive(secret, "kelpie api v1")
    }

    /// The text that the dashboard asks for. Its page comes over plain HTTP, so it is never given the secret.
    pub fn dashboard_key(&self) -> String {
        self.sign("dashboard")
    }

    /// What the dashboard signs with. A node takes it only for GET.
    pub fn for_dashboard(dashboard_key: &str) -> Self {
        Self::derive(dashboard_key.as_bytes(), "kelpie dashboard v1")
    }

    fn derive(text: &[u8], purpose: &str) -> Self {
        let derived = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, text.trim_ascii()), purpose.as_bytes());
        Self(hmac::Key::new(hmac::HMAC_SHA256, derived.as_ref()))
    }

    pub(crate) fn sign_request(&self, nonce: &str, method: &str, target: &str, body: &[u8]) -> Credential {
        let mut credential = Credential {
            nonce: nonce.to_owned(),
            salt: hex::encode(random::<16>()),
            body_digest: sha256(body),
            signature: String::new(),
        };
        credential.signature = self.sign(&credential.request_text(method, target));
        credential
    }

    pub(crate) fn signed_request(&self, credential: &Credential, method: &str, target: &str) -> bool {
        self.signed(&credential.request_text(method, target), &credential.signature)
    }

    pub(crate) fn sign_reply(&self, request: &Credential, status: u16, body: &[u8]) -> String {
        self.sign(&request.reply_text(status, body))
    }

    pub(crate) fn signed_reply(&self, request: &Credential, status: u16, body: &[u8], claim: &str) -> bool {
        self.signed(&request.reply_text(status, body), claim)
    }

    /// A key for one direction of the transfer that `request` opened.
    pub(crate) fn transfer_key(&self, request: &Credential, sender: &str) -> hmac::Tag {
        hmac::sign(&self.0, format!("transfer\n{sender}\n{}", request.signature).as_bytes())
    }

    pub(crate) fn sign(&self, text: &str) -> String {
        hex::encode(hmac::sign(&self.0, text.as_bytes()))
    }

    /// Takes the same time however much of `signature` is right.
    pub(crate) fn signed(&self, text: &str, signature: &str) -> bool {
        hex::decode(signature).is_ok_and(|tag| hmac::verify(&self.0, text.as_bytes(), &tag).is_ok())
    }
}

impl Credential {
    pub fn parse(header: &str) -> Option<Self> {
        let mut parts = header.strip_prefix("Kelpie ")?.split('.').map(str::to_owned);
        let mut next = || parts.next().filter(|part| is_hex(part));
        let credential = Self { nonce: next()?, salt: next()?, body_digest: next()?, signature: next()? };
        parts.next().is_none().then_some(credential)
    }

    fn request_text(&self, method: &str, target: &str) -> String {
        format!("request\n{method}\n{target}\n{}\n{}\n{}", self.nonce, self.salt, self.body_digest)
    }

    fn reply_text(&self, status: u16, body: &[u8]) -> String {
        format!("reply\n{}\n{status}\n{}", self.signature, sha256(body))
    }
}

impl fmt::Display for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Kelpie {}.{}.{}.{}", self.nonce, self.salt, self.body_digest, self.signature)
    }
}

/// Lower case only, so that each value has one spelling.
pub(crate) fn is_hex(text: &str) -> bool {
    (1..=128).contains(&text.len()) && text.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
}

pub(crate) fn sha256(bytes: &[u8]) -> String {
    hex::encode(digest::digest(&digest::SHA256, bytes))
}

pub(crate) fn random<const N: usize>() -> [u8; N] {
    let mut bytes = [0; N];
    SystemRandom::new().fill(&mut bytes).expect("the kernel supplies random bytes");
    bytes
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_signature_fits_only_its_own_request_and_key() {
        let key = Key::new(b"secret\n");
        let credential = key.sign_request("00", "POST", "/v1/a", b"body");
        assert_eq!(Credential::parse(&credential.to_string()).as_ref(), Some(&credential));
        assert!(Key::new(b"secret").signed_request(&credential, "POST", "/v1/a"));
        assert!(!Key::new(b"other").signed_request(&credential, "POST", "/v1/a"));
        assert!(!key.signed_request(&credential, "GET", "/v1/a"));
        assert!(!key.signed_request(&credential, "POST", "/v1/a?repair=true"));
        assert!(!key.signed_request(&Credential { nonce: "01".into(), ..credential }, "POST", "/v1/a"));
    }

    #[test]
    fn a_reply_fits_only_its_own_request_even_if_the_nonce_is_repeated() {
        let key = Key::new(b"secret");
        let [first, second] = [(); 2].map(|()| key.sign_request("00", "GET", "/v1/a", b""));
        let signature = key.sign_reply(&first, 200, b"yes");
        assert!(key.signed_reply(&first, 200, b"yes", &signature));
        assert!(!key.signed_reply(&first, 200, b"no", &signature));
        assert!(!key.signed_reply(&first, 409, b"yes", &signature));
        assert!(!key.signed_reply(&second, 200, b"yes", &signature));
    }
}
