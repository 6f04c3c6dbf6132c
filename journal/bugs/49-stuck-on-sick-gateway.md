# Bug 49: a VM can't be moved off a gateway that is sick in two ways, and health is `ok`

Status: fixed.

## How it showed

A VM's node had a stalled drive, and went out. Then it lost its large packets too. The VM couldn't write, and `attach --force` on a healthy node exited 3 for as long as that lasted. With the network's fault alone the move took 12 to 15 s.

## Cause

A node that wants a log asks its writer whether it reaches its keepers. The writer found out with small calls, which got through, and so it kept a log that it couldn't write. Only the epoch's mark for a sick network overrode that.
But a node has one mark, and nobody watches the network of one that is down.

## Fix

A writer that has records waiting to commit pads those calls to a full packet (`log/writer/checking.rs`). So it finds itself cut off in a second, with no mark. While it is carrying out a forced command it checks that by itself, and if so sends the command elsewhere. Keepers answer them from memory on the control lane, so full or slow drives
and queues of data don't cost a writer its log, as they would if the rule were that nothing has committed lately.

## Cost

`Confirm` has a field for the padding. A check of a busy writer sends up to 9,000 bytes more in each call.

## Tests

`a_vm_is_moved_off_a_node_that_sends_no_data_even_if_its_drive_has_stalled_too`, in the simulator, allows five seconds with both faults, and fails without the fix. In the original case the first `attach --force` now works.
It allows five with the network's fault alone too.

## Attack

The test had allowed 20 s with the network's fault alone. A review put that back to five, and 10 seeds of 15 took 12 to 22 s. The old writer was one of the log's keepers, and listed a record that it alone had and couldn't send.
A fence already heard a keeper half a second late if it was marked sick. Now it does so for a writer that has just said that it is cut off (`log/poll.rs`), and all 15 take 2.5 s. A takeover that needs that keeper takes the half second longer.
`a_bare_name_is_taken_from_a_node_that_sends_no_data_even_if_its_drive_has_stalled_too` holds a bare name to the same five seconds.
