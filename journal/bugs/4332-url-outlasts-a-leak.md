# Bug 4332: a URL outlasts `change-secret --leaked`

Status: fixed.

## How it showed

An outside test of upgrades, by a model, leaked a new secret while it was in the `.new` files, replaced it with a third, and ran `--leaked`. A URL that the leaked one had made still opened, and its connection still wrote.

## Cause

A URL remembered its secret's place among those that the node had. The leaked one and its replacement were both second, and the change ended only the first's.

## Fix

A URL remembers how many secrets had been retired when it was made, whichever one asked. Any later leak ends it. That needs no new field, and nodes of 0.4.0 honour it.

That alone would end a URL that is made just after the command, at a node that has yet to hear of it. So a node that holds two secrets first asks the voters. If they are silent it goes on after 4 s, since the secret needs none.

Deleting the `.new` files ends no URL. `kelpie` uses the new secret as soon as it is there, so that would break tools at each routine change that is called off. Nor would it end a thief's tokens. Only `--leaked` answers a leak.

## Tests

`no_url_of_a_new_secret_outlasts_a_change_after_a_leak`, on real nodes.

The first test on real nodes was seen to fail against the program of 0.4.0.
