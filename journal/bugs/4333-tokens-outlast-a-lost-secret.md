# Bug 4333: tokens outlast a lost secret, though they are said to have ended

Status: fixed.

## How it showed

An outside test of upgrades, by a model, followed the manual's steps for a lost secret. `kelpie` refused an old token, as the manual says. A program with the new certificate deleted a disk with it.

## Cause

Only the client noticed, since a token names the old secret's authority. The nodes match its digest alone.

## Fix

Each node notes the id of the secret that it last used with the voters, in the file `secret-id`. If it starts without that one, and the epoch hasn't retired it, it refuses the tokens of its stored epoch at once, and has the voters suspend each. Format 11 can't suspend, so there the refusal lasts until the upgrade. With no such file, as at the first start of this release, it suspects nothing.

At first one node's word was enough. An outside test of this fix, by a model, started one host with only the new secret during a routine change, and every token was suspended. Now nothing is suspended until a majority of the voters say which secrets they have, and none has the old one. That host refuses the tokens by itself until the change is made. The same test found [bug 4338](4338-upgrade-after-going-back-suspends-tokens.md).

These were weighed, and not built:

| Choice | Why not |
|---|---|
| The id in the epoch | It takes a new format |
| Retire the old secret as leaked, which is one epoch | If every host was given a wrong file by mistake, the right one would be refused for good, and the tokens gone |
| Suspend every token that the cluster has now | A host that comes back a month later would suspend the new ones |

It costs an epoch for each token. A host that was away at the time suspends the old tokens again when it returns, if they were confirmed meanwhile. Tokens are suspended in the same way after a restore to before a change of the secret.

## Tests

`tokens_are_suspended_when_a_lost_secret_is_replaced_but_not_for_one_hosts_wrong_file_nor_again_later`, on real nodes, and `a_host_that_starts_with_only_the_new_secret_during_a_change_suspends_no_token`. `the_secret_changes_under_load_with_one_host_down_and_one_restarting` has a host that misses a routine change.

No test here was run without the fix. The outside test's own script showed the bug on 0.4.0, and no longer does.
