# Bug 141: a SIGTERM loses a reserved `writeback` disk's answered writes if its keepers are gone

Status: open.

Known issue: a node that gets SIGTERM while a reserved `writeback` disk's keepers are gone loses the unflushed writes that it has answered but not yet saved. It exits 1 and says so.

## How it showed

In comparing the promises: a SIGTERM is to save every answered write, but `docs/promises.md` says so only "while the disk's keepers are up". In the simulator, the keepers confirm a write and are killed before they get it.
The gateway is then stopped, and reports the failure. When all are back, the write is gone. A gateway that was itself one of the keepers reported the failure too, but kept the write.

## Cause

A cached write is answered once its keepers have confirmed the gateway, and may then be in the gateway's memory alone. `Disk::shut_down` tries for 10 s to save it at the keepers, and has nowhere else to put it.

## What was tried

No fix yet. The gateway could put such writes on its own drive, and replay them if the log has had no other writer since. That is a new record and a new rule for takeovers, so it needs the model first.

## Cost

None.

## Tests

`a_sigterm_saves_cached_writes_while_the_keepers_are_gone` is expected to fail. Its control, `a_sigterm_saves_cached_writes_while_the_keepers_are_up`, passes.
