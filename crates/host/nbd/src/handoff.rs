//! Moving a connection to the thread that serves its disk, at the end of its handshake, and whenever the disk moves.
//!
//! The handshake's last reply is sent only from there, so that no request spends its time limit waiting for the move.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::os::fd::OwnedFd;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use kelpie_event_loop::{Account, Budget, Guarded, Polling};
use kelpie_node_api::Volume;
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::handshake::LastReply;
use crate::inbox::{Inbox, Spare};
use crate::long_read::ReadSpools;
use crate::request::Agreement;
use crate::silence::until_silent;
use crate::socket::Socket;
use crate::spool::{Spool, SpoolDirectory};
use crate::transmission::{Dismissal, Ending, transmit};
use crate::{Hangup, Options, Stream};

const FAREWELL_TIME_MAX: Duration = Duration::from_millis(500);

/// What a server's connections share, whatever their threads.
pub struct Resources {
    budget: Arc<Budget>,
    spool_directory: Option<SpoolDirectory>,
    spool_budget: Arc<Budget>,
    read_spools: ReadSpools,
    polling: Polling,
}

/// What those on one thread share.
#[derive(Default)]
struct Neighbourhood {
    spare: Spare,
}

thread_local! {
    /// By the address of their server's [`Resources`], which each of their connections keeps alive.
    static NEIGHBOURHOODS: RefCell<BTreeMap<usize, Weak<Neighbourhood>>> = RefCell::default();
}

impl Resources {
    pub fn new(options: &Options) -> Arc<Self> {
        let spool_budget = Budget::new(options.spool_size);
        Arc::new(Self {
            budget: Budget::new(options.memory),
            spool_directory: options.spool_directory.clone(),
            read_spools: ReadSpools::new(options.spool_directory.clone(), spool_budget.clone()),
            spool_budget,
            polling: options.polling,
        })
    }

    fn neighbourhood(self: &Arc<Self>) -> Rc<Neighbourhood> {
        NEIGHBOURHOODS.with_borrow_mut(|all| {
            let known = all.entry(Arc::as_ptr(self).addr()).or_default();
            let neighbourhood = known.upgrade().unwrap_or_default();
            *known = Rc::downgrade(&neighbourhood);
            neighbourhood
        })
    }
}

/// A connection whose export is open.
pub struct Handoff<S> {
    pub resources: Arc<Resources>,
    pub stream: S,
    pub socket: Socket,
    pub export: String,
    pub agreement: Agreement,
    /// Until it has been sent.
    pub last_reply: Option<LastReply>,
    /// From then on.
    pub size_told: Option<u64>,
    pub dismissal: Dismissal,
    /// What `socket` stands for, if that isn't the stream. The disk's thread may go on for a moment after the server has
    /// dropped the connection.
    pub _evidence: Option<Arc<Guarded<OwnedFd>>>,
}

impl<S: Stream> Handoff<S> {
    /// To be called on the volume's own thread. It gives both back when the disk is to move to another.
    pub async fn serve<V: Volume>(volume: V, mut this: Self) -> ControlFlow<Result<(), Hangup>, (V, Self)> {
        match this.transmit(&volume).await {
            Ok(Ending::Paused) => ControlFlow::Continue((volume, this)),
            Ok(Ending::Closed) => {
                drop(volume);
                close_gently(this.stream).await;
                ControlFlow::Break(Ok(()))
            }
            Err(hangup) => {
                // First, so that a client which connects again at once finds its disk free.
                drop(volume);
                ControlFlow::Break(Err(hangup))
            }
        }
    }

    async fn transmit(&mut self, volume: &impl Volume) -> Result<Ending, Hangup> {
        let Self { resources, stream, socket, export, agreement, last_reply, dismissal, size_told, .. } =
            self;
        stream.register_here()?;
        let neighbourhood = resources.neighbourhood();
        let account = resources.budget.account_for(export);
        if let Some(last_reply) = last_reply.take() {
            tokio::select! {
                biased;
                _ = &mut *dismissal => return Err(Hangup::NoRoom),
                sent = last_reply.send(stream) => sent?,
            }
        }
        let terms = (*agreement, *size_told.get_or_insert(volume.info().size));
        let spool =
            Spool::new(resources.spool_directory.clone(), Account::new(resources.spool_budget.clone()));
        let memory = (Inbox::new(neighbourhood.spare.clone()), account, spool, resources.read_spools.clone());
        tokio::select! {
            biased;
            end = transmit(stream, volume, terms, memory, *socket, dismissal, resources.polling) => end,
            () = until_silent(*socket) => Err(Hangup::Silent),
        }
    }
}

/// Closing on unread input resets the connection, which could destroy the last replies.
pub async fn close_gently(mut stream: impl Stream) {
    let farewell = async {
        stream.shutdown().await?;
        tokio::io::copy(&mut stream, &mut tokio::io::sink()).await
    };
    let _ = timeout(FAREWELL_TIME_MAX, farewell).await;
}
