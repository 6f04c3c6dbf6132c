//! The folder of a domain's sockets, which only the node and that domain's QEMU may enter.
//!
//! Sockets can outlast their domain, and its group's number is given to the next user that is added. So a folder has that
//! group only while the domain runs. Otherwise it is *parked*: its group is root's.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File, Metadata, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{AtFlags, Gid, Mode, OFlags};

use super::domain::Domain;
use super::notes::Note;
use super::run::{Origin, Running};
use crate::error::{Context, Error, Result};
use crate::node::noted;
use crate::output;

/// Its sockets take its group.
const MODE: u32 = 0o2750;
const PARKED: u32 = 0;
/// A link in the folder, to the UUID of the last domain that had it.
const MARK: &str = ".domain";

/// For a domain that is starting, and whose [`Running`] has been stored.
pub fn prepare_all(domain: &Domain) -> Result {
    let _turn = Running::lock()?;
    let sockets = Vec::from_iter(domain.disks.iter().map(|disk| Path::new(&disk.socket.path)));
    let tops = BTreeSet::from_iter(sockets.iter().filter_map(|socket| socket.parent()?.parent()));
    if let Some((_, group)) = ids_of(domain)? {
        for folder in tops.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|entry| entry.path()) {
            // No `release` follows a host's crash.
            let is_left_over = folder.metadata().is_ok_and(|it| it.gid() == group)
                && last_domain(&folder).is_some_and(|uuid| uuid != domain.uuid);
            if is_left_over && let Err(error) = park_unless_used(&folder, domain, &[]) {
                output::note(error);
            }
        }
    }
    sockets.into_iter().try_for_each(|socket| prepare_for(socket, domain))
}

/// For a socket that is about to be plugged into a running domain.
pub fn prepare_to_plug(socket: &Path, domain: &Domain) -> Result {
    let _turn = Running::lock()?;
    // Or another domain's start could park the folder before QEMU has connected.
    let mut running = Running::load(domain)?.unwrap_or(Running { origin: Origin::Boot, sockets: Vec::new() });
    running.sockets.retain(|other| Path::new(other) != socket);
    running.sockets.push(socket.display().to_string());
    running.store(domain)?;
    prepare_for(socket, domain)
}

/// For a domain that has stopped, and had these sockets. It needs no node.
pub fn park(sockets: &[String], domain: &Domain) -> Result {
    let _turn = Running::lock()?;
    for folder in BTreeSet::from_iter(sockets.iter().filter_map(|path| Path::new(path).parent())) {
        // Only a domain that names its user gets its folder back. And this also follows a start that was refused the folder.
        let was_its =
            |found: Metadata| ids_of(domain).ok().flatten().is_some_and(|ids| is_in_group(ids, &found));
        let is_known = last_domain(folder).is_some() || folder.metadata().is_ok_and(was_its);
        if is_known
            && folder.exists()
            && park_unless_used(folder, domain, sockets)?
            && last_domain(folder).is_none()
        {
            mark(folder, domain)?;
        }
    }
    Ok(())
}

/// The node may not have noticed yet that the clients of the `ended` sockets have gone. Says whether it is parked.
fn park_unless_used(folder: &Path, domain: &Domain, ended: &[String]) -> Result<bool> {
    let is_in_it = |path: &String| Path::new(path).parent() == Some(folder);
    if !is_like_own(folder, &folder.metadata().on("look at", folder)?)?
        || Running::of_others(domain)?.iter().any(|other| other.sockets.iter().any(is_in_it))
    {
        return Ok(false);
    }
    for path in sockets_in(folder)?.iter().filter(|path| !ended.contains(path)).map(Path::new) {
        if noted(path).on("look at", path)?.is_in_use {
            return Ok(false);
        }
    }
    open(folder)
        .and_then(|it| fchown(it, None, Some(PARKED)))
        .on("change the group of", folder)
        .map(|()| true)
}

fn node_user(folder: &Path) -> Result<u32> {
    Ok(folder.parent().unwrap_or(folder).metadata().on("make", folder)?.uid())
}

fn is_like_own(folder: &Path, found: &Metadata) -> Result<bool> {
    Ok(found.uid() == node_user(folder)? && found.mode() & 0o7777 == MODE)
}

fn is_in_group((user, group): (u32, u32), found: &Metadata) -> bool {
    let others = uzers::get_user_by_uid(user).and_then(|user| user.groups()).unwrap_or_default();
    group == found.gid() || others.iter().any(|it| it.gid() == found.gid())
}

fn last_domain(folder: &Path) -> Option<String> {
    Some(fs::read_link(folder.join(MARK)).ok()?.to_str()?.into())
}

