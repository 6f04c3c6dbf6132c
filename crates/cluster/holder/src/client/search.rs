//! Looking for a version that an object's holders haven't served. It may be on a former holder, or in pieces.
//!
//! Each copy is read as soon as some node names it, and the first good answer ends the search. So a silent node holds
//! up only a search that finds nothing, which hears everybody out.

use std::future::poll_fn;
use std::ops::ControlFlow::{self, Break, Continue};
use std::task::Poll;
use std::time::Duration;

use futures::future::LocalBoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kelpie_env::race;
use kelpie_epoch::{Nodes, State};
use kelpie_peers::{Call, Hedge, Once};
use kelpie_types::{BlockRuns, Coverage, NodeId, ObjectId};

use super::read::{Copies, covering, joined};
use super::reader::{READ_TIMEOUT, Reading};
use super::{Objects, ReadError};
use crate::messages::ListPieces;

const PATIENCE: Duration = Duration::from_millis(500);

/// Every step breaks off with the blocks, as soon as there are any.
type Step<T = ()> = ControlFlow<BlockRuns, T>;
/// A node's list of its copies, if it answers, and the round that waits for it, if any.
type Listing = (Option<usize>, NodeId, Option<Vec<Coverage>>);

pub(super) struct Search<'a> {
    objects: &'a Objects,
    /// It goes on throughout, since a holder that is late may yet answer.
    reading: Reading,
    refusal: ReadError,
    listings: FuturesUnordered<LocalBoxFuture<'a, Listing>>,
    rounds: Vec<Round>,
    copies: Copies,
    /// How many copies were known at the last attempt to piece them together.
    pieces_tried: usize,
    hints_tried: Nodes,
}

/// Of the nodes that are up, and were asked together.
#[derive(Default)]
struct Round {
    asked: usize,
    awaited: usize,
    answered: usize,
}

impl Round {
    fn have_most_answered(&self) -> bool {
        2 * self.answered > self.asked
    }
}

impl Objects {
    /// The coverage of each of a node's copies, if it answers.
    pub(super) async fn list_pieces(&self, node: NodeId, object: ObjectId) -> Option<Vec<Coverage>> {
        self.peers.call(node, ListPieces(object).with(Once(PATIENCE))).await.ok()
    }
}

impl<'a> Search<'a> {
    pub fn new(objects: &'a Objects, reading: Reading, refusal: ReadError) -> Self {
        let (listings, rounds, copies, pieces_tried, hints_tried) = Default::default();
        Self { objects, reading, refusal, listings, rounds, copies, pieces_tried, hints_tried }
    }

    pub async fn run(mut self) -> Step {
        let (objects, wanted) = (self.objects, self.reading.wanted().clone());
        let (rt, view, partition) = (objects.peers.rt(), objects.peers.view(), wanted.object.partition());
        let give_up_at = rt.now() + READ_TIMEOUT;
        self.follow_hints().await?;

        let mut near = objects.likely_nodes(partition);
        near.extend(view.homes(partition).into_iter().filter(|&home| !view.is_up(home)));
        // Otherwise the trouble is overload or this node's own link, and asking everybody would only make it worse.
        let may_widen = self.list(&near).await?;
        self.until(|search| search.reading.is_stuck()).await?;
        if joined(&self.copies).version() >= wanted.version {
            self.piece_together().await?;
        }
        // The same goes if several copies are late.
        if covering(&mut self.copies, wanted.version).iter().filter(|&&it| self.reading.awaits(it)).count()
            > 1
        {
            self.until(|search| search.reading.has_ended()).await?;
        }

        let members = view.members.iter().filter(|member| member.state != State::Out);
        let far: Vec<_> = members.map(|member| member.id).filter(|node| !near.contains(node)).collect();
        if may_widen && !far.is_empty() {
            self.widen(&far).await?;
        }
        // A late answer may name the last piece.
        while !(self.listings.is_empty()
            && self.reading.has_ended()
            && self.pieces_tried == self.copies.len())
        {
            self.until(|search| {
                let has_new_pieces = search.pieces_tried < search.copies.len() && search.reading.is_stuck();
                has_new_pieces || (search.listings.is_empty() && search.reading.has_ended())
            })
            .await?;
            self.piece_together().await?;
        }

        let sources = covering(&mut self.copies, wanted.version);
        // Holders that have let a read time out would only be slowed by more.
        if sources.len() > 1
            && rt.now() < give_up_at
            && let Ok(Some(blocks)) = rt.deadline(give_up_at, objects.read_by_halves(wanted, &sources)).await
        {
            return Break(blocks);
        }
        Continue(())
    }

