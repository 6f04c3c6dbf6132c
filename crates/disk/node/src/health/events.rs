//! The history of events: what went down when, and when it was repaired.
//!
//! Each node notes how every epoch differs from the last that it saw. The voters also keep their notes in a file, and
//! a question puts theirs together, since any of them may have been away. Nothing is decided by any of it.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;

use futures::future::join_all;
use kelpie_env::small_file;
use kelpie_epoch::{Epoch, Member, Sickness, State};
use kelpie_node_api::{Event, EventKind, Events};
use kelpie_peers::{Call, Kind, Once, policy};
use kelpie_types::{NodeId, codec};
use serde::{Deserialize, Serialize};
use tokio::sync::{Mutex, Notify};

use crate::health::loads::REPLY_TIMEOUT;
use crate::wiring::context::Context;

const FILE: &str = "events";
/// A rolling restart of 600 nodes makes about 3,000.
const EVENTS_MAX: usize = 4096;
/// The drive has better things to do just after a fault, and a burst of epochs then takes one write.
const SAVE_DELAY: std::time::Duration = std::time::Duration::from_secs(5);

/// Oldest first.
type Sightings = VecDeque<Sighting>;

#[derive(Clone, Serialize, Deserialize)]
struct Sighting {
    /// It happened after the first of these epochs, and no later than the second.
    epochs: (u64, u64),
    time: u64,
    kind: EventKind,
    node: Option<String>,
}

#[derive(Serialize, Deserialize)]
enum Stored {
    First(Sightings),
}

#[derive(Clone, Serialize, Deserialize)]
struct ListEvents;

impl Call for ListEvents {
    const KIND: Kind = Kind::ListEvents;
    type Reply = Sightings;
}

policy!(ListEvents => Once(REPLY_TIMEOUT));

/// The events that this node has seen, and their file.
pub(crate) struct EventLog {
    cx: Rc<Context>,
    sightings: RefCell<Sightings>,
    is_file_behind: Cell<bool>,
    saving: Mutex<()>,
}

impl EventLog {
    pub fn new(cx: &Rc<Context>) -> Rc<Self> {
        let this = Rc::new(Self {
            cx: cx.clone(),
            sightings: RefCell::default(),
            is_file_behind: Cell::default(),
            saving: Mutex::default(),
        });
        cx.peers.serve(&this, Self::list_events);
        this
    }

    pub async fn record_events(self: Rc<Self>) {
        let (mut views, is_unsaved) = (self.cx.peers.views(), Notify::new());
        let mut old = views.borrow_and_update().clone();
        if let Ok(Some(bytes)) = small_file::load(&*self.cx.folder, FILE).await
            && let Ok(Stored::First(sightings)) = codec::decode(&bytes)
        {
            self.sightings.replace(sightings);
        }
        let watch = async {
            while views.changed().await.is_ok() {
                let (new, time) = (views.borrow_and_update().clone(), self.cx.rt().unix_time());
                let mut sightings = self.sightings.borrow_mut();
                for (kind, node) in changes(&old, &new) {
                    sightings.push_back(Sighting { epochs: (old.number, new.number), time, kind, node });
                    self.is_file_behind.set(true);
                    is_unsaved.notify_one();
                }
                let excess = sightings.len().saturating_sub(EVENTS_MAX);
                sightings.drain(..excess);
                old = new;
            }
        };
        let save = async {
            loop {
                is_unsaved.notified().await;
                self.cx.rt().sleep(SAVE_DELAY).await;
                self.save_events().await;
            }
        };
        kelpie_env::race(watch, save).await;
    }

    async fn save_events(&self) {
        let _turn = self.saving.lock().await;
        if self.is_file_behind.take() && self.cx.peers.view().voters.contains(&self.cx.peers.me()) {
            let bytes = codec::encode(&Stored::First(self.sightings.borrow().clone()));
            if let Err(error) = small_file::save(&*self.cx.folder, FILE, &bytes).await {
                self.is_file_behind.set(true);
                tracing::debug!(%error, "can't save the history of events");
            }
        }
    }

