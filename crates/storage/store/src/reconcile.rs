//! Making one copy serve all that another does, where coverage can't tell them apart. `rules/fill.rs` has the rules.

use kelpie_types::{Block, Coverage, ObjectId, Position};

use crate::shared::Amendment;
use crate::{Evidence, ReadError, Store};

/// How many blocks are asked for, and stored, at a time.
pub const BLOCKS_PER_REQUEST: usize = 256;

/// What became of another copy's evidence.
#[derive(Debug, PartialEq, Eq)]
pub struct Reconciled {
    pub has_gained: bool,
    /// The writes whose bytes the other copy claimed and this one still lacks. It has just read all the rest from
    /// its drive, but for any that write-back has replaced meanwhile.
    pub lacking: Vec<(u16, Position)>,
}

impl Store {
    pub async fn evidence(&self, object: ObjectId) -> Result<Evidence, ReadError> {
        let (mut walk, mut evidence) = (self.walk(object), Evidence::default());
        while let Some(part) = walk.next().await? {
            evidence.append(Evidence::of(&part.map, &part.info.coverage, part.indices));
        }
        Ok(evidence)
    }

    /// Takes in what another copy shows, and has `fetch` get the blocks that this one then lacks or can't read.
    ///
    /// `None` if there is no copy, its map can't be read, or the drive is too full to log the change.
    pub async fn reconcile(
        &self,
        object: ObjectId,
        evidence: &Evidence,
        fetch: impl AsyncFn(&[(u16, Position)]) -> Vec<Block>,
    ) -> Option<Reconciled> {
        assert!(evidence.is_well_formed(), "the evidence for {object} is out of order");
        let (transfer, watch) = (self.transfer(object), self.shared.watches.watch(object));
        let mut unread = self.read_writes(object, &evidence.writes().collect()).await.ok()?;
        // Once the evidence is in, write-back may replace what it would have replaced a moment later. Were that to
        // count, a copy that is written all the time would never be done.
        let lacking = async |amended_at: Option<&Coverage>| {
            let (mut walk, mut lacking) = (self.walk(object), Vec::new());
            while let Some(part) = walk.next().await.ok()? {
                let (evidence, coverage) = (evidence.within(&part.indices), &part.info.coverage);
                let was_written = amended_at.is_some_and(|before| before != coverage);
                (was_written || evidence.apply(&part.map).edits.is_empty()).then_some(())?;
                lacking.extend(evidence.lacking_in(&part.map, coverage));
            }
            Some(lacking)
        };
        let coverage = self.info(object)?.coverage;
        let (wanted, mut has_gained) = match lacking(None).await {
            Some(wanted) => (wanted, false),
            None => {
                self.shared.amend(watch.clone(), Amendment::RuleOut(evidence.clone())).await.ok()?;
                self.shared.unchanged.interrupt(object);
                (lacking(Some(&coverage)).await?, true)
            }
        };
        for some in wanted.chunks(BLOCKS_PER_REQUEST) {
            let blocks = fetch(some).await;
            if !blocks.is_empty() && transfer.fill(Coverage::default(), blocks).await.is_err() {
                break;
            }
        }
        if !wanted.is_empty() {
            unread.extend(&wanted);
            unread = self.read_writes(object, &unread).await.ok()?;
            // Only a second look counts, since an audit may have undone any of that meanwhile.
            let lacking = lacking(Some(&coverage)).await?;
            has_gained |= lacking.len() < wanted.len();
            unread.extend(lacking);
        }
        (!watch.is_interrupted()).then(|| Reconciled { has_gained, lacking: Vec::from_iter(unread) })
    }
}
