# Bug 3781: an archive of one image is refused for its desktop's own files

Status: fixed.

## Cause

Only text, empty files and macOS's `._` files were passed over. `.DS_Store` and `Thumbs.db` are binary, and `desktop.ini` is UTF-16, so each counted as a second disk.

## Fix

Six such names are passed over. Any other binary file is still refused, since taking the largest would be a guess, and the refusal now names both files.

## Tests

`whole_images::an_archive_may_have_any_desktops_own_files`. Its side files are made up, since no desktop was at hand.
