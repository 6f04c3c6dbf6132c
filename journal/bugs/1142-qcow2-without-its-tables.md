# Bug 1142: a qcow2 image that was cut before a table was imported as zeros

Status: fixed.

## How it showed

Seven kinds of image were each cut at 14 places. Three cuts of qcow2, all between its counts of references and its first table, gave a disk of the wrong bytes and exit status 0.

## Cause

QEMU reads zeros beyond a file's end. Import made sure that all mapped data is in the file, but a table of zeros maps nothing, and `qemu-img check` then finds only leaks.

## Fix

The first table, and each that it points to, must lie within the file. Refusing every image with leaks was rejected, since a sound one may have them after a crash.

## Tests

Two cases of `an_image_that_cannot_be_read_whole_is_refused_by_name_and_leaves_no_disk`.
