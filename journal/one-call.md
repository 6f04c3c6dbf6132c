# One call, and one owner of the estimates of lateness

## The problem

`Peers` had nine ways to call, and each of about 110 callers chose one, with its own constants. So one kind of call had up to three timeouts, and no place listed them.
Nine files in four crates judged who was late, and about 45 places outside `peers` and the membership added slack by hand, in four flavours. The next changes are to this very code: a short path for appends, a budget for hedges, and forgetting a stall that all hosts shared.

## What was done

- **`Peers::call(node, request)`** goes by the policy that `policy!` declares for the request's type. A caller with a deadline of its own writes `request.with(policy)`. The holder's and the log's policies are each one table, `policies.rs`.
- **`peers/timing/`** has every estimate, as private fields of one struct: latency, congestion, backlogs, holders' stores, probation, the hedges' budget and keepers' drives. The three rules for when to hedge are one `match`.
- **Slack is private.** Callers give the time that suits a quick cluster, and say what it is for: `timeout`, `deadline`, `pause`, `hedge_after`.
- **One `Batcher`,** in `peers`, gathers appends, confirmations, staged copies and lightly used disks' write-back. They differ only in a `Batching`: by load, by turn or by time. This step came last, since it shifts schedules. Write-back's 200 ms now run from the first change for each holder, and not from the first for any, and a message that is full goes at once. It wasn't timed.

| Option for a policy | Verdict |
|---|---|
| An enum, matched at run time | Not built. Every call's future would have room for the largest variant, unless the rare ones were boxed; every request would have to be `Clone`; and each of about 80 kinds would compile all eight ways |
| A builder that is awaited | Not built. `Once` sends before it is polled, and callers rely on that to start several calls at once |
| **A type for each policy** | Chosen. Each future is what it was, plus one `Rc` for the long calls |

## Checking that nothing changed

The traces of 31 seeds are those of the commit that began 0.4.0: 16 plain, and three each of `--fleet`, `--chores`, `--restores`, `--fill` and `--runs`.

Five differed at first, although seed 3's log at level `trace` was the same in all its 9,285 lines, times included. We guessed twice, and wrongly: that it was `lasting_slack`, which has a side effect and is now read in fewer cases; and that it was appends whose writers have gone, which now count towards a keeper's drive time. Undoing each changed nothing.
Printing every message that the trace hashes then showed it at once. An `Ask` in `writer/room.rs` had been taken for an `AskRoom`, since both are in variables called `ask`, and so had lost its resending. **No test had been run against that slip, and the logs couldn't show it.** The cost of a policy by type is that a wrong one compiles.

## What is left

- The membership keeps its own calls and adds its own slack, from the same `Congestion`, since it runs before there are `Peers`.
- The estimates were moved, and not merged. Latency, backlogs and stores each have their own memory, and [are cleared together](shared-trouble.md).
- Reads still gather by themselves, since which holder a read goes to depends on the messages that it could join.
- There are still three loops that hedge, since they wait for different things: a quorum for each record, the first answer, and three copies of five.
