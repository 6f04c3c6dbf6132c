# Exit statuses of commands with several steps

**Problem.** Exit 1 says that nothing changed. Each step's error was true of that step, and each command had to remember its earlier steps by hand. Some didn't ([bug 2450](bugs/2450-exit-1-after-a-change.md)).

**Choice.** The API's client counts every change that it sends, from before it is sent until the reply shows that it did nothing (`http-api/client/changes.rs`). `main` passes every command's error through `Error::after`, which turns 1 or 2 into 3 if that count isn't zero.
A command that has undone its steps says so with `Changes::forget`. So a path that nobody thought of exits 3, which costs only a repeat.

Three things are no change: clearing away what an earlier attempt left, mending or moving copies, and an epoch that only records a refusal. The count covers only the API. Commands that change files or processes keep their own account, as the last column says.

| Command | Steps that change something | Exits 1 after one of them only if | Own account of |
|---|---|---|---|
| `disk demote` | snapshot; demote; if another snapshot came between, promote and delete its own | it has deleted the snapshot, and the disk is no mirror | |
| `disk promote` | roll back an unfinished transfer; promote | | |
| `disk import` | create a draft; fill it; snapshot; clone; delete the draft; flatten | it has deleted the draft. Once the clone exists it exits 0, and says what is left to free | |
| `disk export` | write a draft; rename it, or overwrite the device; sync | the draft never got the name | the destination |
| `disk flatten` | one command for each second of copying | | |
| `disk resize --reconnect` | resize; hang up | | |
| `disk attach`, `disk migrate`, `token create` | the change; printing the export or token | | |
| `mirror` | snapshot; create the mirror; begin; send; publish; delete old snapshots; the metrics file | an existing mirror refused to begin, and it has deleted the snapshot. With `--every` the status says why the service ended | |
| `backup create` | mark the store; snapshot; index; packs; manifest; delete the old snapshot | it has sent nothing, and has deleted the snapshot | the store |
| `backup restore` | create a draft; fill it; rename; delete its records | the backup is damaged, and it has deleted the draft | |
| `backup prune` | remove each backup; free | | the store |
| `member drain`, `drive drain`, `drive add` | the change; then it waits and looks | | |
| `cluster restart` | for each batch: maintenance on; the operator's command; maintenance off | it has restarted nothing, and has ended the maintenance | restarts |
| `libvirt grow` | resize; pause; hang up; tell QEMU; resume | | |
| `libvirt hook` | reserve or release each disk | it is a `start`, which libvirt's `release` then undoes | |
| `up` | the manifest; start each node; confirm the voters | it has stopped what it started, and added no node | processes |
| `down` | stop each node | | processes |

`member remove`, `drive remove`, `disk limit`, and `cluster resume`, `upgrade`, `change-secret` and `accept-loss` look, and then send one change. What they ask afterwards only improves the message.
`check --repair` exits 1 for its verdict, and `man --dir` for any failure.

## Steps inside a node

A call of the API is refused (4xx) only if it has changed nothing. These were checked by reading, and no type enforces it.

| Call | Steps | After the first that shows |
|---|---|---|
| create, clone | an id; a hold on the parent; the log; the name | Only the last shows. The catalog buries the rest |
| delete, with snapshots too | one record in the disk's log | |
| rename | prepare; fence the log; end | Only the last shows |
| attach, migrate | the record; sockets; [at a draining node](bugs/624-attach-beside-removal.md), an epoch | unknown |
| drain, maintenance | an epoch; a second check; perhaps an epoch that undoes it | refused once undone, or else unknown |
| `resume` | each member's attestation | unknown |
| `accept-loss` | an epoch; the salvage of each log | unknown |
| `confirm-history` | this node; others; the voters | unknown if the last fails. The second is [a lead](leads.md) |
| `upgrade`, `change-secret`, remove | checks; one epoch | |

## Tests

`tests/manage/steps.rs` counts the calls that a command makes of a stub node. It then fails each, alone and with all that follow, as refused, unavailable and unknown. After exit 1 the node must be as before, and after 3 a repeat must settle the matter.
It covers `disk demote`, `promote`, `import`, `export`, `flatten`, `resize` and `limit`, `member drain` and `remove`, and `accept-loss`. The stub has no diffs, drives or reservations, so the other commands have only their own tests of chosen failures.

## Suspicions that were dropped

By reading, except where a test is named.

- *An export over an old image loses its owner and mode.* It copies both, and the extended attributes, or fails (`transfer/destination.rs`).
- *A node that starts itself again may run an upgraded program.* It does, as it would after a crash. Neighbouring releases share a cluster, and no format changes before `cluster upgrade`.
- *`confirm-voter` can end unknown after an interrupted `accept-loss`.* Exit 3 is true then, and `status` asks for the repeat.
- *Maintenance of a host that is down is never checked.* It stops nothing that hasn't stopped. The next host's check counts it as away, and `cluster restart` waits for it.
