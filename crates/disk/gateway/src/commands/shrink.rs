//! Clearing the end of a mirror before the snapshot that cuts it off.
//!
//! Blocks that stayed mapped there would be kept for good, and be read in place of zeros once the disk or a clone grew.
//! `kelpie mirror` zeroes them itself, but any client may send a transfer, and a flatten may map them again.

use kelpie_env::sabotage::{Rule, broken};
use kelpie_inode::{Action, Shrink};
use kelpie_log::Deposed;
use kelpie_node_api::DISK_SIZE_MAX;

use crate::disk::Disk;
use crate::handle::ZEROING_MAX;
use crate::io::image::BLOCK;
use crate::session::Session;
use crate::state::{Admit, Purpose, Record};
use crate::timeouts;

impl Disk {
    /// Gives the state in which nothing was left beyond the end. Any later write makes that another.
    ///
    /// It appends only while the transfer still has that end, so if the snapshot is never taken, nothing is lost.
    pub(super) async fn clear_beyond_end(
        &self,
        session: &Session,
        action: &Action,
    ) -> Result<Option<Shrink>, Deposed> {
        loop {
            let Some(shrink) = session.head().shrink_by(action) else { return Ok(None) };
            session.settle_all().await?;
            let clearing = self.next_clearing(session, shrink.size).await?;
            let Some(record) = clearing.filter(|_| !broken(Rule::TrustShrinkingSenders)) else {
                return Ok(Some(shrink));
            };
            session.until_memory(&self.gateway, self.order.arrive(), true).await?;
            session.until_log_space(BLOCK, None).await?;
            session.change(|state| {
                if state.head().shrink_by(action) == Some(shrink)
                    && let Admit::Go(permit) = state.admit_copy(Purpose::Shrink, BLOCK)
                {
                    permit.append([record]);
                }
            });
        }
    }

    /// What clears the first data that the last checkpoint has beyond `size`, if it has any.
    async fn next_clearing(&self, session: &Session, size: u64) -> Result<Option<Record>, Deposed> {
        let (mut from, end) = (size.div_ceil(BLOCK), DISK_SIZE_MAX / BLOCK);
        while from < end {
            let Ok(mapped) = self.gateway.mapped(&session.base().meta.inode, from..end).await else {
                session.rt.sleep(timeouts::RETRY_MAX).await;
                session.writer.confirm().await?;
                continue;
            };
            if let Some(first) = mapped.stretches.first() {
                return Ok(Some(Record::Zeros(first.start..end.min(first.start + ZEROING_MAX / BLOCK))));
            }
            from = mapped.end;
            kelpie_env::yield_now().await;
        }
        let (block, kept) = (size / BLOCK, (size % BLOCK) as usize);
        if kept == 0 {
            return Ok(None);
        }
        let mut bytes = session.read(&self.gateway, block..block + 1, None).await?.0.concat();
        let is_clear = bytes[kept..].iter().all(|&byte| byte == 0);
        bytes[kept..].fill(0);
        Ok((!is_clear).then(|| Record::Data { block, bytes: bytes.into() }))
    }
}
