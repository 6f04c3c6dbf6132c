# Bug 3270: a lost call fills the only relay between two voters, and `confirm-voter` fails

Status: open.

Harm: error.

Known issue: If one of three voters is emptied, and the link between the other two is broken, they talk through the emptied one. While lost calls fill its places for passing calls on, `status` doesn't advise `confirm-voter`, and that command says that too few voters answer. The disks wait meanwhile. Run it again after 5 s. This has been seen only in the simulator, with one place instead of 128.

## How it showed

`kelpie-sim --seed 1498` at 882c6950 wasn't healthy after 120 s, and said that 21 copies had damaged blocks, on all three nodes. The seed has three nodes, a lasting cut between n0 and n1, a loss of 1% of messages, and `long_calls: 1`.

| Time, s | |
|--:|---|
| 83.2 | n2 is emptied, and n0's drive is blanked. These are the two losses that are allowed. |
| 92.9 | The faults are undone, and the 120 s begin. The voters rightly wait for `confirm-voter`. |
| 126.7 to 131.7 | An unanswered call holds n2's one place for calls to n1. The operator looks at n0's status at 128.5, and finds no advice. |
| 164.1 to 169.1 | Another holds it. `confirm-voter` at n0 ends with `Unavailable` at 165.5. |
| 202.1 | At the operator's third look, `confirm-voter` works, and recovery begins. |
| 212.9 | The time is up, with recovery still at work. |

## No data is lost

The complaint looks like damage to every copy, but recovery had only had 11 s. Two trials, neither of them kept, show that:

| Trial | Confirmed at | Healthy at | Reading everything, and checking every copy |
|---|--:|--:|---|
| The same schedule, with a longer wait for health | 202.1 | 225.0 | passes |
| 128 places at the relay during epoch 5, and the usual wait | 130.5 | 154.2 | passes |

## Cause

`admit_relay`, in membership's `relay.rs`, passes on at most `long_calls` calls to one address, so that a silent address can't fill the relay's lane. A call whose request or reply is lost keeps its place for `RELAY_TIMEOUT`, which is 5 s.
A probe of the voters lasts 1.5 s. It sends four copies so as to bear a lost message, but with one place the relay refuses them all. The voter then counts as silent, and both the advice and the command need every voter's answer.

## What would fix it

Neither of these has been tried.

- A new call could take the place of the oldest, once that has waited for longer than a probe's interval between copies. It must not starve votes that wait for a slow sync. This shifts every seed that fills a relay, so it needs a whole sweep.
- `confirm-voter` could probe for longer than `RELAY_TIMEOUT`. That leaves the advice missing, and slows the answer when a voter is really down.

## Tests

Seed 1498 is expected to fail. There is no scripted test yet.
