//! The queue from the server's thread to the node's, whose futures can't leave it.

use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex, OnceLock};
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::{FutureExt, StreamExt};
use kelpie_client::{About, Fault, LossPreview};
use kelpie_node_api::{Control, Error, Refusal, Shares, TokenList};
use tokio::sync::{Semaphore, mpsc, oneshot, watch};

use super::caller::Caller;
use super::listings::Listings;

const QUEUED_MAX: usize = 256;
const RUNNING_MAX: usize = 256;
/// Of those, how many no number of tenants can take.
const OPERATORS_CALLS: usize = 32;
/// A little longer than the node takes to give up by itself.
pub(super) const CALL_LIMIT: Duration = Duration::from_secs(28);

type Job<N> = Box<dyn FnOnce(Rc<N>) -> LocalBoxFuture<'static, ()> + Send>;

/// The server's end.
pub(super) struct Link<N> {
    name: String,
    jobs: mpsc::Sender<Job<N>>,
    joined: Arc<AtomicBool>,
    stored_epoch: Arc<OnceLock<u64>>,
    /// Scrapes need no secret, so they reach the node one at a time.
    pub scrapes: Semaphore,
    pub sessions: Shares,
    pub listings: Listings,
    /// Tenants' calls, queued or running.
    calls: Shares,
    pub pace: Arc<super::pace::Pace>,
    pub loss_preview: Mutex<Option<LossPreview>>,
    /// A copy of the node's, so that refusing a stranger takes nothing from the thread that serves guests.
    pub tokens: watch::Sender<Option<TokenList>>,
}

/// The node's end: the calls that the server has accepted.
pub struct Calls<N> {
    jobs: mpsc::Receiver<Job<N>>,
    joined: Arc<AtomicBool>,
    stored_epoch: Arc<OnceLock<u64>>,
    tokens: watch::Sender<Option<TokenList>>,
}

pub(super) fn new<N>(name: &str) -> (Arc<Link<N>>, Calls<N>) {
    let (sender, receiver) = mpsc::channel(QUEUED_MAX);
    let joined = Arc::new(AtomicBool::new(false));
    let link = Link {
        name: name.to_owned(),
        jobs: sender,
        joined: joined.clone(),
        stored_epoch: Arc::default(),
        scrapes: Semaphore::new(1),
        sessions: Shares::new(super::session::SESSIONS_MAX),
        listings: Listings::new(),
        calls: Shares::new(RUNNING_MAX - OPERATORS_CALLS),
        pace: Arc::default(),
        loss_preview: Mutex::default(),
        tokens: watch::Sender::default(),
    };
    let (stored_epoch, tokens) = (link.stored_epoch.clone(), link.tokens.clone());
    (Arc::new(link), Calls { jobs: receiver, joined, stored_epoch, tokens })
}

impl<N: Control> Calls<N> {
    /// For [`About::stored_epoch`].
    pub fn set_stored_epoch(&self, number: u64) {
        assert!(self.stored_epoch.set(number).is_ok(), "a node opens its folder once");
    }

    /// Runs calls on `node` until the server is dropped.
    pub async fn serve(mut self, node: Rc<N>) {
        self.joined.store(true, Ordering::Relaxed);
        let jobs = futures::stream::poll_fn(|context| self.jobs.poll_recv(context));
        let follow_tokens = async {
            loop {
                let epoch = self.tokens.borrow().as_ref().map(|list| list.epoch);
                self.tokens.send_replace(Some(node.tokens_after(epoch).await));
            }
        };
        tokio::select! {
            biased;
            () = follow_tokens => {}
            () = jobs.for_each_concurrent(RUNNING_MAX, |job| job(node.clone())) => {}
        }
    }
}

impl<N: Control> Link<N> {
    /// Returns once the server's copy of the tokens has every revocation from before the call.
    pub async fn refresh_tokens(&self) -> Result<(), Fault> {
        let epoch = self.ask(|node| async move { node.refresh_tokens().await }).await?;
        let (epoch, mut tokens) = (epoch.map_err(|_| Fault::TokenUnchecked)?, self.tokens.subscribe());
        let caught_up = tokens.wait_for(|list| list.as_ref().is_some_and(|list| list.epoch >= epoch));
        tokio::time::timeout(CALL_LIMIT, caught_up).await.map(drop).map_err(|_| Fault::Busy)
    }

    /// Gives an epoch that has the change. It holds at this node by then.
    pub async fn change_tokens(
        &self,
        epoch_seen: Option<u64>,
        change: impl AsyncFn(&N, u64) -> Result<(), Error> + Send + 'static,
    ) -> Result<u64, Fault> {
        let tokens = self.tokens.clone();
        let job = move |node: Rc<N>| async move {
            let outcome = loop {
                let epoch = node.tokens_after(None).await.epoch;
                match change(&node, epoch_seen.unwrap_or(epoch)).await {
                    // It was this node that was behind, and not the caller.
                    Err(Error::Refused(Refusal::Superseded))
                        if epoch_seen.is_none() && node.tokens_after(None).await.epoch != epoch => {}
                    outcome => break outcome,
                }
            };
            let list = node.tokens_after(None).await;
            let epoch = list.epoch;
            tokens.send_replace(Some(list));
            Ok(outcome.map(|()| epoch)?)
        };
        self.tell(job).await?
    }
}

