//! The holder's thread: its event loop, connections and ring.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use kelpie_env::{Local, Rt, Thread, Threads};

use crate::peer::Destination;
use crate::{DataFolder, PeerNetwork, Secret};

pub struct HolderThread {
    secret: Secret,
    folder: Rc<DataFolder>,
    destination: Arc<OnceLock<Destination>>,
}

impl HolderThread {
    pub fn new(secret: &Secret, folder: Rc<DataFolder>) -> Rc<Self> {
        Rc::new(Self { secret: secret.clone(), folder, destination: Arc::default() })
    }

    /// Once the thread has named its service.
    pub fn destination(&self) -> Option<Destination> {
        self.destination.get().cloned()
    }
}

impl Threads for HolderThread {
    fn spawn_holder(&self, main: Box<dyn FnOnce(Thread) -> Local<'static, ()> + Send>) {
        let (secret, reopen, destination) =
            (self.secret.clone(), self.folder.for_another_thread(), self.destination.clone());
        let work = async move |rt: Rt| {
            let (network, folder) = (PeerNetwork::new(rt.clone(), &secret), reopen(rt.clone()));
            let here = rt.clone();
            let serve = Box::new(move |service| drop(destination.set(Destination::new(&here, service))));
            main(Thread { rt, network, folder, serve }).await;
            std::future::pending::<()>().await
        };
        let thread = std::thread::Builder::new().name("kelpie-holder".into());
        thread.spawn(|| crate::run(work)).expect("the process may start a few threads");
    }
}
