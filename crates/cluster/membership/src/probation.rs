//! When a node that was marked down while it ran may ask to be up again.
//!
//! Hearing its neighbours isn't enough. To a slow node all its peers seem slow, so it is patient with answers that they
//! wouldn't count, and a starved one has quick moments. It would fall again at once, and each change costs every node work.
//! A restart forgets all this, so a rebooted host is never kept waiting. Nor is one that the cluster may need.

use std::collections::BTreeSet;
use std::time::Duration;

use kelpie_env::Instant;
use kelpie_epoch::{Identity, State};

use crate::heartbeats::beats_in;
use crate::ledger::Ledger;
use crate::seats::SEATS;

const FALLS_KEPT: Duration = Duration::from_secs(600);
/// For how many beats it must have been answered promptly, after its first fall, its second, and so on.
const PROMPT_BEATS: [u64; 5] = [1, 20, 40, 80, 120];

#[derive(Default)]
pub struct Probation {
    /// The last epoch seen, and the state that it gave this life of the node.
    last: Option<(u64, State)>,
    /// As of the latest. A node that stays down stays on probation.
    falls: Vec<Instant>,
}

impl Probation {
    /// Takes note of an epoch.
    pub fn follow(&mut self, ledger: &Ledger, me: &Identity, now: Instant) {
        let state = ledger.member(me.node).filter(|it| it.life == me.life).map(|it| it.state);
        let last = std::mem::replace(&mut self.last, state.map(|state| (ledger.number, state)));
        // It takes two epochs to come up and go down again, and a slow node may have missed them.
        let was_up = |(number, state)| state == State::Up || ledger.changed(me.node) > number + 1;
        if state.is_some_and(|state| state != State::Up) && last.is_some_and(was_up) {
            self.falls.retain(|&at| now - at < FALLS_KEPT);
            self.falls.push(now);
        }
    }

    pub fn is_served(&self, ledger: &Ledger, prompt_beats: u64, repair_after: Duration) -> bool {
        let wanted = PROMPT_BEATS.into_iter().take(self.falls.len()).max().unwrap_or(0);
        // Any longer, and a node that was well as soon as it had fallen would go out.
        prompt_beats >= wanted.min(beats_in(repair_after).max(1)) || is_short_of_hosts(ledger)
    }
}

/// Whether two more failures could stop disks, or the voters. A slow host is then better than none.
fn is_short_of_hosts(ledger: &Ledger) -> bool {
    let up = ledger.members.iter().filter(|member| member.state == State::Up && member.takes_data());
    ledger.mass_failure || BTreeSet::from_iter(up.map(|member| &member.host)).len() < SEATS
}
