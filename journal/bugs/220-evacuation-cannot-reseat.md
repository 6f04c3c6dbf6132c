# Bug 220: a disk stops if a host reboots while its log is being evacuated to it

Status: partly fixed.

Harm: stop.

Known issue: **Full drives.** While a disk's log is moving off full keepers, the disk can stop if two of the hosts that it is moving to are lost. One reboot is enough if the disk's gateway died during a burst of writes. Make room on the full hosts.

## How it showed

In a review of [bug 44](44-two-full-keepers.md)'s fix. Among six hosts two keepers are full, and the gateway dies with a tail of 12 MiB. The sixth host reboots while it is being sent that, and is back in a second.
A minute later the disk still can't be opened. It opens, whole, once the full keepers have room.

Of 72 random schedules, some with six or seven hosts stopped in the same way after a reboot, or after two nodes were emptied or rolled back.

## Cause

An evacuation's destination is final, since the new set may have commits that the old one lacks. A keeper that has rebooted is a new seat, so it can't be used until the evacuation is over.
A strong takeover doesn't relabel it, and the new set is made up to five with the very keepers that are full or dead. By reading, destinations that fill during the evacuation have the same effect.

## What was tried

A takeover was made to call off an evacuation under which nobody had served. The roster named the generation that began it, and a takeover whose prefix had no record by that one or a newer made it an ordinary move again, which could be evacuated anew.
The model's four evacuation scenarios were safe with that, once the records that an evacuation inherits counted as committed only with its START. The test below passed.

It was taken out, because it stopped disks that open without it. One was seed 18 of `full_schedules::evacuations`, among six hosts, where only the taker restarts. In another the newcomer and the taker died just after the disk had opened. Neither was traced.
Of 54 other schedules, one still stopped after a reboot. Calling off only an evacuation whose new set can no longer commit might do better.

The disk stopped before bug 44's fix too, so that is kept.

Relabelling the rebooted seat in a strong takeover was thought through, and not built. Its roster would have to be provisional, so one failure halfway would leave the disk waiting for the dead gateway even once there was room.

## Fix

The takeover now [trusts what was committed before](165-no-room-for-inherited-tail.md), so the disk opens. Write-back trims the tail, the evacuation ends, and the rebooted keeper is seated anew.

That leaves a burst, which has no receipt, and a weak takeover, which may trust none.

It also left some reboots with no burst: 3 of 62 random schedules among six hosts stopped, and 5 without [stamps](../ring.md). In the one that was traced, the full keepers had 950 KiB left when the takeover began, and were then sent inherited writes until 512 KiB were, which is all that those may take. The takeover had counted on the evacuation, and so trusted the receipts only afterwards, when the last writes no longer fitted.

So what a receipt covers now goes to such a keeper as a copy, which can't use the reserve. Its refusal still starts the evacuation. A short tail that fits in the reserve is sent as before, and so is any tail in a weak takeover. What counts as committed hasn't changed, so neither has the model.
With [bug 3510](3510-full-keepers-are-asked-before-a-newcomer.md)'s fix too, none of 300 schedules with a reboot stop, against 3 before.

Trusting the receipts at once was thought through, and not built. No log would then be evacuated unless it ended in a burst, and its tail would stay on two hosts.

## Tests

In `full_schedules::evacuations`, `an_evacuation_outlasts_the_reboot_of_its_newcomer` was an expected failure, and now writes too. The random schedules no longer excuse a reboot, and `a_failed_evacuation_leaves_full_keepers_their_reserve` has three that stopped.
`the_evacuation_of_a_burst_outlasts_the_reboot_of_its_newcomer` is expected to fail. Its control, with a restart, passes.
