//! What a write, a snapshot and a deletion cost on a disk of 16 TiB with 10,000 snapshots.

use std::cell::RefCell;
use std::rc::Rc;

use bytes::Bytes;
use kelpie_env::Bounds;
use kelpie_inode::*;
use kelpie_types::{BLOCK_SIZE, DiskId, ObjectId, Position};

use crate::store::{Store, run};

const PAGES: u64 = (16 << 40) / (BLOCKS_PER_PAGE * BLOCK_SIZE as u64);
const SNAPSHOTS: u64 = 10_000;

#[derive(Debug, PartialEq)]
struct Cost {
    nodes_written: usize,
    blocks_written: usize,
    nodes_read: usize,
    proofs: usize,
    pins: usize,
}

struct Disk {
    store: Store,
    meta: Meta,
    position: Position,
}

impl Disk {
    /// Every page has something, and each snapshot has its own version of block 0.
    fn aged() -> Self {
        let meta = Meta::new(DiskId(256), 16 << 40);
        let mut disk = Self { store: Store::default(), meta, position: Position::ZERO };
        disk.checkpoint((0..PAGES).map(|page| write(page * BLOCKS_PER_PAGE)));
        disk.checkpoint((0..SNAPSHOTS).flat_map(|number| [write(0), snapshot(number)]));
        disk
    }

    fn checkpoint(&mut self, ops: impl IntoIterator<Item = Op>) -> Cost {
        static BLOCK: [u8; BLOCK_SIZE] = [1; _];
        let step = |op: Op| {
            self.position = self.position.next();
            let body = Bytes::from_static(if op.action().is_some() { &[] } else { &BLOCK });
            Step { position: self.position, op, body }
        };
        let steps: Vec<_> = ops.into_iter().map(step).collect();
        self.store.read.take();
        let mut folded = run(fold(&self.meta, &steps, &self.store)).unwrap();
        folded.store_snapshots(&self.meta, self.position, Bounds::STANDARD.snapshots_per_object);
        folded.data.iter().chain(&folded.inode).for_each(|change| self.store.merge(change));
        let proofs = self.store.sweep(&folded, self.position);
        self.meta = folded.meta;
        Cost {
            nodes_written: folded.inode.len(),
            blocks_written: folded.inode.iter().map(|change| change.blocks.len()).sum(),
            nodes_read: self.store.read.take().len(),
            proofs: proofs.len(),
            pins: proofs.iter().map(|proof| proof.pins.len()).sum(),
        }
    }
}

fn write(block: u64) -> Op {
    Op::Write { serial: 0, block }
}

fn snapshot(number: u64) -> Op {
    Op::act(0, Action::Snapshot { name: format!("s{number}"), created: 0 })
}

fn delete(number: u64) -> Op {
    Op::act(0, Action::DeleteSnapshot { name: format!("s{number}") })
}

#[test]
fn costs_follow_only_what_changed() {
    let mut disk = Disk::aged();
    let nothing = || Cost { nodes_written: 0, blocks_written: 0, nodes_read: 0, proofs: 0, pins: 0 };

    // It reads a root, a directory and a page.
    assert_eq!(disk.checkpoint([write(PAGES / 2 * BLOCKS_PER_PAGE)]), Cost { nodes_read: 3, ..nothing() });
    assert!(disk.meta.inode.patch_bytes() < 32);
    let checkpoint = disk.meta.to_checkpoint().len();
    assert!(checkpoint < 8 << 10, "the checkpoint takes {checkpoint} bytes");

    let stored = Cost { nodes_written: 3, blocks_written: 3, nodes_read: 3, ..nothing() };
    assert_eq!(disk.checkpoint([snapshot(SNAPSHOTS)]), stored);

    // It compares those three with the next snapshot's, frees them, and asks only that one about the object.
    // One list of snapshots is replaced.
    let deleted = Cost { nodes_written: 1, blocks_written: 1, nodes_read: 6, proofs: 5, pins: 1 };
    assert_eq!(disk.checkpoint([delete(SNAPSHOTS / 2)]), deleted);
    assert_eq!(disk.checkpoint([delete(0)]), deleted, "the oldest, which shares all else");

    // An audit of an object that hasn't changed reads only the newest inode, and the oldest.
    let object = *disk.store.objects.keys().nth(1000).unwrap();
    let census = Census { meta: &disk.meta, as_of: disk.position, pages: &disk.store };
    let (proofs, _) = run(census.judge(&[Suspect::whole(object)], usize::MAX)).unwrap();
    assert_eq!((proofs[0].pins.len(), disk.store.read.take().len()), (1, 4));
}

