# Calls that waited for a search of their keys filled a node's memory

**Fixed.** An independent check of the API found it. A burst grew a node by 2.8 GB.

- **The cause.** A call waited for its key's search outside every bound, if its sender had no allowance.
- **The fix.** Such calls share 128 MiB, and further ones get 429.
- **The test.** `calls_that_wait_for_a_search_have_a_bound_in_bytes`.
- **The cost.** None.
