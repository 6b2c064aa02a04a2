# Signing history

An auditor must be able to tell the history that happened from another that also replays. Only the chosen options were built.

**What is signed.** The chain hash is the obvious thing: it is there already, and covers everything. But it covers what a kernel *did*, so a
signature on it says nothing of a segment's bytes until they have been run, and then no quick check or trace could rely on it. Hashing each
segment's file would not do either: copies differ, and compression may change. So there is a second chain, the *digest*, over each batch's bytes
and recorded hash. Each segment and manifest holds it, so a rebuilt replica can sign before it has any history, and segments are checked side by
side. With the decoding that the rest of the summary needs, it costs 1.2 to 2.7 us a settlement on each replica (CPU time, development build), off
the request's path.

**How a majority's signatures reach one place.**

| Option | |
|---|---|
| In the log, as inputs | As durable as any batch. But it adds a batch to every checkpoint, and touches the leader and the kernel |
| With the votes on the root | The leader has them, so they must be sent out again, and kept in the node |
| A file for each signer | Five more writes to S3 for each segment, and files that need their own mending and fetching |
| Only at export | Nothing is signed if the cluster is gone, which is when the shared store matters |
| **Archives tell each other as they seal; the segment holds what has come** | Fetching, uploading and exporting carry them for nothing |

The last may miss a majority, and nobody asks again. That is harmless only because the digest is a chain: the next signature covers it. The
same makes lost keys harmless, so a key can simply live on the disk and die with it.

**Two traps.** The history names its own members, so one stolen key could sign for a group of one. Following each change of members from
signature to signature would stop that, but breaks for good whenever old keys are lost; instead the auditor's file says how large a group is. And a
node that signs any end it is asked for lets anyone with a token make a cut-off history look whole. Refusing old ends needs a limit that a slow
export would one day pass. Instead the signer adds the time of the first batch that is left out.

**What it cannot do** is stop the operator, who has every key. Only hashes that have left its hands can, and clients have been getting those all
along. Signing each answer would let a client convince a third party, but at about 20 us each (a guess) it would add a fifth to a settlement's cost.
