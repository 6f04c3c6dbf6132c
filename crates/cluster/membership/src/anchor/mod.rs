//! The anchor: what a host remembers outside its data folder, so that it notices when that has gone back.
//!
//! It may accuse a folder, and never acquits one. A start that no marker proves goes by this table:
//!
//! | The folder                                                | Is                                               |
//! |-----------------------------------------------------------|--------------------------------------------------|
//! | has another start's stamp, or none                        | old                                              |
//! | has an earlier membership record                          | old                                              |
//! | has fewer frames than the floor, which the keeper judges  | old                                              |
//! | had an anchor that was separate, and that is gone         | old                                              |
//! | had any other that is gone, or has one that is a copy     | unanchored: its voter counts as a copy           |
//! | has never had one, or matches it                          | unproven, as after any reboot                    |
//!
//! An old folder counts as a copy, and its keeper has lost its logs. Its voter takes back from the anchor all that it
//! had said. `crates/testing/model/src/anchors.rs` shows what goes wrong without each rule.

mod evidence;
mod files;
mod merge;
mod stamp;
mod writer;

pub use evidence::{NO_EVIDENCE, describe_missing_evidence};
use kelpie_env::{AnchorPlace, Env, FileError, Folder, Marker, birthmark};
use kelpie_types::NodeId;
pub use writer::Anchor;

use self::files::{Mark, Remembered};
use self::stamp::Stamp;
use crate::folder::{Record, Saver};
use crate::{StartError, origin, signs};

const BIRTHMARK: &str = "origin";
const UNJUDGED: &[u8] = b"unjudged";

/// What a start has made of its anchor, before it has changed anything.
pub struct Judgement {
    stamp: Stamp,
    mark: Option<Mark>,
    next_copy: usize,
    is_old: bool,
    is_unanchored: bool,
    /// Set until the keeper has judged its frames. The voter's marker comes sooner, and would excuse a lost anchor.
    unjudged: Box<dyn Marker>,
}

/// Marks a folder whose frames end below the floor. Comes before its keeper writes anything.
pub async fn accuse(folder: &dyn Folder) -> Result<(), FileError> {
    tracing::warn!("the data folder is older than its anchor, so it counts as a copy, and its logs as lost");
    signs::put(folder, signs::BEHIND_ANCHOR).await
}

/// Comes before a change of id, so that a folder from before its first stamp still leads to its anchor.
pub async fn keep_name(folder: &dyn Folder, node: NodeId) -> Result<(), FileError> {
    match Stamp::files_in(folder).await?.is_empty() {
        true => Stamp::blank(node).put(folder).await,
        false => Ok(()),
    }
}

fn unreadable(place: &AnchorPlace, cause: impl ToString) -> StartError {
    StartError::AnchorUnreadable { place: place.folder.location(), cause: cause.to_string() }
}

impl Judgement {
    /// Changes nothing on any drive. If the folder is old, `record` gets what it had forgotten.
    pub async fn reach(env: &Env, saver: &Saver, record: &mut Record) -> Result<Self, StartError> {
        let stamp_files = Stamp::files_in(&*env.folder).await?;
        let stamp = stamp_files.iter().find_map(|it| Stamp::parse(it)).unwrap_or(Stamp::blank(record.node));
        let Remembered { mark, record: remembered, next_copy } = match &env.anchor {
            Some(place) => Remembered::read(&env.rt, &*place.folder, stamp.name, record.node)
                .await
                .map_err(|error| unreadable(place, error))?,
            None => Remembered::default(),
        };
        let unjudged = env.run_dir.marker(&format!("unjudged-{}", record.node));
        let is_proven = saver.is_proven_by_marker() && unjudged.load().as_deref() != Some(UNJUDGED);
        if !is_proven {
            unjudged.store(UNJUDGED);
        }
        let serial = remembered.as_ref().map_or(0, |&(serial, _)| serial);
        // A host that can't look hasn't found it gone. It has no evidence, and so takes an operator's word.
        let is_missed = stamp.expects_anchor && env.anchor.is_some();
        let is_of_another_start = mark.map_or(is_missed, |mark| !stamp.follows(mark.stamp));
        // A restore that copies files into the folder leaves the later stamp beside its own.
        let is_behind = is_of_another_start || stamp_files.len() > 1 || serial > saver.serial();
        let is_old = signs::is_put(&*env.folder, signs::BEHIND_ANCHOR).await? || (is_behind && !is_proven);
        if let (Some(place), Some((_, remembered))) =
            (&env.anchor, remembered.filter(|_| is_old && is_behind))
        {
            merge::merge(record, remembered)
                .map_err(|merge::Diverged| StartError::AnchorDiverged { place: place.folder.location() })?;
        }
        saver.continue_after(serial);
        let is_anchor_copy = match &env.anchor {
            // A folder that is a copy counts as one already.
            Some(place) => {
                birthmark::is_copy(&*place.folder, BIRTHMARK).await && !origin::is_copy(&*env.folder).await
            }
            None => false,
        };
        let is_unanchored = signs::is_put(&*env.folder, signs::UNANCHORED).await?
            || ((is_anchor_copy || (mark.is_none() && stamp.is_drawn())) && !is_proven);
        Ok(Self { stamp, mark, next_copy, is_old, is_unanchored, unjudged })
    }

    /// Comes before the first save, whose marker would speak for the folder at the next start.
    pub async fn put_signs(&self, folder: &dyn Folder) -> Result<(), FileError> {
        if self.is_old {
            accuse(folder).await?;
        }
        if self.is_unanchored {
            signs::put(folder, signs::UNANCHORED).await?;
        }
        Ok(())
    }

    pub fn is_old(&self) -> bool {
        self.is_old
    }
}
