# A leader that outlives its followers does not send its history to the store

**Ended by [a new design](../identity.md).** Any replica that has not halted uploads. The rest of this file is of the time before.

An independent check of [the holder](../the-store-as-witness.md#the-holder) found it. The script `leaderless-survivor-archives-nothing` shows it.

History collects while the store is down. Both followers are lost, and the store returns. The confirmed calls stay on the survivor's disk alone, so a restore from the store lacks them.

`carry_history` archives only for replicas that answer. One that has stepped down or restarted does not, until it hears a leader. A process that has never had a leader is not the holder either.

No fix was built. That filter also keeps a halted replica's history, which may be wrong, out of the store. So it cannot just be dropped: a fix must tell a replica that only lacks a leader from one that is halted, shut or unconfirmed.
