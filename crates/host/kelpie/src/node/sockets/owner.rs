//! Which token a snapshot's socket ends with. It is kept beside the socket, which comes back even if the data directory
//! doesn't, and apart from the note, which an earlier release would rewrite without it.

use std::io;
use std::path::{Path, PathBuf};

use kelpie_node_api::Grantee;
use serde::{Deserialize, Serialize};

use super::note;

#[derive(Serialize, Deserialize)]
struct Owner {
    /// An earlier release leaves the file behind, and may give the path to another.
    export: String,
    /// Unset if the secret has taken the socket over.
    token: Option<Grantee>,
}

fn path_of(socket: &Path) -> PathBuf {
    note::beside(socket, ".owner")
}

pub fn store(socket: &Path, export: &str, token: Option<&Grantee>) -> io::Result<()> {
    let (path, owner) = (path_of(socket), Owner { export: export.into(), token: token.cloned() });
    note::store(&path, &owner).map(|()| note::sync_file_soon(path))
}

/// The export and its token, if there is a file for that export.
pub fn load(socket: &Path, export: &str) -> Option<(String, Option<Grantee>)> {
    let owner: Owner = note::load(&path_of(socket)).ok()??;
    (owner.export == export).then_some((owner.export, owner.token))
}

/// One that is left behind is only litter.
pub fn remove(socket: &Path) {
    let _ = std::fs::remove_file(path_of(socket));
}
