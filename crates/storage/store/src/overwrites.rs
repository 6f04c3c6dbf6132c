//! What becomes of overwrites that may not have reached the drive whole.
//!
//! Their commit is in the log before they begin, so it stands whatever happens to them. Each page that doesn't
//! then hold its new block is marked as suspect, like one that failed a read. The block that it held before is
//! no loss: the new one replaces it, or it was copied away first. And the merge was never answered, so its
//! sender still has the new one, and will send it again.

use kelpie_types::Set;

use crate::entry::{self, Entry, Kind};
use crate::pages::{Pages, Via};
use crate::record::Record;
use crate::{CopyInfo, root};

/// Reads the pages that a commit overwrites, and returns the records that mark those which are wrong.
pub async fn find_suspects(data: &Pages, commit: &[u8]) -> Vec<u8> {
    let (mut overwritten, mut deltas) = (Set::default(), Vec::new());
    for record in Record::all_of(commit) {
        match record {
            Record::Overwrites(pages) => overwritten.extend(pages),
            Record::Delta { info, edits } => {
                deltas.push((info, entry::decode(edits, &root::ALL).unwrap_or_default()))
            }
            _ => {}
        }
    }
    let is_in_doubt = |edit: &Entry| edit.kind == Kind::Data && overwritten.contains(&edit.page);
    deltas.iter_mut().for_each(|(_, edits)| edits.retain(is_in_doubt));
    let pages: Vec<u64> = deltas.iter().flat_map(|(_, edits)| edits).map(|edit| edit.page).collect();
    let (mut contents, mut records) = (data.read(&pages, Via::Drive).await.into_iter(), Vec::new());
    for (info, mut edits) in deltas {
        edits.retain(|edit| edit.verified(info.object, &contents.next().expect("one for each")).is_none());
        if !edits.is_empty() {
            tracing::info!(object = %info.object, blocks = edits.len(), "overwrites were cut short");
            edits.iter_mut().for_each(|edit| edit.kind = Kind::Suspect);
            let mut bytes = Vec::new();
            entry::encode(&edits, &mut bytes);
            Record::Delta { info: CopyInfo { damaged: true, ..info }, edits: &bytes }.append_to(&mut records);
        }
    }
    records
}
