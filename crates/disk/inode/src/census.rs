//! References, worked out from inodes instead of counted. Nothing here changes when it is repeated.

use std::collections::BTreeMap;

use kelpie_types::{BlockMask, ObjectId, Pin, Position, Slot};

use crate::ancestry::Witness;
use crate::checkpoint::is_snapshot_list;
use crate::fold::YieldBudget;
use crate::page::page_of;
use crate::{Child, Inode, Layer, Meta, PageIndex, Pages, Region, Span, Unreadable};

/// An object that may have something to free, among the writes in `span`.
#[derive(Clone, Copy, Debug)]
pub struct Suspect {
    pub object: ObjectId,
    pub span: Span,
}

impl Suspect {
    pub fn whole(object: ObjectId) -> Self {
        let span = if object.is_staged() {
            // No inode names these.
            Span { after: Position::ZERO, until: Position::ZERO }
        } else if object.slot.is_inode() {
            Span { after: Position(object.birth.0.saturating_sub(1)), until: object.birth }
        } else {
            Span { after: Position::ZERO, until: Position(u64::MAX) }
        };
        Self { object, span }
    }
}

/// Of an object's writes in `span`, no inode needs any but those that the pins see. If there are no pins, and
/// it was born after the span began, it is dead.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    pub object: ObjectId,
    pub span: Span,
    pub pins: Vec<Pin>,
}

/// The blocks of one object that are needed, at each version.
#[derive(Default)]
pub(crate) struct Versions(BTreeMap<Position, BlockMask>);

impl Versions {
    pub fn add_pin(&mut self, pin: &Pin) {
        self.0.entry(pin.version).or_default().add(&pin.blocks);
    }

    pub fn includes(&self, other: &Self) -> bool {
        other.0.iter().all(|(version, blocks)| self.0.get(version).is_some_and(|own| own.includes(blocks)))
    }

    pub fn add(&mut self, layer: &Layer) {
        self.0.entry(layer.version).or_default().add(&layer.blocks);
    }

    pub fn pin_count(&self) -> usize {
        self.0.len()
    }

    pub fn into_pins(self) -> Vec<Pin> {
        self.0.into_iter().map(|(version, blocks)| Pin { version, blocks }).collect()
    }
}

/// What one committed checkpoint of a disk needs.
///
/// An object of a branch that it doesn't [know](crate::Branches::knows) must be one that the disk once named. Any other
/// may be of a later branch, whose positions mean nothing here.
pub struct Census<'a, P> {
    pub meta: &'a Meta,
    pub as_of: Position,
    pub pages: &'a P,
}

