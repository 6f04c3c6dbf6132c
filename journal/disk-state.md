# One owner for a disk's state

**The problem.** A session's state was about 40 cells in eight types, which any task could change between any two waits. Three places waited, checked again by hand, and then said in a comment that nothing waits from there on.
Nothing but reading held that, and the coming work on the data path adds waits and threads. No bug was known: we found this by counting. The head alone was borrowed in 22 files.

## What was built

`DiskState` has the checkpoint, tail, dirty map and head, the staged and withheld writes, the disk's share of memory, and the schedule of checkpoints. Its fields are private to `state/`, which has no `async`, and no cell but a rate meter's.

| Decision | Why | Only thought about |
|---|---|---|
| It is changed only in a closure, `Session::change` | A closure can't wait, and a borrow can't leave it. So the compiler holds the rule | A guard that is returned. Only a lint would stop a wait while that is held |
| It is read through a `Ref` | There are about a hundred reads, and Clippy refuses a `Ref` across a wait | Closures for those too |
| The permit borrows the state, and `append` uses it up, with all of a write's records | A permit can't be kept, used twice, or used on another disk | A token that is passed back, which could be kept across a wait |
| It sees the log through a trait of seven methods that don't wait | Its tests need no cluster, and a write's dispatch can become a state machine behind that | Passing the writer to each method |
| It wakes tasks by signals, and they ask again | Wake-ups stay in the order that they had | Returning a list of effects |
| An action is prepared, decided and committed | A snapshot across disks can prepare them all, and then decide them in one step | |

Commands take no permit. Their verdict and their append are in one closure instead, and their bound on the tail was always soft. Writes that a new session appends again take none either: they were admitted once, and that code is inside the state.

The crate's 43 files about one disk went into folders by job, and its 72 time limits into `timeouts.rs`, each named for its use.

## The check

`check()` asserts that the tail is in order and begins at the checkpoint, that the dirty map is what the tail's records and rollbacks make, that the head is what a successor would replay,
that each pointer has its staged object, that withheld writes are in order and will be looked at again, and that the disk holds exactly the memory of its records.

A check takes time for each record, so one after every change would be quadratic. The simulator makes one after twice as many changes as there are records and snapshots, plus eight. It can miss a fault that a checkpoint soon clears away.
Real nodes make none. It found nothing wrong in the old rules, and `state/tests.rs` shows it catching three faults that were put in.

## Showing that nothing changed

The plan was to move one field at a time. A build took 4 to 7 minutes on the crowded machine, so all were moved at once, to be bisected if a trace differed. None did:
24 plain seeds, and five each of `--fill`, `--runs`, `--chores` and `--restores`, had the same traces before and after. They took 220 CPU-seconds both times, in one run each. Speed on real nodes wasn't measured.

By the code, four things do differ, and those seeds met none of them:

- A write whose attachment has ended fails at once, where it first waited for memory.
- A write that was woken for memory looks again before its append. Another thread may have taken that.
- A flatten whose session has ended stops one append sooner.
- A snapshot that must be prepared again lets go of its barrier first, where it held two.

## What is left

- **Double borrows still abort a node,** and one cell makes more pairs of borrows conflict than forty did. Two things change the state when they are dropped: a staged piece, and a write that awaits its commit.
  So a write's pieces are lent to the append, and dropped after it. The rest was checked by reading each borrow that outlives its statement.
- The crate had 138 lines with a cell, and has 102. The rest are those of connections, attachments, meters, caches and counters, each of which has a small owner of its own.
