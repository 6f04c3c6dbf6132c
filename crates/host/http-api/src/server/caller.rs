//! Who a request is from. Its right is checked again before each step, since it may end at any time.

use std::sync::Arc;
use std::time::Duration;

use kelpie_client::Fault;
use kelpie_node_api::{Grantee, KnownToken};

use super::guard::Guard;
use super::tokens::unix_time;

/// Nothing announces an expiry, or the retirement of a secret.
const LOOK_EVERY: Duration = Duration::from_millis(250);

tokio::task_local! {
    /// Set by the guard, so that no handler can forget to pass it on to the node.
    static CURRENT: Caller;
}

#[derive(Clone)]
pub(super) struct Caller {
    pub guard: Arc<Guard>,
    pub token: KnownToken,
    pub source: Source,
}

#[derive(Clone, Copy)]
pub(super) enum Source {
    /// An epoch that has the token.
    Epoch(u64),
    /// It is derived from one of the cluster's secrets, when so many had been retired. Which one doesn't matter: a new
    /// secret can leak too, and be replaced before it is ever retired.
    Secret(u64),
}

impl Caller {
    /// Unset in the calls that need no token.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    pub async fn run<T>(self, handler: impl Future<Output = T>) -> T {
        CURRENT.scope(self, handler).await
    }

    /// Whether the token is still good, for all that this node knows.
    pub fn check(&self) -> Result<(), Fault> {
        if self.is_suspended()? { Err(Fault::Suspended) } else { Ok(()) }
    }

    /// The same, but it may be suspended. This node may yet hear that it has been confirmed.
    pub fn check_exists(&self) -> Result<(), Fault> {
        self.is_suspended().map(drop)
    }

    fn is_suspended(&self) -> Result<bool, Fault> {
        let look = |known: &[KnownToken]| {
            known.iter().find(|it| it.digest == self.token.digest).map(|it| it.info.suspended)
        };
        let is_suspended = match self.source {
            Source::Epoch(_) => self.guard.tokens.borrow().as_ref().and_then(|list| look(&list.tokens)),
            Source::Secret(_) => look(&self.guard.keys.current().built_in),
        };
        match (is_suspended, self.token.info.expires) {
            (None, _) => Err(Fault::Unauthorized),
            (_, Some(expires)) if expires <= unix_time() => Err(Fault::Expired),
            (Some(is_suspended), _) => Ok(is_suspended),
        }
    }

    pub async fn until_ended(&self) {
        let mut tokens = self.guard.tokens.clone();
        while self.check().is_ok() {
            tokio::select! {
                Ok(()) = tokens.changed() => {}
                () = tokio::time::sleep(LOOK_EVERY) => {}
            }
        }
    }

    pub fn token_or_secret(&self) -> Grantee {
        match self.source {
            Source::Secret(number) => Grantee::secret(number),
            Source::Epoch(_) => self.grantee().expect("a token is a grantee"),
        }
    }

    /// Unset for the secret.
    pub fn grantee(&self) -> Option<Grantee> {
        let KnownToken { digest, info } = self.token.clone();
        let Source::Epoch(epoch) = self.source else { return None };
        let tenant = self.token.tenant();
        Some(Grantee { name: info.name, digest, epoch, prefix: info.prefix, expires: info.expires, tenant })
    }
}
