# Bug 621: a `member remove` that exited 3 takes effect after its repeat was refused

Status: partly fixed.

Harm: data.

Known issue: A cluster command that exited 3 can still take effect for 30 s, if its repeat was refused while the voters couldn't agree. A `member remove` can do so only if it arrives at another node than its repeat, or that node has restarted. Neither that nor `accept-loss` can once a node that it names has been marked up or down. Both are for good, so look at `kelpie member list` again after a minute.

## How it showed

A tester's proxy held a `member remove` of a stopped node, which exited 3. The node came back, and the repeat was refused. The node was stopped again, the first request arrived, and the node was removed for good. No data was lost.

## Cause

Only a command that is carried out uses up a ticket: it leaves a receipt in the epoch, or raises the drives' revision. A disk's commands record their refusals too.

## Fix

A refused drive command now raises the revision (`drives/src/commands.rs`).

A refused command on the cluster is recorded in an epoch, by a hash of the command, which supersedes that command's earlier tickets and no other's (`node/cluster.rs`). `member remove` sends even a removal that it expects to be refused.

That takes voters who can agree, and format 11. Without voters nothing can be recorded, so the only true status would be 3. But those refusals are the ones that say which hosts to bring back, and a script that repeats on 3 would never stop. They still exit 1.
`resume`, `confirm-voter` and `confirm-history` are for just that time, so theirs are never recorded.

An outside test of this fix found that a bare `accept-loss --yes` is refused by the client, which records nothing.

## The second fix

The harm was listed as a needless error. But a host that is given up is gone for good, with whatever only it had. Two rules narrow it (`node/src/admin/cluster/refusals.rs`):

- `member remove` and `accept-loss` are superseded if a node that they name has changed since their ticket. A client that still waits takes a new one. That ends the case of the bare `accept-loss` with no new call, since it is refused only once the node is back.
- A node remembers each removal that it has refused unrecorded. When that command comes again with a ticket from then, the node records the refusal first, and supersedes it.

What is left needs something stored while the voters can store nothing. Asking every member for its unrecorded refusals was only thought through: the one that has it may be silent by then.

## Cost

A refused drive command makes others on that node start again. A refused command on the cluster costs an epoch, and a refused removal works out what is at stake twice.

## Tests

`a_drive_command_cannot_take_effect_after_its_repeat_was_refused` and `a_removal_cannot_take_effect_after_its_repeat_was_refused` fail without the fix. So does `a_refusal_ends_the_earlier_attempts_of_that_command_and_of_no_other`.
`a_removal_cannot_take_effect_after_its_repeat_was_refused_for_lack_of_voters` and `a_bare_accept_loss_cannot_take_effect_after_its_repeat_was_refused` were expected failures until the second fix. `a_node_remembers_a_refusal_that_the_voters_could_not_record` is its second rule's. The same steps at another node are expected to fail: `a_refusal_that_the_voters_could_not_record_ends_an_attempt_at_another_node`.

## Attack

A tester's proxy held a `drive add` of a missing folder, and a `drive remove` of an undrained drive. Each repeat was refused, the reason was taken away, and the held request was then superseded, the `add` also across a crash of the node.
With no repeat, the held `add` took effect. Beside two loops of refused commands, 30 drains of 30 succeeded. Nothing was found. Commands on the cluster weren't tried.
