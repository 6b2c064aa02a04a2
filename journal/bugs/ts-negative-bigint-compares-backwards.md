# In a TypeScript actor, `<`, `<=`, `>` and `>=` give the opposite answer for a negative `i64` and a negative `number`

**Open.** An independent check of apps found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/apps/ts-negative-bigint-compares-backwards.py) is expected to fail.

In a TypeScript actor, `<`, `<=`, `>` and `>=` give the opposite answer for a negative `i64` and a negative `number`.

`ensure(this.balance >= -limit)` lets an account with an overdraft limit of 5,000,000,000 cents go to -9,000,000,000,000, with 200. It refuses to let
another go to -5. The same happens with a limit of 1,000 that was computed as `collateral * 0.2`. All replicas agree, so nothing halts, and a replay confirms it.
It happens whenever the engine holds the number as a float (it is beyond 32 bits, has a fraction, or came from arithmetic on one), and the two
differ in their highest bit. The language defines these comparisons exactly, the type checker allows them, and Node.js gets them right.

The control makes the same calls with the limit converted to a `bigint`.

Promises: N67 (`i64` keeps every digit), N62, N63 (an actor and its packages run as the language says).
Takes: nothing but plain use.
Cause: the engine that crates/typescript/tools/package.json pins, quickjs-wasi 3.11.1. By its behaviour, `js_bigint_float64_cmp` in quickjs.c
compares the magnitudes, and does not turn the result round when both signs are negative. No test compares the engine with another.
