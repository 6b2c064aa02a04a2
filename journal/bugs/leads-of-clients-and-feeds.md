# Leads on clients, feeds and closes that are no bugs

**No bug.** Independent checks saw each of these once, or suspected it from the code.

| Lead | Verdict |
|---|---|
| The feed of a destroyed actor with a guard gives 422 | Its guard needs the state that is gone, so nobody can say who may read. To let the client in would leak, and 403 would hide the cause. The error now names the guard. Auditors can read it, and the guide says to write a guard that needs no state |
| A feed's order is not that of confirmation | Kernels' batches within one millisecond sort by kernel. One order for all readers is promised, and holds |
| nginx's `proxy_pass URL/` rewrites ids that have `/` or `..` | With that slash nginx is told to decode and rewrite paths, and a node cannot see what was sent. The guide now says that a proxy must leave paths alone |
| `crank incidents succeed` takes a result of the wrong type | The result is the operator's word to the client, and no actor reads it |
| `crank test TYPO` runs nothing, and exits with 0 | So do `cargo test` and `node --test`, which it runs. They print how many ran |
| A map with tuple keys is `{"$hex": ..}` in the tables | JSON cannot hold it, and the bytes are exact. The manual now says so |

These were ended by other fixes:

| Lead | See |
|---|---|
| `/v1/batch` sends no `100 Continue`, and the Rust client's large bodies stall behind nginx | [batch-stalls-behind-nginx](batch-stalls-behind-nginx.md). A body with a length is now read before the response begins |
| Thousands of waiting TypeScript calls are given up | [ts-ended-call-called-running](ts-ended-call-called-running.md) |
| The Rust client takes a long time limit for a dead stream | [long-time-limit-breaks-waits](long-time-limit-breaks-waits.md) |
| A true 409 is retried until the timeout | [true-conflict-never-heard](true-conflict-never-heard.md) |
| A fetch with a huge URL or a timeout of 0 "may have been carried out" | Both are `unsent` now, in `outbound/call.rs` |
| A look-up gives 404 for a queued call, or for a key with its quotes | [queued-call-never-admitted](queued-call-never-admitted.md), [quoted-key-runs-twice](quoted-key-runs-twice.md) |
| A gap in the history stops every trace and read of a snapshot | [fresh-snapshot-needs-first-batch](fresh-snapshot-needs-first-batch.md) |
| The trace of a wait for funds replays all that follows | [trace-of-expired-transfer-never-ends](trace-of-expired-transfer-never-ends.md) |
| An earlier close needs all of its old signers, or passes unsigned at a second try | [close-unwritable-after-moves](close-unwritable-after-moves.md), [rerun-accepts-unsigned-close](rerun-accepts-unsigned-close.md) |

The two leads on a transfer's deadline are in [transfer-settles-after-deadline](transfer-settles-after-deadline.md).