fn mark(folder: &Path, domain: &Domain) -> Result {
    let replace = || -> io::Result<()> {
        let folder = open(folder)?;
        let _ = rustix::fs::unlinkat(&folder, MARK, AtFlags::empty());
        Ok(rustix::fs::symlinkat(domain.uuid.as_str(), &folder, MARK)?)
    };
    let is_marked = last_domain(folder).is_some_and(|uuid| uuid == domain.uuid);
    if is_marked { Ok(()) } else { replace().on("mark", folder) }
}

/// One that exists is left as it is, unless it is like those that the hook makes.
fn prepare_for(socket: &Path, domain: &Domain) -> Result {
    let Some(folder) = socket.parent() else { return Ok(()) };
    let (ids, node_user) = (ids_of(domain)?, node_user(folder)?);
    if !folder.exists() {
        let make = || {
            DirBuilder::new().mode(0o700).create(folder)?;
            let made = open(folder)?;
            fchown(&made, Some(node_user), ids.map(|(_, group)| group))?;
            made.set_permissions(Permissions::from_mode(MODE))
        };
        make().on("make", folder)?;
    }
    let found = folder.metadata().on("look at", folder)?;
    let Some((user, group)) = ids else { return Ok(()) };
    if !is_like_own(folder, &found)? {
        return Ok(());
    }
    if ![0, found.uid()].contains(&user) && !is_in_group((user, group), &found) {
        let sockets = sockets_in(folder)?;
        let is_parked_for_it =
            found.gid() == PARKED && last_domain(folder).is_some_and(|uuid| uuid == domain.uuid);
        if !is_parked_for_it {
            sockets.iter().try_for_each(|path| check_is_free_for(Path::new(path), socket, domain))?;
        }
        regroup(folder, &sockets, group).on("change the group of", folder)?;
    }
    mark(folder, domain)
}

fn check_is_free_for(path: &Path, wanted: &Path, domain: &Domain) -> Result {
    let is_own = path == wanted || domain.disks.iter().any(|disk| Path::new(&disk.socket.path) == path);
    if is_own && !noted(path).on("look at", path)?.is_in_use {
        return Ok(());
    }
    Err(Error::failed(format!(
        "the domain's user can't enter {}, where {} may be another VM's; give it a folder of its own, or `kelpie disk \
         detach` what a VM that has gone has left there",
        path.parent().unwrap_or(path).display(),
        path.display()
    )))
}

fn regroup(folder: &Path, sockets: &[String], group: u32) -> io::Result<()> {
    let folder = open(folder)?;
    for name in sockets.iter().filter_map(|path| Path::new(path).file_name()) {
        match rustix::fs::chownat(&folder, name, None, Some(Gid::from_raw(group)), AtFlags::SYMLINK_NOFOLLOW)
        {
            // The node has closed it meanwhile.
            Ok(()) | Err(rustix::io::Errno::NOENT) => {}
            Err(error) => return Err(error.into()),
        }
    }
    fchown(&folder, None, Some(group))
}

/// The paths of all VMs' sockets in the folder that this one is in, or would be.
pub fn sockets_beside(socket: &Path) -> Result<Vec<String>> {
    sockets_in(socket.parent().unwrap_or(socket))
}

fn sockets_in(folder: &Path) -> Result<Vec<String>> {
    let entries = match fs::read_dir(folder).and_then(Iterator::collect::<io::Result<Vec<_>>>) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        entries => entries.on("list", folder)?,
    };
    // Relays' own sockets are hidden.
    let is_a_vms = |entry: &&fs::DirEntry| {
        entry.file_type().is_ok_and(|it| it.is_socket())
            && !entry.file_name().as_encoded_bytes().starts_with(b".")
    };
    Ok(entries.iter().filter(is_a_vms).map(|entry| entry.path().display().to_string()).collect())
}

/// This runs as root, and the node's user could put a link in the folder's place.
fn open(folder: &Path) -> io::Result<File> {
    Ok(rustix::fs::open(folder, OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?
        .into())
}

/// Of QEMU's user and group, if the domain names them.
fn ids_of(domain: &Domain) -> Result<Option<(u32, u32)>> {
    let Some((user, group)) = &domain.user else { return Ok(None) };
    let number_of = |kind: &str, name: &str, named: Option<u32>| {
        let number = named.filter(|_| !name.starts_with('+')).or(name.parse().ok());
        number
            .ok_or_else(|| Error::failed(format!("the domain's {kind}, {name}, doesn't exist on this host")))
    };
    Ok(Some((
        number_of("user", user, uzers::get_user_by_name(user).map(|it| it.uid()))?,
        number_of("group", group, uzers::get_group_by_name(group).map(|it| it.gid()))?,
    )))
}
