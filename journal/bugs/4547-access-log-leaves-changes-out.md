# Bug 4547: the access log leaves out refused changes, and part of a large group of snapshots

Status: open.

Harm: report.

Known issue: **Access.** The access log has no line for a token's change that gets 503 `token_unchecked` while the voters are silent. It also cuts the list of disks of a large `snapshot create` short, so go by the snapshots themselves. No test repeats it.

## How it showed

In an outside test of upgrades and access, by a model, in 3 runs of 3. A group of 64 disks with names of 16 bytes was logged without its last ten. The manual promises a line for every change that is asked for.

## Cause

Only read. `http-api/src/server/guard.rs` makes the line due only after the check with the voters, and omits that refusal. Its bound of 8 KiB is from before groups.

## Fix to try

No fix has been tried. Make the line due once the caller is known, and log a group without its tickets.
