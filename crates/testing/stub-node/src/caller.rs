//! Calls the API as `docs/api.md` says to, with another TLS library than the node's.

use std::io::{ErrorKind, Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use kelpie_client::Key;
use openssl::ssl::{HandshakeError, SslConnector, SslMethod, SslStream};
use openssl::x509::X509;
use openssl::x509::verify::X509VerifyFlags;

#[derive(Clone)]
pub struct Caller {
    address: String,
    tls: SslConnector,
    /// At first, an administrator's.
    pub token: String,
}

impl Caller {
    pub fn new(address: &str, secret: &[u8]) -> Self {
        let (key, mut tls) = (Key::new(secret), SslConnector::builder(SslMethod::tls_client()).unwrap());
        tls.cert_store_mut().add_cert(X509::from_pem(key.certificate().as_bytes()).unwrap()).unwrap();
        tls.verify_param_mut().set_flags(X509VerifyFlags::X509_STRICT).unwrap();
        Self { address: address.into(), tls: tls.build(), token: key.bearer() }
    }

    pub fn with_token(&self, token: &str) -> Self {
        Self { token: token.into(), ..self.clone() }
    }

    pub fn connect(&self) -> SslStream<TcpStream> {
        loop {
            let stream = TcpStream::connect(&self.address).unwrap();
            stream.set_nodelay(true).unwrap();
            stream.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
            match self.tls.connect(&stream.peer_addr().unwrap().ip().to_string(), stream) {
                // libFuzzer sends itself a signal every minute, and OpenSSL doesn't read again.
                Err(HandshakeError::Failure(it))
                    if it.error().io_error().is_some_and(|error| error.kind() == ErrorKind::Interrupted) => {}
                outcome => return outcome.unwrap(),
            }
        }
    }

    /// Gives the reply's status and body.
    pub fn call(&self, method: &str, target: &str, body: &str) -> (u16, String) {
        let (mut stream, mut reply, length) = (self.connect(), String::new(), body.len());
        let head = format!("{method} {target} HTTP/1.1\r\nAuthorization: Bearer {}", self.token);
        let request = format!("{head}\r\nConnection: close\r\nContent-Length: {length}\r\n\r\n{body}");
        stream.write_all(request.as_bytes()).unwrap();
        stream.read_to_string(&mut reply).expect(target);
        (reply[9..12].parse().unwrap(), reply.split_once("\r\n\r\n").unwrap().1.into())
    }
}
