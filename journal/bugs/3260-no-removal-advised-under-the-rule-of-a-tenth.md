# Bug 3260: after a power cut, the status advises no removal of a dead host that wasn't a voter

Status: fixed.

## How it showed

Seeds 108, with and without `--fill`, and 2126 never became healthy. In 108, one host of seven is gone for good, another is emptied, and four lose power. In 2126, two of ten are gone, and the rest lose power. All five voters answer.
Promise S13 says that one `member remove` is then enough, and the simulator's operator runs it only if the status advises it. The status advised `confirm-voter` and `resume`, and no removal. No data was at risk.

## Cause

By [the rule of a tenth](../rule-of-a-tenth.md), rebooted voters that lack too many hosts count as copies, and so ask to be confirmed. The status advised no removal while voters asked for that, since until this rule no absent host could be the reason. The removal itself worked: a round doesn't wait for the hosts that it gives up.

## Fix

If voters ask to be confirmed, one of them waits for hosts, and one or two hosts that aren't `out` are missing, the status also advises bringing those back or removing them. With more missing it advises what it did before, since a removal could lose data and they are probably booting.

Teaching the simulator's operator to run `resume` or `confirm-voter` was only thought about. It would have stopped checking S13.

## What is left

If the voters have a second reason to be confirmed, such as anchors that are no evidence, the removal should be refused and point to `confirm-voter`, which the status names first. That wasn't run. A host that is `out` was still named late ([bug 3240](3240-advice-takes-two-removals.md)).

## Tests

The seeds failed before the fix and pass with it, with the simulator unchanged. `old_sets::one_removal_is_advised_for_hosts_that_are_no_voters_and_miss_a_power_cut` came with it, and wasn't run without it.
