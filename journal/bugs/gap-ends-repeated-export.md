# No export could continue one whose end lay in a lost segment

**Fixed.** Found by an independent check of the fixes to exports.

## How it showed

Every later export or close to that place wrote nothing.

## Cause

The two histories were compared only at the earlier export's end.

## Fix

They are compared at its last segment that the source still has.

## Test

`an_export_is_continued_though_its_end_lies_in_a_gap`.

## Cost

None.
