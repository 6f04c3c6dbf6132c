//! Edited copies of real heartbeats. Unsigned, none may pass. Signed, none may harm the node, or make
//! it suspect a neighbour that is still answering.

#![no_main]

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Address, Datagrams, Local, Message, Service};
use kelpie_fuzz::Splice;
use kelpie_fuzz::cluster::membership_config;
use kelpie_membership::Membership;
use kelpie_os::{DatagramKey, Secret};
use kelpie_sim_env::{Process, World};

type Sent = Rc<RefCell<Vec<(Address, Vec<u8>)>>>;

struct Tap(Rc<dyn Datagrams>, Sent);

impl Datagrams for Tap {
    fn send(&self, to: &Address, datagram: &[u8]) {
        self.1.borrow_mut().push((to.clone(), datagram.to_vec()));
        self.0.send(to, datagram);
    }

    fn receive(&self) -> Local<'_, Bytes> {
        self.0.receive()
    }
}

struct Serve(Membership);

impl Service for Serve {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        let reply = self.0.handle(request);
        Box::pin(async { reply.await.into() })
    }
}

async fn start(process: Process, index: usize, sent: Sent) -> Membership {
    let (membership, heartbeats) =
        Membership::open(process.env(), membership_config(index), async |_| Ok(())).await.unwrap();
    process.serve(Rc::new(Serve(membership.clone())));
    process.spawn(heartbeats.run(process.rt(), Rc::new(Tap(process.datagrams(), sent))));
    membership.join(async || {}).await.unwrap();
    membership
}

libfuzzer_sys::fuzz_target!(|edits: Vec<(u8, Vec<Splice>)>| {
    let (world, sent) = (World::new(1), Sent::default());
    let members = [0, 1, 2].map(|index| {
        let process = world.machine(membership_config(index).address).boot();
        world.run(process.spawn(start(process.clone(), index, sent.clone()))).unwrap()
    });
    world.run_for(Duration::from_secs(1));
    let (sent, socket) = (sent.take(), world.machine("other:1").boot().datagrams());
    let key = DatagramKey::new(&Secret::parse("sixteen letters!").unwrap());
    for (example, splices) in edits {
        let (to, payload) = &sent[sent.len() - 1 - usize::from(example) % sent.len()];
        let edited = |bytes: &[u8]| {
            let mut bytes = bytes.to_vec();
            splices.iter().for_each(|splice| splice.apply(&mut bytes));
            bytes.truncate(1200);
            bytes
        };
        let signed = DatagramKey::sign(&[key], payload);
        assert_eq!(DatagramKey::verify(&[key], &edited(&signed)).is_some(), edited(&signed) == signed);
        socket.send(to, &edited(payload));
    }
    world.run_for(Duration::from_secs(4));
    for member in members {
        let view = member.views().borrow().clone();
        assert!(view.members.iter().all(|member| member.state == kelpie_epoch::State::Up));
    }
});
