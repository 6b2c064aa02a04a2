# A NUL in an event's data broke its table

**Found by** an independent check of the clients.

**How it showed.** Every query of a member failed, and with an index the sink exited for good.

**Cause.** `json` stores `\u0000`, but `->>` refuses the whole value.

**Fix.** It becomes U+FFFD, as in names. Rows that were stored before stay as they are.

**Test.** `cli/tests/cluster/sinks/mod.rs`, `a_nul_in_an_events_data_spoils_no_query`.

**Cost.** The table cannot tell the two characters apart.
