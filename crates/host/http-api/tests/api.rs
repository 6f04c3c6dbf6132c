//! A real client and server, sometimes with an attacker between them.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::time::Instant;

use kelpie_client::{Client, ClientError, Fault, Key, Reply, Request, Run};
use kelpie_http_api::Server;
use kelpie_node_api::{ClusterCommand, DiskCommand, Error, Health, Refusal};
use kelpie_stub_node::{Caller, Pretend};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const SECRET: &[u8] = b"correct horse battery staple";
const CREATE: DiskCommand = DiskCommand::Create { size: 1 << 20 };

fn start() -> (Pretend, Server, String) {
    Pretend::serve("127.0.0.1:0", SECRET)
}

fn client(address: &str) -> Client {
    Client::new(address, Key::new(SECRET))
}

fn send_plain(address: &str, path: &str) -> String {
    let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), String::new());
    let headers = format!("Host: store1:341\r\nAuthorization: Bearer {}", Key::new(SECRET).bearer());
    stream.write_all(format!("GET {path} HTTP/1.0\r\n{headers}\r\n\r\n").as_bytes()).unwrap();
    stream.read_to_string(&mut reply).unwrap();
    reply
}

/// Passes TLS records on for as long as `edit` says to.
fn pass_on(mut from: &TcpStream, mut to: &TcpStream, mut edit: impl FnMut(&mut Vec<u8>) -> bool) {
    let mut header = [0; 5];
    while from.read_exact(&mut header).is_ok() {
        let mut record = header.to_vec();
        from.take(u16::from_be_bytes([header[3], header[4]]).into()).read_to_end(&mut record).unwrap();
        assert!(!String::from_utf8_lossy(&record).contains("Bearer"));
        if !edit(&mut record) || to.write_all(&record).is_err() {
            break;
        }
    }
    let _ = to.shutdown(Shutdown::Write);
}

type Edit = fn(&mut Vec<u8>) -> bool;
const KEEP: Edit = |_| true;
const ALTER: Edit = |record| {
    record[50] ^= 1;
    true
};

/// Sends one command through a proxy that edits it and its reply. Gives its outcome, and how often it was carried out.
async fn intercept(edit_command: Edit, edit_reply: Edit) -> (Result<(), ClientError>, u64) {
    let (node, _server, address) = start();
    client(&address).change("a", CREATE).await.unwrap();
    let ticket = client(&address).ticket("a").await.unwrap();
    node.state().executed = 0;
    let (listener, watched) = (TcpListener::bind("127.0.0.1:0").unwrap(), node.clone());
    let client = client(&listener.local_addr().unwrap().to_string());
    std::thread::spawn(move || {
        let (near, far) = (listener.accept().unwrap().0, TcpStream::connect(address).unwrap());
        // The client's only other encrypted record ends the handshake, and is short.
        let is_command = |record: &[u8]| record[0] == 23 && record.len() > 200;
        std::thread::scope(|scope| {
            scope.spawn(|| pass_on(&near, &far, |record| !is_command(record) || edit_command(record)));
            pass_on(&far, &near, |record| watched.state().executed == 0 || edit_reply(record));
        });
    });
    let outcome = client.execute("a", DiskCommand::Resize { size: 2 << 20 }, ticket).await;
    (outcome, node.state().executed)
}

