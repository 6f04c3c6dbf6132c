# Bug 43: a power cut and one lost gateway strand its disks until `accept-loss`

Status: fixed.

## How it showed

After a power cut the gateway's host was removed, or came back empty, and one of a log's homes answered 20 ms late. When the VM
started elsewhere, `status` said that three or more keepers were lost. In the simulator, 6 of 20 runs ended so.

## Cause

The weak takeover installed the log on its homes under the provisional roster's stamp. While it waited for the slowest, START
committed and the roster was restamped. The writer then pointed the homes to that roster, which outranked their invitations, so they
retired. The joint roster named the seats that they had just given up. If the writer stopped before it noticed, the new set had lost three.

## Fix

`recruit` in `crates/cluster/log/src/writer/moving.rs` installs the newcomers again if the stamp changed meanwhile. So a joint roster only names seats that were
installed under the roster just before it, and no pointer of this writer's can outrank that.

## Cost

One more round of installs, in a move that overlaps the end of a weak takeover.

## Tests

`newcomers::a_disk_outlives_a_power_cut_and_the_removal_of_its_gateway` and `a_disk_outlives_a_power_cut_that_empties_its_gateway`, in the simulator, with two controls.
Both failed without the fix.
On real processes, all 24 disks of the original case now open.

## Attack

By reading only. Nothing waits between the last install and the joint roster, an install outranks every pointer up to its stamp, and only the end of a takeover restamps from outside the loop, so that ends. Nothing was found.
