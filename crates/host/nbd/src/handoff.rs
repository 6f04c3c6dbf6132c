//! Moving a connection to the thread that serves its disk, at the end of its handshake.
//!
//! The handshake's last reply is sent only from there, so that no request spends its time limit waiting for the move.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};
use std::sync::Arc;
use std::time::Duration;

use kelpie_event_loop::{Account, Budget, Polling};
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
use crate::transmission::{Dismissal, transmit};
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
    pub last_reply: LastReply,
    pub dismissal: Dismissal,
}

impl<S: Stream> Handoff<S> {
    /// To be called on the volume's own thread.
    pub async fn serve(self, volume: impl Volume) -> Result<(), Hangup> {
        let Self { resources, mut stream, socket, export, agreement, last_reply, mut dismissal } = self;
        stream.register_here()?;
        let neighbourhood = resources.neighbourhood();
        let account = resources.budget.account_for(&export);
        tokio::select! {
            biased;
            _ = &mut dismissal => return Err(Hangup::NoRoom),
            sent = last_reply.send(&mut stream) => sent?,
        }
        let spool =
            Spool::new(resources.spool_directory.clone(), Account::new(resources.spool_budget.clone()));
        let memory = (Inbox::new(neighbourhood.spare.clone()), account, spool, resources.read_spools.clone());
        tokio::select! {
            biased;
            end = transmit(&mut stream, volume, agreement, memory, socket, dismissal, resources.polling) => end?,
            () = until_silent(socket) => return Err(Hangup::Silent),
        }
        close_gently(stream).await;
        Ok(())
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
