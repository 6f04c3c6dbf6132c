//! One signed request and its checked reply. Here it is decided whether an outcome is known.

use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1::{self, SendRequest};
use hyper::header::{AUTHORIZATION, CONNECTION, CONTENT_TYPE, HOST, UPGRADE};
use hyper::http::response::Parts;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::TokioIo;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};

use super::{Client, ClientError};
use crate::Fault;
use crate::fault::Failure;
use crate::signing::{Credential, REPLY_HEADER, is_hex};
use crate::transfer::PROTOCOL;

/// For connecting and getting a nonce, which a running node gives at once.
const GREETING_LIMIT: Duration = Duration::from_secs(8);
pub(super) const REPLY_LIMIT: Duration = Duration::from_secs(30);
/// A host that loses power closes nothing, and its next life answers greetings as if it were still at work.
/// Only a packet on the old connection finds that out.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(PROBE_PERIOD).with_interval(PROBE_PERIOD);
const PROBE_PERIOD: Duration = Duration::from_secs(5);
const REPLY_SIZE_MAX: usize = 256 << 20;

pub(super) type Connection = SendRequest<Full<Bytes>>;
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
    pub credential: Credential,
    pub head: Parts,
    pub body: Bytes,
}

impl Client {
    pub(super) async fn exchange(&self, call: Call) -> Result<Answer, ClientError> {
        let (mut connection, nonce) = self.greet().await.map_err(|why| self.unreachable(why))?;
        let credential = self.key.sign_request(&nonce, call.method.as_str(), &call.target, &call.body);
        let mut request = (Request::builder().method(call.method).uri(call.target))
            .header(AUTHORIZATION, credential.to_string())
            .header(CONTENT_TYPE, "application/json");
        if call.purpose == Purpose::Transfer {
            request = request.header(CONNECTION, "upgrade").header(UPGRADE, PROTOCOL);
        }

        // From here on the server may have the request, and only its signature can say what it did.
        let changes = call.purpose == Purpose::Change;
        let unproven = |why: String, otherwise| if changes { ClientError::Lost { why } } else { otherwise };
        let reply = tokio::select! {
            biased;
            reply = self.send(&mut connection, request, call.body) => reply,
            why = self.give_up(call.patience) => Err(why),
        };
        let (head, body) = reply.map_err(|why| {
            unproven(format!("no answer from {} ({why})", self.address), self.unreachable(why))
        })?;
        let claim = head.headers.get(REPLY_HEADER).and_then(|claim| claim.to_str().ok());
        if !claim.is_some_and(|claim| self.key.signed_reply(&credential, head.status.as_u16(), &body, claim))
        {
            let otherwise = match head.status {
                StatusCode::UNAUTHORIZED => Fault::Unauthorized.into(),
                _ => ClientError::Forged { address: self.address.clone() },
            };
            return Err(unproven(format!("the reply from {} is not signed", self.address), otherwise));
        }

        if head.status != StatusCode::SWITCHING_PROTOCOLS {
            self.keep(connection);
            if !head.status.is_success() {
                return Err(match fault_in(&head, &body) {
                    Fault::Unknown if !changes => Fault::Unavailable.into(),
                    fault => fault.into(),
                });
            }
        }
        Ok(Answer { credential, head, body })
    }

    /// Fetching the nonce also shows that the connection works, before anything that matters is sent.
    async fn greet(&self) -> Result<(Connection, String), Why> {
        let greeting = async {
            let idle = self.idle.lock().expect("nothing panics under this lock").pop();
            if let Some(connection) = idle
                && let Ok(greeted) = self.fetch_nonce(connection).await
            {
                return Ok(greeted);
            }
            let stream = connect(&self.address).await?;
            let (connection, driver) = http1::handshake(TokioIo::new(stream)).await?;
            tokio::spawn(driver.with_upgrades());
            self.fetch_nonce(connection).await
        };
        timeout(GREETING_LIMIT, greeting).await.map_err(|_| "timed out")?
    }

    async fn fetch_nonce(&self, mut connection: Connection) -> Result<(Connection, String), Why> {
        let (_, body) = self.send(&mut connection, Request::get("/v1/nonce"), Bytes::new()).await?;
        let nonce = str::from_utf8(&body).ok().filter(|nonce| is_hex(nonce));
        Ok((connection, nonce.ok_or("something else listens there")?.to_owned()))
    }

    async fn send(
        &self,
        connection: &mut Connection,
        request: hyper::http::request::Builder,
        body: Bytes,
    ) -> Result<(Parts, Bytes), Why> {
        let request = request.header(HOST, &self.address).body(Full::new(body))?;
        connection.ready().await?;
        let (head, body) = connection.send_request(request).await?.into_parts();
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

    fn keep(&self, connection: Connection) {
        self.idle.lock().expect("nothing panics under this lock").push(connection);
    }

    fn unreachable(&self, why: Why) -> ClientError {
        ClientError::Unreachable { address: self.address.clone(), why: why.to_string() }
    }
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
