# A close's history had half of a trade

- **Found by** an independent check of closes and audits.
- **It showed** under load: the history's writes did not balance, and `crank state` contradicted the tables.
- **Cause.** A close did not wait for the commits of whole transactions. Its tables applied them, and its history ended before them.
- **Fix.** A close waits for every commit. If some are still on their way when its time is up, it passes as before and says that its history lacks them. To fail there would end all closes behind a long queue.
- **Test.** `a_cut_shows_the_commit_of_a_whole_transaction_while_that_is_on_its_way` in `kernel/tests/kernel/closes.rs`.
- **Cost.** Under load new requests wait until the open transactions have ended, within the same 300 ms.
