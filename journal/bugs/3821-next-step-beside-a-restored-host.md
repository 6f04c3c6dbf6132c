# Bug 3821: the next step isn't enough beside a host that has gone back

Status: open.

Harm: error.

Known issue: **Power cuts.** After a power cut in which a host's data directory was also rolled back, the command that `status` names may not be enough. Look at `status` again. If it names a `member remove` that is refused because disks would lose three keepers, start a missing host, or preview `kelpie cluster accept-loss`.

## How it showed

In [an outside check](../outside-comebacks.md) on real processes, which followed `Next` and nothing else. No data was harmed.

| Hosts | Away | One more has gone back | `Next` |
|---|---|---|---|
| 6 or 7 | 1 | and its anchor or the epoch shows it | `resume`, and then `resume --yes`, in 5 runs of 7. Promise S13 says one command. |
| 6 | 2 | to before its last start | `resume --yes`, and then `member remove` for good, which is refused. The host that had gone back still named `resume --yes`. One run. |
| 4 | 2 | the same | `member remove` for good, which is refused. Two runs. |

## Cause

Only by reading: the look ahead asks each keeper whether its logs could bear its own absence too. Before the resume, a keeper seems not to count the restored seat as lost. The last two rows weren't traced.

## Why it stays

It was found after the last changes of 0.4.0, and errs towards the safer command. No fix was tried.

## Tests

`next_step::one_command_is_enough_beside_a_host_whose_anchor_shows_that_it_went_back` is the first row, and is expected to fail. Its worlds of seven hosts take two commands, and those of six don't. It first checks that the commands bring the disk back.
