//! Telling that two folders can't go back in one snapshot.
//!
//! That takes two local drives of a real machine. Whatever can't be shown so is taken to be shared, which costs only an
//! operator's word.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

/// Why two folders may go back together.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Shared {
    #[error("this may be a virtual machine")]
    Machine,
    #[error("one of them is not known to be on local drives")]
    UnknownDrive,
    #[error("they share a drive")]
    Drive,
}

pub fn check_separate(one: &Path, other: &Path) -> Result<(), Shared> {
    let device = |path: &Path| {
        let device = path.metadata().map_err(|_| Shared::UnknownDrive)?.dev();
        Ok(format!("{}:{}", rustix::fs::major(device), rustix::fs::minor(device)))
    };
    check_devices(Path::new("/"), [&device(one)?, &device(other)?])
}

fn check_devices(root: &Path, devices: [&str; 2]) -> Result<(), Shared> {
    // Only x86 has this line, and only there does every hypervisor say that it is one.
    let cpus = fs::read_to_string(root.join("proc/cpuinfo")).unwrap_or_default();
    let flags = cpus.lines().find(|line| line.starts_with("flags"));
    if flags.is_none_or(|flags| flags.split_whitespace().any(|flag| flag == "hypervisor")) {
        return Err(Shared::Machine);
    }
    let [one, other] = devices.map(|device| drives_under(&root.join("sys/dev/block").join(device)));
    let (one, other) = one.zip(other).ok_or(Shared::UnknownDrive)?;
    one.is_disjoint(&other).then_some(()).ok_or(Shared::Drive)
}

/// The drives that a block device is made of, through partitions, RAID and the device mapper, if all are local.
fn drives_under(device: &Path) -> Option<BTreeSet<PathBuf>> {
    let device = device.canonicalize().ok()?;
    let whole = if device.join("partition").exists() { device.parent()? } else { &device };
    let mut drives = BTreeSet::new();
    for part in fs::read_dir(whole.join("slaves")).ok()? {
        drives.extend(drives_under(&part.ok()?.path())?);
    }
    if drives.is_empty() {
        drives.insert(local_drive(whole)?);
    }
    Some(drives)
}

/// The SATA port, SAS device or NVMe controller on PCI that has it. An array's volumes, which can be snapshotted
/// together, are under none of those.
fn local_drive(disk: &Path) -> Option<PathBuf> {
    let is_drive = |name: &str| {
        let is_numbered =
            |prefix| name.strip_prefix(prefix).is_some_and(|it: &str| it.parse::<u32>().is_ok());
        is_numbered("ata") || is_numbered("nvme") || name.starts_with("end_device-")
    };
    let drive =
        disk.ancestors().find(|it| it.file_name().and_then(|name| name.to_str()).is_some_and(is_drive))?;
    (!drive.iter().any(|name| name == "virtual")).then(|| drive.into())
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn only_local_drives_of_a_real_machine_are_separate() {
        let root = tempfile::tempdir().unwrap();
        let (root, sys) = (root.path(), root.path().join("sys"));
        let add = |number: &str, path: &str, parts: &[&str]| {
            let device = sys.join("devices").join(path);
            fs::create_dir_all(device.join("slaves")).unwrap();
            symlink(&device, sys.join("dev/block").join(number)).unwrap();
            for part in parts {
                symlink(sys.join("dev/block").join(part), device.join("slaves").join(part)).unwrap();
            }
            device
        };
        fs::create_dir_all(sys.join("dev/block")).unwrap();
        add("8:0", "pci0000:00/0000:00:17.0/ata1/host0/target0:0:0/0:0:0:0/block/sda", &[]);
        let partition =
            add("8:1", "pci0000:00/0000:00:17.0/ata1/host0/target0:0:0/0:0:0:0/block/sda/sda1", &[]);
        fs::write(partition.join("partition"), "1").unwrap();
        add("259:0", "pci0000:00/0000:01:00.0/nvme/nvme0/nvme0n1", &[]);
        add("259:1", "pci0000:00/0000:01:00.0/nvme/nvme0/nvme0n2", &[]);
        add("259:2", "virtual/nvme-fabrics/ctl/nvme1/nvme1n1", &[]);
        add("253:0", "virtual/block/dm-0", &["8:1"]);
        add("9:0", "virtual/block/md0", &["253:0", "259:1"]);
        add("7:0", "virtual/block/loop0", &[]);
        add("8:16", "platform/host2/session1/target2:0:0/2:0:0:1/block/sdb", &[]);

        assert_eq!(check_devices(root, ["8:1", "259:0"]), Err(Shared::Machine));
        fs::create_dir(root.join("proc")).unwrap();
        fs::write(root.join("proc/cpuinfo"), "processor\t: 0\nflags\t\t: fpu hypervisor sse\n").unwrap();
        assert_eq!(check_devices(root, ["8:1", "259:0"]), Err(Shared::Machine));
        fs::write(root.join("proc/cpuinfo"), "processor\t: 0\nflags\t\t: fpu sse\n").unwrap();
        for devices in [["8:1", "259:0"], ["253:0", "259:0"]] {
            assert_eq!(check_devices(root, devices), Ok(()), "{devices:?}");
        }
        for devices in
            [["8:0", "8:1"], ["8:0", "253:0"], ["259:0", "259:1"], ["9:0", "259:0"], ["9:0", "8:0"]]
        {
            assert_eq!(check_devices(root, devices), Err(Shared::Drive), "{devices:?}");
        }
        for unknown in ["259:2", "7:0", "8:16", "0:45"] {
            assert_eq!(check_devices(root, ["8:1", unknown]), Err(Shared::UnknownDrive), "{unknown}");
        }
    }
}
