# How values are encoded in the guest

## The problem

Arguments, results and state are self-describing CBOR, so that languages can mix and an auditor can read a history without
running its code. A firm's delivery decodes its root, its argument and a row or two, and encodes as many. With the first library
that we tried, the guest's side of a settlement took 29 us, or 3.3 us a delivery, out of a budget of 4 us that also has to hold
the kernel.

## How it was measured

One settlement's nine cranks were recorded, with every answer of the host, and run again through the sandbox with no kernel.
Fuel counts WebAssembly instructions plus the sandbox's charges, at the prices of that day, and is exact. Time is thread CPU time,
the best of 150 alternating runs of 100 settlements, on a machine busy with other builds: trust it to about 5%.

| Codec, with the same SDK around it | Fuel | us | Module | Where it departs from JSON |
|---|---|---|---|---|
| `ciborium` 0.2 | 162,400 | 33.5 | 447 KB | not examined |
| `serde_cbor_2` 0.13 | 122,000 | 26.3 | 801 KB | takes `[1, 2]` for a struct (seen: it settled a trade) |
| `minicbor-serde` 0.7 | 116,000 | 26.0 | 397 KB | by its source: `()` is `[]`, `10` is no `f64`, no limit on depth |
| `cbor4ii` 1.2 | 112,100 | 26.0 | 394 KB | by its source: `()` is `[]`, `10` is no `f64` |
| ours | 95,300 | 19.8 | 403 KB | |

## What we chose

Our own serde codec, against our habit of using a library. Speed alone, a quarter of the guest's time, might not have been reason
enough. But a client's JSON reaches the actor as CBOR, and the manifest promises a JSON Schema, so the codec must accept what the
schema accepts and nothing else. The last three libraries do not, and all of them tell serde that they are not human-readable,
which gives addresses and UUIDs a form that their schemas do not describe. Ours also names the place of a mistake (``at `qty`:
expected u64, found a string``), and bounds depth when writing as well as reading, so no actor can store what it cannot load.
Its tests compare its bytes with `ciborium`'s and its shapes with `serde_json`'s.

It is faster for dull reasons. A member's name is inlined into a few stores of constants. An error is one word, so results stay
out of memory, where every store also marks a card. Each type checks for the one form that it expects. ASCII skips the UTF-8 check.
These were made together, and not measured one by one.

## Wrong guesses

- **That the library was the problem.** The three fastest were within 7% of each other. A profile showed the largest
  cost in our own asks: serde treats `&[u8]` as a sequence, so postcard wrote every value a byte at a time. Marking those fields
  `serde_bytes`, which leaves the encoding as it was, with a writer that stores single bytes directly, took 159,000 fuel to 127,600.
- **That the compiler had more to give.** `opt-level` 3 against 2 saved 1% of fuel, a higher inlining threshold 4%, and no
  overflow checks 2%. None could be told from noise in time, and the first two make the module larger. We build at 2, with checks.
- Borrowing the scene from the entry instead of copying it, with inlined allocation, saved 6% of fuel and no time that we could see.

## What is left

The profile is now flat. About a third of the time is the sandbox's: crossings, images, and `memory.copy`, which is a call out of
the compiled code whatever its length. Member names are most of the bytes that remain.

## A compact encoding instead

A prototype had found that postcard halves the cost of a delivery (1.0 us against 2.3), so it was built in the SDK: commit **b99601b**,
which the next commit, 79b3320, removes. Root values, rows and the arguments that actors send each other became postcard. Whatever a
client may write or read stayed CBOR, so that the door needed no change: its arguments, events, and all results, since with `forward` a
callee cannot know who gets its result. A settlement's inner results are one byte anyway.

Two smaller steps were tried beside it, a few commits earlier, and never committed: CBOR with those same structs as bare arrays, and
unchanged CBOR with a decoder that first tries the members in their declared order.

| A settlement on 64 kernels | CBOR | postcard | Bare arrays | Members in order |
|---|---|---|---|---|
| Instructions | 368,000 | -6.0% | -4.8% | -1.0% |
| Fuel a delivery | 23,750 | -12.6% | -10.3% | -2.5% |
| Bytes on streams | 612 | 551 | 553 | as CBOR |
| Bytes in logs | 750 | -8% | -8% | |
| The same compressed, as history is | 209 | 212 | 207 | |
| Bytes in checkpoints, a contract of the opened market | 235 | 180 | 184 | |
| The same compressed, as checkpoints are | 68 | 66 | 66 | |
| Memory of an idle contract, B | 273 | 247 | | |

These are from `bench-kernel node`, `sizes` and `large`; instructions are counted as in `tasks-as-diffs-or-journals.md`. In time, postcard
took a warm settlement from 38.8 us (38.4 to 39.9) to 36.3 (35.2 to 40.5) in seven alternating runs. On 64 kernels, the best runs of three
noisy series were 3%, 6% and 12% better. It gains most on a hot actor's notices, 16% of their fuel. Runs of a whole cluster were too noisy to
show anything. There a settlement took 300 to 500 us on three replicas, so some 4 us on each would be 2 to 4%.

What it costs:

- **Wrong answers in place of errors.** One of the kernel's tests makes an unchecked call with the number 7, an `i32`, to a method that
  takes a `u64`. CBOR delivers 7. Postcard delivered 14, without complaint. An upgrade that swapped `cash` and `shares` in a row or in a
  message under way would do the same to money, so each value would need its schema's version, and each upgrade a converter.
- **Auditors need a schema for every byte.** The manifest has none for a map's rows, and its JSON Schemas do not give the order of members or
  of variants, so it would need a second schema language. `crank trace` and every other reader of history would need a decoder for it, fed
  from the module that wrote the value and not the one that reads it. So would actors in another language. None of this was built: the
  figures above are the gain before paying for it.
- **Not every type fits.** Postcard cannot read what serde must inspect first, such as Tidewater's own tagged `Outcome`. Such a type would
  compile and be stored, and fail only when it is read back.

We kept CBOR. A few percent of a node's time, and nothing of what is kept on disk for years, do not pay for a history that can be misread.
We had expected half, and smaller files. But the prototype had no kernel around it and no codec of ours, and zstd had already removed the
names. If those percent are ever needed, bare arrays give four fifths of them and keep every value's type and length, and an author can
have that today for one hot type by making it a tuple struct.
