# Bug 2571: a save over a snapshot's memory file is taken for that snapshot

Status: fixed.

## How it showed

An outside test of the fix for [bug 1995](1995-older-image-passes.md). The refusal said that the guest had run on, which was untrue, and left only discarding its memory.

## Cause

At a save, the hook takes the file at each snapshot's path for an earlier image.

## Fix

In 0.3.0 the refusal came to say what was known, and named a way out. The hook saw the same in both cases: one image of the run, at a snapshot's path, and no word of where the save went.

Since 0.4.0 [no code looks at image files](../restores-and-second-parts.md). A PC with vhost-user disks is restored from any file. Any other domain needs an operator's word for every restore, so for this one nothing is gained but a true refusal.

## Tests

Those of [bug 1995](1995-older-image-passes.md). Its own two went with the code.
