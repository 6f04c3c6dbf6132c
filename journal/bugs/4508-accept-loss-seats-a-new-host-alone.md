# Bug 4508: `accept-loss` makes a new host the only voter before it has joined, and can't then be repeated

Status: open.

Harm: stop.

Known issue: **Hosts and drives.** After three of five hosts are lost and one is added, `accept-loss` can exit 3, and its repeats be refused because the new host "doesn't answer", though it runs. Run `kelpie cluster confirm-history`, and repeat `accept-loss`. No test repeats it.

## How it showed

In an outside test of a disk's writer, by a model, in 2 runs of 2, with a gateway-only node and two survivors that had been down for a while. Both survivors ran and were listed as down, and the new host waited to be admitted. It is a race: nine lighter tries with other times didn't show it.

## Cause

Within 50 ms of the forced epoch, the next one admitted the new host, marked both survivors down, and seated the new host alone (`membership/src/seats.rs`). That host refused the epoch, "which too few hosts vouch for". By reading, `are_all_steady` can never hold with no other voter, so it joins only if it has heard of the new era in time. Why the survivors were marked down wasn't traced.

## Fix to try

No fix has been tried. Never seat a node as the only voter in the epoch that admits it. Forget reports of silence from before a forced epoch.
