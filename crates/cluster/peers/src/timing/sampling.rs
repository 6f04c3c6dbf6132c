//! Timing peers that weren't chosen for being late.
//!
//! A node pings the peers that keep it waiting, and hardly any others. So a few slow hosts can make up most of its
//! round trips, and pass for a slow cluster. Their slack would then have it wait for the very hosts that it could go
//! round. While there is slack, a few members are therefore timed at random, and have the last word.

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kelpie_epoch::State;
use kelpie_types::NodeId;

use super::congestion::SLACK_MAX;
use crate::Peers;
use crate::envelope::Ping;

/// If a tenth of the members are slow, most of so many are in one sample of a thousand.
const SAMPLE_SIZE: usize = 9;

impl Peers {
    pub(super) fn sample_if_due(&self) {
        if self.0.timing.congestion.claim_sampling(self.rt().now()) {
            self.rt().spawn(self.clone().sample());
        }
    }

    async fn sample(self) {
        let (rt, began, members) = (self.rt(), self.rt().now(), self.members_at_random());
        let ping = |&peer| rt.timeout(2 * SLACK_MAX, self.send(self.way_to(peer), peer, &Ping, None));
        let mut pings: FuturesUnordered<_> = members.iter().map(ping).collect();
        let mut answers = 0;
        while let Some(answer) = pings.next().await {
            if let Ok(Ok(())) = answer {
                answers += 1;
                if answers == members.len().div_ceil(2) {
                    let median = rt.now() - began;
                    let until = self.0.timing.congestion.note_sample(median, rt.now());
                    self.egress().note_round_trip(median, until);
                }
            }
        }
    }

    fn members_at_random(&self) -> Vec<NodeId> {
        let view = self.view();
        let others = view.members.iter().filter(|it| it.state == State::Up && it.id != self.me());
        let mut others: Vec<_> = others.map(|member| member.id).collect();
        let count = others.len().min(SAMPLE_SIZE);
        (0..count).map(|_| others.swap_remove((self.rt().random() % others.len() as u64) as usize)).collect()
    }
}
