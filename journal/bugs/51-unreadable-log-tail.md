# Bug 51: one unreadable sector in one mirror keeps a store from ever opening

Status: fixed.

## How it showed

After a power cut had left the sector that was being written unreadable, every start ended with "the store can't be opened: Input/output error". That can happen on every host at once.

## Cause

The log's second mirror lags by up to 64 pages. Where it lacked a page, the replay returned the first mirror's error, without asking whether that was a bad sector.

## Fix

A page that no mirror gives, and that fails only on proven bad sectors, ends the log, as a torn or rotten one does. Recovery brings back what followed. A passing error still stops the start, and so do bad sectors
with so much log after them that both mirrors must have had the page: nothing is cut off there.

## Cost

Such a start takes over a second longer for each bad sector.

## Tests

`a_bad_sector_in_the_logs_newest_page_costs_no_more_than_a_flipped_bit` fails without the fix. `bad_sectors_far_from_the_logs_end_do_not_cut_it` and `opening_during_bad_reads_cuts_nothing_off` are the controls.
In the original case the node now starts.

## Attack

A review read the replay. At most the mirrors' lag and one commit can be cut off, as after a flipped bit, and a passing error cuts nothing. It found nothing, and ran nothing new.
