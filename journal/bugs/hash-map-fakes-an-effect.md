# A call that changed nothing counted as an effect, so its undo made money

Reproductions: `hash-map-fakes-an-effect` and `reordered-fields-fake-an-effect`, with real nodes.

Found by an independent tester of the clients and SDKs.

## How it showed

A wallet kept its paid invoices in a `HashSet`, and ignored a charge for one of those. The saga then failed, and the refund was sent all the same, in 17 of 20 requests.

## Cause

An effect is a change of the stored bytes, and a hash map has another order each time that it is read. The same held in both SDKs for a state that another version had stored with other bytes, such as one without a new field.

## Fix

The Rust SDK sorts the members of hash maps and sets, in rows too. Both SDKs compare the state with what they would have written before the handler ran. If only the bytes differ from those stored, they are stored as bookkeeping, which is no effect.
That comparison alone is not enough, since to insert a member that is there already can make a set grow and change its order. Serde does not say that a flattened map is a hash map, so only the comparison covers that.
Rows of another shape were left to [row-shape-fakes-an-effect](row-shape-fakes-an-effect.md).

## Test

`quirks::a_call_that_changes_no_value_has_no_effect_whatever_the_order_of_its_hash_maps`, and `to_store_the_same_values_with_other_bytes_is_no_effect` for each SDK.
Each of these tests was seen to fail without the fix.

## Cost

A crank that may write encodes its actor's fields once more, so fuel and hashes change when an app is built again.

## Independent check

An independent tester ran the reproduction again with real nodes, and it no longer showed. But the fix had [caused a loss](ts-large-state-overruns.md), and [missed rows](row-shape-fakes-an-effect.md).
