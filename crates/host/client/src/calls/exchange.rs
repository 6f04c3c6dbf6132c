//! One request and its reply. Here it is decided whether an outcome is known.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HOST, UPGRADE};
use hyper::http::response::Parts;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use rustls::ClientConfig;
use socket2::{SockRef, TcpKeepalive};
use tokio::io::BufReader;
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsConnector;

use super::trust::ClusterTrust;
use super::{Client, ClientError};
use crate::protocol::authority::{CLUSTER_NAME, trust_anchor};
use crate::protocol::fault::Failure;
use crate::protocol::transfer::{PROTOCOL, SOCKET_BUFFER_SIZE};
use crate::{Credential, Fault};

/// For a handshake or a ping, which a running node answers at once.
const GREETING_LIMIT: Duration = Duration::from_secs(8);
pub(super) const REPLY_LIMIT: Duration = Duration::from_secs(30);
/// A host that loses power closes nothing, and its next life answers greetings as if it were still at work.
/// Only a packet on the old connection finds that out.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(PROBE_PERIOD).with_interval(PROBE_PERIOD);
const PROBE_PERIOD: Duration = Duration::from_secs(5);
const REPLY_SIZE_MAX: usize = 256 << 20;

pub(super) struct Connection {
    sender: SendRequest<Full<Bytes>>,
    /// Of the login whose authority the node has shown.
    authorization: String,
}

/// It trusts its credential's own cluster and nothing else, so the credential is shown to no other.
pub(super) struct Login {
    tls: TlsConnector,
    authorization: String,
}

type Why = Box<dyn std::error::Error + Send + Sync>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Patience {
    Limited,
    /// For as long as the node answers other requests.
    WhileAlive,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Purpose {
    /// It changes nothing, so any failure is a definite no.
    Query,
    Change,
    /// It upgrades the connection to carry a disk's contents.
    Transfer,
}

pub(super) struct Call {
    pub method: Method,
    pub target: String,
    pub body: Bytes,
    pub patience: Patience,
    pub purpose: Purpose,
}

impl Call {
    pub fn new(method: Method, target: String) -> Self {
        Self { method, target, body: Bytes::new(), patience: Patience::Limited, purpose: Purpose::Query }
    }
}

/// A success that the server really sent.
pub(super) struct Answer {
    pub head: Parts,
    pub body: Bytes,
}

impl Client {
    pub(super) async fn exchange(&self, call: Call) -> Result<Answer, ClientError> {
        let mut connection = self.greet().await.map_err(|why| self.unreachable(why))?;
        let mut request = (Request::builder().method(call.method).uri(call.target))
            .header(AUTHORIZATION, &connection.authorization)
            .header(CONTENT_TYPE, "application/json");
        if call.purpose == Purpose::Transfer {
            request = request.header(CONNECTION, "upgrade").header(UPGRADE, PROTOCOL);
        }

        // From here on the server may have the request, and only its reply can say what it did.
        let changes = call.purpose == Purpose::Change;
        let reply = tokio::select! {
            biased;
            reply = self.send(&mut connection, request, call.body) => reply,
            why = self.give_up(call.patience) => Err(why),
        };
        let (head, body) = reply.map_err(|why| match changes {
            true => ClientError::Lost { why: format!("no answer from {} ({why})", self.address) },
            false => self.unreachable(why),
        })?;

        if head.status != StatusCode::SWITCHING_PROTOCOLS {
            self.keep(connection);
            if !head.status.is_success() {
                return Err(match fault_in(&head, &body) {
                    Fault::Unknown if !changes => Fault::Unavailable.into(),
                    fault => fault.into(),
                });
            }
        }
        Ok(Answer { head, body })
    }

    /// Gives a connection that has just worked, so that a node which has gone makes no outcome unknown.
    async fn greet(&self) -> Result<Connection, Why> {
        let greeting = async {
            let idle = self.idle.lock().expect("nothing panics under this lock").pop();
            if let Some(mut connection) = idle
                && self.send(&mut connection, Request::get("/v1/ping"), Bytes::new()).await.is_ok()
            {
                return Ok(connection);
            }
            let (last, earlier) = self.logins.split_last().expect("a client has a credential");
            for login in earlier {
                match login.connect(&self.address).await {
                    Err(why) if is_stranger(&why) => {}
                    outcome => return outcome,
                }
            }
            last.connect(&self.address).await
        };
        timeout(GREETING_LIMIT, greeting).await.map_err(|_| "timed out")?
    }

    async fn send(
        &self,
        connection: &mut Connection,
        request: hyper::http::request::Builder,
        body: Bytes,
    ) -> Result<(Parts, Bytes), Why> {
        let request = request.header(HOST, &self.address).body(Full::new(body))?;
        connection.sender.ready().await?;
        let (head, body) = connection.sender.send_request(request).await?.into_parts();
        Ok((head, Limited::new(body, REPLY_SIZE_MAX).collect().await?.to_bytes()))
    }

    async fn give_up(&self, patience: Patience) -> Why {
        loop {
            sleep(REPLY_LIMIT).await;
            if patience == Patience::Limited {
                return "timed out".into();
            }
            if let Err(why) = self.greet().await {
                return why;
            }
        }
    }

    /// Not one that was made with an older secret, which may be retired before the next call.
    fn keep(&self, connection: Connection) {
        if connection.authorization == self.logins[0].authorization {
            self.idle.lock().expect("nothing panics under this lock").push(connection);
        }
    }

    fn unreachable(&self, why: Why) -> ClientError {
        if is_stranger(&why) {
            return ClientError::Stranger { address: self.address.clone() };
        }
        ClientError::Unreachable { address: self.address.clone(), why: why.to_string() }
    }
}

impl Login {
    pub fn new(credential: &Credential) -> Self {
        let trust = ClusterTrust::new(trust_anchor(&credential.authority).expect("a credential has a key"));
        let config =
            ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into())
                .with_protocol_versions(&[&rustls::version::TLS13])
                .expect("the provider has TLS 1.3 suites");
        let tls = Arc::new(
            config.dangerous().with_custom_certificate_verifier(Arc::new(trust)).with_no_client_auth(),
        )
        .into();
        Self { tls, authorization: format!("Bearer {}", credential.bearer) }
    }

    async fn connect(&self, address: &str) -> Result<Connection, Why> {
        let stream = BufReader::with_capacity(SOCKET_BUFFER_SIZE, connect(address).await?);
        let stream = Box::pin(self.tls.connect(CLUSTER_NAME.try_into()?, stream)).await?;
        let (sender, driver) = http1::handshake(TokioIo::new(Box::new(stream))).await?;
        tokio::spawn(driver.with_upgrades());
        Ok(Connection { sender, authorization: self.authorization.clone() })
    }
}

fn is_stranger(why: &Why) -> bool {
    let cause = why.downcast_ref::<std::io::Error>().and_then(|error| error.get_ref()?.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

async fn connect(address: &str) -> std::io::Result<TcpStream> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&KEEPALIVE)?;
    Ok(stream)
}

/// What a reply that isn't a success says went wrong.
fn fault_in(head: &Parts, body: &[u8]) -> Fault {
    match serde_json::from_slice::<Failure>(body) {
        Ok(failure) => failure.error,
        Err(_) => Fault::Malformed { why: format!("{} {}", head.status, String::from_utf8_lossy(body)) },
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_connection_that_waits_is_probed() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = connect(&listener.local_addr().unwrap().to_string()).await.unwrap();
        let socket = SockRef::from(&stream);
        assert!(socket.keepalive().unwrap());
        assert_eq!(socket.tcp_keepalive_time().unwrap(), PROBE_PERIOD);
    }
}
