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
        let path = Self::path(domain);
        read_if_there(&path)?.map(|text| serde_json::from_str(&text).on("parse", &path)).transpose()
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