    /// For a node that is stopping, which a hung drive mustn't prevent.
    pub async fn save_last(&self) {
        let _ = self.cx.rt().timeout(SAVE_DELAY, self.save_events()).await;
    }

    async fn list_events(self: Rc<Self>, _: NodeId, _: ListEvents) -> Sightings {
        self.sightings.borrow().clone()
    }

    pub async fn gather(&self) -> Events {
        let view = self.cx.peers.view();
        let replies = join_all(view.voters.iter().map(|&it| self.cx.peers.call(it, ListEvents))).await;
        let silent = view.voters.iter().zip(&replies).filter(|(_, reply)| reply.is_err());
        let silent_voters = silent.map(|(&voter, _)| view.name_of(voter)).collect();
        let sightings = replies.into_iter().flatten().flatten().chain(self.sightings.borrow().clone());
        Events { events: merge(sightings.collect()), silent_voters }
    }
}

fn changes(old: &Epoch, new: &Epoch) -> Vec<(EventKind, Option<String>)> {
    let gone = old.everybody().filter(|member| new.member(member.id).is_none());
    let mut all: Vec<_> = gone.map(|member| (EventKind::Left, Some(member.name.clone()))).collect();
    for member in new.everybody() {
        let kinds =
            old.member(member.id).map_or(vec![EventKind::Joined], |old| changes_of_member(old, member));
        all.extend(kinds.into_iter().map(|kind| (kind, Some(member.name.clone()))));
    }
    let of_cluster = [
        (!old.mass_failure && new.mass_failure, EventKind::MassFailureBegan),
        (old.mass_failure && !new.mass_failure, EventKind::MassFailureEnded),
        (!old.losses.found && new.losses.found, EventKind::LossFound),
        (old.losses_accepted < new.losses_accepted, EventKind::LossAccepted),
        (!old.losses.is_empty() && new.losses.is_empty(), EventKind::Repaired),
    ];
    all.extend(
        of_cluster.into_iter().filter_map(|(has_happened, kind)| has_happened.then_some((kind, None))),
    );
    all
}

fn changes_of_member(old: &Member, new: &Member) -> Vec<EventKind> {
    let state = match (new.state, new.sickness) {
        (State::Up, _) => EventKind::Up,
        (State::Down, None) => EventKind::Down,
        (State::Down, Some(Sickness::Drive)) => EventKind::DriveStalled,
        (State::Down, Some(Sickness::Network)) => EventKind::NetworkBroken,
        (State::Out, _) => EventKind::Out,
    };
    let all = [
        (old.life != new.life, EventKind::Restarted),
        (old.state != new.state, state),
        (old.damage_reports < new.damage_reports, EventKind::LostCopies),
        (!old.draining && new.draining, EventKind::DrainBegan),
        (old.draining && !new.draining, EventKind::DrainEnded),
        (!old.maintenance && new.maintenance, EventKind::MaintenanceBegan),
        (old.maintenance && !new.maintenance, EventKind::MaintenanceEnded),
    ];
    all.into_iter().filter_map(|(has_happened, kind)| has_happened.then_some(kind)).collect()
}

/// A node that has been away sees an event late, somewhere among many epochs. The closest sighting of each counts.
fn merge(mut sightings: Vec<Sighting>) -> Vec<Event> {
    sightings.sort_by_key(|it| (it.epochs.1.saturating_sub(it.epochs.0), it.time));
    let (mut events, mut known) = (Vec::new(), BTreeMap::<_, Vec<(u64, u64)>>::new());
    for Sighting { epochs: (after, epoch), time, kind, node } in sightings {
        let alike = known.entry((kind, node.clone())).or_default();
        if !alike.iter().any(|&other| other == (after, epoch) || (other.0 < epoch && after < other.1)) {
            alike.push((after, epoch));
            let message =
                node.as_ref().map_or(kind.clause().into(), |node| format!("{node} {}", kind.clause()));
            events.push(Event { time, epoch, kind, node, message });
        }
    }
    events.sort_by_key(|event| (event.epoch, event.kind != EventKind::Left, event.kind));
    events.split_off(events.len().saturating_sub(EVENTS_MAX))
}
