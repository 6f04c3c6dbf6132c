//! One command's link to a store in memory that fails, lies in listings, is slow and fills.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use fastrand::Rng;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryFutureExt, TryStreamExt};
use object_store::memory::InMemory;
use object_store::path::Path;
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta, ObjectStore,
    ObjectStoreExt, PutMode, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result,
};

use crate::Repository;
use crate::format::File;
use crate::location::{Location, S3_TIMEOUT};

/// Every request has taken effect this long after it was sent, or never does.
pub const DELAY_MAX: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug, Default)]
pub struct Faults {
    /// The chance that a request fails. It may take effect all the same, then or later.
    pub failure: f64,
    /// The chance that a request is held up for long.
    pub stall: f64,
    /// The chance that a listing is empty, is cut short, or lacks files here and there.
    pub lie: f64,
    pub capacity: Option<u64>,
    pub ignores_conditions: bool,
    /// A conditional write of an outcome is refused as if another were under way, as by S3's 409.
    pub has_rival: bool,
    /// The chance that a request gets no answer until its time is up.
    pub silence: f64,
}

#[derive(Clone, Debug)]
struct Link {
    files: Arc<InMemory>,
    faults: Faults,
    random: Arc<Mutex<Rng>>,
}

pub fn connect(files: &Arc<InMemory>, faults: Faults, random: &mut Rng) -> Repository {
    let store = Arc::new(Link { files: files.clone(), faults, random: Mutex::new(random.fork()).into() });
    Repository::at(Location { store, url: "memory:".into(), endpoint: None, directory: None, bucket: None })
}

pub async fn all_files(files: &InMemory) -> Vec<ObjectMeta> {
    files.list(None).try_collect().await.unwrap()
}

pub async fn files_but_markers(files: &InMemory) -> Vec<String> {
    let paths = all_files(files).await.into_iter().map(|it| it.location.to_string());
    paths
        .filter(|it| {
            !matches!(File::parse(it), Some(File::Marker | File::AllEntered | File::Seen(_) | File::AllSeen))
        })
        .collect()
}

pub async fn bytes_used(files: &InMemory) -> u64 {
    all_files(files).await.iter().map(|it| it.size).sum()
}

fn failure(why: &str) -> Error {
    Error::Generic { store: "memory", source: why.into() }
}

impl Link {
    /// The request goes on though its command is killed.
    async fn request<T: Send + 'static>(
        &self,
        work: impl Future<Output = Result<T>> + Send + 'static,
    ) -> Result<T> {
        let mut random = self.random.lock().unwrap().fork();
        if self.faults.silence > 0.0 && random.f64() < self.faults.silence {
            tokio::time::sleep(S3_TIMEOUT).await;
            return Err(failure("it timed out"));
        }
        let fails = random.f64() < self.faults.failure;
        let is_slow = random.f64() < self.faults.stall || (fails && random.bool());
        let delay = if is_slow {
            DELAY_MAX.mul_f64(random.f64().powi(3))
        } else {
            Duration::from_millis(random.u64(..20))
        };
        if fails && random.bool() {
            return Err(failure("the request was lost"));
        }
        let request = tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            work.await
        });
        if fails { Err(failure("no answer came")) } else { request.await.unwrap() }
    }

    fn falsify(&self, mut listing: Vec<ObjectMeta>) -> Vec<ObjectMeta> {
        let mut random = self.random.lock().unwrap();
        match (random.f64() < self.faults.lie).then(|| random.u8(..3)) {
            None => {}
            Some(0) => listing.clear(),
            Some(1) => listing.truncate(random.usize(..=listing.len())),
            Some(_) => listing.retain(|it| it.location.filename() == Some("mark") || random.u8(..4) == 0),
        }
        listing
    }
}

impl std::fmt::Display for Link {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.write_str("memory")
    }
}

#[async_trait]
impl ObjectStore for Link {
    async fn put_opts(&self, path: &Path, payload: PutPayload, mut options: PutOptions) -> Result<PutResult> {
        if self.faults.has_rival && matches!(File::parse(path.as_ref()), Some(File::Outcome(_))) {
            return Err(Error::AlreadyExists { path: path.to_string(), source: "409".into() });
        } else if self.faults.ignores_conditions {
            options.mode = PutMode::Overwrite;
        }
        let (files, path, capacity) = (self.files.clone(), path.clone(), self.faults.capacity);
        self.request(async move {
            if let (Some(capacity), size @ 1..) = (capacity, payload.content_length() as u64)
                && bytes_used(&files).await + size > capacity
            {
                return Err(failure("it is full"));
            }
            files.put_opts(&path, payload, options).await
        })
        .await
    }

    async fn get_opts(&self, path: &Path, options: GetOptions) -> Result<GetResult> {
        let (files, path) = (self.files.clone(), path.clone());
        self.request(async move { files.get_opts(&path, options).await }).await
    }

    fn delete_stream(&self, paths: BoxStream<'static, Result<Path>>) -> BoxStream<'static, Result<Path>> {
        let link = self.clone();
        let delete = move |path: Path| {
            let (link, files) = (link.clone(), link.files.clone());
            async move { link.request(async move { files.delete(&path).await.map(|()| path) }).await }
        };
        paths.and_then(delete).boxed()
    }

    fn list(&self, prefix: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        let (link, files, prefix) = (self.clone(), self.files.clone(), prefix.cloned());
        let listing = async move {
            let all = link.request(async move { files.list(prefix.as_ref()).try_collect().await }).await?;
            Ok(stream::iter(link.falsify(all)).map(Ok))
        };
        listing.try_flatten_stream().boxed()
    }

    async fn put_multipart_opts(&self, _: &Path, _: PutMultipartOptions) -> Result<Box<dyn MultipartUpload>> {
        unreachable!("backups put whole files")
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        unreachable!("backups list whole folders")
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        unreachable!("backups copy nothing")
    }
}
