//! Calls over real sockets, between honest peers and against hostile or frozen ones.

use std::cell::{Cell, RefCell};
use std::net::SocketAddr;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use kelpie_env::{
    Address, Inbox, Lane, Local, MESSAGE_SIZE_MAX, Message, NetError, Network, Posted, ReplyTo,
    ReturnAddress, Rt, Service, Signal,
};
use kelpie_os::{BindError, Destination, Keyring, PeerListener, PeerNetwork, Secret, frame, run};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::client::TlsStream;

const MIB: usize = 1 << 20;
/// A request that starts with this byte is answered only once the gate is open.
const GATED: u8 = b'!';
/// One that starts with this is cancellable, and never answered.
const ENDLESS: u8 = b'?';
/// One that starts with this takes no task, and is answered as it is read.
const AT_ONCE: u8 = b'=';
/// Nor does one with this, which is answered when the test says so.
const HELD: u8 = b'#';
const OVERSIZED_REPLY: &str = "say too much";

#[derive(Default)]
struct State {
    seen: RefCell<Vec<Bytes>>,
    held: RefCell<Vec<ReplyTo>>,
    gate_open: Cell<bool>,
    cancelled: Cell<usize>,
    changed: Signal,
}

struct Echo(Rc<State>);

/// Counts a handler that is dropped.
struct Unfinished(Rc<State>);

impl Drop for Unfinished {
    fn drop(&mut self) {
        self.0.cancelled.update(|count| count + 1);
        self.0.changed.notify();
    }
}

impl Service for Echo {
    fn take(&self, request: &Bytes, reply_to: ReplyTo) -> Result<(), ReplyTo> {
        match request.first() {
            Some(&AT_ONCE) => reply_to.send(request.clone().into()),
            Some(&HELD) => self.0.held.borrow_mut().push(reply_to),
            _ => return Err(reply_to),
        }
        self.0.changed.notify();
        Ok(())
    }

    fn is_cancellable(&self, request: &[u8]) -> bool {
        request.first() == Some(&ENDLESS)
    }

    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        let state = self.0.clone();
        state.seen.borrow_mut().push(request.clone());
        state.changed.notify();
        let unfinished = self.is_cancellable(&request).then(|| Unfinished(state.clone()));
        Box::pin(async move {
            if let Some(_unfinished) = unfinished {
                return std::future::pending().await;
            }
            if request == OVERSIZED_REPLY {
                return vec![0; MESSAGE_SIZE_MAX + 1].into();
            }
            if request.first() == Some(&GATED) {
                state.changed.until(|| state.gate_open.get().then_some(())).await;
            }
            request.into()
        })
    }
}

struct Pair {
    rt: Rt,
    secret: Keyring,
    address: SocketAddr,
    state: Rc<State>,
    network: Rc<PeerNetwork>,
}

fn listen() -> PeerListener {
    PeerListener::bind(([127, 0, 0, 1], 0).into()).unwrap()
}

impl Pair {
    /// The server's kernel takes connections, but nothing answers until `serve`.
    fn frozen(rt: &Rt) -> (Self, PeerListener) {
        let (secret, listener) = (Keyring::generate(), listen());
        let network = PeerNetwork::new(rt.clone(), &secret);
        (
            Self { rt: rt.clone(), secret, address: listener.local_addr(), state: Rc::default(), network },
            listener,
        )
    }

    fn serve(&self, listener: PeerListener) {
        listener.serve(&self.secret, Destination::new(&self.rt, Rc::new(Echo(self.state.clone()))), None);
    }

    fn new(rt: &Rt) -> Self {
        let (pair, listener) = Self::frozen(rt);
        pair.serve(listener);
        pair
    }

    fn to(&self) -> Address {
        self.address.to_string().as_str().into()
    }

