# Thousands of messages and then a call block their receiver

**Open.** An independent check of [the order of messages and calls](call-overtakes-earlier-send.md) found it, and it came with that fix. 3,000 messages and a call to one actor on another kernel took 30 s, and another client got 504. The result was right.

- **The cause.** `txn/sends.rs` delivers one message at a time, and each runs the method again.
