# Models of the log and the objects

`docs/log.md` and `docs/objects.md` were first written by reasoning alone, and nobody had checked holes,
takeover, moves and rolled-back keepers together. `crates/testing/model` does, with stateright. It checks the
documents, not the code. The log's model and document were later brought in line with `crates/cluster/log`, by reading it.

```
cargo test -p kelpie-model                            # the log's half: 81 s on 5 busy cores, 213 CPU-seconds
cargo run --release -p kelpie-model --example deep    # the scenarios that are too big for the tests
cargo run --release -p kelpie-model --example deep -- weak_takeover ProvisionalRoster    # a short trace
```

The log's rules for trusting keepers have [changed since](silent-keepers.md), and that entry has the model's present figures. The switches
`RefusalEndsTakeover`, `WeakHearsThree` and `BudgetCoversOldRosters` below went with the old rules.

## What was wrong

Each was suspected while reading the documents to model them, then confirmed by a counterexample. All are
corrected in the documents. The names are the switches that bring them back.

| Flaw | What happened | Switch |
|---|---|---|
| A weak takeover's relabelled roster was trusted at once | The writer dies before it recommits the prefix. The next one finds a "trusted" majority with the rolled-back keeper in it, waits for nobody, and loses a record. One rollback is enough. | `ProvisionalRoster` |
| A refusal could pass for silence | A stale takeover goes on with a keeper that forgot its promise, while two others are refusing it. | `RefusalEndsTakeover` |
| A late retirement was obeyed | It wipes a keeper that has been seated since, which uses up a fault that nobody counted. | `LateRetirementRefused` |
| "Two of five" didn't say which five | Two keepers roll back to before a move and the leaver is off: a weak quorum of the old roster. This stays, as a stated assumption. | `BudgetCoversOldRosters` |
| A floor lowered by Retain was lost when its block was replaced | A late read gets an older block instead of *gone*. | `ReplacerInheritsFloor` |
| A fetch skipped a block whose floor was lower at the source | The same wrong block. | `FetchSendsLoweredFloors` |
| Either end of a fetch could lose its copy half way | The target claims coverage without the blocks. | `FetchChecksSource`, `FetchGainsOnlyWhatItAsked` |
| Fetches skipped damaged blocks | They are at covered positions, so they were never repaired. | `FetchRepairsDamage` |
| A surplus copy could grow after the homes were asked | Dropping it leaves a write on two hosts. | `DropRechecksCopy` |

For the log and the objects, the tests turn 43 switches off, one at a time, and require a counterexample for each.

## Where the log's code went its own way

The code begins moves before START, changes a move's destination instead of ending it in the old set, sends
rosters apart from records, has sets of one, three and four, and lets one set of a joint roster pass strongly while
the other passes weakly. The model now does all that, and finds it safe, given three rules that the code already
had: a joint roster stays provisional (`JointStaysProvisional`), a move ends only after START (`EndAfterStart`),
and even a strong takeover waits for its roster to be stored (`StrongRosterFirst`). The last used to be harmless.
Without it, a writer can now turn back from an inherited move while the final roster is still the highest
that the new set knows.

Reading the code for this turned up two faults, both fixed. Neither was reproduced on the code itself.

- **A founder that came back with its first folder could empty the catalog.** It was a whole set by itself, so it
  took over weakly on its own word, and its restamped roster outranked the real one. Beginning a move before START
  then let it install itself over the real keepers. A weak takeover must now hear three hosts, which costs
  nothing, since it can't commit with fewer. The model loses a record without that (`founding`, `WeakHearsThree`).
- **A keeper could retire on the strength of rosters that weren't synced yet**, because only fences waited for the
  drive. That question now waits too. This one is only reasoned: the model's keepers sync at once.

## Full keepers

Noting a re-acceptance and abandoning records came later, and the model found no flaw in either. Its writers used to commit as soon
as they could, which would have hidden the one interesting case: a record that is on a quorum when it is abandoned. So a writer that may
abandon commits when it likes, and any later writer may be its successor. Four switches give counterexamples: `ReacceptanceIsNoted`,
`ReacceptSameAuthor`, `AbandonedUntouched` (another generation came in between) and `AbandonAfterStart`. The code keeps the last only
in that a takeover hands out no writer before START. Notes are on only in their own scenarios, because they took `three_writers` from
126,235 states to 4,749,349.

## Rules that safety didn't need

Each was removed alone, in the scenarios named.

- Briefing a seat before sending it records (`stale_writer`).
- Needing the new set for commits before the final roster is sent, since the copying step waits for those
  records anyway (`inherited_move`).
- Needing both sets between sending the final roster and its being stored (the same).
- Either of the two signs that another generation has touched abandoned records, the roster or the records (`abandon`). One is needed.
- Leaving a copy alone in Retain when it is behind a pin: it only keeps too much (`one_copy`).

## Wrong guesses

