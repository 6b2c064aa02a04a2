# Refused changes leave a split actor unreadable until it merges

Reproduction: `kernel/wide_shops::what_a_split_actor_was_asked_for_in_vain_costs_its_view_nothing_before_the_merge`

Found by an independent check of [balance-out-of-fuel](balance-out-of-fuel.md).

## How it showed

A split shop in TypeScript that owned nothing was asked for 16,000 different assets. Its view then ran out of fuel.

## Cause

Each refusal recalls its asset, which takes a row at the home and at every branch. [A branch's bound](balance-out-of-fuel.md) counts only the assets that it owns, but a view reads every row.

## Fix

An account that owns nothing is kept in a map of its own, `escrow_empty`, which no read looks at. So a read costs the same however many assets have only a recall, rights or a hold.
The protocol is as it was: only the library's store knows of the two maps. A message that ends a recall was not needed.

## Test

That test, which was expected to fail until now. It runs in both languages, and also demands that a branch's part in the read takes no more fuel than before the refusals.

## Cost

To read or write an account that owns nothing takes two asks instead of one. Its row stays behind, unused, while the account owns something. There is the new map `escrow_empty`.

## Independent check

By reading, a row that stays behind in `escrow_empty` is always written over when its account is next empty, and both libraries merge the two maps in the order of the keys. Nothing was found.
