//! Going back from branches in which nothing was served: "Resuming" in `docs/internals/log.md`.

use crate::ancestry::Ancestry;
use crate::answers::{Answers, Trust};
use crate::resume;
use crate::roster::Roster;

impl Answers {
    fn rosters(&self) -> impl Iterator<Item = &Roster> {
        self.by_node.values().filter_map(|standing| standing.roster.as_ref())
    }

    pub fn before_unserved_branches(&self, roster: &Roster) -> Option<Ancestry> {
        let heard = self.rosters().map(|it| (&it.ancestry, it.provisional));
        resume::before_unserved_branches(&roster.ancestry, roster.provisional, heard)
    }

    /// Takes the answers as they were before those branches began.
    pub fn retract_to(&mut self, before: &Ancestry) {
        self.branch = before.branch();
        let rosters = self.by_node.values_mut().filter_map(|it| it.roster.as_mut()).chain(&mut self.roster);
        for roster in rosters.filter(|it| resume::is_retracted(&it.ancestry, before)) {
            roster.ancestry = before.clone();
        }
    }

    /// Only where the log would otherwise need a salvage, or where a salvage has begun to do this.
    pub fn retract_interrupted_resume(&mut self) -> Option<()> {
        let roster = self.roster.as_ref()?;
        let before = self.before_unserved_branches(roster)?;
        let heard = || self.rosters().map(|it| &it.ancestry);
        let own = |seat| {
            let standing = self.standing_of(seat).filter(|_| self.trust(seat) != Trust::Lost)?;
            Some(&standing.roster.as_ref()?.ancestry)
        };
        let seats = || roster.all_seats().map(|seat| (seat.is_excused(), own(seat)));
        let is_stranded = self.view.members.iter().all(|member| self.by_node.contains_key(&member.id))
            && !roster.survives(|seat| self.trust(seat).is_loss());
        let is_due = match resume::is_being_retracted(&roster.ancestry, heard()) {
            // A salvage's roster counts no earlier loss, so a takeover would do without the parent's keepers.
            true => is_stranded || roster.ancestry.salvages() > before.branch().salvages,
            false => is_stranded && resume::is_undisputed_resume(&roster.ancestry, seats(), heard()),
        };
        is_due.then(|| self.retract_to(&before))
    }
}
