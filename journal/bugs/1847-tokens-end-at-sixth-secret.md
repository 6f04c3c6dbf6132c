# Bug 1847: tokens stop working, unannounced, at the sixth change of the secret

Status: partly fixed.

Harm: error.

Known issue: **Access.** A token or a saved certificate stops working after 90 changes of the cluster's secret. Make it again before then.

## How it showed

An outside test of the API changed the secret six times. A token from before was then told that the node was of another cluster.

## Cause

A token trusts the authority of its day, and each change adds a certificate to the chain that leads from there. Rustls follows six, so the epoch kept five.

## Fix

The epoch keeps 90, which is near the most that OpenSSL follows. Kelpie's client follows the endorsements itself, with OpenSSL's checks of each, and has rustls check the node's certificate. Each change adds a certificate to every API handshake. Endorsements that 0.2.0 has dropped stay lost.

To have no limit, nodes would have to keep the retired authorities' keys, and the epoch is no place for those.

## Tests

`a_long_chain_of_endorsements_is_followed_only_if_it_is_whole` has 92 links, for both Kelpie's client and OpenSSL. It wasn't run without the fix. The outside test's script no longer shows the bug. `the_first_endorsement_is_kept_for_ever` is expected to fail.
