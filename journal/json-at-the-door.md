# What the door decides

## Canonical arguments

"The same key with another body is 409" must not depend on spacing or on the order of members, since a retry may be serialised
afresh. The kernel compares bytes, so the door makes them canonical.

Parsing into a tree and encoding that would do it, with an allocation for every string. The door instead writes CBOR while serde
parses, and moves entries only when an object's keys are out of order. A whole line of `/v1/batch`, socket and answer included,
costs about 2 us ([the-shell.md](the-shell.md)). The tree was not built or measured.

- A key that occurs twice is refused. Parsers disagree on which one wins, and a proxy that checked the first would let the second by.
- An integer beyond 64 bits becomes a float, which no integer field accepts. It is refused, never rounded into an amount.
- A result that is not valid CBOR is still a 200. The call has taken effect, and each error status promises something else.
- An unknown member of a line is an error, because a misspelled `key` would silently cost the call its idempotency.

## Finding an actor's kernel

The door needs each type's mapping to vats, which lives in the kernels. These were reasoned about; the last was built.

- **Push it to every node on deploy.** That needs a control plane, and a node that was down misses it.
- **Poll.** Idle kernels would not be idle, and just after a deploy through one node another would say 404, which clients do not retry.
- **Ask on a miss, and cache misses for a while.** The same wrong 404, for as long as the while.
- **Ask on a miss, and trust only a linearizable read that began after the request came.** All who wait share one read, and reads
  are 10 ms apart, so unknown types cost the kernels at most 100 reads a second from each node. Hits never expire, because a kernel
  refuses an upgrade that would move a type's actors. If no kernel answers, the refusal is 503 and not 404.

The price: a stream that keeps sending unknown types slows itself to one chunk every 10 ms.
