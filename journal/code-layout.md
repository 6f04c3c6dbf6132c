# Folders that show the architecture, and one owner for each state

**The problem.** Thirty crates lay side by side, so a listing showed neither the layers nor which of them ship. Four were called `front`, `turns`, `fake` and `pretend`.
The gateway's `Session` had 29 fields, which any of its files could change.

| Commit | Change |
|---|---|
| 3beaac37 | The crates are in six folders: five layers, and `testing`. Those four became `node-api`, `event-loop`, `sim-env` and `stub-node`, and `api` became `http-api`. |
| 6e48b123 | A session's tail and its write throttle each became a type. They had been nine fields, changed from five files. |
| 588640a5 | So did its checkpoints, which had been five. |

The move touched 1,246 files, so it was one step with no other change. Seeds 0 to 1999 gave [the same traces](quicker-ci.md) before and after. No other layout was tried, and none of this was meant to gain speed.

**What is left.** `Session`'s state has since been given [one owner](disk-state.md). The log keeps words of its own, such as roster, seat and mark, and [its page](../docs/internals/log.md#terms) gives Raft's beside them.
