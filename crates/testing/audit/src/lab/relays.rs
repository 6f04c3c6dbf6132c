//! Killing vhost-user relays. Their guests hang until they are booted again, and lose no answered write.

use std::fs;

use rustix::process::{Pid, Signal, getpid, kill_process};

use super::nemesis::Nemesis;
use crate::error::Result;
use crate::history::FaultKind;
use crate::record::Moment;

impl Nemesis<'_> {
    pub(super) fn kill_relays(&mut self) -> Result<()> {
        if self.rng.bool() {
            self.cue(Moment::Reservation, 5, &[]);
        }
        self.hold(2..=500)?;
        self.fault(FaultKind::KillRelays, &[], |this| {
            // A relay leaves its parent, and so falls to the trial, which is the first process of its namespace.
            for anchor in relays_under(getpid()) {
                let victims = relays_under(anchor).into_iter().chain(this.rng.bool().then_some(anchor));
                // It fails only for one that has ended since.
                if victims.filter(|&victim| kill_process(victim, Signal::KILL).is_ok()).count() > 0 {
                    this.recorder.tally("relays killed");
                }
            }
            Ok(())
        })
    }
}

fn relays_under(parent: Pid) -> Vec<Pid> {
    let relay = |process: fs::DirEntry| {
        let status = fs::read_to_string(process.path().join("stat")).ok()?;
        let (id, rest) = status.split_once(" (kelpie-relay) ")?;
        let (state, rest) = rest.split_once(' ')?;
        let is_live_child = state != "Z" && rest.starts_with(&format!("{} ", parent.as_raw_nonzero()));
        Pid::from_raw(id.parse().ok()?).filter(|_| is_live_child)
    };
    fs::read_dir("/proc").into_iter().flatten().flatten().filter_map(relay).collect()
}
