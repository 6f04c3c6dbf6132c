//! The slow round that finds what no event announced: rotten blocks, and homes without their copy.

use std::rc::Rc;
use std::time::Duration;

use kelpie_env::Pacer;
use kelpie_store::CopyInfo;
use kelpie_types::{BLOCK_SIZE, NodeId, ObjectId};

use crate::Holder;
use crate::messages::{Match, Offer};
use crate::recovery::Cause;

const SCRUB_RATE_IDLE: u64 = 16 << 20;
const SCRUB_RATE_BUSY: u64 = 4 << 20;
/// Visiting an object costs about as much as reading this much, however small it is.
const VISIT_COST: u64 = 64 * BLOCK_SIZE as u64;
/// One object in this many has its homes asked whether they have it too.
const SPOT_CHECK_EVERY: u64 = 16;
/// Write-back that is under way explains a home that is behind. One that stays behind this long has
/// no excuse.
const LOOKS_MAX: u32 = 4;
const BETWEEN_LOOKS: Duration = Duration::from_secs(2);
const BETWEEN_ROUNDS: Duration = Duration::from_secs(20);
const WHILE_PAUSED: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);

impl Holder {
    /// The next copies after `previous` in id order, which keeps each disk's together.
    pub fn copies_after(&self, previous: Option<ObjectId>, limit: usize) -> Vec<ObjectId> {
        let copies = self.store.scan(previous.unwrap_or_default(), limit + 1).into_iter();
        copies.map(|copy| copy.object).filter(|&object| Some(object) > previous).take(limit).collect()
    }

    pub(crate) async fn scrub(self: Rc<Self>) {
        let rt = self.peers.rt();
        let pacer = Pacer::new(rt.clone(), Duration::ZERO);
        let mut previous = None;
        loop {
            let rate = self.peers.view().settings.scrub_rate;
            let rate = rate.unwrap_or(if self.has_guests() { SCRUB_RATE_BUSY } else { SCRUB_RATE_IDLE });
            if rate == 0 {
                rt.sleep(WHILE_PAUSED).await;
                continue;
            }
            if previous.is_none() {
                rt.sleep(rt.jitter(BETWEEN_ROUNDS)).await;
            }
            previous = self.copies_after(previous, 1).pop();
            let Some(object) = previous else { continue };
            // Damage is marked in the store, and mended from there.
            let bytes = self.store.verify(object).await.unwrap_or(0);
            self.scrubbed_bytes.update(|total| total + bytes);
            if rt.random().is_multiple_of(SPOT_CHECK_EVERY) {
                self.spot_check(object).await;
            }
            pacer.pay(bytes.max(VISIT_COST), rate).await;
        }
    }

    async fn spot_check(&self, object: ObjectId) {
        let view = self.peers.view();
        let Some(copy) = self.store.info(object) else { return };
        for home in
            view.homes(object.partition()).into_iter().filter(|&n| n != self.peers.me() && view.is_up(n))
        {
            let mut looks = 0;
            while self.store.info(object).as_ref() == Some(&copy) && self.lacks(home, &copy).await {
                looks += 1;
                if looks == LOOKS_MAX {
                    return self.doubt(object.partition(), Cause::SpotCheck);
                }
                self.peers.rt().sleep(BETWEEN_LOOKS).await;
            }
        }
    }

    async fn lacks(&self, home: NodeId, copy: &CopyInfo) -> bool {
        let offer = Offer(vec![(copy.object, copy.coverage.clone())]);
        let reply = self.peers.call(home, offer, PATIENCE).await;
        reply.is_ok_and(|reply| matches!(reply.matches[..], [Match::Behind | Match::Absent]))
    }
}
