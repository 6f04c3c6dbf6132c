# Bug 915: a late host that hears only a stray becomes one

Status: fixed.

## How it showed

The rule's author listed it. [An attack on eras](../attack-on-eras.md) ran it in the simulator, with eight hosts. The late one had the right backup, and stopped with the message for later files. So one stray costs two hosts, and two can cost any number.

## Cause

A rebooted host asks its voters before it takes a later epoch of its own era, but takes it if they are silent. After a plain power cut it may need that epoch to find the present voters. It then stores the epoch, and has lost the one that it could have gone on from.

## Fix

Silence no longer counts as consent. The host leaves the epoch while three of its voters may yet call it undone. It needn't take the epoch on to find the present voters: it asks that epoch's members, and three vouchers are enough.

## Tests

`a_late_host_that_hears_only_a_stray_at_first_is_let_in` passes with its schedule unchanged. The model of eras fails without `WaitForVoters`.
