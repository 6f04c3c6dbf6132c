# Bug 1003: a host that disputes an era is silenced by the calls that it holds

Status: fixed.

## How it showed

`kelpie-sim --seed 1256` never became healthy. Of three hosts, one was rebooted and another rolled back to before the era, which takes `confirm-history`. `status` called that host silent, and so never asked for the word. No data was at stake.

Seed 4504 had the same shape and lanes. There the probes got through, but the word was given three times with no effect, presumably because its call timed out. The command succeeded each time, since it speaks only for the nodes that answer.

## Cause

A call of an unknown era is held for a second, in case the node is about to take that era on. A node that had already disputed the era held them all the same. That seed's lanes have room for eight calls, and 22 logs kept retrying, so the voters' probes timed out.

## Fix

Calls of a disputed epoch are refused at once. Those of an era that a node can never follow, or that it declines while it can prove its memory, are still held. By reading, that can fill only the lanes from the nodes of that era.

## Tests

`a_host_that_disputes_an_era_is_not_silenced_by_the_calls_of_that_era` fails without the fix. Both seeds pass with it.
