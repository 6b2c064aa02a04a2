# A merge of two lists paid for misses that no processor has

**Fixed.** An independent check of [K45's fix](k45-one-crank-holds-its-kernel.md) found that a handler of 60 ms now ran out of fuel.

- **The cause.** Lists that lie a whole number of MiB apart shared each place in the model of the cache, so every load missed.
- **The fix.** Each MiB begins at another place. Two lists can still meet, but at one distance in 16,384, and not at the round ones that allocators give.
- **The test.** `sandbox/slow::two_lists_that_are_read_side_by_side_miss_each_line_once`.
