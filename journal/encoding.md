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
the compiled code whatever its length. Member names are most of the bytes that remain. A compact encoding, with the schema in the
module, would drop them; it was not built here. Nor was writing Tidewater's accounts as bare arrays, which would gain part of that at
the auditor's expense.
