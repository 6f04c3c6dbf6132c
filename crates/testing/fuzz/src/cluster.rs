//! Three whole nodes in a fake world, with a tap on what they are asked.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{Local, Message, Service};
use kelpie_node::Node;
use kelpie_node_api::{Control, DiskCommand, Error, Volume};
use kelpie_sim_env::{Process, World};

pub struct Cluster {
    pub nodes: Vec<Rc<Node>>,
    /// The requests that each node has had.
    pub requests: Vec<Rc<RefCell<Vec<Bytes>>>>,
    pub processes: Vec<Process>,
    pub world: World,
}

struct Tap(Rc<dyn Service>, Rc<RefCell<Vec<Bytes>>>);

impl Service for Tap {
    fn handle(&self, request: Bytes) -> Local<'static, Message> {
        self.1.borrow_mut().push(request.clone());
        self.0.handle(request)
    }
}

/// Node 0 founds the cluster.
pub fn membership_config(index: usize) -> kelpie_membership::Config {
    kelpie_membership::Config {
        name: format!("n{index}"),
        address: format!("n{index}:1").as_str().into(),
        nbd_addresses: Default::default(),
        host: format!("h{index}"),
        rack: "r0".into(),
        weight: 1,
        join: vec!["n0:1".into()],
        host_is_default: false,
        bootstrap: index == 0,
        repair_after: Duration::from_secs(60),
        convert: false,
        trust_drives: false,
        gateway_only: false,
        release: kelpie_membership::Release::this(),
    }
}

async fn start(process: Process, index: usize, requests: Rc<RefCell<Vec<Bytes>>>) -> Rc<Node> {
    let config = kelpie_node::Config {
        membership: membership_config(index),
        drives: kelpie_node::DrivesConfig {
            data_path: "/data".into(),
            paths: Vec::new(),
            repair_after: std::time::Duration::MAX,
        },
        cache_size: 32 << 20,
        gateway_threads: 2,
        balancing: Default::default(),
        staging: Default::default(),
        slow_request: std::time::Duration::from_millis(50),
        scrub_period: kelpie_node::SCRUB_PERIOD_DEFAULT,
        url_template: Some(kelpie_node_api::UrlTemplate {
            before: "nbd://node/".into(),
            after: String::new(),
        }),
    };
    let (opening, heartbeats) = Node::open(process.env(), config).await.expect("the folder is empty");
    process.serve(Rc::new(Tap(opening.service(), requests)));
    process.spawn(heartbeats.run(process.rt(), process.datagrams()));
    opening.join().await.expect("the network is healthy")
}

impl Cluster {
    pub fn start() -> Self {
        let mut cluster =
            Self { nodes: Vec::new(), requests: Vec::new(), processes: Vec::new(), world: World::new(1) };
        for index in 0..3 {
            let process = cluster.world.machine(membership_config(index).address).boot();
            let requests = Rc::default();
            let started = process.spawn(start(process.clone(), index, Rc::clone(&requests)));
            cluster.nodes.push(cluster.world.run(started).expect("nothing kills it"));
            cluster.requests.push(requests);
            cluster.processes.push(process);
        }
        cluster
    }

    /// Runs `future`, which must end within a few minutes of the world's time.
    pub fn run<T>(&self, future: impl Future<Output = T>) -> T {
        self.world.run(self.world.rt().timeout(Duration::from_secs(400), future)).expect("it hangs")
    }
}

pub async fn execute(node: &Node, disk: &str, command: DiskCommand) -> Result<(), Error> {
    node.execute(disk, command, node.ticket(disk).await?).await
}

/// A little of everything that makes nodes call each other. It stops at the first failure.
pub async fn work(cluster: &Cluster) -> Option<()> {
    let [a, b, c] = &cluster.nodes[..] else { unreachable!() };
    execute(a, "a", DiskCommand::Create { size: 1 << 30 }).await.ok()?;
    let volume = b.open_by_name("a").await.ok()?;
    volume.write(0, vec![1; 4096].into()).await.ok()?;
    execute(c, "a", DiskCommand::CreateSnapshot { snapshot: "s".into() }).await.ok()?;
    volume.write(0, vec![2; 4096].into()).await.ok()?;
    c.open_by_name("a@s").await.ok()?.read(0, 4096).await.ok()?;
    a.check_disk("a", Default::default()).await.ok()?;
    a.status().await;
    Some(())
}
