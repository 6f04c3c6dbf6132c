# Bug 2025: other users of a host can take a URL from a tool's command line

Status: partly fixed.

Harm: security.

Known issue: If you give a node a plain NBD address beyond loopback, other users of a client's host can read a disk's URL from a tool's command line and use it. So can users who may open the node's Unix socket. Use `--nbd-tls-psk`, or mount `/proc` with `hidepid`. The defaults of the package and of `kelpie up` are safe.

## How it showed

The manual says so, and a review of the stated limits listed it.

## Cause

Whoever has a URL may use it, and Linux shows every process's arguments to all. NBD without TLS carries nothing else that tells clients apart.

## Fix

For a URL over plain TCP, the node asks the kernel whose socket the client's is (`nbd/local_user.rs`). On its own host it serves only root and its own user, who could read the secret anyway. A loopback client that the kernel doesn't show is refused.
The kernel shows a closed socket as root's, and answers with a listener if it finds no connection, so both are taken as not shown.

These were weighed, and not built:

| Choice | Why not |
|---|---|
| Refuse plain TCP, and give `kelpie up` Unix sockets | It breaks every program that uses `cluster.json`'s `nbd` address, and remote tools with no key |
| Tie a URL to the first user who opens it | A watcher sees the command line before the tool connects |
| Read `/proc/net/tcp` | It walks every socket, on the thread that serves guests, and can miss one |

## What is left, and why it must be

Take a tool on another host that is given a URL, and nothing else, and another user there who has read it. That user can run the same program with the same arguments, first. The node then gets the same bytes from the same address as it would from the rightful tool, so it must serve both or neither. Whatever else the tool could be given must be kept off its command line, and is then a key: that is `--nbd-tls-psk`.

So the one change left is to serve neither, and refuse every URL from another host without a key. That would withdraw a documented use, from operators who have chosen such an address and been warned at each start, and change nothing under the defaults. It hasn't been built.

A Unix socket does show who its client is, but not whom the URL was meant for. Operators ask for URLs that other users' tools then use, so its permissions are the only word on that.

## Tests

`a_url_on_a_tools_command_line_is_of_no_use_to_another_user` is now a plain test, and takes the way out that the refusal names. `a_url_on_a_command_line_is_of_no_use_to_others_on_a_remote_tools_host` is expected to fail.
