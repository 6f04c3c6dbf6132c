//! The order in which processes that the node can't see have had an NBD socket's disk.
//!
//! Nothing shows that such a process has exited, so the disk can't be kept for a VM that is away, as it is for one that
//! can be seen. But the kernel tells them apart. So the VM is refused instead, if another has had the disk meanwhile.
//!
//! This is in a file of its own beside the socket, since earlier releases fix the note's layout. It isn't synced: a power
//! cut ends those processes.

use std::cell::RefCell;
use std::io;
use std::path::{Path, PathBuf};
use std::rc::Rc;

use kelpie_node_api::{Error, Refusal};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::note::{beside, load, remove_if_present, store};

const SUFFIX: &str = ".turns";
/// Each VM that is killed leaves one. They fit in a page, so a file that has been made needs no more room.
const OVERTAKEN_MAX: usize = 60;

tokio::task_local! {
    /// The turns at an NBD client's socket, and the client if the node can't see it.
    pub static TURN: (Rc<Turns>, Option<Unseen>);
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unseen {
    pub boot: u64,
    /// See [`kelpie_event_loop::GuardedStream::peer_serial`].
    pub serial: u64,
}

#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
struct NotedTurns {
    export: String,
    /// The last to open the disk, unless it has said that it is done.
    last: Option<Unseen>,
    /// Those that weren't done when another opened it, oldest first.
    overtaken: Vec<Unseen>,
}

/// One socket's.
pub struct Turns {
    path: PathBuf,
    /// It is unset until the file has been read.
    noted: RefCell<Option<NotedTurns>>,
}

/// Opens the export for the client that this task serves, unless another has had it since that one was last here.
pub async fn in_turn<T>(export: &str, open: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
    let Ok((turns, client)) = TURN.try_with(Clone::clone) else { return open.await };
    let path = turns.path.display();
    let failed = |cause: io::Error| {
        warn!(%path, %cause, "cannot note that a client has opened a VM's socket");
        Error::Unavailable
    };
    let check = || {
        let noted = turns.noted().map_err(failed)?;
        if !client.is_some_and(|it| noted.export == export && noted.overtaken.contains(&it)) {
            return Ok(());
        }
        let why = "another process has had the disk while this one was away, so its caches may be stale; restart it";
        warn!(%path, "refused a client at a VM's socket: {why}");
        Err(Error::from(Refusal::Unsafe { why: why.into() }))
    };
    check()?;
    let opened = open.await?;
    // The other may have had it during the wait.
    check()?;
    turns.change(|noted| noted.begin(export, client)).map_err(failed)?;
    Ok(opened)
}

impl NotedTurns {
    fn is_empty(&self) -> bool {
        self.last.is_none() && self.overtaken.is_empty()
    }

    /// `client` is unset for one that can be seen, or can't be told from others.
    fn begin(&mut self, export: &str, client: Option<Unseen>) {
        if self.export != export {
            *self = Self { export: export.into(), ..Self::default() };
        }
        self.overtaken.extend(std::mem::replace(&mut self.last, client).filter(|&it| Some(it) != client));
        self.overtaken.drain(..self.overtaken.len().saturating_sub(OVERTAKEN_MAX));
    }
}

impl Turns {
    pub fn new(socket: &Path) -> Rc<Self> {
        Rc::new(Self { path: beside(socket, SUFFIX), noted: RefCell::default() })
    }

    /// The client has said that it is done.
    pub fn end(&self, client: Unseen) -> io::Result<()> {
        self.change(|noted| _ = noted.last.take_if(|it| *it == client))
    }

    /// The export has been detached, and nobody gets it again.
    pub fn release(&self, export: &str) -> io::Result<()> {
        self.change(|noted| {
            if noted.export == export {
                *noted = NotedTurns::default();
            }
        })
    }

    /// After the socket's folder has been removed.
    pub fn store_again(&self) -> io::Result<()> {
        self.store(&self.noted()?)
    }

    fn noted(&self) -> io::Result<NotedTurns> {
        let mut noted = self.noted.borrow_mut();
        match &*noted {
            Some(noted) => Ok(noted.clone()),
            None => Ok(noted.insert(load(&self.path)?.unwrap_or_default()).clone()),
        }
    }

    /// It counts only once it is stored.
    fn change(&self, change: impl FnOnce(&mut NotedTurns)) -> io::Result<()> {
        let before = self.noted()?;
        let mut after = before.clone();
        change(&mut after);
        if after != before && !(before.is_empty() && after.is_empty()) {
            self.store(&after)?;
        }
        self.noted.replace(Some(after));
        Ok(())
    }

    fn store(&self, noted: &NotedTurns) -> io::Result<()> {
        if noted.is_empty() { remove_if_present(&self.path) } else { store(&self.path, noted) }
    }
}
