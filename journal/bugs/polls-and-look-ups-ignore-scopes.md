# A narrow token read the results of its principal's other calls

**Fixed.** It was shown by an independent check of the guards. It listed, polled and looked up calls outside its scopes.

- **The cause.** Nothing kept the method of a request that had ended.
- **The fix.** The index's record of an admission ends with the actor and method, and `request_scope` checks those. Lists of tasks are filtered.
- **The test.** `a_token_learns_only_of_the_requests_that_it_could_have_made`.
- **The cost.** The index grows by those names, and a narrow token's poll gets 503 while no index has its batch.
