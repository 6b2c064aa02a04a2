# What an export holds, and what replay checks

The options here were reasoned about; only the chosen ones were built.

**From all replicas, not from the leader.** Any one replica may be down, have rot, or still be filling in its history after a
rebuild. Segments are the same everywhere and pieces are named by hash, so the export takes each file from whoever has it intact. A
checkpoint whose pieces keep being collected is left out after three tries: it only saves time.

**The archive's own files, unchanged.** A format of its own could be friendlier, but then exporting means decoding and encoding the
whole history, and there are two formats to keep readable for ever. The one new file is the index, which is JSON so that an auditor
can check the hashes with `b3sum`. Its checksum covers its bytes and not its parsed value, or a changed space would pass.

**An index, because a chain does not notice a missing end.** Any prefix of a history is a valid history. The index says where each
kernel ends. It is not signed yet, so it stops accidents and careless edits, not a forger.

**Every file is checked, even those that the replay does not run.** Starting at the checkpoint is what makes replay quick, and it
would be natural to open only the segments after it. Then a changed byte in an old segment would pass. Hashing is far cheaper than
executing, so all are hashed, and the checkpoint is restored and compared even with `--from-start`.

**Exporting twice to one folder.** Overwriting could destroy the only copy of another cluster's history, and refusing would make
regular exports cost the whole history each time. One chain hash vouches for all before it, so the export looks up the old index's
last hash in the live history. If it is there, the old segments are reused; if not, nothing is written.

## Numbers

One run by hand, in a development build on an overloaded machine: four kernels, about 41,000 settlements in 52,861 small batches.
History was 10.3 MB, or about 250 B a settlement with the opening of the population counted in. A batch's chain hash does not compress,
and at so light a load those alone are 40 B of it. Export took 0.6 s, replay from the checkpoints 0.5 s, and from the start 2.0 s.
