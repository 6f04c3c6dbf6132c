# An attack on eras and on the fault model

A model that wrote none of it read the rules for what each assumes, and tried each doubt in the simulator. Nothing was run on real processes.

## Ordinary faults

The worst outcome would be a rightful host or drive that is refused though nothing was restored. `eras::ordinary_faults` makes 30 random steps on three to ten hosts: power cuts, some within milliseconds of the last,
late hosts, hosts that stay off until they are out, isolated and new hosts, added and drained drives, and commands that are cut short. Then every host and drive must serve, and the data be whole.
**Seeds 0 to 239 all passed.** The test keeps six. It has no removal, no `accept-loss` and no moved drive.

With `accept-loss` there are two lock-outs, and neither was known:

| The rule assumes | But | Bug |
|---|---|---|
| The lost voters decided only *epochs* unheard | After a power cut they have begun an *era* | [911](bugs/911-lost-hosts-of-an-unheard-era.md) |
| One epoch is forced at a time | Two nodes can take the command at once | [912](bugs/912-one-loss-accepted-twice.md) |

## Restores and drills

| The rule assumes | But | Bug |
|---|---|---|
| Nothing is saved between a restore and its era | Logs need three voters, and an era five | [910](bugs/910-later-folder-before-the-era.md) |
| A drill has an era | For the same reason it needn't | [916](bugs/916-a-drill-that-made-no-epoch.md) |
| Only a small cluster has few voters to vouch | So has a small drill of any cluster | [913](bugs/913-drills-on-few-hosts.md) |
| A node that meets a later era may be a ghost | The other may be one stray | [914](bugs/914-a-drills-folder-stops-a-rebooted-cluster.md) |
| A late host's voters answer | They may be off | [915](bugs/915-a-late-host-hears-only-a-stray.md) |
| Every log is recovered with its cluster | One may be stranded | [917](bugs/917-later-folders-complete-a-stranded-log.md) |
| Later drives of a forced era's predecessor are the lost hosts' | They may be undone ones | [918](bugs/918-a-forced-era-serves-later-drives.md) |

All nine doubts that got a script failed at the first run. Most had been written down as limits, but the design has three limits and these aren't among them.
`--restores` can't find 910, 913, 915 or 916, since its restored hosts all start together and its drills use every host.

## The proofs

These were only read.

- **Waiting after a power cut** holds: 3 − (5 − H) − 2 ≥ 1 gives H = 5.
- **A loss that is accepted too soon** holds.
- **Ghosts** holds, but one guard was overstated. A real member stops the ghosts only until they have begun an era, which takes them a moment. Before eras, a higher epoch stopped them at any time.
  That follows from the rule that a stray stops nobody, since ghosts are just a drill. The page now says so.
- **A later drive of the very epoch** holds as far as it goes. Bugs 910 and 918 let in drives of later epochs too.

## Only read

- A host that is given up twice remembers only the second undone epoch, so a store that has been idle since the first would be refused. It now keeps a list.
- A new, empty host whose `--join` address is a stray takes that history on.
- One `--restores` seed, 17 at `5af39c7d`, was reported to give an undone block after a restore host by host and two later folders of the restored epoch. That is the shape of bug 917, but the judge excuses that only for a disk that wouldn't open. It wasn't replayed. But that commit's judge had no such excuse yet, and the seed's log shows no attach of the disk before the strays, so it was most likely that bug.
- Backups from both sides of a power cut stop a log until `accept-loss`. That breaks no promise, and is listed among the waits.
