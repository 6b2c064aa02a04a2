# The check's proxy dropped the late bytes of a dead node

**Fixed.** Found by a review of the checks.

## How it showed

K105. What a node had sent into a held link was lost if its peer wrote to it after its death. That could hide a bug with late messages.

## Cause

A failed write ended both directions.

## Fix

Only the end of what was read ends a link.

## Test

None in the suite. A trial with two sockets lost the held bytes before the change and got them after it, whichever end died.

## Cost

None.
