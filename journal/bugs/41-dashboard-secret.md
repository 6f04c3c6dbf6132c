# Bug 41: the dashboard takes the cluster's secret in a plain-HTTP page, and any local user can take its port

Status: partly fixed.

Known issue: While a node restarts, any user of its host can take its API port, or another above 1023. That keeps the node from starting, and can show the dashboard key to that user. Ports below 1024 would be safe, but the packaged unit may not bind them.

## How it showed

By reading, and with a web server that `nobody` started on port 7401 while the node was away. The node then couldn't start, and operators would have typed the cluster's secret into that user's page.

## Cause

The dashboard only reads, but signed with the one key that can do everything. And nothing holds a node's ports between two of its processes.

## Fix

The page now asks for what `kelpie dashboard-key` prints. That is derived one way from the secret, and a node takes it only for GET, which shows no disk's contents and no export's name. The secret doesn't open the page any more.

Nothing has been tried for the port. systemd could hold it, in a socket unit.

## Cost

One more command, and one more signature to check on a request that the secret didn't sign.

## Tests

`the_dashboards_key_can_look_and_do_nothing_else` fails if the key is taken for more than GET. `the_dashboard_shows_a_running_cluster_in_a_browser` now uses that key.
`a_node_comes_back_though_a_local_user_has_taken_its_apis_port` is expected to fail.

## Attack

A review read the API's guard: the dashboard's key passes only for GET, and earns its connection no trust. Nothing was run.
