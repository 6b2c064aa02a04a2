# A recovery erased a request that forwarded to its own actor

- **Found by** an independent check of the operator's tools.
- **It showed** as ten confirmed payments whose keys still answered "paid", with an empty till and nothing in the report. A workflow that slept and forwarded to another that slept was revoked, and listed.
- **Cause.** A forward keeps its lineage, so that its calls to the outside keep their keys. Steps were named by lineage, so two had one name, and the script kept only the later. A request with no step then got its first answer without being run.
- **The same kind.** A forwarder's and its target's transfers had the same lineages. So had a repair that followed one which failed at once, and an undo of amounts that was sent again with older ones.
- **Fix.** Each such message has an alias (`messages/lineage.rs`), which names its steps, runs and incidents. Keys of calls to the outside are unchanged. And a request with no step keeps its answer only if it had failed, or if an earlier redo gave it that answer. Any other is revoked and listed.
- **Found on the way.** A wake that a cancel had kept back was logged as a step. The redo ran it, so a cancelled workflow took effect.
- **Test.** `chains_of_forwards_are_redone_just_as_they_ran` in the oracle. No test forces the repair or the undo.
- **Cost.** Eight bytes in such a message.
