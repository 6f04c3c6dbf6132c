# A node without its log device

## The problem

A device of its own for the log is the recommended set-up, and 600 hosts will lose several a year. Its node halted at the first failed write, and could then not start, so its VMs lost their disks although no data was gone ([bug 2482](bugs/2482-data-drive-ends-its-node.md)). A device that hung was borne, but no VM could be attached or detached at a socket there, since that waited for a note in the folder.

## The model

`model/src/log_devices.rs` was written first, beside [that of gateway-only nodes](gateway-only.md). It has 196,992 states, and needs each of its four rules: the keeper acknowledges nothing from memory; it is silent to takeovers, and never says that it has nothing; the drives stop before the node acts in an era that it hasn't stored; and a third folder isn't replaced before a repair. It is small, and takes the log's and the voters' own rules as given.

## What was chosen

**A dead device is a hung one that says so.** The cluster already bears a node that is down for its drive's sake and serves guests. So the node keeps its id and its role, and asks to be marked down as it does for a stall. No message, state or format is new, and it works before `cluster upgrade`.

Turning the member into a gateway-only one in the epoch was only thought about. It would have counted a device that may recover as a loss at once, needed the voters before any guest could go on, and needed a way back.

**Tasks are parked, and not dropped.** The keeper's files and all the drives run on a runtime whose `halt` blows a fuse (`env/fuse.rs`). After that none of their tasks is polled again. A drive's own scope drops its tasks, but the keeper's were never written for that, and a task that is never polled is only a slow one. The keeper's and the holder's calls are then withdrawn, and answered "busy", so nobody waits for them.

**Nothing is taken up again in the same process.** After a failed fsync only a start can tell what the files hold. So a device that passes a test at once ends the node as before, and one that recovers later ends it then.

**The drives stop too,** though they are sound. Their labels name eras, and the list of failed drives is in the folder. With them stopped, the gateway may take on an era or a format that it can't store. A device that only hangs is set aside in the same way if that happens while it has guests.

**`detach --if-down` pings a node that is down for its drive.** A platform's HA would otherwise take a running VM's disk. That was already so for a stall.

## Figures

The longest wait of a write and a read together, in the simulator, over three seeds and the 70 s after the fault, was 7.0 ms, on its own host or another. Most of those reads go to holders.

On ext4 over a real failing device, with a debug build on a busy machine, a guest's longest round of eight writes, a flush and a read took 55 to 93 ms, over both engines and both faults.

In one run of the row `dead-log-device` at `04ec04bb`, the node ran on and its guests had no error. Their durable p99 went from 25 to 29 ms, and their longest wait was 259.
The other hosts' went from 30 to 38. Their longest wait, of 292 ms, misses the goal of 250, as did the 253 before the fault. The VM waited 21 s in all for its host's cores.

## What went wrong

The first version waited for three good probes, 2 s apart, before it took a device back. `bad_reads_on_every_drive_at_once_lose_nothing` then failed: all three nodes exited 6 s after their drives were mended, when the script had stopped restarting them. A node with no guests has no reason to wait, and now exits at the first good probe. That probe also didn't compare what it read, so a device that returns rubbish would have passed.

## What is left

- A node can't start without the device ([bug 3660](bugs/3660-no-start-without-the-log-device.md)), nor after a kill while any drive hangs ([bug 52](bugs/52-hung-drive-blocks-restart.md)).
- The spool is still in the folder ([bug 2620](bugs/2620-spooled-queue-on-a-hung-drive.md)).
- A device that fails the keeper's writes and passes the probe still ends its node at each failure.
- By its source, systemd stops a mount from `fstab` whose device vanishes, and the units that need it. The runbook has the option against that, which wasn't run.
