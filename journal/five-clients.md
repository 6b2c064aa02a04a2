# Five clients, and generated ones

## The problem

A clearing house writes Java and Go, and there was a client for neither. The ones generated from `/openapi.json` were wrong: `batch` had 32 bits, Go's did not compile, and Java's took a 202 for a result.
The three clients that existed each had their own tests of the same things.

## One path for calls and reads

The Python and TypeScript clients send a call as its own request or as a line of a batch, so they write it twice and escape ids and keys twice. The Go and Java clients send only lines.
Up to eight exchanges begin at once. Beyond that a line waits 0.5 ms for others, and there are at most 64 exchanges. Each line has its own deadline and retries, so `batch` is only a window of 4,000 sends.
The price is that a proxy's log shows only `/v1/batch`.

Each standard library had a trap:

- Go's `net/http` repeats a POST that has an `Idempotency-Key` if its connection breaks. The second attempt's refusal would then hide a first that was saved. Requests have no `GetBody`, which stops that.
- It also drops a `Connection` header that says `close`, and with it the node's mark that no proxy is between. The client then says `unknown` where others say `refused`. The stand-in of `client_cases.rs` therefore leaves `close` out for Go.
- `encoding/json` writes `[]byte` as base64 and replaces bad UTF-8, so two ids could become one. The client refuses both.
- The timeout of Java's `HttpClient` ends with the headers, so bodies are read through a subscriber with a deadline.

One run by hand paused each of three nodes for 17 s under the Go, Java and Python clients. They were told of 62,180 trades, the contracts counted as many, and the longest wait was 15.1 s, which is the limit of an attempt.

## Speed

`bench/run LANGUAGE-client`, one run each with f55db3ac's nodes. Other builds kept the 32 cores busy, so only the client's CPU means much. Java's includes its warm-up, in a run of five seconds.

| µs in the client for each trade | One at a time | Many at once | Batches |
|---|---|---|---|
| Go, 1,000 at once | 480 | 77 | 55 |
| Java, 1,000 at once | 9,475 | 312 | 116 |
| TypeScript, 1,000 at once | 1,006 | 77 | 43 |
| Python, 32 threads, before | 525 | 733 | 41 |
| Python, 32 threads, sharing batches | 516 | 375 | 40 |

Python's threads were the worst gap that stays after a warm-up. They settled 1,480 trades a second, and now 2,484: beyond four requests, first attempts share a batch. Java's first column is its start spread over 325 calls.
The Rust client was not timed again; it is what `tidewater load` uses.

## Generated clients

All of this is for openapi-generator 7.26, and is tested on Tidewater. Both clients also compiled for a cluster with the apps clearing, auction, smallbank, flash-sale and probe.

| Fault | Remedy |
|---|---|
| An integer has 32 bits unless its format is `int64` | Every integer of the document has that format. A `u64` of 2⁶³ or more then fails to decode, and is never wrapped |
| References into `$defs` | Each definition is a schema of its own |
| `"type": "null"`, and a result narrowed by `allOf` | A method without an argument has no body, and each answer is a copy |
| Java reads any 2xx as the 200's type, and checks no required member | See below |

For the last, a required header would have to be typed at every call, and a `oneOf` would make every result awkward. A member with an enum that a 202 breaks would fail with a riddle.
So a call lists a second media type for its 200. Generated clients put all listed types in `Accept`, and a node answers 504 `running` to whoever accepts that one. Other clients still get the 202.

## Tests that moved

`clients/cases.json` took over the Python and TypeScript tests of cancels, errors, split actors, tokens, certificates of another authority, quoted keys in TypeScript, and polls. Their own tests with killed nodes are unchanged.
The table does not give a cancel a note, and does not check that a whole actor's read has no `batches`.
The stand-in of Python's `test_calls_that_run_long_leave_connections_for_others` now also answers batches; its demand is the same.
