# Bug 287: when a dead host of three is replaced at a new address, the first `confirm-voter` exits 3

Status: fixed.

## How it showed

On real processes, where a repeat of the command worked. In the simulator, the command that follows `status`'s advice was answered with "too few nodes answer", if the dead host was silent and didn't refuse connections.

## Cause

A voter knows that an empty folder wants the dead one's name only from that newcomer's wish, which it keeps for 4 s. The newcomer asked the voters one at a time at first, and each turn began with a wait for the dead address.
So the first voter advised `confirm-voter`, and then forgot the newcomer for some seconds, in which it waited for the dead host again.

## Fix

A newcomer that wants a member's name asks every voter from its second turn on (`membership/src/start.rs`).

## Cost

None.

## Tests

`former_members::one_confirmation_admits_a_host_that_replaces_a_dead_one_at_another_address` failed without the fix. The case wasn't run again on real processes.

## Attack

A review replaced one and two hosts of three, and two of four, and confirmed up to 9 s after the advice, on three seeds. One command was enough each time.
