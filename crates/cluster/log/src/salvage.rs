//! What a log remembers of having lost committed records.

use kelpie_epoch::State;
use kelpie_types::{COPIES, LogId, Position};
use serde::{Deserialize, Serialize};

use crate::ancestry::BranchId;
use crate::answers::{Answers, Trust};
use crate::messages::Standing;
use crate::poll::Purpose;
use crate::roster::Roster;
use crate::{Logs, Unavailable};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salvage {
    /// Higher than that of any earlier salvage of the log, even one that no keeper which is left has heard of.
    pub number: u16,
    /// In format 9, how many times the cluster had been restored by then.
    restores: u16,
    /// Format 9 counted a restore as a salvage, though no keeper was given up. It has its predecessor's number.
    pub only_follows_restore: bool,
    /// The mark that it began from. Lost records may have had any later position, even those of the records
    /// that it took up: the keepers that are left can't tell whether those were ever committed.
    intact_through: Position,
}

impl Salvage {
    pub(crate) fn of(answers: &Answers) -> Self {
        let previous = answers.roster.iter().flat_map(|roster| roster.salvages.last()).map(|it| it.number);
        let accepted = u16::try_from(answers.view.losses_accepted).unwrap_or(u16::MAX);
        let marks = answers.holdings().filter_map(|(_, holdings)| holdings.mark);
        Self {
            number: previous.max().unwrap_or(0).saturating_add(1).max(accepted),
            restores: 0,
            only_follows_restore: false,
            intact_through: marks.max().unwrap_or_default(),
        }
    }

    /// The branch that a salvage of format 9 stands for. Every keeper that stored it must arrive at the same.
    pub(crate) fn branch_in_format_9(self) -> BranchId {
        BranchId {
            salvages: self.number,
            random: self.intact_through.0 ^ u64::from(self.restores).reverse_bits(),
        }
    }

    pub fn intact_through(self) -> Position {
        self.intact_through
    }
}

impl Answers {
    /// For the branch of a salvage: above that of every branch heard of, and of any that an earlier loss began.
    pub fn next_count_of_salvages(&self) -> u16 {
        let rosters = self.by_node.values().filter_map(|standing| standing.roster.as_ref());
        let highest = rosters.map(|roster| roster.ancestry.salvages()).max().unwrap_or(0);
        highest.saturating_add(1).max(u16::try_from(self.view.losses_accepted).unwrap_or(u16::MAX))
    }

    /// If only pointers are left of the newest branch, a salvage makes do with keepers that missed its beginning.
    pub fn fall_back_to_a_branch_with_a_mark(&mut self) {
        if self.holdings().any(|(_, holdings)| holdings.mark.is_some()) {
            return;
        }
        let has_mark = |standing: &Standing| standing.holdings.as_ref().is_some_and(|it| it.mark.is_some());
        if let (Some((branch, earlier)), Some(roster)) = (self.choose(has_mark), &mut self.roster) {
            (self.branch, roster.ancestry) = (branch, earlier.ancestry);
        }
    }
}

impl Logs {
    /// Every salvage of the log, without disturbing its writer. One that no node has has had none.
    pub async fn salvages(&self, log: LogId) -> Result<Vec<Salvage>, Unavailable> {
        let answers = self.poll(log, Purpose::Look).await;
        let has_answered = |node| answers.by_node.contains_key(&node);
        let mut seats = answers.roster.iter().flat_map(Roster::all_seats);
        let all_have_answered = answers.view.keepers(log.partition()).into_iter().all(has_answered)
            && seats.all(|seat| answers.trust(seat) != Trust::Silent);
        let is_newest = answers.has_trusted_majority() || all_have_answered;
        is_newest
            .then(|| answers.roster.iter().flat_map(|it| it.salvages.clone()).collect())
            .ok_or(Unavailable)
    }

    /// Whether all the log's homes have answered, and none knows anything of it.
    pub async fn is_nowhere(&self, log: LogId) -> bool {
        let answers = self.poll(log, Purpose::Look).await;
        let homes = answers.view.keepers(log.partition());
        answers.roster.is_none()
            && homes.iter().all(|home| answers.by_node.contains_key(home))
            && !may_hide_a_stranded_log(log, &answers)
    }

    /// Whether the log may need a salvage, or may have had one, beyond those of the first `losses_accepted` losses.
    pub async fn may_need_salvage(&self, log: LogId, losses_accepted: u64) -> bool {
        let answers = self.poll(log, Purpose::Look).await;
        let view = &answers.view;
        let is_behind = view.losses_accepted != losses_accepted
            || answers.by_node.values().any(|standing| standing.epoch > view.number);
        let is_stranded = match answers.obstacle() {
            Some(obstacle) => obstacle.too_many_lost && !answers.has_trusted_majority(),
            None => answers.roster.is_none() && may_hide_a_stranded_log(log, &answers),
        };
        is_behind || is_stranded
    }
}

/// Whether three nodes are lost or away, and one of them may yet return with a log that nobody else has.
fn may_hide_a_stranded_log(log: LogId, answers: &Answers) -> bool {
    let (view, homes) = (&answers.view, answers.view.keepers(log.partition()));
    let is_silent_home = |node| homes.contains(&node) && !answers.by_node.contains_key(&node);
    let down = view.members.iter().filter(|it| it.state == State::Down || is_silent_home(it.id)).count();
    let is_one_out = view.losses.folders.keys().any(|&node| view.member(node).is_some());
    (down > 0 || is_one_out) && down + view.losses.folders.len() >= COPIES
}

#[cfg(test)]
mod tests {
    use kelpie_epoch::{Epoch, View};

    use super::*;
    use crate::roster::Stamp;

    fn salvage(losses_accepted: u64, heard_of: &[Salvage]) -> Salvage {
        let mut answers =
            Answers::new(LogId(256), View::new(Epoch { losses_accepted, ..Epoch::default() }), true);
        answers.roster =
            Some(Roster { salvages: heard_of.to_vec(), ..Roster::new(Stamp::default(), Vec::new()) });
        Salvage::of(&answers)
    }

    #[test]
    fn a_second_salvage_has_a_higher_number_than_one_which_its_keepers_missed() {
        let first = salvage(1, &[]);
        // Keepers that were rolled back have heard of none, and one command may salvage a log twice.
        for second in [salvage(2, &[]), salvage(1, &[first])] {
            assert!(second.number > first.number);
        }
    }
}
