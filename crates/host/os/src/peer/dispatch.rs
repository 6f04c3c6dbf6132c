//! Getting a request from the thread that has read it to the thread that has its [`Service`].

use std::rc::Rc;

use bytes::Bytes;
use futures::future::{AbortHandle, AbortRegistration, Abortable};
use kelpie_env::{Local, Message, Remote, Service};
use tokio::sync::oneshot;
use tokio::task::spawn_local;

/// Where a thread's connections take their requests.
#[derive(Clone)]
pub enum Handler {
    Here(Rc<dyn Service>),
    /// A request keeps its room in its lane until it is answered, which bounds the queue between the threads.
    Elsewhere(Remote<Rc<dyn Service>>),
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
            Self::Elsewhere(remote) => {
                let ((handle, cancellation), (reply, answer)) = (AbortHandle::new_pair(), oneshot::channel());
                remote.post(|service| {
                    let cancellation = service.is_cancellable(&request).then_some(cancellation);
                    let work = run(Rc::clone(service), request, cancellation);
                    spawn_local(async { work.await.map(|message| reply.send(message)) });
                });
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
