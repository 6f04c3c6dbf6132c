# Pairs of faults, from outside

A model that didn't write the code tested how running guests ride out two faults at once. Its checks are model-written. It found no lost or wrong data, and six bugs, all around dead log devices and gateway-only nodes.

## What was run

Six storage nodes and a gateway-only one ran as real processes, each with its own network stack, and were restarted if they exited. Some had `--data` on ext4 or XFS over a device that could be killed or hung. Everything else was on tmpfs, but for those nodes' anchors.

Up to three NBD guests kept 12 to 32 requests under way: overlapping writes at any sector, runs that begin at sector 63 and rewrite their last page, writes of up to 512 KiB, trims and reads. Each sector named its write. The checker compared every read, every snapshot and the whole disk at the end with the writes that each sector could have. It also looked for torn blocks, for snapshots that weren't of one instant, and for a write that succeeded on a replaced connection. With a wrong write planted, it named stale sectors and a torn block. `kelpie bench` drove vhost-user disks off the grid beside them, with its own check.

| | Count |
|---|--:|
| Runs that reached the final comparison | 50 |
| Writes, and reads | 569,016 and 157,247 |
| Snapshots compared | 227 |
| Old connections tried after a takeover | 70 |
| Pairs of faults drawn at random, in five of those runs | 61 |
| Wrong answers, and panics | 0 |

The faults were kills, reboots, emptied hosts, pauses, one-way links, links that drop large packets, a relay's restart, outages of the switch of up to 27 s, new addresses, and log devices that die or hang, singly and all together. Scripted pairs found every bug, and the random ones none.

Most runs were of bd0ae2c0. About ten were of a build from shortly before it. Nine were of 29f65cea with a trial change that logs a journal's commits in place of staging them.

## Verdicts

| Promises | Verdict |
|---|---|
| D1, D2, D4 to D7, D9 to D16, D23, S4 | Held. For D2 that is with at most two folders lost |
| D3 | In part: a power cut here was a kill with the run folder erased, and dropped no unsynced write |
| S17, for the log device | Broken by [3800](bugs/3800-a-new-address-restarts-a-node-that-cannot-start.md) and [3803](bugs/3803-a-rolling-restart-stops-a-gateway-for-good.md). Otherwise its guests waited at most 0.6 s, on ext4 and XFS, and the runbook's replacement worked |
| A running VM isn't taken from such a node | Broken by [3801](bugs/3801-one-broken-link-passes-the-guard-of-a-log-device.md). The status also [stops warning](bugs/3805-the-warning-ends-once-the-node-is-out.md) of it |
| S13 | Broken by [3802](bugs/3802-no-next-step-beside-a-dead-log-device.md) |
| S3, O7 | Broken by [3804](bugs/3804-a-gateway-only-node-is-never-marked-sick.md). Of 20 takeovers from a host that received no large packets, three took 6 to 9 s and three failed, all from a gateway-only node. One of those still failed after 128 s |
| S5, S6, S16, O12, O14 | Held, apart from those bugs. Guests went on within a second of the end of an outage of the switch, or of a stall of all log devices |
| S12 | Held. `check` passed after every run within two losses that got that far |

A takeover from a paused gateway took 6.2 and 6.3 s in two runs in which the new gateway also couldn't hear two other hosts. That wasn't filed, since it may have had to wait for a keeper.

With three log devices dead at once, disks stopped, and the status named `accept-loss` once they were replaced. That is beyond two losses, and wasn't followed further.

## After the fixes

The verdicts above are from before the fixes. Eight scripts, which show all six bugs, were run once each on a debug build with the fixes, before those were committed. None showed its bug, and no answer was wrong. Guests went on within 3 s of a new address, and the takeover that had failed took 3.8 s. The random pairs weren't repeated.

## Not checked

- Block devices, real guests, migrations, groups of snapshots, a mix of releases, and systemd.
- Drives of objects that die or hang. So hedged reads were only tried against paused and cut-off hosts.
- Waits of milliseconds. The machine was crowded, with a load of 40 to 230 on 32 cores. In three runs at the upper end, health took up to 52 s to return to `ok` after a pair, and that wasn't repeated beside a control.

## Wrong guesses

- By reading, a failed XFS seemed likely to fail the check of the folder's names, and so halt the node. It doesn't.
- A guest couldn't reconnect after its disk was taken back to its first node. That was the guard against a VM whose export has been ended, and the client now names the new export.
- The late takeover of bug 3804 first seemed to need a paused keeper too. It doesn't.
