//! Making a batch durable, and then visible.

use futures::future::join;
use kelpie_env::sabotage::StoreSync;

use crate::batch::Batch;
use crate::breath::Breath;
use crate::pages::{Full, Run};
use crate::record::Record;
use crate::root::Root;
use crate::shared::Shared;
use crate::space::PUNCHES_MAX;
use crate::{flush, overwrites};

/// Without this, a drive that something else has filled could never be emptied.
const LOG_BYTES_FOR_REMOVALS: usize = 128 << 10;

impl Batch<'_> {
    /// Makes each of these durable in turn: the fresh pages, the records, and the overwrites. So the log never
    /// names a fresh page that isn't there, and a start knows which overwrites to verify.
    ///
    /// If it fails before the overwrites, nothing has changed.
    pub async fn commit(&mut self) -> Result<(), Full> {
        let shared = self.shared;
        self.writes.sort_unstable_by_key(|&(page, _)| page);
        self.overwrites.sort_unstable_by_key(|&(page, _)| page);
        let shown = shared.unlogged.borrow().len()..shared.unlogged.borrow().len() + self.records.len();
        self.records.splice(..0, shared.unlogged.borrow().iter().copied());
        if !self.overwrites.is_empty() {
            Record::Overwrites(self.overwrites.iter().map(|&(page, _)| page).collect())
                .append_to(&mut self.records);
        }
        // Holes too must be durable before the log forgets that their pages took room.
        let punched = self.allocator.take_punched();
        let mut outcome = self.spill_outcome.and(shared.data.write(&self.writes).await);
        if StoreSync::FreshPages.is_made() {
            shared.data.sync().await;
        }
        let appending = shared.appending.lock().await;
        if outcome.is_ok() {
            outcome = self.seal(&punched).await;
        }
        if outcome.is_err() {
            self.allocator.abandoned(&self.taken, punched);
            return outcome;
        }
        shared.log.append(&self.records, StoreSync::Commit.is_made()).await;
        self.allocator.committed(&self.taken, &self.freed);
        shared.unlogged.take();
        shared.is_unverified.set(!self.overwrites.is_empty());
        drop(appending);

        shared.is_overwriting.set(!self.overwrites.is_empty());
        outcome = shared.data.write_durably(&self.overwrites, StoreSync::Overwrites.is_made()).await;
        let mut suspects = Vec::new();
        if outcome.is_err() {
            // A file system that copies on write can be full even here.
            suspects = overwrites::find_suspects(&shared.data, &self.records).await;
        }
        show(shared, &self.records[shown], &suspects).await;
        shared.unlogged.replace(suspects);
        shared.is_overwriting.set(false);
        shared.overwritten.notify();
        self.allocator.release(std::mem::take(&mut self.freed));
        outcome
    }

    /// Like [`commit`](Self::commit) for new copies, which a guest is waiting for. The batch must begin with
    /// [`Record::Unverified`], so that a start doesn't take it to show that the writer's overwrites have ended.
    pub async fn commit_after_blocks(mut self) -> Result<(), Full> {
        let mut writes = std::mem::take(&mut self.writes);
        writes.sort_unstable_by_key(|&(page, _)| page);
        if let Err(full) = self.shared.data.write_for_guest(&writes, StoreSync::StagedPages.is_made()).await {
            self.allocator.abandoned(&self.taken, Vec::new());
            return Err(full);
        }
        self.commit_in_one_round().await
    }

    /// The same, with the blocks and the records on their way together. No other commit follows until both are durable.
    pub async fn commit_in_one_round(mut self) -> Result<(), Full> {
        assert!(self.overwrites.is_empty() && self.freed.is_empty(), "new copies replace nothing");
        let (shared, shown) = (self.shared, self.records.len());
        self.writes.sort_unstable_by_key(|&(page, _)| page);
        let _appending = shared.appending.lock().await;
        if let Err(full) = self.seal(&[]).await {
            self.allocator.abandoned(&self.taken, Vec::new());
            return Err(full);
        }
        let pages = shared.data.write_for_guest(&self.writes, StoreSync::StagedPages.is_made());
        let (written, ()) =
            join(pages, shared.log.append(&self.records, StoreSync::StagedCommit.is_made())).await;
        self.allocator.committed(&self.taken, &[]);
        shared.is_unverified.set(true);
        match written {
            Ok(()) => show(shared, &self.records[..shown], &[]).await,
            Err(Full) => self.undo().await,
        }
        // While the log is still held: the writer would otherwise restate its pages as spare.
        drop(self);
        written
    }

    /// Cancels the commit just logged, because its blocks found the drive full. They can where a crash has kept
    /// a hole from the log. It fits in the room that is kept for removals.
    async fn undo(&mut self) {
        let mut records = Vec::new();
        Record::Unverified.append_to(&mut records);
        for (object, _) in Record::all_of(&self.records).filter_map(|record| record.edits()) {
            Record::Removed(object).append_to(&mut records);
        }
        self.allocator.seal(&mut records, &[], &self.taken, &[]).await;
        self.shared.log.append(&records, true).await;
        self.allocator.committed(&[], &self.taken);
        self.allocator.release(std::mem::take(&mut self.taken));
    }

    async fn seal(&mut self, punched: &[Run]) -> Result<(), Full> {
        let (length, kept_back) = (self.records.len(), if self.buries { 0 } else { LOG_BYTES_FOR_REMOVALS });
        loop {
            let next_region =
                self.next_region.and_then(|from| self.allocator.restate(from, &mut self.records));
            self.allocator.seal(&mut self.records, &self.taken, &self.freed, punched).await;
            if self.shared.log.make_room(self.records.len() + kept_back).await.is_ok() {
                self.next_region = next_region;
                return Ok(());
            }
            // Without the log nothing can be freed, so it comes before the pages that are kept back.
            if !self.allocator.shed_down_to(0, PUNCHES_MAX).await {
                return Err(Full);
            }
            self.records.truncate(length);
        }
    }
}

