//! Making a relay part of its VM: charged to the same control groups, and with no more rights than QEMU has.
//!
//! Both take root, which the package's `kelpie-relay@.service` has until here. Without root, it serves only a QEMU of its own user.

use std::fs;
use std::io;
use std::os::fd::{AsFd, AsRawFd};
use std::path::{Path, PathBuf};

use rustix::process::{DumpableBehavior, Gid, Pid, Uid, geteuid, set_dumpable_behavior};
use rustix::thread::{
    CapabilitySet, CapabilitySets, set_capabilities, set_no_new_privs, set_thread_groups, set_thread_res_gid,
    set_thread_res_uid,
};

const CONTROL_GROUPS: &str = "/sys/fs/cgroup";
const NOBODY: u32 = 65534;

pub struct Peer {
    /// Unset if it is in a namespace that can't be seen from here.
    pub pid: Option<Pid>,
    user: u32,
    group: u32,
}

impl Peer {
    pub fn of(socket: impl AsFd) -> io::Result<Self> {
        // rustix can't express a process that has no id here.
        let (mut peer, mut size) = (libc::ucred { pid: 0, uid: 0, gid: 0 }, size_of::<libc::ucred>() as u32);
        let (socket, value) = (socket.as_fd().as_raw_fd(), (&raw mut peer).cast());
        // SAFETY: it writes at most `size` bytes, which is the size of `peer`.
        if unsafe { libc::getsockopt(socket, libc::SOL_SOCKET, libc::SO_PEERCRED, value, &mut size) } < 0 {
            return Err(io::Error::last_os_error());
        }
        Ok(Self { pid: Pid::from_raw(peer.pid), user: peer.uid, group: peer.gid })
    }

    /// A page of the guest's memory is charged to whoever touches it first, and a read does.
    pub fn join_control_groups(&self) -> io::Result<()> {
        let join = || {
            let pid = self.pid.ok_or_else(|| io::Error::other("QEMU is in another PID namespace"))?;
            let theirs = fs::read_to_string(format!("/proc/{}/cgroup", pid.as_raw_nonzero()))?;
            let own = fs::read_to_string("/proc/self/cgroup")?;
            groups_to_join(Path::new(CONTROL_GROUPS), &theirs, &own).try_for_each(|group| {
                fs::File::options().write(true).open(group.join("cgroup.procs")).and_then(|mut members| {
                    io::Write::write_all(&mut members, std::process::id().to_string().as_bytes())
                })
            })
        };
        join().map_err(|cause| io::Error::other(format!("it can't join its VM's control group: {cause}")))
    }

    /// Fails unless the process ends up as QEMU's user, or as nobody for root's. Any other may be able to read the node's secret.
    pub fn drop_rights(&self) -> io::Result<()> {
        let is_own_user = geteuid().as_raw() == self.user && (self.user != 0 || is_root_in_name_only());
        if !is_own_user {
            let [user, group] = [self.user, self.group].map(|id| if id == 0 { NOBODY } else { id });
            let (user, group) = (Uid::from_raw(user), Gid::from_raw(group));
            let changed = set_thread_groups(&[])
                .and_then(|()| set_thread_res_gid(group, group, group))
                .and_then(|()| set_thread_res_uid(user, user, user));
            changed.map_err(|cause| {
                io::Error::other(format!(
                    "it can't give up the node's rights and become user {}: {cause}. Give the node --relay-service, or use NBD",
                    user.as_raw()
                ))
            })?;
        }
        let none = CapabilitySet::empty();
        set_capabilities(None, CapabilitySets { effective: none, permitted: none, inheritable: none })?;
        set_no_new_privs(true)?;
        // So that other processes of the same user can't read the guest's memory through it.
        Ok(set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
    }
}

/// Whether this is a user namespace whose only user, root, is an ordinary one outside it.
fn is_root_in_name_only() -> bool {
    let map = fs::read_to_string("/proc/self/uid_map").unwrap_or_default();
    matches!(Vec::from_iter(map.split_ascii_whitespace())[..], ["0", outside, "1"] if outside != "0")
}

/// The folders of the groups that are in one list and not the other. Each line is `ID:CONTROLLERS:PATH`.
fn groups_to_join(root: &Path, theirs: &str, own: &str) -> impl Iterator<Item = PathBuf> {
    let missing = theirs.lines().filter(|line| own.lines().all(|other| other != *line));
    missing.filter_map(move |line| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let hierarchy = match controllers {
            "" if root.join("cgroup.controllers").exists() => "",
            "" => "unified",
            _ => controllers.trim_start_matches("name="),
        };
        Some(root.join(hierarchy).join(path.trim_start_matches('/')))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn groups_are_found_in_either_kind_of_hierarchy() {
        let root = tempfile::tempdir().unwrap();
        let found = |theirs, own| -> Vec<_> {
            let groups = groups_to_join(root.path(), theirs, own);
            groups.map(|group| group.strip_prefix(root.path()).unwrap().display().to_string()).collect()
        };
        let theirs = "3:name=systemd:/vm\n2:cpu,cpuacct:/vm:1\n1:pids:/\n0::/vm\n";
        assert_eq!(found(theirs, "1:pids:/\n0::/node\n"), ["systemd/vm", "cpu,cpuacct/vm:1", "unified/vm"]);
        fs::write(root.path().join("cgroup.controllers"), "").unwrap();
        assert_eq!(found("0::/machine.slice/vm\n", "0::/node\n"), ["machine.slice/vm"]);
    }
}
