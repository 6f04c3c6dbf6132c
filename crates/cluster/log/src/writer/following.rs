//! Taking the log to the keepers near this node and home again, and keeping its homes pointing to it
//! meanwhile: "Where a log lives" in `docs/internals/log.md`. The moves themselves are ordinary ones.

use std::rc::Rc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kelpie_env::race;
use kelpie_epoch::{Nodes, View};
use kelpie_peers::Kind;
use kelpie_types::{COPIES, Incarnation, KEEPERS, NodeId};

use super::{Shared, State, Writer};
use crate::PATIENCE;
use crate::messages::{OptionalMove, Point, Refusal};
use crate::roster::{Placement, Stamp};

/// A move that takes longer no longer keeps this node's other logs from beginning theirs.
const MOVE_PERMIT_TIMEOUT: Duration = Duration::from_secs(10);
/// A log that has left slow keepers looks about this often whether it can return.
const STAY_AT_HOME: Duration = Duration::from_secs(30);
const PROMPT: Duration = Duration::from_millis(100);
const SOUNDING_PAUSE: Duration = Duration::from_millis(500);
const POINT_RETRY: Duration = Duration::from_millis(500);

/// A home has stored a pointer to the configuration of this version.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) struct Pointer {
    home: NodeId,
    /// As the epoch had it. In another, the home may have forgotten.
    incarnation: Incarnation,
    version: Stamp,
}

impl Writer {
    /// Has the log moved, in the background, to the keepers that this node's other busy logs have.
    pub fn follow_this_node(&self) {
        let shared = &self.shared;
        self.following.borrow_mut().get_or_insert_with(|| shared.rt().task(shared.clone().follow()));
    }

    /// Has the log moved to its hashed placement, where it needs no writer. Says whether it was elsewhere.
    pub fn go_home(&self) -> bool {
        self.following.take();
        self.shared.set_destination(None)
    }
}

impl Shared {
    /// A quorum can spare two keepers. If more lag, but too little to be marked down, the log goes home for a while.
    async fn follow(self: Rc<Self>) {
        let peers = self.logs.peers();
        loop {
            self.move_near().await;
            Box::pin(self.until_better_off_at_home()).await;
            self.set_destination(None);
            loop {
                self.rt().sleep(self.rt().jitter(STAY_AT_HOME)).await;
                let near = Placement::of(self.log, Some(peers.me()), &peers.view()).nodes;
                if Box::pin(self.is_quorum_prompt(&near)).await {
                    break;
                }
            }
        }
    }

    /// Appends can't tell a slow host from a busy drive, so keepers are pinged for as long as they may be either.
    async fn until_better_off_at_home(&self) {
        let peers = self.logs.peers();
        let is_slow =
            |&node: &NodeId| peers.lags(node) || peers.expected(node, Kind::Append) > peers.pause(PROMPT);
        loop {
            let slow: Nodes = self.state.borrow().roster.nodes().into_iter().filter(is_slow).collect();
            if slow.is_empty() || !peers.is_fleet() {
                self.lateness.notified().await;
                continue;
            }
            slow.iter().for_each(|&node| peers.sound(node));
            self.rt().sleep(peers.pause(SOUNDING_PAUSE)).await;
            let lagging = slow.iter().filter(|&&node| peers.lags(node)).count();
            if lagging > KEEPERS - COPIES
                && self.is_quorum_prompt(&peers.view().keepers(self.log.partition())).await
            {
                return;
            }
        }
    }

    async fn is_quorum_prompt(&self, nodes: &Nodes) -> bool {
        let peers = self.logs.peers();
        let answers = join_all(nodes.iter().map(|&node| peers.ping(node, peers.pause(PROMPT)))).await;
        answers.into_iter().filter(|&is_prompt| is_prompt).count() >= COPIES
    }

    async fn move_near(&self) {
        let _permit = self.logs.0.follow_permits.acquire().await;
        self.set_destination(Some(self.logs.peers().me()));
        let is_placed = self.until(&self.seating, |state| state.placed);
        let _ = self.rt().timeout(MOVE_PERMIT_TIMEOUT, is_placed).await;
    }

