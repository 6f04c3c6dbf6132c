# Bug 2881: a restore to before a change of the secret ends every older token

Status: open.

Harm: error.

Known issue: **Restoring or rolling back hosts.** If the data directories are restored to before a change of the secret, tokens and saved certificates from before that change stop working, though `kelpie token list` and `confirm-voter` still name the tokens. Revoke each, and create it again.

## How it showed

An outside test of operations copied the folders, changed the secret as the runbook says, and restored them. `confirm-voter` called a token valid. Its use failed with "is no node of the cluster that this secret or token is for, or its secret has changed over 90 times since".

## Cause

A token trusts the authority of the secret of its day. The old authority's endorsement of the new one is in the epoch, which the restore undoes. Only the old secret can sign it again, and the runbook's last step has overwritten that. So the client can't tell the node from an impostor, and doesn't send the token.

## What was done

The error names this cause and the way out, and the runbook's restore has it as a step.

No fix was tried. A client that trusted the node anyway would give its token to anybody. Keeping the endorsements beside the secret would need a new file that each host is given with it. An epoch doesn't record which authority a token trusts, so the listings can't mark those that have ended.

## Tests

`a_token_outlives_a_restore_to_before_a_change_of_the_secret` is expected to fail. `a_token_that_a_restore_has_ended_is_made_again_as_its_error_says` follows the advice.
