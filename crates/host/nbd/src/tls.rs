//! TLS 1.3 with pre-shared keys, as qemu's `tls-creds-psk` and libnbd's `tls-psk-file` speak it.

use std::collections::BTreeMap;
use std::pin::Pin;

use openssl::error::ErrorStack;
use openssl::ssl::{Ssl, SslContext, SslMethod, SslMode, SslOptions, SslSessionCacheMode, SslVersion};
use tokio::io::{AsyncRead, AsyncWrite, BufWriter};
use tokio_openssl::SslStream;

use crate::Hangup;

/// The most that one TLS record carries.
const RECORD_SIZE: usize = 16 << 10;

/// None of these shows any of the file's contents.
#[derive(Debug, thiserror::Error)]
pub enum PskError {
    #[error("line {0} of the NBD key file is not NAME:KEY, with a key of 16 to 256 bytes in hex")]
    BadLine(usize),
    #[error("the NBD key file is empty; make one with `echo qemu:$(openssl rand -hex 32)`")]
    Empty,
    #[error("cannot set up TLS: {0}")]
    Library(#[from] ErrorStack),
}

#[derive(Clone)]
pub struct Tls {
    context: SslContext,
}

impl Tls {
    /// Takes lines of `NAME:HEXKEY`, as GnuTLS's psktool writes them.
    pub fn from_psk_keys(lines: &str) -> Result<Self, PskError> {
        let keys = parse_keys(lines)?;
        let mut context = SslContext::builder(SslMethod::tls_server())?;
        context.set_min_proto_version(Some(SslVersion::TLS1_3))?;
        // An external key is tied to one hash, and SHA-256 is the one that clients assume.
        context.set_ciphersuites("TLS_AES_128_GCM_SHA256:TLS_CHACHA20_POLY1305_SHA256")?;
        context.set_options(SslOptions::CIPHER_SERVER_PREFERENCE);
        context.set_num_tickets(0)?;
        context.set_session_cache_mode(SslSessionCacheMode::OFF);
        context.set_read_ahead(true);
        context.set_mode(
            SslMode::ACCEPT_MOVING_WRITE_BUFFER | SslMode::ENABLE_PARTIAL_WRITE | SslMode::RELEASE_BUFFERS,
        );
        // There is no certificate to fall back on, so an unknown name fails the handshake.
        context.set_psk_server_callback(move |_, name, out| {
            let Some(key) = name.and_then(|name| keys.get(name)) else { return Ok(0) };
            Ok(out.get_mut(..key.len()).map_or(0, |out| {
                out.copy_from_slice(key);
                key.len()
            }))
        });
        Ok(Self { context: context.build() })
    }

    /// The buffer gathers small replies into one record.
    pub(crate) async fn accept<S>(&self, stream: S) -> Result<BufWriter<SslStream<S>>, Hangup>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let session = Ssl::new(&self.context).and_then(|session| SslStream::new(session, stream));
        let mut stream = session.map_err(|error| Hangup::Tls(error.into()))?;
        Pin::new(&mut stream).accept().await.map_err(Hangup::Tls)?;
        Ok(BufWriter::with_capacity(RECORD_SIZE, stream))
    }
}

fn parse_keys(text: &str) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, PskError> {
    let mut keys = BTreeMap::new();
    for (index, line) in text.lines().map(str::trim).enumerate().filter(|(_, line)| !line.is_empty()) {
        let entry = line.split_once(':').and_then(|(name, key)| Some((name, hex::decode(key).ok()?)));
        match entry {
            Some((name, key)) if !name.is_empty() && (16..=256).contains(&key.len()) => {
                keys.insert(name.into(), key)
            }
            _ => return Err(PskError::BadLine(index + 1)),
        };
    }
    if keys.is_empty() { Err(PskError::Empty) } else { Ok(keys) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn key_files_are_checked() {
        let key = "ab".repeat(16);
        assert_eq!(parse_keys(&format!("a:{key}\n\nb:{key}\r\n")).unwrap()[&b"b"[..]], [0xab; 16]);
        assert!(matches!(parse_keys("\n"), Err(PskError::Empty)));
        for bad in ["b:abcd".to_owned(), key.clone(), format!(":{key}"), format!("b:{key}zz")] {
            assert!(matches!(parse_keys(&format!("a:{key}\n{bad}")), Err(PskError::BadLine(2))));
        }
    }
}
