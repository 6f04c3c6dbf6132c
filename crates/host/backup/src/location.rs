//! From a URL to a store.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use object_store::aws::AmazonS3Builder;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ClientOptions, ObjectStore, RetryConfig};
use url::Url;

use crate::bucket::Bucket;
use crate::error::{Error, Result};

/// For one request. A pack then needs about 0.25 Mbit/s.
pub const S3_TIMEOUT: Duration = Duration::from_secs(300);
/// The library sends no request again later than this after its first try. It asks for under five minutes, since it
/// doesn't sign the request again.
pub const S3_RETRY_TIMEOUT: Duration = Duration::from_secs(240);

/// How to reach S3. It has no `Debug`, so that it can't end up in a log.
#[derive(Clone, Default)]
pub struct S3Access {
    pub key_id: Option<String>,
    pub secret_key: Option<String>,
    pub session_token: Option<String>,
    pub region: Option<String>,
    pub endpoint: Option<String>,
}

pub struct Location {
    pub store: Arc<dyn ObjectStore>,
    /// In one spelling, with no slash at its end.
    pub url: String,
    pub endpoint: Option<String>,
    pub directory: Option<PathBuf>,
    pub bucket: Option<Bucket>,
}

enum Place {
    Directory(PathBuf),
    Bucket(String, Path),
}

/// It touches nothing.
pub fn check_url(text: &str) -> Result {
    parse_url(text).map(drop)
}

/// Whether the URL is a spelling of that store's.
pub fn is_one_place(url: &str, store: &Location) -> bool {
    match parse_url(url) {
        Ok(Place::Directory(path)) => {
            store.directory.is_some() && path.canonicalize().ok() == store.directory
        }
        Ok(Place::Bucket(bucket, prefix)) => bucket_url(&bucket, &prefix) == store.url,
        Err(_) => false,
    }
}

fn bucket_url(bucket: &str, prefix: &Path) -> String {
    format!("s3://{bucket}/{prefix}").trim_end_matches('/').to_owned()
}

fn parse_url(text: &str) -> Result<Place> {
    let bad = |why: &str| Error::BadUrl { url: text.into(), why: why.into() };
    let url = Url::parse(text).map_err(|error| bad(&error.to_string()))?;
    if !url.username().is_empty() || url.password().is_some() {
        let why = "credentials belong in the environment".into();
        return Err(Error::BadUrl { url: format!("{}://...@...", url.scheme()), why });
    }
    if url.query().or(url.fragment()).is_some() {
        return Err(bad("it has a ? or a #"));
    }
    match url.scheme() {
        // The parser would take `file:backups` for `/backups`.
        "file" => match url.to_file_path().ok().filter(|_| text.starts_with("file:/")) {
            Some(path) => Ok(Place::Directory(path)),
            None => Err(bad("its path is not absolute")),
        },
        "s3" => {
            let bucket = url.host_str().filter(|it| is_plain(it)).ok_or_else(|| bad("it names no bucket"))?;
            let prefix = Path::from_url_path(url.path()).map_err(|error| bad(&error.to_string()))?;
            Ok(Place::Bucket(bucket.into(), prefix))
        }
        _ => Err(bad("its scheme is unknown")),
    }
}

impl Location {
    pub fn open(text: &str, s3: S3Access, may_create: bool) -> Result<Self> {
        match parse_url(text)? {
            Place::Directory(path) => Self::in_directory(path, may_create),
            Place::Bucket(bucket, prefix) => Self::in_bucket(&bucket, prefix, s3),
        }
    }

    fn in_directory(path: PathBuf, may_create: bool) -> Result<Self> {
        let failed = |source| Error::Directory { path: path.display().to_string(), source };
        if may_create {
            // Backups hold all of their guests' data.
            DirBuilder::new().recursive(true).mode(0o700).create(&path).map_err(failed)?;
        }
        let directory = path.canonicalize().map_err(failed)?;
        if may_create {
            // The store syncs only what is below it. One that can't be opened wasn't made just now.
            let mut parents = directory.ancestors().skip(1).filter_map(|it| std::fs::File::open(it).ok());
            // Nor was one on a file system that can't sync, such as a read-only root.
            let _ = parents.try_for_each(|parent| parent.sync_all());
        }
        let store = LocalFileSystem::new_with_prefix(&directory).map_err(|error| failed(error.into()))?;
        Ok(Self {
            store: Arc::new(store.with_fsync(true)),
            url: format!("file://{}", directory.display()),
            endpoint: None,
            directory: Some(directory),
            bucket: None,
        })
    }

    fn in_bucket(bucket: &str, prefix: Path, s3: S3Access) -> Result<Self> {
        // Without a key, the library would ask a cloud's metadata address for one. On a hosting company's network,
        // anybody may be answering there.
        let (key_id, secret_key) = s3.key_id.zip(s3.secret_key).ok_or(Error::NoCredentials)?;
        // These go into headers, where the library panics at a bad character.
        for (name, value) in
            [("AWS_ACCESS_KEY_ID", Some(&key_id)), ("AWS_SESSION_TOKEN", s3.session_token.as_ref())]
        {
            if value.is_some_and(|it| !it.bytes().all(|byte| byte.is_ascii_graphic())) {
                return Err(Error::BadVariable(name, "it has a space or a special character"));
            }
        }
        let mut options = ClientOptions::new().with_timeout(S3_TIMEOUT);
        let mut builder = AmazonS3Builder::new()
            .with_retry(RetryConfig { retry_timeout: S3_RETRY_TIMEOUT, ..RetryConfig::default() })
            .with_bucket_name(bucket)
            .with_access_key_id(key_id)
            .with_secret_access_key(secret_key);
        if let Some(token) = s3.session_token {
            builder = builder.with_token(token);
        }
        if let Some(region) = s3.region {
            is_plain(&region)
                .then_some(())
                .ok_or(Error::BadVariable("AWS_REGION", "use one like eu-west-1"))?;
            builder = builder.with_region(region);
        }
        let endpoint = s3.endpoint.as_deref().map(parse_endpoint).transpose()?;
        if let Some(endpoint) = &endpoint {
            options = options.with_allow_http(endpoint.scheme() == "http");
            builder = builder.with_endpoint(endpoint.as_str());
        }
        let url = bucket_url(bucket, &prefix);
        match builder.with_client_options(options).build() {
            Ok(store) => Ok(Self {
                store: Arc::new(PrefixStore::new(store.clone(), prefix.clone())),
                bucket: Some(Bucket { store, prefix }),
                url,
                endpoint: endpoint.map(String::from),
                directory: None,
            }),
            Err(source) => Err(Error::Store { action: "use", file: url, source: source.into() }),
        }
    }
}

fn parse_endpoint(text: &str) -> Result<Url> {
    let url = Url::parse(text).ok().filter(|it| matches!(it.scheme(), "http" | "https"));
    url.ok_or(Error::BadVariable("AWS_ENDPOINT_URL", "it must begin with https:// or http://"))
}

/// Whether it can be part of a host's name.
fn is_plain(text: &str) -> bool {
    !text.is_empty() && text.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it))
}
