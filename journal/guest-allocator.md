# The guest's allocator, and the size of a task

## The problem

The guest's memory is reset after every crank, so whatever an allocator sets up, it sets up every time. And a waiting task is the
words that differ from the pristine image, so whatever it leaves in freed memory is stored, hashed and restored at every crank.

## What was tried

One settlement, replayed through the sandbox as in [encoding.md](encoding.md). Its task waits four times.

| Allocator | Fuel | us | The task's images, bytes |
|---|---|---|---|
| The standard library's (dlmalloc) | 1,981,000 | 417 | 1,315 to 1,459 |
| Bump pointer with a free list for each size; no zeroing | 90,600 | 19.4 | 938 to 1,038 |
| The same, zeroing all free memory when the task waits | 95,300 | 19.8 | 464 to 482 |
| The same, zeroing each block as it is freed | 94,500 | 19.8 | 410 to 428 |
| That one as it stands, also clearing a block's link when it is handed out | 93,300 | 19.8 | 430 to 448 |

The standard one, as built here, gets its first block by growing memory. Memory cannot shrink, so the sandbox throws its instance
away after every crank. Ours starts on 256 KiB that the linker leaves after the data, and grows only beyond that.

We built the third first, reasoning that four of the nine deliveries never wait and should not pay for zeroing. That was wrong. Most
blocks are small and of a size known when compiling, so zeroing one is a store or two, while a sweep makes a call for each block, at
every wait. A sweep also misses the garbage in the unused end of a block that has been handed out again, and its test found that it
missed alignment padding. Zeroing on free is as fast, smaller and simpler, so it stayed.

Blocks are never split or merged. A heap lasts for one handler, and the worst case, a handler that passes through many sizes in turn,
wastes memory only until it ends. Blocks above 256 bytes round up to a power of two, so the largest that fits in 64 MiB is 32 MiB.

## What else keeps a task small

These were reasoned about and built, but not measured apart.

- The entry and every ask live in heap blocks that are freed before the task waits. A static buffer would need zeroing of its own.
- The root value is not kept. The host repeats it at every crank, as it must, since other deliveries change it.
- An unsent call is boxed, and freed when it is sent. What stays in the future is the call's number.
- The stack lies first in memory and its pointer is exported, so the sandbox can leave the dead part out.

An idle contract has no task. Its root value is 59 bytes, with ids of six characters.
