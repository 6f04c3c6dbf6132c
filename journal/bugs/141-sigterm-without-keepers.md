# Bug 141: a SIGTERM loses a reserved `writeback` disk's answered writes if its keepers are gone

Status: fixed.

## How it showed

In comparing the promises: a SIGTERM is to save every answered write first, but `docs/promises.md` said so only "while the disk's keepers are up". In the simulator, the keepers confirm a write and are killed before they get it.
The gateway was then stopped, and reported the failure. When all were back, the write was gone.

## Cause

A cached write is answered once its keepers have confirmed the gateway, and may then be in the gateway's memory alone. `Disk::shut_down` tried for 10 s to save it, and then let a timer give it up.

## Fix

The node waits for as long as it takes, names each such disk in its log every 10 s, and goes on as a keeper and holder meanwhile. It asks systemd to put off the kill that `TimeoutStopSec` would bring.
Only an operator ends the wait: by SIGKILL, by `--force`, or by removing or replacing the node. A node that was removed tries for 10 s more. One that leaves writes unsaved exits 1, and says so.

Putting the writes on the gateway's own drive would let it stop at once. That needs a new record and a new rule for takeovers, and would leave them with one copy.

## Cost

A node with such writes doesn't stop while their keepers are away, and holds up its host's shutdown until systemd forces that. `kelpie down` kills it after 45 s, and says what may be lost, as it did before.

## Tests

`a_sigterm_saves_cached_writes_while_the_keepers_are_gone`, in the simulator, is the original case, except that the keepers now come back five minutes after the signal, and not after the exit. On real processes,
`sigterm_waits_for_keepers_that_are_gone_and_has_systemd_wait_too` has a stand-in for systemd; no real one was tried. Both fail without the fix. `a_node_that_waits_to_save_cached_writes_stops_once_it_is_detached_by_force` and `..._once_another_has_its_name` check the ways out.

## Attack

A review added `a_sigterm_waits_for_room_for_cached_writes`, which needed no fix. By reading, the front ends take about 40 s at most to let go, so the request for more time comes before `TimeoutStopSec` ends.
The simulator's changed test is as strict: its assertions are the same, and no node that exits first could pass them. Two timers still give writes up, both after an operator's command: `kelpie down`'s 45 s, and a removed node's 10 s, even if it was removed while it answered.
