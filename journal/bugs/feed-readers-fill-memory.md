# One firm that opens its own feed a few dozen times, and reads slowly, makes a node take gigabytes

**Open.** An independent check of the guards found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/guards/feed-readers-fill-memory.py) is expected to fail.

One firm that opens its own feed a few dozen times, and reads slowly, makes a node take gigabytes. Under a cap on memory the node aborts.
Each stream that is behind takes about 120 MiB. One that has read everything, and only follows, keeps about 45 MiB until it ends.

Promises: D105 and docs/operations/security.md (a principal may have "64 MiB of unread answers, or 1 MiB on one stream"), D34.
Takes: Tidewater, 16 kernels, default limits, a token for `firm/f1/*`, and 200,000 settlements in that firm's feed. No fault. A principal may open 75 streams.
Cause: crates/server/src/http/feeds/mod.rs. `open` charges a stream as 1 MiB. But `Merge` (crates/index/src/merge.rs, HELD_BYTES) gives 8 MiB of
records in a round, `Reader::next` makes 45 MiB of frames of them, and `pass_on` copies those into one chunk. Frames and chunks wait for the client,
and none is counted by `hold_unread`. And `open` moves `first`, the frames of the first round, into the stream's task, which never drops them.
