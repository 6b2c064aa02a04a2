# Two confirmed deposits of 100 left 100

Reproduction: `stale-write`, in Rust and TypeScript.

## How it showed

A method read the cash, waited, and wrote the old value plus 100. Two such calls overlapped, and both were answered 200.

## Cause

Other deliveries run while a method waits. Rust checked nothing. TypeScript guessed from the source, and let `Math.max(this.n, old + 1)` pass.

## Fix

Each method that waits is marked isolated or overlapping, and the kernel fails an isolated one that acts after another's write. See [awaits](../awaits.md).

## Test

`awaits::` in the kernel's tests, for both languages. `unmarked_await.rs` and `mistakes/unmarked.ts` show that a method with no mark does not build.

## Cost

Every app with an `async` method must be edited. An isolated method can fail under contention.
