#!/usr/bin/env python3
"""A client that knows all three nodes follows a feed. Its node, which leads no kernel, is cut off from its peers. The other two go on settling, but the client hears
of no further event for as long as the cut lasts, and gets no error. The node sends `:` every ten seconds, as for a quiet feed, so no client moves on.
The same client's `events` fail over within ten seconds, and so does its feed, within thirty, if the node that is cut off was the leader.
Promise: D64 (service goes on with a majority), N102, and docs/guide/http.md: the clients "fail over and resume events".
Takes: one node cut off from its peers, while clients still reach it.
Cause: crates/server/src/http/feeds/reader.rs. `Reader::next` passes over a replica only if another page of the same round is further on, which none is if all
come from the node's own index. `Sources::fetch` counts each such page as a success, and `Listener::follow` and `Hub::run` never require progress."""

from _clients import *

WAIT_S = 100
c = Cuttable("cut-off-feed", counter(), nodes=3, kernels=2)
time.sleep(3)
urls = [c.url(n) for n in (1, 2, 3)]
place = {
    node["id"]: urls.index(node["url"]) + 1 for node in c.req("GET", "/v1/cluster")[1]["nodes"]
}
leaders = {place[c.kernel(k)["leader"]] for k in range(c.k)}
victim, other = min({1, 2, 3} - leaders), min(leaders)


def follow(node, stream):
    """A client picks its first node by chance."""
    client = next(
        it
        for it in iter(lambda: crankworks.Client(urls), None)
        if it.kernels() and it.node == c.url(node)
    )
    heard = []

    def listen():
        try:
            for event in stream(client):
                heard.append(event.data)
        except crankworks.Error as error:
            heard.append(error)

    spawn(listen)
    return heard


feed = lambda client: client.feed("counter", "a")
events = lambda client: client.events(client.kernel_of("counter", "a"))
at_victim, at_other, events_at_victim = (
    follow(victim, feed),
    follow(other, feed),
    follow(victim, events),
)
writer = crankworks.Client(c.url(other))
writer.call("counter", "a", "add", 1)
if not until(lambda: at_victim == at_other == events_at_victim == [1], 20):
    end(2, "with no cut, the first event did not arrive")
c.cut(victim)
assert until(lambda: c.req("GET", "/readyz", n=victim)[0] == 503, 20), "the node is not cut off"
writer.call("counter", "a", "add", 1)
began = time.time()
if not until(lambda: at_other == events_at_victim == [1, 2], 40):
    end(2, f"the controls heard {at_other} and {events_at_victim}")
print(
    f"node {victim} is cut off. The feed at node {other}, and the events that began at node {victim}, had the next event after {time.time() - began:.0f} s"
)
if until(lambda: len(at_victim) > 1, WAIT_S):
    end(0, f"the feed went on, or said why not: {at_victim}")
end(
    1,
    f"{time.time() - began:.0f} s after an event was confirmed, the feed that began at the cut-off node has given neither it nor an error",
)
