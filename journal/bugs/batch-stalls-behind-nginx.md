# Behind nginx, set up as docs/guide/http.md says, a /v1/batch body of a few hundred KB hangs on a healthy cluster

**Fixed.** An independent check of the clients found it.

Behind nginx, set up as docs/guide/http.md says, a /v1/batch body of a few hundred KB hangs on a healthy cluster. A Python batch with one call of 500 KB
never gets through, though the same call alone does. A TypeScript batch of 1,000 calls of 1 KB takes 30 s, and ends with hundreds of them `unknown`.
Promise: N98 (every client and command works through a proxy), N100.
Takes: plain use, through nginx, with a network between it and the node. On loopback a socket takes megabytes at once, so there it takes a body of 10 MB.
Cause: crates/server/src/http/stream.rs, `open`, sends the response's head before it has read any of the body. Once nginx has a response's head, it sends no more
of the request, so all that did not fit the socket at its first write never arrives. crates/client/src/link/proxied.rs and clients/typescript/src/batch.ts
send bodies of 512 KiB and more. Needs nginx.

## Fix

If a batch has a `Content-Length`, its response begins only once the body has been read. Its lines still run as they come. The response begins sooner if the stream has no room for more answers, or if the client pauses for 2 s.

## Test

`a_batch_of_known_length_is_read_before_its_response_begins` in `crates/cli/tests/cluster/http.rs`.

## Cost

The first answers of such a batch wait for its last line.
