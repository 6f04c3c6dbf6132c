//! Keeping what may be a backup from a writer that has run on through its restore: "Moving" in `docs/internals/log.md`.
//!
//! To a keeper, such a writer looks like the one that comes to repair it after it alone has gone back. Only the
//! writer's other keepers can tell, since restored ones have rebooted, and don't answer as their old seats. The keeper
//! asks them itself, so the proof is newer than its own restore, whatever the writer's release and however it pauses.
//! `crates/testing/model/src/late_writers.rs` has the rules.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_env::sabotage::{Rule, broken};
use kelpie_peers::{Call, Reliable};
use kelpie_types::{LogId, NodeId, Set};

use super::Keeper;
use super::kept::Kept;
use crate::PATIENCE;
use crate::messages::{Ask, Install};
use crate::record::Generation;
use crate::roster::{Roster, quorum_size};

impl Keeper {
    /// Whether it has the log only from before its reboot. A restore may leave no other sign.
    pub(super) fn may_hold_backup(&self, log: LogId) -> bool {
        let is_from_before = |kept: &Kept| kept.mark.is_some() && !self.is_seated(kept);
        self.logs.borrow().get(&log).is_some_and(is_from_before) && !broken(Rule::TrustLateWriters)
    }

    /// An install erases any other branch. And the seat that it gives lets the writer bring its own mark, which a keeper
    /// that knows of its restore refuses too.
    pub(super) async fn may_install(&self, from: NodeId, install: &Install) -> bool {
        let is_in_doubt = match self.logs.borrow().get(&install.log) {
            _ if install.is_creation || broken(Rule::TrustLateWriters) => false,
            Some(kept) if self.is_seated(kept) => false,
            Some(kept) => self.may_be_restored(kept) || (kept.mark.is_some() && !kept.is_on(install.branch)),
            None => self.started_on_copy,
        };
        if !is_in_doubt {
            return true;
        }
        let mut leads = self.peers.view().keepers(install.log.partition()).into_vec();
        leads.extend([from, self.peers.me()]);
        Box::pin(self.hear_old_set(install.log, install.stamp.generation, None, leads)).await
    }

    /// Retiring erases the log in any branch.
    pub(super) async fn may_retire(&self, log: LogId, roster: &Roster) -> bool {
        let (generation, leads) = (roster.stamp.generation, || roster.nodes().into_vec());
        !self.may_hold_backup(log)
            || Box::pin(self.hear_old_set(log, generation, Some(roster.clone()), leads())).await
    }

    /// Whether a quorum answers as its seats, of the first set of the newest roster of `generation` that can be found. A
    /// second set proves nothing, since the writer may have seated that after the restore.
    async fn hear_old_set(
        &self,
        log: LogId,
        generation: Generation,
        mut newest: Option<Roster>,
        mut leads: Vec<NodeId>,
    ) -> bool {
        let (mut asked, mut seats, mut answered) = (Set::default(), Vec::new(), 0);
        let (mut calls, mut broadcast) = (FuturesUnordered::new(), None);
        loop {
            for node in leads.drain(..).filter(|&node| asked.insert(node)) {
                let ask = Ask { log, fence: None, durable: false };
                calls.push(self.peers.call(node, ask.with(Reliable(PATIENCE))));
            }
            let Some(reply) = calls.next().await else {
                if newest.is_some() || broadcast.is_some() {
                    return false;
                }
                // Its keepers may be anywhere, if placement has changed.
                let Some(permit) = self.peers.broadcast(answered, asked.len()) else { return false };
                broadcast = Some(permit);
                let view = self.peers.view();
                leads.extend(view.members.iter().map(|member| member.id).filter(|&node| view.is_up(node)));
                continue;
            };
            let Some(standing) = reply.ok().filter(|it| it.is_possible()) else { continue };
            answered += 1;
            seats.extend(standing.seat);
            let is_newer = |it: &Roster| {
                it.stamp.generation == generation
                    && newest.as_ref().is_none_or(|known| known.stamp < it.stamp)
            };
            if let Some(roster) = standing.roster.filter(is_newer) {
                leads.extend(roster.seats.iter().filter(|seat| seat.is_filled()).map(|seat| seat.node));
                newest = Some(roster);
            }
            let has_quorum = |it: &Roster| {
                it.seats.iter().filter(|seat| seats.contains(seat)).count() >= quorum_size(&it.seats)
            };
            if newest.as_ref().is_some_and(has_quorum) {
                return true;
            }
        }
    }
}
