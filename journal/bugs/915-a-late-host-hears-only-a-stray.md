# Bug 915: a late host that hears only a stray becomes one

Status: open.

Known issue: after a restore, a host that starts late and reaches a later folder, but not three of its voters, takes on that folder's epoch and is then refused itself. Its files are kept: name it in `accept-loss`, and start it once with `--rejoin`.

## How it showed

The rule's author listed it. [An attack on eras](../attack-on-eras.md) ran it in the simulator, with eight hosts. The late one had the right backup, and stopped with the message for later files. So one stray costs two hosts, and two can cost any number.

## Cause

A rebooted host asks its voters before it takes a later epoch of its own era, but takes it if they are silent. After a plain power cut it may need that epoch to find the present voters. It then stores the epoch, and has lost the one that it could have gone on from.

## What was tried

Nothing was built. A node could keep its own epoch until it has been listed in a later one, but its logs and stores are labelled meanwhile.

## Tests

`a_late_host_that_hears_only_a_stray_at_first_is_let_in` is expected to fail.
