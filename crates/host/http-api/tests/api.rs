//! A real client and server, sometimes with an attacker between them.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use kelpie_http_api::{Client, ClientError, Fault, Key, Reply, Request, Run, Server};
use kelpie_node_api::{ClusterCommand, DiskCommand, Error, Health, Refusal};
use kelpie_stub_node::Pretend;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const SECRET: &[u8] = b"correct horse battery staple";
const CREATE: DiskCommand = DiskCommand::Create { size: 1 << 20 };

fn start() -> (Pretend, Server, String) {
    Pretend::serve("127.0.0.1:0", SECRET)
}

fn client(address: &str) -> Client {
    Client::new(address, Key::new(SECRET))
}

/// Reads one request or reply.
fn message(stream: &mut TcpStream) -> Option<String> {
    let mut text = String::new();
    while !text.ends_with("\r\n\r\n") {
        let mut byte = [0];
        stream.read_exact(&mut byte).ok()?;
        text.push(byte[0].into());
    }
    let length = text.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    stream.take(length.unwrap_or(0)).read_to_string(&mut text).ok()?;
    Some(text)
}

fn send(address: &str, request: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    stream.write_all(request.as_bytes()).unwrap();
    message(&mut stream).unwrap()
}

/// A proxy that passes everything on but commands. `attack` gets those, and makes up the reply.
fn intercept(server: &str, attack: impl Fn(&str, &str) -> Option<String> + Send + 'static) -> Client {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = client(&listener.local_addr().unwrap().to_string());
    let server = server.to_owned();
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept().unwrap();
        while let Some(request) = message(&mut stream) {
            assert!(!request.contains("horse"));
            let command = request.contains("/commands ") || request.contains("/commands?");
            let reply = if command { attack(&server, &request) } else { Some(send(&server, &request)) };
            let Some(reply) = reply else { return };
            stream.write_all(reply.as_bytes()).unwrap();
        }
    });
    client
}

#[tokio::test]
async fn errors_say_whether_anything_may_have_changed() {
    let (node, _server, address) = start();
    let client = client(&address);
    node.state().failures = vec![Error::Unknown, Error::Unavailable];
    // The node changed nothing, but nor has it ended an earlier attempt.
    assert_eq!(
        client.change("a", CREATE).await,
        Err(kelpie_http_api::ClientError::Unsettled(Fault::Unavailable))
    );
    assert!(client.change("a", CREATE).await.unwrap_err().may_have_happened());
    node.state().failures = vec![Refusal::Superseded.into(); 3];
    assert_eq!(client.change("a", CREATE).await, Ok(()));
    assert_eq!(client.change("a", CREATE).await, Err(Refusal::NameTaken.into()));
    assert!(matches!(client.disk("a/../b").await.unwrap_err().refusal(), Some(Refusal::BadName { .. })));
}

#[tokio::test]
async fn a_wrong_secret_is_a_definite_no() {
    let (node, _server, address) = start();
    let client = Client::new(&address, Key::new(b"wrong"));
    assert_eq!(client.change("a", CREATE).await, Err(Fault::Unauthorized.into()));
    let command = ClusterCommand::ScrubRate { rate: None };
    assert_eq!(client.administer(command).await, Err(Fault::Unauthorized.into()));
    assert_eq!(node.state().executed, 0);
    assert_eq!(node.state().administered, []);
}

#[tokio::test]
async fn the_dashboards_key_can_look_and_do_nothing_else() {
    let (node, _server, address) = start();
    client(&address).change("a", CREATE).await.unwrap();
    let text = Key::new(SECRET).dashboard_key();
    let viewer = Client::new(&address, Key::for_dashboard(&text));
    assert_eq!(viewer.disks().await.unwrap().len(), 1);
    viewer.status().await.unwrap();

    for thief in [viewer, Client::new(&address, Key::new(text.as_bytes()))] {
        assert_eq!(thief.change("b", CREATE).await, Err(Fault::Unauthorized.into()));
        let command = ClusterCommand::ScrubRate { rate: None };
        assert!(thief.administer(command).await.is_err());
        assert_eq!(thief.open("a").await.err(), Some(Fault::Unauthorized.into()));
    }
    assert_eq!(node.state().executed, 1);
    assert_eq!(node.state().administered, []);

    // Or operators would go on typing the secret into the page.
    let with_secret = Client::new(&address, Key::for_dashboard(str::from_utf8(SECRET).unwrap()));
    assert_eq!(with_secret.disks().await.err(), Some(Fault::Unauthorized.into()));
}

#[test]
fn every_described_path_needs_a_signature_unless_it_says_otherwise() {
    let (_node, _server, address) = start();
    let description: serde_json::Value = serde_json::from_str(&kelpie_http_api::openapi()).unwrap();
    let mut open = Vec::new();
    for (path, item) in description["paths"].as_object().unwrap() {
        for (method, operation) in item.as_object().unwrap() {
            let target = path.replace(['{', '}'], "");
            let reply = send(&address, &format!("{} {target} HTTP/1.1\r\n\r\n", method.to_uppercase()));
            let status = if operation.get("security").is_some() { "200" } else { "401" };
            assert!(reply.starts_with(&format!("HTTP/1.1 {status}")), "{path}: {reply}");
            open.extend((status == "200").then_some(path.as_str()));
        }
    }
    assert_eq!(open, ["/metrics", "/v1/nonce"]);
}

