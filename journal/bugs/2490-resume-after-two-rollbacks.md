# Bug 2490: a resume undoes saved writes if two running hosts were rolled back unseen

Status: fixed.

A host that [its anchor](../anchor.md) accuses takes no operator's word. `a_resume_counts_on_no_volume_that_has_gone_back` is the test. With whole hosts, or snapshots from the last second, the word is false and nothing shows that, which is [bug 3001](3001-an-operators-word-is-false.md).

The rest of this page is from before the anchor. Where it says a snapshot of a volume, that now takes the whole host.

## How it showed

[A comparison of the documents](../documents-and-promises.md). D2 bears any two rollbacks. Since [bug 1722](1722-resume-after-a-rollback.md) a resume bears one, and the manual called the rest an operator's mistake.

## Why it stays

A write is on n0, n1 and n2. n1 stays away, and n0 and n2 go back to snapshots of their volumes. The four that run have the same bits as if that write had never been made, and then a resume must serve the disk. So it does in both cases.
The only guard is to wait for n1, which is what Kelpie does unless it is told to resume.

## Tests

`resuming::a_resume_bears_two_rollbacks_that_left_no_sign` is expected to fail.
