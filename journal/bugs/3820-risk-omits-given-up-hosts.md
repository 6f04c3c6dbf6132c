# Bug 3820: the next step's risk says nothing of hosts that were given up

Status: fixed.

## How it showed

[An outside check](../outside-comebacks.md) stopped four of seven hosts, gave them up with `accept-loss`, and let guests write on. After a power cut only those four were started.
Their status named `resume`, and then `resume --yes`. Each `Risk` spoke only of restored files and of a lost last write, and no host had either. After both commands, 4 disks of 10 served old blocks, up to 529 of 1,024.

## Cause

That is [bug 3001](3001-an-operators-word-is-false.md)'s false word. The check that prevents it was only in one of the status's many problems, and neither in `Risk` nor in the runbook's table.

## Fix

Every step that goes on tells the operator to check first that no running host was given up or removed, and so does the runbook. A removal's risk also names a rollback that no anchor shows. The outside check wasn't run again, since only words changed.

## Tests

`every_step_that_goes_on_warns_of_hosts_that_were_given_up_or_restored`, in `kelpie-node-api`.
