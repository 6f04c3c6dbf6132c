//! Finding the blocks of a deleted snapshot that none of its clones can read.
//!
//! A deleted snapshot lives on for its clones, and a [`Census`] keeps all of it. But a clone only ever gives inherited
//! blocks up: each inode that it will have, and each clone that it will get, comes from one of its present
//! [readable inodes](Meta::readable_inodes). And a deleted snapshot gets no new clone. So take any committed checkpoint of
//! a disk, then any of each clone that its deleted snapshots are held for, and so on down. What no readable inode in those
//! names, none ever will.
//!
//! Nothing is stored, so a pass may stop anywhere, be repeated, or run beside another. Inode pages stay until their
//! snapshot ends.

use std::collections::{BTreeMap, BTreeSet};

use kelpie_env::sabotage::{Rule, broken};
use kelpie_env::yield_now;
use kelpie_types::{DiskId, ObjectId, Position, Slot};

use crate::census::Versions;
use crate::inode::{distinct_pages, page_numbers_of};
use crate::{Census, Inode, Meta, Pages, Proof, Snapshot, Suspect, Unreadable};

/// 32 GiB of the disk, in 8,192 slots. Each clone's checkpoint is read once for so many.
pub(crate) const PAGES_AT_ONCE: usize = 64;
/// A busy clone's next checkpoint may free a page that is about to be read. And among thousands of clones, some
/// call is bound to fail.
const TRIES: usize = 3;

type Needs = BTreeMap<ObjectId, Versions>;

/// Where other disks' checkpoints come from, and where proofs go.
pub trait Family: Pages {
    /// Any that is committed, with its position.
    async fn checkpoint(&self, disk: DiskId) -> Option<(Meta, Position)>;
    async fn free(&self, proofs: Vec<Proof>);
}

impl Meta {
    pub fn deleted_snapshots(&self) -> impl DoubleEndedIterator<Item = &Snapshot> {
        self.snapshots.iter().filter(|snapshot| snapshot.is_hidden())
    }

    /// The clones that its readable inodes don't speak for, each with this disk. `None` if lost records may have had others.
    fn clones_of_deleted_snapshots(&self) -> Option<Vec<(DiskId, DiskId)>> {
        let holds = self.deleted_snapshots().flat_map(|snapshot| &snapshot.holds);
        (!self.branches.is_held()).then(|| holds.map(|&clone| (clone, self.disk)).collect())
    }
}

/// Frees what only the disk's deleted snapshots name. It gives `None`, and frees no more, once any clone can't be read.
pub async fn free_unread(disk: DiskId, family: &impl Family, pins_max: usize) -> Option<()> {
    let deleted = |meta: &Meta| Vec::from_iter(meta.deleted_snapshots().map(|it| Inode::stored(it.root)));
    let all = page_numbers_of(&deleted(&family.checkpoint(disk).await?.0), family).await.ok()?;
    let mut pages_left = &all[..];
    while !pages_left.is_empty() {
        let (meta, as_of) = family.checkpoint(disk).await?;
        let (kept, numbers) =
            needs_of_first_pages(disk, &deleted(&meta), pages_left, family, pins_max).await.ok()?;
        pages_left = &pages_left[numbers.len()..];
        if kept.is_empty() {
            continue;
        }
        let mut needs = needs_of_clones(&meta, numbers, family).await?;
        let census = Census { meta: &meta.without_deleted_snapshots(), as_of, pages: family };
        let suspects: Vec<_> = kept.keys().copied().map(Suspect::whole).collect();
        let mut rest = &suspects[..];
        while !rest.is_empty() {
            let (mut proofs, judged) = census.judge(rest, pins_max).await.ok()?;
            rest = &rest[judged..];
            proofs.retain_mut(|proof| {
                let mut needed = needs.remove(&proof.object).unwrap_or_default();
                proof.pins.iter().for_each(|pin| needed.add_pin(pin));
                let frees_some = !needed.includes(&kept[&proof.object]);
                proof.pins = needed.into_pins();
                frees_some
            });
            family.free(proofs).await;
        }
    }
    Some(())
}

/// Takes whole pages until they have `pins_max` pins, and says which. Clones pin only versions that are among those.
async fn needs_of_first_pages<'a>(
    owner: DiskId,
    inodes: &[Inode],
    numbers: &'a [Slot],
    pages: &impl Pages,
    pins_max: usize,
) -> Result<(Needs, &'a [Slot]), Unreadable> {
    let (mut needs, mut taken) = (Needs::new(), 0);
    for &number in numbers.iter().take(PAGES_AT_ONCE) {
        add_needs(&mut needs, owner, inodes, &[number], pages).await?;
        taken += 1;
        if needs.values().map(Versions::pin_count).sum::<usize>() >= pins_max {
            break;
        }
    }
    Ok((needs, &numbers[..taken]))
}

async fn needs_of_clones(owner: &Meta, numbers: &[Slot], family: &impl Family) -> Option<Needs> {
    let (mut needs, mut seen) = (Needs::new(), BTreeSet::new());
    let mut due = owner.clones_of_deleted_snapshots()?;
    while let Some((clone, parent)) = due.pop() {
        if seen.insert(clone) {
            let meta = add_needs_of_clone(&mut needs, owner.disk, clone, numbers, family).await?;
            // After a loss, a hold may be for an id that another disk has.
            (meta.parent == Some(parent)).then_some(())?;
            if !broken(Rule::IgnoreClonesOfClones) {
                due.extend(meta.clones_of_deleted_snapshots()?);
            }
        }
    }
    Some(needs)
}

/// Gives the checkpoint that it went by. What a failed try has added only keeps more.
async fn add_needs_of_clone(
    needs: &mut Needs,
    owner: DiskId,
    clone: DiskId,
    numbers: &[Slot],
    family: &impl Family,
) -> Option<Meta> {
    for _ in 0..TRIES {
        let Some((meta, _)) = family.checkpoint(clone).await else { continue };
        if add_needs(needs, owner, &Vec::from_iter(meta.readable_inodes()), numbers, family).await.is_ok() {
            return Some(meta);
        }
    }
    None
}

async fn add_needs(
    needs: &mut Needs,
    owner: DiskId,
    inodes: &[Inode],
    numbers: &[Slot],
    pages: &impl Pages,
) -> Result<(), Unreadable> {
    for &number in numbers {
        for page in distinct_pages(inodes, pages, number).await? {
            for layer in page.layers().filter(|layer| layer.object.disk == owner) {
                needs.entry(layer.object).or_default().add(&layer);
            }
            yield_now().await;
        }
    }
    Ok(())
}
