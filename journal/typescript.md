# TypeScript

## The problem

Actors in TypeScript with every promise that Rust's have, in under 100 us a simple delivery. A node must need no Node.js, nor
must `cargo build`; no binary may be committed; and a TypeScript author should not need a Rust or C toolchain.

## The engine is part of the app

QuickJS, from npm's `quickjs-wasi`, is linked into each app's module. The app's script runs once, when it is built, and the
module starts from the memory that it leaves. So fuel, depth, reset and tasks as diffs all apply unchanged: not one line of the
sandbox or the kernel knows of JavaScript. A history carries the engine that it ran on, so `crank` can move to a newer one and
still replay. Agoric could not leave its engine for just that reason.

The price is 1.3 MB a module, and a compilation of the engine at each deploy: 1.8 s of CPU time. A shared
engine that nodes carry would save both, and make its version a rule of the log for ever. That was only reasoned about.

Something has to turn twelve imports into our two. Glue in Rust or C would need a toolchain, so it is 300 lines of WebAssembly
text, and `link.rs` merges the two modules. Everything else, postcard and CBOR included, is JavaScript.

## What a delivery costs

`benches/deliveries.rs`: the sandbox alone, the best of 500 rounds, on a machine with a load of 30 to 70 on 32 cores. The fuel
is exact; trust it more than the times. Only the sandbox and the engine were optimised as in a release.

| | us | Fuel | Task, bytes |
|---|---|---|---|
| No state, no argument | 16 | 126,000 | |
| Add to a field | 30 | 228,000 | |
| A field and a row | 43 | 319,000 | |
| Sleep | 45 | 253,000 | 2,922 |
| Write, undo, call, wait | 93 | 494,000 | 3,974 |
| Resume, write, answer | 36 | 244,000 | |
| Read and write 200 strings | 543 | 5,165,000 | |

Two things were tried, each against the same code without it:

| | Add to a field, fuel | Sleep: task | With 200 strings in the state | Module |
|---|---|---|---|---|
| The engine's arenas left as they are | 233,700 | 2,810 | 6,290 | 1,309 KiB |
| Arenas patched out | 237,700 | 2,730 | 4,818 | 1,646 KiB |

- **The arenas: a wrong guess.** The engine cuts small objects out of blocks of its own and does not zero them, and its free slots
  lie scattered through the snapshot. We expected that to ruin both the reset and the task, and patched a constant in its code so
  that every object went to our allocator. It saved 3% of a usual task and 23% of an odd one, and cost 2% more fuel and a
  quarter more module. The patch is gone. So a task may hold the bytes of a few dead objects.
- **Making every built-in before the snapshot.** The engine makes each function such as `Map.prototype.get` when it is first
  used, which with a reset is in every crank. Touching them all at build time took adding to a field from 269,000 fuel to
  236,000, and a sleeping task from 4,406 bytes to 2,730.

What is left is the interpreter. A string in the state costs 2.7 us to read and write back, which is the figure to attack next,
with a codec in WebAssembly. It was not tried: the aim was met, and that code would have to be written as text.

Calls are 470 deep when the sandbox's limit trips, since the interpreter's loop is one large function and frames are weighed by
size. That trap cannot name a line. So the engine's own limit is set to trip first, at about 310, with a `RangeError` that can.

## Types are the schemas

The alternative, as in zod, is for the author to write schemas and infer types from them. It needs no compiler API, but was
rejected on paper: two actors that call each other then have types that depend on their own initialisers, which TypeScript
refuses, and the way out is to list each method twice. Classes have no such problem, and read like the Rust SDK. So
`crank build` asks TypeScript 5.9 for the types; a build takes 2 to 3 s, most of it there.

The SDK's codecs are made from the manifest's own schemas, so the two cannot disagree. A union first looks for a member that has
every field of the value. The first version took the first member that fitted, which would have written `{right: "r"}` as `{}`
under `{left?} | {right?}`; that was found by reading, and the cluster test now has the case.

## `this` across an await

Rust's answer is that an `async` method has no `self`. TypeScript has no borrow checker to keep a reference inside a closure, so
`ctx.with` would be as awkward there and less safe. Instead `this` is emptied when a task starts to wait, and read again when it
resumes. That leaves two ways to lose a write: `this.n += await ..`, and a variable that holds one of the state's objects. The
compiler refuses both where it can see them, and the objects are frozen for where it cannot. Revocable proxies would catch
stale reads too, but put a trap on every access in every crank; they were not measured.

A copied number that is written back after an await still loses an update, as it does in Rust.

## A second escrow library

This library is gone: the escrow is now the kernel's. [Later figures](typescript-costs.md).

The escrow protocol is written again in TypeScript, and bundled only if a type splits. Linking the Rust library into the module would
leave one copy, but `crank build` would then need a Rust compiler or a binary in the repository; that was not tried. The manifest's
entries do come from the Rust SDK, so an upgrade between the languages compares equal schemas.

To keep the two copies equal, a test runs each crank of one app in both and compares every effect, byte for byte. The first version ran two
clusters of real kernels in step. That was a wrong guess: kernels take turns by fuel, so the two delivered in different orders within
fourteen batches. The test now has a small host of its own, and other tests run the TypeScript app on real kernels.

One number differs. A merge moves accounts in pages, of 512 KiB in Rust. In TypeScript an account takes 310,000 fuel to move, so a branch with
2,000 ran out of fuel as it closed, and the merge never ended. Its pages are 32 KiB.

A change to two assets at the home takes 960,000 fuel. Apps that do not split pay up to 2% more fuel than before, most of it to check that an
id is not a branch's: adding to a field went from 228,400 to 229,500, and a crank that calls from 494,500 to 503,200.
