# Bug 2480: through a proxy, a dead tool's write can land on a later one

Status: fixed.

## How it showed

[A comparison of the documents](../documents-and-promises.md) found that D14 excepted proxies, which D4 and D12 don't. The exception has gone, and a test confirms the case.

## Cause

A write that another connection had overtaken started only once its client had [acknowledged a later byte](../nbd-backlog.md). A proxy acknowledges for a client that has gone, until it closes too.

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

## Why no rule could keep both

Take a connection that has been idle while another wrote a block, and that now brings a write of that block, and acknowledges all that it is sent.

1. A live client may have sent it a moment ago. Then it must succeed (S5, S9), and be what later reads see (D4).
2. A client may have sent it first, and died, while a proxy or the network held it. Then it must not land (D14).

The node has the same bytes at the same times in both. NBD has no sequence across connections, and nothing that a server can ask and only the client can answer. The end of the stream tells them apart, but may come any time later.
So D14 through a proxy excludes writing over several connections to one URL. 0.3.0 kept the connections, which put convenience before right data.

## Fix

A disk's URL takes one connection at a time, as an export does, and doesn't announce multi-conn. The gateway waits half a second for the older one to close, and then refuses the newer. So whatever a proxy holds has landed, or never will, before the tool is served again.
The rule is in the gateway's memory alone, so it holds in every format, at each node that runs 0.4.0. The model of URLs has it as `OneConnectionAtATime`, and finds the lost write without it.

That deleted the NBD server's lanes, right of way and gate, about 400 lines, and ended [534](534-requests-over-32-mib.md). Challenges remain only for migrations.

## Cost

- fio with several jobs on one disk is refused. `nbdcopy` and QEMU go by the flag, and use one connection. What that costs in speed wasn't measured: a disk's connections all ran on its one thread anyway.
- A dead tool's queue is now carried out until a reply finds its socket closed, and its next connection is refused meanwhile. Behind a proxy that never closes, that lasts until the proxy does, or `disk attach --force`.

## Tests

`urls::a_url_takes_one_connection_at_a_time` is in the simulator, where the tools that take turns under random faults now also write by their older connections.
On real processes there are `urls::a_write_that_a_proxy_holds_never_lands_on_the_tools_later_one` and `a_queue_that_a_tool_deserts_in_a_stall_never_lands_on_what_it_writes_after_reconnecting`.
They replace the NBD server's `overtaking` and `evidence` tests, all of which needed two connections. The audit counts any newer connection as the end of an older one, and its 5 ms of grace for a deserted write are gone.
