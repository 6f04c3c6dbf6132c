//! The files under one URL: reading, writing and listing them.

use std::cell::Cell;
use std::collections::BTreeMap;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kelpie_node_api::check_name;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};

use crate::error::{Error, Result};
use crate::format::{Contents, File, Flaw, Id, MANIFESTS, Manifest};
use crate::location::{Location, S3Access};
use crate::{SMALL_FILES_AT_ONCE, on_worker};

/// The backups at one URL. Any number of commands may use it at once, from any hosts.
pub struct Repository {
    pub(crate) location: Location,
    pub(crate) bytes_sent: Cell<u64>,
}

#[derive(Default)]
pub struct Listing {
    /// Oldest first.
    pub backups: Vec<Manifest>,
    /// One for each manifest that can't be used.
    pub damage: Vec<Error>,
}

impl Repository {
    pub fn open(url: &str, s3: S3Access) -> Result<Self> {
        Location::open(url, s3, false).map(Self::at)
    }

    /// It makes a directory, but never a bucket.
    pub fn open_or_create(url: &str, s3: S3Access) -> Result<Self> {
        Location::open(url, s3, true).map(Self::at)
    }

    pub(crate) fn at(location: Location) -> Self {
        Self { location, bytes_sent: Cell::new(0) }
    }

    pub async fn manifest(&self, name: &str) -> Result<Manifest> {
        check_name(name)?;
        self.try_read(File::Manifest(name.into())).await?.ok_or_else(|| Error::NoSuchBackup(name.into()))
    }

    pub async fn backups(&self) -> Result<Listing> {
        let files = stream::iter(self.list(MANIFESTS).await?.into_keys());
        let mut reads = files.map(|file| self.try_read::<Manifest>(file)).buffered(SMALL_FILES_AT_ONCE);
        let mut listing = Listing::default();
        while let Some(read) = reads.next().await {
            match read {
                Ok(manifest) => listing.backups.extend(manifest),
                Err(error) if error.is_damage() => listing.damage.push(error),
                Err(error) => return Err(error),
            }
        }
        listing.backups.sort_by_key(|it| (it.created, it.finished_ms));
        Ok(listing)
    }

    pub(crate) async fn read<T: Contents>(&self, file: File) -> Result<T> {
        let url = self.url_of(&file);
        self.try_read(file).await?.ok_or(Error::Missing { file: url })
    }

    pub(crate) async fn try_read<T: Contents>(&self, file: File) -> Result<Option<T>> {
        let fetched = async { self.location.store.get(&path_of(&file)).await?.bytes().await }.await;
        let Some(bytes) = self.if_found("read", &file, fetched)? else { return Ok(None) };
        let url = self.url_of(&file);
        on_worker(move || file.unseal(&bytes)).await.map(Some).map_err(|flaw| match flaw {
            Flaw::Damaged(why) => Error::Damaged { file: url, why },
            Flaw::Version(version) => Error::UnknownFormat { file: url, version },
        })
    }

    pub(crate) async fn exists(&self, file: File) -> Result<bool> {
        let head = self.location.store.head(&path_of(&file)).await;
        Ok(self.if_found("look for", &file, head)?.is_some())
    }

    /// A file appears whole or not at all, and is durable when this returns. It gives the file's size.
    pub(crate) async fn write(&self, file: File, contents: impl Contents) -> Result<u64> {
        let (bytes, file) = on_worker(move || (file.seal(&contents), file)).await;
        self.put(file, bytes).await
    }

    pub(crate) async fn write_tombstone(&self, id: Id) -> Result {
        self.put(File::Tombstone(id), Bytes::new()).await.map(drop)
    }

    /// Whether no prune can have freed anything of the increment so far. Its tombstone is deleted after its record,
    /// so they are looked for in the other order.
    pub(crate) async fn is_unpruned(&self, id: Id) -> Result<bool> {
        Ok(!self.exists(File::Tombstone(id)).await? && self.exists(File::Increment(id)).await?)
    }

    async fn put(&self, file: File, bytes: Bytes) -> Result<u64> {
        // Only manifests have names that two commands could both choose.
        let mode = if matches!(file, File::Manifest(_)) { PutMode::Create } else { PutMode::Overwrite };
        let size = bytes.len() as u64;
        match (self.location.store.put_opts(&path_of(&file), bytes.into(), mode.into()).await, file) {
            (Ok(_), _) => self.bytes_sent.update(|sent| sent + size),
            (Err(object_store::Error::AlreadyExists { .. }), File::Manifest(name)) => {
                return Err(Error::NameTaken(name));
            }
            (Err(source), file) => return Err(self.failure("write", &file, source)),
        }
        Ok(size)
    }

    pub(crate) async fn delete(&self, file: &File) -> Result {
        self.if_found("delete", file, self.location.store.delete(&path_of(file)).await).map(drop)
    }

    /// The files below a folder, and their sizes.
    pub(crate) async fn list(&self, folder: &str) -> Result<BTreeMap<File, u64>> {
        let found = self.location.store.list(Some(&folder.into()));
        let known = found.try_filter_map(async |it| Ok(File::parse(it.location.as_ref()).zip(Some(it.size))));
        known.try_collect().await.map_err(|source| self.failure("list", &folder, source))
    }

    pub(crate) fn url_of(&self, file: &impl std::fmt::Display) -> String {
        format!("{}/{file}", self.location.url)
    }

    fn if_found<T>(
        &self,
        action: &'static str,
        file: &File,
        outcome: object_store::Result<T>,
    ) -> Result<Option<T>> {
        match outcome {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            outcome => outcome.map(Some).map_err(|source| self.failure(action, file, source)),
        }
    }

    fn failure(
        &self,
        action: &'static str,
        file: &impl std::fmt::Display,
        source: object_store::Error,
    ) -> Error {
        Error::Store { action, file: self.url_of(file), source: source.into() }
    }
}

fn path_of(file: &File) -> Path {
    file.to_string().into()
}
