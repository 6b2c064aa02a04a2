# In an export, going to a time showed a later delivery

- **Found by** an independent check of the console.
- **It showed** after a node had been killed: `changes` with `until_ms` gave a later delivery, with a later balance.
- **Cause.** The search by halves took batches' times to rise. A batch may have no time, and the kernel then keeps the last.
- **Fix.** It looks for the first batch that is later, and passes over those that have no time.
- **Test.** `a_time_is_found_though_a_new_leaders_first_batches_have_none` in `audit/tests/explain/actors.rs`.
- **Cost.** Each segment that the search meets is decoded whole.
