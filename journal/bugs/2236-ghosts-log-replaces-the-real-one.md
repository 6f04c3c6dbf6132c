# Bug 2236: the real cluster takes the log of ghosts that began no era

Status: fixed.

## How it showed

Tracing [the one run in which two sides merged](1722-resume-after-a-rollback.md) showed that the margin only raised its price to two rollbacks. In the simulator, two hosts on snapshots and two that had long been `out` were resumed while agreement was held up. Then the real hosts started. They read the older block too.

## Cause

The ghosts had begun a branch of the log, and had seated their present incarnations. With no era of their own they took on the real epoch. That showed their roster to be old, but only a weak takeover heeded it. So their branch was strong, and replaced the real one.

## Fix

A seat counts towards no quorum if health has been `ok` without its node since the set was chosen (`Roster::was_done_without`). The ghosts' writer resigns, and the log has two histories, of which an operator keeps one.

The first fix still lost the log: a writer that had resigned went on to invite its new keepers, which erased them. It now invites nobody. The block was then still unreadable, until the ghosts' keepers also stopped giving their checkpoint to holders, who free what it doesn't name.

A real writer that is behind can seat such a node too. Until it has dated the set anew, which it does on getting the epoch, the log has that many fewer failures to spare. Three rolled-back members are still a quorum, which is beyond the two losses.

Having every resume wait for an era was only thought through. A disk with four keepers would then also wait for four voters.

## Tests

`rivals::ghosts_that_have_begun_no_era_replace_none_of_the_real_clusters_logs` reads the older block at a real host with the rule taken out. It also follows the way out. No model has the rule: that of histories has no epochs.
