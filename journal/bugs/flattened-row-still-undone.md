# A step that writes back a row with a flattened hash map has its undo sent

**Fixed.** An independent check of undo found it. Rows were compared by their bytes, as in [K78](k78-idle-request-stalls.md) and [in TypeScript](ts-idle-step-still-undone.md), which have the fix and its tests. `the_order_of_a_record_may_mean_something_but_not_that_of_a_flattened_map` has this case.
