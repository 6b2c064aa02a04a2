# Modules that are cheap to send and dear to compile

Every replica compiles what is deployed, so a module that exhausts the compiler stops them all. Refusals are results, so
they must come from counting, and never from a clock.

The first limits were guessed: a function's size, and branches times locals up to 4 million. Then we wrote bombs, each a
single function just inside them. Figures are from a loaded machine; the first column is wall time and the last CPU time.

| Bomb | Guessed limits | Now, scaled to just fit |
|---|---|---|
| Nested `if`s that all change many locals | 27 KB: 10 s, 2.1 GB | 2.3 s, 0.5 GB |
| The same with loops | 17 KB: 13 s, 1.3 GB | refused beyond 100 loops deep |
| Indirect calls | 8.9 s, 0.8 GB | 1.2 s |
| Square roots, each with our NaN check | 4.4 s | 0.6 s |
| Many values live across many branches | 47 s | 3.7 s |
| Nested loops | over 60 s | refused beyond 100 deep |
| `memory.fill`s | over 60 s | 1.2 s, 0.1 GB |

Complexity is now branches x (32 + locals + instructions / 256), counting the branches that we and the engine add. The
largest function of Tidewater has about 97,000 and that of QuickJS 506,000; each whole module has about 3 million. The
limits are 1 million and 15 million.

Tightening alone left two. Nested loops still took 53 s at 28 KB, so nesting has its own limit. And 21 KB of fills took
9.7 GB, which was our own doing: the running fuel sum was used only inside a side branch, and Cranelift recomputes a pure
chain at each use that no earlier one dominates. Saving the sum before the branch cured it.

**Counting does not close that one.** A module can build such a chain itself: 23 KB took 3.4 s and 0.56 GB, it was well inside the
limits, and the cost is quadratic. Instructions times branches would catch it, but QuickJS scores as high on that as
the bomb does. Counting cannot foresee an optimiser.

So the node that takes a deploy first compiles the module in a child process, limited to 1 GiB of data and 30 s of CPU time
(`crates/server/src/trial.rs`), and refuses it there if the child dies. Such limits differ between machines, which would be
fatal in a kernel. At the door it does no harm: a refusal enters no log, and what is logged is judged by counting as before.

- The limit is on data, not on address space, which the allocator and the engine reserve by the gigabyte without using it.
- The child compiles on two threads, so that a module fares alike everywhere. A replica uses all its cores, so many functions
  that each just pass can take more at once than the child was allowed. The CPU limit bounds that: at the bomb's rate above,
  about 5 GB. That figure is reasoned, not measured.
- A thread with a watchdog was not built: a compilation cannot be interrupted, and an allocation that fails ends the process.
- The price is one more compilation for each new module.
