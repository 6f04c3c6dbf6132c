//! The host's notes of formattings that have begun, and not ended. These calls block.
//!
//! A note is never in the disk, whose bytes a pod chooses. It names one part of one reservation, so it lapses as soon as
//! anybody else may have had the disk, and says nothing of a clone.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::{Path, PathBuf};

use crate::filesystem::{self, Contents};

/// One disk's, which may not exist.
#[derive(Clone)]
pub struct Note {
    directory: PathBuf,
    path: PathBuf,
}

/// What the kernel calls a device's back end. It stands for the part, and so outlasts a reboot.
fn part_of(device: &Path) -> io::Result<String> {
    let name = device.file_name().ok_or(ErrorKind::InvalidInput)?;
    fs::read_to_string(Path::new("/sys/block").join(name).join("backend"))
}

fn if_present<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

impl Note {
    pub fn new(directory: &Path, disk: u64) -> Self {
        Self { directory: directory.into(), path: directory.join(format!("formatting-{disk}")) }
    }

    /// The note is gone for good before the file system can be mounted.
    pub fn format(&self, device: &Path) -> io::Result<()> {
        // Writing it again could tear it.
        if !self.is_for(device)? {
            let mut file = File::create(&self.path)?;
            file.write_all(part_of(device)?.as_bytes())?;
            file.sync_all()?;
            self.sync_directory()?;
        }
        filesystem::format(device)?;
        self.remove()
    }

    /// Whether the device has nothing but what this host's formatting has left. A note alone doesn't show that: an
    /// earlier release's driver may have mounted it since, and left the note.
    pub fn is_unfinished(&self, device: &Path) -> io::Result<bool> {
        Ok(self.is_for(device)? && filesystem::inspect(device)? != Contents::Ext4 { was_mounted: true })
    }

    /// For a host that is about to give the disk up, since no other would dare.
    pub fn finish(&self) -> io::Result<()> {
        if self.path.try_exists()? {
            for entry in fs::read_dir("/sys/block")? {
                let device = Path::new("/dev").join(entry?.file_name());
                if self.is_unfinished(&device)? {
                    return self.format(&device);
                }
            }
        }
        Ok(())
    }

    pub fn remove(&self) -> io::Result<()> {
        if_present(fs::remove_file(&self.path))?.map_or(Ok(()), |()| self.sync_directory())
    }

    fn is_for(&self, device: &Path) -> io::Result<bool> {
        let Some(noted) = if_present(fs::read(&self.path))? else { return Ok(false) };
        Ok(if_present(part_of(device))?.is_some_and(|part| part.as_bytes() == noted))
    }

    fn sync_directory(&self) -> io::Result<()> {
        File::open(&self.directory)?.sync_all()
    }
}
