# A feed at a node that is cut off looks quiet

**Open.** An independent check of the clients found it, and no fix has landed. [Its reproduction](../../checks/known-bugs/tests/clients/feed-stays-at-cut-off-node.py) is expected to fail.

A client that knows all three nodes follows a feed. Its node, which leads no kernel, is cut off from its peers. The other two go on settling, but the client hears
of no further event for as long as the cut lasts, and gets no error. The node sends `:` every ten seconds, as for a quiet feed, so no client moves on.
The same client's `events` fail over within ten seconds, and so does its feed, within thirty, if the node that is cut off was the leader.
Promise: D64 (service goes on with a majority), N102, and docs/guide/http.md: the clients "fail over and resume events".
Takes: one node cut off from its peers, while clients still reach it.
Cause: crates/server/src/http/feeds/reader.rs. `Reader::next` passes over a replica only if another page of the same round is further on, which none is if all
come from the node's own index. `Sources::fetch` counts each such page as a success, and `Listener::follow` and `Hub::run` never require progress.
