# Bug 3800: a new address restarts a node that can't start again

Status: fixed.

## How it showed

In [an outside test](../pairs-of-faults.md), the device under `--data` was killed, and the host was given another address 10 s later. The node closed its guests' connections within 4 s, and then failed at every start until the device was replaced. A gateway-only node did the same. With a device that hung, guests waited until it answered, 36 s later. That breaks S17.

With a fixed `--advertise` the node doesn't restart, and its guest went on after 2.5 s.

## Cause

`until_moved` in `node/address.rs` doesn't ask whether [a start can succeed](3660-no-start-without-the-log-device.md).

## Fix

It writes a page to the data folder and reads it back before it restarts the node. If that fails it tries again each second, and if it hangs it waits. The node stays listed at its old address meanwhile, and serves its guests. The others can't call it there, so `status` lacks its report, and `detach --if-down` would take it for stopped, as it would any node that is cut off. A test was chosen over the node's own verdict on its drive, which an idle node takes up to 24 s to reach.

## Tests

`addresses::a_new_address_restarts_no_node_while_its_data_folder_fails`, with real processes. It makes only the test write fail, since a failing device takes root.