/// A disk and its clones, with the proofs that a pass gives.
struct Pass {
    disk: Disk,
    clones: Vec<Meta>,
    /// The next try to read each one's checkpoint fails.
    unreachable: RefCell<Vec<DiskId>>,
    proofs: RefCell<Vec<Proof>>,
    /// How many pages were read before each batch of proofs.
    pages_read: RefCell<Vec<usize>>,
}

impl Pages for Pass {
    async fn read_directory(&self, id: ObjectId, length: u16) -> Result<Rc<Directory>, Unreadable> {
        self.disk.store.read_directory(id, length).await
    }

    async fn page(&self, page: &Child) -> Result<Page, Unreadable> {
        *self.pages_read.borrow_mut().last_mut().unwrap() += 1;
        self.disk.store.page(page).await
    }

    async fn snapshots(&self, list: ObjectId) -> Result<Rc<Vec<Snapshot>>, Unreadable> {
        self.disk.store.snapshots(list).await
    }
}

impl Family for Pass {
    async fn checkpoint(&self, disk: DiskId) -> Option<(Meta, Position)> {
        if self.unreachable.borrow_mut().extract_if(.., |it| *it == disk).count() > 0 {
            return None;
        }
        let meta = self.clones.iter().chain([&self.disk.meta]).find(|meta| meta.disk == disk)?;
        Some((meta.clone(), self.disk.position))
    }

    async fn free(&self, proofs: Vec<Proof>) {
        self.proofs.borrow_mut().extend(proofs);
        self.pages_read.borrow_mut().push(0);
    }
}

const WRITTEN_PAGES: u64 = 8;
const DELETED: u64 = 10;

fn deleted_snapshots_with_clones() -> Pass {
    let meta = Meta::new(DiskId(256), 16 << 40);
    let mut disk = Disk { store: Store::default(), meta, position: Position::ZERO };
    let mut clones = Vec::new();
    for number in 0..DELETED {
        disk.checkpoint(
            (0..WRITTEN_PAGES).map(|page| write(page * BLOCKS_PER_PAGE)).chain([snapshot(number)]),
        );
        let &Snapshot { position, root, .. } = disk.meta.snapshots.last().unwrap();
        let clone = DiskId(512 + number);
        disk.checkpoint([Op::act(0, Action::Hold { snapshot: position, clone }), delete(number)]);
        // Every other clone has given up all that it inherited.
        let inode = Inode::stored(root.filter(|_| number % 2 == 1));
        clones.push(Meta { parent: Some(disk.meta.disk), inode, ..Meta::new(clone, disk.meta.size) });
    }
    Pass {
        disk,
        clones,
        unreachable: RefCell::default(),
        proofs: RefCell::default(),
        pages_read: vec![0].into(),
    }
}

/// Bug 2494.
#[test]
fn a_pass_outlasts_a_failure_to_read_each_clones_checkpoint() {
    let [calm, troubled] = [(); 2].map(|()| deleted_snapshots_with_clones());
    troubled.unreachable.replace(troubled.clones.iter().map(|it| it.disk).collect());
    for pass in [&calm, &troubled] {
        run(free_unread(pass.disk.meta.disk, pass, usize::MAX)).expect("the pass was given up");
    }
    assert_eq!(troubled.proofs, calm.proofs);
}

#[test]
fn a_pass_with_room_for_few_pins_takes_few_pages_at_once_and_keeps_the_same_blocks() {
    let pass = deleted_snapshots_with_clones();
    let [(bounded, few_pages), (unbounded, all_pages)] = [DELETED as usize, usize::MAX].map(|pins_max| {
        pass.pages_read.replace(vec![0]);
        run(free_unread(pass.disk.meta.disk, &pass, pins_max)).unwrap();
        (pass.proofs.take(), pass.pages_read.take().into_iter().max().unwrap())
    });
    assert_eq!(bounded, unbounded);
    assert_eq!(
        Vec::from_iter(bounded.iter().map(|it| it.pins.len() as u64)),
        [DELETED / 2; WRITTEN_PAGES as usize]
    );
    assert_eq!(few_pages * WRITTEN_PAGES as usize, all_pages);
}