    fn call(&self, lane: Lane, request: impl Into<Message>) -> Local<'static, Result<Bytes, NetError>> {
        self.network.call(&self.to(), lane, request.into())
    }

    /// Makes enough calls on the lane to earn it a connection.
    async fn dedicate(&self, lane: Lane) {
        for _ in 0..2000 {
            self.call(lane, "").await.unwrap();
        }
        self.rt.sleep(Duration::from_millis(200)).await;
        self.state.seen.take();
    }

    /// How many the server has, as the kernel lists them.
    fn connections(&self) -> usize {
        let (table, port) = (std::fs::read_to_string("/proc/net/tcp").unwrap(), self.address.port());
        let local = format!("0100007F:{port:04X}");
        let rows = table.lines().map(|row| row.split_whitespace().collect::<Vec<_>>());
        let callers = rows.filter(|row| row[1] == local && row[3] == "01").map(|row| row[2].to_string());
        callers.collect::<std::collections::BTreeSet<_>>().len()
    }

    fn open_gate(&self) {
        self.state.gate_open.set(true);
        self.state.changed.notify();
    }

    async fn raw(
        &self,
        mut config: rustls::ClientConfig,
        protocol: &str,
    ) -> std::io::Result<TlsStream<TcpStream>> {
        config.alpn_protocols = vec![protocol.into()];
        let socket = TcpStream::connect(self.address).await?;
        tokio_rustls::TlsConnector::from(Arc::new(config)).connect(self.address.ip().into(), socket).await
    }

    async fn authenticated(&self) -> TlsStream<TcpStream> {
        self.raw(self.secret.tls_client(), "kelpie/11/guest").await.unwrap()
    }
}

/// Waits for the other end to hang up, and says how much it sent first.
async fn closed(mut stream: impl AsyncRead + Unpin) -> usize {
    let mut received = Vec::new();
    let _ = stream.read_to_end(&mut received).await;
    received.len()
}

#[test]
fn messages_of_every_size_come_back_on_every_lane() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let sizes = [0, 1, 4096, 16_372, 16_373, 256 << 10, MIB + 1, MESSAGE_SIZE_MAX];
        let requests = sizes.map(|size| (0..size).map(|index| (index % 251) as u8).collect::<Bytes>());
        let lanes = [Lane::Control, Lane::Guest, Lane::Bulk, Lane::Repair, Lane::Surge];
        let exchange = async |lane| {
            let replies = try_join_all(requests.clone().map(|request| pair.call(lane, request))).await;
            assert!(replies.unwrap() == requests);
        };
        join_all(lanes.map(&exchange)).await;
        assert_eq!(pair.connections(), 1);
        join_all(lanes.map(|lane| pair.dedicate(lane))).await;
        join_all(lanes.map(&exchange)).await;
        assert_eq!(pair.connections(), 1 + lanes.len());
        assert!(pair.network.bytes_sent() > 8 * sizes.iter().sum::<usize>() as u64);
    });
}

#[test]
fn a_saturated_thread_offloads_its_sending_and_keeps_the_order() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        pair.dedicate(Lane::GuestBulk).await;
        let _never_sleeping = rt.task(async {
            loop {
                kelpie_env::yield_now().await;
            }
        });
        let size = |index: usize| [100, 70 << 10, 2 * MIB + 1][index % 3];
        let request = |index| Bytes::from_iter((index..index + size(index)).map(|byte| (byte % 31) as u8));
        let requests = Vec::from_iter((0..30).map(request));
        let calls = requests.iter().map(|request| pair.call(Lane::GuestBulk, request.clone()));
        assert!(try_join_all(calls).await.unwrap() == requests);
        let mut threads = std::fs::read_dir("/proc/self/task").unwrap().flatten();
        let name = |thread: std::fs::DirEntry| std::fs::read_to_string(thread.path().join("comm"));
        assert!(threads.any(|thread| name(thread).is_ok_and(|name| name == "kelpie-offload\n")));
        assert!(*pair.state.seen.borrow() == requests);
    });
}

#[test]
fn a_connection_is_made_ahead_of_need_and_serves_both_threads() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let to = pair.to();
        rt.spawn(pair.network.clone().keep_connected(move || vec![to.clone()]));
        while pair.connections() == 0 {
            rt.sleep(Duration::from_millis(10)).await;
        }
        let (connect, to) = (pair.network.for_another_thread(), pair.to());
        let (done, reply) = tokio::sync::oneshot::channel();
        let (_alive, ended) = tokio::sync::oneshot::channel::<()>();
        std::thread::spawn(move || {
            run(async |rt| {
                let network = connect(rt);
                done.send(network.call(&to, Lane::Repair, "hi".into()).await).unwrap();
                let _ = ended.await;
            })
        });
        assert_eq!(reply.await.unwrap().unwrap(), "hi");
        assert_eq!(pair.call(Lane::Read, "ho").await.unwrap(), "ho");
        assert_eq!(pair.connections(), 1);
    });
}

