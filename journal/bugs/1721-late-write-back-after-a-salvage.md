# Bug 1721: a late write-back destroys blocks that were read after `accept-loss`

Status: fixed.

## How it showed

In an outside test of suspected losses. A gateway's write-back was held up in the network, the gateway was restarted, and three keepers died. After `accept-loss` 40 blocks read well. Then the packets got through, and 5 gave errors for good.

## Cause

A holder took a merge of any age. That is safe while every committed record stays in the log, and a salvage ends that. Freeing had the same hole.

## Fix

- A holder refuses merges and frees that were sent under an epoch from before the latest accepted loss. A sender that is alive tries again under the new one. A writer whose log needs a salvage resigns when it sees that epoch.
- `accept-loss` salvages no log until every member's holder has the epoch.
- A holder serves no read until the changes that it had taken before that epoch have ended.

No format changed. While some member can't get the epoch, `accept-loss` now salvages nothing, where it used to do the other members' logs and then exit 3. Its node's log names the member: mend it, or stop it and name it as lost. A holder that runs 0.2.0 isn't fenced.

One case is left, by reading. A merge that was given up on in a stalled drive's queue lands when that drive works again, and reads don't wait for it. It costs a block that was read only if that drive has the block's last copy.

## Tests

`late_changes::write_back_that_was_sent_before_a_loss_was_accepted_does_not_land_after` and `nor_does_freeing`. At first they had 16 slots, and passed without the fix. `model/fences.rs` has all three rules, and loses a block that was read without any one. It was written after the code, and leaves out the stalled drive. The outside test no longer shows the bug.
