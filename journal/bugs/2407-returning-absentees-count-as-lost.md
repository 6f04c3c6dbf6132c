# Bug 2407: one loss while absent hosts are being seated again takes `accept-loss`

Status: fixed.

## How it showed

In an outside test of resumes. n0 to n2 resumed and served. n2's drive hung for 3 s while n3 and n4 booted, and n0's drive was then lost. Most disks stayed stopped with all five running (2 runs of 2). `accept-loss --yes` ended that, and lost no write.

## Cause

An invitation gives an absent keeper a new tenure. Until the move has ended, its excused seat in the old set therefore counted as lost. Two of those and the emptied host make three.

## Fix

An excused seat has acknowledged nothing. So once its node has joined the roster's branch it is unproven and not lost, on the same conditions as before the invitation (`Answers::is_being_reseated`).

The model then found a stop that we hadn't thought of, in two forms: a second resume cuts the move short, and the absentees are left with a new tenure on the parent branch. That stays, as part of [bug 1600](1600-absent-hosts-count-as-losses.md).
Ignoring their tenure altogether would end it. We only thought that through, and dropped it: a real keeper's new tenure is also one of the few signs that the chosen branch is a drill's.

## Tests

`interrupted_resumes::one_loss_needs_no_operator_while_absent_hosts_are_seated_again` was the expected failure, and fails without the fix.
The model's `histories_resume_reseat` stops without `InvitedAbsenteesAreNoLoss`. With it, `histories_resume_reseat_interrupted` is safe in 8.2 million states, and `histories_false_word_reseat` in 1.2 million.
