# A Rust call just after `set_token` went under the old token

**Fixed.** An independent check of the clients' tokens found it.

- **How it showed.** For up to 50 ms, a call that the new token allowed ended as `forbidden`, and one that it forbade ran.
- **The cause.** `Link::attempt` added the call to the stream that the old token had opened. Only the link's next tick ended that stream.
- **The fix.** Such an attempt is not sent, and the client repeats it on the new stream.
- **The test.** `nothing_is_sent_on_the_stream_of_a_token_that_has_been_replaced`. It came with the fix. Before that, the check's script showed it on a real node.
- **The cost.** The call waits for the new stream. Until then `send_once` is refused as `unreachable`, as it is while any stream is replaced.
