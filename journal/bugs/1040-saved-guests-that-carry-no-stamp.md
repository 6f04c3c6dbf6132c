# Bug 1040: some saved guests carry nothing by which to check their disk

Status: open. No fix is left to try without a change to QEMU.

Known issue: a saved VM is served over newer or different data, with stale caches, if it uses NBD. So is a vhost-user VM that was saved while suspended, if it isn't a PC or is restored with another disk, such as a clone. Discard such a VM's saved state before anything else uses its disk.

## How it showed

It is what [bug 860](860-suspended-guest-is-not-checked.md)'s fix leaves. fa0616ac refused none of these either.

## Why there is no fix

Each case has a twin that must be served, and that looks the same from our side. This is reasoned from the sources of QEMU 7.2 and 10.0.

| Must be refused | Must be served | Why they look alike |
|---|---|---|
| A restore over NBD | A boot | An NBD server sees only requests, and can put nothing in the saved state. |
| A suspended guest that isn't a PC | A disk that is plugged into a running guest | Both bring blank rings. Only memory is saved, and no page of it is known to be unused. |
| A suspended PC, with disk B in place of A | The same guest with A, into which B is then plugged | Both have a stamp for A and none for B. QEMU tells a back end nothing of its slot, and A may be another node's. |

## Tests

`a_suspended_guest_that_is_no_pc_is_refused_once_another_has_written` is expected to fail.
