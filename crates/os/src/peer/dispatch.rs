//! Getting a request from the thread that has read it to the thread that has the node's [`Service`].

use std::rc::Rc;

use bytes::Bytes;
use futures::future::{AbortHandle, AbortRegistration, Abortable};
use kelpie_env::{Local, Message, Service};
use tokio::sync::{mpsc, oneshot};
use tokio::task::spawn_local;

/// Where a thread's connections take their requests.
pub enum Handler {
    Here(Rc<dyn Service>),
    Elsewhere(Mailbox),
}

/// Leads to a service on another thread. A request keeps its room in its lane until it is answered, and
/// that is what bounds this queue.
#[derive(Clone)]
pub struct Mailbox(mpsc::UnboundedSender<Letter>);

struct Letter {
    request: Bytes,
    cancellation: AbortRegistration,
    /// Dropped if the request is cancelled.
    reply: oneshot::Sender<Message>,
}

impl Mailbox {
    /// Serves its requests on this thread.
    pub fn open(service: Rc<dyn Service>) -> Self {
        let (sender, mut letters) = mpsc::unbounded_channel();
        spawn_local(async move {
            while let Some(Letter { request, cancellation, reply }) = letters.recv().await {
                let cancellation = service.is_cancellable(&request).then_some(cancellation);
                let work = run(service.clone(), request, cancellation);
                spawn_local(async move { work.await.map(|message| reply.send(message)) });
            }
        });
        Self(sender)
    }
}

impl Handler {
    /// Gives the reply, unless the request is cancelled. It may be, if there is a handle to ask that with.
    pub fn start(&self, request: Bytes) -> (Local<'static, Option<Message>>, Option<AbortHandle>) {
        match self {
            Self::Here(service) => {
                let (handle, cancellation) =
                    service.is_cancellable(&request).then(AbortHandle::new_pair).unzip();
                (Box::pin(run(service.clone(), request, cancellation)), handle)
            }
            // Only the service's own thread can tell whether it is cancellable.
            Self::Elsewhere(mailbox) => {
                let ((handle, cancellation), (reply, answer)) = (AbortHandle::new_pair(), oneshot::channel());
                let _ = mailbox.0.send(Letter { request, cancellation, reply });
                (Box::pin(async { answer.await.ok() }), Some(handle))
            }
        }
    }
}

async fn run(
    service: Rc<dyn Service>,
    request: Bytes,
    cancellation: Option<AbortRegistration>,
) -> Option<Message> {
    match cancellation {
        None => Some(service.handle(request).await),
        Some(cancellation) => Abortable::new(service.handle(request), cancellation).await.ok(),
    }
}
