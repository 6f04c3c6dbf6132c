# Following the runbook

The runbook's commands were run from the page, on a package built from a release binary. Each host was a Debian root with its
own systemd, in network, mount and process namespaces on one machine. A power cut was SIGKILL to every host's init, so it lost
no cached writes. `ssh` was replaced by entering the namespace, and the upgrade reinstalled the same version.

What that showed:

- Without a secret, `systemctl start` succeeded and did nothing. The unit's condition is now an assertion.
- `systemctl restart kelpie; kelpie recovery watch` failed with "connection refused", and a mistake in the settings didn't
  fail `systemctl start`. The node now tells systemd when its ports are open. Waiting until it has joined (thought about) would
  make the command hang on a new host whose cluster can't admit it yet.
- `recovery watch` said "Degraded: nothing to copy". It now gives the first problem. A paused scrub didn't show in `status`.
- With three of five hosts destroyed and the loss accepted, 2 of 52 objects were gone, and health was `ok`. Only `check`
  finds an object that nobody has a copy of, so the runbook says so.
- A wrong guess: that a lost host's drive could come back at a new address. With two other voters missing, the survivors still
  couldn't reach it after 15 s, and an export failed. At its old address it worked.
