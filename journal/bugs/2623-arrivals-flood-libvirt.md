# Bug 2623: one customer's calls made others' migrations fail

Status: fixed.

## How it showed

An outside test of VMs. A token with a prefix kept 100 calls of `/v1/node/arrivals` going at each of six nodes, which was within its share. Another customer's `virsh migrate` failed after 9 s. That broke X8.

## Cause

Each such call can ask every node whether it is the source, and each runs `virsh` for that, eight at a time. The real question waited behind hundreds.

## Fix

At each node, a prefix has one question at a time for each other node, and the rest wait. So a customer has as many questions at a node as there are nodes, and not a hundred times that.
Refusing the call to such tokens was weighed. It would stop the migrations of a host whose hook has one.

The first fix let a prefix have one whole search at a time. In an outside test of it, 17 migrations from a hung node then made one from a healthy host fail.

## Cost

A hook whose token has a prefix asks one source about one domain at a time. The bound still grows with the cluster, and wasn't tried on a large one.

## Tests

`snapshot_sockets::a_customers_arrivals_ask_the_other_nodes_one_at_a_time_and_hold_up_nobody_elses` failed without the first fix. It required that a hung node hold up the other questions, and now requires that it doesn't.
