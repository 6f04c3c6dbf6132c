# Bug 2575: nodes that move to one machine with their IP addresses still count as separate hosts

Status: open.

Harm: data.

Known issue: Nodes without `host` that move to one machine and keep their IP addresses still count as separate hosts, so it can have every copy of a block while health is `ok`. Set `host`. No test repeats it.

## How it showed

By reading, while [bug 2573](2573-moved-nodes-keep-their-hosts.md) was being fixed. It wasn't run.

## Cause

Since [bug 2081](2081-hostname-moves-a-member.md), a node without `host` keeps its host while it keeps its IP address. Machines that all boot as `localhost` look just like nodes that have been gathered on one. `status` warns, but health is `ok`.

## What was tried

Nothing was built. Health shouldn't be `ok` while members of different hosts have one hostname. They could serve meanwhile, which keeps bug 2081 fixed.

## Tests

None.
