//! Knowing a node of one cluster, however often its secret has changed since the credential was made.

use std::sync::Arc;

use openssl::x509::{X509, X509VerifyResult};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::{DigitallySignedStruct, Error, RootCertStore, SignatureScheme};

/// Rustls follows only six certificates, and each change of the secret adds one. So this follows the endorsements, and
/// has rustls check the node's own certificate against the authorities that they lead to.
#[derive(Debug)]
pub(super) struct ClusterTrust {
    anchor: CertificateDer<'static>,
    signatures: Arc<WebPkiServerVerifier>,
}

impl ClusterTrust {
    pub fn new(anchor: CertificateDer<'static>) -> Self {
        Self { signatures: trusting(vec![anchor.clone()]), anchor }
    }
}

fn trusting(authorities: Vec<CertificateDer<'_>>) -> Arc<WebPkiServerVerifier> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(authorities);
    let builder = WebPkiServerVerifier::builder_with_provider(roots.into(), default_provider().into());
    builder.build().expect("the anchor is a root")
}

/// Only those who have an authority's secret have any key that it has signed, so no more need be asked.
fn has_signed(issuer: &[u8], subject: &X509) -> bool {
    let Ok(issuer) = X509::from_der(issuer) else { return false };
    issuer.issued(subject) == X509VerifyResult::OK
        && issuer.public_key().and_then(|key| subject.verify(&key)).unwrap_or(false)
}

impl ServerCertVerifier for ClusterTrust {
    fn verify_server_cert(
        &self,
        node: &CertificateDer<'_>,
        endorsements: &[CertificateDer<'_>],
        name: &ServerName<'_>,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        let mut trusted = vec![self.anchor.clone()];
        // A node shows the newest first.
        for endorsement in endorsements.iter().rev() {
            let is_trusted = |it: X509| trusted.iter().rev().any(|issuer| has_signed(issuer, &it));
            if X509::from_der(endorsement).is_ok_and(is_trusted) {
                trusted.push(endorsement.clone().into_owned());
            }
        }
        trusting(trusted).verify_server_cert(node, &[], name, ocsp, now)
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        node: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.signatures.verify_tls12_signature(message, node, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        node: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        self.signatures.verify_tls13_signature(message, node, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.signatures.supported_verify_schemes()
    }
}
