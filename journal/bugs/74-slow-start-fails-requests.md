# Bug 74: a start of over 25 s gives vhost-user guests I/O errors

Status: fixed.

## How it showed

A node was restarted while its drive hung, and waited 30 s for it. Its guest's requests failed after 25 s, on a healthy cluster.

## Cause

Guests were let in before the node had opened its folders, so their time limits ran during its start.

## Fix

As for [bug 53](53-failed-start-hangs-guests.md). To a guest, a node that is still opening is one that is down, which is only a pause. Requests are still timed while the node looks for its cluster.

## Cost

As for bug 53.

## Tests

`a_node_listens_for_its_vms_only_once_it_has_opened_its_folder` fails without the fix. It checks the order with a start that fails, and not with a slow one. In the original case, the guest carries on.

## Attack

A review read the order of a node's start, and found nothing. Nothing was run.
