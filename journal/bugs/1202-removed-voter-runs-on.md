# Bug 1202: a removed voter that only two hosts contradict doesn't stop

Status: open.

Harm: stop.

Known issue: **Power cuts.** If a removed host starts after a power cut, while only two members still have their data directories, it serves nothing but doesn't exit, and the others wait. Nothing is lost. Stop and wipe it, and run `kelpie cluster confirm-history`.

## How it showed

At a6e7ebfd, `kelpie-audit run --scenario old-voter --seed 120500` broke the rule `Fenced`: n0 was still running a minute after the two newer hosts had started. No read was wrong, and the cluster recovered.
Seed 120800 failed alike at 5189e712. That scenario passed at 20f80093, with the fix of [bug 930](930-emptied-voter-cannot-vouch.md).

## Cause

n0 logs that too few hosts vouch for the epoch that removed it. It is probably a further price of the rule behind [bug 1000](1000-a-removal-that-few-remember-needs-an-operator.md). It wasn't bisected.

## Tests

In the membership's tests, `former::a_removed_voter_stops_when_the_only_two_hosts_with_folders_contradict_it` has that scenario's steps, and is expected to fail.
