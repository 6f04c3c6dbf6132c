//! The operator's word that a host's files have not been restored: `kelpie cluster resume`, and `--trust-drives`.
//!
//! A rebooted host can't prove that it has forgotten nothing, so by default a recovery hears every voter, or every
//! keeper. An **attested** incarnation is taken to have forgotten nothing, so fewer will do. The word may be
//! false of a host without anybody's knowing, so it takes a [margin](kelpie_epoch::QUORUM_WITH_MARGIN), unless the
//! operator **waives** that. It still proves nothing: eras and branches begin as after any reboot.
//!
//! The word is kept in the run directory. So it outlasts the process, but not a reboot, and no backup has it.
//! A waiver names the processes that were running when it was given, and ends with them.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::sync::Arc;

use futures::future::join_all;
use kelpie_env::{Env, Marker};
use kelpie_types::{Incarnation, Life, NodeId, codec};
use serde::{Deserialize, Serialize};

use crate::RequestError;
use crate::node::Node;
use crate::quorum::QUORUM;
use crate::wire::{Answer, Ask, Envelope, Sender};

/// The processes that may go on without a margin.
pub type Waivers = BTreeMap<NodeId, Life>;

/// Whether a resume must bear one host of which the word is false.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Margin {
    Kept,
    Waived,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
enum Note {
    /// The keeper's files can be put back without the voter's, so it names both.
    Attested { voter: Incarnation, keeper: Incarnation },
    /// The incarnation began on files that had evidently been restored. A later process may find no sign of that.
    Refuted { voter: Incarnation },
}

pub struct Attestation {
    marker: Box<dyn Marker>,
    note: Cell<Option<Note>>,
    pub waivers: RefCell<Arc<Waivers>>,
}

impl Attestation {
    pub fn open(env: &Env, node: NodeId, voter: Incarnation, is_evidently_restored: bool) -> Self {
        let marker = env.run_dir.marker(&format!("attestation-{node}"));
        let note = Cell::new(marker.load().and_then(|bytes| codec::decode(&bytes).ok()));
        let attestation = Self { marker, note, waivers: RefCell::default() };
        if is_evidently_restored {
            attestation.refute(voter);
        }
        attestation
    }

    pub fn refute(&self, voter: Incarnation) {
        self.store(Note::Refuted { voter });
    }

    fn store(&self, note: Note) {
        self.marker.store(&codec::encode(&note));
        self.note.set(Some(note));
    }
}

/// A member's answer to [`Ask::Attest`].
struct Reply {
    from: Sender,
    is_eligible: bool,
}

impl Node {
    /// Evidence outweighs anybody's word. A node that has met a later era may itself be on an old folder.
    pub fn may_be_attested(&self) -> bool {
        let is_refuted =
            self.attestation.note.get() == Some(Note::Refuted { voter: self.saver.incarnation() });
        !is_refuted && !self.is_contested() && !self.is_folder_aside.get()
    }

    fn present_attestation(&self) -> Note {
        Note::Attested { voter: self.saver.incarnation(), keeper: self.keeper_incarnation.get() }
    }

    pub fn was_told_to_resume(&self) -> bool {
        self.attestation.note.get() == Some(self.present_attestation())
    }

    pub fn is_attested(&self) -> bool {
        let has_word = self.was_told_to_resume() || (self.config.trust_drives && !self.awaits_hosts());
        has_word && self.may_be_attested()
    }

    /// The word names one process, so that a late or repeated message can't cover a later boot.
    pub fn take_attestation(&self, life: Option<Life>) -> Answer {
        let is_eligible = self.may_be_attested();
        if is_eligible && life == Some(self.identity.life) {
            tracing::info!("an operator says that this host's files have not been restored");
            self.attestation.store(self.present_attestation());
            self.post_bulletin();
        }
        Answer::Attest { is_eligible }
    }

    pub fn take_waivers(&self, lives: Waivers) -> Answer {
        self.attestation.waivers.replace(lives.into());
        self.post_bulletin();
        Answer::Noted
    }

