# A cancel scanned all open transactions

- **Found by** an independent check of the limits.
- **It showed** beside 150,000 waiting transfers, where 1,000 cancels held the kernel for 18 s.
- **Cause.** Roots were not indexed by their keys, nor moved requests by their first records.
- **Fix.** Both are. The look-up of a key uses the same index.
- **Test.** The cancels of `kernel/tests/kernel` cover the index. No test measures the time.
- **Cost.** One entry of a tree for each open request.
