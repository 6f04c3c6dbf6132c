# URLs in place of bare names

**The problem.** An NBD client that reconnects sends the export's name again, and nothing else. While `nbd://HOST/NAME` opened a disk, a node couldn't tell a replaced QEMU from a new tool, and the old one overwrote its successor's data.
[Bug 30](bugs/30-bare-names.md) has the proof that no rule in the node can fix that. It also needed no write: `qemu-io -r`, with default options, reconnected and read a later snapshot of the same name. And anybody who reached the port could open any disk.

**The rule.** Only a name that is never given out again is accepted. A tool asks for one with `kelpie disk url`, and it ends once anybody else has had the disk since its first use ([the whole behaviour](../docs/api.md#urls-for-tools)).

- A URL is 128 random bits in its node's memory (`node/urls.rs`), with its disk's id and the position of the last rollback, or its snapshot's id. That has the snapshot's root in it, since positions repeat across branches. So a restart ends it, and nothing has to be stored or cleaned up.
- The disk's log names the last URL that has had the disk, in `Meta::last_url`. A reservation or a salvage clears that. One that has been used gets in only while it is named (`gateway/url.rs`).
- The record that names it comes after the attachment's, and the client is let in once both are committed.

## The options

Only the last was built. The first two were ruled out by experiments with stock clients, and the others were only thought about.

| Option | Why not |
|---|---|
| Keep bare names for reading | The reader above got `0x22` where its snapshot had `0x11`. |
| A URL for one connection | `nbdinfo`, `fio` and `qemu-img convert` each connect twice, and `nbdcopy` several times at once. |
| A name with the disk's generation in it | It doesn't tell two clients of one generation apart. |
| A command that runs the tool, with a private socket | It needs a process beside every tool, and fits no program that takes a URL from a file. |
| A URL that ends with its attachment | An attachment ends 2 s after its last client, so a tool that pauses between connections would be refused. |
| Keep the last URL among a disk's 256 remembered commands, with no new field | A URL would end after 256 snapshots. |
| Store URLs in the log, so that they outlast a restart | A restart is when a client is most likely to have been replaced, but that would be safe. It would make asking for one a write, and leave a list to bound and expire in every disk. A reservation is that already. |
| A signed URL with no table | Whether it has been used must still be remembered somewhere. |
| **A table in memory, and one field in the log** | |

## What each part is for

The model (`crates/testing/model/src/urls.rs`) finds the harm in leaving out each of these.

| Part | Without it |
|---|---|
| A used URL must be the one that the log names | Bug 30. |
| The field outlasts the attachment | A URL ends 2 s after its last connection. |
| A reservation clears it | A tool comes back over what a VM wrote. |
| A second URL is refused while the first has a connection, at the same node too | Two URLs are served at once, and the log names only one. |
| A client is let in only once its record is committed | A takeover drops the record, and a URL is served that the log doesn't name. |
| The attachment's record comes first | A takeover keeps only the URL's record, and ends a URL whose connection still works. |

## What it costs

- A tool needs the cluster's secret, or somebody who has it, and one more command.
- A tool no longer outlasts its node's restart.
- Two tools share a disk only by sharing a URL. `disk export NAME` is refused while a tool is connected, which at the tool's own node it wasn't. It also ends that tool's URL, so export a snapshot instead.
- A new URL's first use adds one small record to the log, in the same round as its attachment.
- A node refuses more than 65,536 URLs. One that is replaced at its own node is dropped at once, so a loop over one disk never gets there.

In return, clients of a disk at one node are now all NBD connections with one export name. So the code went that told the NBD server of clients which it didn't order itself, and held them back ([bug 79](bugs/79-write-fails-in-last-challenge.md)). So did the listing of disks, and the second kind of port.

## A wrong guess

We took asking for a URL to be free, and read the last rollback with an ordinary command. If the disk's gateway was dead, a keeper then took the log over and waited to hear from that gateway, and the client's node did both again.
In the simulator, takeovers took 5.2, 5.4 and 6.5 s where 5 s is promised. And with 250 ms each way to a living gateway, the command never got an answer, since its caller gives a writer 500 ms.
Now the URL's node seeks the writer as a client does (`gateway/disk/url.rs`), so the one takeover happens where it is needed, and nobody waits for the old gateway twice. That first had the writer confirm itself with its keepers, which took 6 s across a broken link. The asker has just heard from them, so that went. Those tests pass unchanged, with the asking inside their 5 s.

Reading the position from the catalog or the keepers would need no writer at all. Neither was built: either can be behind the log after a restore, and a URL would then be dead when it was given.

## How it was checked

- The model has three URLs at two nodes, a reservation, and takeovers that keep any prefix of what is uncommitted: 119,071 states. It shares no code with the product, and was written after it.
- `crates/testing/sim/tests/sim/urls.rs` has a script for each way to end, and 40 random schedules in which tools keep their old URLs while nodes are killed, paused and cut off. One run of those had 190 reopenings and 133 refusals of dead URLs. With the rule switched off (`ReviveUrls`), they fail.
- Every scripted test and every seed of the simulator now opens its disks by URLs, as do the tests of real processes.
- `crates/host/kelpie/tests/cluster/urls.rs` breaks a real `qemu-io`'s link, and lets it reconnect before and after it has been replaced.

## Unknown input to the API

The API ignored fields that it didn't know, so `iop` for `iops` left a disk uncapped, with a reply of 200. `deny_unknown_fields` on each type would have to be remembered for every new one, and would bind replies too, which share types with requests and must be able to grow.
So bodies are read through `serde_ignored`, which reports an unknown field at any depth, and one layer checks query parameters against the API's own description. Its test makes requests from that description, so it covers a new call unasked.