- I expected that Install had to leave a stamp to outrank late retirements. It does no harm to leave it out
  (`three_move_back`): a keeper that has acknowledged anything also has the later roster, and refusing a lower one is
  enough. The stamp only saves a newcomer from being wiped before the joint roster reaches it.
  The code does need it, by reasoning: it may count a late answer to a brief from before the keeper left.
- `three_tail_redirect` was required to show a weak takeover and can't: one rollback leaves two of three trusted.
- My first switch for the assumption found nothing, because it made the takeover hear the newcomer. That is
  where the advice to ask the present placement comes from.
- Putting faults off until the next fence hid the harm of `AppendsNameTheLife`. With that rule off, rollbacks
  may now come at any time.
- `snapshot_life` was required to show a discarded block and never did: its only one is folded away in the same
  step. It now has to show a copy ahead of a successor's fold.

## Bounds

Five keepers unless the name says otherwise, a few newcomers, up to three writers, and then every takeover that a fourth could make.
`crates/testing/model/src/log/mod.rs` gives the reductions, and `scenarios` in each model the exact bounds. Below, `/`
parts writers that run one after another and `+` those that run together; *a* is an append, *m* a mark, *r* a
re-seating, a digit a move of that many keepers, *g* and *G* growing by one and by two, *x* abandoning, and a dash a takeover
alone. A harm is a rollback or a loss.

| Log scenario | Writers | Restarts, harms | States |
|---|---|---|---|
| holes | aa / - | 1, 1 | 870,074 |
| three_writers | a / - / - | 0, 1 | 126,235 |
| marks | ama / - | 1, 1 | 2,882,878 |
| weak_takeover | a / - | 3, 2 | 152,882 |
| stale_writer | a + - | 2, 1 | 234,532 |
| rivals | - / - + - | 1, 1 | 3,184,949 |
| move | a2a | 0, 1 | 4,031,837 |
| trimmed_move | am2 | 0, 1 | 8,155 |
| reseat | ar / - | 2, 1 | 3,167,551 |
| reseat_race | r + - | 2, 1 | 1,383,660 |
| inherited_move | 1 / a | 0, 0 | 184,133 |
| retirement | 1a | 0, 2 | 31,857 |
| founding (one keeper) | Ga / G | 1, 1 | 416,957 |
| founding_race (one keeper) | G + G | 0, 0 | 198,817 |
| three_reseat | a / r | 2, 1 | 37,423 |
| three_early_move | a / 2 | 0, 1 | 59,741 |
| three_redirect | 2a1 | 0, 1 | 1,285,957 |
| three_crossed_moves | 2 / 1 | 0, 0 | 305,590 |
| three_move_race | 1 + - | 1, 1 | 198,390 |
| three_to_four | ag / - | 1, 1 | 177,528 |
| four_weak_move | a / g | 0, 2 | 476,359 |
| three_move_back | 11a | 0, 1 | 213,184 |
| four_reaccept | a / - / - | 0, 1 | 1,006,134 |
| three_reaccept | aaa / m | 0, 0 | 109,662 |
| abandon | ax / - | 1, 1 | 234,251 |
| abandon_race | ax + - | 1, 1 | 309,806 |
| three_abandon_inherited | a / ax / - | 0, 1 | 43,945 |
| three_abandon_move | a1x / - | 0, 0 | 190,566 |
| *Deep, run once:* holes_twice | aa / a | 1, 1 | 17,261,963 |
| marks_with_backups | am / m | 2, 2 | 12,902,388 |
| weak_twice | a / - / - | 2, 1 | 27,795,182 |
| tail_move | a1 / - | 1, 1 | 34,847,782 |
| wide_tail_move | a2 / - | 0, 1 | 19,401,040 |
| retirement_and_takeover | 1 / a | 1, 1 | 18,360,523 |
| retirement_with_backups | a1a | 0, 2 | 16,285,964 |
| move_and_two_takeovers | 1 / - / - | 0, 1 | 4,090,380 |
| move_race | 1 + - | 1, 1 | 10,993,560 |
| crossed_moves | 1 / 1 | 0, 0 | 7,631,319 |
| move_back | 11a | 0, 1 | 4,358,224 |
| three_rival_moves | 1 + 1 | 0, 1 | 5,986,919 |
| three_trimmed_race | 1am + - | 1, 1 | 10,136,888 |
| three_joint_rivals | 1 / - + - | 1, 1 | 13,881,792 |
| three_tail_redirect | a1 / 1 | 0, 1 | 5,791,005 |
| reaccept | a / - / - | 0, 1 | 4,749,349 |
| abandon_two | aax / - | 0, 1 | 1,134,711 |
| four_abandon_rivals | ax / - + - | 0, 1 | 5,769,447 |
| *Run only before the model followed the code:* weak_rivals | - / - + - | 2, 1 | 28,520,293 |
| tail_reseat_race | ar + - | 1, 1 | 91,990,454 |
| tail_move_race | 1a + - | 0, 0 | 39,918,627 |
| tail_move_race_with_rollback | 1a + - | 0, 1 | 50,194,306 |