#[tokio::test]
async fn errors_say_whether_anything_may_have_changed() {
    let (node, _server, address) = start();
    let client = client(&address);
    node.state().failures = vec![Error::Unknown, Error::Unavailable];
    // The node changed nothing, but nor has it ended an earlier attempt.
    assert_eq!(
        client.change("a", CREATE).await,
        Err(kelpie_client::ClientError::Unsettled(Fault::Unavailable))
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
    let refusal = Err(ClientError::Stranger { address });
    assert_eq!(client.change("a", CREATE).await, refusal);
    let command = ClusterCommand::ScrubRate { rate: None };
    assert_eq!(client.administer(command).await, refusal);
    assert_eq!(node.state().executed, 0);
    assert_eq!(node.state().administered, []);
}

#[tokio::test]
async fn the_dashboards_key_can_look_and_do_nothing_else() {
    let (node, _server, address) = start();
    client(&address).change("a", CREATE).await.unwrap();
    let viewer = Caller::new(&address, SECRET).with_token(&client(&address).dashboard_key().await.unwrap());
    assert!(viewer.call("GET", "/v1/disks", "").1.contains(r#""name":"a""#));
    assert_eq!(viewer.call("GET", "/v1/status", "").0, 200);
    for path in ["disks/b/ticket", "disks/b/commands", "cluster/commands", "exports/a/transfer", "tokens"] {
        assert_eq!(viewer.call("POST", &format!("/v1/{path}"), "").0, 403);
    }
    let as_secret = Client::new(&address, Key::new(viewer.token.as_bytes()));
    assert_eq!(as_secret.change("b", CREATE).await, Err(ClientError::Stranger { address }));
    assert_eq!(node.state().executed, 1);
    assert_eq!(node.state().administered, []);

    // Or operators would go on typing the secret into the page.
    assert_eq!(viewer.with_token(str::from_utf8(SECRET).unwrap()).call("GET", "/v1/disks", "").0, 401);
}

/// Bug 41. Whoever takes a node's port is shown the key, but that node's process has ended by then.
#[tokio::test]
async fn a_dashboards_key_is_good_only_at_the_process_that_gave_it_and_while_its_token_lasts() {
    let [(_node, _server, address), (_other_node, _other_server, other)] = [start(), start()];
    let look = |at: &str, key: &str| Caller::new(at, SECRET).with_token(key).call("GET", "/v1/disks", "").0;
    let key = client(&address).dashboard_key().await.unwrap();
    assert_eq!([look(&address, &key), look(&other, &key)], [200, 401]);
    assert_eq!([&key[..16], &key[..key.len() - 2]].map(|part| look(&address, part)), [401; 2]);

    let wanted = serde_json::from_str(r#"{"name": "junior", "role": "administrator"}"#).unwrap();
    let token = client(&address).create_token(&wanted).await.unwrap().token;
    let junior = Client::new(&address, kelpie_client::Credential::from_token(&token).unwrap());
    let key = junior.dashboard_key().await.unwrap();
    assert_eq!(look(&address, &key), 200);
    assert_eq!(Caller::new(&address, SECRET).with_token(&key).call("GET", "/v1/tokens", "").0, 403);
    client(&address).revoke_token("junior").await.unwrap();
    assert_eq!(look(&address, &key), 401);
}

#[test]
fn without_tls_there_are_only_metrics_and_the_way_to_the_rest() {
    let (_node, _server, address) = start();
    assert!(send_plain(&address, "/metrics").contains("kelpie_joined 1"));
    assert!(send_plain(&address, "/").contains("location: https://store1:341/"));
    for path in ["/v1/nonce", "/v1/disks", "/app.js"] {
        let reply = send_plain(&address, path);
        assert!(reply.starts_with("HTTP/1.0 400") && reply.contains("use https://"), "{reply}");
    }
}

#[tokio::test]
async fn a_replayed_request_does_nothing_and_its_refusal_fools_nobody() {
    let repeat: Edit = |record| {
        record.extend_from_within(..);
        true
    };
    let (outcome, executed) = intercept(repeat, KEEP).await;
    assert!(executed <= 1 && outcome.map_or_else(|error| error.may_have_happened(), |()| executed == 1));
}

#[tokio::test]
async fn an_altered_request_does_nothing() {
    assert!(matches!(intercept(ALTER, KEEP).await, (Err(_), 0)));
}

#[tokio::test]
async fn a_forged_or_missing_reply_leaves_the_outcome_unknown() {
    for edit in [ALTER, |_| false] {
        assert!(matches!(intercept(KEEP, edit).await, (Err(ClientError::Lost { .. }), 1)));
    }
    assert!(matches!(intercept(|_| false, KEEP).await, (Err(ClientError::Lost { .. }), 0)));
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
    let caller = Caller::new(&address, SECRET);
    let time = |path: &str| {
        let (mut stream, began) = (caller.connect(), Instant::now());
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
    let _running = Server::start::<Pretend>(listener, &Key::new(SECRET), None, "n7").unwrap();
    assert!(!client.about().await.unwrap().joined);
    assert_eq!(client.status().await.unwrap().health, Health::Unavailable);
    assert_eq!(client.change("a", CREATE).await, Err(kelpie_client::ClientError::Unsettled(Fault::Joining)));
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

#[tokio::test]
async fn a_long_chain_of_endorsements_is_followed_only_if_it_is_whole() {
    let (_node, server, address) = start();
    let caller = Caller::new(&address, SECRET);
    let issued = caller.call("POST", "/v1/tokens", r#"{"name": "old", "role": "viewer"}"#).1;
    let token = serde_json::from_str::<kelpie_client::IssuedToken>(&issued).unwrap().token;
    let ask =
        async || Client::new(&address, kelpie_client::Credential::from_token(&token).unwrap()).about().await;

    let keys =
        Vec::from_iter([Key::new(SECRET)].into_iter().chain((0..92).map(|it| Key::new(&[b'k', it, b'k']))));
    let chain = Vec::from_iter(keys.windows(2).map(|pair| pair[0].endorse(&pair[1])));
    server.keys().replace(&keys[92], &[], 0, chain.clone());
    ask().await.unwrap();
    assert_eq!(caller.with_token(&token).call("GET", "/v1/node", "").0, 200);

    for index in [0, 40, 91] {
        let (mut short, mut altered) = (chain.clone(), chain.clone());
        short.remove(index);
        *altered[index].last_mut().unwrap() ^= 1;
        for broken in [short, altered] {
            server.keys().replace(&keys[92], &[], 0, broken);
            assert_eq!(ask().await.unwrap_err(), ClientError::Stranger { address: address.clone() });
        }
    }
}
