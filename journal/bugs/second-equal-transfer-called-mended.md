# Of two equal lost credits, only one could be mended

**Fixed.** Found by an independent check of the core. It came from the fix of [lost-transfer-cannot-be-repaired](lost-transfer-cannot-be-repaired.md).

## How it showed

One request made two transfers of 5 to one firm, and both credits were lost. The second repair got 409, "has made this change for this request": 95 of 100.

## Cause

A change was known by its request, actor and amounts alone.

## Fix

[Its name](half-transfer-mended-at-both-ends.md) also has its message's lineage. A request that runs again may send one change under another lineage, and no kernel can tell that from a second change. The 409 `may_repeat`, which asks for consent to each such repair, says so.

## Test

`two_equal_credits_of_one_request_are_each_made_once`.

## Cost

None.
