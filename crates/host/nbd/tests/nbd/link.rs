//! Clients over TCP. A pipe won't do where one hangs up, since it refuses the very first write to a closed end.

use std::io::{self, Read};
use std::os::unix::net::UnixStream;
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use kelpie_nbd::{Options, Tls};
use openssl::ssl::{Ssl, SslContext, SslMethod};
use tokio::io::{AsyncReadExt, AsyncWrite, AsyncWriteExt, DuplexStream, WriteHalf, copy_bidirectional};
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::task::{JoinHandle, LocalSet, spawn_local};
use tokio::time::{Sleep, sleep};
use tokio_openssl::SslStream;

use crate::Rig;
use crate::client::Client;

const KEY: [u8; 32] = [0x77; 32];

/// A program that another test is starting has a copy of every socket for a moment, which puts off their
/// closing. Made before a socket, this finds out when the last such copy has gone.
pub struct TellTale((UnixStream, UnixStream));

impl TellTale {
    pub fn new() -> Self {
        Self(UnixStream::pair().unwrap())
    }

    pub fn wait(self) {
        let (mut ear, voice) = self.0;
        drop(voice);
        assert_eq!(ear.read(&mut [0]).unwrap(), 0);
    }
}

/// Carries a client's bytes to and from its socket.
pub struct Link(JoinHandle<()>, TellTale);

impl Link {
    pub async fn close(self) {
        self.0.abort();
        self.0.await.unwrap_err();
        self.1.wait();
    }
}

pub fn on_the_real_clock<T>(options: Options, test: impl AsyncFnOnce(Rig) -> T) -> T {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    LocalSet::new().block_on(&runtime, async { test(Rig::new(options)).await })
}

/// Runs on the real clock, with one client.
pub fn over_tcp<T>(options: Options, test: impl AsyncFnOnce(Rig, Client, Link) -> T) -> T {
    let is_encrypted = options.tls.is_some();
    on_the_real_clock(options, async |rig| {
        let (client, link) = connect(&rig, is_encrypted, false).await;
        test(rig, client, link).await
    })
}

/// A client of `disk` that can queue any amount.
pub async fn connect(rig: &Rig, is_encrypted: bool, structured: bool) -> (Client, Link) {
    let tell_tale = TellTale::new();
    let mut socket = TcpStream::connect(rig.listen("127.0.0.1:0")).await.unwrap();
    socket.set_nodelay(true).unwrap();
    let (near, mut far) = tokio::io::duplex(64 << 20);
    let link = spawn_local(async move {
        let _ = if is_encrypted {
            let mut socket = start_tls(socket, &mut far).await;
            copy_bidirectional(&mut far, &mut socket).await
        } else {
            copy_bidirectional(&mut far, &mut socket).await
        };
    });
    let mut client = Client::greet(near).await;
    client.open("disk", structured).await;
    (client, Link(link, tell_tale))
}

/// Does so on the client's behalf, which sees only the greeting.
async fn start_tls(mut socket: TcpStream, client: &mut DuplexStream) -> SslStream<TcpStream> {
    let mut greeting = [0; 18];
    socket.read_exact(&mut greeting).await.unwrap();
    client.write_all(&greeting).await.unwrap();
    socket.write_u32(client.read_u32().await.unwrap()).await.unwrap();
    socket.write_all(b"IHAVEOPT\0\0\0\x05\0\0\0\0").await.unwrap();
    socket.read_exact(&mut [0; 20]).await.unwrap();
    let mut context = SslContext::builder(SslMethod::tls_client()).unwrap();
    context.set_psk_client_callback(|_, _, name, key| {
        name[..2].copy_from_slice(b"a\0");
        key[..KEY.len()].copy_from_slice(&KEY);
        Ok(KEY.len())
    });
    let mut socket = SslStream::new(Ssl::new(&context.build()).unwrap(), socket).unwrap();
    Pin::new(&mut socket).connect().await.unwrap();
    socket
}

pub fn tls() -> Tls {
    Tls::from_psk_keys(&format!("a:{}", KEY.map(|byte| format!("{byte:02x}")).concat())).unwrap()
}

pub async fn open_bare(stream: &mut (impl AsyncReadExt + AsyncWriteExt + Unpin)) {
    stream.write_all(b"\0\0\0\x03IHAVEOPT\0\0\0\x01\0\0\0\x04disk").await.unwrap();
    stream.read_exact(&mut [0; 18 + 10]).await.unwrap();
}

/// The server's end of a link whose acknowledgments take `delay`. On a pipe, a finished flush stands for them.
struct LateAcknowledgments {
    output: WriteHalf<DuplexStream>,
    delay: watch::Receiver<Duration>,
    acknowledged: Pin<Box<Sleep>>,
}

impl AsyncWrite for LateAcknowledgments {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let delay = *self.delay.borrow();
        self.acknowledged = Box::pin(sleep(delay));
        Pin::new(&mut self.output).poll_write(cx, bytes)
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        ready!(self.acknowledged.as_mut().poll(cx));
        Pin::new(&mut self.output).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.output).poll_shutdown(cx)
    }
}

/// A client, and the delay of its acknowledgments, which is zero at first.
pub async fn greet_on_a_late_link(rig: &Rig) -> (Client, watch::Sender<Duration>) {
    let (ours, theirs) = tokio::io::duplex(100_000);
    let ((input, output), delay) = (tokio::io::split(theirs), watch::Sender::default());
    let output = LateAcknowledgments {
        output,
        delay: delay.subscribe(),
        acknowledged: Box::pin(sleep(Duration::ZERO)),
    };
    let server = rig.server.clone();
    spawn_local(async move { server.serve_stream(tokio::io::join(input, output)).await });
    (Client::greet(ours).await, delay)
}
