//! Passing calls between the two threads of one node, each of which has its own [`Peers`].

use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::{Local, Message, Remote};
use kelpie_types::{Map, NodeId};

use crate::{Handling, Peers};

/// The kinds of call that another thread serves, and the way there.
pub struct Sibling {
    peers: Remote<Peers>,
    pub(crate) kinds: Map<u8, Handling>,
}

impl Sibling {
    pub(crate) fn forward(&self, kind: u8, from: NodeId, body: Message) -> Local<'static, Message> {
        let handle = move |peers: Rc<Peers>| {
            let body: Bytes = body.joined();
            peers.0.handlers.wire(kind).expect("it has said that it serves this kind")(from, body)
        };
        Box::pin(self.peers.ask(handle))
    }
}

impl Peers {
    /// What the other thread needs, to pass on the calls that are served here by now.
    pub fn introduce(&self) -> Sibling {
        Sibling { peers: Remote::new(self.rt(), Rc::new(self.clone())), kinds: self.0.handlers.kinds() }
    }

    pub fn meet(&self, sibling: Sibling) {
        assert!(self.0.sibling.set(sibling).is_ok(), "a node has two threads");
    }

    pub(crate) fn sibling_for(&self, kind: u8) -> Option<&Sibling> {
        self.0.sibling.get().filter(|sibling| sibling.kinds.contains_key(&kind))
    }
}
