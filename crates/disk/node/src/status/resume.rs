//! When a status advises `kelpie cluster resume`.

use kelpie_epoch::Member;
use kelpie_types::{COPIES, Life, NodeId};

use super::{RollCall, Stranded};
use crate::report::NodeReport;

/// Enough for a few racks. The list of nodes has the rest.
const NAMES_MAX: usize = 100;

impl RollCall<'_> {
    /// The way on that removes nobody, if something waits for a missing host and the command would change that.
    pub fn advice_to_resume(
        &self,
        stranded: &Stranded,
        waived_life: impl Fn(NodeId) -> Option<Life>,
    ) -> Option<String> {
        let missing =
            self.unheard().filter(|it| !self.running.contains(&it.id) && !self.emptied.contains(&it.id));
        let missing: Vec<_> = missing.collect();
        let eligible = || self.answered().filter(|(_, report)| report.may_be_attested);
        let voters = || eligible().filter(|(member, _)| self.view.voters.contains(&member.id));
        let do_voters_wait = missing.iter().any(|member| self.is_awaited(member));
        let do_logs_wait = missing.iter().any(|member| stranded.awaited.contains(&member.id))
            && stranded.could_resume
            && eligible().count() >= COPIES;
        let could_agree = voters().count() >= COPIES;
        let would_help = |lacks_it: &dyn Fn(&Member, &NodeReport) -> bool| {
            (do_voters_wait && could_agree && voters().any(|(it, report)| lacks_it(it, report)))
                || (do_logs_wait && eligible().any(|(it, report)| lacks_it(it, report)))
        };
        let mut names: Vec<_> = missing.iter().map(|member| member.name.as_str()).collect();
        names.sort_unstable();
        if names.len() > NAMES_MAX {
            names.splice(NAMES_MAX.., ["and more"]);
        }
        let advice = if would_help(&|_, report| !report.is_attested) {
            "If no running host's files have been restored from a backup or a snapshot, run `kelpie cluster resume`, \
             which goes on without them wherever that leaves a margin, and removes nobody"
        } else if (could_agree || !do_voters_wait)
            && would_help(&|member, _| waived_life(member.id) != Some(member.life))
        {
            "All that has a margin is resuming. For what stays stopped, start one of them. Failing that, \
             `kelpie cluster resume --yes` goes on with no margin: if even one running host is on older files than it \
             last had, or its drive has lost its last write, saved writes are undone"
        } else {
            return None;
        };
        Some(format!("missing: {}. {advice}", names.join(", ")))
    }
}
