# A stale replica says that a confirmed close does not exist

**Open.** An independent check of clients' records found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/record/close-called-given-up.py) is expected to fail.

A read at a confirmed close gets 409 `conflict`: "the history of kernel 0 does not hold snapshot ..: it ends before that, is
another cluster's, or has given those batches up". Nothing was lost, and the same read gets 200 once the nodes are back.
A 409 is final, so clients do not try again, as they would after a 503.

Promise: N177 (a view can be read as it was at a snapshot), D15, and "killing or cutting off a node may cost time, but never a
right answer".
It takes: the only replica that the asked node can reach is behind the close. Here one replica is down during the close, and
returns while the other two are down. A node whose links to those two are cut, in a kernel that is well, says the same.
Cause: `Source::survey` in crates/audit/src/source.rs passes over replicas that do not answer. `Auditor::kernel_at` in
crates/audit/src/snapshot/mod.rs calls a history that merely ends too early `Absent`, like one with another hash, and `work` in
crates/server/src/past_reads/parent.rs makes that a 409.
