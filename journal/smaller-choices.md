# Smaller choices

These were written down after the fact. In each, one thing was built, and the alternatives were only thought about.

**Old formats are refused, not converted.** Nothing has been released, and a converter would be code that no user needs. A node names the format that it found, and exits.
Our mistake was to change formats more than once without changing the number, so folders from commits between the numbers are not recognised as foreign.
The first release has to end this: it needs a way to upgrade one host at a time.

**A node whose drive has stopped asks to be marked down.** Heartbeats never touch the drive, so such a node looks well for ever, and its data would never be copied elsewhere.
It asks when an operation has been outstanding for 4 s at two looks in a row; one look would accuse the drive of a node that had merely been paused. The first version watched only
the store, and never fired: gateways send no write-back to a node that has left an append unanswered. It now watches the keeper's file too. A drive that is only slow, or full, is routed around.

**Flattening rewrites a clone's inherited blocks as ordinary writes,** in the guest's order, a second's worth for each command. So it needs no protocol of its own, survives a takeover, and can't
overwrite a newer write. Copying between holders would be cheaper: this way the bytes pass through the gateway and the log.

**A disk's limits are part of its state,** in its log, so they follow it from gateway to gateway. A request that is held back by them is not timed, or a low limit would turn into errors.
That later shaped [the time limit of queued requests](queued-requests.md).

**The scrubber takes 4 MiB/s beside guests, and 16 when idle.** Those were guesses. They are too low for the target: by arithmetic, one round of a busy host's 20 TB takes about
two months. An operator can raise the rate with `kelpie scrub`; it should be set from the size of the drive. [Now it is](checking.md#the-scrubber).
