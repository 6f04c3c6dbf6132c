# Bug 2480: through a proxy, a dead tool's write can land on a later one

Status: open.

Harm: data.

Known issue: If a tool reaches its URL through a TCP proxy or tunnel, and reconnects with writes unanswered, those can land on its later ones. Connect directly, or ask for a new URL. Reserved disks are not affected.

## How it showed

[A comparison of the documents](../documents-and-promises.md) found that D14 excepted proxies, which D4 and D12 don't. The exception has gone, and a test confirms the case.

## Cause

A write that another connection has overtaken starts only once its client has [acknowledged a later byte](../nbd-backlog.md). A proxy acknowledges for a client that has gone, until it closes too.

## Why it stays

The node gets the same bytes and acknowledgments as from a live client with two connections, whose write must succeed. Failing every overtaken write would end this, and would give errors to any such client that reads what it is writing. Allowing a URL one connection would too, and would break S9.
Neither was tried. Right data should come first, so this is a judgement: it takes a proxy that goes on sending for a dead client.

## Tests

`overtaking::a_dead_clients_queue_changes_nothing_through_a_proxy` is expected to fail.