One object of two blocks, on up to four holders.

| Object scenario | Logs | Holders | States |
|---|---|---|---|
| one_copy | all, up to 8 records | 1 | 1,632,315 |
| fetch | all, up to 4 | 2 | 451,797 |
| fetch_after_fold | one of 6 | 2 | 49,973 |
| write_back | all, up to 3 | 4 | 181,603 |
| torn_write_back | one of 2 | 4 | 2,177,190 |
| snapshot_write_back | one of 4 | 4 | 3,017,770 |
| crossed_drops | one of 1 | 4 | 696,479 |
| drop_during_writes | one of 2 | 4 | 940,123 |
| *Deep, run once:* long_fetch | all, up to 5 | 2 | 8,289,721 |
| fetch_with_faults | one of 4 | 2 | 5,463,766 |
| long_write_back | all, up to 4 | 4 | 3,994,579 |
| snapshot_life | one of 4 | 4 | 5,489,045 |
| home_and_back | one of 1 | 4 | 12,512,738 |

## Staged writes

These came later and have a small model of their own, `crates/testing/model/src/staging`, since more objects would have multiplied the
states of the other (reasoned, not tried). It destroys nothing: it requires that in every state each needed block is within a
successor's reach on three holders. Any message may arrive late or twice, and the gateway crashes once. Its tests took 15 s on 2 cores.

| Scenario | Writes | Holders | States |
|---|---|---|---|
| staged_overwrites | 3 | 3 | 766,488 |
| staged_snapshots | 3, with a snapshot after each | 3 | 634,474 |
| staged_move | 2 | 4, and a change of homes | 960,157 |

It found no flaw in the rules, and each of its nine switches gives a counterexample. It has no floors, damage, space or salvage.
Reading the code beside it found what the model can't see:

- **With full drives, a successor couldn't read inherited staged writes.** It served them only after a checkpoint, which had
  no room, so an acknowledged write read as *no space*. A simulator script showed it. It now serves them once it has fetched them.
  It also promotes by reference, where it used to need room for a second copy.
- A merge could name a real object as its source, take its pages and remove it. No gateway sends that, but a store test could. It is now refused.
- A source that was removed and made anew while its promotion queued could share a batch with an amendment, and have a page freed
  that had just moved. Only reasoned. Such a promotion is now refused.

One cost stays. If the gateway dies while all three holders of a staged write are out of reach, the whole disk's write-back waits for them,
and if they are lost for good it never resumes. Storing the blocks as damaged was thought about, but the checkpoint would then free the
staged object, and with it data that might have come back.

## Branches

One slot of two blocks, one holder, and a log that goes back to a backup with or without it. The undone files may be merged in at any time, and audits go by the last checkpoint, the one before, or an undone one.
Without any one of eight rules it finds a wrong read, a lost write or garbage that is never freed. [The journal of branches](branches.md) has the reasons.

| Scenario | Writes | Power cuts | Restores | States |
|---|--:|--:|--:|--:|
| branch_restore | 4 | 0 | 1 | 66,359 |
| branch_salvage | 3, one of them never committed | 0 | 1 | 12,994 |
| branch_two_restores | 3 | 0 | 2 | 45,250 |
| branch_staged_cuts | 3, staged | 3 | 0 | 68,621 |
| branch_staged_restore | 3, staged | 1 | 1 | 564,488 |

It has no snapshots or clones. `inode`'s flat model has those, with power cuts that leave a write-back behind.

## Not covered

- No one scenario has everything: concurrent writers meet marks and retirement only with three keepers. These were stopped
  unfinished after 30 s, with nothing found: `a / a` and `a + a` with three restarts and two harms, and
  `1 / - / -` with one of each. So were five holders over three epochs (10 s), and all logs of four with a crash
  and a fetch (15 s), and, after 120 s, `three_rival_moves` with a restart and `three_tail_redirect` with a backup, and, after 60 s, `abandon_two` with a restart.
- A founder is rolled back only in a cluster of three, and only while no other writer runs. Otherwise the three
  hosts heard may all be ignorant of the later roster, as the document says.
- A rollback goes to the log's creation, except in the scenarios with backups, where one goes to any moment.
  A life is never resumed, as it would be from a copy of a machine's memory.
- Leases (resting, waking and riding on appends too), liveness, salvage, answers that arrive after their seat has left and come back, keepers that share a host,
  damaged records on a keeper, and the fetching of record bodies after a fence.
  What the documents say of those is only reasoned.
- Inode pages, clones and holds, several objects at once, digests, and when a node doubts a partition. Recovery
  is shown to be possible from every state, not to happen.
- The reductions are argued, not proved, and stateright tells states apart by 64-bit hashes.
