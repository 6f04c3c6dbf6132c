# Do the new faults find the old bugs?

CI passed on `6fbfada` with 86 bugs in it, so the audit and the simulator were given the faults that those bugs needed. This is what they find by themselves.
The scenarios were written by somebody who had read the list of bugs, so they show that the checks can now see such bugs, and not that they would have thought of them.
