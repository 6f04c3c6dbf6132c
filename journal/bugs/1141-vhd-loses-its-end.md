# Bug 1141: import dropped the end of most makers' VHDs

Status: fixed.

## How it showed

A dynamic VHD of 64 MiB, whose footer was edited to name the maker `vbox`, `wa` or `vpc` and to have the usual geometry, became a disk that lacked its last 52 KiB. The command exited 0. A GPT's second copy lies there.

## Cause

A VHD states a size and a geometry, which is rounded down. QEMU 7.2 believes the size only of a few makers.

## Fix

`qemu-img` is always told to go by the size. At worst that adds a few sectors which the guest never saw.

## Tests

`a_vhd_keeps_the_sectors_beyond_its_geometry_whoever_made_it`. No image from VirtualBox or Azure itself was tried.
