# A `Map` that was taken out of the state kept its rows, so a payroll was paid twice

Reproduction: `taken-map-keeps-its-rows`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

`ctx.with(|it| mem::take(&mut it.due))` succeeded, and gave a map that could be read, but removed no row. The next run paid everybody again.
In TypeScript, `Object.assign(this, new Cart())` reset the fields and kept the rows.

## Cause

Rust noticed a replacement only if the old map was dropped while the state was lent. A TypeScript table is an accessor on the prototype, which `Object.assign` does not copy.

## Fix

Rust marks the state's maps before it lends them for writing, and panics afterwards unless each is still in its place. That replaces the check in `Drop`, and also sees a swap with a state that was made earlier.
In TypeScript, an actor's class that is constructed in a handler gets tables of its own that throw when they are read. Before, they were the running actor's.

## Test

`quirks::a_map_cannot_be_taken_out_of_the_state` and `deliveries::a_new_object_cannot_be_assigned_over_an_actor_with_a_table`.

## Cost

None.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. The fix held in every variation that was tried.
