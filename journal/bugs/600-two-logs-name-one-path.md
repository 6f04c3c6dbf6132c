# Bug 600: after two attaches have raced and the node has crashed, a VM's socket serves another disk

Status: fixed.

## How it showed

An attack on [bug 501](501-stale-list-of-sockets.md)'s fix ran two `disk attach` commands for one path at once. One exited 0 and the other 3. After the node was killed and started, the path served the loser's disk, and the winner's VM was refused.

## Cause

Nothing held the path between a command's check and its commit, so both logs came to name it. After a restart, whichever log answered first took the path.

## Fix

All in `node/src/sockets.rs`:

- A disk that the node's list or a note has at a path keeps it until its own log names another, or none.
- Where the node remembers no such disk, it first hears the log of every disk that the catalog lists there. If two name the path it serves neither, and says so in its log, until one is detached.
- A check claims the path until its command ends, or for 25 s, so the loser of a race exits 1 and reserves nothing. A restart forgets the claim, and the other two rules don't rely on it.

In the original case all eight losers now exit 1, and every path serves its winner after a stop and two kills. A command that comes before the node has recalled a path was [bug 605](605-attach-at-a-forgotten-path.md).

## Cost

A socket that is in neither the list nor a note comes back only when every disk that is reserved at its node has answered, and up to 3 s after that. If one of those is stopped, detach it by force; repeating the VM's `disk attach` then brings its socket back.
After an attach with an unknown outcome, its path may be refused to other disks for 25 s. A refused attach makes one more call.

## Tests

`a_path_that_two_logs_name_stays_with_its_disk_after_a_crash`, `a_node_that_has_forgotten_a_path_that_two_logs_name_serves_neither` and `of_two_attaches_that_race_for_a_path_one_reserves_nothing` fail without the fix. `an_attach_that_is_refused_leaves_its_path_free` holds the other side.

## Attack

A tester ran this on real processes. With one spelling of the path, all 14 losers of a race exited 1, and their paths kept the winners through crashes. Six were also taken through the loss of the notes, the folder, and both.
Twelve disks whose paths had been rotated came back right from a stale list, stale notes, and both. Forty rounds of attaches, refusals and detaches at one path met no needless refusal.
Twelve sockets were back 0.3 s after a crash, and 3.6 s after the loss of both folder and notes.

The rules failed where two racing commands spelt the path differently. A claim goes by the spelling, so in 14 races of 24 both logs came to name the path. The winner kept it until the node lost both its folder and its notes. Then:

- **With a symbolic link in one spelling, the path served the loser's disk,** at 3 such paths of 7. `contenders` doesn't resolve links.
- **With a doubled slash the node served neither, until a refused `attach` of the loser gave it the path,** at 7 of 7. That command named another path, and exited 1. But `give_up_path` sends `UpdateSocket`, which skips `doubt`. By reading, any change of that disk's reservation does so too, however the path is spelt.

The simulator's stand-in was only read. It lost no check, but it knows only one spelling of a path.

Both are since fixed. Claims and `contenders` compare real paths, and only a claim on that very path lifts `doubt`. So an `attach` whose node restarts between its check and its commit may exit 3, and need repeating.
`of_two_attaches_that_race_for_a_path_by_two_spellings_one_is_refused` fails without that, as does `a_node_that_has_forgotten_a_path_that_two_logs_name_serves_neither`, which now also has the refused `attach`.
In the tester's case, with a link and with a doubled slash, all 12 losers now exit 1 and every path keeps its winner.
`a_command_that_does_not_name_a_disputed_path_does_not_win_it` has two logs that name a path by one spelling or by two, and also tries an `attach` and a `migrate` without a socket.

A second tester attacked that on real processes. All six losers of a race through a link exited 1. Older programs were then used to make two logs name each of ten paths, through a link or a doubled slash.
With the new programs every path kept its winner through a crash, and the loss of the notes or of the folder. After the loss of both it served neither, until the loser was detached.
At each stage the losers were given eight commands, refused and granted, with either spelling, another path or none. None gave a loser the path. A restart between a command's check and its commit was only read, as was the changed test, which is stricter.
