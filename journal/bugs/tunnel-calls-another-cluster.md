# A call to a forwarded port moved money in another cluster

Reproduction: `tunnel-calls-another-cluster`

## Cause

The Rust client went to the leader's advertised address, and no request said which cluster it was for.

## Fix

Every client sends the cluster's id, and nodes refuse any other. See [addresses.md](../addresses.md).

## Test

`addresses::no_request_takes_effect_in_another_cluster`, and the Python and TypeScript tests of attempts.

## Cost

One round trip when a client starts. A client must be made again after a restore.