#[test]
fn a_caller_that_ignores_its_credit_is_cut_off() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let mut greedy = pair.raw(pair.secret.tls_client(), "kelpie/11/shared").await.unwrap();
        let [a, b, c, _] = ((frame::HEADER_SIZE + MIB) as u32).to_le_bytes();
        let segment =
            [&[a, b, c, Lane::Repair as u8][..], &frame::header(1, MIB as u32), &vec![GATED; MIB]].concat();
        let mut sent = 0;
        while greedy.write_all(&segment).await.is_ok() {
            sent += 1;
            assert!(sent < 100, "the server keeps whatever it is sent");
        }
        assert_eq!(pair.state.seen.borrow().len(), 16);
    });
}

#[test]
fn a_slow_request_is_overtaken() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let mut slow = pair.call(Lane::Guest, "!slow");
        assert_eq!(pair.call(Lane::Guest, "quick").await.unwrap(), "quick");
        assert_eq!((&mut slow).now_or_never(), None);
        pair.open_gate();
        assert_eq!(slow.await.unwrap(), "!slow");
    });
}

#[test]
fn a_turn_of_messages_shares_one_tls_record() {
    run(async |rt| {
        let pair = Rc::new(Pair::new(&rt));
        pair.dedicate(Lane::Guest).await;
        let before = pair.network.bytes_sent();
        let tasks =
            (0..100).map(|_| pair.clone()).map(|pair| async move { pair.call(Lane::Guest, "").await });
        for reply in join_all(tasks.map(tokio::task::spawn_local)).await {
            reply.unwrap().unwrap();
        }
        const RECORD_OVERHEAD: usize = 22;
        assert_eq!(pair.network.bytes_sent() - before, (100 * frame::HEADER_SIZE + RECORD_OVERHEAD) as u64);
    });
}

#[test]
fn host_names_are_looked_up() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let named = format!("localhost:{}", pair.address.port());
        assert_eq!(pair.network.call(&named.as_str().into(), Lane::Guest, "hi".into()).await.unwrap(), "hi");
        let nonsense = pair.network.call(&"no port".into(), Lane::Guest, "hi".into());
        assert_eq!(nonsense.await, Err(NetError::Unreachable));
    });
}

#[test]
fn a_taken_port_is_named() {
    let first = listen();
    let second = PeerListener::bind(first.local_addr());
    assert!(matches!(second, Err(BindError::InUse(address)) if address == first.local_addr()));
}

#[test]
fn calls_fail_while_a_peer_is_gone_and_work_when_it_returns() {
    // An address of its own, so that no other test is given the port in between.
    let listener = PeerListener::bind(([127, 0, 0, 77], 0).into()).unwrap();
    run(async |rt| {
        let pair = Pair { address: listener.local_addr(), ..Pair::frozen(&rt).0 };
        let secret = pair.secret.clone();
        let doomed = std::thread::spawn(move || {
            run(async |rt| {
                let state = Rc::<State>::default();
                listener.serve(&secret, Destination::new(&rt, Rc::new(Echo(state.clone()))), None);
                state.changed.until(|| state.seen.borrow().first().map(drop)).await;
            })
        });
        assert_eq!(pair.call(Lane::Guest, "!last words").await, Err(NetError::Unreachable));
        doomed.join().unwrap();
        assert_eq!(pair.call(Lane::Guest, "refused").await, Err(NetError::Unreachable));
        pair.serve(PeerListener::bind(pair.address).unwrap());
        while pair.call(Lane::Guest, "again").await.is_err() {}
        assert_eq!(*pair.state.seen.borrow(), ["again"]);
    });
}

#[test]
fn a_server_with_another_secret_is_rejected() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let stranger = PeerNetwork::new(rt, &Keyring::generate());
        assert_eq!(stranger.call(&pair.to(), Lane::Control, "hi".into()).await, Err(NetError::Rejected));
        assert!(pair.state.seen.borrow().is_empty());
    });
}

