//! What must hold on a host that has devices: it never acts on their contents, and can always write them back.

use std::process::Command;
use std::{fs, io};

use rustix::process::configure_io_flusher_behavior;
use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

use crate::{Error, Result, if_present};

/// It matches [`crate::kernel::NUMBERS`]. LVM's patterns can't count.
const LVM_RULE: &str = r#""r|^/dev/nbd[0-9][0-9][0-9][0-9][0-9][0-9]|""#;

/// Tells the kernel that this thread, and each that it starts, is on a device's way to storage.
///
/// Otherwise a host that is short of memory can deadlock: the process is made to wait, in an allocation or a write,
/// until some of the page cache has been written back, which takes that very process.
pub fn become_io_flusher() -> Result {
    configure_io_flusher_behavior(true).map_err(|cause| {
        Error::Refused(format!(
            "writing back a device could deadlock, since this process can't become an I/O flusher ({cause}); start \
             it with CAP_SYS_RESOURCE, as the package's units do"
        ))
    })
}

/// For this thread, and each that it starts.
pub fn drop_right_to_become_io_flusher() -> io::Result<()> {
    let mut held = capabilities(None)?;
    for set in [&mut held.effective, &mut held.permitted, &mut held.inheritable] {
        set.remove(CapabilitySet::SYS_RESOURCE);
    }
    Ok(set_capabilities(None, held)?)
}

/// A customer can put anything on a disk, such as a volume group with the name of the host's own.
pub fn check_ignores_contents() -> Result {
    if fs::read_to_string("/sys/module/nbd/parameters/max_part")?.trim() != "0" {
        return Err(Error::Refused(
            "the host's kernel would read the disk's partition table; stop kelpie-devices and whatever else uses NBD, \
             run `modprobe -r nbd`, and start it again"
                .into(),
        ));
    }
    let asked = Command::new("lvmconfig").args(["--typeconfig", "full", "devices/global_filter"]).output();
    match if_present(asked)? {
        Some(said) if !rejects_devices(&String::from_utf8_lossy(&said.stdout)) => {
            Err(Error::Refused(format!(
                "the host's LVM would scan the disk; put {LVM_RULE} first in global_filter, in /etc/lvm/lvm.conf, and \
             take out any pattern that accepts everything"
            )))
        }
        _ => Ok(()),
    }
}

/// LVM takes a device if any of its names is accepted, and each has several.
fn rejects_devices(filter: &str) -> bool {
    let accepts_all = |rule: &str| {
        let pattern = rule.strip_prefix('a').and_then(|rest| rest.get(1..rest.len().checked_sub(1)?));
        pattern.is_some_and(|it| ["", "/dev", "/dev/"].contains(&it.trim_matches(['^', '.', '*', '$'])))
    };
    let first = filter.find('"').map(|start| &filter[start..]);
    first.is_some_and(|rules| rules.starts_with(LVM_RULE))
        && !filter.split('"').skip(1).step_by(2).any(accepts_all)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_filter_that_rejects_every_name_of_a_device_will_do() {
        let filter = |rules: &str| format!("global_filter=[{}]\n", rules.replace("OURS", LVM_RULE));
        for good in ["OURS", r#"OURS,"r|/dev/zd.*|""#, r#"OURS,"a|^/dev/sda|","r|.*|""#] {
            assert!(rejects_devices(&filter(good)), "{good}");
        }
        for bad in [
            "",
            r#""a|.*|""#,
            r#""a|nbd|",OURS"#,
            r#"OURS,"a|.*|""#,
            r#"OURS,"a/.*/""#,
            r#"OURS,"a|^/dev/.*|""#,
        ] {
            assert!(!rejects_devices(&filter(bad)), "{bad}");
        }
    }

    #[test]
    fn the_unit_lets_the_service_open_devices_whose_module_it_loads_itself() {
        let unit = include_str!("../../../../packaging/kelpie-devices.service");
        assert!(!unit.lines().any(|line| line.starts_with("Device") || line.starts_with("PrivateDevices")));
    }

    #[test]
    fn the_manual_gives_the_rule_that_is_asked_for() {
        assert!(include_str!("../../../../docs/devices.md").contains(LVM_RULE));
    }
}
