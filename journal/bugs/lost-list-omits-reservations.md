# A recovery does not list a lost request that has only made reservations

**Open.** Found by an independent check. It came with [reservations](../reservations.md). The books are right, but the report is weaker.

- **How it shows.** With one kernel's last batches lost under trades of scarce assets, `lost` named 0 or 1 requests. With calls to the homes it had named 139.
- **Cause.** `lost` names the requests for which a surviving kernel has run something. A reservation's notes do not name their request, and nothing is logged for them.
- **What stands in the way.** Each ask would have to carry its request's tag, and the home would have to log it like a call for a change (`log_change`).
- **The way around.** The report gives each kernel's last surviving batch. Any request whose id names a later one is lost.
- **The test.** `kernel/recovery::a_lost_request_is_listed_if_another_kernel_has_reserved_for_it` is expected to fail.
