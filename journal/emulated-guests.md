# Faults of the emulator that runs the tests' guests

`a_guest_sees_only_a_pause_when_its_node_restarts` once hung in CI for its whole 600 s, and printed nothing. The relay's pipelining had just been rewritten, so a lost wake-up was the first guess. Reading the relay and the NBD server found none.
The search found three faults in QEMU's emulator, each of which shows with no Kelpie. The guest was Debian's Linux 6.1.197, under QEMU 7.2.22 unless said, on 32 cores at a load of 25 to 240.

## A stale translation of patched code

Linux patches its own code by way of a breakpoint. With two emulated CPUs, one can then spin for ever between the patched address and the breakpoint's handler. That fits a translation that has kept the breakpoint; QEMU's source wasn't read.

| Trial | Hung |
|---|--:|
| the test as it was | 0 of 621 |
| boots alone, with no Kelpie | 0 of 213 |
| the test's background `dd` and `wait`, with no Kelpie | 0 of 10,195 |
| its node's restarts, in one boot | 0 of 218 |
| rounds of 20 writes to `sched_schedstats`, which patch the kernel, with no Kelpie | **6 of 40** |
| those with `thread=single` | 0 of 712 |
| those with `-smp 1,maxcpus=2` | 0 of 948 |
| the test as it was, with random sleeps in QEMU's translating and invalidating | **1 of 80** |
| the test as it is, with those sleeps | 0 of 64 |

In the test's hang, one CPU spun at `urandom_read_iter+0xb` and in the same handler as before. The kernel patches that code once it has enough entropy, and the test's four writers all began to read `/dev/urandom` just then.
Six more of those 80 overran the trial's 120 s, but were still at work. CI's own hang left no evidence, so that it was this one is an inference.

A guest with two CPUs now boots on one, waits for entropy, and only then starts the other. The last row is too few runs to prove that. Better evidence is a probe on `text_poke_bp_batch`: in none of the relay's eight tests with guests did its count rise between the guest's first command and its last.

## Dropped memory barriers

`thread=single` was the obvious cure, and would have been wrong. In this trial a guest and a host process each store a word, make the barrier that virtio makes, and load the other's word. They must never both miss.

| Machine | Both missed |
|---|--:|
| one CPU | 253,004 of 14.6 million |
| one CPU, QEMU 10.0.2 | 227,040 of 17.1 million |
| `-smp 2` with `thread=single` | 262,352 of 13.9 million |
| `-smp 1,maxcpus=2` | 0 of 13.1 million |
| `-smp 2` | 0 of 32.2 million |

On a ring, that would be a lost kick or interrupt. None was seen in 505,000 small reads with one CPU, but the tests' guests now all have room for two.
A first trial of those reads wanted 2,000 in each 20 s, and failed under load on both kinds of machine. One that looked only for a standstill found none on either.

## A write that a migration loses

A guest with no Kelpie wrote its memory slowly, checked it, and was migrated again and again. In 1 of 271 migrations a page arrived wrong. Under 10.0.2 none of 73 did.
This is so although the memory's size already avoids another such fault. The tests that migrate a busy guest in several rounds now [find such a page](bugs/1994-checksums-after-one-migration.md), and say whether a relay has touched it. Later controls didn't repeat it.

## What a stuck test shows

The relay's tests now print each command and what the console said. A failure adds each CPU's instruction pointer, each ring's indices, and, if it is stuck, the disk's last call.
