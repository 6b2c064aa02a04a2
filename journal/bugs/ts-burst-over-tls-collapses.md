# A TypeScript client with a short timeout gives up a whole burst of calls over TLS

**Fixed.** An independent check of the API found it.

With `timeoutMs: 1000`, none of 300 calls that began together was answered. The client made up to 192 handshakes at once, which all outlasted their attempts, and were then made anew.

## Fix

Only eight requests more than there are secure connections get one of their own. The others share a batch. All connections share one TLS context.

## Test

"a burst of calls makes only a few handshakes" in `clients/typescript/tests/cluster.ts`.
