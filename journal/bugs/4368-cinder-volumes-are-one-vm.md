# Bug 4368: a schedule takes all of Cinder's attached volumes for one VM

Status: fixed.

## How it showed

An outside test of backups, by a model, reserved three unrelated volumes as the driver does. They were paused and taken together. Once one was deleted, every run that was then kept stayed for ever on the others (E2).

## Cause

The driver maps every volume for the owner `cinder`, and the runner took an owner for a VM.

## Fix

The driver labels a volume with its server before it maps it, and labels those that are in use when `cinder-volume` starts. For that owner, the runner goes by the label. Volumes that lack it go by their host. `schedule/vms.rs` now has the one definition of a VM, for runs, shares and expiry.

| Only thought about | Against it |
|---|---|
| Ignoring that owner | A server's volumes were of one instant, if by accident, and would no longer be |
| An owner for each server | An attached volume's can't change, and a driver that went back to 0.4.0 couldn't unmap it |

## Cost

Two or three more calls for each attachment, and for each volume in use when `cinder-volume` starts. Runs that 0.4.0 took of strangers together don't expire, since no later run has all their disks.

## Tests

`cinders_volumes_go_by_their_server_or_else_by_their_host` and `test_an_attached_volume_says_which_server_has_it`. Cinder's part was read in its source (0525b3807b), and not run: it notes an attachment's server when it reserves the volume, which is before it calls the driver.

The fix's first tests were seen to fail without it.
