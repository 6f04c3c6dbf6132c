# Restarts are moves

**Problem.** A keeper may come back on an older copy of its folder, and nothing can always tell. So a restarted keeper
can't be trusted until it has caught up. The starting design had the writer run a new generation for that, and a separate
mechanism to move a log to other keepers. A new generation commits the whole tail again while the guest waits, and one
restart touches the logs of over 300 disks.

**Options.** All were worked through on paper; only the last was modelled and built.

1. *A new generation at each restart.* Besides the stall, we found a trace that it doesn't stop by itself: a keeper's earlier
   life has promised a slow taker a still higher generation, and that promise is counted after the keeper has been
   trusted again. The taker has to learn that the life it heard from is over.
2. *Trust the keeper again in the same generation, after a round that confirms it.* The same trace, more easily.
3. *Name lives in the keeper set.* A seat is (node, life, tenure), and a restarted keeper is a stranger to be seated by
   the ordinary move. A taker reads the newest roster, so it sees whose answers are stale.

**Choice.** The third. One mechanism serves joins, losses, restarts, damage, and the growth of the catalog's logs from the
founder alone to five keepers. It runs in the background while appends go on.

The roster is not a record. Keepers have holes, so a record can't be found without a takeover, and a takeover needs the
roster first.

**What was wrong.** The model broke our first version ([models.md](models.md)). After a power cut a taker relabels the
seats with the new lives, and we let the next taker trust those at once; one rolled-back keeper then lost a committed
record. Hence *provisional* rosters. We also first let a move end in either of its two sets, and saw while fixing the
above that a three-host cluster could then be stuck for good if its newcomer restarted again. A move can now change its
destination instead.

**Since then.** A folder used to remember its recent lives and the inode numbers of its files, and a takeover went on after 8 s with
a majority that looked right. That lost writes, and [is gone](silent-keepers.md). A seat now names an incarnation, which outlasts a
restart of the process, so only a reboot is a move.
