# An attack on the clients' rules

A model that wrote none of this code read each rule for what it assumes, and then tried the cases where that fails, above all those that take only plain use.
The probes ran five real nodes of 3beaac37, with an NBD client of their own, QEMU 7.2 and a Linux guest. Each case ran once unless a count is given, which proves little about a race. The probes aren't in the repository; each finding has a test that is.

**Seven bugs were found, and all are fixed.** Six gave wrong data. None of the seven took a fault of a host or a network.

| Rule | It assumed | Where that failed |
|---|---|---|
| Migrations go one way | A guest that has arrived has written. | [1140](bugs/1140-idle-guest-migrates-back.md): an idle one went back with its parts reversed. |
| A token for each part | The note beside a socket outlasts the processes that it binds. | [1146](bugs/1146-socket-folder-made-again.md): a VM's folder was removed, and its QEMU got the next disk there. |
| Import | `qemu-img` knows an image's size. | [1141](bugs/1141-vhd-loses-its-end.md): VHDs lost their ends. |
| | An image that is cut short maps data beyond its end. | [1142](bugs/1142-qcow2-without-its-tables.md): not if the map is cut too. |
| | Every format has a signature in the table. | [1143](bugs/1143-archives-taken-for-disks.md) |
| | The file is at rest. | [1144](bugs/1144-import-of-a-changing-file.md) |
| Durations and limits | A burst comes with a cap. | [1145](bugs/1145-burst-without-a-cap.md) |

The model of reservations had missed 1140 because it shared the assumption: it worked out who was replaced from the order of the parts, and not from what the operator had asked for.

## What held

| Rule | Tried |
|---|---|
| Every answered write is saved | A misaligned write of 8 MiB and a trim, with no flush, and then every node killed and its run directory erased. |
| A flush has no round | A gateway was frozen and replaced, and the other four rebooted. Its first flush succeeded, as it may. Its write, its read and the next flush failed. |
| `disk url` | That gateway's URL was then refused. So were one after an `attach` and `detach` with no client, and an unused one after a rollback. One that nobody had replaced outlasted a reboot of the other four. |
| Tokens | `detach --force` of a misspelt node is refused. |
| The relay, with a saved guest | Served after a snapshot, a flatten, a resize, a power cut and an export. Refused on a clone, at a second restore, after the original had rebooted and written, and after it had been saved without its node and had written. |
| The relay, under a checking writer | Three DIMMs plugged in, 60 pauses, 10 resizes, a power cut of every node, and QEMU frozen for 35 s over its node's restart. Also 80 writes that a cap held for 39 s. |
| The relay's later stamps (c93725e1) | The saves again. No healthy guest was refused under six writers, through 9 kills, 3 power cuts and 9 restores, with rings of three sizes. Nor was one that booted on a used file of memory. |
| Import | vmdk of two kinds, vdi, vhdx and vhd, each cut at 14 places: refused, or right. An empty pipe is refused. |
| Export | A snapshot that was deleted under a paused pipe gave an error, and no zeros. The rest was only read. |
| Durations | Nodes started and stopped with waits and periods from 0 s to 500 billion years, or refused them. |
| The API | Fields that are repeated, misspelt, null, of the wrong type or nested, and repeated parameters: all refused. |

## Assumptions that stay

- **A raw image in a pipe has no end mark.** If its writer fails, import makes a smaller disk. Only the writer's exit status tells, and the manual now says so.
- **A frozen node is a running one.** Under `--outage fail`, a write that a node had when it was frozen for 35 s failed when it woke. The promise allows that, but the guide read as if it couldn't happen.
- **Only one QEMU runs the guest.** Over NBD, a source that is resumed and writes before its destination does isn't noticed. This was only read.
- **Only its VM uses an export.** A guest that booted on a relay isn't refused after a tool has written by that same export. This was only read.
- The API takes a JSON array for an object, by the order of its fields, and `"iops": 0` for no cap.

## Tokens and the libvirt hook

These came later, and had one short probe at about 31b570b5, which found two more bugs. A prefix was checked against a call's path, and [an edited ticket](bugs/1147-edited-ticket.md) got round it; that is fixed. And such a token [can't flatten](bugs/1148-flatten-with-a-prefix.md).
A `vm-host` token can also migrate any disk that it reaches to its own node and write there, which ends the running VM. The manual had said only that it can read.

A revocation held through a restart and a power cut, and no token or export was in a log or a viewer's answers. The hook was called directly, without libvirt. It refused a second start, on the same host and on another, and after an arrival that was announced and abandoned.

## A wrong guess

A file that is truncated under an import looked as if it would be read as holes. In the one try, the read failed first. The fix of 1144 covers the other order.
