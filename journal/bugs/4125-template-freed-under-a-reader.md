# Bug 4125: Proxmox frees a template that another host is reading

Status: open.

Harm: error.

Known issue: **Running, saving and migrating VMs.** If a Proxmox template's volume is freed while another host is reading it, as for a full clone or a backup, it is deleted all the same, and the reader gets I/O errors. Linked clones are unharmed. Let such jobs finish before you run `pvesm free`.

## How it showed

In [an outside test](../outside-drivers.md), `qemu-io` had a template open at one host, and `free_image` succeeded at another. The next read failed. That breaks C20.

## Cause

A template is read through a snapshot, and a snapshot's readers are on no record. The plugin asks only its own node whether there are any. By reading, the same goes for a plain volume's snapshots.

## What was tried

No fix. The plugin could ask every node, but then one host that is down would refuse every delete.

## Tests

`a_template_is_not_freed_while_another_host_reads_it` is expected to fail.
