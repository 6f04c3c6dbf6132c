//! Write-back moves staged blocks without reading them, which must not hide their damage.

use std::time::Duration;

use kelpie_store::{Space, WriteError};
use kelpie_types::{BLOCK_SIZE, Block, BlockData, Change, Content, Coverage, ObjectId, Position};

use super::Rig;

const WRITE: Position = Position(1);
const BYTES: [u8; BLOCK_SIZE] = [7; BLOCK_SIZE];
const DATA: &str = "store-data-0";

fn target() -> ObjectId {
    ObjectId { birth: WRITE, ..ObjectId::default() }
}

fn source() -> ObjectId {
    ObjectId { birth: Position(Position::FIRST_STAGED.0 + WRITE.0), ..target() }
}

fn change(object: ObjectId, content: impl Fn(BlockData) -> Content) -> Vec<Change> {
    let block = |index| Block {
        index,
        position: object.birth,
        floor: Position::ZERO,
        content: content(BlockData::new(object, index, BYTES.to_vec().into())),
    };
    vec![Change { object, coverage: Coverage::up_to(object.birth), blocks: (0..256).map(block).collect() }]
}

fn promotion() -> Vec<Change> {
    change(target(), |data| Content::Staged { origin: source().origin(), checksum: data.checksum })
}

/// Gives the offset of the last staged block.
async fn stage(rig: &Rig, drives: &crate::Drives) -> usize {
    drives.merge(change(source(), Content::Data), Space::Normal).await.unwrap();
    rig.sleep(10).await;
    let file = rig.machine.drive().read_file(DATA).unwrap();
    file.chunks(BLOCK_SIZE).rposition(|page| page == BYTES).unwrap() * BLOCK_SIZE
}

#[test]
fn no_moment_of_promotion_hides_damage_from_the_reading_of_a_store() {
    let mut promoted = 0;
    let moments = Vec::from_iter((0..20).map(|power| Duration::from_micros(1 << power)));
    for &moment in &moments {
        Rig::run(async |rig| {
            let offset = stage(rig, &*rig.start(&[]).await).await;
            rig.machine.kill();
            let mut file = rig.machine.drive().read_file(DATA).unwrap().to_vec();
            file[offset] ^= 1;
            rig.machine.drive().write_file(DATA, file);

            let drives = rig.begin_serving(&[]).await;
            assert!(drives.has_unread_copies());
            rig.world.rt().sleep(moment).await;
            let outcome = drives.merge(promotion(), Space::Normal).await;
            rig.sleep(10).await;
            assert!(!drives.has_unread_copies());
            if outcome != Err(WriteError::Unstaged) {
                assert!(drives.info(target()).unwrap().damaged, "a promotion at {moment:?} hid the damage");
                promoted += 1;
            }
        });
    }
    assert!((1..moments.len()).contains(&promoted), "all came before the reading, or all after");
}

#[test]
fn a_staged_copy_with_unmarked_damage_is_not_promoted() {
    Rig::run(async |rig| {
        let drives = rig.start(&[]).await;
        rig.machine.drive().flip_bit_at(DATA, stage(rig, &drives).await as u64);
        drives.note_damage(source());
        assert_eq!(drives.merge(promotion(), Space::Normal).await, Err(WriteError::Unstaged));

        drives.merge(change(target(), Content::Data), Space::Normal).await.unwrap();
        assert!(drives.find_damage(target()).await.unwrap().blocks.is_empty());
    });
}
