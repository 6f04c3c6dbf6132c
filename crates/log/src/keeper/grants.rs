//! The keeper's side of leases. They are never stored: after a start, it assumes that it gave one.

use std::rc::Rc;

use kelpie_env::Instant;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_types::{Life, LogId, NodeId};

use super::Keeper;
use super::kept::Kept;
use crate::LEASE;
use crate::messages::{Authority, Lease, Refusal, Renew, Wish};
use crate::record::Generation;

/// A lease that this keeper gave.
#[derive(Clone, Copy)]
pub(super) struct Grant {
    pub generation: Generation,
    pub holder: NodeId,
    pub until: Instant,
    /// The holder has said that it won't renew until it has work again.
    pub resting: bool,
}

impl Keeper {
    /// Whose lease stands in the way of the process `asker`.
    pub(super) fn lease(&self, kept: &Kept, asker: Option<Life>) -> Lease {
        let now = self.peers.rt().now();
        match kept.grant {
            Some(grant) if now < grant.until && Some(grant.generation.life) != asker => {
                Lease::HeldBy(grant.holder)
            }
            _ if kept.inherited && now < self.started + LEASE => Lease::Unknown,
            _ => Lease::Free,
        }
    }

    pub(super) fn is_leased(&self, kept: &Kept) -> bool {
        matches!(self.lease(kept, None), Lease::HeldBy(_))
    }

    pub(super) fn grant(&self, kept: &mut Kept, generation: Generation, holder: NodeId, wish: Wish) {
        if generation > kept.released && kept.grant.is_none_or(|grant| generation >= grant.generation) {
            let until = self.peers.rt().now() + LEASE;
            kept.grant = Some(Grant { generation, holder, until, resting: wish == Wish::Rest });
        }
    }

    pub(super) async fn renew(self: Rc<Self>, from: NodeId, renew: Renew) -> Vec<Result<(), Refusal>> {
        renew.0.into_iter().map(|(authority, wish)| self.renew_one(from, authority, wish)).collect()
    }

    pub(super) fn renew_one(&self, from: NodeId, authority: Authority, wish: Wish) -> Result<(), Refusal> {
        let latest = self.obey(authority, |kept| {
            if wish != Wish::Hear {
                self.grant(kept, authority.generation, from, wish);
            }
            kept.grant.map_or(authority.generation, |grant| grant.generation)
        })?;
        match latest > authority.generation && !broken(Rule::IgnoreFence) {
            true => Err(Refusal::Fenced(latest)),
            false => Ok(()),
        }
    }

    /// A taker whose fence was refused releases too. That must not end the leases of the earlier
    /// generation, which is still the writer and counts on them.
    pub(super) fn release(&self, log: LogId, generation: Generation) {
        let mut logs = self.logs.borrow_mut();
        if let Some(kept) = logs.get_mut(&log).filter(|kept| generation <= kept.duty.promised) {
            kept.released = kept.released.max(generation);
            kept.appended_at.take_if(|_| generation == kept.duty.promised);
            kept.grant.take_if(|grant| grant.generation == generation);
        }
    }
}
