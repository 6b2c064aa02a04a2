# K121: another server gets a request after its undo

**Open.** An independent check of the documents listed it. No full fix is possible without that server.

A `ctx.fetch` times out, its undo is sent, and the first request is carried out afterwards.

## Why no fix reaches it

A request that has left can wait in a proxy or in the server's own queue for any time. From here that looks the same as a request that was lost. These options were weighed, and none was built:

| Option | Verdict |
|---|---|
| Wait before the undo | Any wait can be outlasted |
| Repeat the call under its key until it is answered, and only then undo | It carries out calls whose actor has been told of a timeout. At a server that ignores keys it charges twice and refunds once. And it never ends if that request always fails, though its undo would succeed |
| Send no undo after a timeout, and stall | An operator knows no more than the node does, and the guide promises the undo |

Only the server can order the two. [The guide](../../docs/guide/outside.md#undoing-a-call) shows how: it rejects a `PUT` for an id that was deleted.
