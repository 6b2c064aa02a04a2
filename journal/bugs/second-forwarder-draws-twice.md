# The second of two forwarders drew twice, and so picked a workflow too rarely

**Fixed.** Found by an independent check. [One forwarder](forwarder-draws-twice-and-keeps-its-debit.md) chose fairly already.

- **How it showed.** A method with no mark forwarded to another, which chose at random between a workflow and a transaction. The workflow got 73 of 300 requests, and 39 with three forwarders. If the second choice was the transaction, and that failed, the first forwarder's changes stayed.
- **Cause.** The attempt that ends at a workflow is dropped, and only its root ran again with the same values. The next forwarder got a message, and began a transaction with a new seed.
- **Fix.** That message has the lineage of the nested call, and the seed as its premise. The seed is no part of the lineage, so the keys of calls to the outside still outlast a restore. The next forwarder runs later, and sees the state and the time of then.
- **Test.** `kernel/forwards::the_second_of_a_chain_chooses_a_workflow_as_often_as_it_draws_one`.
