//! What one call of the hook leaves for a later one, in a file for each domain.

use std::fs::{self, DirBuilder, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use serde::Serialize;
use serde::de::DeserializeOwned;

use super::domain::Domain;
use crate::error::{Context, Result};

pub fn read_if_there(path: &Path) -> Result<Option<String>> {
    match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(|bytes| Some(String::from_utf8_lossy(&bytes).into())).on("read", path),
    }
}

pub trait Note: Serialize + DeserializeOwned {
    const FOLDER: &str;

    fn path(domain: &Domain) -> PathBuf {
        Path::new(Self::FOLDER).join(format!("{}.json", domain.uuid))
    }

    fn load(domain: &Domain) -> Result<Option<Self>> {
        Self::load_from(&Self::path(domain))
    }

    fn load_from(path: &Path) -> Result<Option<Self>> {
        read_if_there(path)?.map(|text| serde_json::from_str(&text).on("parse", path)).transpose()
    }

    /// Those of all other domains.
    fn of_others(domain: &Domain) -> Result<Vec<Self>> {
        let (folder, mut all) = (Path::new(Self::FOLDER), Vec::new());
        for entry in fs::read_dir(folder).on("list", folder)? {
            let path = entry.on("list", folder)?.path();
            if path.extension().is_some_and(|it| it == "json") && path != Self::path(domain) {
                all.extend(Self::load_from(&path)?);
            }
        }
        Ok(all)
    }

    /// Until it is dropped, no other call of the hook has this lock. Only root can open what it is on.
    fn lock() -> Result<File> {
        let lock = || -> io::Result<File> {
            DirBuilder::new().recursive(true).mode(0o700).create(Self::FOLDER)?;
            let folder = File::open(Self::FOLDER)?;
            folder.lock().map(|()| folder)
        };
        lock().on("lock", Path::new(Self::FOLDER))
    }

    fn take(domain: &Domain) -> Result<Option<Self>> {
        let (path, note) = (Self::path(domain), Self::load(domain)?);
        note.map(|note| fs::remove_file(&path).map(|()| note).on("remove", &path)).transpose()
    }

    fn store(&self, domain: &Domain) -> Result {
        let path = Self::path(domain);
        let write = || -> io::Result<()> {
            DirBuilder::new().recursive(true).mode(0o700).create(Self::FOLDER)?;
            let mut draft = tempfile::NamedTempFile::new_in(Self::FOLDER)?;
            draft.write_all(&serde_json::to_vec(self)?)?;
            draft.as_file().sync_all()?;
            draft.persist(&path)?;
            File::open(Self::FOLDER)?.sync_all()
        };
        write().on("write", &path)
    }
}
