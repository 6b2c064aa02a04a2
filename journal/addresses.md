# Which cluster an address leads to

A call through a forwarded port moved money in a local cluster: the far cluster advertised `127.0.0.1:7401`, and the client believed it.
The same trust in addresses made commands stop at a frozen first URL, and made an export need every node. Options that were not chosen were
reasoned about, not built.

## The server checks the id

| Option | Why not |
|---|---|
| Compare clusters' names | Two `crank dev` have the same name |
| The client checks each address once | An address can change its meaning between the check and the call, and a proxy can choose anew each time |
| Never use advertised addresses | Every call would pay a hop |
| **Each request names the id drawn at the founding, and the node refuses any other** | Chosen. It costs one header and one comparison for each request or stream |

The id comes from `/healthz` before the first request. Taking it from the first answer would save a round trip, but a first call whose answer is lost
could then be repeated elsewhere. All given addresses are probed at once. The others get 250 ms after the first has answered, so a silent one
costs that much once, and addresses of two clusters are an error and not a race.

No rule is both exact and available here, because a slow address cannot be told from a dead one:

| Rule | Why not |
|---|---|
| Wait for every address | One dead machine in the list stops every new client |
| Require a majority of the addresses to agree | Exact, since two clients with one list can never choose differently. But of two addresses neither may be down, and "one is enough" is promised |
| Pass over a silent address only if the cluster that answered advertises it | The first bug here was a cluster that advertised another's address |
| **Go on after 250 ms, but keep listening.** When a late address names another cluster, every further request fails with `mixed_clusters` | Chosen. The mistake is no longer silent, though the first requests, or a whole short command, have gone to the quicker cluster |

Only the probes of the start count. An address that was down then, and is used by another cluster later, must not stop a healthy client.

A client never takes a new id, though a restore gives one. "All my addresses now agree on another cluster" is also what a closed tunnel and a new
`crank dev` look like.

Advertised addresses begin as down, and are probed in the background. Before, each unreachable one cost a request 0.9 s, which with hundreds of nodes is for ever.

## Proxies

nginx passes a request on only when its body has ended, so the Rust client's endless `/v1/batch` never arrived. Falling back after a silence would guess, and
would cost each command that silence. Instead `/healthz` has a `Connection` option, which RFC 9110 has every proxy remove. Without it the client sends whole batches.

## One node's own routes

`/v1/node/...` is relayed over the peer network's bulk channel. Relaying over HTTP would need no new message, but nodes need not reach each other's
advertised URLs, which may all be one load balancer's. The price is the frame's limit of 64 MiB for one file.
