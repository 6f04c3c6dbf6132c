//! All of a disk's state but the inode pages.

use std::rc::Rc;

use kelpie_env::sabotage::{Rule, broken};
use kelpie_node_api::{Limits, Refusal};
use kelpie_types::{DiskId, NodeId, Novelty, ObjectId, Position, Promoted, Recent, Slot};
use serde::{Deserialize, Serialize};

use crate::reservation::format_9::{self, OldDevices};
use crate::{
    Action, Ancestry, Branches, Guests, Inode, Leap, Lifecycle, LostHolds, Mirror, Op, Pending, Reservation,
    ReservationChange, Snapshot, SnapshotList, Visibility,
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Meta {
    pub disk: DiskId,
    pub size: u64,
    /// Folder format 9 had it answer writes before they were saved.
    pub was_writeback: bool,
    pub limits: Limits,
    /// The root that the live inode has, or would have if it were stored now. A clone's is its parent's
    /// snapshot's until the first write.
    pub root: Option<ObjectId>,
    /// The live inode itself. Only a fold brings it up to date.
    pub inode: Inode,
    pub ancestry: Ancestry,
    /// The disk that has a hold for this one.
    pub parent: Option<DiskId>,
    /// The live inode may name objects of ancestors.
    pub inherits: bool,
    /// The last rollback. Objects born before it may have blocks from the abandoned future, so they
    /// take no more writes.
    pub rolled_back: Position,
    /// Nor do objects born before this, because some are lost in part or whole, and can never be complete.
    pub frozen: Position,
    pub branches: Branches,
    /// Oldest first, hidden ones included.
    pub snapshots: Rc<Vec<Snapshot>>,
    /// The objects that have the older ones. The writer sets them at each checkpoint.
    pub snapshot_lists: Vec<SnapshotList>,
    pub attached: Option<Attached>,
    #[serde(with = "format_9")]
    pub reservation: Option<Reservation>,
    pub old_devices: OldDevices,
    /// In folder format 9, the last reservation ended after its vhost-user guest may have lost writes, or a salvage may have lost the records
    /// of one that did, or it was saved without some pages. If it were restored, it would look like one that boots.
    /// So only a forced `attach` makes another.
    pub has_unconfirmed_loss: bool,
    pub recent: Recent,
    pub lifecycle: Lifecycle,
    /// It has had objects of its own.
    pub written: bool,
    /// The latest change that the catalog may not know of.
    pub unlisted: Option<Position>,
    /// The last change that the catalog was to hear of, or zero. A catalog that has lost it is told of it again.
    pub listing_changed: Position,
    /// No later record points to a staged object born before this. The writer sets it at each checkpoint.
    pub staging_horizon: Position,
    /// Whatever the horizon, their staged objects aren't dead. The writer sets them at each checkpoint.
    pub lost_writes: Vec<LostWrite>,
    /// The last URL that has had the disk, unless a reservation has had it since, or records may have been lost.
    #[serde(deserialize_with = "absent_in_format_9")]
    pub last_url: Option<u64>,
    #[serde(deserialize_with = "absent_in_format_9")]
    pub guests: Guests,
    #[serde(deserialize_with = "absent_in_format_9")]
    pub mirror: Option<Mirror>,
}

/// A checkpoint of that format ends before this field.
fn absent_in_format_9<'de, D: serde::Deserializer<'de>, T: Deserialize<'de> + Default>(
    from: D,
) -> Result<T, D::Error> {
    match T::deserialize(from) {
        Err(error) if kelpie_types::codec::is_end_of_input(&error) => Ok(T::default()),
        decoded => decoded,
    }
}

/// A staged write that was written back as damaged, because its hosts had been given up. They may yet rejoin.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LostWrite {
    pub staged: ObjectId,
    /// Only if a branch has moved the write to a new object. A census gives no proof for the old ones, since only
    /// their holders can tell when these blocks are no longer needed. Format 9 named the old object. Now it may be any
    /// of several, and this names the staged one.
    pub promoted: Option<Promoted>,
    /// Where its blocks belong.
    pub object: ObjectId,
    pub position: Position,
    /// The epoch in which it was given up.
    pub epoch: u64,
}

