//! Any bytes to the API's port, and any request under a good signature. A stranger must change nothing.
//!
//! An input that starts with `+` is signed: a line of method and target, and then the body.

#![no_main]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use kelpie_http_api::Server;
use kelpie_stub_node::Pretend;
use kelpie_fuzz as _;
use ring::{digest, hmac};

const SECRET: &[u8] = b"sixteen letters!";

static NODE: LazyLock<(Pretend, Server, String)> = LazyLock::new(|| Pretend::serve("127.0.0.1:0", SECRET));

/// A `whole` request asks the server to close. Any other may be unfinished, so we close our side.
fn exchange(request: &[u8], whole: bool) -> Vec<u8> {
    let mut stream = TcpStream::connect(&NODE.2).unwrap();
    // Otherwise closed connections would soon hold every port.
    socket2::SockRef::from(&stream).set_linger(Some(Duration::ZERO)).unwrap();
    // The server may hang up at any point.
    let _ = stream.write_all(request);
    if !whole {
        let _ = stream.shutdown(Shutdown::Write);
    }
    let mut reply = Vec::new();
    let _ = stream.read_to_end(&mut reply);
    reply
}

/// Follows `docs/api.md`.
fn sign(method: &str, target: &str, body: &[u8]) -> Vec<u8> {
    let mac = |key: &[u8], text: &[u8]| hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, key), text);
    let reply = String::from_utf8(exchange(b"GET /v1/nonce HTTP/1.0\r\n\r\n", true)).unwrap();
    let (nonce, digest) = (reply.lines().last().unwrap(), hex::encode(digest::digest(&digest::SHA256, body)));
    let text = format!("request\n{method}\n{target}\n{nonce}\n00\n{digest}");
    let signature = hex::encode(mac(mac(SECRET, b"kelpie api v1").as_ref(), text.as_bytes()));
    let head = format!(
        "{method} {target} HTTP/1.0\r\nauthorization: Kelpie {nonce}.00.{digest}.{signature}\r\n\
         content-type: application/json\r\ncontent-length: {}\r\n\r\n",
        body.len()
    );
    [head.as_bytes(), body].concat()
}

fn changes() -> u64 {
    let state = NODE.0.state();
    state.executed + state.administered.len() as u64
}

libfuzzer_sys::fuzz_target!(
    init: assert!(exchange(&sign("GET", "/v1/node", b""), true).starts_with(b"HTTP/1.0 200")),
    |input: &[u8]| {
        let Some(input) = input.strip_prefix(b"+") else {
            let before = changes();
            let reply = exchange(input, false);
            assert!(!String::from_utf8_lossy(&reply).contains("\r\nkelpie-signature:"));
            return assert_eq!(changes(), before);
        };
        let (line, body) = input.split_at(input.iter().take_while(|&&byte| byte != b'\n').count());
        let Some((method, target)) = str::from_utf8(line).ok().and_then(|line| line.split_once(' ')) else {
            return;
        };
        exchange(&sign(method, target, body), true);
        let mut state = NODE.0.state();
        state.administered.clear();
        if state.disks.len() > 8 {
            state.disks.clear();
        }
    }
);
