# The guest's side of a settlement

One kernel could not keep up with [a sixth of all settlements](handing-out-rights.md#when-the-busy-firms-change), so we looked for
what the guest does in vain. A settlement became about a tenth cheaper in the kernel, which is less than we had hoped.

## What the five deliveries did

| Delivery | Asks | Rows read, and written | Root written | Image, B | Fuel |
|---|---|---|---|---|---|
| 1 settle | 4 | 0, 0 | Yes | 266 | 23,400 |
| 2 hold | 8 | 3, 3 | No | 578 | 33,000 |
| 3 apply | 7 | 3, 3 | No | | 28,200 |
| 4 commit | 7 | 3, 3 | No | | 25,600 |
| 5 resume | 2 | 0, 0 | Yes | | 12,100 |

Each also pays the kernel's 4,000. Of the 142,000 in all, about 80,000 are the kernel's prices for deliveries and asks, so
fuel overstates the guest. In time the guest's code was 30% of `bench-kernel small`, and the sandbox 11%. No guest function had much over 2%.

## How it was measured

Every figure is a ratio from a shared machine, where two runs of one program differed by up to 40%. So a scratch version of the benchmark
held several markets in one process, each with its own module or sandbox, and ran 200 settlements on each in turn, 300 times.
The median ratio of two identical rivals was then within about 1%, and at worst 2%. These markets are warm and small.

## What was kept

| Step | Time | Fuel a delivery | Images, B |
|---|---|---|---|
| Start | 1 | 28,680 | 266, 578 |
| Keys and values are encoded straight into the question, in a buffer that the answer and the next question use again. The escrow's usual rows are read without serde | 0.92 | 26,340 | |
| Rare paths are out of the hot functions, and the linker gives the heap its end | 0.91 | 26,100 | 256, 568 |
| The escrow's usual path is not `async`, so its status no longer stays behind in the task | 0.90 to 0.91 | 25,930 | 256, 500 |

The last two steps are barely above the noise. No row, message or ask changed by a byte.

The app of nine deliveries takes 0.96 of its time, and a notice to a hot firm about 0.95. In `bench-kernel node --beside-buyer`, three simultaneous
runs gave 0.83 to 0.90. Those were short, so handing out the rights of the split firms was a part of what they timed.

## What was not

| Tried | Gain | Why not |
|---|---|---|
| No writes of the escrow's status, as a bound | 4% | It counts holds and changes. Both would have to move into the accounts, which changes when an actor splits. Only the bound was built |
| No fuel, depth or card marks at all, as a bound | 3% | So no better way of metering can gain much |
| LLVM's inlining threshold at 450 | 2% | The module grows by a third. At 1,000 the kernel refused it |
| An import that asks and takes in one crossing | 1% | A third import, for every language |
| The kernel reads `Get` and `Put` by hand | 1% | A second decoder of untrusted bytes |
| A waiting task asks for its caller again, and does not keep it | Under 1% | It saves about 30 B of an image, and needs a new ask |
| Copies and fills of up to 128 bytes in functions that the sandbox adds, with no call out of the compiled code | None | The time only moved from the engine's calls into those functions |
| `opt-level` 3, no unrolling, Cranelift's inlining, its `speed_and_size`, aligned functions | None | |
| `opt-level` `s` | A loss | The guest's share of the profile grew by a fifth |
| No zeroing of freed blocks | A loss of 3% | Probably because images grow |

## Wrong guesses

We expected the sandbox's marks and its calls for `memory.copy` to be dear, since they stand out in the machine code. Removing them showed otherwise.

What is left is the number of things done: 28 asks, 9 written rows and two images a settlement. An image is also hashed four times: by the
sandbox and by the kernel, each as it is stored and as it is read.
