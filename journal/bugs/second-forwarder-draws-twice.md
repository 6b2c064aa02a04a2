# The second of two forwarders draws twice, and so picks a workflow too rarely

**Open.** Found by an independent check. [One forwarder](forwarder-draws-twice-and-keeps-its-debit.md) chooses fairly.

- **How it shows.** A method with no mark forwards to another, which chooses at random between a workflow and a transaction. The workflow got 73 of 300 requests, and 39 with three forwarders. If the second choice is the transaction, and that fails, the first forwarder's changes stay.
- **Cause.** The attempt that ends at a workflow is dropped, and only its root runs again with the same values. The next forwarder gets a message, and begins a transaction with a new seed.
- **What stands in the way.** That message would have to carry the first attempt's seed and time, and the lineage of the nested call. The seed cannot go into the lineage, since keys of calls to the outside must outlast a restore.
- **The way around.** Mark the forwarder that chooses as `#[overlapping]`.
- **The test.** `kernel/forwards::the_second_of_a_chain_chooses_a_workflow_as_often_as_it_draws_one` is expected to fail.
