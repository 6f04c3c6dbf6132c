//! The shipping shards under renames, creates and deletes whose messages come in any order, any number of times, or never.
//!
//! A message is sent only once its sender has had the answer that `crate::rename` waits for. From then on it stays in
//! the network for ever, so a sender's crash, a repeat and a delay are all just orders of delivery.

use proptest::prelude::*;

use super::*;
use crate::messages::{Found, NamingChange};

/// The first two share a shard.
const NAMES: [&str; 3] = ["a", "b", "c"];
const ROOM: u64 = u64::MAX;

fn home_of(name: &str) -> usize {
    usize::from(name == "c")
}

struct World {
    shards: [Shard; 2],
    /// Each with its shard, and for a rename's first step, what its sender had seen of the new name's.
    sent: Vec<(usize, Change, u64)>,
    /// Whether each rename was carried out, by the first final answer that it got.
    answers: BTreeMap<Link, bool>,
    /// How often each disk has been renamed, and how often it had been when each ticket was taken.
    renames: BTreeMap<DiskId, usize>,
    renames_seen: BTreeMap<Link, usize>,
}

impl World {
    fn resolve(&self, name: &str) -> Found {
        match self.shards[home_of(name)].look_up(name) {
            Found::Link(link) => self.shards[shard_of_disk(link.disk).0 as usize].follow(name, link),
            found => found,
        }
    }

    fn send_to_disk(&mut self, disk: DiskId, change: Change, seen: u64) {
        self.sent.push((shard_of_disk(disk).0 as usize, change, seen));
    }

    /// Like a ticket's look-up, it clears what is in the way, and gives only a free name or a disk at rest.
    fn settle(&mut self, name: &str) -> Option<(Option<DiskId>, u64)> {
        match self.resolve(name) {
            Found::Nothing { seen } => return Some((None, seen)),
            Found::Disk { summary, seen, renaming: None } => return Some((Some(DiskId(summary.id)), seen)),
            Found::Link(link) | Found::Disk { renaming: Some(link), .. } => {
                let end = NamingChange::EndRename { link, seen: u64::MAX, commit: false };
                self.send_to_disk(link.disk, Change::Naming(end), 0);
            }
            Found::DeadLink(link) => {
                self.sent.push((
                    home_of(name),
                    Change::Naming(NamingChange::Unlink { name: name.into(), link }),
                    0,
                ));
            }
        }
        None
    }

    /// Creates `from` if it is free, deletes it if `to` is the same, and otherwise renames it.
    fn begin_command(&mut self, from: &str, to: &str) -> Option<()> {
        let ticket = 1 + self.sent.len() as u64;
        match self.settle(from)? {
            (None, seen) => {
                let draft = DiskSummary { name: from.into(), ..DiskSummary::default() };
                let disk = self.shards[home_of(from)].reserve(&draft.into(), DiskLayout::Striped);
                self.send_to_disk(disk, Change::Publish { disk, name: from.into(), ticket, seen }, 0);
            }
            (Some(disk), _) if from == to => self.send_to_disk(disk, Change::Bury(disk, None), 0),
            (Some(disk), seen) => {
                let (link, (rival, target_seen)) = (Link { disk, ticket }, self.settle(to)?);
                self.renames_seen.insert(link, *self.renames.entry(disk).or_default());
                let change = match rival {
                    Some(_) => NamingChange::EndRename { link, seen, commit: false },
                    None => {
                        NamingChange::BeginRename { link, seen, from: from.into(), to: to.into(), room: ROOM }
                    }
                };
                self.send_to_disk(disk, Change::Naming(change), target_seen);
            }
        }
        Some(())
    }

    fn names(&self) -> BTreeMap<u64, String> {
        self.shards.iter().flat_map(Shard::listed).map(|disk| (disk.id, disk.name)).collect()
    }

    fn deliver(&mut self, nth: usize) {
        let ((shard, change, carried), before) = (self.sent[nth].clone(), self.names());
        let answer = self.shards[shard].apply(&change);
        let (Change::Naming(change), Answer::Named(answer)) = (change, answer) else { return };
        let has_renamed = self.names() != before;
        let (link, is_done) = match (change, answer) {
            (NamingChange::BeginRename { link, seen, to, .. }, Ok(false)) => {
                let claim = NamingChange::Link { name: to.clone(), link, seen: carried, room: ROOM };
                return self.sent.push((home_of(&to), Change::Naming(claim), seen));
            }
            (NamingChange::EndRename { seen: u64::MAX, .. }, _) => return assert!(!has_renamed),
            (NamingChange::Link { link, .. }, Ok(commit)) => {
                let end = NamingChange::EndRename { link, seen: carried, commit };
                return self.send_to_disk(link.disk, Change::Naming(end), 0);
            }
            (NamingChange::BeginRename { link, .. } | NamingChange::EndRename { link, .. }, answer) => {
                (link, answer == Ok(true))
            }
            _ => return assert!(!has_renamed),
        };
        let earlier = self.answers.insert(link, is_done);
        assert!(earlier.is_none_or(|earlier| earlier == is_done), "an answer wasn't final");
        assert_eq!(has_renamed, is_done && earlier.is_none(), "it takes effect once, and then says so");
        if has_renamed {
            let count = self.renames.entry(link.disk).or_default();
            assert_eq!(self.renames_seen[&link], *count, "a rename took effect after a later one");
            *count += 1;
        }
    }

    fn check(&self) {
        for (id, name) in self.names() {
            let found = self.resolve(&name);
            assert!(
                matches!(&found, Found::Disk { summary, .. } if summary.id == id),
                "{name} gives {found:?}"
            );
        }
        assert!((0..).zip(&self.shards).all(|(log, shard)| shard.is_possible(LogId(log))));
    }

    fn do_chores(&mut self) {
        for chore in Vec::from_iter(self.shards.iter().flat_map(Shard::chores)) {
            if let Chore::Unlink { name, link } = chore {
                self.shards[home_of(&name)]
                    .apply(&Change::Naming(NamingChange::Unlink { name: name.clone(), link }));
                let home = shard_of_disk(link.disk).0 as usize;
                self.shards[home].apply(&Change::Naming(NamingChange::Unlinked { name, link }));
            }
        }
        assert!(
            !NAMES.iter().any(|name| matches!(self.resolve(name), Found::DeadLink(_))),
            "a link has leaked"
        );
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(3000))]
    #[test]
    fn every_disk_always_has_exactly_one_name_and_every_answer_is_final(
        steps in prop::collection::vec((0..20u8, any::<u16>()), 200),
    ) {
        let (sent, answers, renames, renames_seen) = Default::default();
        let mut world = World { shards: [0, 1].map(LogId).map(Shard::new), sent, answers, renames, renames_seen };
        for (kind, choice) in steps {
            let (choice, count) = (usize::from(choice), world.sent.len());
            match kind {
                // Mostly recent ones, so that commands get through.
                0..10 if count > 0 => world.deliver(count - 1 - choice % count.min(3)),
                10..15 if count > 0 => world.deliver(choice % count),
                15 => world.do_chores(),
                _ => drop(world.begin_command(NAMES[choice % 3], NAMES[choice / 3 % 3])),
            }
            world.check();
        }
        world.do_chores();
    }
}
