//! Which [`Machine`] has been declared for a VM's socket. It is kept beside the socket, as the target of a hidden link.
//!
//! It isn't in the disk's log, because a node of 0.3.0 couldn't read that. Such a node starts this release's relays once the
//! package is installed, so libvirt's hook and the relay must be able to reach it with no help from the node. Nor is it in the
//! socket's note, which that node would rewrite without it. A link is made and replaced whole, and any user may read it.
//!
//! To lose one is safe: QEMU then refuses to save or move the guest. To give one to another guest is not, since its relay
//! would write to memory that may be in use. So each names the export that it is for.

use std::path::{Path, PathBuf};
use std::{fs, io};

use kelpie_node_api::Machine;

use crate::stamp::mix_bytes;

fn path_of(socket: &Path) -> PathBuf {
    socket.with_file_name(format!(".{}.machine", socket.file_name().unwrap_or_default().display()))
}

/// The export is a secret, so this has too few bits to give it away.
fn digest(export: &str) -> String {
    format!("{:08x}", mix_bytes(0, export.as_bytes()) >> 32)
}

fn word(machine: Machine) -> &'static str {
    match machine {
        Machine::Pc => "pc",
        Machine::Other => "other",
    }
}

fn read(socket: &Path) -> Option<(Machine, String)> {
    let target = fs::read_link(path_of(socket)).ok()?;
    let (found, digest) = target.to_str()?.split_once(':')?;
    let machine = [Machine::Pc, Machine::Other].into_iter().find(|&machine| word(machine) == found)?;
    Some((machine, digest.into()))
}

/// It outlasts a power cut once the socket's folder has been synced.
pub fn store(socket: &Path, export: &str, machine: Machine) -> io::Result<()> {
    let path = path_of(socket);
    let draft = path.with_added_extension("new");
    let _ = fs::remove_file(&draft);
    std::os::unix::fs::symlink(format!("{}:{}", word(machine), digest(export)), &draft)?;
    fs::rename(draft, path)
}

pub fn load(socket: &Path, export: &str) -> Option<Machine> {
    read(socket).filter(|(_, found)| *found == digest(export)).map(|(machine, _)| machine)
}

/// For a relay whose node is of 0.3.0, and tells it neither the machine nor the export. The hook declares at each start.
pub(crate) fn load_for_any_export(socket: &Path) -> Option<Machine> {
    read(socket).map(|(machine, _)| machine)
}

/// One that is left behind is only litter.
pub fn remove(socket: &Path) {
    let _ = fs::remove_file(path_of(socket));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_has_a_frozen_form_and_counts_only_for_its_export() {
        let folder = tempfile::tempdir().unwrap();
        let socket = folder.path().join("vda.sock");
        for machine in [Machine::Other, Machine::Pc] {
            store(&socket, "_1-ab", machine).unwrap();
            assert_eq!([load(&socket, "_1-ab"), load(&socket, "_1-ac")], [Some(machine), None]);
        }
        assert_eq!(fs::read_link(folder.path().join(".vda.sock.machine")).unwrap(), Path::new("pc:5ee27cdb"));
        remove(&socket);
        assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 0);
    }
}
