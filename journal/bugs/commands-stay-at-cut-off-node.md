# Commands failed beside a healthy majority, since their first address was cut off

**Fixed.** Found by an independent check of the clients.

## How it showed

Given all three addresses, `crank vat pause`, `apps`, `quotas` and `logbook` said that a healthy kernel had no leader.

## Cause

A command left an address only if that did not answer.

## Fix

It also leaves one that says `unavailable` or `timeout`, and tries that one last from then on.

## Test

`commands_pass_over_a_node_that_is_cut_off_from_its_peers`.

## Cost

A command for a kernel that is down asks every given address before it fails. `crank status` still shows what its first node sees.
