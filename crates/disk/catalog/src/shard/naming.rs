//! A shard's part in renames and labels.
//!
//! A disk's entry stays for life in the shard of its first name, which alone says what it is called. A later name hashes
//! to any shard, and there a [`Link`] leads to the disk and keeps the name from others. A link is made only for a rename
//! that has begun, and a rename begins at most once. So once the disk's shard has neither that rename under way nor the
//! disk under that name, the link is dead for ever, and anybody may remove it. `crate::rename` has the steps.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_node_api::{DELETED_LABEL, DiskSummary, Error, Labels, RECOVERED_STEM, Refusal, check_labels};
use kelpie_types::{DiskId, Novelty, Recent, codec};
use serde::{Deserialize, Serialize};

use super::{Chore, Phase, Shard};
use crate::messages::{Change, Found, Link, NamingChange};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Naming {
    /// For the names that hash to this shard. The rest is about this shard's disks.
    links: BTreeMap<String, Link>,
    pub(super) commands: Recent,
    /// The ticket of the rename that gave each its present name.
    renamed: BTreeMap<DiskId, u64>,
    /// The renames that have begun, each with its ticket and the new name.
    pending: BTreeMap<DiskId, (u64, String)>,
    /// The dead links that may still be in their shards.
    dead: BTreeSet<(String, Link)>,
    labels: BTreeMap<DiskId, Labels>,
}

/// The subjects of [`Naming::commands`].
fn rename_begun(disk: DiskId) -> String {
    format!("rename {disk}")
}

fn rename_done(disk: DiskId) -> String {
    format!("renamed {disk}")
}

fn labelling(disk: DiskId) -> String {
    format!("label {disk}")
}

/// The subject under which the end of a link is remembered among the removals. No disk has this name.
fn unlinking(name: &str) -> String {
    format!("unlinked {name}")
}

impl Naming {
    pub fn has_link(&self, name: &str) -> bool {
        self.links.contains_key(name)
    }

    pub fn is_linked(&self, disk: DiskId) -> bool {
        self.renamed.contains_key(&disk)
    }

    /// For a disk that is deleted.
    pub fn forget(&mut self, disk: DiskId) {
        self.abort_rename(disk);
        self.labels.remove(&disk);
    }

    pub fn chores(&self) -> impl Iterator<Item = Chore> {
        self.dead.iter().cloned().map(|(name, link)| Chore::Unlink { name, link })
    }

    fn pending_link(&self, disk: DiskId) -> Option<Link> {
        self.pending.get(&disk).map(|&(ticket, _)| Link { disk, ticket })
    }

    fn abort_rename(&mut self, disk: DiskId) {
        self.dead.extend(self.pending.remove(&disk).map(|(ticket, to)| (to, Link { disk, ticket })));
    }

    fn check_room(&self, room: u64) -> Result<(), Refusal> {
        let size = codec::size(self) - codec::size(&self.commands);
        if (size as u64) < room { Ok(()) } else { Err(Refusal::CatalogFull) }
    }
}

impl Shard {
    /// Takes what the names with this prefix have already off the change's room.
    pub fn with_share_of_room(&self, mut change: Change, prefix: &str) -> Change {
        if let Change::Naming(
            NamingChange::BeginRename { room, .. }
            | NamingChange::Link { room, .. }
            | NamingChange::Label { room, .. }
            | NamingChange::LabelDraft { room, .. },
        ) = &mut change
        {
            let Naming { links, renamed, pending, dead, labels, commands: _ } = &self.naming;
            let is_own = |disk| self.entries.get(disk).is_some_and(|it| it.draft.name.starts_with(prefix));
            let sizes = (links.iter().filter(|it| it.0.starts_with(prefix)).map(|it| codec::size(&it)))
                .chain(dead.iter().filter(|it| it.0.starts_with(prefix)).map(codec::size))
                .chain(renamed.iter().filter(|it| is_own(it.0)).map(|it| codec::size(&it)))
                .chain(pending.iter().filter(|it| is_own(it.0)).map(|it| codec::size(&it)))
                .chain(labels.iter().filter(|it| is_own(it.0)).map(|it| codec::size(&it)));
            *room = room.saturating_sub(sizes.sum::<usize>() as u64);
        }
        change
    }

    pub(super) fn labelled_summary(&self, disk: DiskId) -> DiskSummary {
        let mut labels = self.naming.labels.get(&disk).cloned().unwrap_or_default();
        labels.extend(self.has_only_snapshots(disk).then(|| (DELETED_LABEL.into(), "snapshots-kept".into())));
        labels.extend(self.trash_labels(disk).into_iter().flatten());
        DiskSummary { labels, ..self.entries[&disk].summary() }
    }

