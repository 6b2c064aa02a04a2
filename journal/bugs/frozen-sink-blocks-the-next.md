# A sink that froze in a COPY blocked every other

**Found by** an independent check of the clients.

**How it showed.** No sink could write the table until TCP gave the session up.

**Cause.** Postgres applies no timeout while it awaits COPY data.

**Fix.** A write holds an advisory lock. A sink that resumes ends the session that holds it, if the server has awaited that for 30 s. That takes the same role, or a member of it.

**Test.** `cli/tests/cluster/sinks/setbacks.rs`, `a_sink_that_was_cut_off_in_a_copy_is_replaced`.
