# TLS and tokens in place of signed requests

**The problem.** Every caller needed the secret that can delete every disk, and had to [sign each request by hand](api.md), so curl and generated clients couldn't call at all. Exports' names crossed the network in clear.

## Where tokens live

| Option | |
|---|---|
| Signed claims, stored nowhere | Only thought about. They can't be listed, and revoking needs a stored list anyway. |
| In the catalog | Only thought about. Each check would ask a shard, so no token would work in the outages in which operators need `status`. |
| In the epoch's settings | Only thought about. Every difference carries the settings whole, which by arithmetic is some 40 KB with a token for each of 600 hosts. |
| **In the epoch, changed by an order's receipt** | Built. A difference already carries the order that it carries out, so it needed no new field, and repeats are superseded as a drain's are. |

The API's thread has a copy, so a flood of wrong tokens never reaches the thread that serves guests.
A token that is made at one node may be shown at another before the epoch is. So it names that epoch, and a node that is behind waits up to 3 s.

## Certificates

`kelpie up` must need no set-up, so the authority's key is derived from the secret. Peers use Ed25519, which browsers refuse, hence P-256.
A node that listens on every address can't know its names. So it issues a certificate for whichever it is reached by, which says no more than that it is a member.
A token carries the authority's public key. Otherwise each user would need a second file, and some would turn the check off.

## What the nonces did besides

- Fetching one showed that a kept connection still worked, so that a dead node gave exit 1 and not 3. `/v1/ping` does that now.
- They lasted 30 s, which bounds how late a held-up command can be ([bug 621](bugs/621-late-removal-after-refusal.md)). TLS has no such bound, so the guard refuses a request that comes over 30 s after its connection's last reply. No test has that case.

Prometheus jobs that follow the old runbook scrape in clear. So the port looks at a connection's first byte, and serves only the open pages without TLS.

## Schemathesis

Its first run against three real nodes, with 1,337 cases and all calls but those on drives, had six failures. Three calls didn't describe their refusals. And every `u64` was described as `int64`, though tickets' ids use all 64 bits. Both are mended.
In that run 14 calls got only 401 or 403, most likely since it had revoked its own token. `scripts/check-api` leaves that call out.
Its 1,455 cases then had one failure: a list was described as having no repeats, and took them.
With 0.3.0 and schemathesis 4.32.5, all of 1,981 cases passed, on 30 of the 33 calls. Seven of those refused most of what was generated, and two never found their disk.

A command takes about 21 ms in a debug build on a busy machine. The old cost and the transfers' rate weren't measured.
