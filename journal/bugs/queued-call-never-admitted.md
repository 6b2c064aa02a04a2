# A look-up says 404 of a call that is saved and still queued

**Fixed.** An independent check of the clients found it.

A call is saved and waits in its actor's queue. It gets 504, its look-up gets 404, and it runs later (D136, N123, D130).

Control: a call that has begun, and sleeps; and the same keys once their calls have ended.

## Fix

Before a look-up says 404, it asks the kernel whether a request with that key waits in its lane (`queued_key.rs`). If one does, the answer is 503 `not_indexed`. The call itself rightly gets 504: it has no id until its first crank, which may still refuse it.

## Test

`a_kernel_says_whether_a_request_waits_for_its_first_crank` in `crates/kernel/tests/kernel/keys.rs`.

## Cost

A look-up of an unused key takes one more read of the kernel and of the index.
