//! The cluster's certificate authority. Its key is derived from the secret, so there is nothing to set up or renew.
//!
//! It is ECDSA on P-256, since browsers don't take the Ed25519 that peers use.
//!
//! A new secret makes a new authority. The old one then endorses it, and nodes show that certificate after their own, so
//! whoever trusts the old authority still trusts them.

use std::net::IpAddr;

use openssl::asn1::Asn1Time;
use openssl::bn::{BigNum, BigNumContext, MsbOption};
use openssl::ec::{EcGroup, EcKey, EcPoint, PointConversionForm};
use openssl::error::ErrorStack;
use openssl::hash::MessageDigest;
use openssl::nid::Nid;
use openssl::pkey::{HasPublic, PKey, Private};
use openssl::x509::extension::{
    AuthorityKeyIdentifier, BasicConstraints, ExtendedKeyUsage, KeyUsage, SubjectAlternativeName,
    SubjectKeyIdentifier,
};
use openssl::x509::{X509, X509Builder, X509Name};
use rustls::pki_types::{CertificateDer, PrivateKeyDer};

/// What our own client asks for, whatever the address. It always gets the cluster's certificate, and not the operator's.
pub const CLUSTER_NAME: &str = "cluster.kelpie.invalid";
/// RFC 5280's date for a certificate that never expires. So no host's clock can lock an operator out.
const NEVER: &str = "99991231235959Z";
const WELL_FORMED: &str = "OpenSSL can make keys and certificates on P-256";

type Outcome<T> = Result<T, ErrorStack>;
/// A compressed point.
pub type PublicKey = [u8; 33];

/// The name by which a client has reached a node.
#[derive(Clone, PartialEq, Eq, Hash)]
pub enum Subject {
    Name(String),
    Address(IpAddr),
}

pub struct Authority {
    key: PKey<Private>,
    pub certificate: X509,
    pub public_key: PublicKey,
}

impl Authority {
    pub fn new(seed: &[u8]) -> Self {
        let make = || {
            let (group, mut context) = (curve()?, BigNumContext::new()?);
            let (mut order, mut scalar) = (BigNum::new()?, BigNum::new()?);
            group.order(&mut order, &mut context)?;
            scalar.nnmod(&*BigNum::from_slice(seed)?, &order, &mut context)?;
            let mut point = EcPoint::new(&group)?;
            point.mul_generator2(&group, &scalar, &mut context)?;
            let public_key = point.to_bytes(&group, PointConversionForm::COMPRESSED, &mut context)?;
            let public_key = public_key.try_into().expect("a hash is no multiple of the curve's order");
            let key = PKey::from_ec_key(EcKey::from_private_components(&group, &scalar, &point)?)?;
            Outcome::Ok(Self { certificate: self_issue(&public_key, &key)?, key, public_key })
        };
        make().expect(WELL_FORMED)
    }

    pub fn endorse(&self, successor: &Self) -> Vec<u8> {
        let make = || {
            let mut builder = begin_authority(&self.public_key, &successor.public_key)?;
            let context = builder.x509v3_context(Some(&self.certificate), None);
            builder.append_extension(AuthorityKeyIdentifier::new().keyid(true).build(&context)?)?;
            builder.sign(&self.key, MessageDigest::sha256())?;
            builder.build().to_der()
        };
        make().expect(WELL_FORMED)
    }

    /// A certificate says only that its holder is a node of this cluster, so any subject may have one.
    pub fn issue(&self, subject: &Subject) -> Outcome<(CertificateDer<'static>, PrivateKeyDer<'static>)> {
        let (key, mut names) = (new_key()?, SubjectAlternativeName::new());
        match subject {
            Subject::Name(name) => names.dns(name),
            Subject::Address(address) => names.ip(&address.to_string()),
        };
        let mut builder = begin_certificate(&self.public_key, "Kelpie node", &key)?;
        let context = builder.x509v3_context(Some(&self.certificate), None);
        let extensions = [
            names.build(&context)?,
            AuthorityKeyIdentifier::new().keyid(true).build(&context)?,
            ExtendedKeyUsage::new().server_auth().build()?,
        ];
        extensions.into_iter().try_for_each(|extension| builder.append_extension(extension))?;
        builder.sign(&self.key, MessageDigest::sha256())?;
        Ok((builder.build().to_der()?.into(), PrivateKeyDer::Pkcs8(key.private_key_to_pkcs8()?.into())))
    }
}

/// What a client trusts, unless that is no key. Only an anchor's name and key count, so anybody may sign it.
pub(crate) fn trust_anchor(public_key: &PublicKey) -> Option<CertificateDer<'static>> {
    new_key().and_then(|signer| self_issue(public_key, &signer)?.to_der()).ok().map(Into::into)
}

/// Clients build a chain by names, so each authority in one needs its own.
fn name_of(authority: &PublicKey) -> String {
    format!("Kelpie cluster {}", hex::encode(&authority[1..9]))
}

fn curve() -> Outcome<EcGroup> {
    EcGroup::from_curve_name(Nid::X9_62_PRIME256V1)
}

fn new_key() -> Outcome<PKey<Private>> {
    PKey::from_ec_key(EcKey::generate(&*curve()?)?)
}

fn self_issue(authority: &PublicKey, signer: &PKey<Private>) -> Outcome<X509> {
    let mut builder = begin_authority(authority, authority)?;
    builder.sign(signer, MessageDigest::sha256())?;
    Ok(builder.build())
}

fn begin_authority(issuer: &PublicKey, subject: &PublicKey) -> Outcome<X509Builder> {
    let group = curve()?;
    let point = EcPoint::from_bytes(&group, subject, &mut *BigNumContext::new()?)?;
    let key = PKey::from_ec_key(EcKey::from_public_key(&group, &point)?)?;
    let mut builder = begin_certificate(issuer, &name_of(subject), &key)?;
    let extensions = [
        BasicConstraints::new().critical().ca().build()?,
        KeyUsage::new().critical().key_cert_sign().build()?,
        SubjectKeyIdentifier::new().build(&builder.x509v3_context(None, None))?,
    ];
    extensions.into_iter().try_for_each(|extension| builder.append_extension(extension))?;
    Ok(builder)
}

fn begin_certificate(issuer: &PublicKey, subject: &str, key: &PKey<impl HasPublic>) -> Outcome<X509Builder> {
    let name = |text: &str| {
        let mut name = X509Name::builder()?;
        name.append_entry_by_nid(Nid::COMMONNAME, text).map(|()| name.build())
    };
    let (mut builder, mut serial) = (X509::builder()?, BigNum::new()?);
    serial.rand(127, MsbOption::ONE, false)?;
    // X.509 counts its versions from zero.
    builder.set_version(2)?;
    builder.set_serial_number(&*serial.to_asn1_integer()?)?;
    builder.set_issuer_name(&*name(&name_of(issuer))?)?;
    builder.set_subject_name(&*name(subject)?)?;
    builder.set_not_before(&*Asn1Time::from_unix(0)?)?;
    builder.set_not_after(&*Asn1Time::from_str_x509(NEVER)?)?;
    builder.set_pubkey(key)?;
    Ok(builder)
}
