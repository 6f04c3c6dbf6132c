//! Choosing a certificate for each connection.

use std::collections::HashMap;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use kelpie_client::protocol::authority::{Authority, CLUSTER_NAME, Subject};
use kelpie_client::protocol::transfer::SOCKET_BUFFER_SIZE;
use rustls::ServerConfig;
use rustls::pki_types::pem::{self, PemObject};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::server::TlsStream;

use super::ServerKeys;

/// A stranger chooses the subjects.
const ISSUED_MAX: usize = 256;

/// An operator's own certificate for a node.
#[derive(Clone)]
pub struct Certificate(Arc<ServerConfig>);

#[derive(Debug, thiserror::Error)]
pub enum CertificateError {
    #[error("can't read {} as PEM: {cause}", path.display())]
    File { path: PathBuf, cause: pem::Error },
    #[error("can't use the API's certificate with that key: {0}")]
    Unusable(#[from] rustls::Error),
}

impl Certificate {
    pub fn read(chain: &Path, key: &Path) -> Result<Self, CertificateError> {
        let in_file = |path: &Path, cause| CertificateError::File { path: path.into(), cause };
        let text =
            |path| kelpie_client::read_text(path).map_err(|cause| in_file(path, pem::Error::Io(cause)));
        let certificates: Result<_, _> = CertificateDer::pem_slice_iter(text(chain)?.as_bytes()).collect();
        let certificates = certificates.map_err(|cause| in_file(chain, cause))?;
        let key =
            PrivateKeyDer::from_pem_slice(text(key)?.as_bytes()).map_err(|cause| in_file(key, cause))?;
        Ok(Self::new(certificates, key)?)
    }

    fn new(chain: Vec<CertificateDer<'static>>, key: PrivateKeyDer<'static>) -> Result<Self, rustls::Error> {
        let config =
            ServerConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_protocol_versions(&[&rustls::version::TLS13])?
                .with_no_client_auth()
                .with_single_cert(chain, key)?;
        Ok(Self(Arc::new(config)))
    }
}

pub(super) struct Acceptor {
    keys: ServerKeys,
    operators: Option<Certificate>,
}

pub(super) struct Issuer {
    authority: Authority,
    /// Shown after each certificate, newest first.
    endorsements: Vec<CertificateDer<'static>>,
    /// A browser that was told to accept a certificate must be shown the same one again.
    issued: Mutex<HashMap<Subject, Certificate>>,
}

impl Acceptor {
    pub fn new(keys: ServerKeys, operators: Option<Certificate>) -> Self {
        Self { keys, operators }
    }

    pub async fn accept(&self, stream: TcpStream) -> io::Result<TlsStream<BufReader<TcpStream>>> {
        let address = Subject::Address(stream.local_addr()?.ip().to_canonical());
        let stream = BufReader::with_capacity(SOCKET_BUFFER_SIZE, stream);
        let handshake = LazyConfigAcceptor::new(Default::default(), stream).await?;
        let name = handshake.client_hello().server_name().map(String::from);
        let Certificate(config) = match &self.operators {
            Some(certificate) if name.as_deref() != Some(CLUSTER_NAME) => certificate.clone(),
            _ => self.keys.current().issuer.issued_for(name.map_or(address, Subject::Name))?,
        };
        handshake.into_stream(config).await
    }
}

impl Issuer {
    pub fn new(authority: Authority, endorsements: Vec<CertificateDer<'static>>) -> Self {
        Self { authority, endorsements, issued: Mutex::default() }
    }

    fn issued_for(&self, subject: Subject) -> io::Result<Certificate> {
        let mut issued = self.issued.lock().expect("nothing panics under this lock");
        if let Some(certificate) = issued.get(&subject) {
            return Ok(certificate.clone());
        }
        let (leaf, key) = self.authority.issue(&subject)?;
        let certificate =
            Certificate::new([&[leaf], &self.endorsements[..]].concat(), key).map_err(io::Error::other)?;
        if issued.len() >= ISSUED_MAX {
            issued.clear();
        }
        issued.insert(subject, certificate.clone());
        Ok(certificate)
    }
}
