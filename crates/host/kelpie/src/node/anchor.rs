//! Where a node keeps its anchor, and whether that place can go back with its data folder.

use std::path::Path;

use kelpie_env::{AnchorPlace, Rt};
use kelpie_os::{DataFolder, check_separate, is_in_memory};

use super::settings::Settings;
use crate::error::{Context, Error, Result};

const WITHOUT_EVIDENCE: &str =
    "so a power cut can take `kelpie cluster confirm-voter`; set `anchor` to end that";

/// The data folder must exist.
pub fn open(rt: &Rt, settings: &Settings) -> Result<Option<AnchorPlace>> {
    let Some(directory) = &settings.anchor else { return open_default(rt, &settings.data) };
    check_outlasts(directory, &settings.data)?;
    let folder =
        DataFolder::open_anchor(rt.clone(), directory, &settings.data).on("keep the anchor in", directory)?;
    Ok(Some(AnchorPlace { folder, is_separate: true }))
}

fn open_default(rt: &Rt, data: &Path) -> Result<Option<AnchorPlace>> {
    let usable = crate::environment::mount_notes_dir()
        .filter(|directory| {
            std::fs::create_dir_all(directory).is_ok() && check_outlasts(directory, data).is_ok()
        })
        .filter(|directory| rustix::fs::access(directory, rustix::fs::Access::WRITE_OK).is_ok());
    let Some(directory) = usable else {
        tracing::warn!("this user has nowhere to keep an anchor, {WITHOUT_EVIDENCE}");
        return Ok(None);
    };
    let folder = match DataFolder::open_anchor(rt.clone(), &directory, data) {
        // Only making its folder takes room, so no anchor is overlooked.
        Err(error) if error.kind() == std::io::ErrorKind::StorageFull => {
            tracing::warn!("{} has no room for an anchor, {WITHOUT_EVIDENCE}", directory.display());
            return Ok(None);
        }
        outcome => outcome.on("keep the anchor in", &directory)?,
    };
    let separation = check_separate(&directory, data);
    if let Err(why) = &separation {
        let directory = directory.display();
        tracing::warn!(
            "the anchor in {directory} may go back with the data folder, since {why}, {WITHOUT_EVIDENCE}"
        );
    }
    Ok(Some(AnchorPlace { folder, is_separate: separation.is_ok() }))
}

/// Refuses the places that evidently go with the folder, or that every reboot would empty.
fn check_outlasts(directory: &Path, data: &Path) -> Result {
    let directory = std::path::absolute(directory).on("find", directory)?;
    let existing = directory.ancestors().find(|it| it.exists()).expect("the root exists");
    let (existing, data) =
        (existing.canonicalize().on("find", existing)?, data.canonicalize().on("find", data)?);
    let why = if existing.starts_with(&data) {
        "is inside --data, and would go back with it"
    } else if is_in_memory(&existing).on("find", &existing)? && !is_in_memory(&data).on("find", &data)? {
        "is in memory, and a reboot would erase it"
    } else {
        return Ok(());
    };
    Err(Error::Usage(format!("--anchor {} {why}; choose a folder on another drive", directory.display())))
}
