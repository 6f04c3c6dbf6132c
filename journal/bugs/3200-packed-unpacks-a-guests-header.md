# Bug 3200: `--format packed` unpacked what a fixed VHD's guest had written

Status: fixed.

## How it showed

An outside check imported nine raw disks, each in ten wrappings. Two of the disks began with a qcow2 image and a tar archive. As fixed VHDs named `.img`, with `--format packed`, each became the disk that was inside that, and the command exited 0. That breaks C14.

## Cause

`packed` goes by the first bytes. Those are the maker's in every format but the fixed VHD, which begins with its guest's.

## Fix

An image that begins as one format and ends as a fixed VHD is refused, with both flags to choose from. The footer can't simply win, since a qcow2 image ends with its guest's bytes.

The end must be seen first, so a pipe with `packed` now goes to a scratch file even if it is only compressed. Naming its format avoids that.

## Tests

`whole_images::packed_does_not_choose_between_a_header_and_a_footer` fails without the fix.
