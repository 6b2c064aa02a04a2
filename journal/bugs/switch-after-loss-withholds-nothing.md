# A payment was made twice if the loss came before the switch of rules

**Fixed.** Found by an independent check of the operator's tools.

## How it showed

A kernel under old rules was recovered by force, and then switched to version 3. A client repeated a lost key, and the outside server got the payment under a second key, with no incident.

## Cause

Withholding began only at a loss under the new rules.

## Fix

The switch begins it too, if the kernel's own loss lies within the key window or a peer was ever reopened. The old rules kept no traces of lost requests, so such a key is not refused: its calls are withheld.

## Test

`a_loss_from_before_the_switch_of_rules_has_calls_withheld_after_it`.

## Cost

None.
