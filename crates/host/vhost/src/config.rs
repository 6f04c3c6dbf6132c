//! What the device says about itself.

use bytes::BufMut;
use kelpie_node_api::{BLOCK_SIZE, SECTOR_SIZE};
use vhost::vhost_user::message::{VhostUserProtocolFeatures as Protocol, VhostUserVirtioFeatures as Vhost};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::{VIRTIO_RING_F_EVENT_IDX, VIRTIO_RING_F_INDIRECT_DESC};

/// QEMU asks for a queue for each of the guest's CPUs.
pub const QUEUES_MAX: u16 = 256;
pub const QUEUE_SIZE_MAX: u16 = 1024;
/// A request's ranges go to the node in turn, each with a time limit of its own. Separate requests go together.
const ZERO_RANGES_MAX: u32 = 1;
/// Release 0.2.0 announced this many, and a guest reads that only as it boots.
pub const ZERO_RANGES_ACCEPTED: u32 = 32;
/// With the header and the status, a request then fits QEMU's default ring of 128.
const SEGMENTS_MAX: u32 = 126;
const SECTORS_PER_BLOCK: u32 = (BLOCK_SIZE / SECTOR_SIZE) as u32;
const ZERO_SECTORS_MAX: u32 = 1 << 21;

/// There is no `INFLIGHT_SHMFD`: a relay is never restarted, and that reply's descriptor would displace the tether.
pub const PROTOCOL_FEATURES: Protocol = Protocol::MQ
    .union(Protocol::CONFIG)
    .union(Protocol::LOG_SHMFD)
    .union(Protocol::BACKEND_REQ)
    .union(Protocol::REPLY_ACK);

/// Without `LOG_ALL`, QEMU refuses to save or migrate the guest. Leaving out `LOG_SHMFD` would do that too, but would
/// hide from the relay that it may tether QEMU.
pub fn features(read_only: bool, may_be_saved: bool) -> u64 {
    let always = [
        VIRTIO_F_VERSION_1,
        VIRTIO_RING_F_EVENT_IDX,
        VIRTIO_RING_F_INDIRECT_DESC,
        VIRTIO_BLK_F_SEG_MAX,
        VIRTIO_BLK_F_BLK_SIZE,
        VIRTIO_BLK_F_TOPOLOGY,
        VIRTIO_BLK_F_FLUSH,
        VIRTIO_BLK_F_MQ,
    ];
    let access: &[u32] =
        if read_only { &[VIRTIO_BLK_F_RO] } else { &[VIRTIO_BLK_F_DISCARD, VIRTIO_BLK_F_WRITE_ZEROES] };
    let logging = if may_be_saved { Vhost::LOG_ALL } else { Vhost::empty() };
    let vhost = (Vhost::PROTOCOL_FEATURES | logging).bits();
    always.iter().chain(access).fold(vhost, |features, bit| features | 1 << bit)
}

/// `struct virtio_blk_config`, as far as the features above reach. The rest reads as zeros.
fn space(size: u64) -> Vec<u8> {
    let mut out = Vec::new();
    out.put_u64_le(size / SECTOR_SIZE); // capacity
    out.put_u32_le(0); // size_max
    out.put_u32_le(SEGMENTS_MAX);
    out.put_u32_le(0); // geometry
    out.put_u32_le(SECTOR_SIZE as u32); // blk_size
    out.put_u8(SECTORS_PER_BLOCK.ilog2() as u8); // physical_block_exp
    out.put_u8(0); // alignment_offset
    out.put_u16_le(SECTORS_PER_BLOCK as u16); // min_io_size
    out.put_u32_le(0); // opt_io_size
    out.put_u16_le(1); // writeback: the guest should send flushes
    out.put_u16_le(QUEUES_MAX);
    out.put_u32_le(ZERO_SECTORS_MAX); // discard
    out.put_u32_le(ZERO_RANGES_MAX);
    out.put_u32_le(SECTORS_PER_BLOCK);
    out.put_u32_le(ZERO_SECTORS_MAX); // write zeroes
    out.put_u32_le(ZERO_RANGES_MAX);
    out.put_u8(1); // write_zeroes_may_unmap
    out
}

/// Beyond the end it is zeros.
pub fn part(disk_size: u64, offset: u32, size: u32) -> Vec<u8> {
    space(disk_size)
        .into_iter()
        .chain(std::iter::repeat(0))
        .skip(offset as usize)
        .take(size as usize)
        .collect()
}

#[cfg(test)]
mod tests {
    use std::mem::offset_of;

    use super::*;

    /// Bug 2664.
    #[test]
    fn a_guest_is_told_to_zero_one_range_in_each_request() {
        for field in [
            offset_of!(virtio_blk_config, max_discard_seg),
            offset_of!(virtio_blk_config, max_write_zeroes_seg),
        ] {
            assert_eq!(part(1 << 30, field as u32, 4), 1u32.to_le_bytes());
        }
    }
}
