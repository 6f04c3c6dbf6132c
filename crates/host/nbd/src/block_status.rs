//! The metadata contexts, and the answers to `NBD_CMD_BLOCK_STATUS` in each.
//!
//! `base:allocation` says where the holes are. On a snapshot, `qemu:dirty-bitmap:OLD` says what has changed since the
//! snapshot OLD of the same disk.

use bytes::{BufMut, Bytes};
use kelpie_nbd_wire::transmission::Request;
use kelpie_nbd_wire::transmission::flag::ONE_EXTENT;
use kelpie_node_api::{IoError, Volume};

pub const ALLOCATION_CONTEXT: &str = "base:allocation";
pub const ALLOCATION_CONTEXT_ID: u32 = 1;
pub const BITMAP_CONTEXT_PREFIX: &str = "qemu:dirty-bitmap:";
pub const BITMAP_CONTEXT_ID: u32 = 2;
/// The most bytes of extents in one reply. The client asks again for the rest.
pub const EXTENTS_SIZE_MAX: usize = 8 << 10;
const EXTENT_SIZE: usize = 8;
const HOLE_OF_ZEROS: u32 = 0b11;
const DIRTY: u32 = 1;

/// The contexts that a client has selected.
#[derive(Clone, Copy, Debug, Default)]
pub struct Contexts {
    pub allocation: bool,
    pub bitmap: bool,
}

impl Contexts {
    pub fn count(self) -> usize {
        usize::from(self.allocation) + usize::from(self.bitmap)
    }

    /// The payload of one chunk for each context.
    pub async fn describe(self, volume: &impl Volume, request: &Request) -> Result<Vec<Bytes>, IoError> {
        let (offset, length) = (request.offset, request.length.into());
        let count_max =
            if request.has(ONE_EXTENT) { 1 } else { EXTENTS_SIZE_MAX / EXTENT_SIZE / self.count() };
        let mut chunks = Vec::new();
        if self.allocation {
            let extents = volume.extents(offset, length).await?;
            let flagged = extents.iter().map(|it| (it.length, if it.hole { HOLE_OF_ZEROS } else { 0 }));
            chunks.push(encode(ALLOCATION_CONTEXT_ID, &Vec::from_iter(flagged), count_max));
        }
        if self.bitmap {
            let page = Box::pin(volume.changes(offset, length)).await?;
            let (mut extents, mut at) = (Vec::new(), offset);
            for range in page.changes {
                extents.extend([(range.offset - at, 0), (range.length, DIRTY)]);
                at = range.end();
            }
            extents.push((page.end - at, 0));
            extents.retain(|&(length, _)| length > 0);
            chunks.push(encode(BITMAP_CONTEXT_ID, &extents, count_max));
        }
        Ok(chunks)
    }
}

/// Each extent is a length and its flags. Neighbours with the same flags are joined.
fn encode(context: u32, extents: &[(u64, u32)], count_max: usize) -> Bytes {
    let mut out = context.to_be_bytes().to_vec();
    for run in extents.chunk_by(|one, next| one.1 == next.1).take(count_max) {
        let length: u64 = run.iter().map(|(length, _)| length).sum();
        out.put_u32(length.try_into().expect("extents stay within the request"));
        out.put_u32(run[0].1);
    }
    out.into()
}
