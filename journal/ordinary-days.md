# Planned stops, names, addresses and room

Testers who played an operator stopped disks in four ways that needed no host to fail.

## Stopping a host

`member maintenance` accepted any host, and with three hosts the reboot that followed stopped every disk until `confirm-voter`.

| Option | Verdict |
|---|---|
| Warn, and go on | Not built. A script reboots the host all the same. |
| Ask the keepers which logs would wait | Built. It sees keepers that have only just died or rebooted. Alone it isn't enough: two commands at once would both pass, and a disk may be made a moment later. |
| Have the voters check the worst case that placement allows | Built (`epoch/stopping.rs`). They carry out one order in each epoch, so nothing races. It may refuse a third host that shares no log with two others. A whole rack is allowed if no log can have three keepers in it. |

There is no `--force`. Maintenance only keeps a host from going `out`, so whoever must stop it anyway can.

[Bug 629](bugs/629-draining-host-does-not-count.md) stays open.

## DNS

Heartbeats kept a name's last address through failed look-ups, but each TCP connection looked it up anew. So in an outage nodes answered pings and took no data, and `status` blamed the network.

| Option | Verdict |
|---|---|
| Put the resolved address in the epoch | Only thought through. Debian resolves a host's own name to loopback, and a name would no longer follow its host. |
| One cache for the process, refreshed in the background | Built (`os/resolver.rs`). A resolver that hangs then delays no connection. |
| Look up every member ahead of need | Built. A node calls most others only when something fails. |
| Keep the answers in the data folder | Built. After a power cut, the name server may be a VM that waits for this cluster. |

A host that joins during the outage can't be reached by its name. Only the log says that names don't resolve, and not `status`.

## The advertised address

A node that listened on every interface, and couldn't resolve its `--join` names, advertised the source of its default route, which on a host with a storage network is the wrong one. It now exits with status 1, so that systemd tries again. So it does if there is more than one candidate.

An `--advertise` address is refused only if it is evidently unheard: unspecified, or this host's own, at the listener's port, with nothing bound there. Any other may be forwarded.

## Room

Repair stopped at 2% free, and ten hosts of 256 MiB that were 94.5% full were taken to 98.6%. It now stops at 5%, which is also where health becomes `degraded`. 10% was only considered: a cluster that is 90% full would then never finish a repair that fits.

That can't promise room for every overwrite. Write-back makes three copies, so guests that rewrite everything do the repair themselves, and nine hosts can't hold what filled ten to 92%.

The warning at 85% counted only objects against free space. A file system that other files had filled to 97% seemed empty. The data folder's file system is now measured as `df` does. Those of `--drive`s aren't.
