# The keys of a retired map were shown in hex

Reproduction: none but the test. It had been suspected from reading.

Who found it is not recorded.

## How it showed

Once a map was retired, `changes`, `state` and `what-if` gave its keys as `{"$hex": ...}`. So did `what-if` for a map that only the candidate had.

## Cause

Keys were read by the manifests of the active modules alone.

## Fix

They are read by those of all released modules that the kernel keeps, and it keeps the last one that knows a map for good. `what-if` adds the candidate's.

## Test

`upgrades::the_keys_of_a_retired_map_and_of_a_candidates_new_one_are_read`. It failed with the fix taken out.

## Cost

None.

## Independent check

The code was read, and the test was run. A module is checked against every released one that is kept, so a retired map cannot come back with other keys, and no two apps share a type.
`what-if` does not make that check. If a candidate changes a map's keys, its writes are shown by the deployed schema, but such a module cannot be deployed.
