//! The server's side of a transfer: one volume, open for as long as one connection lasts.

use std::cell::Cell;
use std::convert::Infallible;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::IntoResponse;
use futures::{StreamExt, TryStreamExt};
use hyper_util::rt::TokioIo;
use kelpie_client::Fault;
use kelpie_client::protocol::fault::Failure;
use kelpie_client::protocol::transfer::{
    self, CHUNK_SIZE, Outcome, PROTOCOL, Receiver, Reply, Request, Run, Sender,
};
use kelpie_node_api::{Control, IoError, SECTOR_SIZE, Volume};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::{mpsc, oneshot, watch};
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::link::in_time;
use super::pace::Pace;
use super::rejection::Rejection;
use super::routes::Node;

pub(super) const SESSIONS_MAX: usize = 32;
/// Requests that run at once in one session. Each may hold a chunk.
const WINDOW: usize = 4;
/// Requests without data that are read before they can run. The client sends no more, so its leaving is seen at once.
const READ_AHEAD: usize = 16;
/// A client that vanished keeps its disk for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(120);
/// How often a waiting client is told that the disk's limits are at work.
const LIMITS_LOOK_EVERY: Duration = Duration::from_secs(2);
const EXTENTS_MAX: usize = 16 << 10;
/// An empty run takes two bytes of a frame, and kilobytes while it is being written. So runs are counted too.
const RUNS_MAX: usize = CHUNK_SIZE / SECTOR_SIZE as usize;
const RUNS_AT_ONCE: usize = 64;

/// A request, unless it was too large to keep.
type Admitted = Result<Request, IoError>;
type Job = (Admitted, oneshot::Sender<Outcome>);

/// Opens `NAME` or `NAME@SNAP` as a new URL would, and upgrades the connection to carry its contents.
#[utoipa::path(post, path = "/v1/exports/{export}/transfer", params(("export" = String, Path)),
    responses((status = 101, description = "Frames follow"), (status = "default", body = Failure)))]
pub(super) async fn open<N: Control>(
    State(link): Node<N>,
    Path(export): Path<String>,
    Extension(caller): Extension<Caller>,
    request: axum::extract::Request,
) -> Result<impl IntoResponse, Rejection> {
    if request.headers().get(UPGRADE).is_none_or(|protocol| protocol != PROTOCOL) {
        return Err(Fault::Malformed { why: format!("it must upgrade to {PROTOCOL}") }.into());
    }
    let permit = link.sessions.take(caller.token.tenant()).ok_or(Fault::Busy)?;
    let grantee = caller.grantee();
    let (requests, incoming) = mpsc::channel(1);
    let (throttling, throttled) = watch::channel(());
    let (open, mut closed) = oneshot::channel::<()>();
    let (pace, shared_pace) = (link.pace.clone(), link.pace.clone());
    let opened = link.start(|node, opened: oneshot::Sender<_>| async move {
        let _open = open;
        let volume = match grantee {
            Some(grantee) => node.open_for(&export, grantee).await,
            None => node.open_by_name(&export).await,
        };
        match volume {
            Ok(volume) => {
                let _ = opened.send(Ok(()));
                let withdrawal = volume.withdrawal();
                tokio::select! {
                    biased;
                    () = withdrawal => {}
                    never = pace.follow(|| node.has_writing_guests()) => match never {},
                    () = volume.on_own_thread(|volume| run(volume, incoming, throttling, shared_pace)) => {}
                }
            }
            Err(error) => drop(opened.send(Err(error))),
        }
    })?;
    in_time(opened).await.ok_or(Fault::Busy)??;

    tokio::spawn(async move {
        let _permit = permit;
        let Ok(Ok(stream)) = timeout(IDLE_LIMIT, hyper::upgrade::on(request)).await else { return };
        let mut connection = transfer::split(TokioIo::new(stream));
        tokio::select! {
            biased;
            _ = &mut closed => return,
            () = caller.until_ended() => {}
            () = relay(&mut connection, requests, throttled) => {}
        }
        // The connection outlasts the volume, so its end tells the client that the disk is free.
        in_time(closed).await;
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)]))
}

/// Carries requests to the node and outcomes back, until the connection ends.
async fn relay<S: AsyncRead + AsyncWrite>(
    (sender, receiver): &mut (Sender<S>, Receiver<S>),
    node: mpsc::Sender<Job>,
    throttled: watch::Receiver<()>,
) {
    let (awaited, outcomes) = mpsc::channel(WINDOW);
    let (ahead, requests) = mpsc::channel(READ_AHEAD);
    let _ = tokio::try_join!(
        read_ahead(receiver, ahead),
        take_requests(requests, node, awaited, throttled.clone()),
        give_outcomes(outcomes, sender, throttled)
    );
}

