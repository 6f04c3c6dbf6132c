//! One holder with every object, which counts what is asked of it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use kelpie_inode::*;
use kelpie_types::{Block, BlockData, Change, Content, Coverage, ObjectId, Position, Set, Slot};

pub type Image = BTreeMap<u64, Bytes>;

pub fn run<T>(future: impl Future<Output = T>) -> T {
    let mut future = std::pin::pin!(future);
    loop {
        if let Poll::Ready(value) = future.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return value;
        }
    }
}

#[derive(Default)]
pub struct Store {
    pub objects: BTreeMap<ObjectId, (Coverage, Vec<Block>)>,
    /// The pages and directories that have been read.
    pub read: RefCell<BTreeSet<ObjectId>>,
}

impl Store {
    pub fn merge(&mut self, change: &Change) {
        let (coverage, blocks) = self.objects.entry(change.object).or_default();
        coverage.merge(&change.coverage);
        assert!(coverage.is_whole(), "write-back left a gap in {}", change.object);
        for new in &change.blocks {
            blocks.retain(|old| old.index != new.index || old.position <= new.floor);
            blocks.push(new.clone());
        }
    }

    fn seen(&self, object: ObjectId, version: Position, index: u16) -> Option<&Block> {
        let (coverage, blocks) = self.objects.get(&object)?;
        let blocks = || blocks.iter().filter(|block| block.index == index);
        let is_gone = blocks().any(|block| block.position > version && block.floor < version);
        let newest = blocks().filter(|block| block.position <= version).max_by_key(|block| block.position);
        newest.filter(|_| !is_gone && coverage.version() >= version)
    }

    fn read(&self, object: ObjectId, version: Position, index: u16) -> Option<BlockData> {
        let Content::Data(data) = &self.seen(object, version, index)?.content else { return None };
        Some(data.clone()).filter(|data| data.is_intact(object, index))
    }

    fn inode_blocks(&self, id: ObjectId) -> Vec<BlockData> {
        self.read.borrow_mut().insert(id);
        (0..).map_while(|index| self.read(id, id.birth, index)).collect()
    }

    /// Also checks its counts.
    fn layers(&self, inode: &Inode, meta: &Meta) -> Vec<Layer> {
        let numbers = run(inode.page_numbers(self, Slot::FIRST_PAGE..=page_of(Slot(1 << 24)))).unwrap();
        let pages = numbers.into_iter().map(|number| run(inode.page(self, number)).unwrap());
        let layers: Vec<_> = pages.flat_map(|page| page.layers().collect::<Vec<_>>()).collect();
        for of_slot in layers.chunk_by(|one, next| one.object.slot == next.object.slot) {
            assert_eq!(&run(inode.layers_of(self, of_slot[0].object.slot)).unwrap()[..], of_slot);
        }
        let count = |layer: &Layer| layer.blocks.len() as i64;
        let inherited = layers.iter().filter(|layer| layer.object.disk != meta.disk).map(count).sum();
        let allocation = Allocation { mapped: layers.iter().map(count).sum(), inherited };
        assert_eq!(run(inode.allocation(self, meta.disk)), Ok(allocation));
        layers
    }

    pub fn image(&self, inode: &Inode, meta: &Meta) -> Image {
        let mut image = Image::new();
        for Layer { object, version, blocks } in self.layers(inode, meta) {
            for index in blocks.iter() {
                let data = self.read(object, version, index).expect("a mapped block is stored");
                let block = u64::from(object.slot.0) * 1024 + u64::from(index);
                assert_eq!(image.insert(block, data.bytes), None, "two layers have block {block}");
            }
        }
        image
    }

    /// Frees what the writer would after this fold, and returns the proofs.
    pub fn sweep(&mut self, folded: &Folded, as_of: Position) -> Vec<Proof> {
        let census = Census { meta: &folded.meta, as_of, pages: &*self };
        let (mut suspects, mut seen) = (Vec::new(), Set::default());
        for retired in &folded.retired {
            let mut walk = run(census.walk(retired, &mut seen));
            suspects.extend(std::iter::from_fn(|| run(census.step(&mut walk))).flatten());
        }
        suspects.extend(&folded.suspects);
        let (proofs, _) = run(census.judge(&suspects, usize::MAX)).unwrap();
        proofs.iter().for_each(|proof| self.retain(proof));
        proofs
    }

