//! Any bytes as an inode page, a directory, a checkpoint or a log record. What decodes must be safe to
//! look things up in, and must survive being encoded again.

#![no_main]

use kelpie_fuzz as _;
use kelpie_inode::{Checkpoint, Directory, Op, Page, stored};
use kelpie_types::{BLOCKS_PER_OBJECT, BlockData, codec};

macro_rules! decode {
    ($type:ty, $blocks:expr) => {
        stored::decode::<$type>($blocks).inspect(|value| {
            assert_eq!(codec::decode::<$type>(&codec::encode(value)).as_ref(), Ok(value));
        })
    };
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let blocks = [BlockData { bytes: input.to_vec().into(), checksum: 0 }];
    assert!((1..=BLOCKS_PER_OBJECT).contains(&stored::length(&blocks[0]).into()));
    if let Some(page) = decode!(Page, &blocks) {
        for layer in page.layers() {
            assert_eq!(layer.blocks.iter().count(), layer.blocks.len());
            assert!(page.layers_of(layer.object.slot).contains(&layer));
        }
    }
    if let Some(directory) = decode!(Directory, &blocks) {
        for child in directory.children() {
            assert!(child.inherited(child.id.disk) <= child.mapped);
            assert_eq!(directory.child(child.id.slot), Some(child));
        }
    }
    decode!(Checkpoint, &blocks);
    decode!(Op, &blocks);
});
