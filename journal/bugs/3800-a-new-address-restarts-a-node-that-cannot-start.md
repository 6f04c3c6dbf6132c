# Bug 3800: a new address restarts a node that can't start again

Status: open.

Harm: stop.

Known issue: If a host's address changes while its log device is dead or hung, its node restarts itself and can't start, so its VMs wait for a working device. Set `advertise` to prevent that. No data is lost. No test repeats it.

## How it showed

In [an outside test](../pairs-of-faults.md), the device under `--data` was killed, and the host was given another address 10 s later. The node closed its guests' connections within 4 s, and then failed at every start until the device was replaced. A gateway-only node did the same. With a device that hung, guests waited until it answered, 36 s later. That breaks S17.

With a fixed `--advertise` the node doesn't restart, and its guest went on after 2.5 s.

## Cause

`until_moved` in `node/address.rs` doesn't ask whether [a start can succeed](3660-no-start-without-the-log-device.md).