    /// Says whether that is a change.
    fn set_destination(&self, gateway: Option<NodeId>) -> bool {
        let state = &mut *self.state.borrow_mut();
        let is_change = std::mem::replace(&mut state.to_follow, gateway) != gateway;
        if is_change {
            let view = self.logs.peers().view();
            if state.roster.fits(self.log, &view) && state.members.those(|member| member.gone) == 0 {
                state.optional_move = Some(OptionalMove { epoch: view.number });
                state.pointers_excused_in = Some(view.number);
            }
            state.placed = false;
            self.seating.notify();
        }
        is_change
    }

    pub(super) async fn keep_homes_pointing(self: Rc<Self>) {
        let mut views = self.logs.peers().views();
        loop {
            let view = views.borrow_and_update().clone();
            let homes = view.keepers(self.log.partition());
            // A node that is no home may drop its pointer, and then become one again.
            self.state.borrow_mut().pointers.retain(|pointer| homes.contains(&pointer.home));
            let is_due =
                |state: &State| state.is_standing() && !state.missing_pointers(&homes, &view).is_empty();
            let new_epoch = views.changed().map(|changed| changed.is_ok().then_some(false));
            match race(self.until(&self.seating, is_due).map(|due| due.ok().map(|()| true)), new_epoch).await
            {
                Some(true) => self.point(&homes, &view).await,
                Some(false) => {}
                None => return,
            }
        }
    }

    async fn point(&self, homes: &Nodes, view: &View) {
        let (roster, missing) = {
            let state = self.state.borrow();
            (state.roster.clone(), state.missing_pointers(homes, view))
        };
        if !self.may_erase_logs().await {
            return self.rt().sleep(POINT_RETRY).await;
        }
        let calls = missing.into_iter().map(async |pointer| {
            let point = Point { log: self.log, roster: roster.clone() };
            let reply = self.logs.call_synced(pointer.home, point, PATIENCE).await;
            if let Ok(Err(Refusal::Fenced(by))) = reply {
                self.logs.saw(by);
                self.depose("a home knows a later generation, in another branch");
            }
            let is_stored = reply == Ok(Ok(true));
            if is_stored {
                let pointers = &mut self.state.borrow_mut().pointers;
                pointers.retain(|older| older.home != pointer.home);
                pointers.push(pointer);
            }
            is_stored
        });
        if join_all(calls).await.contains(&false) {
            self.state.borrow_mut().pointers_excused_in = None;
            self.rt().sleep(POINT_RETRY).await;
        }
    }

    /// Whether the log follows a gateway, and one of its homes that is up may not know where it is.
    pub(super) fn lacks_pointers(&self) -> bool {
        let (state, view) = (self.state.borrow(), self.logs.peers().view());
        let homes = || view.keepers(self.log.partition());
        state.roster.follows.is_some() && !state.missing_pointers(&homes(), &view).is_empty()
    }

    /// The same, for a reason that an operator should hear of: a change to the epoch, or a home's failure.
    pub(crate) fn has_overdue_pointers(&self) -> bool {
        let is_excused = self.state.borrow().pointers_excused_in == Some(self.logs.peers().view().number);
        !is_excused && !self.is_deposed() && self.lacks_pointers()
    }
}

impl State {
    /// Whether the roster is one set that a quorum has stored. Only for such may a keeper retire.
    fn is_standing(&self) -> bool {
        let is_final = self.roster.next.is_none() && !self.roster.provisional;
        is_final && self.quorum.is_met_in_each_set(self.members.briefed_on(self.roster.stamp))
    }

    fn missing_pointers(&self, homes: &Nodes, view: &View) -> Vec<Pointer> {
        let needs_one = |&&home: &&NodeId| {
            self.roster.follows.is_some()
                && view.is_up(home)
                && self.roster.all_seats().all(|it| it.node != home)
        };
        let wanted = homes.iter().filter(needs_one).filter_map(|&home| {
            Some(Pointer {
                home,
                incarnation: view.member(home)?.keeper_incarnation,
                version: self.roster.stamp,
            })
        });
        wanted.filter(|pointer| !self.pointers.contains(pointer)).collect()
    }
}
