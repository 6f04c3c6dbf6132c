# Bug 2488: a token's prefix doesn't confine the paths of its sockets

Status: open.

Harm: security.

Known issue: A token with a prefix can attach its own disk at any free socket path, such as that of another customer's stopped VM, whose own `attach` is then refused. Never start a VM whose `attach` failed; libvirt's hook doesn't.

## How it showed

[A comparison of the documents](../documents-and-promises.md), against X1. A test confirms that such a token can attach its disk at the path that another customer's VM would use.

## Why it stays

Nothing says whose a free path is. Paths are the operator's choice, as in `web1/vda.sock`, so they needn't begin with the prefix, and requiring that would refuse set-ups that follow the manual. A token would need a folder of its own, which is a new setting and a new format.

## Tests

`tenants::a_tenant_cannot_take_the_path_of_anothers_stopped_vm` is expected to fail.