async fn read_ahead(from: &mut Receiver<impl AsyncRead>, ahead: mpsc::Sender<Admitted>) -> io::Result<()> {
    loop {
        let request = match from.receive().await? {
            Request::Write { runs } if runs.len() > RUNS_MAX => Err(IoError::OutOfRange),
            request => Ok(request),
        };
        let holds_chunk = matches!(request, Ok(Request::Write { .. }));
        ahead.send(request).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        if holds_chunk {
            // Until it has been taken, so that only one is in memory.
            drop(ahead.reserve_many(READ_AHEAD).await);
        }
    }
}

async fn take_requests(
    mut from: mpsc::Receiver<Admitted>,
    node: mpsc::Sender<Job>,
    awaited: mpsc::Sender<oneshot::Receiver<Outcome>>,
    mut throttled: watch::Receiver<()>,
) -> io::Result<()> {
    while let Ok(room) = awaited.reserve().await {
        // A client that is waiting for the disk's limits isn't idle.
        let idle = async { while let Ok(Ok(())) = timeout(IDLE_LIMIT, throttled.changed()).await {} };
        let request = tokio::select! {
            biased;
            request = from.recv() => request.ok_or(io::ErrorKind::BrokenPipe)?,
            () = idle => return Err(io::ErrorKind::TimedOut.into()),
        };
        let (answer, answered) = oneshot::channel();
        node.send((request, answer)).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        room.send(answered);
    }
    Ok(())
}

async fn give_outcomes(
    mut awaited: mpsc::Receiver<oneshot::Receiver<Outcome>>,
    to: &mut Sender<impl AsyncWrite>,
    mut throttled: watch::Receiver<()>,
) -> io::Result<()> {
    while let Some(mut answered) = awaited.recv().await {
        let outcome = loop {
            tokio::select! {
                biased;
                outcome = &mut answered => break outcome.map_err(io::Error::other)?,
                Ok(()) = throttled.changed() => {}
            }
            timeout(IDLE_LIMIT, to.send(&Outcome::Ok(Reply::Throttled))).await??;
        };
        timeout(IDLE_LIMIT, to.send(&outcome)).await??;
    }
    Ok(())
}

/// Runs on the disk's thread, and never waits for the client in the middle of a request.
///
/// No request is begun once one has failed. The client has given up by then, and each that it had sent ahead
/// could keep the disk in use for as long again. For the same reason, those under way are dropped when it leaves.
async fn run(
    volume: impl Volume,
    mut requests: mpsc::Receiver<Job>,
    throttled: watch::Sender<()>,
    pace: Arc<Pace>,
) {
    let (volume, throttled, pace, failure) = (&volume, &throttled, &*pace, &Cell::new(None));
    futures::stream::poll_fn(|context| requests.poll_recv(context))
        .for_each_concurrent(None, |(request, mut answer)| async move {
            let outcome = match failure.get().map_or(request, Err) {
                Err(error) => Err(error),
                Ok(request) => tokio::select! {
                    biased;
                    () = answer.closed() => return,
                    outcome = perform(volume, request, pace) => outcome,
                    never = report_throttling(volume, throttled) => match never {},
                },
            };
            failure.update(|first| first.or(outcome.as_ref().err().copied()));
            let _ = answer.send(outcome.map_err(|error| error.to_string()));
        })
        .await;
}

async fn report_throttling(volume: &impl Volume, throttled: &watch::Sender<()>) -> Infallible {
    loop {
        sleep(LIMITS_LOOK_EVERY).await;
        if volume.is_throttled() {
            throttled.send_replace(());
        }
    }
}

