# Bug 2821: `disk locate` names the wrong holders if a page of a clone's inode can't be read

Status: fixed.

## How it showed

A tester suspected it from reading, and the simulator showed it. With every copy of the page rotten, `locate` of an inherited block succeeded.

## Cause

A page that couldn't be read was taken for a hole, for which the clone's own holders are named.

## Fix

The command fails as unavailable. So it doesn't name that clone's keepers either, for such a block.

## Tests

`inodes::a_clones_block_is_not_located_while_its_page_is_unreadable` fails without the fix.