impl LostWrite {
    /// Where `object` has its blocks, if an earlier branch's write-back may have moved them there.
    pub fn promoted_into(&self, object: ObjectId) -> Option<Promoted> {
        let old = self.promoted.as_ref()?;
        let is_earlier = object.branch != self.object.branch && object.birth <= old.position;
        let may_have_it = match old.object.is_staged() {
            true => object.slot == old.object.slot && is_earlier,
            false => object == old.object,
        };
        may_have_it.then(|| Promoted { object, ..old.clone() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attached {
    pub id: u64,
    pub gateway: NodeId,
    /// The attachment's last change, and where it is.
    pub serial: u64,
    pub position: Position,
    /// Its part in the reservation, if the disk has one.
    pub part: Option<Position>,
    /// The [`Op::Unflushed`] of format 9 that no [`Op::Flushed`] has followed.
    pub(crate) unflushed_since: Option<Position>,
}

/// What is to be done about a command that isn't refused.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Append,
    AlreadyDone,
}

impl Meta {
    pub fn new(disk: DiskId, size: u64) -> Self {
        Self {
            disk,
            size,
            was_writeback: false,
            limits: Limits::default(),
            root: None,
            inode: Inode::default(),
            ancestry: Ancestry::default(),
            parent: None,
            inherits: false,
            rolled_back: Position::ZERO,
            frozen: Position::ZERO,
            branches: Branches::default(),
            snapshots: Rc::default(),
            snapshot_lists: Vec::new(),
            attached: None,
            reservation: None,
            old_devices: OldDevices::default(),
            has_unconfirmed_loss: false,
            recent: Recent::default(),
            lifecycle: Lifecycle::Live,
            written: false,
            unlisted: None,
            listing_changed: Position::ZERO,
            staging_horizon: Position::ZERO,
            lost_writes: Vec::new(),
            last_url: None,
            guests: Guests::default(),
            mirror: None,
        }
    }

    pub fn clone_of(disk: DiskId, parent: DiskId, snapshot: &Snapshot) -> Self {
        Self {
            root: snapshot.root,
            inode: Inode::stored(snapshot.root),
            parent: Some(parent),
            inherits: true,
            has_unconfirmed_loss: snapshot.has_unconfirmed_loss,
            ..Self::new(disk, snapshot.size)
        }
    }

    /// The roots of all its inodes, the live one first and then the newest snapshot.
    pub fn roots(&self) -> impl Iterator<Item = ObjectId> {
        self.root.into_iter().chain(self.snapshots.iter().rev().filter_map(|snapshot| snapshot.root))
    }

    /// Whether the live inode's stored tree has every write.
    pub fn is_inode_stored(&self) -> bool {
        self.inode.root == self.root
    }

    /// What a write made now must leave alone: everything up to the newest snapshot.
    pub fn floor(&self) -> Position {
        let newest = self.snapshots.last().filter(|_| !broken(Rule::IgnoreSnapshotFloor));
        newest.map_or(Position::ZERO, |snapshot| snapshot.position)
    }

    pub(crate) fn object_born_at(&self, slot: Slot, birth: Position) -> ObjectId {
        ObjectId { disk: self.disk, slot, birth, branch: self.branch() }
    }

    /// Whether writes to the object's slot go into that object, and not into a new one.
    pub fn is_writable(&self, object: ObjectId) -> bool {
        (object.disk, object.branch) == (self.disk, self.branch())
            && object.birth > self.rolled_back.max(self.frozen)
    }

    pub fn needs_parent(&self) -> bool {
        // A snapshot whose record was lost may have inherited, and so may its clones.
        let may_have_lost_heirs = self.parent.is_some() && self.branches.is_held();
        self.inherits || may_have_lost_heirs || self.snapshots.iter().any(|snapshot| snapshot.inherits)
    }

    /// Whether lost records may have had holds that are yet to be recovered.
    pub fn may_lack_holds(&self) -> bool {
        self.branches.lost_holds != LostHolds::None
    }

    /// The nodes that its reservation is served at.
    pub fn reserved_at(&self) -> Vec<String> {
        self.reservation.iter().flat_map(|held| &held.parts).map(|part| part.node.clone()).collect()
    }

    /// Nothing is left of it that has a name. That never changes, though clones may need its snapshots.
    pub fn is_gone(&self) -> bool {
        self.is_deleted() && self.visible_snapshots().next().is_none()
    }

    /// Why it can't be opened or changed, if it has been deleted.
    pub fn check_is_live(&self) -> Result<(), Refusal> {
        match self.is_deleted() {
            true if self.is_gone() => Err(Refusal::NoSuchDisk),
            true => Err(Refusal::OnlySnapshotsLeft),
            false if self.trash().is_some() => Err(Refusal::InTrash),
            false => Ok(()),
        }
    }

    /// Nothing is left of it that anybody needs.
    pub fn is_dead(&self) -> bool {
        self.is_deleted() && self.snapshots.is_empty() && !self.branches.is_held()
    }

    /// The ticket of the command that deleted it, or the last snapshot that it kept, if that is remembered.
    pub fn deleted_by(&self) -> Option<u64> {
        self.recent.last_on(Action::DELETION)
    }

    /// Whether the catalog has yet to hear of a change to it, or to bury it.
    pub fn has_news(&self) -> bool {
        self.unlisted.is_some() || self.is_dead()
    }

    /// Whether it must not be left without a writer.
    pub fn has_chores(&self) -> bool {
        self.has_news() || self.may_lack_holds() || self.pending_groups().next().is_some()
    }

    /// Judges a command against this state. `ticket` and `seen` are as for [`Recent`].
    pub fn vet(&self, ticket: u64, seen: u64, action: &Action) -> Result<Verdict, Refusal> {
        let novelty =
            action.subject().map_or(Novelty::Fresh, |subject| self.recent.judge(ticket, seen, &subject));
        let exists = |name: &str| self.snapshot(name).map(drop).ok_or(Refusal::NoSuchSnapshot);
        match action {
            Action::Release { .. } if self.is_dead() => return Ok(Verdict::AlreadyDone),
            // Even with no hold to lift, it must go on record to stop one that is still on its way.
            Action::Release { .. } | Action::Listed(_) => return Ok(Verdict::Append),
            &Action::EndGroup { attempt, .. } => {
                return Ok(if self.is_pending(attempt) { Verdict::Append } else { Verdict::AlreadyDone });
            }
            _ if novelty == Novelty::Repeat => return Ok(Verdict::AlreadyDone),
            _ if action.holder().is_some_and(|clone| self.snapshot_held_for(clone).is_some()) => {
                return Ok(Verdict::AlreadyDone);
            }
            // Only another group gets this, since its guests are waiting. Any other command waits.
            _ if self.awaits_group(action) => return Err(Refusal::Superseded),
            _ if self.is_gone() => return Err(Refusal::NoSuchDisk),
            // For those who give a VM's disk up, it has gone.
            Action::Reservation(ReservationChange::Detach { .. }) | Action::Relay(_) if self.is_deleted() => {
                return Err(Refusal::NoSuchDisk);
            }
            _ if self.is_deleted() && action.needs_live_inode() => return Err(Refusal::OnlySnapshotsLeft),
            _ if let Err(refusal) = self.vet_for_mirror(action) => return Err(refusal),
            _ if let Err(refusal) = self.vet_for_trash(action) => return Err(refusal),
            _ if action.needs_disk_unused()
                && let Some(held) = &self.reservation =>
            {
                return Err(held.refusal());
            }
            Action::Reservation(change) if self.vet_reservation(change)? == Verdict::AlreadyDone => {
                return Ok(Verdict::AlreadyDone);
            }
            Action::Relay(record) => return self.vet_relay(record),
            Action::Resize { size } if *size < self.size => {
                return Err(Refusal::WouldShrink { size: self.size });
            }
            // Its ticket would have shown a repeat, unless it was made up.
            Action::GroupSnapshot { group, .. } if self.is_pending(group.attempt) => {
                return Err(Refusal::Superseded);
            }
            _ if action.new_snapshot_name().is_some_and(|name| exists(name).is_ok()) => {
                return Err(Refusal::NameTaken);
            }
            Action::DeleteSnapshot { name } | Action::Rollback { name } => exists(name)?,
            Action::Hold { snapshot, .. } if !self.visible_snapshots().any(|s| s.position == *snapshot) => {
                return Err(Refusal::NoSuchSnapshot);
            }
            Action::Delete { with_snapshots: false } if self.visible_snapshots().next().is_some() => {
                return Err(Refusal::HasSnapshots { count: self.visible_snapshots().count() as u64 });
            }
            _ => {}
        }
        if novelty == Novelty::Fresh { Ok(Verdict::Append) } else { Err(Refusal::Superseded) }
    }

    /// Whether it is too late to tell if an earlier copy of the command was carried out. Then no
    /// refusal would be sure to be true.
    pub fn has_forgotten(&self, ticket: u64, seen: u64, action: &Action) -> bool {
        let is_harmless_to_repeat = action.holder().is_some() || matches!(action, Action::Release { .. });
        let subject = action.subject().filter(|_| !is_harmless_to_repeat);
        subject.is_some_and(|subject| self.recent.judge(ticket, seen, &subject) == Novelty::Forgotten)
    }

    /// Whether this very command is remembered to have been carried out.
    pub fn has_carried_out(&self, ticket: u64, seen: u64, action: &Action) -> bool {
        action.subject().is_some_and(|subject| self.recent.judge(ticket, seen, &subject) == Novelty::Repeat)
    }

    /// Whether the command has been refused since this ticket was taken, under it or under another.
    pub fn has_refused(&self, ticket: u64, seen: u64, action: &Action) -> bool {
        // These come with no ticket, so a record that ends all older tickets would bar them for as long as it is remembered.
        if action.subject().is_none() || matches!(action, Action::Release { .. }) {
            return false;
        }
        let novelty = action.refusal().subject().map(|subject| self.recent.judge(ticket, seen, &subject));
        matches!(novelty, Some(Novelty::Repeat | Novelty::Superseded))
    }

    /// Returns the snapshots that it ends.
    pub fn apply(&mut self, position: Position, op: &Op) -> Vec<Snapshot> {
        match op {
            Op::Write { serial, .. }
            | Op::Zero { serial, .. }
            | Op::Staged { serial, .. }
            | Op::Shed { serial, .. } => {
                self.root = Some(self.object_born_at(Slot::ROOT, position));
                self.written = true;
                // A flatten's writes have no serial, and change nothing that a guest can read.
                if *serial != 0 {
                    self.note_guest_write(*serial, position);
                }
            }
            &Op::Attach { id, gateway, life, epoch, part } => {
                self.end_attachment();
                self.guests.writer = None;
                if let Some((reservation, part)) = self.reservation.as_mut().zip(part) {
                    reservation.note_server(part, life, epoch);
                }
                self.attached =
                    Some(Attached { id, gateway, serial: 0, position, part, unflushed_since: None });
            }
            &Op::UseUrl { id } => self.last_url = Some(id),
            &Op::UseWriter { writer } => self.guests.writer = writer,
            Op::Detach => self.end_attachment(),
            Op::Unflushed | Op::Flushed => {
                let attached = self.attached.as_mut().expect("only an attachment marks its writes");
                attached.unflushed_since = (*op == Op::Unflushed).then_some(position);
            }
            Op::ClearWritesLost => self.note_lost_writes(false),
            Op::Act { ticket, action } => {
                let listing = |meta: &Self| {
                    let digest = (
                        meta.is_gone(),
                        meta.snapshot_labels().count(),
                        meta.is_protected(),
                        meta.trash().is_some(),
                    );
                    (
                        meta.size,
                        meta.inherits,
                        meta.needs_parent(),
                        meta.is_deleted(),
                        meta.reserved_at(),
                        digest,
                    )
                };
                let before = listing(self);
                self.act(position, action);
                let ended = self.remove_unneeded_snapshots();
                // The catalog may have heard of changes that a branch has undone.
                if listing(self) != before || matches!(**action, Action::Branch { .. }) {
                    self.unlisted = Some(position);
                    self.listing_changed = position;
                }
                // A thousand clones at once must not push every other command out of memory.
                if let Some(subject) = action.subject().filter(|_| action.holder().is_none()) {
                    self.recent.record(*ticket, &subject);
                }
                // The log may be cleared away before this is answered, and then the catalog must know who did it.
                if matches!(**action, Action::DeleteSnapshot { .. }) && self.is_gone() {
                    self.recent.record(*ticket, Action::DELETION);
                }
                return ended;
            }
        }
        Vec::new()
    }

    fn act(&mut self, position: Position, action: &Action) {
        assert!(self.allows(action), "{action:?} at {position} of {} was appended unvetted", self.disk);
        assert!(self.floor() < position, "{position} of {} is applied after a later snapshot", self.disk);
        let original_created = self.act_on_mirror(action);
        match action {
            Action::Resize { size } => self.size = *size,
            Action::SetLimits(limits) => self.limits = *limits,
            Action::Snapshot { name, created } => {
                self.take_snapshot(name, position, original_created.unwrap_or(*created), Visibility::Visible);
            }
            Action::LabelledSnapshot { name, created, labels } => {
                self.take_snapshot(name, position, *created, Visibility::Labelled(labels.clone().into()));
            }
            &Action::GroupSnapshot { ref name, created, ref labels, group } => {
                let pending = Pending { group, labels: labels.clone() };
                self.take_snapshot(name, position, created, Visibility::Pending(pending.into()));
            }
            &Action::EndGroup { attempt, is_made } => self.end_group(attempt, is_made),
            &Action::HoldPresent { clone, created } => {
                self.take_snapshot("", position, created, Visibility::Hidden);
                self.hold_snapshot(position, clone);
            }
            Action::DeleteSnapshot { name } => self.hide_snapshots(|snapshot| *snapshot.name == **name),
            Action::Rollback { name } => {
                let snapshot = self.snapshot(name).expect("a rollback is vetted before it is appended");
                let ancestry = Ancestry { parent: snapshot.position, since: position };
                (self.root, self.size, self.inherits) = (snapshot.root, snapshot.size, snapshot.inherits);
                self.ancestry = ancestry;
                (self.rolled_back, self.attached) = (position, None);
                self.outdate_guests(position);
            }
            Action::Delete { .. } => {
                (self.lifecycle, self.root, self.inherits, self.attached) =
                    (Lifecycle::Deleted, None, false, None);
                self.hide_snapshots(|_| true);
            }
            Action::DeleteKeepingSnapshots => {
                (self.lifecycle, self.root, self.inherits, self.attached) =
                    (Lifecycle::Deleted, None, false, None);
                self.mirror = None;
            }
            &Action::Protect { on } => self.mark(on),
            Action::Trash(trash) => {
                (self.lifecycle, self.attached) =
                    (Lifecycle::InTrash { trash: trash.clone(), position }, None);
            }
            Action::Undelete => self.mark(false),
            &Action::Hold { snapshot, clone } => self.hold_snapshot(snapshot, clone),
            Action::Release { clone } => {
                let of_snapshots = Rc::make_mut(&mut self.snapshots).iter_mut().map(|it| &mut it.holds);
                for holds in of_snapshots.chain([&mut self.branches.holds]) {
                    holds.remove(clone);
                }
            }
            Action::Flattened => {
                self.inherits = false;
                self.root.take_if(|root| root.disk != self.disk);
            }
            Action::Freeze => self.frozen = position,
            &Action::Salvaged { leap, only_follows_restore } => {
                self.branches.leap = Some(Leap { position, distance: leap });
                self.frozen = position;
                self.go_on_without_lost_records(position, !only_follows_restore);
            }
            &Action::Branch { is_salvage, .. } => {
                self.branches.leap = None;
                self.go_on_without_lost_records(position, is_salvage);
            }
            Action::RecoverHold { clone } => self.branches.holds.extend([*clone]),
            Action::HoldsRecovered => self.branches.lost_holds = LostHolds::None,
            Action::Reservation(change) => self.change_reservation(change, position),
            Action::ReservationV9(change) => self.change_reservation_v9(change, position),
            Action::Relay(record) => self.change_relay(record),
            Action::DeviceV9(record) => self.change_device_v9(record),
            Action::Refused { .. }
            | Action::Stopped
            | Action::Renaming
            | Action::StoreInode
            | Action::Mirror(_) => {}
            Action::Listed(change) => drop(self.unlisted.take_if(|unlisted| unlisted == change)),
        }
    }

    fn go_on_without_lost_records(&mut self, position: Position, is_salvage: bool) {
        self.note_lost_records(is_salvage);
        // A power cut makes a branch too, and mustn't cost any VM its disk.
        if is_salvage {
            // A lost record may have ended it, and its VM mustn't carry on over lost writes.
            // Others may have been the only sign of cached writes, of their guest, or of its reservation.
            self.has_unconfirmed_loss |= self.may_deceive_guest() || self.was_writeback;
            self.set_reservation(None);
            self.outdate_guests(position);
        }
    }

    /// The inodes that a client can read, or may come to: the live one, and then those of the snapshots that haven't
    /// been deleted, pending ones included. Whatever frees, pins or bills blocks goes by this.
    ///
    /// The rest are its [deleted snapshots](Self::deleted_snapshots), which only their clones' inodes speak for.
    pub fn readable_inodes(&self) -> impl Iterator<Item = Inode> {
        let is_overlooked = |it: &Snapshot| it.group().is_some() && broken(Rule::IgnorePendingSnapshots);
        let snapshots = self.snapshots.iter().filter(move |it| !it.is_hidden() && !is_overlooked(it));
        [self.inode.clone()].into_iter().chain(snapshots.map(|it| Inode::stored(it.root)))
    }

    /// How far any of its inodes reaches. A rollback or a mirror's transfer may have left it smaller than a snapshot.
    pub fn largest_size(&self) -> u64 {
        self.snapshots.iter().map(|snapshot| snapshot.size).fold(self.size, u64::max)
    }
}

#[cfg(test)]
mod tests {
    use kelpie_types::codec;

    use super::*;

    #[test]
    fn a_last_field_that_cannot_be_decoded_is_not_taken_for_an_absent_one() {
        let meta = Meta::new(DiskId(256), 1 << 30);
        let mut bytes = codec::encode(&meta).to_vec();
        assert_eq!(bytes.pop(), Some(0), "it ends with no mirror");
        assert_eq!(codec::decode(&bytes), Ok(meta));
        bytes.push(2);
        assert!(codec::decode::<Meta>(&bytes).is_err());
    }
}
