# Large, slow calls were given up

**Found by** an independent check of the clients.

**How it showed.** Of 1,000 calls of 40 KB that waited 45 s, Go, Java and TypeScript gave up most.

**Cause.** Each kept a connection in turn, and the wait for a turn counted as silence.

**Fix.** When connections are short, a call of over 1 KiB asks only to be saved, and is then polled for by its id.

**Test.** `cli/tests/cluster/client_table/mod.rs`, `large_slow_calls_each_get_their_answer`, takes that path, but is too short to fail without it.

**Cost.** Such a call's answer may be up to 4 s late.