async fn perform(volume: &impl Volume, request: Request, pace: &Pace) -> Result<Reply, IoError> {
    match request {
        Request::Size => return Ok(Reply::Size(volume.info().size)),
        Request::Read { length, .. } if length as usize > CHUNK_SIZE => return Err(IoError::OutOfRange),
        Request::Read { offset, length } => {
            let (mut parts, mut done) = (Vec::new(), 0);
            while done < length as usize {
                let at = offset.checked_add(done as u64).ok_or(IoError::OutOfRange)?;
                let read = async |size| volume.read(at, size).await.map(|parts| (size, parts));
                let (size, more) = pace.read(length as usize - done, read).await?;
                parts.extend(more);
                done += size;
            }
            let data = parts.concat().into();
            return Ok(Reply::Data(Run { offset, data }));
        }
        Request::Extents { offset, length } => {
            let (mut data, mut end) = (Vec::new(), offset);
            for extent in volume.extents(offset, length).await?.into_iter().take(EXTENTS_MAX) {
                data.extend((!extent.hole).then_some(end..end + extent.length));
                end += extent.length;
            }
            return Ok(Reply::Extents { data, end });
        }
        Request::Write { runs } => {
            let writes = futures::stream::iter(runs).map(|run| volume.write(run.offset, run.data));
            writes.buffer_unordered(RUNS_AT_ONCE).try_collect::<()>().await?;
        }
        Request::Zero { offset, length } => volume.zero(offset, length).await?,
        Request::Flush => volume.flush().await?,
    }
    Ok(Reply::Done)
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::{Exports, PATIENCE};
    use kelpie_ramdisk::{RamDisk, RamDisks};
    use tokio::io::DuplexStream;
    use tokio::time::Instant;

    use super::*;
    use kelpie_client::protocol::receive;

    const READ: Request = Request::Read { offset: 0, length: 512 };

    /// Says how long the disk was in use.
    async fn transfer(
        client: impl AsyncFnOnce(&RamDisk, Sender<DuplexStream>, Receiver<DuplexStream>),
    ) -> Duration {
        let (disks, began) = (RamDisks::default(), Instant::now());
        let disk = disks.add("disk", 1 << 20);
        let (near, far) = tokio::io::duplex(1 << 20);
        let (sender, receiver) = transfer::split(near);
        let ((requests, incoming), (throttling, throttled)) = (mpsc::channel(1), watch::channel(()));
        let node = async {
            run(disks.open("disk").await.unwrap(), incoming, throttling, Arc::default()).await;
            began.elapsed()
        };
        let server = async { relay(&mut transfer::split(far), requests, throttled).await };
        tokio::join!(biased; client(&disk, sender, receiver), server, node).2
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_that_has_failed_leaves_the_disk_without_trying_what_was_sent_ahead() {
        let in_use = transfer(async |disk, mut sender, mut receiver| {
            disk.begin_outage();
            for _ in 0..16 {
                let runs = vec![Run { offset: 0, data: vec![1; 512].into() }];
                sender.send(&Request::Write { runs }).await.unwrap();
            }
            sender.close().await.unwrap();
            assert!(receive(&mut receiver).await.is_err());
            while let Ok(outcome) = receiver.receive::<Outcome>().await {
                assert!(outcome.is_err());
            }
        });
        assert_eq!(in_use.await.as_secs(), PATIENCE.as_secs());
    }

    #[tokio::test(start_paused = true)]
    async fn a_transfer_waits_for_the_disks_limits_however_long_they_take() {
        transfer(async |disk, mut sender, mut receiver| {
            disk.claim_throttled();
            disk.hold(0..1);
            sender.send(&READ).await.unwrap();
            let release = async {
                sleep(3 * IDLE_LIMIT).await;
                disk.hold(0..0);
            };
            let (reply, ()) = tokio::join!(receive(&mut receiver), release);
            assert!(matches!(reply, Ok(Reply::Data(_))), "{reply:?}");
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_interrupted_export_leaves_the_disk_without_waiting_for_its_limits() {
        let in_use = transfer(async |disk, mut sender, _receiver| {
            disk.claim_throttled();
            disk.hold(0..1);
            for _ in 0..17 {
                sender.send(&READ).await.unwrap();
            }
            sleep(Duration::from_secs(3)).await;
            sender.close().await.unwrap();
            sleep(IDLE_LIMIT).await;
            disk.hold(0..0);
        });
        assert_eq!(in_use.await.as_secs(), 3);
    }

    #[tokio::test(start_paused = true)]
    async fn a_client_still_gives_up_on_a_node_that_is_stuck_without_limits() {
        transfer(async |disk, mut sender, mut receiver| {
            disk.hold(0..1);
            sender.send(&READ).await.unwrap();
            assert!(timeout(2 * PATIENCE, receive(&mut receiver)).await.unwrap().is_err());
            disk.hold(0..0);
        })
        .await;
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_client_loses_a_disk_that_is_throttled_for_others() {
        let in_use = transfer(async |disk, _sender, _receiver| {
            disk.claim_throttled();
            sleep(3 * IDLE_LIMIT).await;
        });
        assert_eq!(in_use.await.as_secs(), IDLE_LIMIT.as_secs());
    }
}
