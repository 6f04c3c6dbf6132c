//! Any bytes as an inode page, a root, a checkpoint or a log record. What decodes must be safe to
//! look things up in, and must survive being encoded again.

#![no_main]

use kelpie_fuzz as _;
use kelpie_inode::{Meta, Op, Page, Root, stored};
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
        page.weight();
        for layer in page.layers() {
            assert_eq!(layer.blocks.iter().count(), layer.blocks.len());
            assert!(page.layers_of(layer.object.slot).iter().all(|it| it.object.slot == layer.object.slot));
        }
    }
    if let Some(root) = decode!(Root, &blocks) {
        for page in root.pages() {
            assert!(page.inherited(page.id.disk) <= page.mapped && !page.blocks().is_empty());
            assert_eq!(root.page_for(page.id.slot), Some(page));
        }
    }
    decode!(Meta, &blocks);
    decode!(Op, &blocks);
});
