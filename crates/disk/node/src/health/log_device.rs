//! Going on as a gateway when the drive of the data folder fails: "When the log device fails" in `docs/drives.md`.
//!
//! To the other nodes that is no different from a drive that hangs for good, except that calls are refused at once.
//! Nothing is ever taken up again in the same process. Only a start finds out what the files really hold.
//! `crates/testing/model/src/log_devices.rs` has the rules.

use std::cell::OnceCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use kelpie_env::{ALIGNMENT, FileError, Signal, race};
use kelpie_epoch::Sickness;
use kelpie_node_api::Advice;
use kelpie_peers::{Call, Kind, UnlessDead};
use kelpie_types::NodeId;

use crate::health::report::{NodeReport, Report};
use crate::wiring::context::Context;

/// The keeper and the drives have stopped by then, and calls to them go unanswered.
const FIRST_PROBE_TIMEOUT: Duration = Duration::from_millis(500);
const PROBE_INTERVAL: Duration = Duration::from_millis(500);
const PING_TIMEOUT: Duration = Duration::from_secs(1);
const RELAYED_TIMEOUT: Duration = Duration::from_secs(3);
const PROBE_FILE: &str = "log-device-probe";
/// A start on a drive that fails again would be refused, and that would take the guests' disks away after all. With
/// no guests, one will do.
const PROBES_TO_RETURN: u32 = 12;
/// A report's layout has no room for the fact, so it travels in this part of a problem.
const ONLY_A_GATEWAY: &str = "only serves its guests, since the drive of its data folder is out of service";
const DRIVES_WAIT: &str = "it waits, unchanged, for the drive of the data folder";
/// They would speak for logs and drives that may be gone.
const CALLS_ABOUT_THE_FOLDER: &[Kind] =
    &[Kind::Holdings, Kind::HoldingsPart, Kind::FindNameless, Kind::Salvage, Kind::ChangeDrive];

impl NodeReport {
    pub fn is_folder_aside(&self) -> bool {
        self.problems.iter().any(|problem| problem.contains(ONLY_A_GATEWAY))
    }

    /// Dead or hung.
    pub fn has_failed_drive(&self) -> bool {
        self.is_folder_aside() || kelpie_membership::tells_of_unfit_drive(&self.problems)
    }
}

impl Context {
    /// Whether the node is down only for its drive's sake, and so still serves its VMs.
    ///
    /// Nobody watches such a node or finds detours to it, so one broken link mustn't pass for its end.
    pub async fn runs_without_its_drive(&self, node: NodeId) -> bool {
        let by_any_way = Report { absent: Vec::new() }.with(UnlessDead(RELAYED_TIMEOUT));
        self.peers.view().sickness(node) == Some(Sickness::Drive)
            && (self.peers.ping(node, PING_TIMEOUT).await
                || Box::pin(self.peers.call(node, by_any_way)).await.is_ok())
    }
}

pub(crate) struct LogDevice {
    cx: Rc<Context>,
    /// Why the folder was set aside.
    failure: OnceCell<String>,
    failed: Signal,
}

impl LogDevice {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone(), failure: OnceCell::new(), failed: Signal::default() })
    }

    pub async fn watch(self: Rc<Self>) {
        let (rt, fuse) = (self.cx.rt(), self.cx.membership.fuse());
        let reason = fuse.until_blown().await;
        if self.cx.membership.is_gateway_only() {
            // It needs nothing from its folder, so no start is worth its guests' connections.
            return self.set_folder_aside(reason).await;
        }
        // A start mends a passing failure, and one on a folder that was emptied finds what is left.
        let would_start = async { self.cx.folder.check_names().await.is_err() || self.works().await };
        if rt.timeout(FIRST_PROBE_TIMEOUT, would_start).await == Ok(true) {
            return rt.halt(reason).await;
        }
        self.set_folder_aside(reason).await;
        let mut good_probes = 0;
        while good_probes < if self.cx.shards.common().has_clients() { PROBES_TO_RETURN } else { 1 } {
            rt.sleep(PROBE_INTERVAL).await;
            // An operator who has unmounted the folder hasn't yet put another there.
            let works = self.cx.folder.check_names().await.is_ok() && self.works().await;
            good_probes = if works { good_probes + 1 } else { 0 };
        }
        rt.halt(&format!("{reason}. The drive works again, and a start takes it back")).await
    }

    /// Whether it reads back what is written to it, or is only full.
    pub async fn works(&self) -> bool {
        let page = Bytes::from(self.cx.rt().random().to_le_bytes().repeat(ALIGNMENT / size_of::<u64>()));
        let round_trip = async {
            let file = self.cx.folder.open(PROBE_FILE).await?;
            file.write_synced(0, vec![page.clone()]).await?;
            file.read_uncached(0, ALIGNMENT).await
        };
        round_trip.await.map_or_else(|error| error == FileError::Full, |found| found == page)
    }

    async fn set_folder_aside(&self, reason: &str) {
        self.failure.get_or_init(|| reason.into());
        self.failed.notify();
        self.problem().inspect(|problem| tracing::error!("{problem}"));
        self.cx.peers.withdraw(CALLS_ABOUT_THE_FOLDER);
        futures::join!(
            self.cx.keeper.ask(async |there| there.peers.withdraw_all()),
            self.cx.holder.read(|there| there.set_aside(DRIVES_WAIT))
        );
        self.cx.membership.set_folder_aside();
    }

    pub fn problem(&self) -> Option<String> {
        let (me, reason) = (self.cx.membership.name(), self.failure.get()?);
        Some(format!("{me} {ONLY_A_GATEWAY} ({reason}). {}", Advice::ReplaceLogDevice))
    }

    /// For the work that a node does for its folder's sake.
    pub async fn while_in_service(self: Rc<Self>, work: impl Future<Output = ()>) {
        race(self.failed.until(|| self.failure.get().map(drop)), work).await
    }
}
