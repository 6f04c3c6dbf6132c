# Bug 2486: a copy whose block map is unreadable keeps its space

Status: open.

Harm: error.

Known issue: **Hosts and drives.** If both on-drive copies of a page of an object's block map are unreadable, the object is repaired, but its old space stays in use. That is at most one object's worth, and emptying the drive frees it.

## How it showed

[A comparison of the documents](../documents-and-promises.md). L3 says that space comes back, and the page on objects excepts this.

## Cause

Only the map names a copy's pages. When both mirrors of a leaf are unreadable, the copy is [forgotten](../bad-reads.md), and nothing says which pages to free.

## Why it stays

Finding them takes a pass over every other map in the store, beside writes, and a mistake there frees live data. The leak takes two bad sectors, and is no more than one object's pages. Nothing was built.

## Tests

`unreadable_maps::the_space_of_a_copy_whose_map_was_unreadable_comes_back` is expected to fail.
