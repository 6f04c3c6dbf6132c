# Bad reads

**The problem.** Found by reading the code. One failed or garbled read was taken for lasting damage: the store freed the
block's page or forgot the copy, a keeper dropped the record, and a start cut the store's log off there. With the same
hiccup on three drives, saved data was destroyed though every drive still had it. The simulator missed it because it
counted a drive with failing reads as one of the two that may be lost.

**Chosen.** `docs/objects.md` has the rules. Blocks get a fifth kind, *suspect*, that keeps its page. For metadata, the
proof of damage is the same wrong bytes twice (`env/reread.rs`). A controller that repeats zeros would pass that, so
the store first reads its own head, and the keeper never believes zeros while running. The simulator's `BadReads` fault
now fails, garbles or blanks reads on any number of drives, and counts none of them as lost.

**That was not enough at start.** The swarm started two of three keepers during blank reads. Both took zeros, read twice, for
their files, and 17 logs were stranded for good. The store's head could be lost the same way. Now every such proof has a
*witness*, a page of known contents that must read well after each of the two reads. Checking it only before and after
the pair would miss a fault that fits in between. It is a file of its own, since a manifest or head can't vouch for itself.
Reading the code also showed that an identity file that failed to read gave way to its twin, which can be one promise older.
Now the start fails instead, unless twelve more reads fail while the witness never does.

The same proof lets a keeper start with bad sectors in its segments.

**The last good copy on a draining node.** In another seed two holders were destroyed and the third was drained while it read
badly. The new homes got blocks without bytes, and asked for them only in the partition's order, which leaves out draining
nodes. Nothing was lost, but nothing was mended. Now a node with a surplus copy tells a damaged home to fetch from it.

**Only thought about.**
- Having a damaged home ask every node. That is a broadcast for each damaged copy, and the node with the surplus already knows.
- Halting at the first unreadable map. Simplest, but every hiccup would cost guests a reconnect, and two bad sectors a node.
- Marking blocks in memory alone. After a restart the copy would vouch for itself, and a surplus copy could be dropped.
- Replacing a copy with an unreadable map in one step. It would leak the old pages of all that was touched in a hiccup.

**What it costs.** A good read does what it did before. A start reads the keeper's segments twice; that wasn't timed.

**What is left.**
- A drive that gives the same wrong bytes twice, for one place only, and later the right ones, is still believed.
  So is the page cache, on a file system without direct I/O.
- A copy dropped for its map leaks its data pages, since only the map names them.
- A lasting bad sector in both mirrors of the store's log, or more than 64 in one of the keeper's segments, keeps the node from starting.

**Met on the way.** A draft read a new node's empty identity files twice. That moved the random draws, and
seed 94 of `no_amount_of_silence_gives_two_epochs_one_number` halted agreement: of five nodes only three were voters, and
two of those had been wiped. The needless read is gone and the seed passes again, but that state could still be reached;
[epoch-agreement.md](epoch-agreement.md) says why that takes an operator.
