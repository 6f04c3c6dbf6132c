//! A node's other threads, each with its own event loop, connections and ring.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::mpsc;

use kelpie_env::{Files, Local, Role, Rt, Thread, Threads};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use crate::peer::Destination;
use crate::{DataFolder, PeerNetwork, RunDirectory};

type Work = Box<dyn FnOnce(Rt) -> Local<'static, ()> + Send>;

/// Where the keeper runs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum KeeperThread {
    #[default]
    Own,
    /// On the gateway's thread that calm guests gather on, if there are several. That spares the wake-ups between the
    /// two, and they keep each other's code in the cache. It is off because other hosts' appends then wait behind this
    /// host's surges. It suits hosts that are short of CPU. See `journal/short-calls.md`.
    Shared,
}

pub struct NodeThreads {
    network: Rc<PeerNetwork>,
    folder: Rc<DataFolder>,
    run_dir: Rc<RunDirectory>,
    unused: RefCell<BTreeMap<Role, UnboundedSender<Work>>>,
    announce: mpsc::Sender<(Role, Destination)>,
    announced: mpsc::Receiver<(Role, Destination)>,
}

impl NodeThreads {
    /// Starts every thread that a node with so many gateway shards may need. Each sleeps until it is given its work.
    pub fn start(
        network: Rc<PeerNetwork>,
        folder: Rc<DataFolder>,
        run_dir: Rc<RunDirectory>,
        shards: usize,
        keeper: KeeperThread,
    ) -> std::io::Result<Rc<Self>> {
        let mut unused = BTreeMap::new();
        for role in (1..shards).map(|shard| Role::Gateway(shard as u8)).chain([Role::Holder, Role::Keeper]) {
            if role == Role::Keeper
                && keeper == KeeperThread::Shared
                && let Some(thread) = unused.get(&Role::Gateway(1))
            {
                unused.insert(role, UnboundedSender::clone(thread));
                continue;
            }
            let (assign, mut assigned) = unbounded_channel::<Work>();
            crate::start_event_loop(&thread_name(role), async move |rt| {
                while let Some(work) = assigned.recv().await {
                    rt.0.spawn(work(rt.clone()));
                }
                std::future::pending().await
            })?;
            unused.insert(role, assign);
        }
        let (announce, announced) = mpsc::channel();
        Ok(Rc::new(Self { network, folder, run_dir, unused: unused.into(), announce, announced }))
    }

    /// Takes those of the threads that have named their services by now.
    pub fn destinations(&self) -> Vec<(Role, Destination)> {
        self.announced.try_iter().collect()
    }
}

/// The kernel keeps 15 bytes of it.
fn thread_name(role: Role) -> String {
    match role {
        Role::Node => unreachable!("the node's thread starts the others"),
        Role::Holder => "kelpie-holder".into(),
        Role::Keeper => "kelpie-keeper".into(),
        Role::Gateway(index) => format!("kelpie-gate-{index}"),
    }
}

impl Threads for NodeThreads {
    fn spawn(&self, role: Role, main: Box<dyn FnOnce(Thread) -> Local<'static, ()> + Send>) {
        let connect = self.network.for_another_thread();
        let reopen = self.folder.for_another_thread();
        let run_dir = RunDirectory::clone(&self.run_dir);
        let announce = self.announce.clone();
        let work = async move |rt: Rt| {
            let network = connect(rt.clone());
            let here = rt.clone();
            let open_files = Box::new(move || {
                let folder = reopen(here.clone());
                Files { mounts: folder.other_drives(&here), folder, run_dir: Rc::new(run_dir) }
            });
            let here = rt.clone();
            let serve =
                Box::new(move |service| drop(announce.send((role, Destination::new(&here, service)))));
            main(Thread { rt, network, open_files, serve }).await
        };
        let thread = self.unused.borrow_mut().remove(&role).expect("each role has one thread");
        assert!(thread.send(Box::new(|rt| Box::pin(work(rt)))).is_ok(), "a thread waits for its work");
    }
}
