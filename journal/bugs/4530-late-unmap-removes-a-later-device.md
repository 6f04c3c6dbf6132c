# Bug 4530: a late `unmap` removes a later `map`'s device

Status: open.

Harm: stop.

Known issue: **Block devices.** An `unmap` that is held up, as in a paused node, can remove the device of a later `map`, unless that is open. The disk stays reserved. Run `map` again. No test repeats it.

## How it showed

In an outside test of clients, by a model, in 2 runs of 2. It took a ticket, and sent the call later. The path that `map` had returned was gone, and the late call got 504 (C2).

## Cause

Only read. `node/src/access/devices.rs` orders the removal from the present reservation, before the ticket is judged. An `unmap` that is refused as in use also leaves no record, so an earlier attempt can still take effect.

## Fix to try

No fix has been tried. Judge the ticket first, against the same `Meta`, and log the refusal.

The fix of [bug 4326](4326-ticket-from-the-future.md) added a check of every ticket. This hasn't been rerun since.
