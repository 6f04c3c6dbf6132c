//! The client's side of a transfer.

use hyper::{Method, Response};
use hyper_util::rt::TokioIo;
use kelpie_node_api::check_export_name;
use tokio::io::AsyncRead;
use tokio::sync::mpsc;
use tokio::time::timeout;

use super::exchange::{Call, Purpose, REPLY_LIMIT};
use super::{Client, ClientError};
use crate::protocol::transfer::{self, Outcome, Receiver, Reply, Request, Sender, Stream};

/// Requests that are sent ahead of their replies.
const PIPELINE_DEPTH: usize = 16;

/// An open disk or snapshot. It counts as a client of the disk until it is closed or dropped.
/// After an error it is good only for closing.
pub struct Session {
    sender: Sender<Stream>,
    receiver: Receiver<Stream>,
}

impl Client {
    /// `export` is `NAME` or `NAME@SNAP`.
    pub async fn open(&self, export: &str) -> Result<Session, ClientError> {
        check_export_name(export)?;
        let call = Call::new(Method::POST, format!("/v1/exports/{export}/transfer"));
        let answer = self.exchange(Call { purpose: Purpose::Transfer, ..call }).await?;
        let stream = hyper::upgrade::on(Response::from_parts(answer.head, ())).await.map_err(failed)?;
        let (sender, receiver) = transfer::split(TokioIo::new(stream));
        Ok(Session { sender, receiver })
    }
}

impl Session {
    pub async fn call(&mut self, request: Request) -> Result<Reply, ClientError> {
        self.sender.send(&request).await.map_err(failed)?;
        receive(&mut self.receiver).await
    }

    /// Sends `requests` without waiting for replies, and hands those to `each` in order.
    pub async fn pipeline<E: From<ClientError>>(
        &mut self,
        requests: impl Iterator<Item = Result<Request, E>>,
        mut each: impl FnMut(Reply) -> Result<(), E>,
    ) -> Result<(), E> {
        let Self { sender, receiver } = self;
        let (sent, mut owed) = mpsc::channel(PIPELINE_DEPTH);
        let sending = async move {
            for request in requests {
                let request = request?;
                sent.send(()).await.map_err(failed)?;
                sender.send(&request).await.map_err(failed)?;
            }
            Ok::<(), E>(())
        };
        let receiving = async {
            while owed.recv().await.is_some() {
                each(receive(receiver).await?)?;
            }
            Ok(())
        };
        tokio::try_join!(receiving, sending).map(drop)
    }

    /// Waits until the node has let go of the disk. It saves nothing: that takes a flush.
    pub async fn close(mut self) {
        let closing = async {
            let _ = self.sender.close().await;
            while self.receiver.receive::<Outcome>().await.is_ok() {}
        };
        let _ = timeout(REPLY_LIMIT, closing).await;
    }
}

/// The next reply of a transfer, however long the node says that it is throttled.
pub async fn receive(receiver: &mut Receiver<impl AsyncRead>) -> Result<Reply, ClientError> {
    loop {
        let outcome = timeout(REPLY_LIMIT, receiver.receive::<Outcome>()).await;
        let outcome = outcome.map_err(|_| failed("the node stopped answering"))?;
        match outcome.map_err(|error| failed(format!("the connection to the node broke ({error})")))? {
            Ok(Reply::Throttled) => {}
            outcome => return outcome.map_err(failed),
        }
    }
}

fn failed(why: impl ToString) -> ClientError {
    ClientError::Transfer { why: why.to_string() }
}
