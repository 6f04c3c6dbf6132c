# Bug 2453: reports show what they couldn't see as nothing

Status: fixed.

## How it showed

By reading each report.

| Report | When | Said | Now |
|---|---|---|---|
| `member list`, `drive list` | the node hasn't joined | no members or drives, with exit 0 | exits 1, and says why |
| `member list`, `status` | a node loads its stores | 0 objects and bytes | `?` |
| `/metrics` | the same, or a drive can't be looked at | 0 free bytes | leaves those series out |
| `/v1/node/disk-metrics` | the node is too slow to answer itself | no disks | 503 |
| `events` | voters are silent | "Nothing has happened" | names them |
| `top` | nodes are silent | "No disk has a client", and their names | "at any node that answers" |
| `/v1/traffic?node=` | that node is silent | an idle hour | 503 |
| `df` | a drive is out of service | nothing of it | counts such drives |
| `disk show` | snapshots can't be measured | their number alone | says so |
| the dashboard | nodes are silent or loading | sums as if whole; 0 B for a missing drive | `≥`, or a dash |

## Cause

Errors were flattened into empty lists, and missing figures into zeros.

## Fix

As in the table. JSON keeps its shapes, so a node's figures there are still 0 while `reporting` is false or a drive is `opening`.

## Tests

The first three in `tests/manage/unknowns.rs` fail on the earlier program. `what_a_store_has_yet_to_count_is_left_out` and `a_silent_node_is_not_taken_to_have_no_events_and_no_traffic` fail with either half of their fix taken out. The rows for disks' metrics, `disk show` and the dashboard have no test.
