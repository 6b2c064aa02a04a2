# `in_flight` listed messages that were never sent

- **Found by** an independent check of closes and audits.
- **It showed** as the messages of open transactions that then failed, and as a moved request twice.
- **Cause.** It showed every part's saved messages, both records of a moved request, and commits that the tables had already applied.
- **Fix.** An undecided transaction is the message that began it, on its own kernel, with its request's id.
- **Test.** `work_in_flight_is_listed_once_and_only_if_it_was_sent` in `audit/tests/explain/stories.rs`.
- **Cost.** None.
