# The cost of a delivery

**Aim:** 4 us, hashing included. **Reached:** 5.2 to 5.6 us, as the average of a settlement's nine. All figures
are CPU time from `bench-kernel small`, on a shared machine with more runnable threads than cores, where runs of
one binary differed by up to 18%. The first thing to do is to measure again on a quiet one.

| Step | us a delivery |
|---|---|
| First version | 6.9 to 7.6 |
| mimalloc, as in the node | 6.6 to 6.8 |
| Lanes found without a search | 6.7 to 7.9: lost in the noise |
| The SDK's own CBOR codec, and byte fields copied whole (fuel fell from 30,000 to 24,000) | 5.2 to 6.0 |
| Thin LTO and one codegen unit; tried, and not switched on | 4.9 to 5.1, against 5.2 to 5.5 in alternating runs |

The LTO binary was built a few commits before its rival, so its 6% is only a hint. It took eight minutes to
build on that machine.

**Where it goes now.** The profile is flat: apart from `memmove`, no host function has 3%.

| Share | |
|---|---|
| 30% | The guest's own code |
| 18% | The kernel's own logic |
| 14% | The sandbox and wasmtime |
| 12% | B-trees |
| 8% | Postcard, on the host |
| 8% | `memmove`, for both the sandbox and the kernel |
| 2% each | Hashing; allocation |
| 6% | Everything else |

We expected hashing to matter, and it does not: the chain gathers bytes and hashes them 32 KiB at a time, and
task images and local messages enter it by the checksums that they have anyway. Only that version was built.

**What to try next**, none of it built: keep a waiting task in place instead of taking it out of its table and
putting it back; give an actor's rows a tree of their own, so that a crank searches for the actor once; keep the
actor's name in the task, instead of decoding its first message at each resume. A firm's delivery makes about
six asks, each a crossing and a search, so fewer asks would save on both sides.
