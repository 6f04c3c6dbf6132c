# Nodes that answer heartbeats but can't store data

**The problem.** On real processes, a node with TCP blocked or its large packets dropped, in either direction, was still up after three minutes, with
`--repair-after 3s`. In two of those four cases health was `ok`. A node with a frozen drive went out, but kept the catalog's shards, and `status` asks nothing of a node that is out.

**Chosen** ([the rules](../docs/internals/epochs.md#sick-nodes)): neighbours exchange a large probe with a call back, the epoch records why a node is down, and it
must pass the same probes to return. It is the only detector that was built. In the simulator such a node is down after about 16 s.
An idle node pays for 1.2 probes a second, which is about 22 KB each way, and for twelve more sockets, at any size of cluster.

Only thought about:

- *Probing only after a call has failed.* It would keep an idle node silent, but an idle cluster would say `ok` with a third of some copies out of reach.
- *A node judging itself by its own calls.* One that can't be called sees nothing wrong, and one that can't call can't tell the voters.
- *Probes on an existing lane.* Behind repair they would mistake a busy node for a sick one, and on the control lane a lost packet would stall everything else.

**What went wrong on the way.**

- A sick node that was restarted came straight back: it had no links yet, and none is half of none.
- A node that could send no large packets went on offering its copies. Each fetch from it held the receiver's only turn for 30 s, and repair from
  healthy nodes never ended. Fetches from a sick node now have a turn of their own.
- One link that loses large packets marks nobody down, so calls must go round it, and the search for a relay now sends a large ping too.
  Sent after every failed call, that made a slow cluster's control traffic 14 times a healthy one's. It now follows only a prompt small ping.
