# Bug 2481: a vhost-user request waits without end while its node has no process

Status: open.

Harm: stop.

Known issue: **Running, saving and migrating VMs.** While its node isn't running, a vhost-user guest waits without limit, even with `--outage fail`: start the node. If its relay process is killed, it hangs: destroy the VM, and boot it. No answered write is lost.

## How it showed

[A comparison of the documents](../documents-and-promises.md). S6 excepts a dead gateway and R14 a killed relay, but the goal that S6 comes from excepts only `--outage wait`.

## Cause

A relay [has no timer](../relay.md): only a running node says that a request is overdue. A killed relay leaves nobody to answer.

## Why it stays

A relay can't tell a dead node from a paused one, which may yet carry out a write that the relay had failed. It could fail requests that it has never sent, but then a slow restart would turn guests read-only, which S10 rules out. That wasn't tried.
A guest whose relay was killed must hang, or it could migrate without some of its pages.

## Tests

`lifecycle::a_request_is_answered_on_time_though_its_node_stays_away` is expected to fail.
