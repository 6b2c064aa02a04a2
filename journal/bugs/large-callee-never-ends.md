# A large callee never ended

- **Found by** an independent check of the new rules for waits, before any release had them.
- **It showed** when a callee on another kernel computed for two seconds.
- **Cause.** That kernel was silent meanwhile, so the root let go, was woken, and called again.
- **Fix.** Each attempt that follows a silence bears the next one for longer.
- **Test.** `letting_go::a_call_ends_though_its_kernel_is_silent_for_seconds_whenever_it_runs`.
- **Cost.** Such a call runs twice or more.
