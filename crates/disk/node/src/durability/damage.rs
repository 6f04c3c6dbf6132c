//! Telling the voters when the holder has dropped copies as ruined, so that the epoch's losses count them.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kelpie_membership::Request;

use crate::wiring::context::Context;

const INTERVAL: Duration = Duration::from_secs(2);

/// How much of the holder's damage the voters know of.
pub(crate) struct DamageReporter {
    cx: Rc<Context>,
    /// How many of the copies that the holder has found ruined the epoch's losses account for.
    ruined_copies_reported: Cell<u64>,
    /// An epoch that shows the last of them.
    epoch_of_last_report: Cell<u64>,
}

impl DamageReporter {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self {
            cx: cx.clone(),
            ruined_copies_reported: Cell::default(),
            epoch_of_last_report: Cell::default(),
        })
    }

    /// Whether the holder has found more copies ruined than the epoch's losses account for.
    pub fn is_unreported(&self, ruined_copies: u64) -> bool {
        ruined_copies > self.ruined_copies_reported.get()
    }

    /// A copy that is dropped as ruined leaves no trace, so the same on three hosts would go unnoticed.
    pub async fn report_damage(self: Rc<Self>) {
        loop {
            self.cx.rt().sleep(INTERVAL).await;
            let ruined = self.cx.holder.read(|there| there.holder.ruined_copies()).await;
            let request = Request::ReportDamage { node: self.cx.peers.me() };
            if self.is_unreported(ruined) && self.cx.membership.request(request).await.is_ok() {
                self.ruined_copies_reported.set(ruined);
                self.epoch_of_last_report.set(self.cx.peers.view().number);
            }
        }
    }

    pub fn epoch_of_last_report(&self) -> u64 {
        self.epoch_of_last_report.get()
    }
}
