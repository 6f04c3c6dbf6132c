//! Asking other nodes for their reports.

use std::rc::Rc;
use std::time::Duration;

use futures::future::join_all;
use kelpie_epoch::{Member, View};
use kelpie_peers::{Call, Repeated};
use kelpie_types::NodeId;

use crate::health::report::{NodeReport, Report};
use crate::wiring::context::Context;

const REPORT_TIMEOUT: Duration = Duration::from_millis(1500);
/// What is left of a status's two seconds for asking again which logs the silent nodes have stranded.
pub(crate) const SECOND_REPORT_TIMEOUT: Duration = Duration::from_millis(400);

/// A report that can't be true counts as none.
pub(crate) struct Reports {
    cx: Rc<Context>,
}

impl Reports {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        Rc::new(Self { cx: cx.clone() })
    }

    pub async fn ask(&self, node: NodeId, absent: Vec<NodeId>) -> Option<NodeReport> {
        let is_expected = absent.is_empty() && self.cx.peers.view().is_up(node);
        let timeout = if is_expected { REPORT_TIMEOUT } else { SECOND_REPORT_TIMEOUT };
        self.cx
            .peers
            .call(node, Report { absent }.with(Repeated(timeout)))
            .await
            .ok()
            .filter(NodeReport::is_plausible)
    }

    /// For a question that has no need to end within a status's two seconds.
    pub async fn ask_at_length(&self, node: NodeId, absent: Vec<NodeId>) -> Option<NodeReport> {
        self.cx
            .peers
            .call(node, Report { absent }.with(Repeated(2 * REPORT_TIMEOUT)))
            .await
            .ok()
            .filter(NodeReport::is_plausible)
    }

    /// One entry for each node of [either role](kelpie_epoch::Epoch::everybody), in order.
    pub async fn gather_from_everybody(
        &self,
        view: &View,
        ask: impl Fn(&Member) -> bool,
    ) -> Vec<Option<NodeReport>> {
        self.gather_from(view.everybody(), ask, &[]).await
    }

    /// One entry for each storage node, in order.
    pub async fn gather(
        &self,
        view: &View,
        ask: impl Fn(&Member) -> bool,
        absent: &[NodeId],
    ) -> Vec<Option<NodeReport>> {
        self.gather_from(view.members.iter(), ask, absent).await
    }

    async fn gather_from(
        &self,
        members: impl Iterator<Item = &Member>,
        ask: impl Fn(&Member) -> bool,
        absent: &[NodeId],
    ) -> Vec<Option<NodeReport>> {
        let report = async |member: &Member| {
            if ask(member) { self.ask(member.id, absent.to_vec()).await } else { None }
        };
        join_all(members.map(report)).await
    }
}
