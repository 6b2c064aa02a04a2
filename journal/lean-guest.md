# A leaner guest

**The problem.** A trade on one kernel took 73,700 instructions, and the aim was 25,000. Of those, the guest's code had 17,300, the sandbox 6,400, and the kernel's
side of asks and nested calls about 17,000. A prototype with a guest written by hand took 21,800 in all.

**Method.** Callgrind on `bench-kernel small`, in a release build, with the guest's functions named by `CRANK_PERF_MAP` and a module that was not stripped.
A step in the guest was measured on an unchanged host, and a step in the host on an unchanged module. Times are from a very busy machine.

**The roofline.** Three runs and their 14 asks cost about 2,200 in the engine's own crossings. A guest with [fixed layouts and no strings](plain-codecs.md) would add about 3,000.

## What each step gave

| Step | Tidewater | A trade of `clearing` | A payment of `smallbank` |
|---|---|---|---|
| Before | 73,700 | 115,700 | |
| Of which the guest's code | 17,300 | 37,800 | 5,500 |
| The SDK, by itself | -4,100 | -8,800 | -1,000 |
| The kernel and the sandbox, by themselves | -4,900 | -5,000 | |
| Both | 63,900 | 102,000 | |
| Of which the guest's code | 12,100 | 29,200 | 4,500 |

SmallBank was counted only on a development build of the new host, with uniform payments among 1,000 customers, so it has just the guest's figures. The two steps give more together than apart, since the SDK now leaves its short copies to the sandbox. In five alternating runs a trade took 16.1 to 20.9 µs before, and 14.1 to 16.8 after.
A build took six minutes, so the changes within a row were measured together. The profiles show what each took from its own functions:

| Change | About |
|---|---|
| **The nursery.** A handler that never waits gets its first 16 KiB by one addition, and frees nothing. With smaller copies, fewer functions stay calls: 120 became 71 | 2,800 |
| **The state that a transaction has read is kept for its write.** Only a type that has nothing but what is encoded qualifies, since a skipped `Cell` could change unseen | 1,400 |
| **An argument's members may come in any order** without serde. A node sorts a client's, so most structs went the slow way. This was once [rejected](plain-codecs.md#what-lost) because it cost every stored value; now only what is sent has it | 600 |
| **Copies of up to 32 bytes** are vector instructions that the sandbox writes in place. This serves old modules too | 700 for a module built before |
| **The guard of a transaction is inlined for each usual ask,** where little is left of it, and one call needs no lists. An event's recipients are read by hand | 4,000 |
| **Cards are reset in place,** with no call of `memcpy` or `memset` | 750 |

## Not built

- **One instance for a caller and its callees.** It would save two entries and resets, about 2,000. But a handler's statics, and what it has leaked, would reach a callee only if that is on the same kernel. A result
  would then depend on placement, and nothing in the sandbox could prevent that.
- **Numbered methods.** The guest now compares a name with constants, in under 50 instructions. The kernel's look-up takes 300 a call, but a number would still need its check of the caller and of the module that it was written for.
- **Fixed layouts.** Still [4.7% and a second form at every edge](plain-codecs.md#what-lost).
- **An entry that the host writes in place, and a result that is returned.** That is six crossings of 125, for a second form of the interface in three languages.
- **No count of depth in a function that cannot recurse.** It is 8 of a call's 45 instructions. Anything that can panic makes an indirect call, so almost every function can.

## What stands in the way

The guest is still four times its roofline, and its profile is flat. Cranelift spills much, a store marks its card, and each branch pays its fuel, so a short string takes over 100 instructions to check and copy.
Tidewater's plain Rust owns about fifteen of them. To go much further, arguments and fields must be borrowed, which changes how apps are written.

In the kernel, a nested call still takes about 2,000 beyond the sandbox. It sets the caller's effects and frame aside, finds the callee's vat twice, and builds a task for it.

**A wrong guess** was that futures were dear. A transaction's lie on the stack, and dropping and polling them is under 500 instructions.
