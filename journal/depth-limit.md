# A depth limit that always comes first

The native stack overflows at a depth that varies with engine and optimisation level, so a guest that could reach it
could stop every replica at will. Our own limit has to trip first, for any module, on any calling thread.

**Weighing a frame by its locals and operand stack** is the usual way, and is not enough. A function with one local can
compute a thousand products, call itself, and compute them again. An optimiser keeps all thousand across the call. The
test `endless_recursion_meets_our_limit_before_the_native_one` has such a function, and with weights from locals alone
it fails. So a frame weighs 1,024 bytes, 16 for each local and 8 for each instruction: a live value takes at least two
instructions and at most 16 bytes.

**That overstates real frames badly.** The loop of QuickJS has 17,249 instructions, so it weighs 140 KB. Within a thread's
2 MiB a script could nest about ten calls.

**So guests run on a stack of their own**: 256 MiB of address space for each thread, switched to with `corosensei`,
with a limit of 64 MiB of weight. That gives QuickJS about 480 levels and a small function 64,000. The size of the caller's
stack no longer matters; the test runs from one of 128 KiB. The switch is within the 100 ns of an empty run, and counting
depth does not show in a delivery (6.87 us without, 6.88 with, on a noisy machine). Functions that call nothing skip it.

Only reasoned about: requiring large stacks of every calling thread (easy to forget, and it fails far from the cause),
and reading real frame sizes from the compiler (they are what varies).

What remains: the bound is an argument about a register allocator, with four times slack, and not a proof. If it is ever
wrong, the overflow is a `Fault` and never a result. Stack that a deep guest has touched stays resident for its thread.
