# Bug 1200: a second resume waits if only two hosts of the first are running

Status: open.

Harm: stop.

Known issue: **Power cuts.** If a cluster was resumed without some hosts, and after a second power cut only two of the resumed hosts are running, the hosts that had been away don't join them. Start a third of the resumed hosts. Or run `kelpie cluster confirm-history` on one of the two, and then `cluster resume`.

## How it showed

A tester ran five hosts with `--trust-drives`. After one power cut n0, n2 and n3 went on. After a second, all but n0 ran, and no disk was served. It was the same when all five returned, but one of the three had been emptied.

## Cause

A node [takes an era on](../../docs/internals/epochs.md#eras) only from three of its members. n1 and n4 see just what they would if n2 and n3 had started on the folders of a drill.

## What was tried

Only by reasoning. Attested members could count for more. But `--trust-drives` attests a drill's folder too, so a false word would then let two strays draw the real hosts into their history.

## Tests

`resuming::four_of_five_hosts_go_on_although_two_missed_the_last_resume` is expected to fail. It first checks that `confirm-history` ends the wait, with the last write.