#[test]
fn a_client_that_trusts_the_server_still_needs_the_secret() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let other = Keyring::generate().tls_client();
        let mut config = pair.secret.tls_client();
        config.client_auth_cert_resolver = other.client_auth_cert_resolver;
        let mut stream = pair.raw(config, "kelpie/11/guest").await.unwrap();
        let _ = stream.write_all(&frame::header(1, 0)).await;
        assert_eq!(closed(stream).await, 0);
        assert!(pair.state.seen.borrow().is_empty());
    });
}

#[test]
fn any_common_secret_will_do_and_a_retired_one_ends_its_connections() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let (old, new) = (pair.secret.secrets().remove(0), Secret::generate());
        let both = Keyring::new(&old);
        both.replace(&[old.clone(), new.clone()]);
        let [early, late] =
            [Keyring::new(&new), Keyring::new(&old)].map(|it| PeerNetwork::new(rt.clone(), &it));
        let call = async |network: &PeerNetwork| network.call(&pair.to(), Lane::Control, "hi".into()).await;
        call(&PeerNetwork::new(rt.clone(), &both)).await.unwrap();
        pair.secret.replace(&both.secrets());
        call(&early).await.unwrap();
        call(&late).await.unwrap();

        pair.secret.replace(std::slice::from_ref(&new));
        call(&late).await.unwrap_err();
        call(&early).await.unwrap();
        call(&PeerNetwork::new(rt.clone(), &both)).await.unwrap();
        assert_eq!(call(&PeerNetwork::new(rt.clone(), &Keyring::new(&old))).await, Err(NetError::Rejected));
    });
}

#[test]
fn another_wire_version_is_rejected() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        assert!(pair.raw(pair.secret.tls_client(), "kelpie/1/guest").await.is_err());

        let newer = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let mut config = pair.secret.tls_server();
        config.alpn_protocols = vec!["kelpie/1/guest".into()];
        let to = newer.local_addr().unwrap().to_string();
        let call = pair.network.call(&to.as_str().into(), Lane::Guest, "hi".into());
        let acceptor = tokio_rustls::TlsAcceptor::from(Arc::new(config));
        assert!(acceptor.accept(newer.accept().await.unwrap().0).await.is_err());
        assert_eq!(call.await, Err(NetError::WrongProtocol));
    });
}

#[test]
fn garbage_and_oversized_frames_end_only_their_own_connection() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let bystander = pair.call(Lane::Guest, "!waiting");

        let mut stranger = TcpStream::connect(pair.address).await.unwrap();
        stranger.write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();
        closed(stranger).await;

        let mut oversized = pair.authenticated().await;
        oversized.write_all(&frame::header(1, MESSAGE_SIZE_MAX as u32 + 1)).await.unwrap();
        assert_eq!(closed(oversized).await, 0);

        let mut forged = pair.authenticated().await;
        forged.get_mut().0.write_all(&[&[23, 3, 3, 0, 29][..], &[0; 29]].concat()).await.unwrap();
        assert_eq!(closed(forged).await, 0);

        pair.open_gate();
        assert_eq!(bystander.await.unwrap(), "!waiting");
        assert_eq!(*pair.state.seen.borrow(), ["!waiting"]);
    });
}

#[test]
fn silent_strangers_are_dropped_and_keep_nobody_out() {
    kelpie_os::raise_file_limit();
    run(async |rt| {
        let pair = Pair::new(&rt);
        let mut strangers = Vec::new();
        for _ in 0..600 {
            let mut stranger = TcpStream::connect(pair.address).await.unwrap();
            stranger.write_all(&[22, 3]).await.unwrap();
            strangers.push(stranger);
        }
        assert_eq!(pair.call(Lane::Control, "hi").await.unwrap(), "hi");
        assert_eq!(join_all(strangers.into_iter().map(closed)).await, [0; 600]);
    });
}

#[test]
fn a_frozen_peer_has_a_bounded_queue_and_never_sees_abandoned_requests() {
    run(async |rt| {
        let (pair, listener) = Pair::frozen(&rt);
        let request = Bytes::from(vec![0; MIB]);
        let queued: Vec<_> = (0..16).map(|_| pair.call(Lane::Bulk, request.clone())).collect();
        assert_eq!(pair.call(Lane::Bulk, "one more").await, Err(NetError::Congested));
        drop(queued);
        let kept = pair.call(Lane::Bulk, "kept");
        pair.serve(listener);
        assert_eq!(kept.await.unwrap(), "kept");
        assert_eq!(*pair.state.seen.borrow(), ["kept"]);
    });
}

