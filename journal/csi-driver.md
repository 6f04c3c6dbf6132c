# The CSI driver

## The problem

Kubernetes could not use Kelpie. A trial driver of 85 lines passed csi-sanity, but took a name for an identity, and needed a call for each disk to find a snapshot. It now has [a device](block-devices.md) and [calls of its own](drivers-api.md).

## Choices

None of the others here was built.

| Question | Chosen | Instead of |
|---|---|---|
| Bindings | 40 messages written from the specification, with only the fields in use, and one `match` on the path over tonic's unary server. csi-sanity checks them against the real ones | Generated code, which needs `protoc` and a copy of the specification. No published crate was tried |
| A volume's id | `NAME:ID`. A command is sent only with a ticket for that id, and a renamed disk is found by its label | The name, which a rename or a later disk makes wrong. Or the id alone, which takes a listing for every call |
| Who maps | The controller reserves, so a second host is refused at once. The host maps, as the same owner | The controller, but after a reboot a kubelet stages again with no new publication. And one token would need both roles |
| Unstaging | It unmaps, which also ends the part. Staging again reserves again, unless another host has the disk | Keeping the part, which takes a kind of `unmap` that leaves it |
| File systems | ext4 | XFS too. Its `mkfs` wipes the device's end, where the mark below is, and its clones need `nouuid` |
| A read-only mount | `open_tree`, `mount_setattr` and `move_mount`, so that it is never writable | A bind and a remount, of which only the first would reach the host's namespace |

## When to format

Drivers commonly format when `blkid` finds nothing, which is also its answer for a damaged superblock. Here the cluster must say that the disk has no data.

`allocated` looked like that answer, and wasn't: it is as of the last checkpoint, and a describe goes on without one after a moment. So `DiskDetails` now says whether it is current, and the driver waits if it isn't.

A formatting that is cut short then leaves data, and would never be repeated. So a mark goes into the last block first, the file system is made one block short, and the mark is erased before the first mount. A label couldn't do that, since a mapper sets none.
If the volume grows between such a cut and its repeat, the mark isn't found. The mount may then fail, and the empty volume must be made anew.
That mark was [bug 4360](bugs/4360-csi-formats-for-a-files-contents.md), and 0.4.1 has a note on the host instead.

## A dead host

The driver can't see why Kubernetes unpublishes, short of a client for its API. The newest specification adds a reason, and the driver forces nothing for a timeout; the attacher doesn't send that yet. So a part is ended by force only if Kelpie has marked the node down too, which fences it.
"Only once the host is out of service" therefore rests on a flag of the controller manager's. Data is safe either way.

## Results

csi-sanity at 8212101b, for specification 1.14, ran in the tests' guest on Linux 6.1, against three nodes, with both halves as separate processes on their own tokens.

| `-csi.testvolumeaccesstype` | Passed | Failed | Skipped | Pending in the suite |
|---|--:|--:|--:|--:|
| `mount` | 75 | 0 | 32 | 1 |
| `block` | 75 | 0 | 32 | 1 |

Each ran once, and left no disk or device. 31 skips are for what isn't claimed: modifying volumes (8), group snapshots (6), health (6), a node's facts from the controller (5), `GetSnapshot` (3), read-only publication, snapshots' topology, and the single-writer modes. One is the limit on a host's volumes, which is claimed, and would take 1,025 devices.

Kubernetes 1.34.3's API server accepted the manifests and the manual's claim, with strict validation. Their roles were compared by eye with the four sidecars' own.

**Never run:** the sidecars, a kubelet, a pod, and the Containerfile. The machine had no room to build the sidecars, and no container engine.
