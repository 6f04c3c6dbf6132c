//! Keeps a dead client's queued writes from landing on those of the client that replaces it.
//!
//! A connection with no room leaves requests in its socket, and the client's hanging up lies behind them,
//! unseen. Only a reply finds that out: the next write after it fails. So a newcomer to the same disk starts
//! nothing until each such connection has ended, has caught up, or has shown that its client is there.

use std::cell::{Cell, RefCell};

use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::challenge::RESET_TIME_MAX;

/// What one turn of a connection came to.
pub struct Turn {
    /// It stopped taking requests for want of room, or to give way.
    pub is_behind: bool,
    pub is_running: bool,
    pub has_replied: bool,
    /// If not, it is waiting to write, and so would hear of a reset.
    pub all_sent: bool,
}

/// One connection's. Dropping it lets its newcomers go.
pub struct Backlog {
    export: String,
    is_in_doubt: Cell<bool>,
    newcomers: RefCell<Vec<Newcomer>>,
}

struct Newcomer {
    /// When the first reply since it came was sent.
    probed: Option<Instant>,
    _keep_waiting: oneshot::Sender<()>,
}

impl Backlog {
    pub fn new(export: String) -> Self {
        Self { export, is_in_doubt: Cell::new(false), newcomers: RefCell::default() }
    }

    /// What a newcomer to `export` must wait for, if anything.
    pub fn clearance(&self, export: &str) -> Option<oneshot::Receiver<()>> {
        (self.is_in_doubt.get() && self.export == export).then(|| {
            let (_keep_waiting, cleared) = oneshot::channel();
            self.newcomers.borrow_mut().push(Newcomer { probed: None, _keep_waiting });
            cleared
        })
    }

    pub fn note(&self, Turn { is_behind, is_running, has_replied, all_sent }: Turn) {
        self.is_in_doubt.set(is_behind && all_sent);
        let mut newcomers = self.newcomers.borrow_mut();
        if newcomers.is_empty() {
            return;
        }
        let (now, has_caught_up) = (Instant::now(), !is_behind && !is_running);
        if has_caught_up || !all_sent {
            newcomers.clear();
        } else if has_replied {
            newcomers.retain_mut(|newcomer| now - *newcomer.probed.get_or_insert(now) < RESET_TIME_MAX);
        }
    }
}
