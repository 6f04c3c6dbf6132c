# Bug 4557: power cuts just after a resume leave the hosts in two eras

Status: open.

Harm: stop.

Known issue: **Power cuts.** If three hosts of five are resumed, and two of those lose power again before the other two are back, the returning hosts may take nothing from the new era, and every disk stays stopped. The nodes' logs say that too few hosts vouch for its epoch, and what to do.

## How it showed

In the simulator's sweep, as seed 84 with `--resumes`, once [the drives' probes](4204-last-drive-fails-under-health-ok.md) had shifted every schedule. n0, n2 and n4 were resumed, and agreed on epoch 25. Within 11 s n0 and n2 lost power again. When n1 and n3 came back they refused that epoch, and the cluster wasn't healthy two minutes later.

## Cause

It wasn't traced, and no fix has been tried. It looks like [bug 1200](1200-a-second-resume-with-two-of-the-first.md), with five hosts running. That a recent change causes it isn't ruled out.

## Tests

That seed is expected to fail, in `scripts/test large`. It needs a script before schedules shift again.
