# A recovery does not list a lost request that has only made reservations

Found by an independent check. It came with [reservations](../reservations.md). The books are right, but the report is weaker.

- **How it shows.** With one kernel's last batches lost under trades of scarce assets, `lost` named 0 or 1 requests. With calls to the homes it had named 139.
- **Cause.** `lost` names the requests for which a surviving kernel has run something. A reservation's notes do not name their request, and nothing is logged for them.
- **Fix.** Reservations [were taken out](../reservations.md#why-they-were-taken-out). Such a request calls the home again, which logs it.
- **The test.** `kernel/recovery::a_lost_request_is_listed_if_it_has_only_changed_a_scarce_asset`.
