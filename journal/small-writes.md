# The wait of one small request

**The problem.** At depth 1 a write and its flush took 0.69 ms and a read 0.28, against goals of about 0.5 and 0.18. One disk at depth 16
made 8,800 durable writes a second, against 16,000. Unless stated, the figures below are short runs on a machine that others kept busy.

**Where the time goes.** A scheduler trace of single writes showed little computing. Each hand-over between threads cost the waker about
13 µs and the woken 20 more, and a write with its flush has ten in a row. The rest was the drive, which takes one flush at a time,
so three keepers that share it usually need two rounds.

## Kept

- **`RWF_DSYNC`, while it works** (`os/folder/dsync.rs`). [It had been rejected](io-engine.md) because it stalls for 4 ms when a guest is
  busy on the core that takes the drive's interrupts. It is now tried, dropped when it stalls, and tried again ever more rarely. On a quiet
  machine, in three rounds, one disk at depth 16 went from 8,808 to 9,635, 8,364 to 10,016 and 9,467 to 9,435 writes a second. At 3,300 I/Os a second, I/Os per
  CPU-second rose by 28 to 42%, but part of that work has only moved to a kernel thread, which isn't counted.
  The first version dropped the flag after any one slow write. A busy drive has those either way, so it now takes a run of them.
- **Polling for waits that are always short** (`turns/vigil.rs`): an NBD client that answers at once, its lone read, and a lone read from a
  fast drive. A read at depth 1 went from about 0.30 to 0.18 ms here. It costs CPU: 3,400 to 3,900 such reads for a CPU-second, not 5,300.
  On the quiet machine, whose wake-ups are slower, the first version gained in only one round of three; our guess was that no wait ever
  looked short while it was being slept through, and the limit now allows for that. `KELPIE_POLLING=off` turns it off.
- **Pauses between holes.** Four seconds after its last write a store punched out all its spare pages, as fast as it could, and a punch stops
  every read of the file. Reads at depth 1 took **5 ms** for several seconds. We first blamed `RWF_DSYNC`, since it showed up in that
  comparison; a profile showed the punches. They now take a sixteenth of the time while guests are about, and reads stay at 0.18 ms.
- **Closing a removed file on another thread.** It held up the event loop for over 2 ms, 27 times in 22 s.
- **Pauses between a new segment's zeros.** Not measured by itself.
- **A shorter queue for a busy disk** (`gateway/fairness.rs`), only while the thread is saturated and a quiet disk is in use. Beside mixed
  sizes at depth 64, two runs each, the quiet disk's median went from 4.0 and 5.3 ms to 2.3 and 2.1, and its p99 from 10.7 and 11.4 to 15.1
  and 6.0. The busy disk lost 38% of its rate. Beside the 4 KiB mix it kept 21,000 to 23,000 a second, of 36,000.

## The stalls with no fault

Waits of 50 to 300 ms had shown up now and then since the baseline. Matching each against a trace of the drive's requests found two causes.

- **Deleting a keeper's segment.** This file system discards what it frees, and a file of 32 MiB stopped the whole drive for about 20 ms. They went in
  batches whenever the load fell. A segment is now cut down a MiB at a time, with pauses.
- **Staging at ordinary load,** which was our own doing. Once a deep queue [counted towards staging](large-writes.md), the bursts of an open loop did too,
  and a staged write waits for all three holders. With one host at a tenth of its speed, durable-write p99.9 was 126, 127 and 147 ms, where it had been 27.
  A queue now counts only after a quarter of a second without a break. That gave 10 ms, and the saturated rate stayed: 22,400 against 20,900.
  We had checked the change at ordinary load, but not with a fault.

The VM's drive also has slow spells of its own: the same build made 7,600 and 22,400 saturated I/Os a second within two minutes.

## Tried, and not kept

- **Two or four of a keeper's frames in flight** (ced72c0, removed in 9a3f72a). An append waits for the frame before it, so this looked like
  the way to 16,000. Against one frame, two gave −3, +12, +26, −9, +3 and +3%, and four gave less than one. It would also have made it harder
  to tell a torn frame from a damaged one.
- **No huge pages,** or no returning of memory. Faulting in a huge page stops the event loop for up to 7 ms on this VM, and is the largest
  single cause of its pauses. Without huge pages the longest were 4 to 7 ms, not 9 to 20, but saturated rates fell by 15%. Never giving
  memory back took a node to 448 MiB, and a delay of 10 s changed nothing that we could see. One or two runs each.

**Only thought about.** Having keepers poll for the next append and for their syncs would save perhaps 0.15 ms more, but one guest would
then keep four cores busy. Not offering flush on `writethrough` disks would save its round trip, and with it the check that the gateway hasn't been replaced.
