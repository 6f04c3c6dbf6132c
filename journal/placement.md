# Placement

**The problem.** On 600 hosts in 30 racks, the fullest host must be within 10% of the mean, a join or loss must move at
most 1.1 times the least possible, and no rack may hold two copies. Against that, every distinct replica set is one more
way for hosts that die together to lose something.

**Computed** by `cargo run --release -p kelpie-epoch --example placement`, with equal partitions and one set of names.
*Join* and *loss* are copies made over the least possible. *Peers* share data with one host, and so share its repair. The last
two columns are the chance of losing anything when that many random hosts die for good at once: exact for three, and from
a million draws for six. The ring has since been taken out of that program; commit 66735ee still has it.

| Scheme | Fullest host | Join | Loss | Peers | Replica sets | 3 die | 6 die |
|---|---|---|---|---|---|---|---|
| Rendezvous, 2^14 partitions | +41.6% | 1.000 | 1.000 | 132 | 16,380 | 0.05% | 0.9% |
| Rendezvous, 2^16 partitions | +17.8% | 1.000 | 1.000 | 384 | 65,460 | 0.18% | 3.6% |
| Rendezvous, 2^17 partitions | +12.5% | 1.000 | 1.000 | 506 | 130,782 | 0.37% | 7.0% |
| **Rendezvous, 2^18 partitions** | +7.3% | 1.000 | 1.000 | 578 | 261,016 | 0.73% | 13.5% |
| Rendezvous, 2^20 partitions | +4.1% | 1.000 | 1.000 | 580 | 1,031,823 | 2.88% | 44.1% |
| Ring, 128 points a host, 2^18 partitions | +17.1% | 1.000 | 1.000 | 328 | 59,164 | 0.17% | 3.2% |
| Ring, 1,024 points a host, 2^18 partitions | +9.6% | 1.000 | 1.000 | 552 | 183,145 | 0.51% | 9.8% |
| Ring, 4,096 points a host, 2^18 partitions | +9.0% | 1.000 | 1.000 | 571 | 235,945 | 0.66% | 12.4% |

**Chosen:** rendezvous hashing over 2^18 partitions, the fewest of those tried that keep within 10%. A ring with 1,024 points
just does so too, with fewer replica sets, but every node would hold 614,400 points and redo them for each epoch.
Rendezvous needs no table, and takes weights directly.

**The price** is plain in the table: with any hashing, evenness is bought with replica sets. When six hosts are destroyed in
the same moment, there is a 13.5% chance of losing a partition, which is one 262,144th of the data. Fixed copy sets would make
that rarer and each loss larger, and repair slower; they were only thought about. The margin is thin too: 2^18 leaves a host's
load with a spread of about 2.8%, so other names, or 1,000 hosts, can put the fullest past 10%.

**Look-ups** first scored every node and went over the scores once for each copy. Now they keep only hashes above a bar that
about 14 nodes pass, and rank everybody only when that shortlist can't prove its answer. A property test holds the two equal.
One run each, on a shared machine:

| Cluster | Before | After |
|---|---|---|
| 600 hosts, 30 racks | 3.3 µs | 1.0 µs |
| 600 hosts, 30 racks, four weights | 7.3 µs | 1.1 µs |
| 600 hosts, one rack | 5.8 µs | 1.0 µs |
| 1,000 hosts, 50 racks | 5.1 µs | 1.3 µs |
