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
through the log for the same reason. A stopped disk's log takes no records, so its refusals aren't final in this way.

A create draws a new id for each try, and takes its name only in the last step. So a log is never created twice, and two makers
of one name don't get in each other's way.
