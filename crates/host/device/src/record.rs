//! What the service remembers of each device, and the device's stable name. A reboot ends devices, and erases both.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use crate::kernel::{NUMBERS, is_taken};
use crate::{Error, Result, if_present};

const LINKS: &str = "/dev/kelpie";
const PREFIX: &str = "kelpie-";
const LAST_NUMBER: &str = "last-number";

/// It has no `Debug`, since the export is a secret.
#[derive(Clone, Serialize, Deserialize)]
pub struct Record {
    /// The disk's, when it was last mapped.
    pub name: String,
    pub disk: u64,
    /// It names the disk by id, and one part of one reservation. So it can never open anything else.
    pub export: String,
    /// The node's NBD socket.
    pub socket: PathBuf,
    pub is_ended: bool,
}

/// Of the back end that serves an export. Every user can read it, so it gives nothing away.
pub fn identifier(export: &str) -> String {
    format!("{PREFIX}{}", &blake3::hash(export.as_bytes()).to_hex()[..32])
}

pub fn link_path(name: &str) -> PathBuf {
    Path::new(LINKS).join(name)
}

pub fn link(name: &str, device: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o755).create(LINKS)?;
    // No disk's name begins with a dot.
    let draft = link_path(&format!(".{name}"));
    if_present(fs::remove_file(&draft))?;
    symlink(device, &draft)?;
    fs::rename(draft, link_path(name))
}

pub fn unlink(name: &str) -> io::Result<()> {
    if_present(fs::remove_file(link_path(name))).map(drop)
}

#[derive(Clone)]
pub struct Records(PathBuf);

impl Records {
    pub fn open(directory: PathBuf) -> io::Result<Self> {
        DirBuilder::new().recursive(true).mode(0o700).create(&directory).map(|()| Self(directory))
    }

    pub fn load(&self) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        for entry in fs::read_dir(&self.0)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(PREFIX.as_bytes()) {
                records.push(serde_json::from_slice(&fs::read(entry.path())?)?);
            }
        }
        Ok(records)
    }

    pub fn store(&self, record: &Record) -> io::Result<()> {
        self.replace(&identifier(&record.export), &serde_json::to_vec(record)?)
    }

    pub fn remove(&self, record: &Record) -> io::Result<()> {
        if_present(fs::remove_file(self.0.join(identifier(&record.export)))).map(drop)
    }

    /// Numbers are given in turn, so that a path or a device node that somebody has kept leads to no later disk.
    /// The caller keeps two from running at once.
    pub fn take_number(&self) -> Result<u32> {
        let last = if_present(fs::read_to_string(self.0.join(LAST_NUMBER)))?;
        let last = last.map(|text| text.parse::<u32>()).transpose().map_err(io::Error::other)?;
        for number in last.map_or(*NUMBERS.start(), |last| last + 1)..=*NUMBERS.end() {
            if !is_taken(number)? {
                self.replace(LAST_NUMBER, number.to_string().as_bytes())?;
                return Ok(number);
            }
        }
        Err(Error::Refused("this boot has used every device number; reboot the host".into()))
    }

    fn replace(&self, name: &str, contents: &[u8]) -> io::Result<()> {
        let draft = self.0.join(format!(".{name}"));
        fs::write(&draft, contents).and_then(|()| fs::rename(&draft, self.0.join(name)))
    }
}