impl<N: 'static> Link<N> {
    pub fn about(&self) -> About {
        About {
            name: self.name.clone(),
            version: env!("CARGO_PKG_VERSION").to_owned(),
            joined: self.joined.load(Ordering::Relaxed),
            stored_epoch: self.stored_epoch.get().copied(),
            role: None,
        }
    }

    /// Queues `job`, which is given the node and a place for its answer.
    pub fn start<T, F>(
        &self,
        job: impl FnOnce(Rc<N>, oneshot::Sender<T>) -> F + Send + 'static,
    ) -> Result<oneshot::Receiver<T>, Fault>
    where
        T: Send + 'static,
        F: Future<Output = ()> + 'static,
    {
        if !self.joined.load(Ordering::Relaxed) {
            return Err(Fault::Joining);
        }
        let (answer, answered) = oneshot::channel();
        let caller = Caller::current();
        let tenant = caller.as_ref().and_then(|caller| caller.token.tenant());
        // The job keeps it, since a command runs on when its caller hangs up.
        let share = tenant.map(|_| self.calls.take(tenant).ok_or(Fault::Busy)).transpose()?;
        let job: Job<N> = Box::new(move |node| {
            if answer.is_closed() || caller.is_some_and(|caller| caller.check_exists().is_err()) {
                return std::future::ready(()).boxed_local();
            }
            job(node, answer).map(|()| drop(share)).boxed_local()
        });
        self.jobs.try_send(job).map_err(|_| Fault::Busy)?;
        Ok(answered)
    }

    /// Runs a call that changes nothing.
    pub async fn ask<T, F>(&self, call: impl FnOnce(Rc<N>) -> F + Send + 'static) -> Result<T, Fault>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        in_time(self.run(call)?).await.ok_or(Fault::Busy)
    }

    /// Runs a call that may change something. Once begun it runs to its end, heard or not.
    pub async fn tell<T, F>(&self, call: impl FnOnce(Rc<N>) -> F + Send + 'static) -> Result<T, Fault>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        self.run(call)?.await.map_err(|_| Fault::Unknown)
    }

    /// Runs a call that takes as long as it takes, and is dropped if the client leaves.
    pub async fn await_long<T, F>(&self, call: impl FnOnce(Rc<N>) -> F + Send + 'static) -> Result<T, Fault>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        let answered = self.start(|node, mut answer| async move {
            tokio::select! {
                value = call(node) => drop(answer.send(value)),
                () = answer.closed() => {}
            }
        })?;
        answered.await.map_err(|_| Fault::Busy)
    }

    fn run<T, F>(&self, call: impl FnOnce(Rc<N>) -> F + Send + 'static) -> Result<oneshot::Receiver<T>, Fault>
    where
        T: Send + 'static,
        F: Future<Output = T> + 'static,
    {
        self.start(|node, answer| call(node).map(|value| drop(answer.send(value))))
    }
}

/// The answer, unless the node has stopped or is stuck.
pub(super) async fn in_time<T>(answered: oneshot::Receiver<T>) -> Option<T> {
    tokio::time::timeout(CALL_LIMIT, answered).await.ok()?.ok()
}

#[cfg(test)]
mod tests {
    use kelpie_node_api::{KnownToken, Role, TokenInfo};

    use super::super::guard::Guard;
    use super::*;

    #[tokio::test]
    async fn a_tenant_gets_a_share_of_the_calls_even_if_it_hangs_up_on_them() {
        let (link, _calls) = new::<()>("n0");
        link.joined.store(true, Ordering::Relaxed);
        let keys = crate::ServerKeys::new(&kelpie_client::Key::new(b"secret"));
        let guard = Arc::new(Guard::new(keys, link.tokens.subscribe()));
        let mut counts = Vec::new();
        for (number, role) in [(1, Role::Viewer), (2, Role::VmHost), (3, Role::Administrator)] {
            let info = TokenInfo {
                name: "t".into(),
                role,
                node: None,
                prefix: None,
                expires: None,
                suspended: false,
            };
            let caller = Caller {
                guard: guard.clone(),
                token: KnownToken { digest: [number; 32], info },
                source: super::super::caller::Source::Epoch(1),
            };
            let calls = std::iter::from_fn(|| link.run(|_| async {}).ok());
            counts.push(caller.run(async { calls.count() }).await);
        }
        assert_eq!(counts, [112, 56, QUEUED_MAX - 112 - 56]);
    }
}
