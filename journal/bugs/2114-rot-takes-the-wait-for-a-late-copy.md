# Bug 2114: the simulator doesn't wait for a late copy of an object that also has rot

Status: fixed.

## How it showed

In the simulator's seed 143: "missing copies while health is ok". One home was behind in two objects. One of those also had damage on another home, where the nemesis had flipped bits.

## Cause

The fault was in the simulator's judge. A debugger showed write-back going round a holder after health was ok, just before the disk's check. Such a holder gets its patch from a stand-in, and `check` waits three seconds for that, unless it has also found damage.

The judge makes up for the wait if the damage is rot that it excuses. But it looked for a finding that was excused as a whole. Here the only rot was in an object whose finding also named the late home, so nobody waited.

After a wait it also dropped the findings of objects that had caught up, but still counted them as degraded. With no finding left, that count alone failed the seed.

## Fix

The judge also waits if the check would have waited but for excused rot, going by each home's fault. An object that has caught up leaves the count with its finding. A copy that is still behind after the three seconds fails the seed, as before. Only runs that used to fail take the new wait, so no other schedule changes.

## Tests

Seed 143 fails without the fix, and passes with it. `a_late_copy_is_awaited_beside_excused_rot_in_the_same_object`, in the simulator's crate, also shows that damage on other nodes and silence earn no such wait. It wasn't run against the old rule.
