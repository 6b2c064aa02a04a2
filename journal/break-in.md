# Breaking in

An independent attempt, by someone who had written none of the system, in about half an hour. It began at commit 70d2868 with
the documents and `/openapi.json`, against `crank dev --secure` and an open `crank dev` on loopback. Then the code was read,
and each suspicion tried. The console's routes were tried after the first seven fixes, at bcc2c0f.

Nobody got in without a token, no token could be forged or widened, and no firm reached another's requests or keys. Nine things were open.

## Found and fixed

Each has a test in `cli/tests/cluster/security/break_in.rs`.

| Who | Could | Found by | Now |
|---|---|---|---|
| Anyone | **Exhaust a node's memory.** Over HTTP/2, with a window of zero, ask 4,096 times for a long path that the 404 repeats. HPACK makes each request 13 bytes. 1 MB sent on 20 connections took a node from 440 MB to 1,264, and 8,192 strangers may connect | Reading, then trying | A stranger gets 64 answers, and at 128 is cut off. Paths are repeated only to 200 characters. The same attack adds 1 MB |
| Any token | The same with refusals, which held none of its places, on 256 connections | Reading | 8,192 may be unread |
| A firm | **Read its counterparty's cash exactly**, with no trade. It offers more shares than it has, so that the trade always fails, and the reason names the buyer only if the buyer is short too. Thirty requests found 996 | Trying | A firm is told of its own shortfall first |
| An operator | **Read any firm's books**, at `/v1/state`. The test of routes had its own list of what is business, and this route was newer | `/openapi.json` against the table of roles | Auditors and admins only |
| An operator | **Call any method with an actor's rights**, given one stalled task: the `call` remedy passes Tidewater's checks, `firm.open` included | Two documents that disagreed. Not tried on a real stalled task | Admins only |
| A firm | **Get others refused at a kernel.** Its allowance is for each node, and three nodes' worth overfills the leader's queue. A bystander got 1 refusal in 252 on three nodes; more nodes would give it more | Trying | If one principal has sent most of a full queue, only it is refused |
| A firm | Send 1 MiB for the price of one request instead of 65, by leaving out `Content-Length` | Reading, then trying | A body is weighed once it has come |
| A thief who is also a customer | Shut a firm out of a node even after the stolen token was revoked: open a connection with its own token, and leave answers to the stolen one unread. Only a connection's first token was watched | Reading | Any token with an unread answer is watched |
| A firm | Put escape sequences and forged lines on an auditor's terminal, by an actor's id in `crank trace` or `deliveries`. And other users of that machine could read the export | Trying | Control characters are escaped in all reports. A new export's folder has mode 700 |

Five of the tests were run against the program from before, and failed. The thief's had not ended after 50 seconds, where it now
takes about 25. The counterparty's cash and the terminal were shown by hand before their fixes.

For the full queue, counts for each principal were only reasoned about: they would cost every request a table's lookup. The first
design sampled only the inputs that wait for a batch. That misses those in batches that are not yet decided, which may be most, so each
waiter now carries a hash of its principal, and both are sampled.

## Tried, and held

- **Tokens:** `alg: none`, HS256 with the authority's certificate as key, edited claims, a zero signature, padding, a fourth part, a token in the query.
- **Paths:** `%2F..%2F`, `..`, NUL, doubled and trailing slashes, `@` for a method; the same to reach `signing.key` through the history's files;
  `--help` as an argument to the child that replays; the control kernel's number in routes for events and quotas; HEAD, OPTIONS, PUT and TRACE.
- **Firms**, with their usual scopes and with `*/*/*`: another's balance, contract, request id and key; internal methods; views as calls;
  `respond-async`; lines of a batch with a doubled `id`, or a `principal` of their own; an auditor's call in a batch.
- **Limits:** nesting 100,000 deep, an id of 900 KB, 14,400 reads that wait for a batch that never comes, a flood of reads.
- **Browsers:** thirteen variants of `Host`, `Origin` and `Sec-Fetch-Site` on an open cluster, and three on `crank console`. Three that pass are not
  ones that a page elsewhere can use to read or post: `0.0.0.0`, a `Host` with a user in it, and none.
- **Secrets:** no token in logs, data folders, exports or processes' arguments. Keys have mode 600. The peer port refuses a caller with no certificate.

Only read, and found sound: joining and the names that a node may have certified; expiry and revocation on open streams; the filter on
events; the list of outbound origins, with redirects and proxies; keys dated in the future; the console's content policy and where it keeps its
token. No browser was used.

## Left open

A token's holder can still do harm within its allowance: [security.md](../docs/operations/security.md#limits) lists how. Those were reasoned about
and not measured. An allowance for the whole cluster, counted in fuel and bytes, would be the cure.
