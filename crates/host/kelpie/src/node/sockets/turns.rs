//! The order in which processes that the node can't see have had an NBD socket's disk.
//!
//! Nothing shows that such a process has exited, so the disk can't be kept for a VM that is away, as it is for one that
//! can be seen. But the kernel tells them apart. So the VM is refused instead, if another has had the disk meanwhile.

use serde::{Deserialize, Serialize};

/// Each VM that is killed leaves one.
const OVERTAKEN_MAX: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unseen {
    pub boot: u64,
    /// See [`kelpie_event_loop::GuardedStream::peer_serial`].
    pub serial: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Turns {
    export: String,
    /// The last to open the disk, unless it has said that it is done.
    last: Option<Unseen>,
    /// Those that weren't done when another opened it, oldest first.
    overtaken: Vec<Unseen>,
}

impl Turns {
    pub fn is_empty(&self) -> bool {
        self.last.is_none() && self.overtaken.is_empty()
    }

    pub fn is_overtaken(&self, export: &str, client: Unseen) -> bool {
        self.export == export && self.overtaken.contains(&client)
    }

    /// `client` is unset for one that can be seen, or can't be told from others.
    pub fn begin(&mut self, export: &str, client: Option<Unseen>) {
        if self.export != export {
            *self = Self { export: export.into(), ..Self::default() };
        }
        self.overtaken.extend(std::mem::replace(&mut self.last, client).filter(|&it| Some(it) != client));
        self.overtaken.drain(..self.overtaken.len().saturating_sub(OVERTAKEN_MAX));
    }

    pub fn end(&mut self, client: Unseen) {
        self.last.take_if(|it| *it == client);
    }
}
