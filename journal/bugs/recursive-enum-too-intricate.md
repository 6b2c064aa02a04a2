# An enum that holds itself in several variants could not be changed at all

In a trial, `crank upgrade` said only that the schemas of a rebuilt app were "too intricate to compare". A deploy makes the same check.

## Cause

The check knew a pair of schemas that it was already comparing by the places that referred to them, and not by their definitions. So it went through those places in every order.

## Fix

It follows the reference first.

## Test

`an_enum_that_holds_itself_in_many_variants_may_gain_one`.
