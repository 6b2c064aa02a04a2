# Old reproductions no longer reached their bugs

**Fixed.** Found by a review of the checks.

## How it showed

K103. Of the old scripts, 41 failed in their set-up or passed only because their module was refused.

## Cause

The SDKs had changed under them.

## Fix

An independent check [ported and ran 40](../rerunning-reproductions.md), and read the tests of the other. One bug had come back: [flattened-row-still-undone](flattened-row-still-undone.md).

## Test

Those of each bug. The ports are not kept.

## Cost

None.
