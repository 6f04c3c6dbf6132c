//! How a node knows that its own libvirt is receiving a domain.
//!
//! A source can't say where it is sending a domain, and a run's id is known to every host that it was ever offered to. So
//! a host's token alone mustn't pass for an arrival. libvirt answers nothing about a domain while it waits for its hook,
//! so the hook shows itself: it holds a lock on a file beside a socket, where only root and the node can make one.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use super::note::{beside, open_unfollowed, remove_if_present};

const SUFFIX: &str = ".arriving";
/// The node isn't root, and a UUID is no secret.
const MODE: u32 = 0o644;

/// It counts until it is dropped, or its process ends.
pub struct Arriving {
    path: PathBuf,
    _locked: File,
}

impl Arriving {
    pub fn announce(socket: &Path, domain: &str) -> io::Result<Self> {
        let path = beside(socket, SUFFIX);
        remove_if_present(&path)?;
        // This follows no link that the node's user has put there.
        let mut file = File::create_new(&path)?;
        file.try_lock()?;
        file.set_permissions(Permissions::from_mode(MODE))?;
        file.write_all(domain.as_bytes())?;
        Ok(Self { path, _locked: file })
    }

    pub(super) fn is_announced(socket: &Path, domain: &str) -> bool {
        let Ok(file) = open_unfollowed(&beside(socket, SUFFIX), File::options().read(true)) else {
            return false;
        };
        matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock))
            && io::read_to_string(file.take(domain.len() as u64 + 1)).is_ok_and(|named| named == domain)
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        // One that stays has no lock.
        let _ = fs::remove_file(&self.path);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_announcement_is_of_one_domain_and_ends_with_its_hook() {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("vm.kelpie");
        let announced = || ["12", "1", "123"].map(|domain| Arriving::is_announced(&socket, domain));
        // As a hook leaves it that is killed.
        fs::write(beside(&socket, SUFFIX), "12").unwrap();
        assert_eq!(announced(), [false; 3]);
        let arriving = Arriving::announce(&socket, "12").unwrap();
        assert_eq!(announced(), [true, false, false]);
        drop(arriving);
        assert_eq!(announced(), [false; 3]);
    }
}
