"""After a rollback, a handler that only awaits a view of a long list pauses the viewed actor, whose other calls then get 503.

Takes: an optional field that is set in the rows, a rollback, and a view that returns many of them to a handler. Nothing is written or copied.
Promise: docs/guide/upgrades.md says that old code "may return the row".
Cause: `annotate` in crank/old_writes/replies.rs adds a hash for each row, and refuses if result and notes together pass the size of a value.
`Crank::view` in crank.rs then holds the actor back.
Controls: the same call before the rollback; a client reads the same view after it.
"""

from kit import Live, built, end

SOURCE = """
use crankworks::{Context, Map, Result};
#[crankworks::data] pub struct Item { id: u32, FIELD }
#[crankworks::state] #[derive(Default)] pub struct Shelf { items: Map<u32, Item> }
#[crankworks::actor] impl Shelf {
    #[public] fn put(&mut self, items: Vec<Item>) { for it in items { self.items.insert(&it.id, &it); } }
    #[public] fn ping(&mut self) {}
    #[view] fn all(&self) -> Vec<Item> { self.items.iter().map(|it| it.1).collect() }
}
#[crankworks::state] #[derive(Default)] pub struct Report {}
#[crankworks::actor] impl Report {
    #[public] #[overlapping] async fn count(ctx: Context<Self>) -> Result<usize> { Ok(ctx.actor::<Shelf>("s").all().await?.len()) }
}
crankworks::app!("shelves": Shelf, Report);
"""
ROWS, SOON = 30_000, {"Prefer": "wait=5"}
old, new = (built("shelves", SOURCE.replace("FIELD", it)) for it in ("", "frozen: Option<bool>"))
cluster = Live("view-after-rollback", old, nodes=1)
cluster.deploy(new)
for first in range(0, ROWS, 1000):
    cluster.must("shelf/s/put", [{"id": first + it, "frozen": True} for it in range(1000)])
assert cluster.must("report/r/count") == ROWS
assert cluster.crank("rollback", "shelves")[0] == 0
assert len(cluster.read("shelf/s/all")) == ROWS
count = cluster.call("report/r/count", headers=SOON)[0]
status, body = cluster.call("shelf/s/ping", headers=SOON)
end(
    int(status != 200),
    f"the report got {count}, and the shelf answers {status} {body.get('detail')}",
)
