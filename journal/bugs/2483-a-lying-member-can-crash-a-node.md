# Bug 2483: a member's well-formed lie could crash a node

Status: fixed.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S11 says that nothing which peers send crashes a node, and the page on security excepted lies.

## Fix

Each lie that has been found to crash a node is fixed: [bug 2024](2024-reported-traffic-overflows.md), and the two of [bug 2624](2624-reported-figures-overflow.md). [A search](../fuzzing.md#records-set-up-and-replies) then found no more.

That is no proof. Nodes assert their invariants, such as that a log has no gaps, and some rest on what members say. Those stay, since going on could give wrong data. So the suspicion is kept as a [lead](../leads.md).

## Tests

Those of the two bugs, and the `peer_replies` fuzzer.
