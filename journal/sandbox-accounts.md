# Where the sandbox keeps its accounts

A history must replay on a later engine, so fuel, depth and the record of what was written are ours, injected into the
module. The questions were where to keep them and what that costs. All figures are from a shared machine under heavy
load, so they are the best of several alternating runs, and differences under 3% are noise.

## Everything mutable is bytes

The counters, the card marks and the guest's own mutable globals all live in a second memory. `global.get` and
`global.set` are rewritten to loads and stores. The host then resets, saves and restores globals with the code that it
has for memory, and reads fuel from a slice. No function, type or global is added, so no index moves, and instructions are
copied as the bytes that they were. Exported globals, set through the engine's interface, were only reasoned about.

Every other kind of state is refused. We expected that to shut out real compilers. It does not: Rust's default output
passes, and the `quickjs-wasi` 3.11 binary passes the checks of features and size.

## Fuel in a local, or in memory

A Tidewater delivery through the whole kernel, best of five:

| Instrumenting | us |
|---|---|
| As built: fuel in a local, saved at calls and loop heads | 6.88 |
| Fuel loaded and stored in each block | 7.11 |
| No fuel at all | 6.40 |
| No depth limit | 6.87 |
| No second mark for a base address already marked in the same straight run | 6.62 |

The local wins by less than we guessed. It has a price: a trap loses what was spent since the last save. That is the same
on every machine, and at most one function's length, since loop heads save. A trap's flat price covers it in ordinary code.

Skipping repeated marks gains 4%, but needs a model of the operand stack in the one place where a mistake lets one actor's
bytes reach another. It was built as an experiment and left out. It [came back](delivery-cost.md) with a fuzzer beside it.

## Cards

A store marks the card of its base address, with whole cards of its static offset folded into the mark's own offset. So a
mark is a shift and a byte store, and covers 1,088 bytes: two cards, and a line for a straddling word. It is made after the store,
so a marked card is always in bounds. Marks are charged for, so they must be the same on a warm instance as on a new one.
One would not be: an empty `memory.fill` at the very end marks a card past it, which a later run that grew memory would have
paid for. It is cleared, and a test holds it so.

| `benches/costs.rs` | ns |
|---|---|
| An empty run, in 384 KiB | 100 |
| The same in 16 MiB | 739 |
| Five asks and takes | 366 |
| Ten scattered cards | 337 |
| Resume, ten cards, wait | 912 |
| Trap | 8,525 |
| Grow a page, and so replace the instance | 41,450 |

The first prices were guesses. Against these figures a card was four times too cheap, a trap twice, and the search of a
large memory was free. They were raised.

## Growth

Memory cannot shrink, so an instance that grew is thrown away, and the run pays for that. Keeping it, with `memory.size`
faked and pages protected or accesses checked by hand, was only reasoned about: it taxes every run or needs system calls
of its own, to help the rare one. Growth past the limit ends the crank with a message, where the standard would return -1
and Rust would then abort without a word.

## NaNs

Cranelift can canonicalise them, but which operations it covers is its own affair. Ours is a `select` after each of 24
operations, and holds on any engine.
