# Bug 2483: a member's well-formed lie may crash a node

Status: open.

Harm: stop.

Known issue: A node whose peer sends well-formed but false messages may crash. That takes the cluster's secret, or a bug. No test repeats it.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S11 says that nothing which peers send crashes a node, and the page on security excepts lies. [Bug 2024](2024-reported-traffic-overflows.md) was one.

## Why it stays

Nodes assert their invariants, such as that a log has no gaps, and some rest on what members say. Going on with one broken could give wrong data, and right data comes first. Whoever can send such a message has the secret, and could delete every disk.

## Tests

No message is known that does it now. The `peer_replies` fuzzer looks for one.
