# Bug 628: `disk flatten` spins for ever on a disk that has lost an inode page

Status: fixed.

## How it showed

A tester lost three hosts of six, and ran `accept-loss`. `disk flatten` of a harmed clone then neither ended nor said anything, and sent about 280 commands a second.

## Cause

A step that couldn't read a page answered that it was done, and the caller repeats steps while the disk has a parent.

## Fix

The step waits for the page, as it does for data, until the command's time is up (`gateway/src/disk/flatten.rs`). The command then exits 3. It doesn't say that the page is lost, since a reader can't tell that from its holders being away; `kelpie check` does.

## Cost

A flatten that meets a long outage of a page's holders ends, and has to be repeated.

## Tests

`a_flatten_that_cannot_go_on_does_not_say_that_its_step_was_done` fails without the fix.

## Attack

A tester ran the original case again, with the root and a directory page lost. `disk flatten` exited 3 after 25 s, and three commands were logged. Its message blames too few nodes, and says that it is safe to repeat.
The step's other early returns were only read, and none was seen to spin. A page that comes back during the wait wasn't tried.
