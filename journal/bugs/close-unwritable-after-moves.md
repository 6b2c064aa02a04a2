# An earlier close could not be written out after its machines were replaced

**Fixed.** Found by an independent check of a record of clients' requests.

## How it showed

`crank snapshot DEST --id ID` said that no majority had signed it, once two of a kernel's three replicas had moved.

## Cause

Only the members at the snapshot's batch counted, and those had deleted their history.

## Fix

A majority of a later group may sign an earlier end. The auditor must know that group, by its own notes or by a signed hand-over. Such a group could already sign any later end, which covers the earlier one, so it gains no power.

## Test

`a_later_group_signs_for_an_end_from_before_it_held_the_kernel`.

## Cost

None.
