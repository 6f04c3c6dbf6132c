# Bug 3081: a prune gives up a backup that succeeds, and a slow S3 request is repeated with an old signature

Status: fixed.

## How it showed

By reading the library `object_store`. On a mock, `prune --unfinished` left a tombstone on a backup that then succeeded. It still restored, and the next backup read the whole disk. The second fault wasn't run.

## Cause

- S3 answers 409 while another conditional write of the same file is under way. After its retries the library reports that as "already exists". The prune then found no outcome, and took that for one that had been given up.
- The library repeated a request for up to 15 minutes with its first signature. It asks for under five.

## Fix

A prune that is refused the outcome's file must see that file, or see that the increment has been pruned. Otherwise it fails, and says to repeat it.

The library now stops after four minutes, which is less than one request may take. So a request that fails after that long is made anew, with a new signature, up to three times in all, as before.

## Tests

`conditions::a_backup_is_not_given_up_while_its_outcome_may_be_on_its_way` and `a_request_that_times_out_is_made_anew`, in the crate `backup`. No real S3 was at hand.
