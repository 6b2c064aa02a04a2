# Keeping idempotency keys

These pages now move to [the disk](keys-on-disk.md) at the next checkpoints.

**Problem.** 150,000 requests a second for 15 minutes is 135,000,000 keys, 2,100,000 for each of 64 kernels,
on every replica. Each must give back its first answer with its receipt, which includes a 32-byte hash.

**Options.** Only the last was built.

- *A record for each key.* About 200 B with its tree entry, by estimate, and each key is hashed into the root
  twice, coming and going, at over a microsecond each time.
- *A hash table for each minute.* Expiry is free, but a new key must be looked for in fifteen tables, twice,
  and each table stops the loop when it doubles.
- *Pages in the order of ending, and a thin index.* A key is 27 B in a 4 KiB page. The batch's hash and the
  outcome are written once for each run of keys that shares them. The index is a B-tree of 32 bits of the digest
  and a page number; a false match, one look-up in 2,000 at that size, costs a scan of one page. A full page is
  one record that never changes. Each batch drops a few more old pages than it adds.

**Result**, as resident memory between 1,050,000 and 2,100,000 keys, all with the same outcome: 50 B a key when
fifty end in a batch, and 97 B when each ends in its own. The receipt's hash is most of the difference, so keys get
cheaper as load makes batches larger. No batch on the way took over 5.2 ms of CPU, on an overloaded machine.

Two mistakes. Pages were closed just *past* 4,096 B, which the allocator rounds up to 5,120: 55 and 111 B a key.
And the first measurements, as low as an impossible 20 B, were of keys filling memory that the compiler had freed.

Pages expire late and whole, but each look-up checks the key's own time, so the window is exact.

A UUIDv7 must be kept for the window past its *own* time, so a client with a clock set to next century could pin
pages for ever. Keys more than one window ahead are refused.
