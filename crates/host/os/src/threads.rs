//! The holder's thread: its event loop, connections and ring.

use std::rc::Rc;
use std::sync::{Arc, OnceLock};

use kelpie_env::{Local, Rt, Thread, Threads};

use crate::peer::Destination;
use crate::{DataFolder, PeerNetwork};

pub struct HolderThread {
    network: Rc<PeerNetwork>,
    folder: Rc<DataFolder>,
    destination: Arc<OnceLock<Destination>>,
}

impl HolderThread {
    pub fn new(network: Rc<PeerNetwork>, folder: Rc<DataFolder>) -> Rc<Self> {
        Rc::new(Self { network, folder, destination: Arc::default() })
    }

    /// Once the thread has named its service.
    pub fn destination(&self) -> Option<Destination> {
        self.destination.get().cloned()
    }
}

impl Threads for HolderThread {
    fn spawn_holder(&self, main: Box<dyn FnOnce(Thread) -> Local<'static, ()> + Send>) {
        let (connect, reopen, destination) =
            (self.network.for_another_thread(), self.folder.for_another_thread(), self.destination.clone());
        let work = async move |rt: Rt| {
            let (network, folder) = (connect(rt.clone()), reopen(rt.clone()));
            let (mounts, here) = (folder.other_drives(&rt), rt.clone());
            let serve = Box::new(move |service| drop(destination.set(Destination::new(&here, service))));
            main(Thread { rt, network, folder, mounts, serve }).await;
            std::future::pending::<()>().await
        };
        let thread = std::thread::Builder::new().name("kelpie-holder".into());
        thread.spawn(|| crate::run(work)).expect("the process may start a few threads");
    }
}
