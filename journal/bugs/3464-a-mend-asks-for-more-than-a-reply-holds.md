# Bug 3464: a mend asks for more blocks than a scaled reply holds

Status: fixed.

Seed 585 had 216 damaged blocks in one copy. Its holder asked another for all of them, and the reply was over the simulator's scaled limit of 800 KiB, which every seed asserts that no message reaches. A real node's limit has room for all 256 that may be asked for, so no user could meet it.

A mend now asks for no more than fit. Loading inherited writes also asks for 256 at once, and was left as it is. The seed is the only test.
