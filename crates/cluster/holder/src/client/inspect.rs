//! Asking what an object's homes have, for surveys and for what a check finds wanting.

use std::collections::BTreeMap;

use futures::future::join_all;
use futures::{StreamExt, stream};
use kelpie_store::CopyInfo;
use kelpie_types::{BlockMask, COPIES, NodeId, ObjectId, Pin, Position};

use super::Objects;
use crate::NEAR_NODES;
use crate::messages::{Dispute, Doubt, INSPECTIONS_PER_MESSAGE, Inspect, Missed, Outrun};

pub(super) const CALLS_AT_ONCE: usize = 16;

/// Objects, and the version that is needed of each.
pub(super) type Versions = BTreeMap<ObjectId, Position>;

impl Objects {
    /// Those of the objects that no home is seen to have an undamaged copy of, at the version given.
    /// No drive is read, and the `absent` nodes aren't asked.
    pub async fn missing(&self, mut objects: Versions, absent: &[NodeId]) -> Versions {
        let has_it = |copy: &CopyInfo, version| !copy.damaged && copy.coverage.version() >= version;
        self.take_matching(&mut objects, absent, has_it).await;
        objects
    }

    /// Those of the objects that some home is seen to have writes to after the version given. No drive is read.
    pub async fn written_beyond(&self, mut objects: Versions) -> Versions {
        let is_later =
            |copy: &CopyInfo, version| copy.coverage.spans().last().is_some_and(|&(_, to)| to > version);
        self.take_matching(&mut objects, &[], is_later).await
    }

    /// Takes out the objects of which some home's copy `matches`.
    async fn take_matching(
        &self,
        objects: &mut Versions,
        absent: &[NodeId],
        matches: impl Fn(&CopyInfo, Position) -> bool,
    ) -> Versions {
        let (view, mut taken) = (self.peers.view(), Versions::new());
        for rank in 0..COPIES {
            let mut by_home: BTreeMap<NodeId, Vec<ObjectId>> = BTreeMap::new();
            for (count, &object) in objects.keys().enumerate() {
                if let Some(&home) =
                    view.homes(object.partition()).get(rank).filter(|it| !absent.contains(it))
                {
                    by_home.entry(home).or_default().push(object);
                }
                if count % INSPECTIONS_PER_MESSAGE == 0 {
                    kelpie_env::yield_now().await;
                }
            }
            let messages = by_home.iter().flat_map(|(&home, objects)| {
                objects.chunks(INSPECTIONS_PER_MESSAGE).map(move |objects| (home, objects.to_vec()))
            });
            let calls =
                stream::iter(messages).map(|(home, objects)| self.peers.call(home, Inspect { objects }));
            let mut replies = calls.buffer_unordered(CALLS_AT_ONCE);
            while let Some(reply) = replies.next().await {
                for copy in reply.unwrap_or_default().held() {
                    if objects.get(&copy.object).is_some_and(|&version| matches(&copy, version)) {
                        taken.extend(objects.remove_entry(&copy.object));
                    }
                }
            }
        }
        taken
    }

    /// Whether some home has replaced a pinned block by a later one. `None` if none answers.
    pub async fn is_outrun(&self, object: ObjectId, pins: &[Pin]) -> Option<bool> {
        let calls = self
            .peers
            .view()
            .homes(object.partition())
            .into_iter()
            .map(|home| self.peers.call(home, Outrun { object, pins: pins.to_vec() }));
        join_all(calls).await.into_iter().flatten().max()
    }

    /// The same, but a no takes every home's answer. To the plain question, one that can't read its map says no too.
    pub async fn is_surely_outrun(&self, object: ObjectId, pins: &[Pin]) -> Option<bool> {
        let ask = async |home| {
            let missed = Missed { object, pins: pins.to_vec(), counts_gone: true };
            let missed = self.peers.call(home, missed).await.ok()?;
            if missed.as_ref().is_some_and(|missed| missed.iter().all(BlockMask::is_empty)) {
                return Some(false);
            }
            let outrun = Outrun { object, pins: pins.to_vec() };
            let is_outrun = self.peers.call(home, outrun).await.ok()?;
            (is_outrun || missed.is_some()).then_some(is_outrun)
        };
        let answers = join_all(self.peers.view().homes(object.partition()).into_iter().map(ask)).await;
        if answers.contains(&Some(true)) { Some(true) } else { answers.into_iter().min()? }
    }

    /// Whether some home is seen to serve a pinned block that another doesn't.
    pub async fn homes_differ(&self, object: ObjectId, pins: &[Pin]) -> bool {
        let calls = self.peers.view().homes(object.partition()).into_iter().map(|home| {
            let missed = Missed { object, pins: pins.to_vec(), counts_gone: true };
            self.peers.call(home, missed)
        });
        let answers: Vec<_> = join_all(calls).await.into_iter().flatten().flatten().collect();
        answers.iter().any(|missed| *missed != answers[0])
    }

    /// Has the nodes that are likely to have copies give the homes every block that those have replaced.
    pub async fn dispute(&self, object: ObjectId) {
        let nodes = self.peers.view().first_up(object.partition(), NEAR_NODES);
        let ask = |node| self.peers.call(node, Dispute(object));
        join_all(nodes.into_iter().map(ask)).await;
    }

    /// Has the object's holders, and the nodes next in line, make sure that its homes have all they have.
    pub async fn prompt_recovery(&self, object: ObjectId) {
        let nodes = self.peers.view().first_up(object.partition(), NEAR_NODES);
        join_all(nodes.into_iter().map(|node| self.peers.call(node, Doubt(vec![object.partition()])))).await;
    }
}
