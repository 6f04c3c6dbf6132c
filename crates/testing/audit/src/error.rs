//! What can stop the audit itself. A broken promise is never an error: it is a finding in the report.

use std::io;
use std::path::{Path, PathBuf};

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("{path}: {source}")]
    File { path: PathBuf, source: io::Error },
    #[error("can't start `{program}`: {source}")]
    Spawn { program: String, source: io::Error },
    #[error("`{command}` failed: {said}")]
    Tool { command: String, said: String },
    #[error("{path} is not an audit history of this version")]
    NotAHistory { path: PathBuf },
    #[error("{path}: {source}")]
    Json { path: PathBuf, source: serde_json::Error },
    #[error("the cluster never became healthy; see the node logs")]
    NeverServed,
    #[error(
        "can't build a private network ({0}). This needs Linux with util-linux, iproute2 and nftables, \
         and either root or unprivileged user namespaces"
    )]
    NoNamespaces(Box<Error>),
}

pub type Result<T> = std::result::Result<T, Error>;

/// For `map_err`: names the file that an I/O error is about.
pub fn at(path: &Path) -> impl FnOnce(io::Error) -> Error + '_ {
    move |source| Error::File { path: path.to_owned(), source }
}
