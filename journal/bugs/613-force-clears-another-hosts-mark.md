# Bug 613: forcing a migration to a new host lets another host's old QEMU back in

Status: fixed.

## How it ended

[Each part now has a token of its own](../part-tokens.md), so there are no marks to clear, and `migrate --force` has gone. The rest of this page is from before that, and the orders of commands that it says lose data no longer do.

## How it showed

An attack on [bug 570](570-forced-out-host-renamed.md)'s fix found it, which had caused it. n0 was detached by force, with its QEMU left trying to reconnect. `migrate` to a new node on another host was refused, and then forced, since no QEMU was there.
A later `migrate` to n0 needed no `--force`, and the old write landed on saved data.

## Cause

`--force` cleared the mark of every node that the destination might have been. But the operator's word is only about the destination's host.

## Fix

It clears no mark. It only notes that the destination's own no longer counts against that name, at the address that it had. Every mark still counts against a node that is newer than it, or has moved since.
For such a node the word holds for as long as its new part lasts and it stays where it is. The first fix cleared the destination's own mark, and the attack below broke that.

## Cost

Availability: after a `detach` that was or counts as forced, every migration of that reservation to a newer node needs `--force`, and not only the first, until the reservation ends. Format: a flag in each mark.

## Tests

`predecessors::forcing_a_migration_to_a_new_host_does_not_vouch_for_one_that_was_detached_by_force` failed without the fix, with the old write on the disk. So did `forcing_a_migration_to_a_node_that_is_about_to_move_does_not_vouch_for_its_old_host` with the first fix.
The audit now accepts a refusal for the sake of any earlier part that was cut off, and not only a node's last, if there has been a fault since.
Bug 570's test had required that the word be needed only once, even after another `detach`. It now repeats the `migrate` while the part lasts.

## Attack

A tester reran the original case with a real `qemu-io`: the `migrate` to n0 is now refused, and the data kept. The mark also outlasted a forced migration to the reservation's other node, and one to n0 after it had started at another address.

**One order still loses saved data,** in two runs of two. n0 was rebuilt on another host, and `migrate --force` to it came before it had started there. It was still listed at its old address, so that host's mark was cleared.
A new node then took the old NBD address, a plain `migrate` to it went ahead, and the old write landed. With n0 started first, that `migrate` was refused. It takes the reuse of an address while its QEMU runs, which the guide warns against.

A node that is removed and joins again on its own host never loses its mark: after a forced migration and an orderly `detach`, a plain `migrate` to it was refused again.
By reading, the audit would blame that refusal, since it looks only at a node's last part, and it does remove members.

The changed test was only read. It requires less, as is said above, and the new test requires the refusal.

All of that was of the first fix. With the second, a tester reran both cases with a real `qemu-io`. The plain `migrate` was refused and the data kept, while the programs before it still lost the data. After n0 has moved, `--force` is needed once more.
The operator's word outlasted a kill of all nodes, and another `detach --force` cancelled it. Through a series of moves and restarts, none of 1,804 tries at the old address got in.
By reading, a node that was forced for a host that it never reached, and starts at its old address instead, still lets its old QEMU in. That is the address that the word is taken for.

The audit's change was only read. It is needed, since an earlier part's mark now stays. In a calm run it is as strict as before. But any fault since that part began excuses the refusal, and not only a join or a move, so a run with faults wouldn't notice if the operator's word were forgotten.
