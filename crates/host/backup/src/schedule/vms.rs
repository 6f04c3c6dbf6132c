//! Which disks are one VM's. The runs, the runners' shares and the expiry all go by this.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use kelpie_node_api::{DiskDetails, DiskSummary, GROUP_SIZE_MAX, VM_LABEL, device_owner};

/// The driver for Cinder maps every volume for this one owner, and says in a label which server has it.
const CINDER_OWNER: &str = "cinder";
const CINDER_SERVER_LABEL: &str = "cinder/server";

/// The disks that are taken together.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Vm {
    /// By id.
    pub disks: Vec<Member>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Member {
    pub name: String,
    pub id: u64,
    pub owner: Option<Owner>,
}

/// Who has a disk.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Owner {
    Vm(String),
    /// Release 0.4.0's driver for Cinder doesn't say which. Taking strangers together does less harm than taking a
    /// server's volumes apart.
    SomeServerAt(String),
}

impl fmt::Display for Vm {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.write_str(&Vec::from_iter(self.disks.iter().map(|it| &*it.name)).join(", "))
    }
}

impl Owner {
    /// `None` unless the disk's reservation names somebody.
    pub fn of(disk: &DiskDetails) -> Option<Self> {
        let reservation = disk.reservation.as_ref()?;
        let owner = reservation.owner.as_ref().filter(|&owner| *owner != device_owner(None))?;
        if *owner != device_owner(Some(CINDER_OWNER)) {
            return Some(Self::Vm(owner.clone()));
        }
        Some(match disk.labels.get(CINDER_SERVER_LABEL) {
            Some(server) => Self::Vm(format!("{owner}:{server}")),
            None => Self::SomeServerAt(reservation.nodes.first()?.node.clone()),
        })
    }

    /// The same for a VM's sockets and its devices.
    fn vm(&self) -> Option<&str> {
        let Self::Vm(owner) = self else { return None };
        Some(owner.strip_prefix(&device_owner(Some(""))).unwrap_or(owner))
    }

    fn key(&self) -> String {
        match self {
            Self::Vm(owner) => format!("the owner {owner}"),
            Self::SomeServerAt(node) => format!("the owner {} at {node}", device_owner(Some(CINDER_OWNER))),
        }
    }
}

/// Each VM, by a key that stays while its disks do. It also gives the keys of those that are too large to be taken together.
pub fn group(disks: &[(&DiskSummary, Option<&Owner>)]) -> (BTreeMap<String, Vm>, Vec<String>) {
    let mut vms = by_label_or_owner(disks);
    join_by_owners(&mut vms);
    take_apart_if_too_large(vms)
}

/// For each disk, what says whose share it is in. It is its VM's key as release 0.4.0 had it, or runners of two releases
/// would each leave some disks to the other. A runner takes every VM of which it has a disk.
pub fn share_keys(disks: &[(&DiskSummary, Option<&Owner>)]) -> BTreeMap<u64, String> {
    let of_cinder = device_owner(Some(CINDER_OWNER));
    let (servers, cinder) = (format!("{of_cinder}:"), Owner::Vm(of_cinder));
    let is_server = |owner: &Owner| match owner {
        Owner::Vm(owner) => owner.starts_with(&servers),
        Owner::SomeServerAt(_) => true,
    };
    let disks =
        disks.iter().map(|&(disk, owner)| (disk, owner.map(|it| if is_server(it) { &cinder } else { it })));
    let (vms, _) = take_apart_if_too_large(by_label_or_owner(&Vec::from_iter(disks)));
    vms.into_iter().flat_map(|(key, vm)| vm.disks.into_iter().map(move |it| (it.id, key.clone()))).collect()
}

fn by_label_or_owner(disks: &[(&DiskSummary, Option<&Owner>)]) -> BTreeMap<String, Vm> {
    let label = |disk: &DiskSummary| disk.labels.get(VM_LABEL).filter(|it| !it.is_empty()).cloned();
    let labels_of_owners: BTreeMap<_, _> =
        disks.iter().filter_map(|&(disk, owner)| owner.zip(label(disk))).collect();
    let mut vms = BTreeMap::<String, Vm>::new();
    for &(disk, owner) in disks {
        let key = match (label(disk).or_else(|| labels_of_owners.get(owner?).cloned()), owner) {
            (Some(label), _) => format!("the label {VM_LABEL}={label}"),
            (None, Some(owner)) => owner.key(),
            (None, None) => disk.id.to_string(),
        };
        let member = Member { name: disk.name.clone(), id: disk.id, owner: owner.cloned() };
        vms.entry(key).or_default().disks.push(member);
    }
    vms
}

fn take_apart_if_too_large(mut vms: BTreeMap<String, Vm>) -> (BTreeMap<String, Vm>, Vec<String>) {
    let (too_large, members): (Vec<_>, Vec<_>) =
        vms.extract_if(.., |_, vm| vm.disks.len() > GROUP_SIZE_MAX).unzip();
    vms.extend(
        members.into_iter().flat_map(|vm| vm.disks).map(|it| (it.id.to_string(), Vm { disks: vec![it] })),
    );
    (vms, too_large)
}

