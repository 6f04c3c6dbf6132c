# Bug 3270: a lost call fills the only relay between two voters, and `confirm-voter` fails

Status: fixed.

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

## Fix

A new call takes the place of the oldest, once that has waited for a second. A probe's last copy comes later than that. A vote that waits longer for a sync is displaced only while all 128 places are taken.
Having `confirm-voter` probe for longer than `RELAY_TIMEOUT` was only thought about. It would leave the advice missing, and slow the answer when a voter is really down.

## Tests

`a_lost_call_does_not_keep_the_only_relay_s_place` fails without the fix.
