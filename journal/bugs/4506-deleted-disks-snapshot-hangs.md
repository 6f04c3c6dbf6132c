# Bug 4506: a read of a deleted disk's snapshot hangs, instead of failing

Status: open.

Harm: stop.

Known issue: **Guests' requests.** If a disk is deleted while one of its snapshots is being read, the reads can hang with `--outage wait`, or fail only after 25 s, where they should fail at once. Stop a snapshot's readers before you delete its disk. No test repeats it.

## How it showed

In an outside test of a hosting company's work, by a model, in 3 runs of 3. Reads were unanswered after 40 s, with health `ok`. By URL they failed after 25 s, and the log blamed too few nodes or overload. It takes a disk whose log had followed a gateway that is none of its homes, and has gone home.

## Cause

Only read. The node that the log left keeps a pointer, which `destroy` doesn't reach. The reader's hints lead to it, so `call_owner` searches until its deadline, and the 1 s that `is_deleted` allows (`gateway/src/snapshot.rs`) leaves no time to ask the catalog. It ends when `review_logs` comes to the pointer, at 5 s for each living log. For a host with 335 logs that works out at up to half an hour.

## Fix to try

No fix has been tried. Have `command` (`commands/remote.rs`) keep part of its time for the catalog.
