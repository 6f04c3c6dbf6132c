# Bug 2078: a stalled drive can't be replaced after `repair-after`

Status: fixed.

## How it showed

In an outside test of the operator's tools. `drive add` never opened the new drive.

## Cause

The command took a stalled drive for one in use, even once it had been given up.

## Fix

It opens what is mounted there.

## Tests

`a_stalled_drive_can_be_replaced_once_it_has_been_given_up`, in the drives' crate.