impl<P: Pages> Census<'_, P> {
    /// Judges the first of `suspects`, and more until the proofs have about `pins_max` pins. Also says how many it
    /// has judged. There is no proof for what is sure to be needed, or is too new for this checkpoint to speak of.
    pub async fn judge(
        &self,
        suspects: &[Suspect],
        pins_max: usize,
    ) -> Result<(Vec<Proof>, usize), Unreadable> {
        let (mut proofs, mut judged, mut pins) = (Vec::new(), 0, 0);
        let mut budget = YieldBudget::default();
        for of_one_span in suspects.chunk_by(|one, next| one.span == next.span) {
            let span = Span { until: of_one_span[0].span.until.min(self.as_of), ..of_one_span[0].span };
            let witnesses = self.meta.witnesses(span);
            budget.spend(1 + self.meta.snapshots.len() / 128).await;
            let pages =
                of_one_span.chunk_by(|one, next| page_of(one.object.slot) == page_of(next.object.slot));
            for piece in pages.flat_map(|page| page.chunks((pins_max / witnesses.len().max(1)).max(1))) {
                let found = self.judge_in_page(piece, span, &witnesses, &mut budget).await?;
                pins += found.iter().map(|proof| proof.pins.len()).sum::<usize>();
                judged += piece.len();
                proofs.extend(found);
                if pins >= pins_max {
                    return Ok((proofs, judged));
                }
            }
        }
        Ok((proofs, judged))
    }

    async fn judge_in_page(
        &self,
        suspects: &[Suspect],
        span: Span,
        witnesses: &[Witness],
        budget: &mut YieldBudget,
    ) -> Result<Vec<Proof>, Unreadable> {
        let (mut proofs, mut needs) = (Vec::new(), BTreeMap::new());
        // An ancestor's objects are for that disk to judge.
        let is_own = |object: &ObjectId| object.disk == self.meta.disk;
        let is_held = |object| {
            self.meta.branches.keeps(object)
                || self.meta.lost_writes.iter().any(|write| write.promoted_into(object).is_some())
        };
        for object in suspects.iter().map(|it| it.object).filter(|&it| is_own(&it) && !is_held(it)) {
            let is_dead = if object.is_staged() {
                let is_below_horizon =
                    object.branch == self.meta.branch() && object.birth < self.meta.staging_horizon;
                (is_below_horizon || self.is_closed(object))
                    && !self.meta.lost_writes.iter().any(|it| it.staged == object)
            } else if object.birth > span.until {
                object.birth > self.as_of && self.is_closed(object)
            } else if object.slot.is_inode() {
                object.birth > span.after && !self.needs_node(object, witnesses).await?
            } else {
                needs.insert(object, Versions::default());
                false
            };
            proofs.extend(is_dead.then_some(self.proof(object, span, Vec::new())));
            budget.spend(1).await;
        }
        self.add_needs(&mut needs, witnesses, budget).await?;
        proofs.extend(needs.into_iter().map(|(object, it)| self.proof(object, span, it.into_pins())));
        Ok(proofs)
    }

    /// Whether no later checkpoint can name more of the object than this one does, because its branch has ended.
    fn is_closed(&self, object: ObjectId) -> bool {
        self.meta.branches.past.contains(&object.branch)
    }

    /// What a closed object has beyond this checkpoint is from records that were lost, or have been stored anew.
    fn proof(&self, object: ObjectId, mut span: Span, pins: Vec<Pin>) -> Proof {
        if self.is_closed(object) && (span.until == self.as_of || object.birth > self.as_of) {
            span.until = Position(u64::MAX);
        }
        Proof { object, span, pins }
    }

    /// Notes what the witnesses need of some objects of one page. Only those in which it changed are read.
    async fn add_needs(
        &self,
        needs: &mut BTreeMap<ObjectId, Versions>,
        witnesses: &[Witness],
        budget: &mut YieldBudget,
    ) -> Result<(), Unreadable> {
        let Some(oldest) = needs.keys().min_by_key(|object| object.birth).copied() else { return Ok(()) };
        let number = page_of(oldest.slot);
        // A snapshot, and the page that its child has shown it to have.
        let mut inherited: Option<(Position, Child)> = None;
        budget.spend(witnesses.len() / 128).await;
        for Witness { position, ancestry, inode } in
            witnesses.iter().take_while(|it| it.position >= oldest.birth)
        {
            let page = match inherited {
                Some((snapshot, page)) if snapshot == *position => Some(page),
                _ => inode.find(self.pages, number).await?,
            };
            let is_parent_s =
                |page: &Child| page.id.disk != self.meta.disk || page.id.birth <= ancestry.since;
            inherited = page.filter(is_parent_s).map(|page| (ancestry.parent, page));
            if page.as_ref().is_none_or(is_parent_s) && inode.patch(number).is_none() {
                continue;
            }
            for (&object, versions) in needs.iter_mut() {
                let layers = inode.layers_of(self.pages, object.slot).await?;
                // Its parent needs all that an older layer does.
                let is_needed = |layer: &&Layer| layer.object == object && layer.version > ancestry.since;
                layers.iter().filter(is_needed).for_each(|layer| versions.add(layer));
                budget.spend(1).await;
            }
        }
        Ok(())
    }

    async fn needs_node(&self, node: ObjectId, witnesses: &[Witness]) -> Result<bool, Unreadable> {
        if is_snapshot_list(node.slot) {
            return Ok(self.meta.snapshot_lists.iter().any(|list| list.id(self.meta.disk) == node));
        }
        // A later fold may store the patches as they are now, and its pages will then have this birth.
        let may_be_coming = self.meta.root.is_some_and(|root| root.origin() == node.origin());
        if may_be_coming && !self.meta.is_inode_stored() {
            return Ok(true);
        }
        for Witness { inode, .. } in witnesses {
            let found = match node.slot {
                Slot::ROOT => inode.root,
                number => inode.find(self.pages, number).await?.map(|child| child.id),
            };
            if found == Some(node) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Every object that the inodes name in a region, this disk's or not, with the highest version needed of each.
    pub async fn named(&self, region: &Region) -> Result<BTreeMap<ObjectId, Position>, Unreadable> {
        let (mut index, mut named, mut from) =
            (PageIndex::new(region.clone()), BTreeMap::new(), Slot::FIRST_PAGE);
        index.update(self.meta, self.pages).await?;
        while let Some(number) = index.number_from(from) {
            index.name_objects(number, &mut named, self.pages).await?;
            from = Slot(number.0 + 1);
        }
        index.name_nodes(&mut named).await;
        Ok(named)
    }

    /// What these inodes need of an object that holds a disk's data, this disk's or an ancestor's.
    pub async fn pins_on(
        &self,
        object: ObjectId,
        inodes: impl Iterator<Item = Inode>,
    ) -> Result<Vec<Pin>, Unreadable> {
        let mut versions = Versions::default();
        for inode in inodes {
            let layers = inode.layers_of(self.pages, object.slot).await?;
            layers.iter().filter(|layer| layer.object == object).for_each(|layer| versions.add(layer));
        }
        Ok(versions.into_pins())
    }
}
