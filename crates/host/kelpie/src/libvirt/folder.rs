//! The folder of a domain's sockets, which only the node and that domain's QEMU may enter.

use std::fs::{DirBuilder, File, Permissions};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, fchown};
use std::path::Path;

use kelpie_node_api::GuestSocket;
use rustix::fs::{Mode, OFlags};

use crate::error::{Context, Error, Result};

/// Its sockets take its group.
const MODE: u32 = 0o2750;

/// One that exists is the operator's, and is left as it is.
pub fn make_for(socket: &GuestSocket, group: Option<&str>) -> Result {
    let Some(folder) = Path::new(&socket.path).parent().filter(|folder| !folder.exists()) else {
        return Ok(());
    };
    let group = group.map(number_of).transpose()?;
    let make = || {
        let node_user = folder.parent().unwrap_or(folder).metadata()?.uid();
        DirBuilder::new().mode(0o700).create(folder)?;
        // This runs as root, and the node's user could put a link in its place.
        let flags = OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let made = File::from(rustix::fs::open(folder, flags, Mode::empty())?);
        fchown(&made, Some(node_user), group)?;
        made.set_permissions(Permissions::from_mode(MODE))
    };
    make().on("make", folder)
}

fn number_of(group: &str) -> Result<u32> {
    let named = || uzers::get_group_by_name(group).map(|group| group.gid());
    let number = if group.starts_with('+') { group.parse().ok() } else { named().or(group.parse().ok()) };
    number.ok_or_else(|| Error::failed(format!("the domain's group, {group}, doesn't exist on this host")))
}
