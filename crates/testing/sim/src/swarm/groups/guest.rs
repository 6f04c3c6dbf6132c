//! A guest that writes rising numbers to its disks in turn, each only after the last has been answered.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Signal;
use kelpie_node::Node;
use kelpie_node_api::{BLOCK_SIZE, Control, Error, Volume};

use crate::swarm::stage::Stage;
use crate::{Connection, Server};

const RETRY: Duration = Duration::from_millis(200);
const WRITE_TIMEOUT: Duration = Duration::from_secs(8);
/// How many writes follow each other at once, after it has been stirred.
const BURST: u64 = 80;

#[derive(Default)]
pub struct Guest {
    /// Number `n` goes to disk `n` modulo their count. The next one may be under way.
    pub answered: Cell<u64>,
    burst_until: Cell<u64>,
    stirred: Signal,
}

impl Guest {
    pub fn stir(&self) {
        self.burst_until.set(self.answered.get() + BURST);
        self.stirred.notify();
    }

    /// It never returns. A write that fails is made again, through any node.
    pub async fn run(&self, stage: &Stage, disks: &[String]) {
        let (cluster, rt) = (&stage.cluster, stage.cluster.rt());
        let mut connections = vec![None; disks.len()];
        loop {
            let number = self.answered.get() + 1;
            let index = number as usize % disks.len();
            let Some((server, connection)) = connections[index].take() else {
                connections[index] = connect(stage, &disks[index]).await;
                continue;
            };
            let (bytes, handle) =
                (number.to_le_bytes().repeat(BLOCK_SIZE as usize / 8), Rc::clone(&connection));
            let write = server.call(async move |_| handle.write(0, bytes.into()).await);
            if rt.timeout(WRITE_TIMEOUT, write).await != Ok(Some(Ok(()))) {
                drop(connection);
                cluster.sleep(RETRY).await;
                continue;
            }
            self.answered.set(number);
            connections[index] = (!stage.random().chance(0.002)).then_some((server, connection));
            if number >= self.burst_until.get() {
                let _ = rt.timeout(rt.jitter(Duration::from_secs(1)), self.stirred.notified()).await;
            }
        }
    }
}

async fn connect(stage: &Stage, disk: &str) -> Option<(Server, Rc<Connection>)> {
    let (server, disk) = (stage.cluster.any_server().await, disk.to_owned());
    let rt = server.process.rt();
    let open = server.call(async move |node| Connection::new(&rt, node.open_by_name(&disk).await).await);
    match stage.cluster.rt().timeout(WRITE_TIMEOUT, open).await {
        Ok(Some(Ok(connection))) => Some((server, Rc::new(connection))),
        _ => {
            stage.cluster.sleep(RETRY).await;
            None
        }
    }
}

/// The last number that a disk or snapshot has.
pub async fn read_number(node: &Node, name: &str) -> Result<u64, Error> {
    let handle = crate::follow_to_its_thread(node.open_by_name(name).await).await?;
    let bytes = handle.read(0, BLOCK_SIZE as usize).await.map_err(|_| Error::Unavailable)?.concat();
    let word = bytes.as_chunks::<8>().0[0];
    assert!(bytes == word.repeat(bytes.len() / 8), "wrong answer: garbage in {name}");
    Ok(u64::from_le_bytes(word))
}
