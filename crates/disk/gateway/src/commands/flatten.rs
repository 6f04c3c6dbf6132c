//! Flattening a clone: rewriting inherited blocks as its own, through the log like any other write.

use std::ops::Range;

use kelpie_inode::{Action, Child, Layer, Meta, Pages, Unreadable};
use kelpie_log::Deposed;

use crate::disk::Disk;
use crate::io::image::BLOCK;
use crate::session::Session;
use crate::state::{Admit, Purpose, Record};
use crate::timeouts;

const PIECE_BLOCKS: u64 = 256;

impl Disk {
    /// Copies in some of what the disk inherits, or records that nothing is left.
    ///
    /// An unreadable page is waited for, as unreadable data is, until the command's time is up. If the step counted as
    /// done, its caller would repeat it without end.
    pub(crate) async fn flatten(&self, session: &Session) -> Result<(), Deposed> {
        while self.try_flatten(session).await?.is_err() {
            session.rt.sleep(timeouts::FLATTEN_RETRY).await;
        }
        Ok(())
    }

    async fn try_flatten(&self, session: &Session) -> Result<Result<(), Unreadable>, Deposed> {
        // Only stored pages say how much they inherit.
        let has_patches = session.head().root != session.base().meta.inode.root;
        if has_patches && session.head().inherits {
            session.append_action(Action::StoreInode);
        }
        session.settle_all().await?;
        session.writer.confirm().await?;
        let (base, head) = (session.base(), session.head().clone());
        if !head.inherits {
            return session.catalog_informed(head.unlisted).await.map(Ok);
        }
        let inherited = match self.inherited_pages(&base.meta).await {
            Ok(inherited) => inherited,
            Err(unreadable) => return Ok(Err(unreadable)),
        };
        if inherited.is_empty() && session.descends_from(&base.meta) {
            session.append_action(Action::Flattened);
            let unlisted = session.head().unlisted;
            return session.catalog_informed(unlisted).await.map(Ok);
        }
        let stop = session.rt.now() + timeouts::FLATTEN_STEP;
        for page in inherited {
            let page = match self.gateway.page(&page).await {
                Ok(page) => page,
                Err(unreadable) => return Ok(Err(unreadable)),
            };
            for blocks in page.layers().filter(|layer| layer.object.disk != self.id).flat_map(pieces) {
                session.until_memory(&self.gateway, self.order.arrive(), false).await?;
                // In the guest's order, so that a newer write is read and not overwritten.
                let turn = self.order.join(None, blocks.clone());
                turn.reached().await;
                let (parts, _) = session.read(&self.gateway, blocks.clone(), None).await?;
                let bytes = (blocks.end - blocks.start) * BLOCK;
                let copy = Record::Data { block: blocks.start, bytes: parts.concat().into() };
                let is_current = session.descends_from(&base.meta);
                let is_admitted =
                    session.change(|state| match state.admit_copy(Purpose::Flatten, bytes) {
                        Admit::Go(permit) => {
                            permit.append(is_current.then_some(copy));
                            Ok(true)
                        }
                        Admit::Wait(_) => Ok(false),
                        Admit::Deposed => Err(Deposed),
                    })?;
                if !is_admitted {
                    drop(turn);
                    return session.until_log_space(bytes, None).await.map(Ok);
                }
                if !is_current {
                    return Ok(Ok(()));
                }
                if session.rt.now() > stop {
                    return Ok(Ok(()));
                }
            }
        }
        Ok(Ok(()))
    }

    /// The pages of one directory that map something of an ancestor's, if any directory has some.
    async fn inherited_pages(&self, meta: &Meta) -> Result<Vec<Child>, Unreadable> {
        let Some(root) = meta.inode.root else { return Ok(Vec::new()) };
        let inherits = |child: &&Child| child.inherited(self.id) > 0;
        let Some(&first) = self.gateway.root(root).await?.children().iter().find(inherits) else {
            return Ok(Vec::new());
        };
        Ok(self.gateway.directory(&first).await?.children().iter().filter(inherits).copied().collect())
    }
}

impl Session {
    /// Whether the disk has been neither rolled back, cut short nor deleted since that checkpoint.
    fn descends_from(&self, checkpoint: &Meta) -> bool {
        let head = self.head();
        head.rolled_back == checkpoint.rolled_back && head.size >= checkpoint.size && !head.is_deleted()
    }
}

fn pieces(layer: Layer) -> Vec<Range<u64>> {
    let split = |Range { start, end }| {
        (start..end)
            .step_by(PIECE_BLOCKS as usize)
            .map(move |block: u64| block..end.min(block + PIECE_BLOCKS))
    };
    layer.runs().flat_map(split).collect()
}
