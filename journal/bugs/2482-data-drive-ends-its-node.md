# Bug 2482: the drive of `--data` takes its node with it

Status: fixed.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S17 says that one drive costs only its own data, and the page on drives excepted this one.

## Cause

`--data` has the node's identity, its votes and its keeper's logs. A node that couldn't write those halted.

## Fix

It [goes on as a gateway](../log-device.md), and its other drives wait for a new device. It still can't start without one, which is [bug 3660](3660-no-start-without-the-log-device.md).

## Tests

`many_drives::a_node_outlives_the_drive_of_its_data_folder` was an expected failure, and passes unchanged. `log_devices::` in the simulator has the rest, and `drives::log_device::` has real devices.
