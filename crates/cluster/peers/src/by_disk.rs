//! Getting a call about a disk to the one thread of this node that may write that disk.

use std::any::Any;
use std::rc::Rc;

use futures::FutureExt;
use kelpie_env::{Local, Message, Remote};
use kelpie_types::{DiskId, NodeId, codec};

use crate::{Call, Peers};

/// Which thread has a disk.
pub enum DiskThread {
    /// It stays here for as long as this is kept.
    This(Box<dyn Any>),
    /// If it has moved on by then, the call follows it.
    Other(Remote<Peers>),
}

pub(crate) type DiskRouter = Box<dyn Fn(DiskId) -> DiskThread>;

impl Peers {
    /// Without this, every disk is this thread's. All of a node's threads must choose alike.
    pub fn route_disks(&self, router: impl Fn(DiskId) -> DiskThread + 'static) {
        assert!(self.0.disk_router.set(Box::new(router)).is_ok(), "a thread has one router");
    }

    /// Like [`serve`](Self::serve), for a kind that each thread answers for its own disks. A call that names no disk
    /// is answered where it arrives.
    pub fn serve_by_disk<C: Call, S: 'static, F: Future<Output = C::Reply> + 'static>(
        &self,
        server: &Rc<S>,
        disk_of: fn(&C) -> Option<DiskId>,
        handler: impl Fn(Rc<S>, NodeId, C) -> F + 'static,
    ) {
        let peers = Rc::downgrade(&self.0);
        let locate = move |request: &C| {
            let here = Self(peers.upgrade()?);
            let thread = here.0.disk_router.get()?(disk_of(request)?);
            Some((here, thread))
        };
        self.serve(server, move |server, from, request| match locate(&request) {
            Some((here, DiskThread::Other(thread))) => here.forward(&thread, from, &request).right_future(),
            pin => handler(server, from, request).inspect(move |_| drop(pin)).left_future(),
        });
    }

    /// Both ways it is encoded, since requests and replies may have parts that can't leave their thread.
    fn forward<C: Call>(self, thread: &Remote<Self>, from: NodeId, request: &C) -> Local<'static, C::Reply> {
        fn decode<T: serde::de::DeserializeOwned>(message: Message) -> T {
            codec::decode_shared(&message.joined()).expect("this process has encoded it")
        }
        let request = Message(codec::encode_in_parts(request));
        let reply = thread.ask(move |peers| {
            peers.catch_up();
            let handler = peers.0.handlers.typed::<C>().expect("every thread with disks serves this kind");
            handler(from, decode(request)).map(|reply| Message(codec::encode_in_parts(&reply)))
        });
        Box::pin(reply.inspect(move |_| self.catch_up()).map(decode))
    }
}
