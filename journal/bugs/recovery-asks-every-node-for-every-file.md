# A recovery asked every node for every file

**Fixed.** On 320 machines, 627c58c1 had no report 230 s after the seal. This cause was found by reading, and has not been confirmed there.

- **The cause.** Any node may hold something of any kernel, so all 320 counted as its replicas. They were asked for their logs one at a time, and then in turn for each piece of a checkpoint, until one had it: 160 requests on average, for each piece and each load.
- **The fix.** Eight are asked at once for each kernel, and one that has nothing of it is not asked again.
- **The test.** `nodes_that_have_nothing_of_a_kernel_are_asked_for_no_file`.
