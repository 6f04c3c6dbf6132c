//! The server's side of a transfer: one volume, open for as long as one connection lasts.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use axum::Extension;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::http::header::{CONNECTION, UPGRADE};
use axum::response::IntoResponse;
use futures::StreamExt;
use futures::future::try_join_all;
use hyper_util::rt::TokioIo;
use kelpie_front::{Exports, IoError, Volume};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::guard::Guard;
use super::link::in_time;
use super::routes::Node;
use crate::Fault;
use crate::fault::Failure;
use crate::signing::Credential;
use crate::transfer::{self, CHUNK_SIZE, Outcome, PROTOCOL, Receiver, Reply, Request, Run, Sender, Stream};

pub(super) const SESSIONS_MAX: usize = 32;
/// Requests that run at once in one session. Each may hold a chunk.
const WINDOW: usize = 4;
/// A client that vanished keeps its disk for this long.
const IDLE_LIMIT: Duration = Duration::from_secs(120);
const EXTENTS_MAX: usize = 16 << 10;

/// Opens `NAME` or `NAME@SNAP` as a client would, and upgrades the connection to carry its contents.
#[utoipa::path(post, path = "/v1/exports/{export}/transfer", params(("export" = String, Path)),
    responses((status = 101, description = "Frames follow"), (status = "default", body = Failure)))]
pub(super) async fn open<N: Exports>(
    State(link): Node<N>,
    Path(export): Path<String>,
    Extension(guard): Extension<Arc<Guard>>,
    Extension(credential): Extension<Credential>,
    request: axum::extract::Request,
) -> Result<impl IntoResponse, Fault> {
    if request.headers().get(UPGRADE).is_none_or(|protocol| protocol != PROTOCOL) {
        return Err(Fault::Malformed { why: format!("it must upgrade to {PROTOCOL}") });
    }
    let permit = link.sessions.clone().try_acquire_owned().map_err(|_| Fault::Busy)?;
    let (requests, incoming) = mpsc::channel(1);
    let (awaited, outcomes) = mpsc::channel(WINDOW);
    let (open, closed) = oneshot::channel::<()>();
    let opened = link.start(|node, opened: oneshot::Sender<_>| async move {
        let _open = open;
        match node.open(&export).await {
            Ok(volume) => {
                let _ = opened.send(Ok(()));
                run(volume, incoming).await;
            }
            Err(error) => drop(opened.send(Err(error))),
        }
    })?;
    in_time(opened).await.ok_or(Fault::Busy)??;

    tokio::spawn(async move {
        let _permit = permit;
        let Ok(Ok(stream)) = timeout(IDLE_LIMIT, hyper::upgrade::on(request)).await else { return };
        let key = |sender| guard.key.transfer_key(&credential, sender);
        let (mut sender, mut receiver) = transfer::split(TokioIo::new(stream), key("server"), key("client"));
        let _ = tokio::try_join!(
            take_requests(&mut receiver, requests, awaited),
            give_outcomes(outcomes, &mut sender)
        );
        // The connection outlasts the volume, so its end tells the client that the disk is free.
        in_time(closed).await;
    });
    Ok((StatusCode::SWITCHING_PROTOCOLS, [(CONNECTION, "upgrade"), (UPGRADE, PROTOCOL)]))
}

async fn take_requests(
    from: &mut Receiver<Stream>,
    node: mpsc::Sender<(Request, oneshot::Sender<Outcome>)>,
    awaited: mpsc::Sender<oneshot::Receiver<Outcome>>,
) -> io::Result<()> {
    while let Ok(room) = awaited.reserve().await {
        let request = timeout(IDLE_LIMIT, from.receive()).await??;
        let (answer, answered) = oneshot::channel();
        node.send((request, answer)).await.map_err(|_| io::ErrorKind::BrokenPipe)?;
        room.send(answered);
    }
    Ok(())
}

async fn give_outcomes(
    mut awaited: mpsc::Receiver<oneshot::Receiver<Outcome>>,
    to: &mut Sender<Stream>,
) -> io::Result<()> {
    while let Some(answered) = awaited.recv().await {
        timeout(IDLE_LIMIT, to.send(&answered.await.map_err(io::Error::other)?)).await??;
    }
    Ok(())
}

/// Runs on the node's thread, and never waits for the client in the middle of a request.
async fn run(volume: impl Volume, mut requests: mpsc::Receiver<(Request, oneshot::Sender<Outcome>)>) {
    let volume = &volume;
    futures::stream::poll_fn(|context| requests.poll_recv(context))
        .for_each_concurrent(None, |(request, answer)| async move {
            let _ = answer.send(perform(volume, request).await.map_err(|error| error.to_string()));
        })
        .await;
}

async fn perform(volume: &impl Volume, request: Request) -> Result<Reply, IoError> {
    match request {
        Request::Size => return Ok(Reply::Size(volume.info().size)),
        Request::Read { length, .. } if length as usize > CHUNK_SIZE => return Err(IoError::OutOfRange),
        Request::Read { offset, length } => {
            let data = volume.read(offset, length as usize).await?.concat().into();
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
            try_join_all(runs.into_iter().map(|run| volume.write(run.offset, run.data, false))).await?;
        }
        Request::Zero { offset, length } => volume.zero(offset, length, false).await?,
        Request::Flush => volume.flush().await?,
    }
    Ok(Reply::Done)
}
