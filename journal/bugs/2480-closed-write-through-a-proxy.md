# Bug 2480: through a proxy, a dead tool's write can land on a later one

Status: open.

Harm: data.

Known issue: If a tool reaches its URL through a TCP proxy or tunnel, and reconnects with writes unanswered, those can land on its later ones. Connect directly, or ask for a new URL. Reserved disks are not affected.

## How it showed

[A comparison of the documents](../documents-and-promises.md) found that D14 excepted proxies, which D4 and D12 don't. The exception has gone, and a test confirms the case.

## Cause

A write that another connection has overtaken starts only once its client has [acknowledged a later byte](../nbd-backlog.md). A proxy acknowledges for a client that has gone, until it closes too.

On three real nodes, a script sent what such a proxy would still hold, and then closed. The old write landed in 40 trials of 40 behind 16 MiB, in 2 of 80 behind 64 KiB or 1 MiB, and in none of 40 by itself.
A short queue is usually dropped, because its end is read before its first write begins.

## What was tried

Two rules were built, for TCP alone, and run on the same nodes. Both end the bug, and both fail live clients with no fault anywhere, so neither was kept.

| An overtaken write fails | Old writes that landed, of 80 | Two connections take turns on a block: errors, of 20 | A write after `qemu-img convert` has read the URL | fio, four jobs on one URL |
|---|--:|--:|---|---|
| never, as now | 21 | 0 | succeeds | succeeds |
| always | 0 | 10 | `EIO` | all four fail |
| if a younger connection overtook it | 0 | 9 | `EIO` | three fail |

Reading the whole queue before an overtaken write starts was only thought about. It would find more ends, but only a timer could say that no more is coming.

## Why it can't be fixed

Take a connection that has been idle while another wrote a block, and that now brings a write of that block, and acknowledges all that it is sent.

1. A live client may have sent it a moment ago. Then it must succeed (S5, S9), and be what later reads see (D4).
2. A client may have sent it first, and died, while a proxy or the network held it. Then it must not land (D14).

The node has the same bytes at the same times in both. NBD has no sequence across connections, and nothing that a server can ask and only the client can answer. The end of the stream tells them apart, but may come any time later.
So D14 through a proxy excludes writing over several connections to one URL. The second is in the interface and in ordinary use, and the first has a way round: a new URL gets the disk only once the old connections can write no more. So D14 is what gives way. That is a judgement, since right data should come first.

## Tests

`overtaking::a_dead_clients_queue_changes_nothing_through_a_proxy` is expected to fail.
