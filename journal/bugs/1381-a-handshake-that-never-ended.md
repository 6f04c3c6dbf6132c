# Bug 1381: one NBD handshake got no answer after a power cut

Status: open.

Harm: stop.

Known issue: Once, a client that connected over TCP just as its node was killed got no answer in 240 s. The cause is unknown. No test repeats it.

## How it showed

In `scripts/worst-day` on one machine, with 16 nodes of a development build at c3d0c5a2. The other 41 disks were served within 4.5 s of the cut, and health was `ok`. The logs weren't kept.

## What was tried

- About 24 more power cuts, each with 42 to 84 disks, showed nothing.
- A node answers or refuses an open by its deadline, so we suspect a connection that the dying listener forgot without a reset. NBD's server speaks first, so such a client sends nothing, and never finds out.
  But a script that connected to a listener as its process ended never hung, in 1,923 tries.

## Tests

None.
