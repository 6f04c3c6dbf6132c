//! When a status advises `kelpie cluster resume`.

use kelpie_types::COPIES;

use super::{RollCall, Stranded};

/// Enough for a few racks. The list of nodes has the rest.
const NAMES_MAX: usize = 100;

impl RollCall<'_> {
    /// The way on that removes nobody, if something waits for a missing host and the command would attest another.
    pub fn advice_to_resume(&self, stranded: &Stranded) -> Option<String> {
        let missing =
            self.unheard().filter(|it| !self.running.contains(&it.id) && !self.emptied.contains(&it.id));
        let missing: Vec<_> = missing.collect();
        let eligible = || self.answered().filter(|(_, report)| report.may_be_attested);
        let voters = || eligible().filter(|(member, _)| self.view.voters.contains(&member.id));
        let helps_voters = missing.iter().any(|member| self.is_awaited(member))
            && voters().count() >= COPIES
            && voters().any(|(_, report)| !report.is_attested);
        let helps_logs = missing.iter().any(|member| stranded.awaited.contains(&member.id))
            && stranded.could_resume
            && eligible().count() >= COPIES
            && eligible().any(|(_, report)| !report.is_attested);
        let mut names: Vec<_> = missing.iter().map(|member| member.name.as_str()).collect();
        names.sort_unstable();
        if names.len() > NAMES_MAX {
            names.splice(NAMES_MAX.., ["and more"]);
        }
        (helps_voters || helps_logs).then(|| {
            format!(
                "missing: {}. If no running host's files have been restored from a backup or a snapshot, run \
                 `kelpie cluster resume`, which goes on without them and removes nobody",
                names.join(", ")
            )
        })
    }
}
