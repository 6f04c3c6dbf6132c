# Bug 2425: health is `degraded` for a moment with no fault

Status: partly fixed.

Harm: report.

Known issue: While disks are created or change gateways, slowly or without a pause, health can be `degraded` with "keeper seats wait" though nothing is wrong. Ask again, or use `kelpie recovery watch`.

## How it showed

On [the worst day](../worst-day.md), for a second or two at a time. In the simulator, twelve disks were created, written, moved and deleted, with 500 polls in each of 12 seeds.
The last seed had two such polls. Three seats were of a log that had been installed and not yet briefed, as in a creation. Five were of a log that follows its gateway, and had no writer just then.

## Cause

A keeper can't tell those states from a creation that was cut short, or from a log whose writer has died.

## Fix

If nothing else is wrong, a status asks every node again, up to three times in 0.7 s, and gives the last round whole. No seat is excused, so `ok` means what it did. The surveyor still looks once.

## What is left, and why

A status is promised within 2 s, so seats that wait for longer are reported. Excusing them would have a timer decide when all is well, and `ok` lets the surveyor forget earlier losses.

## Cost

While only seats wait, a status takes 0.7 s longer and four rounds of reports. A round that couldn't end within the 2 s isn't begun. It wasn't timed on a large cluster.

## Tests

`advice::false_alarms::health_stays_ok_while_a_disk_is_created` fails without the fix. `health_stays_ok_while_a_disk_is_created_slowly` is expected to fail.
