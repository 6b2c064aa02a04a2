# A call left after its timeout, and nobody waited for its answer

**Fixed.** An independent check of this round's fixes found it.

- **How it showed.** With a timeout of 500 ms and a lost SYN, the server was charged after a second and answered at once, yet the call gave `timeout`.
- **The cause.** [An earlier fix](unreached-server-stalls-request.md) let an attempt go on connecting past its deadline, and ended it as soon as it left.
- **The fix.** An attempt that has not left is dropped at its deadline. It is `unsent` only if its body is gone and no connection has looked at it.
- **The test.** `a_call_does_not_leave_on_a_connection_that_comes_after_its_timeout`.
- **The cost.** An attempt that a connection takes at the very moment of the drop gives `timeout`, and an undo does not wait for it.
