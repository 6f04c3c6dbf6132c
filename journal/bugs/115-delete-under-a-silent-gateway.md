# Bug 115: a delete or rollback goes ahead under a bare name's client whose gateway is silent

Status: open.

Known issue: if a disk is open by its bare name and its node is paused or wholly cut off for 2 s, `disk delete` and `snapshot rollback` succeed instead of being refused, and the client gets errors for good; reserve every VM's disk with `kelpie disk attach`.

## How it showed

A client had a disk by its bare name, and its gateway was paused. A delete through another node succeeded, and so did a rollback, which undid the client's saved writes. C4 says that both are refused while a client is on the disk.

## Cause

`Disk::act` refuses them only if the gateway that the log names answers. Silence counts as having no client, so a timeout decides.
The rule that a silent gateway's disk moves within 5 s doesn't excuse this, since it speaks only of connecting through another node. It does cover `disk export`, which is such a connection.
An unforced `disk attach` ends such a client too. That loses no answered write, and is no more than a connection may do.

## What was tried

Refusing both whenever the gateway is silent takes one line. With it both tests below pass, and so did 31 other scripts about sessions and commands. It was not kept, since it isn't finished.
A dead gateway looks the same, so its disk couldn't be deleted until it is back or removed, even if its client had left just before. The refusal would say that there is a client, and name no way out.

That fix is still the one to make. It needs a refusal of its own that advises `disk attach --force` and then `disk detach`, and a run of the tests and the audit that delete disks after killing their gateways.

## Cost

None.

## Tests

`a_delete_is_refused_under_a_bare_names_client_whose_gateway_is_paused` and `a_rollback_is_refused_under_a_bare_names_client_whose_gateway_is_paused` are expected to fail.
Their control, `a_reserved_disk_is_neither_deleted_nor_rolled_back_while_its_gateway_is_paused`, passes.
