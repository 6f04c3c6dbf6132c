# Bug 3463: a late withdrawal from a removed node supersedes the next attach

Status: fixed.

## How it showed

`kelpie-sim --seed 136 --chores`. An attach at n2 began at 5.5 s, and n2 was removed at 7.2 s. The client gave up on that copy, and its repeat through another node succeeded at 8.5 s. A forced attach elsewhere, begun at 9.0 s, was refused as superseded.

## Cause

It is the remainder that [bug 3500](3500-late-copy-withdraws-anothers-part.md) names. The first copy is still running. It finds its node removed, and withdraws its own part under a fresh ticket, which supersedes every command whose ticket is older.

## Fix

From format 12 on, a withdrawal's ticket has a fixed id. A node whose command is refused as superseded reads the disk's recent commands. If only withdrawals stand in its way, it makes its checks again, and sends it with the present count (`inode/reservation/withdrawal.rs`).
A detach that finds nothing to do now calls off older commands after a withdrawal too, since that no longer ends them.

Two other ways were only thought about, and both are unsafe:

- A record that names the part's token, and has no ticket. A node of the same name may join, and the same owner's attach there keeps the token. A late withdrawal would then end a running VM's part.
- A detach that leaves no trace among the recent commands. A migration to a third node isn't checked for unsafe clients, since the log would refuse it. After such a withdrawal the log would take it.

## Tests

`removals::a_withdrawal_from_a_removed_node_does_not_supersede_the_next_command`, for an attach and a migration, and the unit tests of that file. The seed is no longer expected to fail.
