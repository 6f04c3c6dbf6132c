//! The limits of a seed's nodes. A third of the seeds have them so low that a few tenants meet them.

use std::time::Duration;

use kelpie_env::Bounds;
use kelpie_sim_env::Random;

/// The kinds of long call that can share the control lane.
const KINDS_ON_A_LANE: usize = 8;

/// Drawn apart, so that it leaves the rest of a seed's plan as it is.
pub fn scaled_bounds(seed: u64) -> Option<Bounds> {
    let random = Random::new(seed.rotate_left(16) ^ 2);
    let long_calls = *random.pick(&[1, 2, 4]);
    let bounds = Bounds {
        // Just over an append's batch and one more record, which aren't scaled.
        message_bytes: 800 << 10,
        batch_bytes: *random.pick(&[1, 4 << 10, 16 << 10]),
        // As in a real node, long calls of every kind together can't fill a lane.
        lane_divisor: 512 / long_calls,
        requests_per_peer: KINDS_ON_A_LANE * long_calls,
        long_calls,
        checkpoint_bytes: 8 << 10,
        snapshots: *random.pick(&[2, 3, 100]),
        snapshots_per_object: 1,
        clones: *random.pick(&[1, 2]),
        disks_per_shard: *random.pick(&[1, 2, 100]),
        pending_commands: *random.pick(&[2, 4]),
        pending_attachments: seed as usize / 2 % 2,
        small_checkpoints: 0,
        write_back_round: Duration::from_secs(2),
        pins: *random.pick(&[1, 8]),
        sweep_backlog: *random.pick(&[2, 1000]),
        store_bytes: if seed.is_multiple_of(2) { 1 << 10 } else { 32 << 10 },
        block_cache_bytes: Bounds::STANDARD.block_cache_bytes,
        scatters_new_disks: false,
    };
    random.chance(1.0 / 3.0).then_some(bounds)
}
