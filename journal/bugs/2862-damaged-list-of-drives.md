# Bug 2862: a node with a damaged list of drives didn't start, and named no way out

Status: fixed.

## How it showed

An outside test of clients' records damaged files at random, and hit both `drives-a` and `drives-b` of one node. It exited at every start, and neither its error nor the manual said what to do. Nothing was lost, and the other hosts served.

## Cause

The refusal is meant: the list has the drives that commands added, drained or removed, and a read that fails may work the next time. Only the way out was missing.

## Fix

The error says to delete both files and repeat those commands. Going on unasked, with only the drives in the settings, would take an error for "absent", and could put a removed drive back in service. So that node still needs an operator.

## Tests

`drives::a_node_whose_list_of_drives_is_damaged_names_a_way_out` checks the new words, follows them, and reads every byte. It wasn't run with the old words.
