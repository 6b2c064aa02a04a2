# A request that a recovery had added could not be traced

- **Found by** an independent check of the operator's tools.
- **It showed** for 9 of 10 payments that `recover --add` had put back: "admitted no such request".
- **Cause.** The search took the era of the request's batch for the old one. But a lost batch's number belongs to the redo.
- **Fix.** If a request is not found so, the redo that began that era is searched.
- **Test.** `recoveries::nothing_is_revoked_or_paid_twice_once_clients_records_are_added`.
