# Telling an unwritten last frame from a lost one

After a reboot a keeper couldn't tell three things apart: space that was never written, a frame that the power cut tore, and a frame that was acknowledged and then destroyed.
Each guess had its bug: [1603](bugs/1603-resume-misses-an-erased-commit.md) lost a write, and [1422](bugs/1422-a-torn-frame-stops-a-resume.md) and [1713](bugs/1713-cut-leaves-unreadable-sectors.md) stopped disks.
[The manual](../docs/log.md#a-keepers-last-write) has today's rule.

## Two ways

| | Blanking | A tally |
|---|---|---|
| How | Fill each segment with a pattern before it is listed | Write each frame's serial to a second file at the same time, and answer when both are durable |
| An erased frame | is noticed | is noticed |
| A torn frame | is known to be unfinished | is in doubt whenever the tally landed, as is one that never began |
| The drive does | one more write of each byte, in the background | one more synced write for each commit |

Blanking was chosen, since a tally would make bug 1422 more common.

## What it took

- **No fallback.** New segments used to skip their zeros when the writer was about to run dry. Skipping the pattern would put every log in doubt just when a keeper is busiest, so the writer waits instead.
- **The salt says that a segment is blanked,** by a checksum in its lower half. No layout changed, and 0.2.0 drops the mark by itself when it recycles a segment.
- **The pattern has the salt, but not the position.** A segment is filled before its first frame is written, so no misdirected write of the pattern can land on a frame. One shared page then serves for all of it.
- **A segment isn't listed while it is filled.** A start used to delete such files. On a full drive it now fills them again, since they are the keeper's reserve.
- **The simulator's bit flips skip blank pages,** as they skip zeros. Otherwise most would have hit nothing.

One wrong guess cost a build: the keeper took the format from its view, which is empty until the node has joined. It takes the folder's.
