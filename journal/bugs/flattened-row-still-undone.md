# A step that writes back a row with a flattened hash map has its undo sent

**Fixed.** An independent check of undo found it. Rows were compared by their bytes, as in [K78](k78-idle-request-stalls.md) and [in TypeScript](ts-idle-step-still-undone.md), which have the fix and its tests.
