# A scope check passed if every index that answered was of an earlier release

**Fixed.** It was left by the fix of [polls-and-look-ups-ignore-scopes](polls-and-look-ups-ignore-scopes.md).

- **The cause.** An index of 96095e44 does not note a request's method, and no answer counted as consent. So a narrow token could still read its principal's other calls from before or during an upgrade.
- **The fix.** Such a poll or look-up gets 503, which says what to do. Only a replay of the history could name the method.
- **The test.** `a_request_whose_method_no_index_knows_passes_no_check`.
- **The cost.** To learn of such a request, a client must repeat it with its key, or have a token for all methods.
