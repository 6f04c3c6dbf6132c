# A new operator's walk through the manual

A model that had not seen Kelpie followed the README and `docs/` of 0.4.0, at 7e580454, and wrote this page. It read the packaging and `scripts/under-systemd` to build its hosts, and the Rust source only to explain what it had found.

No check found a lost write or a wrong block. There were two bugs, [4100](bugs/4100-new-secret-is-not-synced.md) and [4101](bugs/4101-watch-names-the-wrong-step.md), and three recipes that failed as printed.

## The hosts

Six hosts shared two cores of a busy machine, at the lowest priority. They ran a **debug build**, packaged by `packaging/build-deb BINARY`, so no time here is a benchmark.

- Each had its own network, mount, UTS, IPC, PID and control-group namespaces, an overlay of the root, and a new boot id at each boot. **systemd 252 ran in each**, with the package's units, and so did sshd.
- Each had three ext4 file systems on loop devices: the system's, the data directory (1 GiB) and one `drive` (1 GiB).
- A drive failed by `EXT4_IOC_SHUTDOWN`, without a flush of the journal. A power cut froze the hosts, did that to all three file systems, and killed every process. So the page cache was lost, but no device's cache was.
- The guests were NBD clients on the sockets of `disk attach`, one for each of three disks, with one request at a time. Each made about 40 a second within 32 MiB: 70% writes, of 4 to 256 KiB.
- Each write was recorded outside the hosts, before it was sent and once it was acknowledged. A check read every block, which had to be the last acknowledged write or one that was unanswered. About 39,800 writes were acknowledged.

## What was run

The guests ran during each fault in the table, but joined the drive that was left alone a minute late. The disks were checked after each.

| Step | What happened |
|---|---|
| The quick start, with `kelpie up` in place of the script | As printed. The disks were still there after `down` and `up`. |
| Installing, twice | As printed. `status` warned of the anchors, since the hosts looked like VMs, and setting `anchor` ended that. |
| A failed drive, replaced | `ok` 7 s after `drive add`. The longest request took 0.18 s. |
| A failed drive, left alone | The node was `out` after 5 minutes, and health was `ok` 4 s later. |
| A failed log device, replaced | The node's guests went on, with no request over 0.14 s. They were stopped for the swap. |
| A dead host with a VM | The disk was taken with `--force`, the node was removed, and a new host joined with its name and address. The other guests' longest request took 0.07 s. |
| A power cut, with all returning | `ok` with no command, within 12 s of the first boot. |
| The same, with `anchor` unset | `Next` named `confirm-voter`, which was enough. |
| A power cut, with a voter staying away | `Next` named `resume`, which took 4 s. The host rejoined later. |
| The same, with the host that doesn't vote | Bug 4101. `resume` worked. |
| A change of the secret, and then a power cut, three times | Bug 4100. |
| A snapshot, and a full and an incremental backup to a directory, under load | The snapshot and both restored disks each equalled the record at one instant, within the time that its command ran. |
| A schedule with encrypted backups, under the packaged runner | It worked after the corrections below. |
| A reboot in maintenance, and a drain and removal | As printed. |
| Uninstalling all six, installing again, and restoring the backups | No file or user was left. The three disks and an encrypted backup matched the record. |

## Where the manual went wrong

All of these are corrected.

| Page | What happened |
|---|---|
| operating | **The commands for changing the secret synced nothing,** and a power cut lost every copy. No page said what to do about a lost secret. `HOSTS` was never set. |
| installing | Nor was the first secret synced. A host that lost power half a minute after joining had an empty one. |
| schedules | **The runner's recipe failed.** Its key was never made, and `store1:341` refuses connections with the package's `api`. A `file://` store also needs a directory that the runner's user may write. |
| guests | **`attach --force` on another host failed,** with "No such file or directory", since the VM's directory wasn't there. |
| operating, drives | They said that a failed drive's data is rebuilt at once. With one `drive`, as in the manual's example, the node goes down and the repair waits 5 minutes. The drive then shows as `missing`, not `failed`. |
| operating | `member remove` of a dead host was refused until its VM's disk had been moved. The page didn't give that order, or say whether the name and address can be used again. |
| operating | The steps for a dead log device began with a check for `ok`, which `status` doesn't say then, and gave no commands for the swap. |
| operating | The weekly `backup verify` fails without the runner's key, and no command labelled the disks. |
| recovering | It didn't say that `Next` wins over the other commands in `status`, or that `check` fails while a host is away. |
| installing | The sentence on when to set `anchor` could be read both ways. A host with two drives shows `DRIVES 1`. Uninstalling had no command for `fstab`. |
| terms | "Export name", "part" and "stamp" weren't in the glossary. |

## Left as they are

- No page gives a size for the log device. One node's data directory held 5 MB, under this small load.
- `apt purge` leaves `kelpie-autostart.service` listed as active, and doesn't reload systemd. No process is left.
- On a packaged host that has no secret yet, `kelpie status` suggests `kelpie up`.
- `events` says that a drive "had stalled" when it had failed.
- `status` offers `drive remove` as a way to "do without" a node's only drive. That ends the warning, and the node stays down.
- `drive add` says to put the drive in the settings even if it is there.

## Faults of the rig

- The first replaced drive was refused with its predecessor's I/O error. The hosts' mounts were private, so the unit's mount namespace never saw the new one. systemd makes them shared on a real host, and with that the steps worked on another drive.
- In the first power cut, the newest host also lost the end of its binary, since the machine's dpkg has `force-unsafe-io`. So that cut and the next became ones with hosts missing. All data was there once the host was mended, and both cases were then run as planned.

## Not run

- The README's build, `scripts/demo-vm`, the tests, and a release build.
- A real VM, vhost-user, mapped devices, S3, XFS, racks, an upgrade, and `accept-loss`.
- A node with two or more `drive`s, and a drive that hangs.
- udev and systemd's handling of `fstab`. The rig ran `mount -a` before systemd, so `nofail` and `x-systemd.before` did nothing. With no udev there was no group `kvm`, so `adduser vm-web1 kvm` failed.
- The guests also checked their reads while they ran, but their reports weren't read for the runs that a power cut ended.

## From a fresh clone

At `c189f297`, on 8 busy cores, the README's quick start worked as printed, but for `scripts/demo-vm`, which wasn't run. So did `packaging/build-deb`, and `cargo install --locked --git`, which shared the quick start's build directory. That package wasn't installed.
