//! Who a request is from. Its right is checked again before each step, since it may end at any time.

use std::sync::Arc;
use std::time::Duration;

use kelpie_node_api::{Grantee, KnownToken};

use super::guard::Guard;
use super::tokens::unix_time;
use crate::Fault;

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
    /// An epoch that has the token, unless it is derived from the secret.
    pub epoch: Option<u64>,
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
        let has_it = |known: &[KnownToken]| known.iter().any(|it| it.digest == self.token.digest);
        let is_known = match self.epoch {
            Some(_) => self.guard.tokens.borrow().as_ref().is_some_and(|list| has_it(&list.tokens)),
            None => has_it(&self.guard.keys.current().built_in),
        };
        match self.token.info.expires {
            _ if !is_known => Err(Fault::Unauthorized),
            Some(expires) if expires <= unix_time() => Err(Fault::Expired),
            _ => Ok(()),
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

    pub fn grantee(&self) -> Option<Grantee> {
        let KnownToken { digest, info } = self.token.clone();
        let (epoch, tenant) = (self.epoch?, self.token.tenant());
        Some(Grantee { name: info.name, digest, epoch, prefix: info.prefix, expires: info.expires, tenant })
    }
}
