//! Where a reservation's socket may be.
//!
//! A command names the path, and the node makes and removes files there with its own rights. So the path
//! must be in a directory that the node's own configuration names.

use std::fs;
use std::os::unix::net::SocketAddr;
use std::path::{Component, Path, PathBuf};

use kelpie_nbd::Endpoint;
use kelpie_node_api::name_at;

use super::SocketError;
use super::note::noted_socket;
use crate::error::{Context, Result};
use crate::node::settings::Settings;

/// All its paths are real ones, with no symbolic links.
pub struct Directories {
    /// Each `--socket-dir`. Their subdirectories count too, so that each VM can have its own permissions.
    dedicated: Vec<PathBuf>,
    /// Those in which the node has its other sockets.
    shared: Vec<PathBuf>,
}

impl Directories {
    /// The node's other sockets must have been made already.
    pub fn open(settings: &Settings) -> Result<Self> {
        let real = |path: &Path| {
            // Joining makes sense of the empty parent of a bare file name.
            let path = Path::new(".").join(path);
            fs::create_dir_all(&path).and_then(|()| path.canonicalize()).on("serve sockets in", &path)
        };
        let beside_nbd = settings.nbd.iter().filter_map(|endpoint| match endpoint {
            Endpoint::Unix(path) => path.parent(),
            Endpoint::Tcp(_) => None,
        });
        Ok(Self {
            dedicated: settings.socket_dirs.iter().map(|path| real(path)).collect::<Result<_>>()?,
            shared: beside_nbd.map(real).collect::<Result<_>>()?,
        })
    }

    /// The real path of a socket, if the node may serve there.
    pub(super) fn resolve(&self, path: &Path) -> std::result::Result<PathBuf, SocketError> {
        let is_plain = path.is_absolute() && path.components().all(|part| part != Component::ParentDir);
        let (true, Some(parent), Some(name)) = (is_plain, path.parent(), path.file_name()) else {
            return Err(SocketError::NotPlain);
        };
        // Why a path leads nowhere would tell a caller which files the host has.
        let is_within = |top: &PathBuf| parent.parent() == Some(top);
        let parent = parent.canonicalize().map_err(|cause| match self.dedicated.iter().any(is_within) {
            true => cause.into(),
            false => SocketError::Outside,
        })?;
        let is_dedicated = |top: &PathBuf| parent == *top || parent.parent() == Some(top);
        if is_hidden(path) || !(self.shared.contains(&parent) || self.dedicated.iter().any(is_dedicated)) {
            return Err(SocketError::Outside);
        }
        let real = parent.join(name);
        SocketAddr::from_pathname(&real).map(|_| real).map_err(|_| SocketError::TooLong)
    }

    /// See [`kelpie_node_api::Listeners::claimant`]. The path has been resolved.
    pub(super) fn claimant(&self, real: &Path) -> String {
        let is_a_vms = |folder: &&Path| !self.dedicated.iter().chain(&self.shared).any(|top| top == folder);
        let entry = real.parent().filter(is_a_vms).unwrap_or(real).file_name().unwrap_or_default();
        name_at(&real.to_string_lossy()).unwrap_or(&entry.to_string_lossy()).into()
    }

    /// How the paths of spare notes begin. They must outlast the removal of a VM's folder.
    pub(super) fn spares(&self, run_dir: &Path) -> PathBuf {
        match self.dedicated.first() {
            Some(top) if tempfile::tempfile_in(run_dir).is_err() => top.join(".socket-"),
            _ => run_dir.join("socket-"),
        }
    }

    /// The real path of each socket that has a note. Directories that can't be read have none.
    pub(super) fn noted_sockets(&self) -> Vec<PathBuf> {
        let entries = |path: &PathBuf| fs::read_dir(path).into_iter().flatten().flatten();
        let is_directory = |entry: &fs::DirEntry| entry.file_type().is_ok_and(|kind| kind.is_dir());
        let nested = self.dedicated.iter().flat_map(entries).filter(is_directory).map(|entry| entry.path());
        let mut all: Vec<_> = self.dedicated.iter().chain(&self.shared).cloned().chain(nested).collect();
        all.sort();
        all.dedup();
        all.iter()
            .flat_map(entries)
            .filter_map(|entry| noted_socket(&entry.path()))
            .filter(|it| !is_hidden(it))
            .collect()
    }
}

/// Notes, their spares and relays' sockets have such names.
fn is_hidden(path: &Path) -> bool {
    path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
}
