//! Reading copies out for other nodes: the far end of a fetch, and of a mending.

use std::rc::Rc;
use std::time::Duration;

use kelpie_drives::Presence;
use kelpie_store::ReadError;
use kelpie_types::{BLOCK_SIZE, Block, Content, NodeId};

use super::pace::{Pace, RATE_MIN, data_bytes};
use crate::Holder;
use crate::messages::{Export, LacksBlocks, RESEND_BLOCKS, Resend};

impl Holder {
    pub(crate) async fn export(
        self: Rc<Self>,
        _: NodeId,
        export: Export,
    ) -> Result<(kelpie_store::Export, Duration), ReadError> {
        // This node's own link or drive may be slower than those of the target's other sources.
        let speed = export.speed.into_iter().chain(self.intake.current_speed()).min();
        let pace = if export.urgent {
            Pace::FLAT_OUT
        } else {
            self.pace_of_fetch(speed, u64::MAX, export.fill_rate)
        };
        // With room for the blocks' headers, or a chunk of two would be a chunk of one.
        let bytes_max = pace.chunk_bytes.min(export.bytes_max.into()) as usize + BLOCK_SIZE / 2;
        let (rt, came) = (self.peers.rt(), self.peers.rt().now());
        if !export.urgent {
            self.give_way_to_guests().await;
        }
        let given_way = rt.now() - came;
        let reply = self.store.export(export.object, &export.except, export.from, bytes_max).await?;
        let ready = rt.now();
        if !export.urgent {
            // A chunk waits for those before it. The target makes it wait for itself.
            let rate = pace.rate.max(RATE_MIN);
            let outflow = if export.fill_rate.is_some() { &self.fill_outflow } else { &self.outflow };
            let turn = outflow.charge(0, rate);
            outflow.charge(data_bytes(&reply.blocks), rate);
            if turn > ready {
                rt.sleep_until(turn).await;
            }
        }
        Ok((reply, given_way + (rt.now() - ready)))
    }

    pub(crate) async fn resend(self: Rc<Self>, _: NodeId, resend: Resend) -> Vec<Block> {
        let wanted = &resend.blocks[..resend.blocks.len().min(RESEND_BLOCKS)];
        let mut blocks = self.store.export_blocks(resend.object, wanted).await.unwrap_or_default();
        blocks.retain(|block| block.content != Content::Damaged);
        blocks
    }

    pub(crate) async fn lacks_blocks(self: Rc<Self>, _: NodeId, request: LacksBlocks) -> bool {
        let LacksBlocks { object, blocks } = request;
        match self.store.look_up(object) {
            Presence::Absent => true,
            Presence::Unknown => false,
            Presence::Held(_) => {
                match self.store.has_any_write_intact(object, &blocks.into_iter().collect()).await {
                    Ok(has_any) => !has_any,
                    Err(_) => self.store.is_map_on_bad_sectors(object),
                }
            }
        }
    }
}
