# Bug 3702: slow hosts delay the writes of other hosts' guests

Status: open.

Harm: error.

Known issue: When many hosts are short of CPU, writes can wait for seconds on hosts that aren't. No test repeats it.

## How it showed

In [the run of 600 nodes](../fleet-at-its-size.md), a tenth of the machines had 40% or more of their CPU withheld at any time. Machines with under 10% withheld had a median write of 26 ms, but a p99 of 1.7 s, and their guests dropped 1.4% of their requests.
Their median 10 s had a p99 of 230 ms, and one in ten had 4.4 s or more.

Of 1,462 logged requests that took over a second on such machines, these are the chief waits:

| `commit` | `overlap` | `dirty_memory` | Others |
|--:|--:|--:|--:|
| 43% | 25% | 25% | 8% |

For 57% of the commits, the node that the log named as slowest was on a starved machine. That is only a hint, since it is the slowest of all the gateway's calls.

## Suspects

Neither has been tried.

- **A checkpoint ends with the slowest of a disk's 96 holders,** and ten of those were starved. A holder that answers in seconds isn't silent, so it may never be passed over. The mean node had over half of its memory for dirty data in use.
- **A gateway's disks share their four other keepers,** and a log leaves a keeper only once it is out, or placement changes. If a tenth of hosts are slow, one gateway in 270 has three slow keepers of four, and one in 19 has two, and so no spare.
