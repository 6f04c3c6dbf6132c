//! The short path at the answering end: a handler that is a plain function, and answers whenever it is ready to.

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::ReplyTo;
use kelpie_types::{NodeId, codec};
use tokio::sync::oneshot;

use crate::envelope;
use crate::resending::Running;
use crate::sibling::WayBack;
use crate::{Call, Handling, Peers};

/// The duty to answer one call. If it is dropped, the caller waits until it gives up.
#[must_use = "a request must be answered"]
pub struct Responder<C: Call>(Route<C>);

enum Route<C: Call> {
    Network { peers: Peers, reply_to: ReplyTo, _running: Option<Running> },
    OtherThread(Peers, WayBack<C>),
    Task(oneshot::Sender<C::Reply>),
}

impl<C: Call> Responder<C> {
    pub(crate) fn for_other_thread(peers: &Peers, back: WayBack<C>) -> Self {
        Self(Route::OtherThread(peers.clone(), back))
    }

    /// The caller hears of it later, and never from within this call.
    pub fn send(self, reply: C::Reply) {
        match self.0 {
            Route::Network { peers, reply_to, _running } => {
                let message = envelope::reply(peers.0.views.borrow().id(), &reply);
                peers.count_bytes(message.size());
                reply_to.send(message);
            }
            Route::OtherThread(peers, back) => peers.rt().after_crossing_threads(|| back.send(reply)),
            Route::Task(task) => drop(task.send(reply)),
        }
    }
}

pub(crate) type DirectHandler<C> = Rc<dyn Fn(NodeId, C, Responder<C>)>;

/// Gives the way back again, if the request can't be read.
pub(crate) type DirectWireHandler =
    Rc<dyn Fn(&Peers, NodeId, Bytes, ReplyTo, Option<Running>) -> Result<(), ReplyTo>>;

pub(crate) struct Direct {
    /// A [`DirectHandler`].
    pub typed: Box<dyn std::any::Any>,
    pub wire: DirectWireHandler,
}

impl Peers {
    /// Like [`serve`](Self::serve), for a kind that is too frequent to have a task for each call.
    pub fn serve_directly<C: Call, S: 'static>(
        &self,
        server: &Rc<S>,
        handler: impl Fn(&Rc<S>, NodeId, C, Responder<C>) + Copy + 'static,
    ) {
        assert!(C::HANDLING == Handling::Short, "nothing would limit or cancel a long call");
        self.serve(server, move |server, from, request| async move {
            let (task, reply) = oneshot::channel();
            handler(&server, from, request, Responder(Route::Task(task)));
            match reply.await {
                Ok(reply) => reply,
                Err(_) => std::future::pending().await,
            }
        });
        let server = Rc::downgrade(server);
        let handle = move |from, request, responder| {
            if let Some(server) = server.upgrade() {
                handler(&server, from, request, responder);
            }
        };
        let typed: DirectHandler<C> = Rc::new(handle.clone());
        let wire: DirectWireHandler = Rc::new(move |peers, from, body, reply_to, _running| {
            let Some(request) = codec::decode_shared(&body).ok().filter(C::is_well_formed) else {
                return Err(reply_to);
            };
            handle(from, request, Responder(Route::Network { peers: peers.clone(), reply_to, _running }));
            Ok(())
        });
        self.0.handlers.set_direct(C::KIND, Direct { typed: Box::new(typed), wire });
    }

    /// See [`kelpie_env::Service::take`]. Whatever is to be refused or held is left to [`handle`](Self::handle).
    pub fn take(&self, request: &Bytes, reply_to: ReplyTo) -> Result<(), ReplyTo> {
        let Some(handler) = request.first().and_then(|&kind| self.0.handlers.direct_wire(kind)) else {
            return Err(reply_to);
        };
        let Ok((header, body)) = self.screen(request) else { return Err(reply_to) };
        let running = header.call.map(|call| self.0.long_calls.begin(header.from, call));
        handler(self, header.from, request.slice_ref(body), reply_to, running)
    }
}
