# Commands that are safe to repeat

**Problem.** When a command's outcome is unknown the user repeats it. The first attempt, stuck in a paused node, must not take
effect afterwards: a late `delete` would remove a new disk of the same name, and a late `rollback` would undo a day's work.

**Options,** reasoned only. A deadline in the request would rest on clocks, and a message can be delayed after the last check
of it. Remembering each command's id stops duplicates, but the user's repeat is a new command.

**Choice.** Two steps. The client first takes a *ticket*: the disk's id, and how many commands its log has seen. The command is
refused if one on the same subject has taken effect since. Each log remembers its last 256. The same check stops a clone's hold
from arriving after the clone has been buried and the hold lifted, so a parent never has to ask the catalog about its holds.

A refusal counts too. At first it stopped only copies with its own ticket, and the outside audit found the gap: a `delete` was held up, its repeat was refused
because the disk was reserved, and after a `detach` the first attempt deleted the disk. Now the record of a refusal stops every older ticket for the same command.
It doesn't stop the whole subject, or a stranger who kept being refused an `attach` could starve a `detach`. A refusal that the asked node arrives at by itself, as for a socket, goes
through the log for the same reason.

A create draws a new id for each try, and takes its name only in the last step. So a log is never created twice, and two makers
of one name don't get in each other's way.

## Repeats that settled nothing

A review found repeats that gave a definite answer and left the first attempt alive. Reproducing them found two more, in which even a repeat that *succeeded* didn't end it.
Each but the first has a test in `crates/testing/sim/tests/sim/regressions/commands.rs`, which failed first.

- **Too few nodes answer.** Nothing can end the first attempt then: it may be on two keepers already. The command exited 1, and a script that repeats while it gets 3 stopped too soon. Now it exits 3.
  A note on the client's machine would keep exit 1 for first attempts, but would miss a repeat from another machine; I only thought about that. A command that reaches no node still exits 1, or a mistyped address would be retried for ever.
- **A stopped disk** refused without a record. Its writer now appends one as it stops, which supersedes every older ticket. One for each refusal would grow a log that can't be trimmed.
  So the refusal to delete a stopped disk that has clones is made final in memory instead: tickets carry a random number, which each such delete and each takeover replaces.
- **A ticket taken while the disk was stopped** had a count from the future, so nothing was ever newer than it. Once the disk was well, a held-up rollback ran again after its repeat. Such a count is now superseded.
- **Commands on the cluster had no ticket.** A paused node woke and put its order to the voters afresh, undoing later ones. Their ticket is now the epoch's number. Their refusals aren't recorded, since each would cost every node an epoch.