    /// Frees what holders' audits would, by a checkpoint that may be an old one.
    pub fn audit(&mut self, meta: &Meta, as_of: Position) {
        let known = self.objects.keys().filter(|object| meta.branches.knows(object.branch));
        for object in known.copied().collect::<Vec<_>>() {
            let judged = run(Census { meta, as_of, pages: &*self }.judge(&[Suspect::whole(object)], 1));
            judged.iter().flat_map(|(proofs, _)| proofs).for_each(|proof| self.retain(proof));
        }
    }

    fn retain(&mut self, &Proof { object, span, ref pins }: &Proof) {
        if pins.is_empty() && span.after < object.birth {
            self.objects.remove(&object);
        }
        let pinned = pins.iter().flat_map(|pin| pin.blocks.iter().map(|index| (pin.version, index)));
        let kept: Vec<_> =
            pinned.filter_map(|(version, index)| self.seen(object, version, index).cloned()).collect();
        for block in self.objects.get_mut(&object).into_iter().flat_map(|(_, blocks)| blocks) {
            if span.after < block.position && block.position <= span.until && !kept.contains(block) {
                block.content = Content::Discarded;
            }
        }
    }

    /// Bug 4247. The `index` is of an earlier checkpoint.
    pub fn assert_pins_come_in_pieces(&self, index: &mut PageIndex, meta: &Meta, as_of: Position) {
        const PINS_MAX: usize = 4;
        let (census, mut nodes) = (Census { meta, as_of, pages: self }, BTreeMap::new());
        run(index.update(meta, self)).unwrap();
        run(index.name_nodes(&mut nodes));
        let named = run(census.named(&Region::ALL)).unwrap();
        let (pages, mut data): (Vec<_>, Vec<_>) = named.into_keys().partition(|it| it.slot.is_inode());
        assert!(nodes.into_keys().eq(pages), "an index that was updated differs from a new one");
        data.sort_by_key(|object| object.slot);
        let mut rest = &data[..];
        while !rest.is_empty() {
            let piece = run(index.pins_on_first(rest, PINS_MAX, self)).unwrap();
            assert!(piece.len() == 1 || piece.iter().map(|it| it.by_all.len()).sum::<usize>() <= PINS_MAX);
            rest = &rest[piece.len()..];
            for Pinned { object, by_all, by_live } in piece {
                let (live, snapshots) =
                    ([meta.inode.clone()], meta.snapshots.iter().map(|it| Inode::stored(it.root)));
                assert_eq!(run(census.pins_on(object, snapshots.chain(live.clone()))), Ok(by_all));
                assert_eq!(run(census.pins_on(object, live.into_iter())), Ok(by_live));
            }
        }
    }

    pub fn assert_no_garbage(&self, meta: &Meta, as_of: Position) {
        let named = run(Census { meta, as_of, pages: self }.named(&kelpie_inode::Region::ALL)).unwrap();
        let is_own = |object: &&ObjectId| object.disk == meta.disk;
        assert!(
            self.objects.keys().filter(is_own).eq(named.keys().filter(is_own)),
            "objects and names differ"
        );
        let mut needed = BTreeSet::new();
        let inodes = meta.snapshots.iter().map(|it| Inode::stored(it.root)).chain([meta.inode.clone()]);
        for Layer { object, version, blocks } in inodes.flat_map(|inode| self.layers(&inode, meta)) {
            needed
                .extend(blocks.iter().map(|i| (object, i, self.seen(object, version, i).unwrap().position)));
        }
        for (&object, (_, blocks)) in self.objects.iter().filter(|(id, _)| is_own(id) && !id.slot.is_inode())
        {
            for block in blocks.iter().filter(|block| block.content != Content::Discarded) {
                assert!(needed.contains(&(object, block.index, block.position)), "{object} keeps garbage");
            }
        }
    }
}

impl Pages for Store {
    async fn read_directory(&self, id: ObjectId, _: u16) -> Result<Rc<Directory>, Unreadable> {
        stored::decode(&self.inode_blocks(id)).map(Rc::new).ok_or(Unreadable(id))
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        stored::decode(&self.inode_blocks(page.id)).ok_or(Unreadable(page.id))
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        stored::decode(&self.inode_blocks(list)).ok_or(Unreadable(list))
    }
}
