//! Any bytes to the API's port, and any request with a good token. A stranger must change nothing.
//!
//! An input that starts with `+` has the token: a line of method and target, and then the body.

#![no_main]

use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::sync::LazyLock;
use std::time::Duration;

use kelpie_fuzz as _;
use kelpie_http_api::Server;
use kelpie_stub_node::{Caller, Pretend};

const SECRET: &[u8] = b"sixteen letters!";

static NODE: LazyLock<(Pretend, Server, String)> = LazyLock::new(|| Pretend::serve("127.0.0.1:0", SECRET));
static CALLER: LazyLock<Caller> = LazyLock::new(|| Caller::new(&NODE.2, SECRET));

/// A `whole` request asks the server to close. Any other may be unfinished, so we close our side.
fn exchange(mut stream: impl Read + Write, socket: &TcpStream, request: &[u8], whole: bool) -> Vec<u8> {
    // Otherwise closed connections would soon hold every port.
    socket2::SockRef::from(socket).set_linger(Some(Duration::ZERO)).unwrap();
    // The server may hang up at any point.
    let _ = stream.write_all(request);
    if !whole {
        let _ = socket.shutdown(Shutdown::Write);
    }
    let mut reply = Vec::new();
    let _ = stream.read_to_end(&mut reply);
    reply
}

fn over_tls(request: &[u8], whole: bool) -> Vec<u8> {
    let stream = CALLER.connect();
    let socket = stream.get_ref().try_clone().unwrap();
    exchange(stream, &socket, request, whole)
}

fn with_token(method: &str, target: &str, body: &[u8]) -> Vec<u8> {
    let (token, length) = (&CALLER.token, body.len());
    let head = format!(
        "{method} {target} HTTP/1.0\r\nauthorization: Bearer {token}\r\ncontent-length: {length}\r\n\r\n"
    );
    over_tls(&[head.as_bytes(), body].concat(), true)
}

fn changes() -> u64 {
    let state = NODE.0.state();
    state.executed + (state.administered.len() + state.tokens.len()) as u64
}

libfuzzer_sys::fuzz_target!(
    init: assert!(with_token("GET", "/v1/node", b"").starts_with(b"HTTP/1.0 200")),
    |input: &[u8]| {
        let Some(input) = input.strip_prefix(b"+") else {
            let before = changes();
            let plain = TcpStream::connect(&NODE.2).unwrap();
            exchange(&plain, &plain, input, false);
            over_tls(input, false);
            return assert_eq!(changes(), before);
        };
        let (line, body) = input.split_at(input.iter().take_while(|&&byte| byte != b'\n').count());
        let Some((method, target)) = str::from_utf8(line).ok().and_then(|line| line.split_once(' ')) else {
            return;
        };
        with_token(method, target, body);
        let mut state = NODE.0.state();
        state.administered.clear();
        state.tokens.clear();
        if state.disks.len() > 8 {
            state.disks.clear();
        }
    }
);
