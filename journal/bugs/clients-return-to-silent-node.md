# A paused vat sends a client back to a frozen node

**Fixed.** An independent check of the clients found it.

One node of three is frozen, and an operator has paused one vat. A Python or TypeScript client that also begins two calls a second to that vat then does almost no other work:
its calls to a healthy actor drop from over a thousand in 45 s to about twenty or fewer. With the frozen node alone, or the paused vat alone, they go on.
Promise: N97 (a client passes over silent addresses), D64.
Takes: one silent node in the client's list, and any lasting 503: a paused vat, a failed migration, or a kernel that is down.
Cause: `Nodes.blame` in clients/python/src/crankworks/_nodes.py and in clients/typescript/src/nodes.ts. Each 503 moves the whole client to the next address, though every node would
say the same, and nothing remembers which was silent. So within milliseconds the client is back at the silent node, and stays there for a whole attempt.

## Fix

Python and TypeScript remember which addresses were silent, and pass over them until a probe in the background is answered or no other is left. A paused vat blames no node. The Rust client already kept such a verdict for each node.

## Test

"refusals do not lead back to a silent node", in both clients' tests.

## Cost

At most one open probe for each silent address.
