# The driver for Cinder

OpenStack couldn't use Kelpie. A trial driver of 29 lines had passed 50 of Tempest's tests, but it went by names, and attached nothing. [The manual](../docs/openstack.md) describes the real one. What follows was read in Cinder 29.0.0, os-brick 7.3.0 and Nova 34.1.0.

## Decisions

**It calls the HTTP API, and not `kelpie`.** Cinder usually runs in a container that has only Python, and the API needs nothing beyond the standard library. The price is a third copy of the rule for tickets, in about 25 lines. The part that has the rules imports nothing of Cinder's, so CI tests it with no OpenStack.

**A volume is the disk with its label.** Going by the name would take a renamed disk for a deleted one, and leak it. Storing the disk's id in Cinder's database leaves a gap if the driver is killed after creating it. A label is set with the disk, and its UUID is never used again.
So every operation lists by label, which asks every shard of the catalog. That wasn't timed among 40,000 disks. A token with a prefix would make volumes seem absent, so it is refused at the start.

**A creation that is held up can outlast its volume.** If Cinder gives it up and deletes the volume, it may yet make an unused disk with that label. At first a deletion was sent even if there was no disk, on the guess that its refusal would end the creation. A reader showed that such a refusal records nothing, so that went.

**Devices after a reboot.** Nova's `local` volumes do nothing in `connect_volume`, and a hard reboot doesn't ask Cinder again. So after a host's reboot its VMs would never start. Cinder asks for statistics each minute, and the status has a number for each start of each node, so the driver then repeats `map` at the nodes that have started. Its own first call repeats it for every attached volume, one at a time.
Having the device service map them at boot was only thought about. It would be quicker, but would change what `disk map` promises for Kubernetes too.

**No live migration.** It needs a device on two hosts at once, and `disk map` has no second part. That is the largest gap for a real cloud. Nova's `local` driver also has no `extend_volume`, so the driver says that it can't grow an attached volume.

## Tempest

With Cinder, Keystone, RabbitMQ and five nodes in one namespace, the whole of `tempest.api.volume` took six minutes: **144 passed, 15 were skipped and 3 failed.** All three failed in Tempest itself, on a client for Glance that it hadn't made, so the script now leaves them out. No disk was left, and `cinder-volume` logged no error.
The skipped ones want Nova, Neutron, Glance, backups, a second back end, multi-attach or adoption of existing disks. They include the main class of snapshot tests, and all that attach.

An earlier run began before the scheduler knew the back end, and five tests failed for that. The script now waits for the pool.

## Not run

`initialize_connection`, `terminate_connection` and `revert_to_snapshot` have never been called by Cinder, and no type with QoS has made a volume. Their logic is tested below that layer. The reboot in that test is a reservation with no device, and no real one.
