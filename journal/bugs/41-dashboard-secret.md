# Bug 41: the dashboard takes the cluster's secret in a plain-HTTP page, and any local user can take its port

Status: partly fixed.

Harm: stop.

Known issue: **Hosts and drives.** If a node uses a port above 1023, as those of `kelpie up` do, any user of its host can take the port during a restart, and the node then can't start. Use the package's ports, 340 to 342, and check that you haven't kept others from an older `kelpie.toml`.

## How it showed

By reading, and with a web server that `nobody` started on port 7401 while the node was away. The node then couldn't start, and operators would have typed the cluster's secret into that user's page.

## Cause

The dashboard only reads, but signed with the one key that can do everything. And nothing holds a node's ports between two of its processes.

## Fix

The page now asks for what `kelpie dashboard-key` prints. A node takes that only for GET, which shows no disk's contents and no export's name. Neither the secret nor a token opens the page.

The key was at first derived from the secret, so whoever took the port could read it from the browser and use it for ever. Now the command checks a node's certificate and asks it for one, which is a MAC under a key that the process drew at its start. A port can be taken only once that process, and so the key, is dead.
A key for every node would outlive the node whose port was taken. Having the page trade a token for a key would still train operators to type lasting credentials into it.

The package's ports are now 340 to 342, which no ordinary user may bind, and the unit gives the node `CAP_NET_BIND_SERVICE`. They are unassigned, and below those that NFS clients pick.
A socket unit would have started a stopped node at the next heartbeat, and hidden a dead one from its peers. A higher port is still open to anyone while its node is away, since nothing holds it then.
Starting without the API's port was weighed, and not built. The same user can take the peers' port instead, and browsers would go on reaching that user while the node looked healthy.

## Why the rest can't be fixed

Linux gives a free port above 1023 to whoever binds it first. A port is held only by a running process, and after a kill or a reboot none of Kelpie's need be running. A node that an ordinary user starts has no right that the other user lacks, so nothing that it does beforehand can keep the port, or take it back.
Nor can it move: its peers and browsers know it by that port. And a page that came by plain HTTP can't prove whose it is, since the other user can serve a copy.
So it takes a privilege, which is what the package uses.

## Cost

One more command, again after each restart of that node.

The packaged ports change from 7400 to 7402, and the node has one capability. A host that keeps its old `kelpie.toml` keeps its old ports, and the hole, and its commands need `KELPIE_API`.

## Tests

`the_dashboards_key_can_look_and_do_nothing_else` fails if the key is taken for more than GET. `the_dashboard_shows_a_running_cluster_in_a_browser` uses that key, and sees a token refused.
`a_dashboards_key_is_good_only_at_the_process_that_gave_it_and_while_its_token_lasts` tries it at a second server with the same secret.
`no_local_user_can_take_a_packaged_nodes_port_while_it_is_away` has a real user try each packaged port, before the node's start and after its death, and runs the node with the unit's user and capabilities.
It fails with the old ports. A real systemd hasn't been tried.
`a_node_with_high_ports_comes_back_though_a_local_user_has_taken_its_apis` is expected to fail.

## Attack

A review read the API's guard: the dashboard's key passes only for GET, and earns its connection no trust.
Another tried every path with seven methods on a real node, with no key, a wrong one and the dashboard's. Only that key's GETs and the public pages were answered, and none showed an export's name.
It put back the expected failure for high ports, which the quick start uses.