#[tokio::test]
async fn a_replayed_request_does_nothing_and_its_refusal_fools_nobody() {
    let (node, _server, address) = start();
    let replayed = Arc::new(Mutex::new(String::new()));
    let seen = replayed.clone();
    let client = intercept(&address, move |server, request| {
        send(server, request);
        *seen.lock().unwrap() = send(server, request);
        Some(seen.lock().unwrap().clone())
    });
    let outcome = client.administer(ClusterCommand::ScrubRate { rate: None }).await;
    assert!(outcome.unwrap_err().may_have_happened());
    assert!(replayed.lock().unwrap().starts_with("HTTP/1.1 401"));
    assert_eq!(node.state().administered.len(), 1);
}

#[tokio::test]
async fn an_altered_request_does_nothing() {
    for (from, to) in [("1048576", "2097152"), ("/disks/a/", "/disks/b/")] {
        let (node, _server, address) = start();
        let client =
            intercept(&address, move |server, request| Some(send(server, &request.replace(from, to))));
        assert!(client.change("a", CREATE).await.is_err());
        assert_eq!(node.state().executed, 0);
    }
}

#[tokio::test]
async fn a_forged_or_missing_reply_leaves_the_outcome_unknown() {
    let (node, _server, address) = start();
    node.state().failures = vec![Error::Unavailable];
    let forged = intercept(&address, |server, request| Some(send(server, request).replacen("503", "200", 1)));
    assert!(matches!(forged.change("a", CREATE).await, Err(ClientError::Lost { .. })));
    let cut = intercept(&address, |_, _| None);
    assert!(matches!(cut.change("a", CREATE).await, Err(ClientError::Lost { .. })));
}

#[tokio::test]
async fn idle_strangers_cannot_lock_the_operator_out() {
    // Both ends of each connection are in this process, which makes more than the usual 1,024 open files.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).unwrap();
    let (_node, _server, address) = start();
    let strangers: Vec<_> = (0..520).map(|_| TcpStream::connect(&address).unwrap()).collect();
    assert!(client(&address).disks().await.is_ok());
    assert_eq!((&strangers[0]).read(&mut [0]).unwrap_or(0), 0);
}

/// A stranger can pipeline these on hundreds of connections, and the operator's request waits behind them all.
#[test]
fn the_description_costs_no_more_to_ask_for_than_a_file() {
    let (_node, _server, address) = start();
    let time = |path: &str| {
        let (mut stream, began) = (TcpStream::connect(&address).unwrap(), Instant::now());
        let requests = format!("HEAD {path} HTTP/1.1\r\n\r\n").repeat(99);
        write!(stream, "{requests}HEAD {path} HTTP/1.1\r\nConnection: close\r\n\r\n").unwrap();
        let mut replies = String::new();
        stream.read_to_string(&mut replies).unwrap();
        assert_eq!(replies.matches("HTTP/1.1 200").count(), 100);
        began.elapsed()
    };
    // The quickest of many rounds leaves out whatever else the machine is doing.
    let rounds = (0..30).map(|_| (time("/openapi.json"), time("/style.css")));
    let (description, file) = rounds.reduce(|one, other| (one.0.min(other.0), one.1.min(other.1))).unwrap();
    assert!(description < 10 * file, "{description:?} against {file:?}");
}

#[tokio::test]
async fn a_node_that_has_not_joined_says_so() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let client = client(&listener.local_addr().unwrap().to_string());
    let _running = Server::start::<Pretend>(listener, Key::new(SECRET), "n7").unwrap();
    assert!(!client.about().await.unwrap().joined);
    assert_eq!(client.status().await.unwrap().health, Health::Unavailable);
    assert_eq!(
        client.change("a", CREATE).await,
        Err(kelpie_http_api::ClientError::Unsettled(Fault::Joining))
    );
}

#[tokio::test]
async fn a_session_moves_data_and_has_left_the_disk_when_it_closes() {
    let (node, _server, address) = start();
    let client = client(&address);
    assert_eq!(client.open("a").await.err(), Some(Refusal::NoSuchDisk.into()));
    client.change("a", CREATE).await.unwrap();
    let mut session = client.open("a").await.unwrap();
    let run = Run { offset: 1024, data: vec![7; 2048].into() };
    session.call(Request::Write { runs: vec![run] }).await.unwrap();
    session.call(Request::Zero { offset: 2048, length: 1024 }).await.unwrap();
    let extents = session.call(Request::Extents { offset: 1024, length: 4096 }).await;
    assert_eq!(extents, Ok(Reply::Extents { data: Vec::from_iter(Some(1024..2048)), end: 2048 }));
    let read = session.call(Request::Read { offset: 1536, length: 1024 }).await;
    assert_eq!(read, Ok(Reply::Data(Run { offset: 1536, data: [[7; 512], [0; 512]].concat().into() })));
    assert!(session.call(Request::Read { offset: 1 << 20, length: 512 }).await.is_err());
    assert_eq!(node.state().disks["a"].clients, 1);
    session.close().await;
    assert_eq!(node.state().disks["a"].clients, 0);
}
