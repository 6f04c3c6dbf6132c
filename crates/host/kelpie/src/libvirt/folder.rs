//! The folder of a domain's sockets, which only the node and that domain's QEMU may enter.

use std::fs::{self, DirBuilder, File, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileTypeExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use rustix::fs::{AtFlags, Gid, Mode, OFlags};

use super::domain::Domain;
use crate::error::{Context, Error, Result};
use crate::node::noted;

/// Its sockets take its group.
const MODE: u32 = 0o2750;

/// One that exists is left as it is, unless it is like those that the hook makes and would keep QEMU out.
pub fn prepare_for(socket: &Path, domain: &Domain) -> Result {
    let Some(folder) = socket.parent() else { return Ok(()) };
    let ids = domain.user.as_ref().map(|(user, group)| ids_of(user, group)).transpose()?;
    let node_user = folder.parent().unwrap_or(folder).metadata().on("make", folder)?.uid();
    if !folder.exists() {
        let make = || {
            DirBuilder::new().mode(0o700).create(folder)?;
            let made = open(folder)?;
            fchown(&made, Some(node_user), ids.map(|(_, group)| group))?;
            made.set_permissions(Permissions::from_mode(MODE))
        };
        return make().on("make", folder);
    }
    let found = folder.metadata().on("look at", folder)?;
    let is_like_own = found.uid() == node_user && found.mode() & 0o7777 == MODE;
    let may_enter = |&(user, group): &(u32, u32)| {
        let others = uzers::get_user_by_uid(user).and_then(|user| user.groups()).unwrap_or_default();
        [0, found.uid()].contains(&user)
            || group == found.gid()
            || others.iter().any(|it| it.gid() == found.gid())
    };
    let Some((_, group)) = ids.filter(|ids| is_like_own && !may_enter(ids)) else { return Ok(()) };
    let sockets = sockets_beside(socket)?;
    for path in sockets.iter().map(Path::new) {
        let is_own = domain.disks.iter().any(|disk| Path::new(&disk.socket.path) == path);
        if !is_own || noted(path).on("look at", path)?.is_in_use {
            return Err(Error::failed(format!(
                "the domain's user can't enter {}, where {} may be another VM's; give it a folder of its own",
                folder.display(),
                path.display()
            )));
        }
    }
    let regroup = || {
        let folder = open(folder)?;
        for name in sockets.iter().filter_map(|path| Path::new(path).file_name()) {
            rustix::fs::chownat(&folder, name, None, Some(Gid::from_raw(group)), AtFlags::SYMLINK_NOFOLLOW)?;
        }
        fchown(&folder, None, Some(group))
    };
    regroup().on("change the group of", folder)
}

/// The paths of all VMs' sockets in the folder that this one is in, or would be.
pub fn sockets_beside(socket: &Path) -> Result<Vec<String>> {
    let folder = socket.parent().unwrap_or(socket);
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

fn ids_of(user: &str, group: &str) -> Result<(u32, u32)> {
    let number_of = |kind: &str, name: &str, named: Option<u32>| {
        let number = named.filter(|_| !name.starts_with('+')).or(name.parse().ok());
        number
            .ok_or_else(|| Error::failed(format!("the domain's {kind}, {name}, doesn't exist on this host")))
    };
    Ok((
        number_of("user", user, uzers::get_user_by_name(user).map(|it| it.uid()))?,
        number_of("group", group, uzers::get_group_by_name(group).map(|it| it.gid()))?,
    ))
}
