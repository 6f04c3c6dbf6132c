//! The secrets that the cluster has had. Nothing here is itself secret, since every node stores the epoch.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

/// OpenSSL follows a chain of 100 certificates at most, and a change that is under way needs some.
const ENDORSEMENTS_KEPT: usize = 90;

/// A hash of a secret.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SecretId(pub [u8; 16]);

/// A secret that a newer one is to replace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldSecret {
    pub id: SecretId,
    /// A certificate in which its authority vouches for the newer one's, so that tokens go on trusting the nodes.
    pub endorsement: Vec<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredSecrets {
    /// No node takes these, whatever its files say.
    pub ids: BTreeSet<SecretId>,
    /// Of the latest few, oldest first.
    pub endorsements: Vec<Vec<u8>>,
}

impl RetiredSecrets {
    pub fn add(&mut self, secret: &OldSecret) {
        if self.ids.insert(secret.id) {
            self.endorsements.push(secret.endorsement.clone());
            self.endorsements.drain(..self.endorsements.len().saturating_sub(ENDORSEMENTS_KEPT));
        }
    }

    /// Each earlier authority endorsed one of these, so no endorsement is of any use afterwards.
    pub fn add_leaked(&mut self, secrets: &[SecretId]) {
        self.ids.extend(secrets);
        self.endorsements.clear();
    }

    /// Whether what was granted under a secret still stands. Secrets are numbered from zero, in the order of their use.
    pub fn honours(&self, secret_number: u64) -> bool {
        secret_number >= self.ids.len().saturating_sub(self.endorsements.len()) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leak_ends_the_grants_of_every_secret_so_far_and_of_no_later_one() {
        let mut retired = RetiredSecrets::default();
        let routine = |id| OldSecret { id: SecretId([id; 16]), endorsement: vec![id] };
        retired.add(&routine(0));
        assert!(retired.honours(0));
        retired.add_leaked(&[SecretId([1; 16])]);
        retired.add(&routine(2));
        assert_eq!([0, 1, 2, 3].map(|number| retired.honours(number)), [false, false, true, true]);
    }

    // Known issue: bug 1847.
    #[test]
    #[should_panic(expected = "the first tokens end at change 91")]
    fn the_first_endorsement_is_kept_for_ever() {
        let mut retired = RetiredSecrets::default();
        for change in 1..=u8::MAX {
            retired.add(&OldSecret { id: SecretId([change; 16]), endorsement: vec![change] });
            assert_eq!(retired.endorsements[0], [1], "the first tokens end at change {change}");
        }
    }
}
