# Bug 53: a node that keeps failing to start hangs its running vhost-user guests for ever

Status: fixed.

## How it showed

An upgraded node refused its folder's format, and was restarted every second. When the old package was back, the guests' disks never answered.

## Cause

The node listened on its VMs' sockets before it opened its folder. QEMU 7.2 never reconnects if its back end exits during the handshake.

## Fix

The node listens on those sockets, serves the vhost folder and tells systemd only once `Node::open` has succeeded, and still before it joins (`kelpie/node/mod.rs`).
A node that dies later, in the few milliseconds of a handshake, can still hang a QEMU. That is [bug 54](54-restart-during-a-reboot.md)'s fault in QEMU.

## Cost

systemd starts the host's VMs only once the node has read its folders, so the unit now allows ten minutes for that.

## Tests

`a_node_listens_for_its_vms_only_once_it_has_opened_its_folder` fails without the fix. In the original case, both guests carry on after 240 s of failed starts.

## Attack

A review read the order of a node's start. A node that fails later, while it joins, has still listened by then, which leaves bug 54's few milliseconds at each try. Nothing was run.
