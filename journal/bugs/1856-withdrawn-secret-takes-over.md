# Bug 1856: a new secret that was withdrawn stays valid, and `change-secret` goes over to it

Status: fixed.

## How it showed

An outside test of the operator's tools put `secret.new` on every host and deleted it again. That secret still created disks. A later `change-secret` retired the only secret that was in any file, and locked everybody out.

## Cause

Files only ever added to the keyring, and `change-secret` went by the newest secret in memory.

## Fix

A node keeps the secret that it has had longest, so that a slip with a file doesn't cut it off. It keeps any other only while a file has it. Both files are one observation, or moving one over the other could drop the secret for a moment.

Noticing takes two seconds, so a node also reads its files when `change-secret` asks, and doesn't speak for a secret that has left them. If the files go between that answer and the voters' decision, nodes stop as in [bug 1853](1853-retired-secret-returns.md). Any new secret in all their files should then start them, which wasn't tried.

## Tests

`a_new_secret_ends_with_its_files_and_the_cluster_does_not_go_over_to_it`. It fails with 0.2.0's binary. The outside test's script no longer shows the bug.
