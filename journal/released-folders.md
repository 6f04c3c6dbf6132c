# Keeping a release's folders

Until fa0616ac, a new format refused the old one, and five fixes changed format 9 without raising it. Nothing would have noticed a field added to a stored type, since postcard is positional and every test wrote its own files.

So the first change after that release was to have its binary write three clusters, and to [commit them](../crates/host/kelpie/tests/formats/README.md). Each sector repeats its own number and its write's, so that nine nodes' folders take 260 KB, and a misplaced or stale sector still shows.

Building the old binary in CI was the other option. It would test the same bytes at 150 s of 32 cores for each release, and needs the history, which a source archive lacks.

Two things an archive can't hold:

- **Birth times.** Unpacked folders look like a restore. The tests run both ways, by deleting the files that hold those times.
- **The markers in memory.** So every start here is one after a reboot.

The `writeback` disk's unsaved writes repeat bytes that it already had. Otherwise what it should hold would depend on when the kill landed.
