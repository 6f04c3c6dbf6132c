# Bug 2425: health is `degraded` for a moment with no fault

Status: open.

Harm: report.

Known issue: Health can be `degraded` for a moment, with "keeper seats wait", while a disk is created or changes gateways. Ask again, or use `kelpie recovery watch`.

## How it showed

On [the worst day](../worst-day.md), for a second or two at a time. In the simulator, twelve disks were created, written, moved and deleted, with 500 polls in each of 12 seeds.
The last seed had two such polls. Three seats were of a log that had been installed and not yet briefed, as in a creation. Five were of a log that follows its gateway, and had no writer just then.

## Cause

A keeper can't tell those states from a creation that was cut short, or from a log whose writer has died.

## Why it stays

`ok` also lets the surveyor forget earlier losses, so it must never come early. Excusing a seat for some seconds would have a timer decide that. Nothing was built.

## Tests

`advice::false_alarms::health_stays_ok_while_a_disk_is_created` is expected to fail.