#[test]
fn a_full_lane_stops_reading_without_blocking_control_or_being_cut() {
    fill_a_lane(true);
}

#[test]
fn a_full_lane_of_a_shared_connection_blocks_no_other() {
    fill_a_lane(false);
}

fn fill_a_lane(is_dedicated: bool) {
    run(async |rt| {
        let pair = Pair::new(&rt);
        if is_dedicated {
            pair.dedicate(Lane::Repair).await;
        }
        let request = Bytes::from(vec![GATED; MIB]);
        let taken = || pair.state.seen.borrow().len();
        let mut calls = Vec::new();
        for count in 1..=16 {
            calls.push(pair.call(Lane::Repair, request.clone()));
            pair.state.changed.until(|| (taken() == count).then_some(())).await;
        }
        calls.extend((0..8).map(|_| pair.call(Lane::Repair, request.clone())));
        // Longer than a dead path is given.
        rt.sleep(Duration::from_secs(4)).await;
        assert_eq!(taken(), 16);
        assert_eq!(pair.call(Lane::Control, "hi").await.unwrap(), "hi");
        pair.open_gate();
        assert!(try_join_all(calls).await.unwrap() == vec![request; 24]);
    });
}

#[test]
fn a_caller_that_never_reads_is_cut_off() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let mut frozen = pair.authenticated().await;
        let message = [&frame::header(1, MIB as u32)[..], &vec![0; MIB]].concat();
        while frozen.write_all(&message).await.is_ok() {
            assert!(pair.state.seen.borrow().len() < 100, "unsent replies pile up without limit");
        }
        assert_eq!(pair.call(Lane::Guest, "hi").await.unwrap(), "hi");
    });
}

#[test]
fn half_sent_requests_share_bounded_room_and_keep_nobody_out() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        // More than the kernel buffers, so a write ends only if the server has read it or hung up.
        let most = [&frame::header(1, MESSAGE_SIZE_MAX as u32)[..], &vec![0; MESSAGE_SIZE_MAX - 1]].concat();
        let hoard = async |_| {
            let mut stream = pair.authenticated().await;
            let _ = stream.write_all(&most).await;
            stream
        };
        let hoarders = join_all((0..10).map(hoard)).await;
        assert_eq!(pair.call(Lane::Guest, vec![1; MIB]).await.unwrap().len(), MIB);
        let still_open = hoarders.into_iter().map(|stream| closed(stream).now_or_never().is_none());
        assert!(still_open.filter(|&open| open).count() <= 4);
    });
}

#[test]
fn an_oversized_request_or_reply_fails_its_own_call_only() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let bystander = pair.call(Lane::Repair, "!waiting");
        assert_eq!(pair.call(Lane::Repair, vec![0; MESSAGE_SIZE_MAX + 1]).await, Err(NetError::TooLarge));
        assert_eq!(pair.call(Lane::Repair, OVERSIZED_REPLY).await, Err(NetError::TooLarge));
        pair.open_gate();
        assert_eq!(bystander.await.unwrap(), "!waiting");
    });
}

#[test]
fn dropped_calls_are_cancelled_and_free_their_places() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let state = &pair.state;
        // Far more than a connection, or a whole lane, may have running.
        for round in 1..=20 {
            let calls: Vec<_> = (0..1000).map(|_| pair.call(Lane::Control, "?")).collect();
            state.changed.until(|| (state.seen.borrow().len() == 1000 * round).then_some(())).await;
            assert_eq!(state.cancelled.get(), 1000 * (round - 1));
            drop(calls);
            state.changed.until(|| (state.cancelled.get() == 1000 * round).then_some(())).await;
        }
        assert_eq!(pair.call(Lane::Control, "hi").await.unwrap(), "hi");
    });
}

