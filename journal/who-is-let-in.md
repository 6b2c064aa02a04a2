# Who is let in

The rules are in [docs/operations/security.md](../docs/operations/security.md). This is why they are those. Options that are marked *reasoned*
were not built.

## Where the authority's key lives

Every node must start with the same short command, on up to a thousand machines, of which one is always on its way to a
repair shop.

| Option | For | Against |
|---|---|---|
| Derive the key from the join secret, so that each node signs itself (*reasoned*) | No issuer, nothing to wait for | Every disk holds the whole authority. A node can never be put out |
| Keep it in the cluster map, as Docker Swarm keeps it in its managers' store (*reasoned*) | Heals itself | Our map is cached on every node, and the control kernel moves. It would end up everywhere, and in history |
| An outside service signs (*reasoned*) | What a large firm has | One more thing to run before the first node starts |
| **A file on the seeds** | Three to five machines to guard. The command is the same everywhere, since a node only looks beside its join secret | With all seeds down nobody joins, and after 20 days certificates run out |

Issuing records nothing and reads only the issuer's own map, so it works with the control plane down.

## The join secret is a client certificate

The first sketch was the usual one: a string with a hash of the authority's certificate and a password, sent inside TLS
once the hash matches. It needs a certificate verifier of our own, and a peer port that accepts callers with no
certificate and then parses what they say. Worse, a removed node with a certificate that is still good could pose as a seed
and collect the *next* password.

A file can be as long as it likes. So it holds a key and a certificate named `applicant`. The peer port then has one rule,
enforced by rustls before any code of ours runs; the secret never travels; and the join exchange needed no change. Replacing
the secret is comparing a certificate with a file.

**What this nearly broke.** A seed with an empty disk learns that its cluster still exists by being dialled. With TLS the
caller asks for `node-1`, the seed no longer knows that it is node 1, and the handshake fails before any greeting. Had all
seeds lost their disks, they would have founded a second cluster. So a seed with no id signs itself a wildcard, and may
knock at any member. The price: it cannot know who has been removed. The seeds get five seconds' head start.

## Signed tokens, and revocations in the map

Thirty thousand tokens in the map would be a map that changes whenever a firm's token does, and no tokens at all without
the control plane (*reasoned*). A MAC is faster than a signature, but puts the means to make admins on every disk
(*reasoned*). Ed25519, checked once for each token and node, costs nothing that can be measured after the first request.

A stream looks at the clock and the map once for each run of up to 512 lines. The allowance is two atomic words, charged
for each line.

A node that was down during a revocation honoured the token until the next survey reached it. Refusing all tokens until the
control plane has answered would close that, and stop all trading at the first restart during an outage. Instead it asks a
few others for up to two seconds first (`trust/vigil.rs`), also after a pause. A node that is cut off stays a hole, as wide as the
token's lifetime; it can commit nothing, but can still answer `min_batch` reads.

A test then killed a node just after it had first refused a revoked token, and started it alone. It took the token again: the
map is saved in the background. The guard now follows the map as it is on the disk, so what a node has refused stays refused.

## A request's id is not a secret

Keys were already scoped by principal, so it looked as if requests were too. But an id is a hash of the principal, actor
and key, and whoever guesses `order-17` can compute it. Hiding a tag of the owner inside the 128-bit digest would have cost
no memory, but leaves either too few bits against collisions or too few against guessing (*reasoned*). So each key keeps a
63-bit hash of its owner, written only where it differs from the key before: nothing for one principal, and ten bytes a key
for many.

## Scopes are not enough

"Settles only contracts that it is party to" is a fact about a contract's state. Listing contracts in the token does not
survive two million of them. So the actor decides, and the kernel turns its `forbid` in a first crank into a refusal, as it
already did for a bad argument. Tidewater names who *is* the exchange, and not who is not: with "anyone who is not a firm", a
token made for `f1` by mistake, in place of `firm/f1`, would have been the exchange.

## A rate is not enough

At 10,000 requests a second towards a kernel that is down, one principal fills a node's 100,000 operations in ten seconds. So
a principal also has places, held until the answer has left. Two ways around them turned up in reading the first version
again: hanging up gave the places back while the requests stayed queued, and HTTP/2 lets thousands of finished answers wait
on a window that never opens. And whoever had stolen a token could keep its principal's 256 connections open after the
revocation, so a connection now ends with the token that it first showed.

A limit on connections is itself a way to keep others out. Counting by address fails behind NAT and against many addresses
(*reasoned*). Evicting the oldest stranger needs no such guess.

## TLS without a wake-up

A node's thread writes to its peers' sockets itself ([peer-connections.md](peer-connections.md)), and `tokio-rustls` wants
one task to own a stream. So after the greeting the rustls session is taken out and driven by hand, under a lock that
covers the cipher and not the system call.

## What it costs

`bench/run secure --cores 8 --seconds 8 --contracts 100000`: three nodes and the generator, four alternating runs of each, with a
client's token so that every check is at work.

| | Settled a second, each run | Median | CPU for each, in us | Median |
|---|---|---|---|---|
| Open | 30,649; 16,727; 27,843; 10,805 | 22,285 | 178, 192, 179, 190 | 184 |
| Secure | 29,591; 22,312; 21,101; 11,240 | 21,707 | 184, 195, 193, 208 | 194 |

The machine was shared, at a load of 80 to 160 on 32 cores, so the throughputs swing threefold and their 2.6% means nothing.
CPU time is steadier: secure cost 1% to 9% more than the open run beside it, and 5% by the medians. The mark of 10% of
throughput has yet to be shown on a quiet machine, and between separate ones, where packets are smaller and TLS weighs more.
