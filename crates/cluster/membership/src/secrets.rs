//! Finding out whether the cluster's old secrets can be retired without cutting a running member off.

use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kelpie_epoch::{Feature, OldSecret, SecretId, State};
use serde::{Deserialize, Serialize};

use crate::node::Node;
use crate::operator::names;
use crate::start::RETRY;
use crate::wire::{Answer, Ask};
use crate::{Request, RequestError};

/// An operator's script gives the order as soon as it has written the files, which nodes take seconds to notice.
const NOTICE_TIMEOUT: Duration = Duration::from_secs(6);

/// The secrets that a node takes from its peers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HeldSecrets {
    pub newest: SecretId,
    pub older: Vec<OldSecret>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SecretChange {
    /// Tokens and URLs stay.
    Routine,
    /// Any of them may be a thief's, so all end.
    Leaked,
}

pub type LookAtSecrets = Box<dyn Fn() -> kelpie_env::Local<'static, Option<HeldSecrets>>>;

impl Node {
    pub async fn held_secrets(&self) -> Option<HeldSecrets> {
        let looking = self.secrets.borrow().as_ref()?();
        looking.await
    }

    /// Whether a majority of the voters say which secrets they have, and no voter that answers has this one.
    pub async fn is_secret_gone(self: &Rc<Self>, id: SecretId) -> bool {
        let ledger = self.ledger();
        let answers = ledger.voting_members().map(async |voter| {
            if voter.id == self.identity.node {
                return self.held_secrets().await;
            }
            match self.ask_briefly(&self.address_of(voter), Ask::Secrets).await?.body {
                Answer::Secrets(held) => held,
                _ => None,
            }
        });
        let held = Vec::from_iter(futures::future::join_all(answers).await.into_iter().flatten());
        held.len() > ledger.voters.len() / 2
            && held.iter().all(|it| it.newest != id && it.older.iter().all(|old| old.id != id))
    }

    pub async fn draft_change_of_secret(self: &Rc<Self>, why: SecretChange) -> Result<Request, RequestError> {
        if why == SecretChange::Leaked && !self.ledger().allows(Feature::LeakedSecrets) {
            return Err(RequestError::Refused(
                "`--leaked` needs `kelpie cluster upgrade` first. Without that, use `--routine`, revoke every token, and \
                 run `kelpie cluster restart`, which ends every URL"
                    .into(),
            ));
        }
        let deadline = self.now() + NOTICE_TIMEOUT;
        loop {
            match self.compare_secrets(why).await {
                Err(_) if self.now() < deadline => self.env.rt.sleep(RETRY).await,
                outcome => return outcome.map_err(RequestError::Refused),
            }
        }
    }

    async fn compare_secrets(self: &Rc<Self>, why: SecretChange) -> Result<Request, String> {
        let (ledger, mut silent) = (self.ledger(), Vec::new());
        let (mut by_newest, mut old) = (BTreeMap::<_, Vec<_>>::new(), BTreeMap::new());
        for (member, reply) in self.ask_members(&ledger, Ask::Secrets).await {
            match reply.map(|reply| reply.body) {
                Some(Answer::Secrets(Some(held))) => {
                    by_newest.entry(held.newest).or_default().push(member.id);
                    old.extend(held.older.into_iter().map(|secret| (secret.id, secret)));
                }
                _ if member.state == State::Up => silent.push(member.id),
                _ => {}
            }
        }
        old.retain(|id, _| !ledger.retired_secrets.ids.contains(id));
        let likeliest = by_newest.iter().max_by_key(|(id, nodes)| (!old.contains_key(id), nodes.len()));
        let Some((&new, _)) = likeliest.filter(|_| silent.is_empty()) else {
            return Err(format!("no answer came from {}; try again in a moment", names(&ledger, &silent)));
        };
        by_newest.remove(&new);
        let lacking: Vec<_> = by_newest.into_values().flatten().collect();
        let advice = "put it beside the secret's file, under the same name with `.new` added";
        if !lacking.is_empty() {
            Err(format!("the new secret is missing on {}; {advice}", names(&ledger, &lacking)))
        } else if old.is_empty() {
            Err(format!(
                "no node has a new secret; make one with `kelpie secret`, and on every host {advice}"
            ))
        } else if why == SecretChange::Leaked {
            Ok(Request::ChangeLeakedSecret { new, old: old.into_keys().collect() })
        } else {
            Ok(Request::ChangeSecret { new, old: old.into_values().collect() })
        }
    }
}
