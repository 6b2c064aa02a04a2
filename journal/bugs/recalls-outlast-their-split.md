# Refused changes left an actor unreadable for good

Reproduction: `kernel/wide_shops::what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_after_the_merge`

Found by an independent check of [balance-out-of-fuel](balance-out-of-fuel.md).

## How it showed

It was found by trying to break [balance-out-of-fuel](balance-out-of-fuel.md). A split shop was asked for 20,000 assets that it did not own, and refused them all. After the merge it owned what it had before, but its view ran out of fuel.

## Cause

To refuse an asset the home must recall it, and it notes that in the asset's row. A merge made the note meaningless, but left it. So the row stayed for ever, and every view paid to read it.

## Fix

The home drops the note when it takes over the last branch's account (`escrow/home.rs` and `home.ts`). That branch has an account of every recalled asset, and an empty account takes no row.
From then on the home recalls nothing. A first attempt did, and the model check showed that a waiting change could then give the closing branch one more page after another.

## Test

That test, in both languages. It was seen to fail in each without the fix.

## Cost

None.

## Independent check

By reading, a recall that the home begins while its last branch's last page is on its way still leaves a row. That no longer matters to a view, which [reads no such rows](split-view-out-of-fuel.md).
No order was found in which the dropped note leads to a wrong refusal, and the model check finds none.
