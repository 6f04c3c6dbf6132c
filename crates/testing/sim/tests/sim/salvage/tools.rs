//! A tool has no reservation for a salvage to end, and may stay connected through one.

use kelpie_node_api::IoError;
use kelpie_sim::{Cluster, Layout};

use super::accept_loss;
use crate::rig::*;

const SPARED: [usize; 2] = [0, 1];
const DOOMED: [usize; 3] = [2, 3, 4];
/// It keeps no copy of the log.
const GATEWAY: usize = 5;

/// Bug 4280.
#[test]
fn a_tool_is_fenced_once_the_log_has_lost_a_write_that_its_gateway_no_longer_has() {
    Cluster::simulate(1, Layout { gateways: 1, ..Layout::of(GATEWAY) }, async |cluster| {
        let tool = create(&cluster, "disk", GATEWAY).await;
        write_block(&tool, 0, 1).await;
        cluster.sleep(2 * QUIET).await;
        SPARED.iter().for_each(|&index| cluster.machine(index).kill());
        write_block(&tool, SLOT, 2).await;
        cluster.sleep(4 * QUIET).await;
        write_block(&tool, 2 * SLOT, 3).await;
        DOOMED.iter().for_each(|&index| cluster.destroy(index));
        // The gateway finds that it has lost the log, and so briefs nobody who returns.
        assert_eq!(tool.read(0, BLOCK).await, Err(IoError::TimedOut));
        SPARED.iter().for_each(|&index| cluster.start(index));
        cluster.sleep(secs(10)).await;
        let outcome = cluster.server(SPARED[0]).administer(accept_loss(&cluster, &DOOMED)).await;
        assert_eq!(outcome, Some(Ok(())));
        DOOMED.iter().for_each(|&index| cluster.start(index));
        cluster.sleep(RECOVERY).await;
        let found = tool.read(SLOT, BLOCK).await.map(|bytes| bytes == block(2));
        assert_eq!(found, Err(IoError::Fenced), "wrong answer: a tool has carried on over a lost write");
    });
}
