# A repeated address stops failover in Python and TypeScript

**Fixed.** An independent check of the clients found it.

A client's list names one node twice, as when a preferred node is put before the whole list. Once that node dies, the Python and TypeScript clients never leave it:
every call is `refused (unreachable)`, though the other two nodes in the list serve.
Promise: N97, D18 (a call is sent "to one node after another").
Takes: a list such as a,a,b,c, and the loss of a.
Cause: `Nodes.blame` in clients/python/src/crankworks/_nodes.py and in clients/typescript/src/nodes.ts finds its place by the URL's first position.

## Fix

Both clients keep each address once.

## Test

"refusals do not lead back to a silent node", in both clients' tests, names its dead node twice.

## Cost

None.
