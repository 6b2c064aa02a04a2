# What an export holds, and what replay checks

The options here were reasoned about; only the chosen ones were built.

**From all replicas, not from the leader.** Any one replica may be down, have rot, or still be filling in its history after a
rebuild. Segments are the same everywhere and pieces are named by hash, so the export takes each file from whoever has it intact. A
checkpoint whose pieces are gone is left out: it only saves time.

**The archive's own files, unchanged.** A format of its own could be friendlier, but then exporting means decoding and encoding the
whole history, and there are two formats to keep readable for ever. The one new file is the index, which is JSON so that an auditor
can check the hashes with `b3sum`. Its checksum covers its bytes and not its parsed value, or a changed space would pass.

**An index, because a chain does not notice a missing end.** Any prefix of a history is a valid history. The index says where each
kernel ends. Replicas [sign](signatures.md) those ends.

**Every file is checked, even those that the replay does not run.** Starting at the checkpoint is what makes replay quick, and it
would be natural to open only the segments after it. Then a changed byte in an old segment would pass. Hashing is far cheaper than
executing, so all are hashed, and the checkpoint is restored and compared even with `--from-start`.

**Exporting twice to one folder.** Overwriting could destroy the only copy of another cluster's history, and refusing would make
regular exports cost the whole history each time. One chain hash vouches for all before it, so the export looks up the old index's
last hash in the live history. If it is there, the old segments are reused; if not, nothing is written.

**A consistent cut, from inputs alone.** Markers in the streams (Chandy and Lamport) need a cluster that works, and a history is wanted most when there is
none. Cutting at one batch time trusts the clocks. Comparing stream numbers needs what each kernel had *sent*, which takes a replay. So each packet names its
sender's batch, for about three bytes, and each segment sums up the latest heard from every kernel. Stepping back could in theory run all the way to the start,
but the kernels as they stood at any instant are a consistent cut, and it stops there.

**Landmarks are the live checkpoints, hard-linked.** A chain of unmerged deltas would be smaller, but slower to restore the longer it grew, and a trace must
restore in under a second. Making them at export would cost a replay. So nothing more is written, and the price is room, which `--landmark-every` trades against
the time of a trace.

## Bytes of history

Real segments of four kernels in twelve, packed in several ways: bytes, and CPU time to compress, for each request to settle. The machine was overloaded, which makes batches
large, so the two columns are two extremes. The first is 2,000 requests a second, with 3 batches and 5.8 packets for each settlement; the second 12,000, with 0.17 and 1.0.

| | Small batches | Large batches |
|---|---|---|
| Not compressed | 1,162 | 841 |
| zstd 1, as before | 469, 3.7 us | 267, 2.3 us |
| **zstd 3** | **448, 5.0 us** | **235, 3.4 us** |
| zstd 6 | 431, 14 us | 215, 9.4 us |
| zstd 9 | 425, 25 us | 205, 17 us |
| zstd 3, the chain hashes apart | 441 | 234 |
| zstd 3, inputs split into columns by kind | 418, 3.7 us | 227, 3.1 us |
| zstd 3, no chain hashes | 345 | 228 |

I expected columns to win by far. They gain 3 to 7%, not counting the time to take batches apart, and would tie the file's format to every input's. Most bytes
are the messages (170 to 210 at zstd 1), whose two vat ids are hashes that compress only by having been seen before, which is why a wider window helps. Leaving out the
chain hashes helps only where batches are tiny and history is small anyway, and it would cost the batch that a failure names, and checking a receipt without a replay.

`bench/run history-size --rate 15000 --seconds 40 --contracts 30000` then gave **259 bytes a settlement**, module and openings included, and 141 more for landmarks. That was a
development build on the same overloaded machine, with 0.11 batches for each settlement. A quiet machine cuts smaller batches, so expect more there: the aim of 300 is met
by a busy cluster, missed by a lightly loaded one, and missed by any if landmarks are counted.
