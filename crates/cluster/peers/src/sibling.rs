//! Passing calls between the threads of one node, each of which has its own [`Peers`].

use std::any::Any;
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use bytes::Bytes;
use futures::FutureExt;
use kelpie_env::{Local, Message, Remote, Role};
use kelpie_types::{Map, NodeId};
use tokio::sync::{mpsc, oneshot};

use crate::{Call, Handling, Peers, Responder};

/// Hides that the call is `Send`, which not all are.
type PostUnencoded<C> = fn(&Remote<Peers>, C, WayBack<C>);

/// Another of this node's threads, which takes calls of this kind as they are.
pub(crate) struct OwnThread<C: Call> {
    peers: Remote<Peers>,
    post: PostUnencoded<C>,
}

impl<C: Call> OwnThread<C> {
    pub fn post(&self, request: C, back: WayBack<C>) {
        (self.post)(&self.peers, request, back);
    }
}

/// How the reply to such a call gets to the thread that made it.
pub(crate) enum WayBack<C: Call> {
    Task(oneshot::Sender<C::Reply>),
    /// With the call's ticket.
    Caller(mpsc::UnboundedSender<(u64, C::Reply)>, u64),
}

impl<C: Call> WayBack<C> {
    pub fn send(self, reply: C::Reply) {
        match self {
            Self::Task(task) => drop(task.send(reply)),
            Self::Caller(caller, ticket) => drop(caller.send((ticket, reply))),
        }
    }
}

/// The kinds of call that another thread serves, and the way there.
#[derive(Clone)]
pub struct Sibling {
    role: Role,
    peers: Remote<Peers>,
    pub(crate) kinds: Map<u8, Handling>,
    /// Each is a [`PostUnencoded`].
    unencoded: Map<u8, Arc<dyn Any + Send + Sync>>,
}

#[derive(Default)]
pub(crate) struct Siblings(RefCell<BTreeMap<Role, Rc<Sibling>>>);

impl Sibling {
    pub(crate) fn forward(&self, kind: u8, from: NodeId, body: Message) -> Local<'static, Message> {
        let handle = move |peers: Rc<Peers>| {
            peers.catch_up();
            let body: Bytes = body.joined();
            peers.0.handlers.wire(kind).expect("it has said that it serves this kind")(from, body)
        };
        Box::pin(self.peers.ask(handle))
    }

    /// Has this node's own calls of this kind go as they are, which spares copying their data.
    pub fn unencoded<C: Call<Reply: Send> + Send>(mut self) -> Self {
        assert!(C::HANDLING == Handling::Short, "nothing would limit or cancel a long call");
        let post: PostUnencoded<C> = |peers, request, back| {
            peers.post(|peers| {
                peers.catch_up();
                let (handlers, responder) = (&peers.0.handlers, Responder::for_other_thread(peers, back));
                if let Some(handler) = handlers.direct::<C>() {
                    return handler(peers.me(), request, responder);
                }
                // It has said that it serves this kind, but may have withdrawn that.
                let Some(handler) = handlers.typed::<C>() else { return };
                peers.rt().spawn(handler(peers.me(), request).map(|reply| responder.send(reply)));
            });
        };
        self.unencoded.insert(C::KIND as u8, Arc::new(post));
        self
    }

    /// `None` unless it takes the kind [unencoded](Self::unencoded).
    pub(crate) fn own_thread<C: Call>(&self) -> Option<OwnThread<C>> {
        let post = self.unencoded.get(&(C::KIND as u8))?.downcast_ref().expect("a kind has one type");
        Some(OwnThread { peers: self.peers.clone(), post: *post })
    }
}

impl Peers {
    /// What other threads need, to pass on the calls that are served or routed here by now.
    pub fn introduce(&self, role: Role) -> Sibling {
        Sibling {
            role,
            peers: Remote::new(self.rt(), Rc::new(self.clone())),
            kinds: self.0.handlers.kinds(),
            unencoded: Map::default(),
        }
    }

    /// Those that it has met, for a thread that starts later.
    pub fn siblings(&self) -> Vec<Sibling> {
        self.0.siblings.0.borrow().values().map(|sibling| Sibling::clone(sibling)).collect()
    }

    pub fn meet(&self, sibling: Sibling) {
        let earlier = self.0.siblings.0.borrow_mut().insert(sibling.role, Rc::new(sibling));
        assert!(earlier.is_none(), "a role has one thread");
    }

    /// The other thread that this node's own calls of the kind go to, if they go there as they are.
    pub(crate) fn own_thread_for<C: Call>(&self) -> Option<OwnThread<C>> {
        self.sibling_for(C::KIND as u8).filter(|_| self.0.handlers.typed::<C>().is_none())?.own_thread()
    }

    /// The node's thread comes first, since it routes the kinds that several serve.
    pub(crate) fn sibling_for(&self, kind: u8) -> Option<Rc<Sibling>> {
        self.0.siblings.0.borrow().values().find(|sibling| sibling.kinds.contains_key(&kind)).cloned()
    }
}
