# A trade as one turn

**Aim:** 25,000 instructions for a trade on one kernel, and 35,000 in the whole market. A prototype without locks, fair turns, quotas or traces had reached 21,800.
**Reached:** 57,900 and 102,200, with the cheaper guest of the same day. Both are missed. This page is about the kernel's own part.

## How it was measured

Callgrind counted a release build of `bench-kernel`. It now decodes its batches, and has a principal and UUIDv7 keys, as a cluster does. Decoding adds 500 instructions that the first count lacks.
The first build had one codegen unit for the kernel, and the later ones sixteen, which inline less. So the gains are understated, and some lines rose for no change of theirs.

| Instructions a settlement | Before | After, with the old guest | After |
|---|---|---|---|
| `small`: one kernel | 73,500 | 62,600 | 57,900 |
| `streams`: four kernels | 189,700 | | 158,200 |
| `node --contracts 20000 --warm-up 4000`: the whole market | 120,700 | | 102,200 |
| `hot-actor`: a notice, sent and delivered | 21,300 | | 21,100 |

About half of the fall with the old guest is from cheaper host calls and from the protocol, which changed on the same day.
In time, `node` with 500,000 contracts took 55.2 µs a settlement before and 48.7 after, with the old guest, in one run of each side by side on an overloaded machine.

## The roofline

A trade must hash its key (600 instructions) and about 650 bytes of transcript (1,500), and read and write seven values. With a checksum, a copy for the roll-back and a step for the chain, a value takes at least 250.
With the key's page and the outputs, that is about 5,000 for the kernel. It took 31,000 of the 73,500.

## What each change gained

The changes touch different functions, so each is taken from those functions' inclusive counts in `small`.

| Change | Before | After |
|---|---|---|
| The inputs of an idle kernel need no lanes: queueing, and the end of the turn | 1,650 | 250 |
| A calm kernel does not ask each callee's vat whether it is full | 980 | 280 |
| A key that ends in its first crank is never in the table of running keys, and ended keys are in a list | 2,770 | 1,650 |
| A request's letter has a fixed layout: writing and reading it, with a UUIDv7 | 1,620 | 990 |
| The sampler of hot vats opens a letter only for a vat that has no name yet. This is for a crank that is sampled | 1,040 | 230 |
| A request's bytes go into the transcript as they are | 360 | 110 |
| Rows are found by their whole names: four accounts and two statuses | 3,840 | 3,170 |
| An account is written at the cursor of its read: four accounts | 3,030 | 2,500 |
| The imbalance decodes only writes to accounts, in `hot-actor`: `Journal::written` | 985 | 295 |

One more showed only in time. Every batch asked each peer's stream whether it had acknowledged a commit, which was 2.4% of `node` in cache misses. Now only a packet's own peer is asked.

## Lanes only for those who wait

The order within one batch delays nobody, since all its outputs leave together. Fair turns matter only for what is left over. So arrivals go in their order until one vat could take more than a tenth of the batch.
The prototype had a second path for such requests, with no letter and no task. Those two are now about 1,400 instructions, which is not worth a second way to commit.

## Wrong guesses

- **That the cache of recent rows cost more than it saved.** Without it, seven writes took 4,600 instructions against 4,230. The cursor then saved the second search for escrows. A guest's own rows still search twice.
- **That the search was the dear part of a write.** With no search at all, one still takes 410. Its machine code has no hot spot: it is bounds checks, two checksums, four short copies and a journal entry.

## What stands in the way

| Of the 57,900 | |
|---|---|
| The guest's code and the sandbox | 20,000 |
| Host calls, nested calls and routing | about 17,000 |
| The two escrow changes, with their rows | 8,500 |
| Root values | 2,000 |
| The door, the key, the letter, the task and the commit | about 7,000 |
| The transcript and the outputs | 3,000 |

No line of the kernel's is over 2,000 by itself. Not built:

- *Count only one change in eight towards a split.* That would save a third of the escrow's writes, about 1,300 instructions, and a record in each checkpoint. It makes the time of a split depend on chance.
- *Have a contract remember its firms' pages.* Searches that miss the cache are 9% of `node`'s time. A page's slot has no spare byte, so it would cost each contract 8 to 12.
- *Hash small batches side by side.* A transcript of under 2 KiB takes BLAKE3 seven instructions a byte, and a long one about two. That is 7,200 a settlement in `node`, where a batch has three deliveries.

A flood has none of the costs that were cut, since it fills its lane. Rows of 10 B to 100 kB, and transfers of up to 10,000 legs, changed by less than the noise of that machine, which was about a third.
