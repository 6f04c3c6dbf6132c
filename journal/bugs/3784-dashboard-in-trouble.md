# Bug 3784: the dashboard misleads once something goes wrong

Status: fixed.

Its one test toured a healthy cluster. A user who tried it with faults found these:

| What it did | Cause | Now |
|---|---|---|
| A warning stayed for ten minutes | A failed job waited its whole period | It is tried again within 2 s |
| "Free" was three times `df`'s | It added up the nodes' raw space | It asks what `df` asks, every 30 s |
| A dead host's page said "too few nodes answer" | Its history is refused, and that counted as the page's error | That refusal is no error |
| A host's rates were 30 s old | They were the last step of its history | The status has each node's totals, and the page takes their difference each second |
| A search missed `Web.Prod_1` | It minded case, and was on another card | It is on the Disks card, and covers idle disks |
| The focus was lost each second | Tiles and rows were built afresh | Elements are updated in place |
| A phone showed a letter on each line | Cells could break anywhere | Tables scroll |
| The browser's own errors; no reason for a lock; other tabs stayed open | | Plain words, with since when; the reason outlasts the reload; every tab locks |

The open disks' loads could have given a host's rates with no change to the status, but they have no flushes and no percentiles.

## Tests

`operations::the_dashboard_stays_true_and_usable_when_things_go_wrong` does each in Chromium. It takes the browser offline in place of stopping the node, since a restart ends the page's key. It wasn't run against the old page.