/// Makes one VM of those that have an owner in common, unless that would be too large, and so be taken apart altogether.
fn join_by_owners(vms: &mut BTreeMap<String, Vm>) {
    let (mut keys, mut disks_of_owners) = (BTreeMap::new(), BTreeMap::<String, Vec<u64>>::new());
    for (key, disk) in vms.iter().flat_map(|(key, vm)| vm.disks.iter().map(move |it| (key, it))) {
        keys.insert(disk.id, key.clone());
        if let Some(owner) = disk.owner.as_ref().and_then(Owner::vm) {
            disks_of_owners.entry(owner.into()).or_default().push(disk.id);
        }
    }
    for disks in disks_of_owners.values() {
        let parts = BTreeSet::from_iter(disks.iter().map(|id| keys[id].clone()));
        if parts.len() == 1 || parts.iter().map(|key| vms[key].disks.len()).sum::<usize>() > GROUP_SIZE_MAX {
            continue;
        }
        let mut disks =
            Vec::from_iter(parts.iter().filter_map(|key| vms.remove(key)).flat_map(|vm| vm.disks));
        disks.sort_by_key(|it| it.id);
        // So the sockets' owner, and not the devices'.
        let key = parts.into_iter().min_by_key(String::len).expect("there are several");
        keys.extend(disks.iter().map(|it| (it.id, key.clone())));
        vms.insert(key, Vm { disks });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each is a disk's name, its owner, its node, and its labels. Gives the names of each VM's.
    fn vms(disks: &[(&str, &str, &str, &str)]) -> Vec<String> {
        let make = |(id, &(name, owner, node, labels)): (usize, &(&str, &str, &str, &str))| {
            let labels = BTreeMap::from_iter(labels.split(',').filter_map(|it| it.split_once('=')));
            let nodes = [serde_json::json!({"node": node, "is_ended": false})];
            let fields = serde_json::json!({
                "name": name, "id": id, "size": 0, "allocated": 0, "shared": 0, "snapshots": 0, "labels": labels,
                "limits": {"burst_seconds": 0}, "outage": "fail", "created": 0, "reserved_at": [node], "unconfirmed": false,
                "reservation": {"owner": Some(owner).filter(|it| !it.is_empty()), "outage": "fail", "nodes": nodes},
            });
            let owner = Owner::of(&serde_json::from_value(fields.clone()).unwrap());
            (serde_json::from_value(fields).unwrap(), owner)
        };
        let disks: Vec<(DiskSummary, _)> = disks.iter().enumerate().map(make).collect();
        let (vms, _) = group(&Vec::from_iter(disks.iter().map(|(disk, owner)| (disk, owner.as_ref()))));
        BTreeSet::from_iter(vms.values().map(Vm::to_string)).into_iter().collect()
    }

    /// Bug 4368.
    #[test]
    fn cinders_volumes_go_by_their_server_or_else_by_their_host() {
        let volume = |name, node, labels| (name, "device:cinder", node, labels);
        let found = vms(&[
            volume("a1", "n0", "cinder/server=a"),
            volume("a2", "n0", "cinder/server=a"),
            volume("b", "n0", "cinder/server=b"),
            volume("old1", "n0", ""),
            volume("old2", "n0", ""),
            volume("old3", "n1", ""),
            volume("x", "n2", "vm=x"),
            volume("y", "n2", "vm=y"),
            ("detached", "", "n0", "cinder/server=a"),
        ]);
        assert_eq!(found, ["a1, a2", "b", "detached", "old1, old2", "old3", "x", "y"]);
    }

    /// Bug 4369.
    #[test]
    fn a_label_or_an_owner_in_common_is_enough() {
        let found = vms(&[
            ("tpm", "device:proxmox-100", "n0", ""),
            ("root", "proxmox-100", "n0", ""),
            ("a", "one", "n0", "vm=a"),
            ("b", "one", "n0", "vm=b"),
            ("c", "two", "n0", "vm=b"),
            ("d", "device:two", "n0", "vm=d"),
            ("mapped1", "device", "n0", ""),
            ("mapped2", "device", "n0", ""),
        ]);
        assert_eq!(found, ["a, b, c, d", "mapped1", "mapped2", "tpm, root"]);
    }

    #[test]
    fn a_disk_is_in_the_share_that_release_0_4_0_gave_it() {
        let vm = |owner: &str| Owner::Vm(owner.into());
        let owners = [
            vm("proxmox-1"),
            vm("device:proxmox-1"),
            vm("device:cinder:a"),
            Owner::SomeServerAt("n0".into()),
        ];
        let disks = [0, 1, 2, 3].map(|id| DiskSummary { id, ..DiskSummary::default() });
        let keys = share_keys(&Vec::from_iter(disks.iter().zip(owners.iter().map(Some))));
        let expected = ["proxmox-1", "device:proxmox-1", "device:cinder", "device:cinder"];
        assert_eq!(Vec::from_iter(keys.into_values()), expected.map(|it| format!("the owner {it}")));
    }

    #[test]
    fn an_owner_of_too_many_disks_takes_no_labelled_vm_apart() {
        let labels = Vec::from_iter((0..GROUP_SIZE_MAX).map(|nth| format!("vm={nth}")));
        let disks = Vec::from_iter(labels.iter().flat_map(|it| [(&**it, "panel", "n0", &**it); 2]));
        assert_eq!(vms(&disks).len(), GROUP_SIZE_MAX);
        assert!(vms(&disks).iter().all(|it| it.contains(", ")));
    }

    // Known issue: bug 4372.
    #[test]
    #[should_panic(expected = "strangers are taken together")]
    fn two_customers_who_choose_one_label_are_two_vms() {
        let found = vms(&[("acme.root", "", "n0", "vm=web"), ("zeta.root", "", "n1", "vm=web")]);
        assert_eq!(found.len(), 2, "strangers are taken together");
    }
}