#[test]
fn a_closed_connection_cancels_its_calls() {
    run(async |rt| {
        let pair = Pair::new(&rt);
        let state = &pair.state;
        let mut stream = pair.authenticated().await;
        stream.write_all(&[&frame::header(1, 1)[..], &[ENDLESS]].concat()).await.unwrap();
        state.changed.until(|| state.seen.borrow().first().map(drop)).await;
        assert_eq!(state.cancelled.get(), 0);
        drop(stream);
        state.changed.until(|| (state.cancelled.get() == 1).then_some(())).await;
    });
}

/// Posts calls, and keeps their outcomes by ticket.
struct Poster {
    pair: Pair,
    posted: RefCell<Vec<Posted>>,
    outcomes: RefCell<Vec<(u64, Result<Bytes, NetError>)>>,
    /// So many more outcomes each have it post another call.
    follow_ups: Cell<usize>,
}

impl Poster {
    fn new(pair: Pair) -> Rc<Self> {
        Rc::new(Self {
            pair,
            posted: RefCell::default(),
            outcomes: RefCell::default(),
            follow_ups: Cell::new(0),
        })
    }

    fn post(self: &Rc<Self>, request: impl Into<Message>) {
        let Pair { rt, network, .. } = &self.pair;
        let back = ReturnAddress { inbox: self.clone(), ticket: self.posted.borrow().len() as u64 };
        let posted = network.post(rt, &self.pair.to(), Lane::Guest, request.into(), back);
        self.posted.borrow_mut().push(posted);
    }

    async fn outcomes(&self, count: usize) -> Vec<(u64, Result<Bytes, NetError>)> {
        self.pair.state.changed.until(|| (self.outcomes.borrow().len() >= count).then_some(())).await;
        self.outcomes.take()
    }
}

impl Inbox for Poster {
    fn deliver(self: Rc<Self>, ticket: u64, outcome: Result<Bytes, NetError>) {
        self.outcomes.borrow_mut().push((ticket, outcome));
        self.pair.state.changed.notify();
        if let Some(left) = self.follow_ups.get().checked_sub(1) {
            self.follow_ups.set(left);
            self.post("=next");
        }
    }
}

#[test]
fn an_inbox_may_post_again_and_a_shared_connection_serves_until_there_is_a_dedicated_one() {
    run(async |rt| {
        let poster = Poster::new(Pair::new(&rt));
        poster.follow_ups.set(2999);
        poster.post("=next");
        assert!(poster.outcomes(3000).await.into_iter().eq((0..3000).map(|it| (it, Ok("=next".into())))));
        let posted = poster.posted.take();
        assert!(matches!(posted[..], [Posted::Awaited(_), .., Posted::Queued(..)]));
    });
}

#[test]
fn requests_without_tasks_fill_their_lane_like_any_others() {
    run(async |rt| {
        let poster = Poster::new(Pair::new(&rt));
        let state = &poster.pair.state;
        poster.pair.dedicate(Lane::Guest).await;
        (0..24).for_each(|_| poster.post(vec![HELD; MIB]));
        for _ in 0..3 {
            state.changed.until(|| (state.held.borrow().len() >= 8).then_some(())).await;
            rt.sleep(Duration::from_millis(50)).await;
            assert_eq!((state.held.borrow().len(), poster.outcomes.borrow().len()), (8, 0));
            state.held.take().into_iter().for_each(|reply_to| reply_to.send("done".into()));
            assert!(poster.outcomes(8).await.iter().all(|(_, outcome)| *outcome == Ok("done".into())));
        }
    });
}

#[test]
fn a_posted_call_is_withdrawn_when_dropped_and_fails_with_its_connection() {
    run(async |rt| {
        let poster = Poster::new(Pair::new(&rt));
        let state = &poster.pair.state;
        poster.pair.dedicate(Lane::Guest).await;
        poster.post("#unanswered");
        poster.post("#withdrawn");
        drop(poster.posted.borrow_mut().pop());
        poster.post(vec![0; MESSAGE_SIZE_MAX + 1]);
        assert_eq!(poster.outcomes(1).await, [(1, Err(NetError::TooLarge))]);
        poster.post("=last");
        assert_eq!(poster.outcomes(1).await, [(2, Ok("=last".into()))]);
        assert_eq!(state.held.borrow().len(), 1);
        poster.pair.secret.replace(&[Secret::generate()]);
        assert_eq!(poster.outcomes(1).await, [(0, Err(NetError::Unreachable))]);
    });
}