/// Applies durable records to memory. Each of `suspects` goes in with its copy's delta: a peer that saw the
/// new coverage without the damage might drop the only good block.
async fn show(shared: &Shared, records: &[u8], suspects: &[u8]) {
    let (mut breath, mut suspects) = (Breath::default(), Record::all_of(suspects).peekable());
    for record in Record::all_of(records) {
        let work = record.edits().map_or(0, |(_, edits)| edits.len());
        let suspect = suspects.next_if(|suspect| suspect.delta_of() == record.delta_of());
        for record in std::iter::once(record).chain(suspect) {
            prepare_for(shared, &record);
            shared.index.borrow_mut().apply(record);
        }
        breath.spend(2_000 + 4 * work).await;
    }
    assert!(suspects.next().is_none(), "each follows a delta of the commit, in order");
}

/// Brings what lies outside the index into line with a record that the index is about to take.
fn prepare_for(shared: &Shared, record: &Record) {
    let index = shared.index.borrow();
    match *record {
        Record::State { ref info, root } => {
            let new = Root::of(root);
            index.root(info.object).inspect(|&old| shared.leaves.evict(info.object, old, Some(new)));
            shared.cleaning.consider(info.object, new);
            if new.edits.len() > flush::EDITS_MAX {
                shared.outgrown.borrow_mut().insert(info.object);
            }
        }
        Record::Delta { ref info, edits } => {
            let root = index.root(info.object).expect("only the writer drops rows");
            shared.leaves.edit(info.object, root, edits);
            if root.edits.len() + edits.len() > flush::EDITS_MAX {
                shared.outgrown.borrow_mut().insert(info.object);
            }
        }
        Record::Removed(object) => {
            index.root(object).inspect(|&old| shared.leaves.evict(object, old, None));
            shared.unreadable.borrow_mut().remove(&object);
        }
        _ => {}
    }
}
