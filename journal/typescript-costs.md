# What a settlement costs in TypeScript

**The problem.** No settlement had been written in TypeScript, so its cost was unknown. `apps/tidewater/typescript` now has Tidewater's firms and contracts, with
the same five deliveries. At `c45a34cd` (less the marks that it lacks) one took 6.1 million fuel, forty times Rust's. And a `Promise.all` of 2,000 calls ran out of fuel.

## The floor

The engine is an interpreter inside a metered sandbox, and its memory is large enough that each load costs 10 fuel. From loops of 100 turns:

| One | Fuel |
|---|---|
| Bytecode | about 100 to 250 |
| Call of a function, in JavaScript or native | 660 |
| `Map.get` | 1,500 |
| Object of two members | 3,400 |
| `slice` of 19 bytes | 7,600 |
| `new Promise`; `await` | 14,500; 16,000 |

So allocations are dear, and calls are not. The app's own code, with its promises, is what cannot be removed. A crank that does nothing still takes 85,000 to 140,000.

## What each change gained

`bench-kernel small`, fuel a delivery. Each row includes those above it.

| Change | Fuel | By itself |
|---|---|---|
| `c45a34cd` | 1,225,000 | |
| Plain values are read and written in WebAssembly (`plain.wat`). The exact rules for undo and awaits lie between these two rows | 698,000 | In `benches/deliveries.rs`, adding to a field went from 278,000 to 160,000, and 200 strings from 5,200,000 to 1,100,000 |
| Arguments are copied by two natives, and the proxy around the fields does less | 674,000 | 3% |
| The escrow is the kernel's, and a local caller stays live | 343,000 | Not measured apart |

In three alternating runs on eight busy cores, a settlement took 1,829, 1,989 and 2,397 µs before, and 360, 325 and 401 after.

## As a transaction

`bench-kernel small`, in three alternating runs on a busy machine. The first row is the workflow as 66738c85 builds it, on today's kernel.

| A settlement | Fuel | µs |
|---|---|---|
| The workflow, in five deliveries | 2,083,000 | 723 to 789 |
| [One transaction](typescript-transactions.md) | 1,497,000 | 533 to 602 |
| With the changes below | 819,000 | 271 to 318 |

That is 2.5 times as fast, where the aim was 3. Counters in each of the engine's functions showed 1,206,000 instructions in 22,400 calls, and afterwards 688,000 in 8,800, before the last row below.
The changes were measured in groups, by the fuel of the handlers alone:

| Change | A settlement | A trade of `clearing-typescript`, in five handlers |
|---|---|---|
| None | 1,458,000 | 2,635,000 |
| Shortcuts in the engine (`shortcuts.rs`), and natives for entries, names, amounts, events and copies | 844,000 | 1,860,000 |
| Fewer calls for a field's use, an id's check and a value's read | 780,000 | 1,727,000 |
| Keeping the shapes of the usual objects alive in the snapshot. Taken out | 778,000 | 1,720,000 |

- The released engine is compiled for size. It made 4,600 calls to let go of a value, most of which have no count, and 1,500 to ask for an interrupt. Before each bytecode it looked at a debugging flag.
  The linker now writes the first out, and drops the others. In a handler that uses no new native, such as the one that adds to the house's fees, this and the native entry took 188,000 to 135,000.
- The engine's own serializer clears a table of all names each time, so to copy three strings took 80,000. The copy is now made in `copies.wat`.
- An event has no type, so the interpreter encoded it, for about 170,000.

Half of what is left is the interpreter's own loop: about 280 calls of JavaScript functions, and their bytecodes.
A sale's scan of its lots is a fifth of the clearing trade, since it decodes a first page of four rows. The clearing house had no version in TypeScript before, so there is nothing to compare it with.

## Inlining

A call of a WebAssembly function takes about 45 instructions in the sandbox, and a settlement made 8,200. A call of a JavaScript function takes about 450, and it made 252. Instructions, by callgrind:

| Change | A settlement | A trade of `clearing-typescript` |
|---|---|---|
| None | 1,191,000 | 2,461,000 |
| The kernel's and the sandbox's [changes](lean-guest.md) | 1,157,000 | |
| The compiler writes out the SDK's functions that are marked `"inline"` (`compiler/inline.mjs`) | 1,089,000 | |
| The linker does so among the engine's hot functions and the glue (`inline.rs`), which leaves 3,500 calls | 964,000 | 2,060,000 |

In five alternating runs on a very busy machine, a settlement took 262 to 287 µs before, and 204 to 222 after. Against the module that 66738c85 builds, on the kernel from before these changes, it took 211 to 267 µs where that took 711 to 817.
So a settlement is 3.4 times as fast by the medians, and 2.8 in the worst pair. That module takes 3,556,000 instructions on today's kernel.
A module grows by 90 kB, and takes a tenth longer to compile. With limits of 200 or 300 instructions in place of 120, and more growth, the kernel refused the module.

The hot functions are those that callgrind saw called at least three times in an average of a settlement and half a clearing trade, with `CRANK_PERF_MAP` to name them. The linker's order gives their numbers in the engine.

**The clearing trade missed its aim** of three times as fast. It takes 0.84 of the instructions that it took before this, and twenty times Rust's. Half of it is the interpreter's own loop, at about 55 instructions
a bytecode, of which 19 are the dispatch. Only compiling the bytecode, or moving scans and the fields' proxy into the glue, would remove much of that. Another 50,000 a settlement are an artefact: callgrind counts each byte when the sandbox clears its model of the cache.

## The native codec

The interpreter's closures still define what is right, and give every error. The native code runs none of the app's code: it gives up at a getter, a proxy, a hole, a fraction, an
unknown member or a misfit, and the closures do the whole value again. A test gives both the same damaged bytes and odd values, for 100 generated types, and compares all that they ask.

| Option | |
|---|---|
| Generate JavaScript for each type | Not built. It saves the closures' calls, but the table above shows that those are cheap, and each byte would still be a bytecode |
| Write the codec in Rust or C | `crank build` would need a compiler, or the repository a binary |
| Records, tuples and untagged unions | Left to the closures. One such part makes the whole value slow |

## Many calls

`Promise.all` wrapped each call's reply in a second promise. It now gets the reply itself: 147,000 fuel a call fell to 117,000, and the task by a fifth. Each reply
then still restored and saved the whole task, so a call cost 572,000 fuel among 200 and 1,558,000 among 2,000. That ended when a task with many open calls stayed live for its batch.

To have the kernel gather the replies, as it does for Rust's `join`, was rejected: a rejection, or a second listener to one of the calls, must not wait for the others.

## Wrong guesses

- That the fixed cost of a crank lay in its many small calls. Inlining some of them gained 6%.
- A test of the id's length before the search for a branch's mark. It would have helped only the benchmark's short ids, so it was taken out.

## Single cranks

From `cargo bench -p crank-typescript`, in the sandbox alone. A crank has 500 million fuel, and 5,000 to 10,000 take a microsecond.

| A crank that | Fuel | And leaves a task of |
|---|---|---|
| adds to a field | 150,000 | |
| changes a field and a row | 250,000 | |
| sleeps | 240,000 | 3.7 KB |
| changes a field, registers an undo, and calls | 430,000 | 4.1 KB |
| resumes that, changes a field, and answers | 170,000 | |
| reads and writes 200 strings in its fields | 1,100,000 | |

A value takes several times as much if its type has a record, a tuple, `unknown`, or a union of objects with no common tag.

Rust takes a few microseconds, so write an actor that must take 100,000 deliveries a second in Rust. A module is
about 1.3 MB, and each node takes about two seconds of CPU time to compile it.