    /// Attests every member that answers and may be attested. It needs no agreement, and changes no epoch.
    pub async fn resume(self: &Rc<Self>, margin: Margin) -> Result<(), RequestError> {
        if let Some(problem) = self.rival_problem().filter(|_| self.is_superseded()) {
            return Err(RequestError::Refused(problem));
        }
        if let Some(complaint) = self.running_contender().await {
            return Err(RequestError::Refused(complaint));
        }
        let (eligible, refuted): (Vec<_>, Vec<_>) =
            self.running_members().await.into_iter().partition(|reply| reply.is_eligible);
        if eligible.len() < QUORUM {
            return Err(too_few(eligible.len(), &refuted));
        }
        let lives = Waivers::from_iter(eligible.iter().map(|reply| (reply.from.node, reply.from.life)));
        let attest = async |Reply { from, .. }: &Reply| {
            let reply = self.ask_to_attest(from.node, Some(from.life)).await;
            reply.is_some_and(|reply| reply.is_eligible && reply.from.life == from.life)
                && (margin == Margin::Kept || self.send_waivers(from, &lives).await)
        };
        let all_are_attested = !join_all(eligible.iter().map(attest)).await.contains(&false);
        if margin == Margin::Waived {
            // They take logs over too. One that misses this waits until a keeper has done so.
            let ledger = self.ledger();
            let up = ledger.gateways.iter().filter(|it| ledger.is_up(it.id));
            join_all(up.map(async |it| {
                self.ask_briefly(&self.address_of(it), Ask::WaiveMargin(lives.clone())).await
            }))
            .await;
        }
        all_are_attested.then_some(()).ok_or(RequestError::Unknown)
    }

    /// Says whether the process has them now.
    async fn send_waivers(self: &Rc<Self>, to: &Sender, lives: &Waivers) -> bool {
        if to.node == self.identity.node {
            return matches!(self.take_waivers(lives.clone()), Answer::Noted);
        }
        let has_noted = |it: Envelope<Answer>| it.from.life == to.life && matches!(it.body, Answer::Noted);
        self.ask_repeatedly(&to.address, Ask::WaiveMargin(lives.clone())).await.is_some_and(has_noted)
    }

    /// Their answers may bring a newer epoch, whose newcomers are then asked too.
    async fn running_members(self: &Rc<Self>) -> Vec<Reply> {
        let mut replies = BTreeMap::new();
        loop {
            let mut unasked: Vec<_> = self.ledger().members.iter().map(|member| member.id).collect();
            unasked.retain(|node| !replies.contains_key(node));
            if unasked.is_empty() {
                return replies.into_values().flatten().collect();
            }
            let ask = async |node| (node, self.ask_to_attest(node, None).await);
            replies.extend(join_all(unasked.into_iter().map(ask)).await);
        }
    }

    /// Neither an empty folder under the member's name nor a stray answers for it.
    async fn ask_to_attest(self: &Rc<Self>, node: NodeId, life: Option<Life>) -> Option<Reply> {
        let Envelope { from, body } = if node == self.identity.node {
            Envelope { from: self.sender(), body: self.take_attestation(life) }
        } else {
            let address = self.address_of(self.ledger().member(node)?);
            self.ask_repeatedly(&address, Ask::Attest(life)).await?
        };
        let Answer::Attest { is_eligible } = body else { return None };
        (from.node == node && self.lineage(from.epoch()).is_same_history())
            .then_some(Reply { from, is_eligible })
    }
}

fn too_few(eligible: usize, refuted: &[Reply]) -> RequestError {
    let mut why = format!(
        "it takes {QUORUM} running nodes whose files have not been restored, and there are {eligible}"
    );
    if !refuted.is_empty() {
        let mut names: Vec<_> = refuted.iter().map(|reply| reply.from.name.as_str()).collect();
        names.sort_unstable();
        why += &format!("; the files of {} show signs of a restore", names.join(", "));
    }
    RequestError::Refused(why + ". See `kelpie status`")
}
