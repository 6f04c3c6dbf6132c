# Bug 115: a delete or rollback goes ahead under a bare name's client whose gateway is silent

Status: fixed.

## How it showed

A client had a disk by its bare name, and its gateway was paused. A delete through another node succeeded, and so did a rollback, which undid the client's saved writes. C4 says that both are refused while a client is on the disk.

## Cause

`Disk::act` refused them only if the gateway that the log names answered. Silence counted as having no client, so a timeout decided.
The rule that a silent gateway's disk moves within 5 s doesn't excuse this, since it speaks only of connecting through another node. It does cover `disk export`, which is such a connection.
An unforced `disk attach` ends such a client too. That loses no answered write, and is no more than a connection may do.

## Fix

Both are refused while the log names an attachment whose gateway is silent (`Refusal::MayBeInUse`). The refusal names the node, and advises `disk attach --force` and then `disk detach`.
It also ends when that node answers or is removed, or when a client has opened the disk elsewhere.

## Cost

A dead gateway looks the same. So its bare-name disks can't be deleted or rolled back without those two commands, even if their clients left up to 2 s before it died. Protocol: one more refusal.

## Tests

`a_delete_is_refused_under_a_bare_names_client_whose_gateway_is_paused` and `a_rollback_is_refused_under_a_bare_names_client_whose_gateway_is_paused` failed without the fix, and are the original case.
`a_dead_gateways_disk_is_rolled_back_or_deleted_once_the_refusals_advice_is_followed` checks the way out. The simulator's seeds accept the new refusal only if there has been a fault since the disk's last client came.

## Attack

A review got round the refusal by giving the gateway's address away, which is [bug 203](203-gateway-without-its-address-taken-for-gone.md), and checked that a removal or a replacement ends it.
The seeds always accepted the refusal for a disk that had no last client, and now do so only during a fault, or if the node named isn't running. The delete of a stopped disk asked no gateway, which is [bug 283](283-stopped-disk-deleted-under-a-client.md).