    fn found(&self, disk: DiskId) -> Found {
        let (summary, seen) = (Box::new(self.labelled_summary(disk)), self.naming.commands.count());
        Found::Disk { summary, seen, renaming: self.naming.pending_link(disk) }
    }

    fn listed_name(&self, disk: DiskId) -> Option<&str> {
        self.name_of(disk).filter(|_| self.phase(disk) == Some(Phase::Listed))
    }

    /// The name that the link's rename gave its disk, if the disk still has it.
    fn name_by(&self, link: Link) -> Option<&str> {
        self.listed_name(link.disk).filter(|_| self.naming.renamed.get(&link.disk) == Some(&link.ticket))
    }

    pub(super) fn look_up(&self, name: &str) -> Found {
        match (self.names.get(name), self.naming.links.get(name)) {
            (Some(&disk), _) => self.found(disk),
            (None, Some(&link)) => Found::Link(link),
            (None, None) => Found::Nothing { seen: self.removals.count() },
        }
    }

    pub(super) fn follow(&self, name: &str, link: Link) -> Found {
        if self.name_by(link) == Some(name) {
            self.found(link.disk)
        } else if self.naming.pending_link(link.disk) == Some(link) {
            Found::Link(link)
        } else {
            Found::DeadLink(link)
        }
    }

    pub(super) fn renamed(&self) -> Vec<(String, Link)> {
        let links = self.naming.renamed.iter().map(|(&disk, &ticket)| Link { disk, ticket });
        links.filter_map(|link| Some((self.name_by(link)?.into(), link))).collect()
    }

    pub(super) fn change_naming(&mut self, change: &NamingChange) -> Result<bool, Error> {
        match *change {
            NamingChange::BeginRename { link, seen, ref from, ref to, room } => {
                return self.begin_rename(link, seen, from, to, room);
            }
            NamingChange::EndRename { link, seen, commit } => return self.end_rename(link, seen, commit),
            NamingChange::Link { ref name, link, seen, room } => return self.link(name, link, seen, room),
            NamingChange::Unlink { ref name, link } => self.unlink(name, link),
            NamingChange::Unlinked { ref name, link } => drop(self.naming.dead.remove(&(name.clone(), link))),
            NamingChange::Disown(link) => self.disown(link),
            NamingChange::Label { disk, ticket, seen, ref labels, room } => {
                self.label(disk, ticket, seen, labels, room)?;
            }
            NamingChange::LabelDraft { disk, ref labels, room } => {
                return self.label_draft(disk, labels, room);
            }
        }
        Ok(true)
    }

    fn was_renamed(&self, link: Link, seen: u64) -> Result<bool, Error> {
        match self.naming.commands.judge(link.ticket, seen, &rename_done(link.disk)) {
            Novelty::Repeat => Ok(true),
            Novelty::Forgotten => Err(Error::Unknown),
            Novelty::Fresh | Novelty::Superseded => Ok(false),
        }
    }

    /// Uses up the ticket, and every earlier one for a rename of its disk. Says whether it was still good.
    fn spend_ticket(&mut self, link: Link, seen: u64) -> bool {
        let subject = rename_begun(link.disk);
        let is_fresh = self.naming.commands.judge(link.ticket, seen, &subject) == Novelty::Fresh;
        if is_fresh {
            self.naming.commands.record(link.ticket, &subject);
        }
        is_fresh
    }

    fn begin_rename(
        &mut self,
        link: Link,
        seen: u64,
        from: &str,
        to: &str,
        room: u64,
    ) -> Result<bool, Error> {
        if self.naming.pending.get(&link.disk) == Some(&(link.ticket, to.into())) {
            return Ok(false);
        }
        if !self.spend_ticket(link, seen) {
            return if self.was_renamed(link, seen)? { Ok(true) } else { Err(Refusal::Superseded.into()) };
        }
        if self.listed_name(link.disk) != Some(from) {
            return Err(Refusal::NoSuchDisk.into());
        }
        self.naming.check_room(room)?;
        self.naming.abort_rename(link.disk);
        self.naming.pending.insert(link.disk, (link.ticket, to.into()));
        Ok(false)
    }

