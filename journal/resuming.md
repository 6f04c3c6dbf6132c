# Going on without the hosts that stay away

## The problem

A rebooted keeper can't prove that it has forgotten nothing. With three acknowledgements of five, and two hosts that may have gone back unseen, [a recovery must hear all five](../docs/internals/rollbacks.md#waiting-after-a-power-cut), and the homes and voters too.
In a large fleet some host always misses a power cut. The only way on was to remove it for good ([bug 284](bugs/284-power-cut-waits-for-one-host.md)).

## The choice

| Option | Verdict |
|---|---|
| Assume that files never go back, as Ceph does | Not by default: one rollback and two late hosts then lose a saved write. It is `--trust-drives`. |
| Four acknowledgements of six | Only thought through. Every write pays, and it spares one missing keeper and not two. |
| An operator's word that no running host was restored | Built, as `cluster resume`. |

The word can't go in the epoch, since the voters may be waiting too, nor in the folder, whose backup would bring it back. It is in each host's run directory, and names an incarnation.

What becomes of a silent keeper's seat was the hard part.

| The seat is | Verdict |
|---|---|
| left as it is | The model mixes two histories. After a false word, a keeper that was only cut off takes the new branch's records beside its own. |
| vacated | Only thought through. Two absent hosts and one that then dies would be three losses, and take `accept-loss` though nothing is lost. |
| excused | Built. It keeps its tenure and loses its incarnation, which needs no new stored field. |

## What each rule is for

The model of histories runs `log/resume.rs` and `log/ancestry.rs`, and that of epochs runs `membership/quorum.rs`. `cargo test -p kelpie-model` has a control for each rule.

| Without the rule that | The model finds |
|---|---|
| the word ends with the boot, and covers no evident copy | a rolled-back keeper completes a quorum that lacks a saved write; two epochs have one number |
| it needs the same tenure | the same, with an emptied keeper |
| it needs the same node | three folders that were unmounted during a salvage bring the old log back |
| it takes three voters, and not a majority | two epochs have one number |
| a seat of a provisional roster needs the word | a rolled-back keeper counts, since an interrupted takeover has seated it |
| every resume begins a branch | after a false word, an absent keeper's undone writes come back |
| a keeper that answers and isn't covered is excused too | see below |
| an absentee is no loss | two absent keepers and one loss stop the log |
| it is a loss while the roster is provisional | a write that only the absentees still have is dropped |
| it is a loss beside a rival branch | two strays and two absentees complete an undone branch |
| it drops what it has when it is seated again | its undone checkpoint wins a later takeover |

## Wrong guesses

- **An attested takeover may seat whoever answers, as a weak one does.** The model lost a write with a true word and two losses. The write is on n0, n1 and n2, and n1 is rolled back. A resume without n0 begins its branch on n1, and is cut short. n2 is rolled back. Now n1 speaks for the branch, and n0 is off it.
  That showed only once the model could interrupt a takeover after its first record, which had been added to make another control fail. The first fix stopped such a log at any further loss. Excusing n1 is simpler: whoever is on the branch has then forgotten nothing, and the usual count of losses does the rest.
- **The simulator's tests cover excusing.** An attested quorum hid the obstacle to a weak takeover, so the takeover passed for one, and excused nobody. Eleven simulations and about 130 seeds showed no wrong answer all the same, and the model calls the rules but not the verdict. Two unit tests of the verdict found it.
- **Calls to a dead writer cost only time.** `kelpie-sim --resumes` found a seed, with scaled-down limits, in which each log's question to it went by a relay and filled the control lanes of the three hosts that ran: [bug 1080](bugs/1080-questions-to-a-dead-writer.md).

## Figures

30 processes of a development build, on a 32-core machine that other work had overloaded, with 600 reserved disks. The power is cut, and two hosts stay away. Each row is one run, made before silent seats were excused and uncovered keepers with them, and not repeated since.

| | Of the 560 disks on running hosts | Wrong answers or errors in 3,600 requests |
|---|---|--:|
| Default | 304 were stopped after 20 s. The last was served 14 s after `cluster resume` began | 0 |
| `--trust-drives` | the last was served 33 s after the hosts started, with no command | 0 |

In both, 64 creates succeeded, health became `ok` without the two, and again within 13 s of their return. 600 hosts weren't run.

## What it costs, and what isn't covered

- Until health is `ok`, a host that missed the resume knows of neither the era nor the branches. If others are then lost, that can take `accept-loss`.
- After a false word, a missing host that wasn't restored is a stray. The model loses a write beside two of those and a third later folder, which is beyond the two that are borne.
- Three hosts with `--trust-drives` that `accept-loss` has given up can go on by themselves, if they hear nobody else.
- A torn write looks like a flipped bit in a keeper's very last frame, so the word [doesn't cover the logs in it](bugs/1180-resume-covers-rot-in-a-last-frame.md).
- The model of eras has no resumes. Attested voters count as unproven in `begins_era`, and only the simulator checks what follows.
