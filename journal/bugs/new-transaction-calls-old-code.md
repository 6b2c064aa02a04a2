# After a rollback, a transaction's call could get a result that it cannot read

`what_the_new_version_has_sent_keeps_its_meaning_after_a_rollback` found it, once forwards with no mark had become transactions, and so did an independent check of the core. A transaction that still ran on the newer version called a method whose result differs in the older one, and got the older one's.

A transaction's calls were routed as one-way messages, for which only the argument must fit. They are now routed as calls, so the newer module takes such a call, as it does a workflow's.
