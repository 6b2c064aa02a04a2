# Seeds that were written by name, or with spaces, waited for ever with no word of the cause

Reproduction: `seeds-never-know-themselves`

## Cause

A seed is recognised by its text. `localhost:7501` is not `127.0.0.1:7501`, and neither is ` 127.0.0.1:7501`.

## Fix

Spaces are dropped. A node that is reached under a seed's name which it does not advertise [stops and says so](../founding.md#addresses). Other addresses that
nobody could dial are refused at the start.

## Tests

`founding::seeds_that_could_never_found_a_cluster_are_refused_with_the_cause`, and those in `cli/src/address.rs` and `server/src/cluster/join/address.rs`.
