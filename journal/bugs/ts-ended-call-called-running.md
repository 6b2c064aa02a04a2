# The TypeScript client reports ended calls as running, beside others that time out

**Fixed.** An independent check of the clients found it.

One TypeScript client with `timeoutMs: 20000` makes ten calls a second that each end after 11 s. Beside them it makes calls that wait for an hour, and so time out.
On a healthy cluster, hundreds of the calls that ended well after 11 s fail at 20 s with `unknown (running): ... is saved, and has not ended`.
Promise: N105 (each request still ends once it is answered), N96 and D18 (`running` is for a call that still runs).
Takes: plain use: a timeout, over 64 open calls that outlast a node's ten seconds, and some that outlast the timeout.
Cause: clients/typescript/src/gatherer.ts, `#send`, gives a shared batch the time limit of its most hurried line. The gatherer for running calls holds lines for a
second, so one call that is at its deadline gives the batch 1 ms, and all its other lines go unanswered, round after round.

## Fix

A call that is known to run no longer shortens its batch. It has a timer of its own, and one that is near its deadline is sent alone.

## Test

"a running call at its deadline does not cut short those that share its batch" in `clients/typescript/tests/attempts.ts`.

## Cost

A timer for each such line.
