# Bug 501: a restored node gives a VM the disk that its socket's path once had, or turns a running VM away

Status: fixed.

## How it showed

A tester of the clients found it, with real QEMUs. A path passed from one disk to another, and the node was restored from an earlier backup. A new process at that path read the first disk, over a writable connection.
A drive that was full during the `attach` did the same. With only a `detach` and an `attach` since the backup, a running vhost-user guest was taken for a replaced one, and hung.

## Cause

At its start a node opened its sockets as the list in its folder said, over the newer notes beside them, and asked the disks' logs only afterwards.

## Fix

The list and the notes say only where to listen, and the list never overrides a note. Until the disk's log has confirmed what a path serves, the socket lets in only a process that has had that very export. Any other is set aside, and a path that stays the disk's is never closed under it.
The node asks the logs of the disks in the notes too, so that this needs no catalog.

## Cost

After a node's restart, a new client gets no greeting until its disk's log has answered. It could not have opened the disk sooner, but it now waits without the limit of 25 s. Beyond sixteen such clients, a socket hangs up on more.

## Tests

In `cluster/sockets.rs`, `a_stale_note_gives_no_new_client_the_disk_that_its_path_once_had` and `a_restored_node_does_not_take_a_running_vm_for_one_that_was_replaced` failed without the fix.
`a_restored_node_serves_a_path_only_the_disk_that_has_it_now` passed without it, since its client came before the list was read.
An attack on the first fix found that a waiting stranger held up the VM behind it, and that a VM which waited was hung up on when its note was stale too. On that build `a_stranger_that_waits_at_an_unconfirmed_socket_does_not_hold_up_its_vm` hung, and `a_vm_that_waits_at_a_restored_socket_is_served_once_the_log_has_answered` failed.
The simulator's stand-in for the sockets learnt the new step. It still refuses a second opening of a path, and now also checks which export is closed, and that every path is confirmed.

## Attack

A tester restored a node's folder on real processes, after a path had passed to another disk, with its notes kept, restored and gone. No client got the earlier disk. A returning client was greeted behind 40 strangers.
A real vhost-user guest carried on when only the folder was restored, and when its note was stale but named the same disk. Two things broke, since fixed as bugs [600](600-two-logs-name-one-path.md) and [601](601-restored-node-hangs-up-on-a-guest.md):

- **A path can serve another disk after a plain crash.** Two `attach` commands raced for one path. One exited 0 and the other 3, and both logs then named it. After the node was killed and started, a new process read the loser's disk there,
  and the winner's client was refused as replaced: at 8 paths of 8 in one run, and 4 of 8 in another. `Sockets::set` takes a path from an unconfirmed disk without asking that disk's log. By reading, the listed disk kept it before this fix. With the commands in turn, nothing went wrong.
- **A running guest hangs if its restored note names the path's earlier disk.** That disk's log answers first, and the socket is closed under the waiting QEMU 7.2, in three runs of three. `disk show` reported it, but QEMU crashed on the pause and resume that it advises.

The simulator's stand-in, which was only read, is as strict as before. It allows a second opening only of a path that was expected, and only once.
