# Bug 4509: a cloned host takes the original's place at its next restart

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** If a host is cloned with its data directory, the clone's node is admitted in the original's place when that is next down for some seconds. The original then can't start, and its VMs have no disks, while health is `ok`. Stop the clone's node and empty its data directory, whatever the messages advise. No test repeats it.

## How it showed

In an outside test that recreated other systems' bug reports, by a model, in 3 runs of 3. The clone was refused while the original ran, but the packaged unit retries every second, and a pause of 6 s was enough (O1, R6). No data was lost. The clone is told to choose another `--name`, which is ignored, and then to drain and remove the member, which is the healthy original.

## Cause

Only read. `NameTaken` (`membership/src/start.rs`) is the only guard, and holds only while the other node answers. The clone knows that it is a copy and has seen the original running, but keeps none of that.

## Fix to try

No fix has been tried. Have a folder that has met a running node with its own id record that, and refuse to start until it is emptied or an operator says so. Say whose copy it is, and show it in `status`.
