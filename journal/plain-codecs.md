# Plain codecs, and the rest of what a crank pays in the guest

**The problem.** A settlement spent about 55,000 fuel and 53 host calls in its guests. A standalone guest with fixed layouts, no serde and no strings spent 1,345 and 19, which we took as the roofline.
Every stored value was decoded, encoded to have something to compare with, encoded again, and then decoded and encoded once more to prove that it could be read.

**Method.** Machine instructions by callgrind, split by the engine's map of guest functions. Times on this machine varied twofold between equal runs, so they decide nothing here.
The workload is `bench-kernel small --app tidewater-nine`, 2,000 settlements, since that app has no escrow and so did not change meanwhile. Rows of one table share one host binary, unless they say otherwise.

## What each step gave

| Step | Guest's instructions | Calls in the guest | Host's | Fuel, with the kernel's prices |
|---|---|---|---|---|
| Before | 114,300 | 871 | 132,700 | 223,300 |
| Plain codecs that take members in any order, and no reading back | 56,700 | 452 | 119,900 | 173,000 |
| Short copies without `memory.copy`, an unchecked entry on the stack, one crossing for an ask, a function for each method* | -1,000 | | -2,000 | -2,100 |
| The reader takes only what the writer writes, and stays in registers; fewer calls around a question* | -6,400 | | | -3,400 |
| Names compared without a call, and the time read as one word | 46,200 | 343 | 117,700 | 164,600 |

\* Differences, measured on an earlier host.

So the guest takes 0.40 of its instructions, and the codec is five sixths of that gain. With the kernel's escrow as well, Tidewater's own settlement takes 21,900 in the guest and 83,100 in the host, with 18 host calls.

The Savina programs, in fuel a delivery (`bench-kernel savina`):

| | Banking | Counting | Fibonacci | Ring | Sieve |
|---|---|---|---|---|---|
| Before | 16,155 | 16,359 | 10,479 | 15,272 | 251,645 |
| After | 14,010 | 14,515 | 9,507 | 12,807 | 87,299 |

Over all five, a delivery went from 51,400 instructions in the guest and 17,200 in the host to 14,000 and 14,500. But that is nearly all the sieve, whose root is a vector of 1,000 numbers.
**The other four missed the aim of twice the speed.** Their guests now take about 3,000 instructions a delivery and their host over 10,000, so no change to the guest can halve them.

## The design

`#[data]` derives a writer and a reader in which every name is a constant. They give up with `None`, and serde then does the work. So the fast code has no errors to get wrong, and the bytes are the ones that were always stored.

- **The reader takes only what the writer would write.** A root that it has read is therefore its own "before", and a write encodes once where it encoded three times.
- **The writer checks what reading back used to find:** a `try_from` that refuses or changes the value, and a member that is left out but would not come back so.
- **Generic code cannot ask for a trait,** so the macros ask wherever a type is spelled out, and pass a constant. `Data` is as it was, and any serde type still works.
- **Whether a type is plain is a function, not a `const`.** A type that holds itself would make a `const` a cycle, which does not build. The compiler folds the function for all others.
- A test gives both paths generated values and damaged bytes, and requires the same bytes, values and errors.

## What lost

| Design | Gain | Why not |
|---|---|---|
| A positional layout: the same code without members' names (commit "Try members without names", which the next removes) | 3,000 instructions in the guest and 4,700 in the host: 4.7% of a settlement | It needs a second form at every edge, and [misreads history after an upgrade](encoding.md#a-compact-encoding-instead). None of that was built, so this is the gain before paying for it |
| A reader that takes members in any order | About 500 instructions for a client whose JSON has another order | Its flags cost every stored value. Such an argument now goes to serde |
| LLVM's inlining threshold at 500, and no jump tables | 1.6% | A third more code |
| Several effects in one host call; not built | A crossing is about 150 instructions. A settlement could save two or three: under 0.5% | A new rule of the interface, in three languages |

## Wrong guesses

- **That `memory.copy` and the allocator were the next largest costs.** Removing most such calls gained 2%. The machine code showed why: a call within the guest costs about 45 instructions, a store 4 or 5,
  and each branch one more, so our own short copies cost nearly what the engine's did.
- **That an inlined function's closures are inlined too.** One that compared a name stayed a call, and cost a fifth of the guest's work until a profile showed it.

## What is left

The profile is flat: the entry takes 600 instructions, and each string that is decoded 150. The standalone guest is still several times cheaper. It has no values of variable length,
where Tidewater owns and copies about twenty strings. Getting there probably means borrowed arguments and a root that is decoded field by field, which changes how apps are written.
