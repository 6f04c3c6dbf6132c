# Bug 3780: an NBD key file with a byte order mark is accepted, and its first key never works

Status: fixed.

## Cause

Each file that users give had its own reader. The secret, a mirror's token and an OVA's manifest dropped a UTF-8 mark, and NBD keys, certificates and a benchmark's list didn't. The mark became part of the first key's name.

## Fix

`kelpie_client::read_text` reads them all, with one call of `encoding_rs`. That follows a mark, so it also reads the UTF-16 that PowerShell's `>` writes. Trimming the mark in one place would have needed no library, but would have left UTF-16 refused.

## Tests

`access::every_file_that_a_node_is_given_may_have_been_saved_on_windows` gives a node five such files in both encodings, and connects with the first key. It wasn't run without the fix; the script that showed the bug no longer does.
