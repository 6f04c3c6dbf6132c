# What a token holds, and how that ends

An outside test showed that a URL outlived its token and its prefix ([bug 1834](bugs/1834-old-customer-keeps-url.md)), and that one token could take all of anything ([bug 1846](bugs/1846-one-tenant-takes-all.md)). Only the chosen options were built. The others were weighed on paper.

## Ending a URL

| Option | For | Against |
|---|---|---|
| A rename ends every URL | The disk's log can decide it | Breaks the promise that a renamed disk keeps its URLs, and does nothing for a revocation |
| A reservation ends unused URLs | Covers the hand-over that was tested | Breaks the promise that only use counts, and misses snapshots |
| **A URL remembers its token** | One rule for revocation, expiry and renames, with nothing stored | A new call between nodes, and questions to the catalog |

The name is checked after opening as well as before, since a whole hand-over may fit into a paused node's opening. Open connections are only polled for renames. That is safe, because nobody else can have the disk without ending them, and a snapshot doesn't change.

A URL that was asked for with the cluster's secret has no token. Changing the secret must give no guest an error, so that ends none.

## Shares

| Option | For | Against |
|---|---|---|
| A fixed quota for each token | Easy to state | With 32 transfers it is either too small for one customer's backups, or a few customers take all |
| **One more only while it holds fewer than are left** | No setting, and a lone tenant gets half | Each further greedy token halves the rest, so six can take all 32 transfers |
| Taking back from the largest holder | Always fair | Fails requests that were accepted |

Tokens that could delete every disk aren't rationed. Calls keep 32 places for them, so that an operator can always revoke.
