//! The files under one URL: reading, writing and listing them.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use kelpie_node_api::check_name;
use object_store::path::Path;
use object_store::{ObjectStoreExt, PutMode};
use tokio::time::Instant;

use crate::error::{Error, Result};
use crate::format::{Backup, Contents, DiskKey, File, Flaw, INCREMENTS, Id, Increment, MANIFESTS, Pack};
use crate::history::History;
use crate::location::{Location, S3_RETRY_TIMEOUT, S3Access};
use crate::window::Window;
use crate::{Key, SMALL_FILES_AT_ONCE, directory, on_worker};

/// A larger file is another program's, and might not fit in memory.
const MANIFEST_SIZE_MAX: u64 = 16 << 20;
/// For a request that keeps running out of time.
const SLOW_TRIES: usize = 3;

/// The backups at one URL. Any number of commands may use it at once, from any hosts.
pub struct Repository {
    pub(crate) location: Location,
    /// What is written is encrypted with it, and what is restored or verified must have been.
    pub(crate) key: Option<Key>,
    pub(crate) bytes_sent: Cell<u64>,
    window: Window,
    /// The store has been seen to refuse a conditional write.
    honours_conditions: Cell<bool>,
}

#[derive(Default)]
pub struct Listing {
    /// Oldest first.
    pub backups: Vec<Backup>,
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
        Self {
            location,
            key: None,
            bytes_sent: Cell::new(0),
            window: Window::new(),
            honours_conditions: Cell::new(false),
        }
    }

    pub fn with_key(self, key: Option<Key>) -> Self {
        Self { key, ..self }
    }

    pub async fn backup(&self, name: &str) -> Result<Backup> {
        check_name(name)?;
        self.manifest(name).await?.ok_or_else(|| Error::NoSuchBackup(name.into()))
    }

    pub(crate) async fn manifest(&self, name: &str) -> Result<Option<Backup>> {
        let file = File::Manifest(name.into());
        match self.try_read::<Backup>(file.clone()).await? {
            // Anybody can work out a checksum, and a signature covers only the name within.
            Some(it) if it.name() != name => {
                Err(Error::Damaged { file: self.url_of(&file), why: "it is another backup's".into() })
            }
            found => Ok(found),
        }
    }

    /// Whether the name stands for that increment now.
    pub(crate) async fn is_named(&self, id: Id, name: &str) -> Result<bool> {
        Ok(self.manifest(name).await?.is_some_and(|it| it.id() == id))
    }

    pub async fn backups(&self) -> Result<Listing> {
        let mut files = self.list(MANIFESTS).await?;
        files.retain(|_, size| *size <= MANIFEST_SIZE_MAX);
        let names =
            files.into_keys().filter_map(|it| if let File::Manifest(name) = it { Some(name) } else { None });
        let read = async |name: String| (self.manifest(&name).await, File::Manifest(name));
        let mut reads = stream::iter(names).map(read).buffered(SMALL_FILES_AT_ONCE);
        let (mut backups, mut unusable) = (Vec::new(), BTreeMap::new());
        while let Some((read, file)) = reads.next().await {
            match read {
                Ok(backup) => backups.extend(backup),
                Err(error) => drop(unusable.insert(file, self.blame_file(error).await?)),
            }
        }
        if !unusable.is_empty()
            && let Some(intended) = self.intended_manifests().await?
        {
            // The rest are other programs' files.
            unusable.retain(|file, _| intended.contains(file));
        }
        sort_oldest_first(&mut backups);
        Ok(Listing { backups, damage: unusable.into_values().collect() })
    }

    /// Those that were made of a disk while it had this name.
    pub async fn backups_of(&self, disk: &str) -> Result<Listing> {
        check_name(disk)?;
        let mut listing = match self.survey_disks(&[DiskKey::Name(disk.into())], &[]).await {
            Ok(survey) if self.exists(File::AllEntered).await? => {
                Listing { backups: survey.backups, damage: survey.damage }
            }
            Err(error) if !error.is_damage() => return Err(error),
            _ => self.backups().await?,
        };
        listing.backups.retain(|it| it.manifest.disk == disk);
        Ok(listing)
    }

    /// Every manifest that some increment was to have, unless a damaged record hides one.
    async fn intended_manifests(&self) -> Result<Option<BTreeSet<File>>> {
        let records = stream::iter(self.recorded().await?).map(|id| self.try_read(File::Increment(id)));
        let manifest = async |record: Option<Increment>| Ok(record.map(|it| File::Manifest(it.backup)));
        match records.buffered(SMALL_FILES_AT_ONCE).try_filter_map(manifest).try_collect().await {
            Err(error) if error.is_damage() => Ok(None),
            all => all.map(Some),
        }
    }

    /// The increments that have records. A listing that is empty or cut short is an error.
    pub(crate) async fn recorded(&self) -> Result<BTreeSet<Id>> {
        let is_marked = self.exists(File::Marker).await?;
        let listed = self.list(INCREMENTS).await?;
        if is_marked && !listed.contains_key(&File::Marker) {
            return Err(Error::BadListing { folder: self.url_of(&INCREMENTS) });
        }
        Ok(listed.keys().filter_map(File::id).collect())
    }

    /// Gives the error back if it is one file's, as from a bad sector. It fails if the whole store is out of reach.
    pub(crate) async fn blame_file(&self, error: Error) -> Result<Error> {
        if error.is_damage() || self.exists(File::Marker).await.is_ok() { Ok(error) } else { Err(error) }
    }

    pub(crate) async fn read<T: Contents>(&self, file: File) -> Result<T> {
        self.read_as(file, File::unseal).await
    }

    pub(crate) async fn try_read<T: Contents>(&self, file: File) -> Result<Option<T>> {
        self.try_read_as(file, File::unseal).await
    }

    pub(crate) async fn read_pack(&self, file: File, key: Option<&Key>) -> Result<Pack> {
        let key = key.cloned();
        self.read_as(file, move |file: &File, bytes: &[u8]| file.unseal_pack(bytes, key.as_ref())).await
    }

    /// Without a key it finds damage, but not forgery.
    pub(crate) async fn check_pack(&self, file: File, key: Option<&Key>) -> Result {
        match key {
            Some(_) => self.read_pack(file, key).await.map(drop),
            None => self.read_as(file, File::check_pack).await,
        }
    }

    async fn read_as<T: Send + 'static>(&self, file: File, unseal: impl Unseal<T>) -> Result<T> {
        let url = self.url_of(&file);
        self.try_read_as(file, unseal).await?.ok_or(Error::Missing { file: url })
    }

    async fn try_read_as<T: Send + 'static>(&self, file: File, unseal: impl Unseal<T>) -> Result<Option<T>> {
        let fetch = || async { self.location.store.get(&path_of(&file)).await?.bytes().await };
        let fetched = self.window.admit(&file, again_if_slow(fetch)).await;
        let Some(bytes) = self.if_found("read", &file, fetched)? else { return Ok(None) };
        let url = self.url_of(&file);
        on_worker(move || unseal(&file, &bytes)).await.map(Some).map_err(|flaw| match flaw {
            Flaw::Damaged(why) => Error::Damaged { file: url, why },
            Flaw::Version(version) => Error::UnknownFormat { file: url, version },
        })
    }

    pub(crate) async fn exists(&self, file: File) -> Result<bool> {
        let path = path_of(&file);
        let head = again_if_slow(|| self.location.store.head(&path)).await;
        Ok(self.if_found("look for", &file, head)?.is_some())
    }

    /// A file appears whole or not at all, and is durable when this returns. It gives the file's size.
    pub(crate) async fn write(&self, file: File, contents: impl Contents) -> Result<u64> {
        let (bytes, file) = on_worker(move || (file.seal(&contents), file)).await;
        self.put(file, bytes).await
    }

    pub(crate) async fn write_pack(&self, file: File, pack: Pack, key: Option<&Key>) -> Result<u64> {
        let key = key.cloned();
        let (bytes, file) = on_worker(move || (file.seal_pack(&pack, key.as_ref()), file)).await;
        self.put(file, bytes).await
    }

    /// Says whether the file was new. If not it is left as it is, and may be from an earlier try of this very call.
    pub(crate) async fn put_new(&self, file: &File, bytes: Bytes) -> Result<bool> {
        if !self.honours_conditions.get() {
            self.mark().await?;
        }
        self.put_on_condition(file, bytes).await
    }

    async fn put_on_condition(&self, file: &File, bytes: Bytes) -> Result<bool> {
        let path = path_of(file);
        match twice(|| self.location.store.put_opts(&path, bytes.clone().into(), PutMode::Create.into()))
            .await
        {
            Ok(_) => self.bytes_sent.update(|sent| sent + bytes.len() as u64),
            Err(object_store::Error::AlreadyExists { .. }) => return Ok(false),
            Err(source) => return Err(self.failure("write", file, source)),
        }
        Ok(true)
    }

    /// Whether nothing was ever backed up here, or else the store is out of sight, as under a bare mount point.
    pub(crate) async fn looks_new(&self) -> Result<bool> {
        Ok(!self.exists(File::Marker).await? && self.recorded().await?.is_empty())
    }

    /// Marks a store that looks new.
    pub(crate) async fn begin(&self) -> Result {
        self.mark().await?;
        self.enter([File::AllEntered, File::AllSeen]).await
    }

    /// Notes that backups are kept here, and tries the store's conditional writes on that note. They take the place of
    /// every lock, and some stores accept the condition and ignore it.
    pub(crate) async fn mark(&self) -> Result {
        self.in_directory(directory::prepare).await?;
        if !self.exists(File::Marker).await? {
            self.put(File::Marker, Bytes::new()).await?;
        }
        if self.put_on_condition(&File::Marker, Bytes::new()).await? {
            return Err(Error::IgnoresConditions { url: self.location.url.clone() });
        }
        self.honours_conditions.set(true);
        Ok(())
    }

    pub(crate) async fn write_tombstone(&self, id: Id) -> Result {
        self.put(File::Tombstone(id), Bytes::new()).await.map(drop)
    }

    /// Whether no prune can have freed anything of the increment so far. Its tombstone is deleted after its record,
    /// so they are looked for in the other order.
    pub(crate) async fn is_unpruned(&self, id: Id) -> Result<bool> {
        Ok(!self.exists(File::Tombstone(id)).await? && self.exists(File::Increment(id)).await?)
    }

    pub(crate) async fn put(&self, file: File, bytes: Bytes) -> Result<u64> {
        let (size, path) = (bytes.len() as u64, path_of(&file));
        let put = || self.location.store.put(&path, bytes.clone().into());
        let outcome = self.window.admit(&file, again_if_slow(put)).await;
        outcome.map_err(|source| self.failure("write", &file, source))?;
        self.bytes_sent.update(|sent| sent + size);
        Ok(size)
    }

    pub(crate) async fn delete(&self, file: &File) -> Result {
        let path = path_of(file);
        self.if_found("delete", file, twice(|| self.location.store.delete(&path)).await)?;
        // Other files are deleted on the strength of these being gone, so no power cut may bring them back.
        let folder = match file {
            File::Manifest(_) => MANIFESTS,
            File::Increment(_) => INCREMENTS,
            _ => return Ok(()),
        };
        self.in_directory(move |root| directory::sync(&root.join(folder))).await.map(drop)
    }

    /// The files below a folder, and their sizes. It is never proof that another isn't there.
    pub(crate) async fn list(&self, folder: &str) -> Result<BTreeMap<File, u64>> {
        let owned = folder.to_owned();
        if let Some(files) = self.in_directory(move |root| directory::list(root, &owned)).await? {
            return Ok(files);
        }
        if let Some(bucket) = &self.location.bucket {
            return again_if_slow(|| bucket.list(folder))
                .await
                .map_err(|source| self.failure("list", &folder, source));
        }
        let found = self.location.store.list(Some(&folder.into()));
        let known = found.try_filter_map(async |it| Ok(File::parse(it.location.as_ref()).zip(Some(it.size))));
        known.try_collect().await.map_err(|source| self.failure("list", &folder, source))
    }

    /// It does nothing unless the store is a directory.
    pub(crate) async fn in_directory<T: Send + 'static>(
        &self,
        work: impl FnOnce(&std::path::Path) -> Result<T> + Send + 'static,
    ) -> Result<Option<T>> {
        let Some(root) = self.location.directory.clone() else { return Ok(None) };
        on_worker(move || work(&root)).await.map(Some)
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

trait Unseal<T>: FnOnce(&File, &[u8]) -> std::result::Result<T, Flaw> + Send + 'static {}

impl<T, F: FnOnce(&File, &[u8]) -> std::result::Result<T, Flaw> + Send + 'static> Unseal<T> for F {}

pub fn sort_oldest_first(backups: &mut [Backup]) {
    backups.sort_by_key(|it| (it.manifest.created, it.manifest.finished_ms));
    let order = History::of(backups, []).oldest_first(&*backups);
    let places: BTreeMap<_, _> = order.into_iter().zip(0..).collect();
    backups.sort_by_key(|it| places[&it.id()]);
}

/// The library doesn't repeat a conditional write or a deletion that has timed out, since it can't know that to be safe.
async fn twice<T, F: Future<Output = object_store::Result<T>>>(request: impl Fn() -> F) -> F::Output {
    match request().await {
        Err(object_store::Error::Generic { .. }) => request().await,
        outcome => outcome,
    }
}

/// The library repeats a request with its first signature, so it must give up before that expires. This signs anew.
async fn again_if_slow<T, F: Future<Output = object_store::Result<T>>>(request: impl Fn() -> F) -> F::Output {
    for _ in 1..SLOW_TRIES {
        let began = Instant::now();
        match request().await {
            Err(object_store::Error::Generic { .. }) if began.elapsed() >= S3_RETRY_TIMEOUT => {}
            outcome => return outcome,
        }
    }
    request().await
}

fn path_of(file: &File) -> Path {
    file.to_string().into()
}
