# Bug 2404: three emptied hosts don't join after `accept-loss`

Status: fixed.

## How it showed

By hand, while `kelpie up` was being tested, and then in 1 run of 10. Three folders of five were emptied, their nodes were started, and the loss was accepted. The command exited 3, and `status` spoke of drills and restores for good.

## Cause

The forced epoch has one voter, whose word an empty folder takes. The next epoch came 30 ms later, and made all three newcomers voters. Each had missed the first, and now asked every other voter to vouch, the other newcomers too.

## Fix

A newcomer doesn't wait for a voter that was admitted since its own epoch, and answers that it is behind too. It took its first epoch on one node's word, so this asks no less. The model has no newcomers.

## Tests

`rivals::given_up::three_emptied_hosts_follow_an_era_that_admitted_them_together` fails with the rule taken out.