    fn end_rename(
        &mut self,
        link @ Link { disk, ticket }: Link,
        seen: u64,
        commit: bool,
    ) -> Result<bool, Error> {
        if self.naming.pending_link(disk) != Some(link) {
            // Its beginning may still be on its way.
            self.spend_ticket(link, seen);
            return self.was_renamed(link, seen);
        }
        if !commit || self.listed_name(disk).is_none() {
            self.naming.abort_rename(disk);
            return Ok(false);
        }
        let (_, to) = self.naming.pending.remove(&disk).expect("it has just been found");
        self.change_name(disk, to);
        self.naming.renamed.insert(disk, ticket);
        self.naming.commands.record(ticket, &rename_done(disk));
        Ok(true)
    }

    fn change_name(&mut self, disk: DiskId, to: String) {
        self.give_up_name(disk);
        self.entries.get_mut(&disk).expect("it is listed").draft.name = to;
    }

    pub(super) fn give_up_name(&mut self, disk: DiskId) {
        let entry = &self.entries[&disk];
        if let Some(ticket) = self.naming.renamed.remove(&disk) {
            self.naming.dead.insert((entry.draft.name.clone(), Link { disk, ticket }));
            return;
        }
        let named = self.names.remove(&entry.draft.name);
        assert_eq!(named, Some(disk), "a listed disk has its name");
        self.removals.record(entry.ticket.unwrap_or_default(), &entry.draft.name);
    }

    /// `seen` is from before the link was last known to be alive, so a late copy of this can't bring a dead one back.
    fn link(&mut self, name: &str, link: Link, seen: u64, room: u64) -> Result<bool, Error> {
        match (self.look_up(name), self.removals.judge(link.ticket, seen, &unlinking(name))) {
            (Found::Nothing { .. }, Novelty::Fresh | Novelty::Superseded) => {
                self.naming.check_room(room)?;
                self.naming.links.insert(name.into(), link);
                Ok(true)
            }
            (found, _) => Ok(found == Found::Link(link)),
        }
    }

    fn unlink(&mut self, name: &str, link: Link) {
        if self.naming.links.get(name) == Some(&link) {
            self.naming.links.remove(name);
            self.removals.record(link.ticket, name);
        }
        self.removals.record(link.ticket, &unlinking(name));
    }

    fn disown(&mut self, link: Link) {
        if self.name_by(link).is_some() {
            self.give_made_up_name(link.disk, RECOVERED_STEM);
        }
    }

    pub(super) fn give_made_up_name(&mut self, disk: DiskId, stem: &str) {
        let name = self.made_up_name(disk, stem);
        self.naming.abort_rename(disk);
        self.change_name(disk, name.clone());
        self.list(name, disk);
    }

    /// `false` means that the reservation has ended. So a late copy never changes the labels of a listed disk.
    fn label_draft(&mut self, disk: DiskId, labels: &Labels, room: u64) -> Result<bool, Error> {
        let is_reserved = self.phase(disk) == Some(Phase::Creating);
        if is_reserved && !self.naming.labels.contains_key(&disk) {
            self.naming.check_room(room)?;
            self.naming.labels.insert(disk, labels.clone());
        }
        Ok(is_reserved)
    }

    fn label(
        &mut self,
        disk: DiskId,
        ticket: u64,
        seen: u64,
        changes: &BTreeMap<String, Option<String>>,
        room: u64,
    ) -> Result<(), Error> {
        let judge = |subject: String| self.naming.commands.judge(ticket, seen, &subject);
        match (judge(labelling(disk)), judge(rename_done(disk))) {
            (Novelty::Repeat, _) => return Ok(()),
            (Novelty::Forgotten, _) => return Err(Error::Unknown),
            (Novelty::Fresh, Novelty::Fresh) => {}
            _ => return Err(Refusal::Superseded.into()),
        }
        self.listed_name(disk).ok_or(Refusal::NoSuchDisk)?;
        let mut labels = self.naming.labels.get(&disk).cloned().unwrap_or_default();
        let size_before = codec::size(&labels);
        for (key, value) in changes {
            match value {
                Some(value) => labels.insert(key.clone(), value.clone()),
                None => labels.remove(key),
            };
        }
        let has_room = if codec::size(&labels) > size_before { self.naming.check_room(room) } else { Ok(()) };
        let verdict = check_labels(labels.iter().map(|(key, value)| (&**key, &**value))).and(has_room);
        // A refusal goes under another id, which supersedes the copies of the command that are still on their way.
        self.naming.commands.record(if verdict.is_ok() { ticket } else { !ticket }, &labelling(disk));
        verdict?;
        match labels.is_empty() {
            true => self.naming.labels.remove(&disk),
            false => self.naming.labels.insert(disk, labels),
        };
        Ok(())
    }
}