    /// Reads from the nodes where the partition was last found. Its holders have been asked.
    async fn follow_hints(&mut self) -> Step {
        let (view, partition) = (self.objects.peers.view(), self.reading.wanted().object.partition());
        let holders = view.holders(partition);
        for node in self.objects.whereabouts.of(partition) {
            if view.is_up(node) && !holders.contains(&node) && !self.hints_tried.contains(&node) {
                self.hints_tried.push(node);
                self.reading.also_ask(node);
            }
        }
        self.until(|search| search.reading.is_stuck()).await
    }

    /// Asks every other member. Reads take their turns at that in order, and none keeps its turn for a silent node.
    async fn widen(&mut self, far: &[NodeId]) -> Step {
        let turns = &self.objects.wide_searches;
        let turn = match self.refusal {
            // Its reader most likely needs only a newer inode, and mustn't wait in line for that.
            ReadError::Gone => turns.try_acquire().ok(),
            ReadError::Unavailable => self.beside(turns.acquire()).await?.ok(),
        };
        if turn.is_some() {
            // A read that was ahead of this one may have found the partition.
            self.follow_hints().await?;
            self.list(far).await?;
        }
        Continue(())
    }

    /// Asks these nodes for their copies, and waits for all but the stragglers. Says whether most have answered.
    async fn list(&mut self, nodes: &[NodeId]) -> Step<bool> {
        let (objects, object, nth) = (self.objects, self.reading.wanted().object, self.rounds.len());
        let (rt, view, mut asked) = (objects.peers.rt(), objects.peers.view(), 0);
        for &node in nodes {
            let round = view.is_up(node).then_some(nth);
            asked += usize::from(round.is_some());
            self.listings
                .push(objects.list_pieces(node, object).map(move |it| (round, node, it)).boxed_local());
        }
        self.rounds.push(Round { asked, awaited: asked, answered: 0 });
        let began = rt.now();
        self.until(|search| search.rounds[nth].awaited == 0 || search.rounds[nth].have_most_answered())
            .await?;
        let patience = Hedge::Read { blocks: 0 }.after(rt.now() - began);
        rt.timeout(patience, self.until(|search| search.rounds[nth].awaited == 0))
            .await
            .unwrap_or(Continue(()))?;
        Continue(self.rounds[nth].have_most_answered())
    }

    async fn piece_together(&mut self) -> Step {
        if std::mem::replace(&mut self.pieces_tried, self.copies.len()) == self.copies.len() {
            return Continue(());
        }
        let attempt = self.objects.read_pieces(self.reading.wanted().clone(), self.copies.clone());
        self.beside(attempt).await?.map_or(Continue(()), Break)
    }

    /// Goes on searching while it waits for something else.
    async fn beside<T>(&mut self, other: impl Future<Output = T>) -> Step<T> {
        let found = self.until(|_| false).map(|step| step.map_continue(|()| unreachable!("it never stops")));
        race(found, other.map(Continue)).await
    }

    /// Takes in the nodes' lists, and reads the copies that they name, until `is_done`.
    async fn until(&mut self, is_done: impl Fn(&Self) -> bool) -> Step {
        poll_fn(|context| {
            while let Poll::Ready(Some(listing)) = self.listings.poll_next_unpin(context) {
                self.take(listing);
            }
            match self.reading.poll_outcome(context) {
                Poll::Ready(Ok(blocks)) => Poll::Ready(Break(blocks)),
                _ if is_done(self) => Poll::Ready(Continue(())),
                _ => Poll::Pending,
            }
        })
        .await
    }

    fn take(&mut self, (round, node, pieces): Listing) {
        if let Some(round) = round.map(|nth| &mut self.rounds[nth]) {
            round.awaited -= 1;
            round.answered += usize::from(pieces.is_some());
        }
        let (wanted, pieces) = (self.reading.wanted(), pieces.unwrap_or_default());
        if pieces.iter().any(|coverage| coverage.contains(wanted.version)) {
            self.objects.whereabouts.note(wanted.object.partition(), node);
            self.reading.also_ask(node);
        }
        self.copies.extend(pieces.into_iter().map(|coverage| (node, coverage)));
    }
}
