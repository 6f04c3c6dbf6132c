# Bug 4502: a log device that fails only the logs' writes makes its node exit once a second, without end

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** If the drive under `--data` fails writes to the logs' files and takes others, its node exits and restarts about once a second. Its guests get no answers, it never goes `out`, so its data isn't re-copied, and `status` doesn't name the drive. Stop the node, and replace the drive. No test repeats it.

## How it showed

In an outside test of membership, by a model, in 2 runs of 2. The node exited 42 to 46 times in a minute, and each start took an epoch. With a `repair-after` of 15 s it never went out (S17, O7). A device that fails every write costs the guest 0.3 s, and the node goes out.

## Cause

The log confirms the exits, and the rest was only read. One good write to another file decides that a restart will help (`node/src/health/log_device.rs`), and no process remembers the earlier exits. Each new life announces itself as up before it has missed five heartbeats, so neither `Downtime` nor probation sees a fall. Any quick loop of crashes should do the same.

## Fix to try

No fix has been tried. Count such exits in the run directory, and set the data directory aside at the second within a few minutes. Have the voters count new lives as falls.
