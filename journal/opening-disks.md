# Opening a disk takes one takeover

**Problem.** When thousands of guests connected at once, each cost about 80 calls, and some first requests waited 23 s. The goal was 25 calls.

Counting them by kind showed two takeovers. To check the export's token without disturbing anybody, the gateway asked the log's owner. An idle log has none, so a keeper took it over to answer. The gateway then had to find that keeper, ask it to give way, and take the log over again.

32 real nodes on four cores of a busy machine; 320 reserved disks whose logs are idle. Each guest connects and makes one durable write. Calls for each disk, in the first of three runs:

| | Ask | Append | Brief | Confirm | Dismiss | Others | All, in the three runs | CPU, ms |
|---|--:|--:|--:|--:|--:|--:|---|---|
| Before | 22.2 | 13.6 | 8.7 | 11.6 | 7.7 | 7.1 | 71, 72, 75 | 9.0, 9.7, 10.9 |
| After | 9.9 | 7.9 | 4.9 | 0.1 | 0 | 1.0 | **24, 23, 24** | 3.9, 4.2, 4.1 |

Three of those appends are the guest's write. The later binary was built for tests, with assertions on.

| Change | Gain by itself |
|---|---|
| The gateway takes a log that has no writer. If the keepers name one, it asks that as before, and never fences it. | About 39 calls. The old binary took 32 or 33 when its last call for the disk had happened to be answered by itself. |
| A takeover that began after the question needs no confirmation. | 3, counted |
| The connection doesn't describe the disk again before it attaches, which checks its pass anyway. | 3, counted |
| The commit of a new attachment's record is its confirmation. | 3, counted |
| A gateway that is the writer asks itself first. | With the last two, a guest that reconnects at once takes 7 or 8 calls, and took 26 to 34. |

Anybody can make up an export's name. So the first poll goes only where the homes lead, and a made-up id holds a place in the queue of takeovers for one round trip.

**Missed: after a power cut** an opening takes 109 to 112 calls, against 124 to 147, counting all that the nodes do as they start. Half are asks: a weak takeover hears every keeper, home and voter, and polls again while any is still starting. It also stores its roster three times. None of that was changed.
Every disk was served within 3.2 s of the nodes' start. In the simulator, 600 disks on 60 starved nodes are back after 54 s, and took 80 ([bug 1060](bugs/1060-600-starved-nodes-are-slow-to-return.md)).

A guest that connects within 2 s of its `disk attach` still finds the keeper that carried that out, and asks it to give way.

**Only thought about:** a fence that a keeper takes only if it knows of no writer, which would save the probe's five calls. It would change the log's protocol.
